//! Gives integer values that need the feasibility tolerance one objective: that of their least violation.
//!
//! A sub-MIP or a widened LP uses more of the tolerance. Without that gain, the incumbent no longer prunes the
//! nodes that tie with it, so a pool keeps the gain once rational leaf solves cannot close them.

use std::sync::atomic::{AtomicUsize, Ordering::Relaxed};

use shunter_model::Problem;

use crate::{
    completion::{Refusal, has_literal_numbers, minimize_violations},
    dependent_rows::{is_loss_acceptable, may_have_dependent_rows, select_completion},
    polish::{MAX_QUICK_LP_NONZERO_COUNT, is_accurate},
    pool::Shared,
};

const MAX_EXACT_LEAF_COUNT: usize = 200;

/// The rational leaf solves after which solutions keep the tolerance that they use.
pub(crate) struct LeafBudget {
    remaining_count: AtomicUsize,
    pub may_have_dependent_rows: bool,
}

impl LeafBudget {
    pub fn from_problem(problem: &Problem) -> Self {
        let is_small = problem.nonzero_count() <= MAX_QUICK_LP_NONZERO_COUNT;
        Self {
            remaining_count: if is_small { MAX_EXACT_LEAF_COUNT } else { 0 }.into(),
            may_have_dependent_rows: may_have_dependent_rows(problem),
        }
    }

    pub fn record_leaf(&self, is_closed: bool) {
        let update_count = |count: usize| Some(if is_closed { count.saturating_sub(1) } else { 0 });
        _ = self.remaining_count.fetch_update(Relaxed, Relaxed, update_count);
    }

    /// Returns whether a solution with `objective` is replaced by its completion with `least_objective`.
    pub fn requires_least_violation(&self, objective: f64, least_objective: f64) -> bool {
        self.remaining_count.load(Relaxed) > 0
            && (!self.may_have_dependent_rows || is_loss_acceptable(objective, least_objective))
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
    let (problem, stop) = (&shared.original, &shared.signals.is_finished);
    let has_budget = is_required(objective);
    if !(has_budget || shared.leaf_budget.may_have_dependent_rows) || is_accurate(problem, values) {
        return Ok(None);
    }
    let rule = shared.get_applied_rule();
    let least = minimize_violations(problem, values, rule, stop);
    let selected =
        least.as_ref().and_then(|least| select_completion(problem, &least.1, rule, stop));
    let completion = match selected {
        Some(selected) => Some(selected).filter(|selected| has_budget || selected.0 < objective),
        None => least.filter(|(least_objective, least)| {
            let is_exact = || has_literal_numbers(problem) && is_accurate(problem, least);
            is_required(*least_objective) || has_budget && is_exact()
        }),
    };
    // An unchecked gain must not replace the incumbent of a finished pool.
    if stop.load(Relaxed)
        && completion.is_none()
        && shared.lock_state().incumbent_objective.is_some()
    {
        return Err(Refusal::Interrupted);
    }
    Ok(completion)
}
