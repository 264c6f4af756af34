//! Searches a neighbourhood by branch and bound.

use std::time::{Duration, Instant};

use shunter_lns::{Subproblem, get_work_limit};
use shunter_task::{SubMip, TaskContext};

/// Looks for any gain, within the work limit of `size`.
pub(crate) fn solve_sub_mip(
    context: &mut dyn TaskContext,
    subproblem: &Subproblem,
    size: usize,
) -> Option<Vec<f64>> {
    let (problem, work_limit) = (&subproblem.problem, get_work_limit(size));
    let largest_cost = problem.objective.iter().fold(1.0, |largest, cost| cost.abs().max(largest));
    let result = context.solve_sub_mip(&SubMip {
        threshold: -1e-5 * largest_cost.min(100.0),
        start: Some(&subproblem.start_values),
        deadline: Some(Instant::now() + Duration::from_micros(2 * work_limit as u64)),
        ..SubMip::new(problem, work_limit)
    });
    result.solutions.last().map(|solution| solution.values.to_vec())
}
