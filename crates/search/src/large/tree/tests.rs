//! Solves small problems with the first-order tree alone, and compares with enumeration.

use std::sync::{Arc, atomic::AtomicBool, mpsc};

use shunter_generate::Generator;
use shunter_generate::random::{
    Answer, RandomOptions, generate_random_model, solve_by_enumeration,
};
use shunter_model::Problem;
use shunter_root::FirstOrderRoot;
use shunter_tree::{CutoffRule, get_optimality_tolerance};

use super::publish_tree;
use crate::{
    PoolConfig, PrepareOptions, SearchEvent, Settings, SolveOptions,
    pool::{Shared, run_thread_reporting_panic},
    prepare, solve,
    solve::add_root_leaf,
};

/// Returns the optimum and the node count. `round_count` rounds of cuts precede the tree.
fn solve_by_tree(
    problem: &Problem,
    thread_count: usize,
    round_count: usize,
    simplex_nonzero_count: usize,
) -> (Option<f64>, u64) {
    // This presolve leaves the most to the tree.
    let prepared = prepare(problem, &PrepareOptions { is_counting: true }, &AtomicBool::new(true));
    let Some(presolved) = prepared.get_presolved() else { return (None, 0) };
    let mut root = FirstOrderRoot::new(presolved);
    (0..round_count).for_each(|_| _ = root.run_round(1, &|| false, &mut |_| {}));
    let config = PoolConfig {
        link: None,
        job: None,
        original: problem.clone(),
        prepared: Arc::new(prepared),
        cutoff_rule: CutoffRule::default(),
        thread_count,
        seed: 0,
        settings: Settings::default(),
        max_open_node_count: 100_000,
    };
    let (sender, events) = mpsc::channel();
    let shared = Shared::new(config, Box::new(move |event| _ = sender.send(event)));
    publish_tree(&shared, &root, simplex_nonzero_count);
    shared.update_state(|state| {
        state.jobs.clear();
        add_root_leaf(&mut state.frontier);
    });
    let end = std::thread::scope(|scope| {
        let shared = &shared;
        (0..thread_count)
            .for_each(|index| _ = scope.spawn(move || run_thread_reporting_panic(shared, index)));
        let end = events
            .iter()
            .find(|event| matches!(event, SearchEvent::Drained | SearchEvent::Failed { .. }));
        shared.update_state(|state| state.is_stopped = true);
        end
    });
    assert!(matches!(end, Some(SearchEvent::Drained)), "{end:?}");
    let mut state = shared.lock_state();
    assert!(state.frontier.take_checkpoint().unsolvable_leaves.is_empty());
    (state.incumbent_objective, state.statistics.node_count)
}

fn assert_optimal(objective: Option<f64>, expected: Option<f64>, label: &str) {
    let is_close = |(objective, expected): (f64, f64)| {
        (objective - expected).abs() <= 2.0 * get_optimality_tolerance(expected)
    };
    assert!(
        objective.zip(expected).map_or(objective == expected, is_close),
        "{label}: {objective:?}, expected {expected:?}"
    );
}

#[test]
fn tree_finds_the_optimum_of_random_problems() {
    let seed_count = std::env::var("SHUNTER_SEED_COUNT").map_or(200, |text| text.parse().unwrap());
    let mut branched_count = 0;
    for seed in 0..seed_count {
        let problem = generate_random_model(seed, &RandomOptions::default()).problem;
        let expected = match solve_by_enumeration(&problem) {
            Answer::Optimal(optimum) => Some(optimum.objective),
            Answer::Infeasible => None,
            Answer::Unbounded => continue,
        };
        let (objective, node_count) =
            solve_by_tree(&problem, 1 + seed as usize % 3, 1 + seed as usize % 2, 0);
        assert_optimal(objective, expected, &format!("seed {seed}"));
        branched_count += u64::from(node_count > 1);
    }
    assert!(4 * branched_count > seed_count, "only {branched_count} trees");
}

#[test]
fn small_regions_are_closed_by_the_simplex_search() {
    let generator = Generator::parse_arguments("crew --duties 600 --duties-per-train 12 --seed 2");
    let problem = generator.unwrap().generate_model().unwrap().problem;
    let (objective, node_count) = solve_by_tree(&problem, 3, 1, problem.nonzero_count() * 2 / 3);
    assert_optimal(objective, solve(&problem, &SolveOptions::default()).objective, "crew");
    assert!(node_count > 1);
}
