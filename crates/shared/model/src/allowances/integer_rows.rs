//! Moves the long sides of all-integer rows onto attainable activities. That excludes no integer point.

use super::{
    digits::{Digits, has_more_places},
    scaled_row::{ScaledRow, scale_number},
};
use crate::{Decimal, Problem};

impl Problem {
    /// Returns whether `row` has only integer coefficients and columns.
    pub fn has_integer_activity(&self, row: usize) -> bool {
        self.get_row(row)
            .iter()
            .all(|(column, value)| self.is_integer[column] && !has_more_places(value, 0))
    }

    /// Returns a problem with the same points, whose relaxation gains nothing from the allowance of
    /// a row that has only integer columns.
    pub fn round_integer_rows(&self) -> Self {
        let round_sides = |row: usize| {
            let (lower, upper) = (self.row_lower[row], self.row_upper[row]);
            (
                self.round_upper_side(row, -lower).map_or(lower, |side| 0.0 - side),
                self.round_upper_side(row, upper).unwrap_or(upper),
            )
        };
        let [row_lower, row_upper] =
            super::map_ranges(&self.row_lower, &self.row_upper, round_sides);
        Self { row_lower, row_upper, ..self.clone() }
    }

    /// Returns the largest multiple of the coefficients' greatest common divisor up to `side`, if an
    /// `f64` stands for it. A short side stays, so that a model without allowances is unchanged.
    fn round_upper_side(&self, row: usize, side: f64) -> Option<f64> {
        let entries = self.get_row(row);
        if Digits::classify_number(side) == Digits::Short
            || entries.iter().any(|(column, _)| !self.is_integer[column])
        {
            return None;
        }
        let scaled = ScaledRow::scale_numbers(entries.values, [side])?;
        let (multiple, exponent) = (scaled.round_down(scaled.sides[0])?, scaled.exponent);
        let rounded = format!("{multiple}e{exponent}").parse().ok()?;
        (scale_number(Decimal::from_f64(rounded), exponent)? == multiple).then_some(rounded)
    }
}
