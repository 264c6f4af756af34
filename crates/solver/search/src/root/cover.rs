//! Gives set cover problems their heuristic and, if it is preferred, their engine.

use std::sync::Arc;

use parking_lot::Mutex;
use rand::Rng;
use shunter_cover::{CoverEngine, CoverHeuristic, CoverProblem, compute_bounds};
use shunter_settings::{Switch, define_switch};

use super::{
    model::RootInput,
    special::{Fallback, create_special_formulation},
};
use crate::{
    formulation::Formulation,
    pool::{Heuristic, ThreadContext},
    restriction::Restriction,
};

define_switch!(COVER_SEARCH, "heuristic.cover_search", true, "Local search for set covering");

/// The estimated microseconds of one node of [`CoverEngine`].
const NODE_WORK: f64 = 20.0;
/// The steps of one attempt beside the simplex engine. The attempt is charged for fewer, because it
/// competes there with ten general heuristics that rarely improve a cover.
const SIMPLEX_STEP_COUNT: usize = 40;
/// From this size on, the tree earns no time for heuristics, and only this one works on a core.
const LARGE_NONZERO_COUNT: usize = 1_000_000;
const LARGE_WEIGHT: f64 = 100.0;

/// Registers the covering heuristic, and returns the covering engine if it suits the problem.
pub(super) fn select_engine(context: &mut ThreadContext, input: &RootInput) -> Option<Formulation> {
    let problem = &input.presolved.problem;
    let cover = CoverProblem::detect_structure(problem)?;
    if cover.is_heuristic_suitable() && context.shared.settings.uses_auxiliary_searches {
        let search = Arc::new(CoverSearch {
            cover: cover.clone(),
            columns: input.columns.clone(),
            step_count: if cover.is_engine_preferred() { 1 } else { SIMPLEX_STEP_COUNT },
            attempt_work: 1000.0 + 0.05 * problem.nonzero_count() as f64,
            is_large: !cover.is_engine_preferred()
                && problem.nonzero_count() >= LARGE_NONZERO_COUNT,
            idle_searches: Mutex::default(),
        });
        context.shared.update_state(|state| state.heuristics.register_heuristic(search.clone()));
        if cover.is_engine_preferred() {
            search.run_attempt(context, 0);
        } else {
            // On wide covers this bound often closes the root long before the simplex finishes.
            compute_bounds(&cover, |bound| {
                tracing::debug!(bound = bound.get_value(), "Lagrangian bound");
                context.shared.raise_root_bound(bound);
                !context.should_stop()
            });
        }
    }
    if !cover.is_engine_preferred() {
        return None;
    }
    let engine = CoverEngine::new(cover);
    Some(create_special_formulation(Fallback::new(input, None), NODE_WORK, move || engine.clone()))
}

struct CoverSearch {
    cover: CoverProblem,
    columns: Arc<Restriction>,
    attempt_work: f64,
    step_count: usize,
    is_large: bool,
    /// A search keeps its state between attempts, which may run on different threads.
    idle_searches: Mutex<Vec<CoverHeuristic>>,
}

impl Heuristic for CoverSearch {
    fn get_name(&self) -> &'static str {
        "covering search"
    }

    fn get_switch(&self) -> Option<&'static Switch> {
        Some(&COVER_SEARCH)
    }

    fn is_applicable(&self, _has_solution: bool) -> bool {
        true
    }

    fn get_weight(&self, _has_solution: bool) -> f64 {
        if self.is_urgent() { LARGE_WEIGHT } else { 1.0 }
    }

    fn is_urgent(&self) -> bool {
        self.is_large
    }

    fn run_attempt(&self, context: &mut ThreadContext, _call_index: u64) {
        context.columns = Some(self.columns.clone());
        let search = self.idle_searches.lock().pop();
        let mut search = search
            .unwrap_or_else(|| CoverHeuristic::new(self.cover.clone(), context.random.random()));
        if let Some(values) = context.get_incumbent_values() {
            search.set_incumbent(&values);
        }
        for _ in 0..self.step_count {
            if !context.should_stop() {
                search.run_step(context);
            }
        }
        context.add_work(self.attempt_work);
        self.idle_searches.lock().push(search);
    }
}
