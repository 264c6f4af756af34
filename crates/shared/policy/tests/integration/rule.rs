//! The division of the threads by gain, on simulated searches.

use std::time::Duration;

use shunter_assignment::{ByKind, Report, Share, TaskKind, TaskKind::*, Usage};
use shunter_policy::{Policy, ThreadAllocator, rule};

const STEP_SECONDS: f64 = 0.5;
const INITIAL_GAP: f64 = 100.0;

/// One process whose kinds have unlimited demand. The tree raises the bound, and the others improve the plan.
struct Simulation {
    policy: Policy<()>,
    thread_count: usize,
    kinds: Vec<TaskKind>,
    /// A kind multiplies the gap by its thread time to the power of minus this value.
    exponents: ByKind<f64>,
    nodes_per_second: f64,
    claims: ByKind<f32>,
    seconds: f64,
    thread_seconds: ByKind<f64>,
    objective: f64,
    bound: f64,
    /// Of the latest step.
    shares: ByKind<f64>,
    expected_gains: ByKind<f32>,
}

impl Simulation {
    fn new(thread_count: usize, exponents: &[(TaskKind, f64)]) -> Self {
        let get_exponent =
            |kind| exponents.iter().find(|entry| entry.0 == kind).map(|entry| entry.1);
        Self {
            policy: Policy::new(Duration::ZERO),
            thread_count,
            kinds: exponents.iter().map(|entry| entry.0).collect(),
            exponents: ByKind::from_fn(|kind| get_exponent(kind).unwrap_or(0.0)),
            nodes_per_second: 0.0,
            claims: ByKind::default(),
            seconds: 0.0,
            thread_seconds: ByKind::from_fn(|_| 0.1 * thread_count as f64),
            objective: 1000.0 + INITIAL_GAP,
            bound: 1000.0,
            shares: ByKind::default(),
            expected_gains: ByKind::default(),
        }
    }

    fn run_until(&mut self, end_seconds: f64) {
        while self.seconds < end_seconds {
            self.run_step();
        }
    }

    fn run_step(&mut self) {
        self.seconds += STEP_SECONDS;
        let has_tree = self.nodes_per_second > 0.0;
        let mut report = Report { thread_count: self.thread_count, has_tree, ..Report::default() };
        for &kind in &self.kinds {
            let seconds = self.shares[kind] * self.thread_count as f64 * STEP_SECONDS;
            let growth = 1.0 + seconds / self.thread_seconds[kind];
            let gain = (self.objective - self.bound) * (1.0 - growth.powf(-self.exponents[kind]));
            self.thread_seconds[kind] += seconds;
            report.usage[kind] = Usage { thread_seconds: seconds as f32, ..Usage::default() };
            if kind == Tree {
                self.bound += gain;
                report.node_count = (self.nodes_per_second * seconds) as u64;
            } else {
                self.objective -= gain;
                report.usage[kind].gain = gain;
            }
        }
        let now = Duration::from_secs_f64(self.seconds + 0.01 * self.seconds);
        self.policy.handle_report((), &report, now);
        let assignment = self.policy.poll_assignments(self.bound, Some(self.objective), now)[0].1;
        let shares = assignment.shares.map(|kind, share| share.apply_claim(self.claims[kind]));
        self.expected_gains = shares.map(|_, share| share.weight);
        self.shares = compute_shares(&self.kinds, shares);
    }
}

/// Returns the share of each of `kinds` in a process, from the slots that its allocator fills.
fn compute_shares(kinds: &[TaskKind], shares: ByKind<Share>) -> ByKind<f64> {
    const SLOT_COUNT: usize = 200;
    let mut allocator = ThreadAllocator::new(SLOT_COUNT);
    allocator.set_demands(
        ByKind::from_fn(|kind| SLOT_COUNT * usize::from(kinds.contains(&kind))),
        shares,
    );
    for index in 0..SLOT_COUNT {
        allocator.occupy_slot(index, allocator.choose_slot(|_| true).unwrap());
    }
    ByKind::from_fn(|kind| allocator.get_task_count(kind) as f64 / SLOT_COUNT as f64)
}

#[track_caller]
fn assert_near(actual: f64, expected: f64, tolerance: f64) {
    assert!((actual - expected).abs() <= tolerance, "{actual} instead of {expected}");
}

#[test]
fn a_gap_takes_little_longer_than_with_the_best_fixed_division() {
    for thread_count in [1, 32, 20_000] {
        for exponents in [[0.3, 0.0, 0.0], [0.0, 0.0, 0.3], [0.2, 0.02, 0.05], [0.1, 0.1, 0.1]] {
            let kinds = [Tree, Construct, Improve];
            let entries = Vec::from_iter(kinds.into_iter().zip(exponents));
            let mut simulation = Simulation::new(thread_count, &entries);
            simulation.run_until(300.0);
            // The best division is proportional to the exponents. This is the geometric mean of the ratios to it.
            let (total_seconds, total_exponent) =
                (300.0 * thread_count as f64, exponents.iter().sum::<f64>());
            let log_ratios =
                entries.iter().filter(|entry| entry.1 > 0.0).map(|&(kind, exponent)| {
                    let share = exponent / total_exponent;
                    share * (share * total_seconds / simulation.thread_seconds[kind]).ln()
                });
            let slowdown = log_ratios.sum::<f64>().exp();
            assert!(slowdown < 1.3, "{slowdown} with {exponents:?} on {thread_count} threads");
        }
    }
}

#[test]
fn a_heuristic_loses_its_threads_after_the_optimal_plan_and_regains_them_with_a_gain() {
    let mut simulation = Simulation::new(512, &[(Tree, 0.2), (Construct, 0.0), (Improve, 1.0)]);
    simulation.run_until(60.0);
    assert_near(simulation.shares[Improve], 0.66, 0.04);
    simulation.exponents[Improve] = 0.0;
    simulation.run_until(90.0);
    assert_near(simulation.shares[Improve], 0.25, 0.04);
    simulation.run_until(300.0);
    assert_near(simulation.shares[Improve], 0.11, 0.02);
    simulation.exponents[Improve] = 1.0;
    simulation.run_until(330.0);
    assert!(simulation.shares[Improve] > 0.66, "{:?}", simulation.shares);
}

#[test]
fn a_tree_with_a_constant_bound_is_credited_for_its_node_rate_or_for_a_small_gap() {
    // The gap is 9%, which is three times the gap that earns half of the gain of a proof.
    for (nodes_per_second, expected) in [(1000.0, 0.202), (1.0, 0.102), (0.01, 0.052), (0.0, 0.002)]
    {
        let mut simulation = Simulation::new(512, &[(Tree, 0.0), (Improve, 0.0)]);
        simulation.nodes_per_second = nodes_per_second;
        simulation.run_until(100.0);
        assert_near(simulation.expected_gains[Tree].into(), expected, 0.02 * expected);
    }
}

#[test]
fn a_gaining_heuristic_takes_threads_from_a_fast_tree() {
    let mut simulation = Simulation::new(8, &[(Tree, 0.0), (Improve, 0.3)]);
    simulation.nodes_per_second = 1000.0;
    simulation.run_until(300.0);
    // It closes 4.5% of the gap in a window, against the 20% that the tree is credited with.
    assert_near(simulation.shares[Improve], 0.32, 0.02);
}

#[test]
fn claims_leave_the_product_of_their_complements_and_divide_the_rest_by_their_odds() {
    let mut simulation =
        Simulation::new(8, &[(Tree, 0.0), (Construct, 0.0), (PassMessages, 0.0), (Improve, 0.0)]);
    (simulation.claims[Construct], simulation.claims[PassMessages]) = (0.8, 0.5);
    simulation.run_until(10.0);
    for (kind, expected) in
        [(Construct, 0.745), (PassMessages, 0.205), (Tree, 0.025), (Improve, 0.025)]
    {
        assert_near(simulation.shares[kind], expected, 0.01);
    }
}

#[test]
fn the_gain_of_a_kind_without_demand_does_not_level_the_others() {
    let mut shares = ByKind::from_fn(|_| Share::from_weight(0.001));
    (shares[Construct].weight, shares[Improve].weight) = (1.0, 0.019);
    assert_near(compute_shares(&[Tree, Improve], shares)[Improve], 0.86, 0.01);
}

#[test]
fn threads_without_a_gain_are_not_needed_except_by_a_tree() {
    for (exponent, nodes_per_second, expected) in
        [(0.0, 0.0, 64.0), (0.2, 0.0, 1280.0), (0.0, 1000.0, 34_800.0)]
    {
        let mut simulation = Simulation::new(20_000, &[(Tree, 0.0), (Improve, exponent)]);
        simulation.nodes_per_second = nodes_per_second;
        simulation.run_until(300.0);
        let count = simulation.policy.estimate_useful_thread_count();
        assert_near(count as f64, expected, 0.1 * expected);
    }
}

#[test]
fn a_gain_counts_more_in_a_small_share_of_the_time_up_to_a_limit() {
    let [small, large] = [0.0, 0.95].map(|time_share| rule::estimate_gain(1.0, time_share));
    assert_near(small / large, 4.46, 0.01);
}
