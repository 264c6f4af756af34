//! Builds the canonical model of a file: each side and bound moves outward by its allowance
//! (`docs/guarantees.md`, Tolerances).
//!
//! Invariants:
//! - No other module infers anything from the digits of a number. The result is exact data.
//! - An allowance follows from the numbers of its row, or of the rows that continuous columns connect to it.
//! - With only short decimals, the result equals the input. A fixed value never moves.
//! - The time is linear in the size of the model.

mod digits;
mod integer_rows;
mod rule;
mod shares;
mod summary;
#[cfg(test)]
mod tests;

use rule::DefaultRule;
pub use rule::MAX_ALLOWANCE;
pub use summary::AllowanceSummary;

use crate::{Logic, Problem, add_decimals};

/// What defines a canonical model, apart from the model file.
#[derive(Clone, Debug, Default, PartialEq)]
pub struct AllowanceOptions {
    /// Replaces the table with this allowance on every row. It is finite and not negative.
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
    let fixed_values = list_fixed_values(problem, &options.fixings);
    let rule = DefaultRule::new(&enforced, &fixed_values, &options.fixings);
    let widen_row = |row: usize| match options.feasibility_tolerance {
        Some(tolerance) => (
            add_decimals(enforced.row_lower[row], -tolerance),
            add_decimals(enforced.row_upper[row], tolerance),
        ),
        None => rule.widen_row(row),
    };
    let widen_bound = |column: usize, bound: f64, direction: f64| {
        let allowance = match options.feasibility_tolerance {
            Some(tolerance) => fixed_values[column].map_or(0.0, |_| tolerance),
            None => rule.compute_bound_allowance(column, bound),
        };
        let widened = add_decimals(bound, direction * allowance);
        match problem.is_integer[column] && digits::has_more_places(widened, 5) {
            true => direction * (direction * widened).floor() + 0.0,
            false => widened,
        }
    };
    let widen_column = |column: usize| {
        let lower = widen_bound(column, problem.column_lower[column], -1.0);
        let upper = widen_bound(column, problem.column_upper[column], 1.0);
        match fixed_values[column] {
            Some(value) => (lower.max(value), upper.min(value)),
            None => (lower, upper),
        }
    };
    let (mut row_lower, mut row_upper): (Vec<_>, Vec<_>) =
        (0..problem.row_count()).map(widen_row).unzip();
    let (column_lower, column_upper): (Vec<_>, Vec<_>) =
        (0..problem.column_count()).map(widen_column).unzip();
    let mut logic = logic.clone();
    for indicator in &mut logic.indicators {
        let row = indicator.row;
        indicator.lower = std::mem::replace(&mut row_lower[row], problem.row_lower[row]);
        indicator.upper = std::mem::replace(&mut row_upper[row], problem.row_upper[row]);
    }
    for domain in &mut logic.semicontinuous {
        domain.lower = widen_bound(domain.column, domain.lower, -1.0);
        domain.upper = widen_bound(domain.column, domain.upper, 1.0);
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

/// Returns for each column its fixing, or else the value of a continuous column with equal bounds.
fn list_fixed_values(problem: &Problem, fixings: &[(usize, f64)]) -> Vec<Option<f64>> {
    let mut values = Vec::from_iter((0..problem.column_count()).map(|column| {
        let lower = problem.column_lower[column];
        (lower == problem.column_upper[column] && !problem.is_integer[column]).then_some(lower)
    }));
    for &(column, value) in fixings {
        values[column] = Some(value);
    }
    values
}
