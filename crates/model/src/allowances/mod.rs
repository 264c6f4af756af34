//! Builds the canonical model of a file: each side and bound moves outward by its allowance
//! (`docs/guarantees.md`, Tolerances).
//!
//! Invariants:
//! - No other module infers anything from the digits of a number. The result is exact data.
//! - An allowance follows from the numbers of its row, or of the rows that continuous columns connect to it.
//! - With only short decimals, the result equals the input.
//! - A fixed value moves only if the fixed values of its component violate a row by themselves.
//! - The time is linear in the size of the model.

mod components;
mod digits;
mod integer_rows;
mod rule;
mod summary;
#[cfg(test)]
mod tests;

use rule::AllowanceRule;
pub use rule::MAX_ALLOWANCE;
pub use summary::AllowanceSummary;

use crate::{Logic, Problem};

/// The largest `feasibility_tolerance` that a user may give.
pub const MAX_FEASIBILITY_TOLERANCE: f64 = 0.01;

/// What defines a canonical model, apart from the model file.
#[derive(Clone, Debug, Default, PartialEq)]
pub struct AllowanceOptions {
    /// Replaces the table with this allowance on every row. It also limits those of the bounds.
    pub feasibility_tolerance: Option<f64>,
    /// `(column, value)` for each column of `--fix`. The value of an integer column is an integer.
    pub fixings: Vec<(usize, f64)>,
}

/// Returns the canonical form of `problem` and `logic`, with the same rows and columns. A fixing
/// outside the widened bounds of its column gives crossed bounds.
pub fn apply_allowances(
    problem: &Problem,
    logic: &Logic,
    options: &AllowanceOptions,
) -> (Problem, Logic) {
    let enforced = logic.enforce_indicators(problem, |_| true);
    let rule = AllowanceRule::new(&enforced, logic, options);
    let (mut row_lower, mut row_upper): (Vec<_>, Vec<_>) =
        (0..problem.row_count()).map(|row| rule.widen_row(row)).unzip();
    let (column_lower, column_upper): (Vec<_>, Vec<_>) =
        (0..problem.column_count()).map(|column| rule.widen_column(column)).unzip();
    let mut logic = logic.clone();
    for indicator in &mut logic.indicators {
        let row = indicator.row;
        indicator.lower = std::mem::replace(&mut row_lower[row], problem.row_lower[row]);
        indicator.upper = std::mem::replace(&mut row_upper[row], problem.row_upper[row]);
    }
    for domain in &mut logic.semicontinuous {
        (domain.lower, domain.upper) = rule.widen_bounds(domain.column, domain.lower, domain.upper);
    }
    let canonical = Problem {
        row_lower: row_lower.into(),
        row_upper: row_upper.into(),
        column_lower: column_lower.into(),
        column_upper: column_upper.into(),
        ..problem.clone()
    };
    (canonical, logic)
}
