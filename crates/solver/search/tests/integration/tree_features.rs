//! Compares the tree's optional features with a search without them, on models that need a tree.
//!
//! `SHUNTER_SEED_COUNT` sets the number of models.

use std::sync::atomic::AtomicBool;

use rand::{Rng, SeedableRng, seq::index::sample};
use rand_xoshiro::Xoshiro256PlusPlus;
use shunter_model::{Problem, ProblemBuilder};
use shunter_search::{
    FirstOrderProbes, NodeCuts, PrepareOptions, Settings, SolveOptions, SolveStatus, Witness,
    prepare, solve,
};

const COLUMN_COUNT: usize = 36;

/// Returns a feasible model with narrow ranged rows.
fn generate_problem(seed: u64) -> Problem {
    let (mut builder, mut point) = (ProblemBuilder::default(), Vec::new());
    let random = &mut Xoshiro256PlusPlus::seed_from_u64(seed);
    for column in 0..COLUMN_COUNT {
        let (upper, is_integer) =
            (if column % 4 == 0 { 5 } else { 1 }, column >= seed as usize % 4);
        builder.add_column(random.random_range(-50..50).into(), 0.0, upper.into(), is_integer);
        point.push(f64::from(random.random_range(0..=upper)));
    }
    for _ in 0..14 {
        let columns = sample(random, COLUMN_COUNT, 9).into_iter();
        let entries = Vec::from_iter(
            columns.map(|column| (column, f64::from(random.random_range(-9..9)) + 0.5)),
        );
        let activity: f64 = entries.iter().map(|&(column, value)| value * point[column]).sum();
        builder.add_row(activity - 2.0, activity + 2.0, entries);
    }
    builder.build()
}

#[test]
fn local_roots_node_cuts_and_conflicts_keep_the_optimum() {
    let node_count = compare_optima(|_| (None, FirstOrderProbes::Never));
    assert!(node_count > 1000, "node_count={node_count} is too low to build local roots");
}

#[test]
fn deferral_and_first_order_probes_keep_the_optimum() {
    let probes = [FirstOrderProbes::Always, FirstOrderProbes::WhereAccurate];
    let node_count =
        compare_optima(|seed| ((seed / 4 % 3 > 0).then_some(0.0), probes[seed as usize / 12 % 2]));
    assert!(node_count > 200, "node_count={node_count} is too low to defer nodes");
}

/// `select_features` gives the expensive node work and the probes of a seed. Returns the nodes of all searches.
fn compare_optima(select_features: impl Fn(u64) -> (Option<f64>, FirstOrderProbes)) -> u64 {
    let stop = AtomicBool::new(false);
    let mut node_count = 0;
    for seed in 0..std::env::var("SHUNTER_SEED_COUNT").map_or(48, |count| count.parse().unwrap()) {
        let problem = generate_problem(seed);
        let settings = Settings {
            local_root_work_factor: None,
            node_cuts: NodeCuts::Never,
            uses_conflict_search: false,
            learns_conflicts: false,
            ..Settings::default()
        };
        let expected = solve(&problem, &SolveOptions { settings, ..SolveOptions::default() });
        let prepared = prepare(&problem, &PrepareOptions::default(), &stop);
        let values = prepared.reduce_solution(&expected.values.expect("the model is feasible"));
        let (expensive_node_work, first_order_probes) = select_features(seed);
        let settings = Settings {
            local_root_work_factor: Some(0.001),
            node_cuts: if seed / 2 % 2 == 0 { NodeCuts::Always } else { NodeCuts::Never },
            expensive_node_work,
            first_order_probes,
            heuristic_share: [0.0, 0.06, 3.0][seed as usize % 3],
            searches_neighbourhoods: false,
            uses_special_engines: false,
            plunge_gap_fraction: 0.0,
            witness: Witness::new(prepared.get_problem(), values),
            ..Settings::default()
        };
        let options = SolveOptions {
            seed,
            settings,
            thread_count: if seed % 5 == 0 { 3 } else { 1 },
            max_open_node_count: if seed % 7 == 0 { 8 } else { 10_000 },
            ..SolveOptions::default()
        };
        let result = solve(&problem, &options);
        assert_eq!(result.status, SolveStatus::Optimal, "seed {seed}");
        let difference = result.objective.unwrap() - expected.objective.unwrap();
        assert!(difference.abs() < 1e-3, "seed {seed}: difference={difference}");
        node_count += result.statistics.node_count;
    }
    println!("node_count={node_count}");
    node_count
}
