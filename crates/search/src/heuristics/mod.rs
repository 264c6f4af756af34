//! The primal heuristics that a pool schedules between its tasks.

mod diving;
mod neighbourhood;

use std::sync::Arc;

use self::{
    diving::{DiveRule, Diving, Locks},
    neighbourhood::{Neighbourhood, NeighbourhoodSearch},
};
use crate::{
    pool::{Heuristic, Shared, ThreadContext},
    root::RootModel,
};

/// Makes the heuristics that need an LP solution start from `root`.
pub(crate) fn register_lp_heuristics(shared: &Shared, root: &Arc<RootModel>) {
    let locks = Arc::new(Locks::new(&root.relaxation.problem));
    let create_dive =
        |rule| Arc::new(Diving { root: root.clone(), locks: locks.clone(), rule }) as _;
    let mut heuristics: Vec<Arc<dyn Heuristic>> = DiveRule::ALL.map(create_dive).into();
    if shared.settings.sub_mip_depth == 0 {
        let create_search = |kind| Arc::new(NeighbourhoodSearch::new(root.clone(), kind)) as _;
        heuristics.splice(1..1, Neighbourhood::ALL.map(create_search));
    }
    shared.update_state(|state| {
        heuristics.into_iter().for_each(|heuristic| state.heuristics.register_heuristic(heuristic));
    });
}

/// Looks for a first incumbent, whose cutoff lets the cut loop fix columns and end early.
pub(crate) fn run_first_dive(context: &mut ThreadContext, root: &Arc<RootModel>) {
    let locks = Arc::new(Locks::new(&root.relaxation.problem));
    Diving { root: root.clone(), locks, rule: DiveRule::RoundUp }.run_attempt(context, 0);
}
