//! Problems with several row panels, several column groups and trees large enough for rebuilds.

use rand::{Rng, SeedableRng};
use rand_xoshiro::Xoshiro256PlusPlus;
use shunter_acceptance::accept_solution;
use shunter_dense::{CoreSearch, CoreStep, DenseEngine, InstructionSet, KernelCounters};
use shunter_engine::{Request, SearchContext, Submission, testing::search_to_completion};
use shunter_model::{Problem, ProblemBuilder};
use shunter_tree::{Branch, CutoffRule, Decision, Exploration, ObjectiveLattice, Side, Statistics};

const RULE: CutoffRule = CutoffRule {
    lattice: Some(ObjectiveLattice { step: 1.0, offset: 0.0 }),
    gap: 0.0,
    objective_limit: None,
    is_counting: false,
    tolerances: shunter_tree::Tolerances::DEFAULT,
    has_version_5_rules: true,
};

struct Knapsack {
    profits: Vec<i64>,
    /// By row.
    weights: Vec<Vec<i64>>,
    capacities: Vec<i64>,
}

impl Knapsack {
    /// The profit of an item is `profit_factor` times its total weight, plus noise.
    fn generate(
        seed: u64,
        (row_count, item_count): (usize, usize),
        max_weight: i64,
        profit_factor: i64,
    ) -> Self {
        let mut random = Xoshiro256PlusPlus::seed_from_u64(seed);
        let weights: Vec<Vec<i64>> = (0..row_count)
            .map(|_| (0..item_count).map(|_| random.random_range(1..=max_weight)).collect())
            .collect();
        let profits = (0..item_count)
            .map(|item| {
                let weight: i64 = weights.iter().map(|row| row[item]).sum();
                profit_factor * weight + random.random_range(0..=max_weight)
            })
            .collect();
        let capacities = weights.iter().map(|row| row.iter().sum::<i64>() * 2 / 5).collect();
        Self { profits, weights, capacities }
    }

    fn build_problem(&self) -> Problem {
        let mut builder = ProblemBuilder::default();
        for &profit in &self.profits {
            builder.add_column(-profit as f64, 0.0, 1.0, true);
        }
        for (row, &capacity) in self.weights.iter().zip(&self.capacities) {
            let entries = row.iter().map(|&weight| weight as f64).enumerate();
            builder.add_row(f64::NEG_INFINITY, capacity as f64, entries);
        }
        builder.build()
    }

    fn enumerate_profit(&self, item: usize, capacities: &[i64]) -> i64 {
        let Some(profit) = self.profits.get(item) else { return 0 };
        let remaining: Vec<i64> = capacities
            .iter()
            .zip(&self.weights)
            .map(|(capacity, row)| capacity - row[item])
            .collect();
        let without_item = self.enumerate_profit(item + 1, capacities);
        if remaining.iter().any(|&capacity| capacity < 0) {
            return without_item;
        }
        without_item.max(profit + self.enumerate_profit(item + 1, &remaining))
    }

    /// Dynamic programming over the capacities of two rows.
    fn tabulate_profit(&self) -> i64 {
        let [height, width] = [0, 1].map(|row| self.capacities[row] as usize + 1);
        let mut best = vec![0; height * width];
        for (item, profit) in self.profits.iter().enumerate() {
            let [first, second] = [0, 1].map(|row| self.weights[row][item] as usize);
            for row in (first..height).rev() {
                for column in second..width {
                    let with_item = best[(row - first) * width + column - second] + profit;
                    best[row * width + column] = best[row * width + column].max(with_item);
                }
            }
        }
        best[height * width - 1]
    }
}

/// Returns the counters of the last uninterrupted search.
fn assert_optimum(problem: &Problem, expected_profit: i64, seed: u64) -> KernelCounters {
    let mut counters = KernelCounters::default();
    for instruction_set in InstructionSet::list_supported() {
        for interrupt_seed in [None, Some(seed)] {
            let mut engine = DenseEngine::with_instruction_set(problem, instruction_set);
            let outcome = search_to_completion(&mut engine, problem, RULE, interrupt_seed);
            assert_eq!(outcome.unsolvable_leaf_count, 0, "seed {seed}, {instruction_set:?}");
            assert_eq!(
                outcome.objective,
                Some(-expected_profit as f64),
                "seed {seed}, {instruction_set:?}"
            );
            if interrupt_seed.is_none() {
                counters = engine.get_counters();
            }
        }
    }
    counters
}

#[test]
fn many_rows_match_enumeration() {
    for seed in 0..12 {
        let max_weight = [1000, 10_000_000_000][seed as usize % 2];
        let knapsack = Knapsack::generate(seed, (5 + 4 * seed as usize, 20), max_weight, 1);
        assert_optimum(
            &knapsack.build_problem(),
            knapsack.enumerate_profit(0, &knapsack.capacities),
            seed,
        );
    }
}

#[test]
fn many_columns_match_dynamic_programming() {
    for seed in 0..12 {
        let knapsack = Knapsack::generate(seed, (2, 40 + 4 * seed as usize), 40, 2);
        assert_optimum(&knapsack.build_problem(), knapsack.tabulate_profit(), seed);
    }
}

/// Looser copies of the rows change no answer, but are too many for enumeration.
#[test]
fn enumeration_and_rebuilds_match_the_simplex_alone() {
    let (mut enumeration_count, mut build_count) = (0, 0);
    for seed in 0..24 {
        let max_weight = [30, 1000, 10_000_000_000][seed as usize % 3];
        let mut knapsack = Knapsack::generate(seed, (3 + seed as usize % 4, 44), max_weight, 1);
        let problem = knapsack.build_problem();
        for row in 0..8 {
            knapsack.weights.push(knapsack.weights[row].clone());
            knapsack.capacities.push(knapsack.capacities[row] + 1);
        }
        let padded = knapsack.build_problem();
        let mut engine = DenseEngine::new(&padded);
        let optimum = search_to_completion(&mut engine, &padded, RULE, None).objective.unwrap();
        build_count = build_count.max(engine.get_counters().build_count);
        enumeration_count +=
            assert_optimum(&problem, -optimum as i64, seed).closed_enumeration_count;
    }
    assert!(enumeration_count > 100, "enumeration_count {enumeration_count}");
    assert!(build_count > 1, "no tree was large enough for a rebuild");
}

/// Every point has to survive enumeration: equalities with a slack, mixed signs, and a general
/// integer.
#[test]
fn enumeration_keeps_every_solution_of_equalities() {
    let mut enumeration_count = 0;
    for seed in 0..20 {
        let mut random = Xoshiro256PlusPlus::seed_from_u64(seed);
        let mut builder = ProblemBuilder::default();
        let mut sums = vec![[0i32; 3]];
        let mut rows = [const { Vec::new() }; 3];
        for column in 0..18 {
            builder.add_column(random.random_range(-9..9).into(), 0.0, 1.0, true);
            let entries: [i32; 3] = std::array::from_fn(|_| random.random_range(-20..40));
            (0..3).for_each(|row| rows[row].push((column, f64::from(entries[row]))));
            let add_entries = |sum: [i32; 3]| std::array::from_fn(|row| sum[row] + entries[row]);
            sums = sums.iter().flat_map(|&sum| [sum, add_entries(sum)]).collect();
        }
        let sides = sums[random.random_range(0..sums.len())];
        rows[0].push((builder.add_column(0.0, -2.0, 3.0, true), 1.0));
        for (entries, side) in rows.into_iter().zip(sides) {
            builder.add_row(side.into(), side.into(), entries);
        }
        let is_solution =
            |sum: &&[i32; 3]| (-2..=3).contains(&(sides[0] - sum[0])) && sum[1..] == sides[1..];
        let problem = builder.build();
        let mut engine = DenseEngine::new(&problem);
        let rule = CutoffRule { is_counting: true, ..RULE };
        let outcome = search_to_completion(&mut engine, &problem, rule, None);
        assert_eq!(
            outcome.solution_count,
            sums.iter().filter(is_solution).count() as u128,
            "seed {seed}"
        );
        enumeration_count += engine.get_counters().closed_enumeration_count;
    }
    assert!(enumeration_count > 0);
}

struct IncumbentContext<'a> {
    problem: &'a Problem,
    incumbent: Option<f64>,
}

impl SearchContext for IncumbentContext<'_> {
    fn get_threshold(&self) -> f64 {
        RULE.get_cutoff(self.incumbent).threshold
    }

    fn poll_request(&mut self) -> Request {
        Request::Continue
    }

    fn submit_solution(&mut self, values: &[f64]) -> Submission {
        let Ok(objective) = accept_solution(self.problem, &mut values.to_vec()) else {
            return Submission::Rejected;
        };
        self.incumbent = Some(self.incumbent.map_or(objective, |best| best.min(objective)));
        Submission::Feasible { objective }
    }

    fn record_statistics(&mut self, _statistics: Statistics) {
        panic!("the core search reports no nodes of the proof");
    }

    fn share_work(&mut self, _exploration: Exploration, _retained_index: usize) {
        panic!("the core search shares no nodes with the proof");
    }
}

#[test]
fn core_search_finishes_near_the_optimum() {
    for seed in 0..8 {
        let knapsack = Knapsack::generate(seed, (2, 80), 40, 1);
        let problem = knapsack.build_problem();
        let search = CoreSearch::new(&problem);
        let mut context = IncumbentContext { problem: &problem, incumbent: None };
        while search.run_step(&mut context) != CoreStep::Finished {}
        assert!(search.is_finished(true));
        let (profit, optimum) = (-context.incumbent.unwrap(), knapsack.tabulate_profit() as f64);
        assert!(profit >= 0.995 * optimum, "seed {seed}: profit {profit}, optimum {optimum}");
    }
}

#[test]
fn restarted_core_search_improves_only_within_its_regions() {
    let knapsack = Knapsack::generate(0, (2, 80), 40, 1);
    let (problem, optimum) = (knapsack.build_problem(), knapsack.tabulate_profit() as f64);
    let exclude_items = |count: u32| {
        let exclude = |column| Decision { branch: Branch { column, value: 0 }, side: Side::Down };
        (f64::NEG_INFINITY, (0..count).map(exclude).collect())
    };
    let search = CoreSearch::new(&problem);
    let mut context = IncumbentContext { problem: &problem, incumbent: Some(0.0) };
    let mut search_regions = |regions| {
        search.restart_in_regions(regions);
        assert!(!search.is_finished(true));
        while search.run_step(&mut context) != CoreStep::Finished {}
        -context.incumbent.unwrap()
    };
    let last_profit = knapsack.profits[79] as f64;
    assert_eq!(search_regions(vec![exclude_items(80), exclude_items(79)]), last_profit);
    assert!(search_regions(vec![exclude_items(0)]) >= 0.995 * optimum);
}
