//! Gives integer values that need the feasibility tolerance one objective: that of their least violation.
//!
//! A sub-MIP or a widened LP uses more of the tolerance. Without that gain, the incumbent no longer prunes the
//! nodes that tie with it, so a pool keeps the gain once rational leaf solves cannot close them.

use std::sync::atomic::{AtomicUsize, Ordering::Relaxed};

use shunter_model::Problem;

use crate::{
    completion::{Refusal, may_have_nearly_parallel_rows, minimize_violations},
    polish::{MAX_QUICK_LP_NONZERO_COUNT, is_accurate},
    pool::Shared,
};

const MAX_EXACT_LEAF_COUNT: usize = 200;
/// The least violation of nearly parallel rows can be far from the intended point, and lose more objective.
const MAX_RELATIVE_LOSS: f64 = 1e-5;

/// The rational leaf solves after which solutions keep the tolerance that they use.
pub(crate) struct LeafBudget {
    remaining_count: AtomicUsize,
    is_loss_limited: bool,
}

impl LeafBudget {
    pub fn from_problem(problem: &Problem) -> Self {
        let is_small = problem.nonzero_count() <= MAX_QUICK_LP_NONZERO_COUNT;
        Self {
            remaining_count: if is_small { MAX_EXACT_LEAF_COUNT } else { 0 }.into(),
            is_loss_limited: is_small && may_have_nearly_parallel_rows(problem),
        }
    }

    pub fn record_leaf(&self, is_closed: bool) {
        let update_count = |count: usize| Some(if is_closed { count.saturating_sub(1) } else { 0 });
        _ = self.remaining_count.fetch_update(Relaxed, Relaxed, update_count);
    }

    /// Returns whether a solution with `objective` is replaced by its completion with `least_objective`.
    pub fn requires_least_violation(&self, objective: f64, least_objective: f64) -> bool {
        let max_loss = MAX_RELATIVE_LOSS * objective.abs().max(1.0);
        self.remaining_count.load(Relaxed) > 0
            && (!self.is_loss_limited || least_objective <= objective + max_loss)
    }
}

/// Returns the completion that replaces the verified solution, if any.
pub(crate) fn remove_spare_tolerance(
    shared: &Shared,
    objective: f64,
    values: &[f64],
) -> Result<Option<(f64, Vec<f64>)>, Refusal> {
    let is_required =
        |least_objective| shared.leaf_budget.requires_least_violation(objective, least_objective);
    if !is_required(objective) || is_accurate(&shared.original, values) {
        return Ok(None);
    }
    let completion = minimize_violations(
        &shared.original,
        values,
        shared.get_applied_rule(),
        &shared.signals.is_finished,
    );
    // An unchecked gain must not replace the incumbent of a finished pool.
    if shared.signals.is_finished.load(Relaxed)
        && completion.is_none()
        && shared.lock_state().incumbent_objective.is_some()
    {
        return Err(Refusal::Interrupted);
    }
    Ok(completion.filter(|&(least_objective, _)| is_required(least_objective)))
}
