//! Turns a stale plan, such as last week's, into a solution of a large problem.
//!
//! The plan's decisions stay wherever they touch no violated row, and a dive decides the rest. Local
//! repairs alone stall at this size, because a cancelled train unbalances a network at distant points.

use shunter_lns::WorkingPoint;
use shunter_model::Problem;

use super::{
    Improvement, choose_solver_thread_count,
    dive::{DiveEffort, DiveStart, is_narrow, run_dive},
};
use crate::{
    StartOutcome,
    pool::{Heuristic, ThreadContext},
};

/// Up to this many violated rows, local repairs are quicker than a dive.
const LOCAL_REPAIR_ROW_COUNT: usize = 20;
const START_DIVE: DiveEffort =
    DiveEffort { batch_share: 0.3, first_iteration_count: 500.0, iteration_count: 80.0 };

/// `values` are in the original columns. An undecided column starts at 0.
pub(crate) fn repair_start(
    context: &mut ThreadContext,
    improvement: &Improvement,
    values: &[Option<f64>],
) -> StartOutcome {
    let shared = context.shared;
    let problem = shared.prepared.get_problem();
    let get_value = |value: &Option<f64>| value.filter(|value| value.is_finite()).unwrap_or(0.0);
    let values: Vec<_> = values.iter().map(get_value).collect();
    let point = WorkingPoint::new(problem, shared.prepared.reduce_solution(&values));
    let mut values = point.get_values().to_vec();
    if point.violated_row_count() > LOCAL_REPAIR_ROW_COUNT {
        improvement.announce_point();
        let (kept_columns, duals) =
            (list_kept_columns(problem, &point), vec![0.0; problem.row_count()]);
        let start = DiveStart { relaxation: problem, values: values.clone(), duals, kept_columns };
        let thread_count = choose_solver_thread_count(problem, shared.thread_count.div_ceil(2));
        values = run_dive(context, problem, start, START_DIVE, thread_count, &|| false)
            .unwrap_or(values);
    }
    let is_adopted = improvement.offer_point(values);
    while is_adopted && improvement.is_repairing() && !context.should_stop() {
        improvement.run_attempt(context, 0);
    }
    improvement.exchange_solutions(context);
    if is_adopted && improvement.has_feasible_point() {
        StartOutcome::Repaired
    } else {
        StartOutcome::Ignored
    }
}

/// Returns the narrow columns that `point` uses, except those in a violated row that has no wide
/// column to absorb the violation.
fn list_kept_columns(problem: &Problem, point: &WorkingPoint) -> Vec<usize> {
    let is_used = |column: usize| {
        is_narrow(problem, column) && point.get_values()[column] > problem.column_lower[column]
    };
    let mut is_kept: Vec<_> = (0..problem.column_count()).map(is_used).collect();
    for row in point.iter_violated_rows() {
        let columns = problem.get_row(row).iter().map(|(column, _)| column);
        if columns.clone().all(|column| is_narrow(problem, column)) {
            columns.for_each(|column| is_kept[column] = false);
        }
    }
    (0..is_kept.len()).filter(|&column| is_kept[column]).collect()
}
