//! What the decimal digits of a number say about it (`docs/guarantees.md`, Tolerances).

use bigdecimal::{BigDecimal, ToPrimitive};

use crate::is_integer;

/// Returns whether `value` is infinite or has at most 5 decimal places. A sum of such numbers is
/// either 0 or well above the feasibility tolerance.
#[inline]
pub fn is_short_decimal(value: f64) -> bool {
    // The cast is faster than `round` on baseline x86-64. Above 1e11 the spacing exceeds 1e-5.
    is_integer(value)
        || value.abs() > 1e11
        || (value.abs() * 1e5 + 0.5) as i64 as f64 / 1e5 == value.abs()
}

/// The class of a number, apart from floating-point noise. A row has the maximum over its numbers.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord)]
pub enum Digits {
    /// At most 5 decimal places.
    Short,
    /// 1e-6 from a number with 3 decimal places, like 0.150001: the side of a strict inequality.
    Margin,
    /// Any other number, like 2.66666667. The intended solutions may need the tolerance.
    Long,
}

impl Digits {
    pub fn classify_number(value: f64) -> Self {
        if is_short_decimal(value) {
            return Self::Short;
        }
        match convert_to_millionths(value).map(|millionths| millionths % 1000) {
            Some(1 | 999) => Self::Margin,
            Some(remainder) if remainder % 10 == 0 => Self::Short,
            _ => Self::Long,
        }
    }
}

/// Returns the magnitude of `value` in millionths, if that is a positive integer apart from noise.
pub(crate) fn convert_to_millionths(value: f64) -> Option<u64> {
    let millionths = (value.abs() * 1e6).round();
    // Beside a large big-M, only the nearest `f64` identifies the last decimal place.
    let noise = Some(1e-11 + 4.0 * f64::EPSILON * value.abs()).filter(|&noise| noise <= 2e-7);
    let is_near = (value.abs() - millionths / 1e6).abs() <= noise.unwrap_or(0.0);
    (is_near && millionths > 0.0 && value.abs() <= 4e9).then_some(millionths as u64)
}

/// Returns the decimal number of at most 15 digits that rounds to `value`, minus `value`. Returns
/// `None` if there is no such number with at most 22 decimal places.
#[inline]
pub fn compute_decimal_residual(value: f64) -> Option<f64> {
    const POWERS: [f64; 23] = [
        1e0, 1e1, 1e2, 1e3, 1e4, 1e5, 1e6, 1e7, 1e8, 1e9, 1e10, 1e11, 1e12, 1e13, 1e14, 1e15, 1e16,
        1e17, 1e18, 1e19, 1e20, 1e21, 1e22,
    ];
    if is_integer(value) || value.is_infinite() {
        return Some(0.0);
    }
    let power_count = POWERS.partition_point(|power| value.abs() * power < 1e15);
    let power = POWERS[power_count.checked_sub(1)?];
    let mantissa = (value * power).round();
    (mantissa / power == value).then(|| -value.mul_add(power, -mantissa) / power)
}

/// Returns the shortest decimal number that rounds to the finite `value`, minus `value`.
pub(crate) fn compute_shortest_residual(value: f64) -> Option<f64> {
    let decimal: BigDecimal = format!("{value:e}").parse().ok()?;
    (decimal - BigDecimal::try_from(value).ok()?).to_f64()
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn numbers_are_classified_apart_from_noise() {
        for (expected, values) in [
            (Digits::Short, [12.49999, 0.1 + 0.2, f64::INFINITY, 1e12 + 0.3]),
            (Digits::Margin, [0.150001, -999_999_999.849999, 1e-6, 1000.150001 - 1000.0]),
            (Digits::Long, [0.333333, 2.66666667, 1.0 / 3.0, 1e-12]),
        ] {
            assert_eq!(values.map(Digits::classify_number), [expected; 4], "{values:?}");
        }
    }

    #[test]
    fn residual_restores_the_decimal_number() {
        let (value, residual) = (-999_999_999_996.3, compute_decimal_residual(-999_999_999_996.3));
        assert!(((value + 1e12) + residual.unwrap() - 3.7).abs() < 1e-15);
        assert_eq!(compute_decimal_residual(0.5), Some(0.0));
        assert_eq!(compute_decimal_residual(0.1 + 0.2), None);
    }
}
