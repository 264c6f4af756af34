//! Replaces a root after many of its columns were fixed. The tree stays, unless `further_presolve` replaces it.

use std::sync::Arc;

use super::{RootEnd, RootModel, build_formulation, publish_result};
use crate::{
    domain::Domain,
    pool::{Shared, ThreadContext},
};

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
        publish_result(shared, result);
    };
    shared.update_state(|state| state.jobs.push_back(Box::new(job)));
}
