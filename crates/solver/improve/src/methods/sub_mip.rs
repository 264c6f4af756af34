//! Searches a neighbourhood by branch and bound.

use std::time::Duration;

use shunter_clock::Instant;
use shunter_lns::{Subproblem, get_work_limit};
use shunter_model::Problem;
use shunter_task::{SubMip, SubMipEffort, TaskContext};

/// Durations have a heavy tail, so an attempt ends at this multiple of the mean of its strategy.
const MAX_DURATION_RATIO: f64 = 5.0;
const MIN_EXPECTED_SECONDS: f64 = 0.004;
/// In matrix entries. A larger sub-MIP rarely finishes, and gains through its heuristics.
const MAX_QUICK_SIZE: usize = 20_000;

/// Looks for any gain.
pub(crate) fn solve_sub_mip(
    context: &mut dyn TaskContext,
    subproblem: &Subproblem,
    size: usize,
    expected_seconds: f64,
) -> Option<Vec<f64>> {
    let tail_limit = 1e6 * MAX_DURATION_RATIO * expected_seconds.max(MIN_EXPECTED_SECONDS);
    let work_limit = (0.5 * get_work_limit(size)).min(tail_limit);
    let start = Some(&subproblem.start_values[..]);
    let result = context
        .solve_sub_mip(&SubMip { start, ..describe_sub_mip(&subproblem.problem, work_limit) });
    result.solutions.last().map(|solution| solution.values.to_vec())
}

/// Describes a search for an improvement on the objective 0.
pub(super) fn describe_sub_mip(problem: &Problem, work_limit: f64) -> SubMip<'_> {
    let is_small = problem.nonzero_count() <= MAX_QUICK_SIZE;
    SubMip {
        threshold: get_improvement_threshold(problem),
        deadline: Some(Instant::now() + Duration::from_micros(3 * work_limit as u64)),
        effort: if is_small { SubMipEffort::Quick } else { SubMipEffort::Solutions },
        ..SubMip::new(problem, work_limit)
    }
}

pub(super) fn get_improvement_threshold(problem: &Problem) -> f64 {
    -1e-5 * problem.objective.iter().fold(1.0, |largest, cost| cost.abs().max(largest)).min(100.0)
}
