//! Turns the objective into a row.

use shunter_model::{Problem, SparseVector};
use shunter_relax::Simplex;

/// Returns a limit on the error of subtracting the objective offset from `limit`.
pub(crate) fn get_side_error(problem: &Problem, limit: f64) -> f64 {
    match problem.objective_offset.abs() {
        0.0 => 0.0,
        offset => 2.0 * f64::EPSILON * (limit.abs() + offset),
    }
}

/// Returns an upper side for the objective's terms that admits each point up to `limit`. It exceeds the exact
/// side by at most twice [`get_side_error`].
pub(crate) fn compute_objective_side(problem: &Problem, limit: f64) -> f64 {
    limit + get_side_error(problem, limit) - problem.objective_offset
}

/// Returns `problem` with a row that keeps the objective at or below `limit`.
pub(crate) fn add_objective_row(problem: &Problem, limit: f64) -> Problem {
    let sides = (f64::NEG_INFINITY, compute_objective_side(problem, limit));
    add_dense_row(problem, &problem.objective, sides)
}

/// Returns `problem` with a row that has one of `coefficients` for each column.
pub(crate) fn add_dense_row(
    problem: &Problem,
    coefficients: &[f64],
    (lower, upper): (f64, f64),
) -> Problem {
    let (indices, values): (Vec<u32>, Vec<f64>) =
        (0..).zip(coefficients.iter().copied()).filter(|entry| entry.1 != 0.0).unzip();
    let mut lp = Simplex::new(problem);
    lp.add_rows([(lower, upper, SparseVector { indices: &indices, values: &values })]);
    lp.get_problem().clone()
}
