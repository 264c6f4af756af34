//! The table of allowances. `journal/canonical-model.md` has the measurements behind its constants.

use std::cell::OnceCell;

use super::{
    digits::{Digits, has_more_places},
    shares::find_large_decimal_columns,
};
use crate::{Problem, add_decimals, is_integer};

/// No allowance of the table is larger, and `check` accepts a violation of this size.
pub const MAX_ALLOWANCE: f64 = 1e-6;
/// Twice this is below the margin of a strict inequality, such as 0.150001.
const ROUNDING_ALLOWANCE: f64 = 4.99e-7;
/// Leaves 1e-9 for the arithmetic of another program's check at 1e-6.
const EQUATION_ALLOWANCE: f64 = 9.99e-7;
const NOISE_ALLOWANCE: f64 = 1e-8;
/// The largest relative rounding error at 8 significant digits.
const SHARE_ALLOWANCE: f64 = 5e-8;
/// The side of a row with integer activities is an integer if it is this close to one.
const INTEGER_SIDE_NOISE: f64 = 1e-9;
/// A job's own solution meets the canonical sides only up to these errors, and may be fixed again.
const ABSOLUTE_FIXING_ERROR: f64 = 1e-10;
const RELATIVE_FIXING_ERROR: f64 = 1e-15;

/// The rule that applies without `--feasibility-tolerance`.
pub(super) struct DefaultRule<'a> {
    /// The rows of indicators have their sides.
    problem: &'a Problem,
    /// By column: its fixing, or else the only value that its bounds admit.
    fixed_values: &'a [Option<f64>],
    /// By column: the class of a fixed continuous value, and otherwise `Short`.
    fixed_digits: Vec<Digits>,
    is_large_decimal_column: OnceCell<Vec<bool>>,
}

impl<'a> DefaultRule<'a> {
    pub fn new(
        problem: &'a Problem,
        fixed_values: &'a [Option<f64>],
        fixings: &[(usize, f64)],
    ) -> Self {
        let classify_column = |column: usize| {
            Digits::classify_numbers(fixed_values[column].filter(|_| !problem.is_integer[column]))
        };
        let mut fixed_digits = Vec::from_iter((0..problem.column_count()).map(classify_column));
        // The values of one file are rounded alike, also those whose last digits happen to be 0.
        let fixings = fixings.iter().filter(|&&(column, _)| !problem.is_integer[column]);
        let file_digits = Digits::classify_numbers(fixings.clone().map(|&(_, value)| value));
        for &(column, _) in fixings.filter(|&&(_, value)| has_more_places(value, 2)) {
            fixed_digits[column] = file_digits;
        }
        Self { problem, fixed_values, fixed_digits, is_large_decimal_column: OnceCell::new() }
    }

    /// Returns the canonical sides of `row`.
    pub fn widen_row(&self, row: usize) -> (f64, f64) {
        let (problem, entries) = (self.problem, self.problem.get_row(row));
        let (lower, upper) = (problem.row_lower[row], problem.row_upper[row]);
        let columns = entries.indices.iter().map(|&column| column as usize);
        let has_only_integers = columns.clone().all(|column| problem.is_integer[column]);
        if has_only_integers && entries.values.iter().all(|&value| !has_more_places(value, 0)) {
            return (snap_integer_side(lower), snap_integer_side(upper));
        }
        let fixed_digits =
            columns.map(|column| self.fixed_digits[column]).max().unwrap_or(Digits::Short);
        let term_digits =
            fixed_digits.max(Digits::classify_numbers(entries.values.iter().copied()));
        let least_allowance = match lower == upper {
            true => self.compute_equation_allowance(row, fixed_digits, term_digits),
            false => 0.0,
        };
        let fixing_error =
            if fixed_digits == Digits::Short { 0.0 } else { self.bound_fixing_error(row) };
        let compute_allowance = |side: f64| {
            let digits = term_digits.max(Digits::classify_number(side));
            let allowance = get_allowance(digits, has_only_integers).max(least_allowance);
            (allowance + fixing_error).min(MAX_ALLOWANCE)
        };
        (
            add_decimals(lower, -compute_allowance(lower)),
            add_decimals(upper, compute_allowance(upper)),
        )
    }

    pub fn compute_bound_allowance(&self, column: usize, bound: f64) -> f64 {
        let digits = Digits::classify_number(bound).max(self.fixed_digits[column]);
        get_allowance(digits, self.problem.is_integer[column])
    }

    fn compute_equation_allowance(
        &self,
        row: usize,
        fixed_digits: Digits,
        term_digits: Digits,
    ) -> f64 {
        let mut columns = self.problem.get_row(row).indices.iter().map(|&column| column as usize);
        let is_fixed = |column: usize| self.fixed_values[column].is_some();
        let is_share = |column: usize| {
            let find_columns = || find_large_decimal_columns(self.problem);
            self.is_large_decimal_column.get_or_init(find_columns)[column]
        };
        if fixed_digits == Digits::Rounded && columns.clone().all(is_fixed) {
            MAX_ALLOWANCE
        } else if term_digits == Digits::Rounded {
            EQUATION_ALLOWANCE
        } else if self.problem.row_upper[row].abs() == 1.0 && columns.all(is_share) {
            SHARE_ALLOWANCE
        } else {
            0.0
        }
    }

    fn bound_fixing_error(&self, row: usize) -> f64 {
        let magnitudes = (self.problem.get_row(row).iter())
            .filter(|&(column, _)| self.fixed_digits[column] != Digits::Short)
            .filter_map(|(column, value)| Some((value * self.fixed_values[column]?).abs()));
        ABSOLUTE_FIXING_ERROR + RELATIVE_FIXING_ERROR * magnitudes.sum::<f64>()
    }
}

/// Returns the allowance of an inequality. `has_only_integers` refers to its columns.
fn get_allowance(digits: Digits, has_only_integers: bool) -> f64 {
    match digits {
        Digits::Short => 0.0,
        Digits::Long if !has_only_integers => NOISE_ALLOWANCE,
        Digits::Long | Digits::Rounded => ROUNDING_ALLOWANCE,
    }
}

/// Returns the canonical side of a row that has only integer coefficients and columns.
fn snap_integer_side(side: f64) -> f64 {
    if is_integer(side) || side.is_infinite() {
        return side;
    }
    let nearest = side.round() + 0.0;
    let ulp = nearest.abs().next_up() - nearest.abs();
    let noise = (2.0 * ulp).clamp(INTEGER_SIDE_NOISE, EQUATION_ALLOWANCE);
    if (nearest - side).abs() <= noise { nearest } else { side }
}
