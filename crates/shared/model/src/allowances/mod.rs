//! Builds the canonical model of a file: each side and bound moves outward by its allowance
//! (`docs/user/guarantees.md`, Tolerances).
//!
//! Invariants:
//! - No other module infers anything from the digits of a number. The result is exact data.
//! - An allowance follows from the numbers of its row, or of the rows that continuous columns connect to it.
//! - With only short decimals, the result equals the input.
//! - A fixed value moves only if the fixed values of its component violate a row by themselves, and by
//!   so little that a move can satisfy it.
//! - The time is linear in the size of the model.

mod components;
mod digits;
mod furthest_activity;
mod integer_rows;
mod rule;
mod scaled_row;
mod summary;
#[cfg(test)]
mod tests;

pub use digits::has_inexact_number;
use rule::AllowanceRule;
pub use rule::MAX_ALLOWANCE;
use shunter_parallel::{ThreadPool, filter_map_indices};
pub use summary::AllowanceSummary;

use crate::{Array, Logic, Problem};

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
    let ([mut row_lower, mut row_upper], [column_lower, column_upper]) =
        ThreadPool::for_nonzero_count(problem.nonzero_count()).run_work(|| {
            (
                map_ranges(&problem.row_lower, &problem.row_upper, |row| rule.widen_row(row)),
                map_ranges(&problem.column_lower, &problem.column_upper, |column| {
                    rule.widen_column(column)
                }),
            )
        });
    let mut logic = logic.clone();
    if !logic.indicators.is_empty() {
        (row_lower, row_upper) =
            logic.extract_indicator_sides(problem, row_lower.to_vec(), row_upper.to_vec());
    }
    for domain in &mut logic.semicontinuous {
        (domain.lower, domain.upper) = rule.widen_bounds(domain.column, domain.lower, domain.upper);
    }
    (Problem { row_lower, row_upper, column_lower, column_upper, ..problem.clone() }, logic)
}

/// Returns the ranges that `compute_range` gives for each index. If none changes, they share the input's memory.
fn map_ranges(
    lower: &Array<f64>,
    upper: &Array<f64>,
    compute_range: impl Fn(usize) -> (f64, f64) + Sync,
) -> [Array<f64>; 2] {
    let changes = filter_map_indices(lower.len(), |index| {
        let range = <[f64; 2]>::from(compute_range(index));
        (range.map(f64::to_bits) != [lower[index], upper[index]].map(f64::to_bits))
            .then_some((index, range))
    });
    if changes.is_empty() {
        return [lower.clone(), upper.clone()];
    }
    let (mut lower, mut upper) = (lower.to_vec(), upper.to_vec());
    changes.into_iter().for_each(|(index, range)| [lower[index], upper[index]] = range);
    [lower.into(), upper.into()]
}
