//! Delays the tree of a large model until it fits into the memory limit (`journal/decisions/tree-memory.md`).

use std::time::Duration;

use crate::{pool::ThreadContext, sources::is_large};

/// What the cuts, the heuristics and the first nodes add to a solved root LP.
const TREE_BYTES_PER_NONZERO: usize = 600;
const POLL_INTERVAL: Duration = Duration::from_millis(1);

/// The other kinds of tasks go on meanwhile, and give schedules and a bound.
pub(super) fn wait_for_tree_memory(context: &mut ThreadContext) {
    let shared = context.shared;
    let problem = shared.prepared.get_problem();
    let byte_count = TREE_BYTES_PER_NONZERO * problem.nonzero_count();
    let lacks_memory = || {
        let state = shared.lock_state();
        state.sources.is_some() && !state.memory.has_free_bytes(byte_count)
    };
    if !is_large(problem) || !lacks_memory() {
        return;
    }
    let required_mib = byte_count >> 20;
    tracing::warn!(required_mib, "the tree waits for free memory");
    shared.add_log_line(
        format_args!("memory: the tree waits until {required_mib} MiB are free"),
        None,
    );
    let shortage = (byte_count as u64, shared.lock_state().memory.get_free_bytes());
    shared.job.iter().for_each(|job| job.set_tree_shortage(Some(shortage)));
    while lacks_memory() && !context.should_stop() {
        std::thread::sleep(POLL_INTERVAL);
        context.add_work(POLL_INTERVAL.as_micros() as f64);
    }
    shared.job.iter().for_each(|job| job.set_tree_shortage(None));
}
