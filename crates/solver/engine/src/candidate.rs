//! The check of a heuristic's point against a derived problem, whose data have rounding errors.

use shunter_acceptance::accept_solution;
use shunter_model::{Problem, Violation, ViolationKind};

/// The violation that a candidate may have. It covers the primal tolerance of the simplex method.
pub const CANDIDATE_TOLERANCE: f64 = 1e-6;

/// Rounds the integer columns of `values`, and returns the objective if the point is worth a completion.
/// That makes it no solution of the job.
pub fn accept_candidate(problem: &Problem, values: &mut [f64]) -> Option<f64> {
    let is_small = |violation: &Violation| {
        matches!(violation.kind, ViolationKind::Row | ViolationKind::ColumnBound)
            && (violation.value - violation.limit).abs() <= CANDIDATE_TOLERANCE
    };
    match accept_solution(problem, values) {
        Ok(objective) => Some(objective),
        Err(violations) => {
            violations.iter().all(is_small).then(|| problem.compute_objective(values))
        }
    }
}
