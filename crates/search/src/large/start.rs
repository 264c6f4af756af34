//! Turns a stale plan, such as last week's, into a solution of a large problem.
//!
//! A dive starts with penalties that hold each column at the plan's value, so the plan changes only
//! where that is needed or clearly pays. Local repairs alone stall at this size, because a cancelled
//! train unbalances a network at distant points.

use shunter_first_order::RoundingSchedule;
use shunter_lns::WorkingPoint;

use super::{
    Improvement, choose_solver_thread_count,
    dive::{DiveStart, run_hasty_dive},
    diving::repair_point,
};
use crate::{StartOutcome, pool::ThreadContext};

/// Up to this many violated rows, local repairs are quicker than a dive.
const LOCAL_REPAIR_ROW_COUNT: usize = 20;
const START_DIVE: RoundingSchedule = RoundingSchedule {
    warm_up_epoch_count: 8,
    warm_up_pull: 3.0,
    first_level: 0.4,
    level_growth: 1.05,
    epoch_length: 22,
    epoch_limit: 600,
};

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
    let values = point.get_values();
    let mut is_repaired = point.violated_row_count() <= LOCAL_REPAIR_ROW_COUNT
        && repair_point(context, improvement, values.to_vec());
    if !is_repaired {
        improvement.announce_point();
        let start =
            DiveStart { relaxation: problem, values, duals: &vec![0.0; problem.row_count()] };
        let thread_count = choose_solver_thread_count(problem, shared.thread_count.div_ceil(2));
        let mut repair = |context: &mut ThreadContext, values| {
            is_repaired = repair_point(context, improvement, values);
            is_repaired
        };
        run_hasty_dive(context, problem, start, (START_DIVE, thread_count), &|| false, &mut repair);
    }
    if is_repaired { StartOutcome::Repaired } else { StartOutcome::Ignored }
}
