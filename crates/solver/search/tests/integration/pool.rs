//! Drives a pool the way a worker does: checkpoints, releases, revocations and suspension.

use std::{
    collections::BTreeMap,
    sync::{Arc, atomic::AtomicBool, mpsc},
    time::Duration,
};

use shunter_generate::Generator;
use shunter_model::{Problem, ProblemBuilder};
use shunter_search::{
    PoolConfig, PrepareOptions, Prepared, SearchEvent, SearchPool, Settings, SolveOptions,
    SolveStatus, StartOutcome, Witness, prepare, solve,
};
use shunter_tree::{CutoffRule, Leaf, LeafId, Refinement, SubtreeNode};

const TIMEOUT: Duration = Duration::from_secs(120);

fn generate_problem(arguments: &str) -> Problem {
    Generator::parse_arguments(arguments).unwrap().generate_model().unwrap().problem
}

/// Returns a knapsack and the number of its feasible points, from a dynamic program.
fn create_knapsack(item_count: usize) -> (Problem, u128) {
    let weights: Vec<usize> = (0..item_count).map(|item| 20 + item * item * 7 % 61).collect();
    let capacity = weights.iter().sum::<usize>() / 2;
    let mut counts = vec![1u128; capacity + 1];
    let mut builder = ProblemBuilder::default();
    for &weight in &weights {
        builder.add_column(-1.0, 0.0, 1.0, true);
        (weight..=capacity).rev().for_each(|room| counts[room] += counts[room - weight]);
    }
    let entries = weights.iter().map(|&weight| weight as f64).enumerate();
    builder.add_row(f64::NEG_INFINITY, capacity as f64, entries);
    (builder.build(), counts[capacity])
}

fn create_root_leaf() -> Leaf {
    Leaf { id: LeafId::derive_root(b"test"), path: Vec::new(), bound: f64::NEG_INFINITY }
}

struct Harness {
    pool: SearchPool,
    events: mpsc::Receiver<SearchEvent>,
    /// What a ledger would hold.
    open_leaves: BTreeMap<LeafId, Leaf>,
    solution_count: u128,
}

impl Harness {
    /// The pool receives the presolved problem through its blob encoding.
    fn start(problem: &Problem, is_counting: bool) -> Self {
        let prepared = prepare(problem, &PrepareOptions { is_counting }, &AtomicBool::new(false));
        let decoded = Prepared::decode(prepared.encode().into()).unwrap();
        assert_eq!(decoded, prepared);
        let config = PoolConfig {
            job: None,
            original: problem.clone(),
            cutoff_rule: CutoffRule {
                lattice: prepared.get_lattice(),
                is_counting,
                ..Default::default()
            },
            prepared: Arc::new(decoded),
            thread_count: 3,
            seed: 1,
            settings: Settings::default(),
            max_open_node_count: 50,
        };
        let (sender, events) = mpsc::channel();
        let pool = SearchPool::start(config, move |event| _ = sender.send(event));
        let root = create_root_leaf();
        Self { pool, events, open_leaves: [(root.id, root)].into(), solution_count: 0 }
    }

    fn assign_leaf(&self, id: LeafId) {
        self.pool.with_frontier(|frontier| frontier.add_leaf(self.open_leaves[&id].clone(), None));
    }

    fn wait_for_event<T>(&self, select: impl Fn(SearchEvent) -> Option<T>) -> T {
        loop {
            if let Some(value) = select(self.events.recv_timeout(TIMEOUT).expect("no event")) {
                return value;
            }
        }
    }

    fn flush_threads(&self) {
        self.pool.request_flush();
        self.wait_for_event(|event| matches!(event, SearchEvent::Flushed).then_some(()));
    }

    fn commit_refinement(&mut self, refinement: &Refinement) {
        let root = self.open_leaves.remove(&refinement.leaf_id).expect("the leaf is not open");
        refinement.subtree.walk_nodes(root, |node, mut leaf, decision| {
            if let Some(decision) = decision {
                leaf.id = leaf.id.derive_child(decision);
                leaf.path.push(decision);
            }
            match node {
                SubtreeNode::Open { bound } => {
                    self.open_leaves.insert(leaf.id, Leaf { bound, ..leaf.clone() });
                }
                SubtreeNode::Closed { solution_count } => self.solution_count += solution_count,
                SubtreeNode::Branch(_) => {}
            }
            leaf
        });
    }

    /// Searches to the end. Each round releases two leaves, revokes one, and assigns them again.
    /// Returns the number of leaves that were assigned again.
    fn search_with_transfers(&mut self) -> usize {
        self.assign_leaf(create_root_leaf().id);
        let mut transfer_count = 0;
        while !self.open_leaves.is_empty() {
            std::thread::sleep(Duration::from_millis(2));
            self.flush_threads();
            let checkpoint = self.pool.with_frontier(|frontier| {
                let mut checkpoint = frontier.take_checkpoint();
                frontier.release_leaves(2, |node| -node.bound, &mut checkpoint);
                checkpoint
            });
            assert!(checkpoint.unsolvable_leaves.is_empty());
            checkpoint.refinements.iter().for_each(|refinement| self.commit_refinement(refinement));
            let revoked: Vec<_> = self
                .open_leaves
                .keys()
                .copied()
                .take(usize::from(self.open_leaves.len() > 4))
                .collect();
            self.pool.with_frontier(|frontier| frontier.revoke_leaves(&revoked));
            for id in checkpoint.released_leaves.iter().map(|(id, _)| *id).chain(revoked) {
                self.assign_leaf(id);
                transfer_count += 1;
            }
        }
        transfer_count
    }
}

#[test]
fn count_is_exact_under_stealing_releases_and_revocations() {
    let (problem, expected) = create_knapsack(26);
    let mut harness = Harness::start(&problem, true);
    assert!(harness.search_with_transfers() > 0);
    assert_eq!(harness.solution_count, expected);
}

#[test]
fn suspended_pool_searches_nothing_and_resumes() {
    let (problem, expected) = create_knapsack(20);
    let mut harness = Harness::start(&problem, true);
    harness.pool.set_suspended(true);
    harness.assign_leaf(create_root_leaf().id);
    std::thread::sleep(Duration::from_millis(50));
    assert_eq!(harness.pool.take_statistics().node_count, 0);
    harness.pool.set_suspended(false);
    harness.wait_for_event(|event| matches!(event, SearchEvent::Drained).then_some(()));
    let checkpoint = harness.pool.with_frontier(|frontier| frontier.take_checkpoint());
    harness.commit_refinement(&checkpoint.refinements[0]);
    assert_eq!(harness.solution_count, expected);
}

#[test]
fn stop_returns_the_open_nodes_of_an_endless_search() {
    let mut harness = Harness::start(&create_knapsack(80).0, true);
    harness.assign_leaf(create_root_leaf().id);
    harness.pool.request_surplus();
    harness.wait_for_event(|event| matches!(event, SearchEvent::SurplusAvailable).then_some(()));
    harness.pool.stop();
    let counts =
        harness.pool.with_frontier(|frontier| (frontier.running_count(), frontier.queued_count()));
    assert!(counts.0 == 0 && counts.1 > 0, "running and queued: {counts:?}");
}

#[test]
fn start_solutions_are_accepted_repaired_or_ignored() {
    let problem = generate_problem("rail --variables 1000 --seed 1");
    let values = solve(&problem, &SolveOptions { gap: 0.5, ..Default::default() }).values.unwrap();
    let complete: Vec<_> = values.iter().copied().map(Some).collect();
    let partial =
        (0..values.len()).map(|column| complete[column].filter(|_| column % 5 != 0)).collect();
    let stale = (0..values.len())
        .map(|column| if column % 50 == 0 { Some(1e3) } else { complete[column] })
        .collect();
    let harness = Harness::start(&problem, false);
    for (start, expected) in [
        (complete, StartOutcome::Accepted),
        (partial, StartOutcome::Repaired),
        (stale, StartOutcome::Repaired),
        (vec![None], StartOutcome::Ignored),
    ] {
        harness.pool.repair_start_solution(start);
        let outcome = harness.wait_for_event(|event| match event {
            SearchEvent::StartSolutionProcessed { outcome, .. } => Some(outcome),
            _ => None,
        });
        assert_eq!(outcome, expected);
    }
}

/// The model needs its allowance of 2e-9, and a violation of 6e-7 gains 34. The pool has no leaf, and so no bound.
fn measure_repair_gain(padding_row_count: usize, is_padding_linked: bool) -> f64 {
    let mut builder = ProblemBuilder::default();
    let lots = builder.add_column(39.0, 0.0, 0.0, true);
    let fuel = builder.add_column(19.0, -1.0, 19.0, false);
    let load = builder.add_column(-1.0, -1.0, 3.0, false);
    let share = builder.add_column(-49.0, 0.0, 4.0, false);
    builder.add_row(f64::NEG_INFINITY, 11246.99999, [(load, -1.0), (share, 5000.0)]);
    builder.add_row(-8905.74999, f64::INFINITY, [(fuel, 5.0), (load, -3000.0)]);
    builder.add_row(f64::NEG_INFINITY, -2.249_999_998, [(lots, 3.0), (share, -1.0)]);
    for _ in 0..padding_row_count {
        let entries = [(); 2].map(|()| (builder.add_column(0.0, 0.0, 1.0, false), 1.0));
        let link = is_padding_linked.then_some((share, -1.0));
        builder.add_row(f64::NEG_INFINITY, 1.0, entries.into_iter().chain(link));
    }
    let harness = Harness::start(&builder.build(), false);
    harness.pool.repair_start_solution(vec![None; 4 + 2 * padding_row_count]);
    let objective = harness.wait_for_event(|event| match event {
        SearchEvent::Solution { objective, .. } => Some(objective),
        _ => None,
    });
    244.900038098 - objective
}

#[test]
fn repaired_start_does_not_gain_from_the_tolerance() {
    let gain = measure_repair_gain(0, false);
    assert!(gain.abs() <= 1e-6, "{gain}");
}

#[test]
fn repaired_start_of_large_model_does_not_gain_from_the_tolerance() {
    for (row_count, is_linked) in [(3000, false), (3000, true), (11_000, false), (11_000, true)] {
        let gain = measure_repair_gain(row_count, is_linked);
        assert!(
            gain.abs() <= 1e-6,
            "gain={gain} with row_count={row_count}, is_linked={is_linked}"
        );
    }
}

#[test]
fn start_that_violates_a_row_by_1e_minus_7_is_repaired() {
    let mut builder = ProblemBuilder::default();
    let count = builder.add_column(1.0, 0.0, 9.0, true);
    builder.add_row(1.0, f64::INFINITY, [(count, 0.3333333)]);
    let harness = Harness::start(&builder.build(), false);
    harness.pool.repair_start_solution(vec![Some(3.0)]);
    let objective = harness.wait_for_event(|event| match event {
        SearchEvent::Solution { objective, .. } => Some(objective),
        _ => None,
    });
    assert_eq!(objective, 4.0);
}

#[test]
fn gap_limit_reports_a_bound_that_is_valid_and_within_the_gap() {
    let problem = generate_problem("crew --duties 1000 --seed 2");
    let optimum = solve(&problem, &SolveOptions::default());
    assert_eq!(optimum.status, SolveStatus::Optimal);
    let result = solve(&problem, &SolveOptions { gap: 0.3, ..Default::default() });
    assert_eq!(result.status, SolveStatus::GapLimit);
    assert!(result.bound <= optimum.objective.unwrap());
    assert!(result.bound >= 0.7 * result.objective.unwrap() - 1e-6);
}

#[test]
fn passes_keep_the_optimum_of_a_search_with_a_full_frontier() {
    for arguments in ["knapsack --items 60 --rows 5 --seed 1", "crew --duties 2500 --seed 4"] {
        let problem = generate_problem(arguments);
        let expected = solve(&problem, &SolveOptions::default());
        let prepared = prepare(&problem, &PrepareOptions::default(), &AtomicBool::new(false));
        let witness = Witness::new(
            prepared.get_problem(),
            prepared.reduce_solution(&expected.values.unwrap()),
        );
        assert!(witness.is_some());
        for (thread_count, uses_special_engines) in [(1, true), (3, false)] {
            let settings = Settings {
                witness: witness.clone(),
                heuristic_share: 0.0,
                uses_special_engines,
                ..Settings::default()
            };
            let result = solve(
                &problem,
                &SolveOptions {
                    thread_count,
                    max_open_node_count: 1,
                    settings,
                    ..Default::default()
                },
            );
            assert_eq!(
                (result.status, result.objective),
                (SolveStatus::Optimal, expected.objective)
            );
        }
    }
}

#[test]
fn one_thread_solve_is_reproducible() {
    let problem = generate_problem("rail --variables 1000 --seed 3");
    let [first, second] =
        [(); 2].map(|()| solve(&problem, &SolveOptions { seed: 5, ..Default::default() }));
    assert_eq!(first.status, SolveStatus::Optimal);
    assert_eq!(first.values, second.values);
}
