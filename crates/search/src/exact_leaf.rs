//! Decides a leaf whose integer columns are all fixed, in rational arithmetic on the original problem.

use std::sync::atomic::Ordering::Relaxed;

use shunter_engine::Submission;
use shunter_relax::{ExactResult, solve_exactly, widen_problem};

use crate::{
    SearchEvent,
    polish::{WIDENING_AMOUNTS, fix_integer_columns},
    pool::Shared,
};

/// Submits the best point with the integer columns of `presolved_values`. Returns whether no better
/// one is left.
pub(crate) fn solve_leaf(shared: &Shared, presolved_values: Vec<f64>) -> bool {
    // The data of a sub-MIP are rounded, so an exact result would prove nothing about the job.
    if shared.settings.sub_mip_depth > 0 {
        return false;
    }
    let should_stop = || shared.signals.is_finished.load(Relaxed);
    // Postsolve can derive integer columns from continuous ones, so it needs their optimal values.
    let leaf = fix_integer_columns(shared.prepared.get_problem(), &presolved_values);
    let values = shared.prepared.restore_solution(match solve_exactly(&leaf, &should_stop) {
        ExactResult::Optimal(values) | ExactResult::Unbounded(values) => values,
        ExactResult::Infeasible => presolved_values,
        ExactResult::Interrupted => return false,
    });
    let problem = fix_integer_columns(&shared.original, &values);
    let submit_solution = |values| shared.submit_original_solution(values) != Submission::Rejected;
    let solve_widened = |amount| solve_exactly(&widen_problem(&problem, amount), &should_stop);
    let mut result = solve_widened(0.0);
    let is_exactly_infeasible = result == ExactResult::Infeasible;
    if is_exactly_infeasible {
        let results = WIDENING_AMOUNTS.into_iter().rev().map(solve_widened);
        result = results
            .take_while(|result| *result != ExactResult::Infeasible)
            .last()
            .unwrap_or(result);
    }
    match result {
        ExactResult::Optimal(values) => submit_solution(values) || is_exactly_infeasible,
        ExactResult::Unbounded(values) => {
            shared.emit_event(SearchEvent::Unbounded { is_feasible: submit_solution(values) });
            false
        }
        ExactResult::Infeasible => true,
        ExactResult::Interrupted => false,
    }
}
