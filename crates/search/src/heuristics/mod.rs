//! The primal heuristics that a pool schedules between its tasks.

mod diving;
mod jump;
mod locks;
mod neighbourhood;
mod propagation;

use std::sync::Arc;

use shunter_model::Problem;

pub(crate) use self::neighbourhood::NeighbourhoodSizes;
use self::{
    diving::{DiveRule, Diving},
    jump::JumpSearch,
    locks::Locks,
    neighbourhood::{Neighbourhood, NeighbourhoodSearch},
    propagation::FixAndPropagate,
};
use crate::{
    pool::{Heuristic, Shared},
    restriction::Restriction,
    root::RootModel,
};

/// Makes the heuristics that need an LP solution start from `root`.
pub(crate) fn register_lp_heuristics(shared: &Shared, root: &Arc<RootModel>) {
    let locks = Arc::new(Locks::new(&root.relaxation.problem));
    let create_dive =
        |rule| Arc::new(Diving { root: root.clone(), locks: locks.clone(), rule }) as _;
    let mut heuristics: Vec<Arc<dyn Heuristic>> = DiveRule::ALL.map(create_dive).into();
    if shared.settings.searches_neighbourhoods {
        let create_search = |kind| Arc::new(NeighbourhoodSearch { root: root.clone(), kind }) as _;
        heuristics.splice(1..1, Neighbourhood::ALL.map(create_search));
    }
    shared.update_state(|state| {
        heuristics.into_iter().for_each(|heuristic| state.heuristics.register_heuristic(heuristic));
    });
}

pub(crate) fn register_lp_free_heuristics(
    shared: &Shared,
    problem: &Problem,
    columns: &Arc<Restriction>,
) {
    if shared.settings.sub_mip_depth == 0 && problem.is_integer.contains(&true) {
        let search = Arc::new(JumpSearch { problem: problem.clone(), columns: columns.clone() });
        let propagation =
            Arc::new(FixAndPropagate { problem: problem.clone(), columns: columns.clone() });
        shared.update_state(|state| {
            state.heuristics.register_heuristic(search);
            state.heuristics.register_heuristic(propagation);
        });
    }
}
