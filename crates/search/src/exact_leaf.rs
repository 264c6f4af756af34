//! Decides a leaf whose integer columns are all fixed, in rational arithmetic on the original problem.

use std::sync::atomic::Ordering::Relaxed;

use shunter_engine::Submission;
use shunter_model::{FEASIBILITY_TOLERANCE, Problem, ProblemBuilder};
use shunter_propagate::get_side_error;
use shunter_relax::{ExactResult, has_row_tolerance, solve_exactly, widen_problem};

use crate::{SearchEvent, polish::fix_integer_columns, pool::Shared, strict::StrictRule};

/// The largest violation of a point that is not exactly feasible. The rest is left for its rounding.
const MAX_VIOLATION: f64 = 0.99 * FEASIBILITY_TOLERANCE;
/// The cost of a unit of violation, relative to the largest cost.
const VIOLATION_PENALTY: f64 = 1e12;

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
    let leaf_result = solve_exactly(&leaf, &should_stop);
    let rule = shared.strict_rule.as_ref();
    // Dual reductions may have dropped other points in favour of an exact one of the presolved problem.
    let may_replace_others =
        leaf_result != ExactResult::Infeasible && shared.settings.sub_mip_depth == 0;
    let values = shared.prepared.restore_solution(match leaf_result {
        ExactResult::Optimal(values) | ExactResult::Unbounded(values) => values,
        ExactResult::Infeasible => presolved_values,
        ExactResult::Interrupted => return false,
    });
    let problem = fix_integer_columns(&shared.original, &values);
    let mut result = solve_exactly(&problem, &should_stop);
    let is_exactly_infeasible = result == ExactResult::Infeasible;
    if is_exactly_infeasible {
        let is_refused = |rule: &StrictRule| {
            let widened = fix_integer_columns(&rule.widened, &values);
            solve_exactly(&widened, &should_stop) == ExactResult::Infeasible
        };
        if rule.is_some_and(is_refused) {
            return !may_replace_others;
        }
        result = solve_within_tolerance(&problem, &should_stop);
    }
    // Presolve widens rows with continuous columns by their rounding error, so that they may admit
    // integer values that the verifier refuses.
    let may_be_empty = !may_replace_others || leaf.is_integer.contains(&false);
    match result {
        ExactResult::Optimal(values) if !shared.is_within_limit(&values) => true,
        ExactResult::Optimal(values) => match shared.submit_original_solution(values) {
            Submission::Feasible { .. } => true,
            Submission::Rejected => is_exactly_infeasible && may_be_empty,
            // Without an incumbent, the job would end as infeasible.
            Submission::BelowBound => {
                is_exactly_infeasible
                    && !may_replace_others
                    && shared.lock_state().incumbent_objective.is_some()
            }
        },
        ExactResult::Unbounded(values) => {
            let submission = shared.submit_original_solution(values);
            let is_feasible = matches!(submission, Submission::Feasible { .. });
            shared.emit_event(SearchEvent::Unbounded { is_feasible });
            false
        }
        ExactResult::Infeasible => may_be_empty,
        ExactResult::Interrupted => false,
    }
}

/// Returns the best of the points of `problem` with the least total violation.
pub(crate) fn solve_within_tolerance(
    problem: &Problem,
    should_stop: &dyn Fn() -> bool,
) -> ExactResult {
    // The widened problem is much smaller, and most leaves are infeasible.
    let widened_result = solve_exactly(&widen_problem(problem, MAX_VIOLATION), should_stop);
    if matches!(widened_result, ExactResult::Optimal(_))
        && let ExactResult::Optimal(mut values) =
            solve_exactly(&penalize_violations(problem), should_stop)
    {
        values.truncate(problem.column_count());
        return ExactResult::Optimal(values);
    }
    widened_result
}

/// Returns `problem` with further columns for the violation of each side and continuous bound.
fn penalize_violations(problem: &Problem) -> Problem {
    let largest_cost = problem.objective.iter().fold(1.0, |largest, cost| cost.abs().max(largest));
    let (penalty, mut builder) = (VIOLATION_PENALTY * largest_cost, ProblemBuilder::default());
    let add_elastic_row = |builder: &mut ProblemBuilder,
                           [lower, upper]: [f64; 2],
                           limit: f64,
                           mut entries: Vec<_>| {
        for (side, sign) in [(lower, 1.0), (upper, -1.0)] {
            if side.is_finite() && limit > 0.0 {
                entries.push((builder.add_column(penalty, 0.0, limit, false), sign));
            }
        }
        builder.add_row(lower, upper, entries);
    };
    let get_bounds = |column: usize| [problem.column_lower[column], problem.column_upper[column]];
    for (column, &is_integer) in problem.is_integer.iter().enumerate() {
        let ([lower, upper], margin) = (get_bounds(column), f64::from(!is_integer));
        builder.add_column(problem.objective[column], lower - margin, upper + margin, is_integer);
    }
    for column in (0..problem.column_count()).filter(|&column| !problem.is_integer[column]) {
        add_elastic_row(&mut builder, get_bounds(column), MAX_VIOLATION, vec![(column, 1.0)]);
    }
    for row in 0..problem.row_count() {
        let sides @ [lower, upper] = [problem.row_lower[row], problem.row_upper[row]];
        let limit = match has_row_tolerance(problem, row) {
            true => MAX_VIOLATION + get_side_error(lower, upper),
            false => 0.0,
        };
        add_elastic_row(&mut builder, sides, limit, problem.get_row(row).iter().collect());
    }
    builder.build()
}
