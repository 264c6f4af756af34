//! The violation of a row that deductions have to allow (`docs/guarantees.md`).

use shunter_model::{
    EXACT_INTEGER_LIMIT, FEASIBILITY_TOLERANCE, Problem, is_integer, is_short_decimal,
};

use crate::components::{MAX_AMPLIFICATION, mark_sensitive_components};

/// Returns whether `value` may be the rounding of a visibly different number. 1.5e-7 has too few digits
/// for that, and a number with full precision too many.
pub fn is_rounded_number(value: f64) -> bool {
    has_rounded_digits(value) && {
        let leading_digits = value.abs() * 10f64.powi(2 - value.abs().log10().floor() as i32);
        (leading_digits - leading_digits.round()).abs() > 4.0 * f64::EPSILON * leading_digits
    }
}

/// Returns whether `value` has 6 to 12 decimal places, like a rounded fraction.
/// Derived bounds have full precision and are rounded outward, so they need no tolerance.
#[inline]
pub fn has_rounded_digits(value: f64) -> bool {
    if is_short_decimal(value) {
        return false;
    }
    let scale = 10f64.powi(12 - value.abs().log10().max(0.0) as i32);
    (value * scale).round() / scale == value
}

/// Bounds the distance of `value` from the decimal number that it was read from.
#[inline]
pub fn get_representation_error(value: f64) -> f64 {
    let is_exact = is_integer(value) && value.abs() < EXACT_INTEGER_LIMIT || value.is_infinite();
    if is_exact { 0.0 } else { 0.5 * f64::EPSILON * value.abs() }
}

/// Returns the violation that the check allows for the rounding of a row's sides to binary, or 0 if it
/// is negligible beside the feasibility tolerance.
#[inline]
pub fn get_side_error(lower: f64, upper: f64) -> f64 {
    let sides = [lower, upper].into_iter().filter(|side| side.is_finite());
    let error = 0.5 * f64::EPSILON * sides.fold(0.0, |largest, side| side.abs().max(largest));
    if error > 0.1 * FEASIBILITY_TOLERANCE { error } else { 0.0 }
}

/// Returns the share of the tolerance of `row` that the rounding of its numbers can explain, if no column
/// exceeds its `get_magnitude`. A long coefficient of a column at 0 explains none.
pub fn compute_rounding_share(
    problem: &Problem,
    row: usize,
    get_magnitude: impl Fn(usize) -> f64,
) -> f64 {
    if !(is_short_decimal(problem.row_lower[row]) && is_short_decimal(problem.row_upper[row])) {
        return 1.0;
    }
    let entries = problem.get_row(row).iter().filter(|entry| !is_short_decimal(entry.1));
    entries.map(|(column, _)| get_magnitude(column)).sum::<f64>().min(1.0)
}

/// Returns for each column whether it is *sensitive*: continuous, and such that reductions and cuts
/// carry the tolerance of its bounds and of all its rows. That rules out most reductions on it.
///
/// A column is sensitive if it has a rounded bound, lies in a row with a rounded side, or has
/// data that can amplify a tolerance 500 times. Integer data count only if a row with a continuous
/// column has a rounded side. It is also sensitive if [`mark_sensitive_components`] marks it.
pub fn find_sensitive_columns(problem: &Problem) -> Vec<bool> {
    let Problem { row_lower, row_upper, column_lower, column_upper, .. } = problem;
    let is_fraction = |value: &f64| value.is_finite() && !is_integer(*value);
    let has_rounded_continuous_row = (0..problem.row_count()).any(|row| {
        (has_rounded_digits(row_lower[row]) || has_rounded_digits(row_upper[row]))
            && problem.get_row(row).iter().any(|(column, _)| !problem.is_integer[column])
    });
    let is_sensitive = |column: usize| {
        let (mut smallest, mut largest, mut has_rounded_side) = (1.0f64, 0.0f64, false);
        let mut has_fraction = has_rounded_continuous_row;
        for (row, value) in problem.get_column(column).iter() {
            has_fraction |= [value, row_lower[row], row_upper[row]].iter().any(is_fraction);
            (smallest, largest) = (smallest.min(value.abs()), largest.max(value.abs()));
            has_rounded_side |=
                RowTolerance::from_sides(row_lower[row], row_upper[row]).has_rounded_data;
        }
        has_rounded_side
            || has_fraction && largest > MAX_AMPLIFICATION * smallest
            || has_rounded_digits(column_lower[column])
            || has_rounded_digits(column_upper[column])
    };
    let columns = problem.is_integer.iter().enumerate();
    let mut flags: Vec<bool> =
        columns.map(|(column, is_integer)| !is_integer && is_sensitive(column)).collect();
    mark_sensitive_components(problem, &mut flags);
    flags
}

/// The tolerance of one row.
#[derive(Clone, Copy, Debug, PartialEq)]
pub struct RowTolerance {
    /// The violation that a deduction from this row alone allows: its own tolerance, and that of the
    /// bounds of its continuous columns.
    pub value: f64,
    /// Whether the row has data such as 2.66666667 or a sensitive column, so that the intended points
    /// may satisfy it only within `value`.
    pub has_rounded_data: bool,
}

impl RowTolerance {
    /// Returns the tolerance of a row without entries.
    #[inline]
    pub fn from_sides(lower: f64, upper: f64) -> Self {
        let has_rounded_data = !(is_short_decimal(lower) && is_short_decimal(upper));
        Self { value: FEASIBILITY_TOLERANCE, has_rounded_data }
    }

    /// See [`find_sensitive_columns`] for `is_sensitive`.
    #[inline]
    pub fn add_entry(&mut self, coefficient: f64, is_continuous: bool, is_sensitive: bool) {
        self.has_rounded_data =
            self.has_rounded_data || is_sensitive || !is_short_decimal(coefficient);
        if is_continuous {
            self.value += get_bound_tolerance(coefficient);
        }
    }

    /// Returns the tolerance of each row of `problem`.
    pub fn compute_all(problem: &Problem) -> Vec<Self> {
        let is_sensitive = find_sensitive_columns(problem);
        let classify_row = |row: usize| {
            let mut tolerance = Self::from_sides(problem.row_lower[row], problem.row_upper[row]);
            for (column, value) in problem.get_row(row).iter() {
                tolerance.add_entry(value, !problem.is_integer[column], is_sensitive[column]);
            }
            tolerance
        };
        (0..problem.row_count()).map(classify_row).collect()
    }

    /// Returns the violation that a combination of this row with other rows has to allow.
    #[inline]
    pub fn get_carried_value(self) -> f64 {
        if self.has_rounded_data { self.value } else { 0.0 }
    }
}

/// Returns the activity that a continuous column gains from the tolerance of its bounds.
#[inline]
fn get_bound_tolerance(coefficient: f64) -> f64 {
    coefficient.abs() * FEASIBILITY_TOLERANCE
}

/// Yields the row and the [`get_bound_tolerance`] of each entry of a continuous column.
pub(crate) fn iterate_bound_tolerances(problem: &Problem) -> impl Iterator<Item = (usize, f64)> {
    ((0..problem.column_count()).filter(|&column| !problem.is_integer[column]))
        .flat_map(|column| problem.get_column(column).iter())
        .map(|(row, value)| (row, get_bound_tolerance(value)))
}

#[cfg(test)]
mod tests {
    use shunter_model::ProblemBuilder;

    use super::*;

    #[test]
    fn rows_carry_the_same_tolerance_at_every_problem_size() {
        let mut builder = ProblemBuilder::default();
        let count = builder.add_column(0.0, 0.0, 9.0, true);
        let share = builder.add_column(0.0, 0.0, 0.333333333, false);
        let [amount, reserve] = [(); 2].map(|()| builder.add_column(0.0, 0.0, 7.0, false));
        builder.add_row(0.0, 13_769_064.25, [(count, 68_845.32), (amount, 0.1)]);
        builder.add_row(f64::NEG_INFINITY, 8.0, [(count, 2.66666667)]);
        builder.add_row(2.0000003, f64::INFINITY, [(count, 0.5)]);
        builder.add_row(1.0, 1.0, [(share, 3.0)]);
        builder.add_row(f64::NEG_INFINITY, 2.99999, [(count, 3.0), (reserve, 63.0)]);
        let derived = builder.add_column(0.0, 0.0, 1.0 / 3.0, false);
        builder.add_row(0.0, 13_769_064.25, [(count, 68_845.32), (derived, 0.01013)]);
        for padding_row_count in [0, 5000] {
            (0..padding_row_count)
                .for_each(|_| _ = builder.add_row(0.0, 9.0, [(count, 1.0), (derived, 1.0)]));
            let tolerances = RowTolerance::compute_all(&builder.clone().build());
            let carried: Vec<f64> = tolerances.iter().map(|row| row.get_carried_value()).collect();
            assert_eq!(carried[..6], [0.0, 1e-6, 1e-6, 4e-6, 64e-6, 1e-6 + 0.01013 * 1e-6]);
        }
    }
}
