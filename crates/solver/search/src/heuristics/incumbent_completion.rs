//! Optimizes the continuous columns of an incumbent that came from outside the pool's search, such as a start.
//!
//! The tree does so only if it finds the same integer values again, which can be as hard as the whole job.

use std::sync::{
    Arc,
    atomic::{AtomicBool, Ordering::Relaxed},
};

use shunter_task::SubMip;
use shunter_tree::Frontier;

use crate::{
    atomic_float::AtomicFloat,
    pool::{Heuristic, Shared, State, ThreadContext},
    sub_mip::{SubMipEnd, SubMipSearch},
};

/// The work limit of the first attempt, as a constant and for each matrix entry. Each further attempt doubles it.
const FIRST_WORK_LIMIT: (f64, f64) = (2e4, 1.0);
/// An attempt waits until the search has done this multiple of its work limit.
const SEARCH_WORK_FACTOR: f64 = 20.0;

struct IncumbentCompletion {
    work_limit: AtomicFloat,
    /// Since the registration or the last attempt.
    search_work: AtomicFloat,
    is_finished: AtomicBool,
}

/// Schedules one completion of the best solution, and replaces a pending one.
pub(crate) fn register_incumbent_completion(shared: &Shared, state: &mut State) {
    let problem = &shared.original;
    if shared.settings.has_parent
        || state.cutoff_rule.is_counting
        || !(problem.is_integer.contains(&false) && problem.is_integer.contains(&true))
    {
        return;
    }
    let work_limit = FIRST_WORK_LIMIT.0 + FIRST_WORK_LIMIT.1 * problem.nonzero_count() as f64;
    state.heuristics.register_heuristic(Arc::new(IncumbentCompletion {
        work_limit: AtomicFloat::new(work_limit),
        search_work: AtomicFloat::new(0.0),
        is_finished: false.into(),
    }));
}

impl Heuristic for IncumbentCompletion {
    fn get_name(&self) -> &'static str {
        "completion of the incumbent"
    }

    fn is_applicable(&self, has_solution: bool) -> bool {
        has_solution
            && !self.is_finished.load(Relaxed)
            && self.search_work.load() >= SEARCH_WORK_FACTOR * self.work_limit.load()
    }

    fn observe_frontier(&self, _frontier: &Frontier, search_work: f64) {
        self.search_work.store(self.search_work.load() + search_work);
    }

    fn run_attempt(&self, context: &mut ThreadContext, _call_index: u64) {
        let (shared, work_limit) = (context.shared, self.work_limit.load());
        let Some(incumbent) = shared.lock_state().best_solution.clone() else { return };
        self.search_work.store(0.0);
        let problem = &shared.original;
        let (mut lower, mut upper) = (problem.column_lower.to_vec(), problem.column_upper.to_vec());
        for column in (0..problem.column_count()).filter(|&column| problem.is_integer[column]) {
            (lower[column], upper[column]) = (incumbent.values[column], incumbent.values[column]);
        }
        let sub_mip = SubMip {
            lower: &lower,
            upper: &upper,
            threshold: shared.signals.improvement_threshold.load(),
            ..SubMip::new(problem, work_limit)
        };
        let parent = shared.clone();
        let end = SubMipSearch { is_exact: true, ..sub_mip.into() }
            .solve(context, move |values| _ = parent.submit_original_solution(values.to_vec()));
        if end == SubMipEnd::Exhausted {
            self.is_finished.store(true, Relaxed);
        } else if !context.should_stop() {
            self.work_limit.store(2.0 * work_limit);
        }
    }
}
