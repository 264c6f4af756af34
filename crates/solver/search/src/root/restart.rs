//! Replaces a root after many of its columns were fixed, and the tree if that was built on a far larger one.

use std::sync::{Arc, atomic::Ordering::Relaxed};

use super::{RootEnd, RootModel, build_formulation, publish_result};
use crate::{
    domain::Domain,
    pool::{Shared, ThreadContext},
};

/// The tree restarts once the root has at most this fraction of the columns that the tree began with.
const TREE_RESTART_COLUMN_FRACTION: f64 = 0.5;
/// A tree that has closed more than this fraction of the new root's gap is kept.
const MAX_CLOSED_GAP_FRACTION: f64 = 0.7;
/// A smaller tree is likely to finish before a new root or a new tree pays.
const MIN_OPEN_NODE_COUNT: usize = 200;

pub(super) fn is_tree_large(shared: &Shared) -> bool {
    shared.lock_state().frontier.queued_count() >= MIN_OPEN_NODE_COUNT
}

/// Solves the root again within `domain`, while the other threads search with the old formulation.
pub(crate) fn schedule_restart(shared: &Shared, root: Arc<RootModel>, domain: Domain) {
    let job = move |context: &mut ThreadContext| {
        let shared = context.shared;
        let input = root.restrict_to_domain(&domain, &shared.signals.is_finished);
        let result =
            input.map_err(RootEnd::from).and_then(|input| build_formulation(context, input));
        let new_root =
            result.as_ref().ok().and_then(|formulation| formulation.root.clone()?.downcast().ok());
        publish_result(shared, result);
        if let Some(new_root) = new_root {
            restart_tree_if_due(shared, &root, &new_root);
        }
    };
    shared.update_state(|state| state.jobs.push_back(Box::new(job)));
}

/// In a job of several processes, no frontier has the bound of the whole tree, and `exchange` decides.
fn restart_tree_if_due(shared: &Shared, old_root: &RootModel, root: &RootModel) {
    let (start, threshold) =
        (root.relaxation.lp.get_objective_value(), shared.signals.threshold.load());
    let closed_fraction =
        (shared.lock_state().frontier.get_lowest_bound() - start) / (threshold - start);
    let (column_count, tree_column_count) =
        (root.relaxation.problem.column_count(), old_root.tree_column_count.load(Relaxed));
    let is_due = (column_count as f64) < TREE_RESTART_COLUMN_FRACTION * tree_column_count as f64
        && is_tree_large(shared)
        // The leader grants a restart at a time that depends on the clock, and one thread is reproducible.
        && shared.thread_count > 1
        && closed_fraction < MAX_CLOSED_GAP_FRACTION;
    match shared.job.as_ref().filter(|job| is_due && job.get_assignment().process_count == 1) {
        Some(job) => {
            tracing::debug!(
                column_count,
                tree_column_count,
                closed_fraction,
                "requesting a restart of the tree"
            );
            job.request_restart();
        }
        None => root.tree_column_count.store(tree_column_count, Relaxed),
    }
}
