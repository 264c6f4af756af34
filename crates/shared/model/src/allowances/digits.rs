//! What the decimal digits of a number say about its origin.

use crate::{Decimal, is_integer};

/// The class of a number, in the order of the allowances. A list of numbers has their maximum.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord)]
pub(super) enum Digits {
    /// At most 5 decimal places, or infinite.
    Short,
    /// Over 10 decimal places: the result of binary arithmetic.
    Long,
    /// 6 to 10 decimal places.
    Rounded,
}

impl Digits {
    #[inline]
    pub fn classify_number(value: f64) -> Self {
        match () {
            _ if !has_more_places(value, 5) => Self::Short,
            _ if !has_more_places(value, 10) => Self::Rounded,
            _ => Self::Long,
        }
    }

    pub fn classify_numbers(values: impl IntoIterator<Item = f64>) -> Self {
        values.into_iter().map(Self::classify_number).max().unwrap_or(Self::Short)
    }
}

/// Returns whether one of `values` has so many decimal places that its writer has probably rounded it.
pub fn has_inexact_number(values: impl IntoIterator<Item = f64>) -> bool {
    Digits::classify_numbers(values) != Digits::Short
}

/// Returns whether `value` has over `place_count` decimal places, which must be at most 15.
#[inline]
pub(super) fn has_more_places(value: f64, place_count: u32) -> bool {
    if is_integer(value) || value.is_infinite() {
        return false;
    }
    let scale = 10u64.pow(place_count) as f64;
    match value.abs() * scale < 1e15 {
        // The cast is faster than `round` on baseline x86-64.
        true => (value.abs() * scale + 0.5) as i64 as f64 / scale != value.abs(),
        false => Decimal::from_f64(value).exponent < -(place_count as i32),
    }
}

/// Returns whether `value` is exactly 1e-6 from a number with at most 4 decimal places, as the side
/// of a strict inequality is.
pub(super) fn is_margin(value: f64) -> bool {
    has_more_places(value, 5)
        && !has_more_places(value, 6)
        && matches!(Decimal::from_f64(value).mantissa.abs() % 100, 1 | 99)
}

/// Returns half a unit of the last digit relative to `value`, if that has 1 to 5 decimal places and
/// at least 6 significant digits.
pub(super) fn compute_relative_error(value: f64) -> Option<f64> {
    let is_candidate =
        value.abs() >= 1.0 && has_more_places(value, 0) && !has_more_places(value, 5);
    let mantissa = is_candidate.then(|| Decimal::from_f64(value).mantissa.abs())?;
    (mantissa >= 100_000).then(|| 0.5 / mantissa as f64)
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn numbers_are_classified_by_their_decimal_places() {
        for (expected, values) in [
            (Digits::Short, [12.49999, -3.0, f64::INFINITY, 1e12 + 0.3]),
            (Digits::Rounded, [0.150001, -999_999_999.849999, 1e-10, 2.66666667]),
            (Digits::Long, [0.1 + 0.2, 1000.150001 - 1000.0, 1.0 / 3.0, 1e-11]),
        ] {
            assert_eq!(values.map(Digits::classify_number), [expected; 4], "{values:?}");
        }
    }

    #[test]
    fn margin_is_one_millionth_from_four_places() {
        assert_eq!([0.150001, -0.062499, 1e-6].map(is_margin), [true; 3]);
        assert_eq!([0.333333, 0.428571, 0.1500001, 0.01].map(is_margin), [false; 4]);
    }

    #[test]
    fn relative_error_needs_a_short_decimal_with_six_digits() {
        assert_eq!(compute_relative_error(-62_500.1), Some(0.5 / 625_001.0));
        assert_eq!([123.45, 123_456_789.0, 100.000001].map(compute_relative_error), [None; 3]);
    }
}
