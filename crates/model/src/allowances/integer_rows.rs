//! Moves the long sides of all-integer rows onto attainable activities. That excludes no integer point.

use num_integer::Integer;

use super::digits::{Digits, has_more_places};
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
        let side = Decimal::from_f64(side);
        let coefficients = Vec::from_iter(entries.values.iter().copied().map(Decimal::from_f64));
        let exponent = coefficients.iter().map(|value| value.exponent).min()?.min(side.exponent);
        let scale_number = |number: Decimal| {
            let power = 10i128.checked_pow((number.exponent - exponent).try_into().ok()?)?;
            i128::from(number.mantissa).checked_mul(power)
        };
        let step = (coefficients.into_iter())
            .try_fold(0i128, |divisor, value| Some(divisor.gcd(&scale_number(value)?)))?;
        let multiple = scale_number(side)?.div_euclid(step).checked_mul(step)?;
        let rounded = format!("{multiple}e{exponent}").parse().ok()?;
        (scale_number(Decimal::from_f64(rounded))? == multiple).then_some(rounded)
    }
}
