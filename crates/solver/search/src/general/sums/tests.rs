//! Searches that branch on sums, against dynamic programming.

use std::cell::Cell;

use shunter_tree::{Leaf, LeafId, Selection};

use crate::{
    Prepared, Settings, SolveOptions, Witness,
    pool::run_thread,
    root::{
        process_root,
        testing::{create_pool, generate_partitioning, run_job},
    },
    solve,
};

/// Each pool gets only the paths of the open leaves of the previous one, as after the loss of a worker.
#[test]
fn leaves_with_sums_keep_the_optimum_in_other_pools() {
    let mut transfer_count = 0;
    for seed in 0..std::env::var("SHUNTER_SEED_COUNT").map_or(24, |count| count.parse().unwrap()) {
        let (problem, expected) = generate_partitioning(seed);
        let settings = Settings { branches_on_sums: false, ..Settings::default() };
        let optimum = solve(&problem, &SolveOptions { settings, ..SolveOptions::default() });
        let (mut paths, mut objective) = (vec![Vec::new()], None);
        for pool_index in 0..20_u32 {
            let create_settings = |prepared: &Prepared| Settings {
                witness: Witness::new(
                    prepared.get_problem(),
                    prepared.reduce_solution(optimum.values.as_ref().unwrap()),
                ),
                uses_special_engines: pool_index % 4 == 3,
                local_root_work_factor: (seed % 2 == 0).then_some(0.001),
                cut_round_limit: seed as usize % 3,
                heuristic_share: 0.0,
                plunge_gap_fraction: 0.0,
                ..Settings::default()
            };
            let shared = create_pool(&problem, pool_index.into(), create_settings, None);
            objective.inspect(|&objective| shared.set_incumbent(objective, None));
            run_job(&shared, process_root);
            shared.update_state(|state| {
                for (index, path) in paths.drain(..).enumerate() {
                    let id = LeafId::derive_root(&index.to_le_bytes());
                    state.frontier.add_leaf(Leaf { id, path, bound: f64::NEG_INFINITY }, None);
                }
            });
            let poll_count = Cell::new(0);
            run_thread(&shared, f64::INFINITY, &|| {
                poll_count.replace(poll_count.get() + 1) > 30 << pool_index
            });
            let mut state = shared.lock_state();
            objective = state.incumbent_objective;
            paths.extend(std::iter::from_fn(|| {
                Some(state.frontier.take_task(Selection::BestBound)?.path)
            }));
            transfer_count +=
                paths.iter().filter(|path| path.iter().any(|step| step.branch.is_on_sum())).count();
            if paths.is_empty() {
                break;
            }
        }
        assert_eq!((objective, paths.len()), (Some(expected), 0), "seed={seed}");
    }
    assert!(transfer_count > 50, "transfer_count={transfer_count}");
}
