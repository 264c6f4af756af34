//! Compares the engine with exact enumeration, on every instruction set and with interruptions.

use shunter_acceptance::accept_solution;
use shunter_dense::{DenseEngine, InstructionSet};
use shunter_engine::{Request, SearchContext, Submission, explore_task};
use shunter_generate::random::{
    Answer, RandomOptions, enumerate_feasible_points, generate_random_model, solve_by_enumeration,
};
use shunter_model::{Problem, ProblemBuilder};
use shunter_tree::{
    CutoffRule, Decision, Exploration, Statistics, SubtreeNode, get_optimality_tolerance,
};

struct TestContext<'a> {
    problem: &'a Problem,
    rule: CutoffRule,
    incumbent: Option<f64>,
    poll_count: u64,
    yield_interval: u64,
}

impl SearchContext for TestContext<'_> {
    fn get_threshold(&self) -> f64 {
        self.rule.get_cutoff(self.incumbent).threshold
    }

    fn poll_request(&mut self) -> Request {
        self.poll_count += 1;
        assert!(self.poll_count < 10_000_000, "the search does not terminate");
        if self.poll_count.is_multiple_of(self.yield_interval) {
            Request::Yield
        } else {
            Request::Continue
        }
    }

    fn submit_solution(&mut self, values: &[f64]) -> Submission {
        let Ok(objective) = accept_solution(self.problem, &mut values.to_vec()) else {
            return Submission::Rejected;
        };
        self.incumbent = Some(self.incumbent.map_or(objective, |best| best.min(objective)));
        Submission::Feasible { objective }
    }

    fn record_statistics(&mut self, _statistics: Statistics) {}

    fn share_work(&mut self, _exploration: Exploration, _retained_index: usize) {
        unreachable!("this context never requests a share");
    }
}

#[derive(Default)]
struct Outcome {
    incumbent: Option<f64>,
    solution_count: u128,
    /// The region and the bound of each leaf that was left open at some time.
    open_leaves: Vec<(Problem, f64)>,
    abandoned_regions: Vec<Problem>,
}

fn restrict_problem(problem: &Problem, path: &[Decision]) -> Problem {
    let (mut lower, mut upper) = (problem.column_lower.to_vec(), problem.column_upper.to_vec());
    for decision in path {
        let column = decision.branch.column as usize;
        assert!(problem.is_integer[column]);
        decision.tighten_bounds(&mut lower[column], &mut upper[column]);
    }
    Problem { column_lower: lower.into(), column_upper: upper.into(), ..problem.clone() }
}

fn solve_problem(problem: &Problem, rule: CutoffRule, seed: u64) -> Outcome {
    let instruction_sets = InstructionSet::list_supported();
    let instruction_set = instruction_sets[seed as usize % instruction_sets.len()];
    let mut engine = DenseEngine::with_instruction_set(problem, instruction_set);
    let yield_interval = [1, 3, 50, u64::MAX][seed as usize % 4];
    let mut context = TestContext { problem, rule, incumbent: None, poll_count: 0, yield_interval };
    let (mut outcome, mut paths) = (Outcome::default(), vec![Vec::new()]);
    while let Some(path) = paths.pop() {
        let exploration = explore_task(&mut engine, &mut context, &path, None);
        let mut leaves = exploration.open_leaves.iter();
        exploration.subtree.walk_nodes(path, |node, mut path, decision| {
            path.extend(decision);
            match node {
                SubtreeNode::Branch(_) => {}
                SubtreeNode::Closed { solution_count } => outcome.solution_count += solution_count,
                SubtreeNode::Open { bound } => {
                    let region = restrict_problem(problem, &path);
                    if leaves.next().unwrap().is_unsolvable {
                        outcome.abandoned_regions.push(region.clone());
                    } else {
                        paths.push(path.clone());
                    }
                    outcome.open_leaves.push((region, bound.min(context.get_threshold())));
                }
            }
            path
        });
    }
    Outcome { incumbent: context.incumbent, ..outcome }
}

fn get_optimum(problem: &Problem) -> f64 {
    match solve_by_enumeration(problem) {
        Answer::Infeasible => f64::INFINITY,
        Answer::Unbounded => f64::NEG_INFINITY,
        Answer::Optimal(optimum) => optimum.objective,
    }
}

fn get_seed_count() -> u64 {
    std::env::var("SHUNTER_SEED_COUNT").map_or(1500, |count| count.parse().unwrap())
}

/// A verified solution may use the feasibility tolerance to be better than the optimum.
fn assert_not_worse(actual: f64, expected: f64, seed: u64) {
    assert!(
        actual <= expected || actual - expected <= 1.01 * get_optimality_tolerance(expected),
        "seed {seed}: found {actual}, expected {expected}"
    );
}

/// Returns the fraction of the bounded problems in which the engine abandoned a leaf.
fn check_optima(options: &RandomOptions) -> f64 {
    let mut abandoned_count = 0;
    for seed in 0..get_seed_count() {
        let problem = generate_random_model(seed, options).problem;
        let expected = get_optimum(&problem);
        let outcome = solve_problem(&problem, CutoffRule::default(), seed);
        let incumbent = outcome.incumbent.unwrap_or(f64::INFINITY);
        let best = outcome.abandoned_regions.iter().map(get_optimum).fold(incumbent, f64::min);
        assert_not_worse(best, expected, seed);
        for (region, bound) in outcome.open_leaves.iter().take(3) {
            assert!(*bound <= get_optimum(region), "seed {seed}: invalid bound {bound}");
        }
        let is_bounded = expected > f64::NEG_INFINITY;
        abandoned_count += u32::from(is_bounded && !outcome.abandoned_regions.is_empty());
    }
    f64::from(abandoned_count) / get_seed_count() as f64
}

#[test]
fn well_scaled_problems_are_solved() {
    let options = RandomOptions {
        allows_infinite_bounds: false,
        allows_large_coefficients: false,
        ..RandomOptions::default()
    };
    let abandoned_fraction = check_optima(&options);
    assert!(abandoned_fraction < 0.005, "{abandoned_fraction}");
}

#[test]
fn big_m_rows_and_infinite_bounds_never_lose_the_optimum() {
    let abandoned_fraction = check_optima(&RandomOptions::default());
    assert!(abandoned_fraction < 0.05, "{abandoned_fraction}");
}

#[test]
fn pure_integer_problems_are_counted_exactly() {
    let options = RandomOptions { max_continuous_count: 0, ..RandomOptions::default() };
    let rule = CutoffRule { is_counting: true, ..CutoffRule::default() };
    for seed in 0..get_seed_count() {
        let problem = generate_random_model(seed, &options).problem;
        let outcome = solve_problem(&problem, rule, seed);
        assert!(outcome.abandoned_regions.is_empty(), "seed {seed}");
        let expected = enumerate_feasible_points(&problem).len() as u128;
        assert_eq!(outcome.solution_count, expected, "seed {seed}");
    }
}

/// `f64` cannot count integers from a bound of 1e18, so these bounds must not become origins.
#[test]
fn huge_integer_bounds_never_lose_the_optimum() {
    let options = RandomOptions { allows_infinite_bounds: false, ..RandomOptions::default() };
    for seed in 0..get_seed_count() / 3 {
        let problem = generate_random_model(seed, &options).problem;
        let mut builder = ProblemBuilder::default();
        builder.objective_offset = problem.objective_offset;
        for column in 0..problem.column_count() {
            let (lower, upper) = (problem.column_lower[column], problem.column_upper[column]);
            let is_integer = problem.is_integer[column];
            let (huge_lower, huge_upper) = match (seed + column as u64) % 4 {
                0 if is_integer => (-1e18, upper),
                1 if is_integer => (lower, 1e18),
                _ => (lower, upper),
            };
            builder.add_column(problem.objective[column], huge_lower, huge_upper, is_integer);
            builder.add_row(lower, upper, [(column, 1.0)]);
        }
        for row in 0..problem.row_count() {
            builder.add_row(
                problem.row_lower[row],
                problem.row_upper[row],
                problem.get_row(row).iter(),
            );
        }
        let outcome = solve_problem(&builder.build(), CutoffRule::default(), seed);
        let get_region_optimum = |region: &Problem| {
            let lower =
                region.column_lower.iter().zip(&*problem.column_lower).map(|(a, b)| a.max(*b));
            let upper =
                region.column_upper.iter().zip(&*problem.column_upper).map(|(a, b)| a.min(*b));
            get_optimum(&Problem {
                column_lower: lower.collect(),
                column_upper: upper.collect(),
                ..problem.clone()
            })
        };
        let incumbent = outcome.incumbent.unwrap_or(f64::INFINITY);
        let best =
            outcome.abandoned_regions.iter().map(get_region_optimum).fold(incumbent, f64::min);
        assert_not_worse(best, get_optimum(&problem), seed);
    }
}
