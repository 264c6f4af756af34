//! Compares the dynamic programs with enumeration and with the table over all capacities.

use rand::{Rng, SeedableRng};
use rand_xoshiro::Xoshiro256PlusPlus;
use shunter_acceptance::accept_solution;
use shunter_engine::{Request, SearchContext, Submission};
use shunter_generate::random::solve_by_enumeration;
use shunter_knapsack::{DEFAULT_STATE_LIMIT, KnapsackResult, is_suitable, solve_knapsack};
use shunter_model::{Problem, ProblemBuilder};
use shunter_tree::{Exploration, Statistics};

struct TestContext<'a> {
    problem: &'a Problem,
    threshold: f64,
    incumbent: f64,
    remaining_poll_count: u64,
}

impl SearchContext for TestContext<'_> {
    fn get_threshold(&self) -> f64 {
        self.threshold
    }

    fn poll_request(&mut self) -> Request {
        self.remaining_poll_count = self.remaining_poll_count.saturating_sub(1);
        if self.remaining_poll_count == 0 { Request::Stop } else { Request::Continue }
    }

    fn submit_solution(&mut self, values: &[f64]) -> Submission {
        let objective =
            accept_solution(self.problem, &mut values.to_vec()).expect("infeasible solution");
        self.incumbent = self.incumbent.min(objective);
        self.threshold = self.threshold.min(objective - 1.0);
        Submission::Feasible { objective }
    }

    fn record_statistics(&mut self, _statistics: Statistics) {}

    fn share_work(&mut self, _exploration: Exploration, _retained_index: usize) {
        unreachable!("this context never requests a share");
    }
}

/// Small state limits reach the order by weight and its coarsening; a threshold at the optimum
/// shows a bound that is too tight. Returns how many runs ended at the state limit.
fn assert_optimum(problem: &Problem, optimum: f64, label: &str) -> usize {
    let mut open_count = 0;
    for state_limit in [DEFAULT_STATE_LIMIT, 20_000, 1000, 64, 8] {
        for (threshold, poll_count) in
            [(f64::MAX, u64::MAX), (optimum.min(f64::MAX), u64::MAX), (f64::MAX, 30)]
        {
            let mut context = TestContext {
                problem,
                threshold,
                incumbent: f64::INFINITY,
                remaining_poll_count: poll_count,
            };
            match solve_knapsack(problem, &mut context, state_limit) {
                KnapsackResult::Closed => {
                    assert_eq!(context.incumbent, optimum, "{label}, state_limit {state_limit}")
                }
                KnapsackResult::Open(bound) => {
                    assert!(state_limit < DEFAULT_STATE_LIMIT || poll_count < u64::MAX, "{label}");
                    let bound = bound.get_value().min(context.incumbent);
                    assert!(bound <= optimum, "{label}, state_limit {state_limit}: bound {bound}");
                    open_count += usize::from(poll_count == u64::MAX);
                }
            }
        }
    }
    open_count
}

fn build_problem(items: &[(i64, i64)], capacity: i64) -> Problem {
    let mut builder = ProblemBuilder::default();
    for &(_, profit) in items {
        builder.add_column(-profit as f64, 0.0, 1.0, true);
    }
    builder.add_row(
        f64::NEG_INFINITY,
        capacity as f64,
        items.iter().map(|item| item.0 as f64).enumerate(),
    );
    builder.build()
}

/// Returns `(weight, profit)` pairs of one of the classes of Pisinger, or clusters as in Jooken et
/// al.
fn generate_items(
    random: &mut impl Rng,
    class: u64,
    item_count: usize,
    range: i64,
) -> Vec<(i64, i64)> {
    let mut generate_item = |index: usize| {
        let (size, noise) = (random.random_range(1..=range), random.random_range(1..=6));
        match class % 7 {
            0 => (size, random.random_range(1..=range)),
            1 => (size, size + range / 10),
            2 => (size + range / 10, size),
            3 => (size, size + range / 10 + noise),
            4 => (2 * size, 2 * size),
            5 => (size, 3 * ((size + 2) / 3)),
            _ => {
                let center = (range >> (index % 5)) + range / 100;
                (center + noise, center + random.random_range(1..=6))
            }
        }
    };
    (0..item_count).map(&mut generate_item).collect()
}

#[test]
fn all_classes_match_the_table_over_capacities() {
    let mut open_count = 0;
    for seed in 0..350 {
        let mut random = Xoshiro256PlusPlus::seed_from_u64(seed);
        let item_count = random.random_range(10..90);
        let items = generate_items(&mut random, seed, item_count, 3000);
        let capacity = random.random_range(0..items.iter().map(|item| item.0).sum::<i64>() * 2 / 3);
        let mut table = vec![0; capacity as usize + 1];
        for &(weight, profit) in &items {
            for index in (weight as usize..table.len()).rev() {
                table[index] = table[index].max(table[index - weight as usize] + profit);
            }
        }
        let optimum = -table[capacity as usize] as f64;
        open_count +=
            assert_optimum(&build_problem(&items, capacity), optimum, &format!("seed {seed}"));
    }
    assert!(open_count > 0, "no run reached its state limit");
}

#[test]
fn large_coefficients_match_enumeration() {
    for seed in 0..350 {
        let mut random = Xoshiro256PlusPlus::seed_from_u64(seed);
        let items = generate_items(
            &mut random,
            seed,
            17,
            [10_000_000_000, 10_000_000_000_000][seed as usize % 2],
        );
        let capacity = random.random_range(0..items.iter().map(|item| item.0).sum::<i64>() + 10);
        let mut sums = vec![(0, 0)];
        for (weight, profit) in &items {
            sums = sums.iter().flat_map(|&sum| [sum, (sum.0 + weight, sum.1 + profit)]).collect();
        }
        let best = sums.iter().filter(|sum| sum.0 <= capacity).map(|sum| sum.1).max().unwrap();
        assert_optimum(&build_problem(&items, capacity), -best as f64, &format!("seed {seed}"));
    }
}

#[test]
fn signs_general_integers_and_covering_rows_match_enumeration() {
    for seed in 0..1500 {
        let mut random = Xoshiro256PlusPlus::seed_from_u64(seed);
        let mut draw = |limit: i32| f64::from(random.random_range(-limit..=limit));
        let mut builder = ProblemBuilder::default();
        builder.objective_offset = draw(20) / 4.0;
        let mut entries = Vec::new();
        for column in 0..4 {
            let lower = draw(3);
            builder.add_column(draw(9), lower, lower + draw(6).abs(), true);
            entries.push((column, draw(9)));
        }
        let side = draw(80) / 2.0;
        let (lower, upper) =
            if seed % 2 == 0 { (side, f64::INFINITY) } else { (f64::NEG_INFINITY, side) };
        builder.add_row(lower, upper, entries);
        let problem = builder.build();
        let optimum = solve_by_enumeration(&problem).into_optimum();
        assert_optimum(
            &problem,
            optimum.map_or(f64::INFINITY, |optimum| optimum.objective),
            &format!("seed {seed}"),
        );
    }
}

#[test]
fn inexact_data_is_unsuitable() {
    let problem = build_problem(&[(3, 4), (5, 6)], 6);
    assert!(is_suitable(&problem));
    assert!(!is_suitable(&Problem { objective: vec![-0.1, -1.0].into(), ..problem.clone() }));
    assert!(!is_suitable(&Problem { row_lower: vec![1.0].into(), ..problem.clone() }));
    assert!(!is_suitable(&Problem {
        column_upper: vec![1.0, f64::INFINITY].into(),
        ..problem.clone()
    }));
    assert!(!is_suitable(&Problem { is_integer: vec![true, false].into(), ..problem }));
    assert!(!is_suitable(&build_problem(&[(1 << 52, 1), (1, 1)], 6)));
}
