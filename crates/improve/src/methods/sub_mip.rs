//! Searches a neighbourhood by branch and bound.

use std::time::{Duration, Instant};

use shunter_lns::{Subproblem, get_work_limit};
use shunter_task::{SubMip, TaskContext};

use crate::strategy::Strategy;

/// Durations have a heavy tail, so an attempt ends at this multiple of the mean of its strategy.
const MAX_DURATION_RATIO: f64 = 5.0;
const MIN_EXPECTED_SECONDS: f64 = 0.004;

/// Looks for any gain.
pub(crate) fn solve_sub_mip(
    context: &mut dyn TaskContext,
    subproblem: &Subproblem,
    strategy: Strategy,
) -> Option<Vec<f64>> {
    let problem = &subproblem.problem;
    let tail_limit = 1e6 * MAX_DURATION_RATIO * strategy.expected_seconds.max(MIN_EXPECTED_SECONDS);
    let work_limit = (0.5 * get_work_limit(strategy.size)).min(tail_limit);
    let largest_cost = problem.objective.iter().fold(1.0, |largest, cost| cost.abs().max(largest));
    let result = context.solve_sub_mip(&SubMip {
        threshold: -1e-5 * largest_cost.min(100.0),
        start: Some(&subproblem.start_values),
        deadline: Some(Instant::now() + Duration::from_micros(2 * work_limit as u64)),
        ..SubMip::new(problem, work_limit)
    });
    result.solutions.last().map(|solution| solution.values.to_vec())
}
