//! Decides a leaf whose integer columns are all fixed, in rational arithmetic on the original problem.

use std::sync::atomic::Ordering::Relaxed;

use shunter_engine::Submission;
use shunter_model::Problem;
use shunter_relax::{ExactResult, solve_exactly, widen_problem};

use crate::{SearchEvent, polish::fix_integer_columns, pool::Shared};

/// The violations that are tried for integer values without an exactly feasible point.
const WIDENING_AMOUNTS: [f64; 6] = [9.9e-7, 5e-7, 1e-7, 1e-8, 1e-9, 1e-11];

/// Submits the best point with the integer columns of `presolved_values`. Returns whether no better
/// one is left.
pub(crate) fn solve_leaf(shared: &Shared, presolved_values: Vec<f64>) -> bool {
    // The data of a sub-MIP are rounded, so its exact optimum would prove nothing about the job.
    if shared.settings.sub_mip_depth > 0
        && shared.original.objective.iter().any(|&cost| cost != 0.0)
    {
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
    let mut result = solve_exactly(&problem, &should_stop);
    let is_exactly_infeasible = result == ExactResult::Infeasible;
    if is_exactly_infeasible {
        result = solve_within_tolerance(&problem, &should_stop);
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

/// Solves `problem` with the smallest of [`WIDENING_AMOUNTS`] that makes it feasible.
pub(crate) fn solve_within_tolerance(
    problem: &Problem,
    should_stop: &dyn Fn() -> bool,
) -> ExactResult {
    (WIDENING_AMOUNTS.into_iter())
        .map(|amount| solve_exactly(&widen_problem(problem, amount), should_stop))
        .take_while(|result| *result != ExactResult::Infeasible)
        .last()
        .unwrap_or(ExactResult::Infeasible)
}
