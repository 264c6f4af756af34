//! The decimal numbers of a row as exact integers.

use num_integer::Integer;

use crate::Decimal;

/// The coefficients and the sides of a row, in units of `10^exponent`.
pub(super) struct ScaledRow<const N: usize> {
    pub coefficients: Vec<i128>,
    pub sides: [i128; N],
    pub exponent: i32,
}

impl<const N: usize> ScaledRow<N> {
    /// Returns `None` if `coefficients` is empty, or if a number overflows. `sides` are finite.
    pub fn scale_numbers(coefficients: &[f64], sides: [f64; N]) -> Option<Self> {
        let numbers =
            Vec::from_iter(sides.iter().chain(coefficients).copied().map(Decimal::from_f64));
        let exponent = numbers.iter().map(|number| number.exponent).min()?;
        let scaled = numbers.into_iter().map(|number| scale_number(number, exponent));
        let mut sides = scaled.collect::<Option<Vec<_>>>()?;
        let coefficients = Some(sides.split_off(N)).filter(|values| !values.is_empty())?;
        Some(Self { coefficients, sides: sides.try_into().ok()?, exponent })
    }

    /// Returns the largest multiple of the coefficients' greatest common divisor up to `side`.
    pub fn round_down(&self, side: i128) -> Option<i128> {
        let step = self.coefficients.iter().fold(0i128, |divisor, value| divisor.gcd(value));
        side.div_euclid(step).checked_mul(step)
    }
}

/// Returns `number` in units of `10^exponent`.
pub(super) fn scale_number(number: Decimal, exponent: i32) -> Option<i128> {
    let power = 10i128.checked_pow((number.exponent - exponent).try_into().ok()?)?;
    i128::from(number.mantissa).checked_mul(power)
}
