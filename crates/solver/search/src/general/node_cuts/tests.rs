//! Searches whose nodes have their own cuts, against dynamic programming.

use std::cell::Cell;

use shunter_tree::Selection;

use crate::{
    NodeCuts, Prepared, Settings, SolveOptions, Witness,
    general::NodeHint,
    pool::run_thread,
    root::{
        process_root,
        testing::{create_pool, generate_partitioning, run_job},
    },
    solve,
    solve::add_root_leaf,
};

/// The witness mode checks each LP on the path of the optimum, and each shared conflict.
#[test]
fn inherited_local_cuts_keep_the_optimum() {
    let (mut local_count, mut sum_count) = (0, 0);
    for seed in 0..std::env::var("SHUNTER_SEED_COUNT").map_or(64, |count| count.parse().unwrap()) {
        let (problem, expected) = generate_partitioning(seed);
        let optimum = solve(&problem, &SolveOptions::default()).values.unwrap();
        let create_settings = |prepared: &Prepared| Settings {
            witness: Witness::new(prepared.get_problem(), prepared.reduce_solution(&optimum)),
            node_cuts: NodeCuts::Always,
            uses_special_engines: false,
            local_root_work_factor: (seed % 4 == 0).then_some(0.001),
            cut_round_limit: seed as usize % 3,
            heuristic_share: 0.0,
            plunge_gap_fraction: 0.0,
            ..Settings::default()
        };
        let shared = create_pool(&problem, seed, create_settings, None);
        run_job(&shared, process_root);
        shared.update_state(|state| add_root_leaf(&mut state.frontier));
        for slice in 0..30 {
            let poll_count = Cell::new(0);
            let should_stop = || poll_count.replace(poll_count.get() + 1) > 30_u64 << slice;
            run_thread(&shared, f64::INFINITY, &should_stop);
            let Some(formulation) = shared.lock_state().formulation.clone() else { break };
            let frontier = &mut shared.lock_state().frontier;
            for task in
                Vec::from_iter(std::iter::from_fn(|| frontier.take_task(Selection::BestBound)))
            {
                let hint = formulation.import_task(&task).ok().and_then(|(_, hint)| hint);
                let hint = hint.and_then(|hint| hint.downcast_ref::<NodeHint>());
                if let Some(cuts) = hint.and_then(NodeHint::get_cuts) {
                    local_count += cuts.rows.iter().filter(|row| row.is_local()).count();
                    sum_count += cuts.iter_sum_ids().count();
                }
                frontier.return_task(task.id, f64::NEG_INFINITY, task.hint);
            }
            if seed % 3 == 0 {
                shared.cut_memory.evict_cuts(0);
            }
        }
        let state = shared.lock_state();
        let result = (state.incumbent_objective, state.frontier.queued_count());
        assert_eq!(result, (Some(expected), 0), "seed={seed}");
    }
    assert!(local_count > 100 && sum_count > 10, "local_count={local_count} sum_count={sum_count}");
}
