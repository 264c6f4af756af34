//! Heuristics for solutions that need more of the feasibility tolerance than a proof covers.
//!
//! Another job may have reported such a solution. As fixings, or with its objective as the limit, it would
//! otherwise be excluded (`journal/own-solution-round-trip.md`).

use std::sync::{
    Arc,
    atomic::{AtomicBool, Ordering::Relaxed},
};

use shunter_engine::SearchContext;
use shunter_model::{Problem, is_short_decimal};
use shunter_relax::widen_problem;
use shunter_task::{SubMip, TaskContext};
use shunter_tree::get_optimality_tolerance;

use crate::{
    completion::{has_at_most_digits, minimize_violations},
    least_violation::MAX_VIOLATION,
    nested_search::{search_any_solution, search_without_limit},
    polish::is_accurate,
    pool::{Shared, ThreadContext},
    rule_check::find_fixed_solution,
    sub_mip::SubMipSearch,
    undercut::iterate_numbers,
};

/// The root of a larger widened problem would exceed the work limit.
const MAX_WIDENED_NONZERO_COUNT: usize = 5_000;
/// A limit that is further above an objective is no rounding of that objective.
const MAX_RELATIVE_LIMIT_DISTANCE: f64 = 1e-3;
/// In estimated microseconds.
const WIDENED_WORK_LIMIT: f64 = 5e5;

/// Submits the result of [`find_fixed_solution`], if it needs the tolerance. With a strict inequality, the search
/// can also exclude a point whose violation rounding error explains.
pub(super) fn submit_fixed_solution(shared: &Shared) {
    let problem = &shared.original;
    let mut bounds = problem.column_lower.iter().zip(&*problem.column_upper);
    if !bounds.any(|(&lower, &upper)| lower == upper && lower != 0.0) {
        return;
    }
    let is_strict = shared.strict_rule.as_ref().is_some_and(|rule| rule.has_strict_inequality);
    if let Some(values) = find_fixed_solution(problem)
        && (problem.compute_largest_violation(&values) > 0.0
            || is_strict && problem.iterate_violations_beyond(&values, 0.0).next().is_some())
    {
        shared.submit_original_solution(values);
    }
}

/// Searches the problem whose sides and bounds include the tolerance for one solution within the objective limit.
pub(super) fn search_widened_problem(context: &mut ThreadContext) {
    let shared = context.shared.clone();
    let limit = {
        let state = shared.lock_state();
        state.cutoff_rule.objective_limit.filter(|_| state.incumbent_objective.is_none())
    };
    let Some(limit) = limit.filter(|_| may_need_tolerance(&shared.original)) else { return };
    let widened = widen_problem(&shared.original, MAX_VIOLATION);
    let is_solved = Arc::new(AtomicBool::new(false));
    let solved_flag = is_solved.clone();
    let should_cancel = |_: &dyn TaskContext| is_solved.load(Relaxed);
    let sub_mip = SubMip {
        threshold: context.get_threshold(),
        should_cancel: Some(&should_cancel),
        ..SubMip::new(&widened, WIDENED_WORK_LIMIT)
    };
    let search =
        SubMipSearch { refuses_inexact_points: true, is_general_proof: true, ..sub_mip.into() };
    let (parent, has_distant_point) = (shared.clone(), Arc::new(AtomicBool::new(false)));
    let distant_flag = has_distant_point.clone();
    search.solve(context, move |values| {
        // Later solutions of the search are further below the limit.
        let is_distant = is_inexact_and_distant(&shared, values, limit);
        if !is_distant {
            shared.submit_widened_solution(values);
        }
        distant_flag.fetch_or(is_distant, Relaxed);
        solved_flag
            .fetch_or(is_distant || shared.lock_state().incumbent_objective.is_some(), Relaxed);
    });
    // Whether a job without a limit finds such a point depends on its heuristics, which the limit would prune.
    if has_distant_point.load(Relaxed) {
        search_without_limit(&parent, WIDENED_WORK_LIMIT);
    }
}

/// Searches for any solution that meets an undecided strict rule. An objective limit can exclude each solution
/// that would decide it, and proofs would then keep covering the tolerance that the rule refuses.
pub(super) fn confirm_rule_under_limit(shared: &Arc<Shared>) {
    let has_limit = shared.lock_state().cutoff_rule.objective_limit.is_some();
    let should_stop = || {
        shared.strict_rule.as_ref().is_none_or(|rule| rule.get_decision().is_some())
            || shared.signals.is_finished.load(Relaxed)
            || shared.lock_state().incumbent_objective.is_some()
    };
    if has_limit && shared.original.nonzero_count() <= MAX_WIDENED_NONZERO_COUNT && !should_stop() {
        search_any_solution(shared, &shared.original, 0, WIDENED_WORK_LIMIT, &should_stop);
    }
}

/// Returns whether the integer columns of `values` need the tolerance and are far below `limit`. A job without
/// a limit may exclude those, and a loose limit must not change its optimum.
fn is_inexact_and_distant(shared: &Shared, values: &[f64], limit: f64) -> bool {
    let (problem, stop) = (&shared.original, &shared.signals.is_finished);
    let distance = MAX_RELATIVE_LIMIT_DISTANCE * limit.abs() + get_optimality_tolerance(limit);
    minimize_violations(problem, values, shared.get_applied_rule(), stop).is_some_and(
        |(objective, completed)| objective < limit - distance && !is_accurate(problem, &completed),
    )
}

fn may_need_tolerance(problem: &Problem) -> bool {
    let may_be_rounded = |value: f64| {
        value.is_normal() && !(is_short_decimal(value) && has_at_most_digits(value, 4))
    };
    problem.nonzero_count() <= MAX_WIDENED_NONZERO_COUNT
        && problem.is_integer.contains(&false)
        && iterate_numbers(problem).any(may_be_rounded)
}
