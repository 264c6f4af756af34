//! Turns a stale plan, such as last week's, into a solution of a large problem.

use std::time::Instant;

use shunter_first_order::RoundingSchedule;
use shunter_model::Problem;
use shunter_task::{Job, TaskContext};

use crate::{attempt::Attempt, chain::ChainStructure, dive::DiveStart};

/// Holds each column at the plan's value, so the plan changes only where that is needed or pays.
const START_DIVE: RoundingSchedule = RoundingSchedule {
    warm_up_epoch_count: 8,
    warm_up_pull: 3.0,
    first_level: 0.4,
    level_growth: 1.05,
    epoch_length: 22,
    epoch_limit: 600,
};

/// Repairs `values`, submits the result and offers it to the population of `job`. The values are
/// finite, with 0 for an undecided column. Returns whether that gave a solution.
pub fn repair_start(
    context: &mut dyn TaskContext,
    job: &Job,
    problem: &Problem,
    values: &[f64],
) -> bool {
    let (structure, started_at) = (&ChainStructure::new(problem), Instant::now());
    let (effort, ends_at_incumbent) = (1.0, false);
    let mut attempt =
        Attempt { context, job, problem, structure, effort, ends_at_incumbent, started_at };
    let values = &structure.round_point(problem, values);
    let start = DiveStart { relaxation: problem, values, duals: &vec![0.0; problem.row_count()] };
    attempt.repair_point(values).or_else(|| attempt.dive_with_repairs(start, START_DIVE)).is_some()
}
