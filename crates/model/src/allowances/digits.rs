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

/// Returns whether `value` has 1 to 5 decimal places and over 7 significant digits.
pub(super) fn is_large_decimal(value: f64) -> bool {
    value.abs() >= 100.0
        && has_more_places(value, 0)
        && !has_more_places(value, 5)
        && Decimal::from_f64(value).mantissa.abs() >= 10_000_000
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
    fn large_decimal_has_over_seven_digits() {
        assert_eq!([168_189.682_5, -100.00001, 1_234_567.8].map(is_large_decimal), [true; 3]);
        assert_eq!([12_345.67, 123_456_789.0, 100.000001].map(is_large_decimal), [false; 3]);
    }
}
