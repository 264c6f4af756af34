//! The engine and the heuristic against a dynamic program over the subsets of rows.

use rand::{Rng, SeedableRng};
use rand_xoshiro::Xoshiro256PlusPlus;
use shunter_acceptance::accept_solution;
use shunter_cover::{CoverEngine, CoverHeuristic, CoverProblem};
use shunter_engine::{Request, SearchContext, Submission, testing::search_to_completion};
use shunter_model::{Problem, ProblemBuilder};
use shunter_tree::{CutoffRule, Exploration, Statistics};

fn generate_cover(seed: u64) -> Problem {
    let mut random = Xoshiro256PlusPlus::seed_from_u64(seed);
    let mut builder = ProblemBuilder::default();
    builder.objective_offset = f64::from(random.random_range(-5..5));
    let column_count = random.random_range(1..150);
    for _ in 0..column_count {
        let cost = match seed % 4 {
            0 => 1.0,
            1 => f64::from(random.random_range(0..30)),
            2 => random.random_range(0.5..1.5),
            _ => 1e8 + f64::from(random.random_range(0..9)),
        };
        builder.add_column(cost, 0.0, 1.0, true);
    }
    for _ in 0..random.random_range(1..=13) {
        let (density, certain_column) =
            (random.random_range(0.02..0.4), random.random_range(0..column_count));
        let columns = (0..column_count)
            .filter(|&column| column == certain_column || random.random_bool(density));
        builder.add_row(1.0, f64::INFINITY, columns.map(|column| (column, 1.0)));
    }
    builder.build()
}

fn compute_optimum(problem: &Problem) -> f64 {
    let mut costs = vec![f64::INFINITY; 1 << problem.row_count()];
    costs[0] = problem.objective_offset;
    for rows in 1..costs.len() {
        for (column, _) in problem.get_row(rows.trailing_zeros() as usize).iter() {
            let covered: usize = problem.get_column(column).iter().map(|(row, _)| 1 << row).sum();
            costs[rows] = costs[rows].min(costs[rows & !covered] + problem.objective[column]);
        }
    }
    costs[costs.len() - 1]
}

#[test]
fn engine_finds_the_optimum_under_interrupts() {
    for seed in 0..600 {
        let problem = generate_cover(seed);
        let mut engine = CoverEngine::new(CoverProblem::detect_structure(&problem).unwrap());
        let outcome =
            search_to_completion(&mut engine, &problem, CutoffRule::default(), Some(seed));
        let expected = compute_optimum(&problem);
        let cover = CoverProblem::detect_structure(&problem).unwrap();
        shunter_cover::compute_bounds(&cover, |bound| {
            assert!(bound.get_value() <= expected, "seed {seed}");
            true
        });
        let tolerance = shunter_tree::get_optimality_tolerance(expected);
        assert!((outcome.objective.unwrap() - expected).abs() <= tolerance, "seed {seed}");
    }
}

struct RecordingContext<'a> {
    problem: &'a Problem,
    objective: f64,
}

impl SearchContext for RecordingContext<'_> {
    fn get_threshold(&self) -> f64 {
        self.objective - 1e-6
    }

    fn poll_request(&mut self) -> Request {
        Request::Continue
    }

    fn submit_solution(&mut self, values: &[f64]) -> Submission {
        let objective = accept_solution(self.problem, &mut values.to_vec()).expect("a cover");
        self.objective = self.objective.min(objective);
        Submission::Feasible { objective }
    }

    fn record_statistics(&mut self, _: Statistics) {}

    fn share_work(&mut self, _: Exploration, _: usize) {
        panic!("sharing was not requested");
    }
}

#[test]
fn heuristic_submits_only_covers_and_solves_most_small_problems() {
    let mut optimal_count = 0;
    for seed in 0..100 {
        let problem = generate_cover(seed);
        let mut heuristic =
            CoverHeuristic::new(CoverProblem::detect_structure(&problem).unwrap(), seed);
        let mut context = RecordingContext { problem: &problem, objective: f64::MAX };
        (0..30).for_each(|_| heuristic.run_step(&mut context));
        let expected = compute_optimum(&problem);
        optimal_count +=
            usize::from(context.objective <= expected + 1e-6 * expected.abs().max(1.0));
    }
    assert!(optimal_count >= 90, "{optimal_count} of 100 are optimal");
}

#[test]
fn partitioning_and_knapsack_rows_are_not_covers() {
    for (lower, upper, coefficient) in
        [(1.0, 1.0, 1.0), (2.0, f64::INFINITY, 1.0), (1.0, f64::INFINITY, -1.0)]
    {
        let mut builder = ProblemBuilder::default();
        let columns = [1.0, 2.0].map(|cost| builder.add_column(cost, 0.0, 1.0, true));
        builder.add_row(lower, upper, columns.map(|column| (column, coefficient)));
        assert!(CoverProblem::detect_structure(&builder.build()).is_none());
    }
}
