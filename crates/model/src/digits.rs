//! What the decimal digits of a number say about it (`docs/guarantees.md`, Tolerances).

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
}
