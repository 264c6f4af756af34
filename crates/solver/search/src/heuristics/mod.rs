//! The primal heuristics that a pool schedules between its tasks.

mod conflict_search;
mod diving;
mod first_order_rounding;
pub(crate) mod fixing;
mod incumbent_completion;
mod jump;
mod locks;
mod neighbourhood;
mod propagation;
mod rounding;
mod rounding_ties;
mod tabu;

use std::sync::Arc;

use shunter_model::Problem;

use self::{
    conflict_search::ConflictSearch,
    diving::{DiveRule, Diving},
    first_order_rounding::FirstOrderRounding,
    jump::JumpSearch,
    locks::Locks,
    neighbourhood::{Neighbourhood, NeighbourhoodSearch},
    propagation::FixAndPropagate,
    tabu::TabuHeuristic,
};
pub(crate) use self::{
    incumbent_completion::register_incumbent_completion, neighbourhood::NeighbourhoodSizes,
    rounding::submit_rounded_solution, rounding_ties::register_tie_search,
};
use crate::{
    pool::{Heuristic, Shared},
    restriction::Restriction,
    root::RootModel,
};

/// With more columns, one assignment takes too long to learn from conflicts.
const MAX_CONFLICT_SEARCH_COLUMN_COUNT: usize = 100_000;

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
    if shared.settings.uses_auxiliary_searches && problem.is_integer.contains(&true) {
        let search = Arc::new(JumpSearch { problem: problem.clone(), columns: columns.clone() });
        let propagation =
            Arc::new(FixAndPropagate { problem: problem.clone(), columns: columns.clone() });
        shared.update_state(|state| {
            state.heuristics.register_heuristic(search);
            state.heuristics.register_heuristic(propagation);
            state.heuristics.register_heuristic(Arc::new(TabuHeuristic::new(problem, columns)));
            if let Some(job) = &shared.job {
                state.heuristics.register_heuristic(Arc::new(FirstOrderRounding::new(job.clone())));
            }
        });
    }
}

/// Starts a new conflict-driven search. It uses no cuts, so it outlives the roots that only add some.
pub(crate) fn register_conflict_search(
    shared: &Shared,
    problem: &Problem,
    create_root: impl FnOnce() -> Arc<RootModel>,
) {
    if is_conflict_search_enabled(shared, problem) {
        let search = Arc::new(ConflictSearch::new(create_root()));
        shared.update_state(|state| state.heuristics.register_heuristic(search));
    }
}

fn is_conflict_search_enabled(Shared { settings, .. }: &Shared, problem: &Problem) -> bool {
    settings.uses_conflict_search
        && problem.column_count() <= MAX_CONFLICT_SEARCH_COLUMN_COUNT
        && problem.is_integer.contains(&true)
}
