//! Arithmetic that is exact on decimal numbers, and otherwise bounds its error.
//!
//! An `f64` stands for the shortest decimal number that rounds to it. Results of up to 15 digits are exact,
//! so `0.3 - 0.1` is `0.2` without error, and a reduced row is as accurate as the user's own.

use std::ops::{Add, Div, Mul, Neg, Sub};

use shunter_defects::Defect;
use shunter_model::{EXACT_INTEGER_LIMIT, add_decimals, is_integer};

use crate::activity::NEGLIGIBLE_ERROR;

/// A sum below this share of its terms is worth the time of arbitrary precision.
const CANCELLATION_SHARE: f64 = 0.01;
const MAX_PLACE_COUNT: u32 = 12;
/// Distinct decimal numbers with a smaller mantissa round to distinct `f64` values.
const MANTISSA_LIMIT: f64 = 1e15;

/// `mantissa / 10^place_count`
#[derive(Clone, Copy)]
pub struct Decimal {
    pub mantissa: i128,
    pub place_count: u32,
}

impl Decimal {
    pub fn from_float(value: f64) -> Option<Self> {
        if is_exact_integer(value) {
            return Some(Self { mantissa: i128::from(value as i64), place_count: 0 });
        }
        let mut scale = 1.0;
        for place_count in 1..=MAX_PLACE_COUNT {
            scale *= 10.0;
            let mantissa = (value * scale + 0.5f64.copysign(value)) as i64;
            if (mantissa as f64).abs() >= MANTISSA_LIMIT {
                break;
            } else if mantissa as f64 / scale == value {
                return Some(Self { mantissa: mantissa.into(), place_count });
            }
        }
        None
    }

    /// Returns `None` unless [`Self::from_float`] recovers the number.
    fn to_float(self) -> Option<f64> {
        let Self { mut mantissa, mut place_count } = self;
        while place_count > MAX_PLACE_COUNT
            || place_count > 0 && mantissa.abs() >= MANTISSA_LIMIT as i128
        {
            (mantissa % 10 == 0).then_some(())?;
            (mantissa, place_count) = (mantissa / 10, place_count - 1);
        }
        (mantissa.abs() < EXACT_INTEGER_LIMIT as i128)
            .then(|| mantissa as i64 as f64 / 10i64.pow(place_count) as f64)
    }

    /// Returns the largest integer of at most `self / divisor`, for a positive `divisor`.
    pub fn divide_to_floor(self, divisor: Self) -> i128 {
        (self.mantissa * 10i128.pow(divisor.place_count))
            .div_euclid(divisor.mantissa * 10i128.pow(self.place_count))
    }

    fn add_decimal(self, other: Self) -> Option<Self> {
        let place_count = self.place_count.max(other.place_count);
        let align = |number: Self| number.mantissa * 10i128.pow(place_count - number.place_count);
        Some(Self { mantissa: align(self) + align(other), place_count })
    }

    fn multiply_by(self, other: Self) -> Option<Self> {
        let place_count = self.place_count + other.place_count;
        Some(Self { mantissa: self.mantissa * other.mantissa, place_count })
    }

    fn divide_by(self, other: Self) -> Option<Self> {
        let shift = MAX_PLACE_COUNT + other.place_count - self.place_count;
        let numerator = self.mantissa.checked_mul(10i128.pow(shift))?;
        (numerator.checked_rem(other.mantissa)? == 0)
            .then(|| Self { mantissa: numerator / other.mantissa, place_count: MAX_PLACE_COUNT })
    }
}

#[inline]
fn is_exact_integer(value: f64) -> bool {
    is_integer(value) && value.abs() < EXACT_INTEGER_LIMIT
}

/// Returns whether `value` is infinite, or an exact integer multiple of `divisor`.
pub fn is_multiple(value: f64, divisor: f64) -> bool {
    value.is_infinite()
        || is_integer(value / divisor) && (Number::from(value) / divisor).error == 0.0
}

/// An exact result lies within `error` of the number that `value` stands for.
#[derive(Clone, Copy, Debug, Default, PartialEq)]
pub struct Number {
    pub value: f64,
    pub error: f64,
}

impl From<f64> for Number {
    #[inline]
    fn from(value: f64) -> Self {
        Self { value, error: 0.0 }
    }
}

impl Number {
    #[inline]
    pub fn add_error(self, error: f64) -> Self {
        if self.value.is_finite() {
            Self { error: self.error + error, ..self }
        } else {
            self.value.into()
        }
    }

    pub fn get_exact_value(self) -> Option<f64> {
        (self.error == 0.0).then_some(self.value)
    }

    /// An inexact result is no [`Decimal`], so that later operations do not take it for exact data.
    pub fn get_upper_bound(self) -> f64 {
        self.get_exact_value().unwrap_or_else(|| {
            let bound = (self.value + self.error).next_up();
            if Decimal::from_float(bound).is_some() { bound.next_up() } else { bound }
        })
    }

    pub fn get_lower_bound(self) -> f64 {
        0.0 - (-self).get_upper_bound()
    }

    /// Returns the result of `operation` if it is decimal, and otherwise `rounded` with `error`.
    fn apply_operation(
        operands: [f64; 2],
        operation: impl Fn(Decimal, Decimal) -> Option<Decimal>,
        rounded: f64,
        error: f64,
    ) -> Self {
        if shunter_defects::is_enabled(Defect::IgnorePresolveRounding) {
            return rounded.into();
        }
        let compute_exactly = || {
            operation(Decimal::from_float(operands[0])?, Decimal::from_float(operands[1])?)?
                .to_float()
        };
        compute_exactly().map_or(Self::from(rounded).add_error(error), Self::from)
    }
}

impl Neg for Number {
    type Output = Self;

    #[inline]
    fn neg(self) -> Self {
        Self { value: 0.0 - self.value, ..self }
    }
}

impl<T: Into<Self>> Add<T> for Number {
    type Output = Self;

    #[inline]
    fn add(self, other: T) -> Self {
        let other = other.into();
        let (left, right, sum) = (self.value, other.value, self.value + other.value);
        let result = if [left, right, sum].contains(&0.0)
            || sum.is_infinite()
            || [left, right, sum].into_iter().all(is_exact_integer)
        {
            sum.into()
        } else {
            let error = f64::EPSILON * (left.abs().midpoint(right.abs()) + sum.abs());
            let result = Self::apply_operation([left, right], Decimal::add_decimal, sum, error);
            // After a cancellation, the digits beyond the 15th would be most of the error.
            if result.error > NEGLIGIBLE_ERROR && sum.abs() < CANCELLATION_SHARE * left.abs() {
                let value = add_decimals(left, right);
                Self { value, error: f64::EPSILON * value.abs() }
            } else {
                result
            }
        };
        result.add_error(self.error + other.error)
    }
}

impl<T: Into<Self>> Sub<T> for Number {
    type Output = Self;

    #[inline]
    fn sub(self, other: T) -> Self {
        self + -other.into()
    }
}

impl Mul<f64> for Number {
    type Output = Self;

    #[inline]
    fn mul(self, factor: f64) -> Self {
        let product = self.value * factor + 0.0;
        let result = if product == 0.0
            || [self.value.abs(), factor.abs()].contains(&1.0)
            || [self.value, factor, product].into_iter().all(is_exact_integer)
        {
            product.into()
        } else {
            let error = 2.0 * f64::EPSILON * product.abs();
            Self::apply_operation([self.value, factor], Decimal::multiply_by, product, error)
        };
        result.add_error(self.error * factor.abs())
    }
}

impl Div<f64> for Number {
    type Output = Self;

    #[inline]
    fn div(self, divisor: f64) -> Self {
        let quotient = self.value / divisor + 0.0;
        let result = if quotient == 0.0 || [1.0, self.value.abs()].contains(&divisor.abs()) {
            quotient.into()
        } else {
            let error = 2.0 * f64::EPSILON * quotient.abs();
            Self::apply_operation([self.value, divisor], Decimal::divide_by, quotient, error)
        };
        result.add_error(self.error / divisor.abs())
    }
}

/// A sum whose decimal terms stay exact, so that large ones that cancel leave no error.
#[derive(Clone, Copy, Default)]
pub struct SplitSum {
    decimal: Number,
    rounded: Number,
}

impl SplitSum {
    pub fn add_term(&mut self, term: Number) {
        let sum = self.decimal + term;
        if sum.get_exact_value().and_then(Decimal::from_float).is_some() {
            self.decimal = sum;
        } else {
            self.rounded = self.rounded + term;
        }
    }

    pub fn compute_total(self) -> Number {
        self.decimal + self.rounded
    }
}

#[cfg(test)]
mod tests {
    use super::{Number, SplitSum};

    #[test]
    fn decimal_terms_cancel_beside_a_rounded_one() {
        let mut sum = SplitSum::default();
        [7e9 + 0.1, 1.0 / 3.0, -7e9].into_iter().for_each(|term| sum.add_term(term.into()));
        assert_eq!(sum.compute_total(), Number::from(0.1) + 1.0 / 3.0);
    }

    #[test]
    fn decimal_results_are_exact() {
        assert_eq!(Number::from(0.3) - 0.1, 0.2.into());
        assert_eq!(Number::from(-33_999.806) + 34_000.0, 0.194.into());
        assert_eq!(Number::from(68_845.32) * 200.0, 13_769_064.0.into());
        assert_eq!(Number::from(0.194) / 0.097, 2.0.into());
        assert_eq!(Number::from(f64::INFINITY) - Number::from(1.0) / 3.0, f64::INFINITY.into());
    }

    #[test]
    fn cancellation_keeps_the_digits_of_a_long_number() {
        let difference = Number::from(2e9) - 1_999_999_996.320_086_5;
        assert_eq!(difference.value, 3.679_913_5);
        assert!(difference.error < 1e-15);
    }

    #[test]
    fn other_results_enclose_the_exact_value_after_cancellation() {
        let third = Number::from(3_000_001.0) / 3.0 - 1e6;
        assert!((third.value - 1.0 / 3.0).abs() > 1e-12);
        assert!((third.get_lower_bound()..third.get_upper_bound()).contains(&(1.0 / 3.0)));
        assert!(third.error < 1e-9);
        assert!((Number::from(9e15) + 9_000_000_000_000_001.0).error >= 1.0);
    }
}
