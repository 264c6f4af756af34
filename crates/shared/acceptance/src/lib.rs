//! The one test that accepts a solution, for workers, starts and the coordinator.
//!
//! Invariants:
//! - A problem is exact data. Only the rounding error of continuous values is allowed.
//! - The verdict depends on the problem and the point alone. It takes no LP, no search and no state.

mod check;
mod rows;

pub use check::{
    CheckReport, NamedViolation, check_solution, compute_check_tolerance, round_file_value,
};
use shunter_model::{Problem, Violation, ViolationKind, is_integer};

/// Covers the cancellation noise in a value that should be 0.
const ABSOLUTE_ROUNDING_TOLERANCE: f64 = 1e-11;
/// About 9 times the error of a correctly rounded value.
const RELATIVE_ROUNDING_TOLERANCE: f64 = 1e-15;
/// Keeps the sum of up to 2^32 objective terms finite.
const MAX_OBJECTIVE_TERM: f64 = 1e290;

/// Returns the amount by which a row or bound with continuous columns may be exceeded. `magnitude` is
/// the sum of the absolute values of its continuous terms.
#[inline]
pub fn compute_rounding_tolerance(magnitude: f64) -> f64 {
    ABSOLUTE_ROUNDING_TOLERANCE + RELATIVE_ROUNDING_TOLERANCE * magnitude
}

/// Rounds the integer columns of `values`, moves each continuous value that exceeds a bound by
/// rounding error onto that bound, and returns the objective if the point then satisfies `problem`.
pub fn accept_solution(problem: &Problem, values: &mut [f64]) -> Result<f64, Vec<Violation>> {
    for (column, value) in values.iter_mut().enumerate().take(problem.column_count()) {
        // The sum normalizes -0.0, so that equal solutions have equal encodings.
        *value = round_value(problem, column, *value) + 0.0;
    }
    let violations = find_violations(problem, values);
    if violations.is_empty() { Ok(problem.compute_objective(values)) } else { Err(violations) }
}

/// Returns `unrounded_objective` if the rounding of the continuous `values` explains its distance from their
/// `objective`, and otherwise `objective`. If large terms cancel, no `f64` point attains the optimum.
pub fn select_objective(
    problem: &Problem,
    values: &[f64],
    objective: f64,
    unrounded_objective: f64,
) -> f64 {
    let columns = (0..values.len()).filter(|&column| !problem.is_integer[column]);
    let magnitude: f64 =
        columns.map(|column| (problem.objective[column] * values[column]).abs()).sum();
    let tolerance = RELATIVE_ROUNDING_TOLERANCE * magnitude;
    let is_explained =
        (objective - tolerance..=objective + tolerance).contains(&unrounded_objective);
    if is_explained { unrounded_objective } else { objective }
}

/// Returns what `values` violate by more than rounding error: the columns, then the rows, each by index.
pub fn find_violations(problem: &Problem, values: &[f64]) -> Vec<Violation> {
    if values.len() != problem.column_count() {
        let (value, limit) = (values.len() as f64, problem.column_count() as f64);
        return vec![Violation { kind: ViolationKind::Length, index: 0, value, limit }];
    }
    let columns = values.iter().enumerate();
    let mut violations =
        Vec::from_iter(columns.filter_map(|(column, &value)| check_column(problem, column, value)));
    if violations.iter().all(|violation| violation.kind != ViolationKind::NotFinite) {
        violations.extend(rows::find_violated_rows(problem, values));
    }
    violations
}

#[inline]
fn round_value(problem: &Problem, column: usize, value: f64) -> f64 {
    if problem.is_integer[column] {
        return if is_integer(value) { value } else { value.round() };
    }
    find_exceeded_bound(problem, column, value)
        .filter(|&bound| is_within_rounding(value, bound))
        .unwrap_or(value)
}

#[inline]
fn find_exceeded_bound(problem: &Problem, column: usize, value: f64) -> Option<f64> {
    let (lower, upper) = (problem.column_lower[column], problem.column_upper[column]);
    (value < lower).then_some(lower).or((value > upper).then_some(upper))
}

fn is_within_rounding(value: f64, bound: f64) -> bool {
    (value - bound).abs() <= compute_rounding_tolerance(bound.abs())
}

#[inline]
fn check_column(problem: &Problem, index: usize, value: f64) -> Option<Violation> {
    let is_integer_column = problem.is_integer[index];
    let (kind, limit) =
        if !value.is_finite() || (value * problem.objective[index]).abs() > MAX_OBJECTIVE_TERM {
            (ViolationKind::NotFinite, 0.0)
        } else if is_integer_column && !is_integer(value) && value.fract() != 0.0 {
            (ViolationKind::Integrality, value.round())
        } else {
            let bound = find_exceeded_bound(problem, index, value)
                .filter(|&bound| is_integer_column || !is_within_rounding(value, bound))?;
            (ViolationKind::ColumnBound, bound)
        };
    Some(Violation { kind, index, value, limit })
}
