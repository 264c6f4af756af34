//! Arithmetic on the decimal numbers that a problem's `f64` values stand for.
//!
//! An integer value stands for itself, and any other value for the shortest decimal that rounds to it.

use bigdecimal::{BigDecimal, Signed, ToPrimitive};

/// Every integer of smaller magnitude is an `f64`.
pub const EXACT_INTEGER_LIMIT: f64 = (1u64 << 53) as f64;
/// The powers of ten that are exact in `f64`.
const POWERS: [f64; 23] = [
    1e0, 1e1, 1e2, 1e3, 1e4, 1e5, 1e6, 1e7, 1e8, 1e9, 1e10, 1e11, 1e12, 1e13, 1e14, 1e15, 1e16,
    1e17, 1e18, 1e19, 1e20, 1e21, 1e22,
];

/// Returns whether `value` is an integer of magnitude up to 2^63; faster than `trunc` on baseline x86-64.
#[inline]
pub fn is_integer(value: f64) -> bool {
    value as i64 as f64 == value
}

/// `mantissa * 10^exponent`.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub struct Decimal {
    pub mantissa: i64,
    pub exponent: i32,
}

impl Decimal {
    /// Returns the finite `value` with the exponent 0 if it is an integer below 2^63, and otherwise
    /// the shortest decimal that rounds to it.
    pub fn from_f64(value: f64) -> Self {
        debug_assert!(value.is_finite(), "value={value} is not finite");
        if is_integer(value) {
            return Self { mantissa: value as i64, exponent: 0 };
        }
        Self::from_shortest(value)
    }

    /// Returns the shortest decimal that rounds to the finite `value`. Of two equally near ones it takes the
    /// even one, as the writers of model files do. The formatter of `std` would take the larger magnitude.
    pub(crate) fn from_shortest(value: f64) -> Self {
        let mut buffer = ryu::Buffer::new();
        let text = buffer.format_finite(value.abs());
        let (digits, exponent) = text.split_once('e').unwrap_or((text, "0"));
        let place_count = digits.split_once('.').map_or(0, |(_, places)| places.len());
        let digits = digits.bytes().filter(u8::is_ascii_digit);
        let mut magnitude = digits.fold(0, |sum, digit| 10 * sum + i64::from(digit - b'0'));
        if magnitude == 0 {
            return Self { mantissa: 0, exponent: 0 };
        }
        let mut exponent =
            exponent.parse::<i32>().expect("the exponent is an integer") - place_count as i32;
        while magnitude % 10 == 0 {
            (magnitude, exponent) = (magnitude / 10, exponent + 1);
        }
        Self { mantissa: if value < 0.0 { -magnitude } else { magnitude }, exponent }
    }
}

impl From<Decimal> for BigDecimal {
    fn from(Decimal { mantissa, exponent }: Decimal) -> Self {
        Self::new(mantissa.into(), (-exponent).into())
    }
}

/// Returns the number that the finite `value` stands for.
pub(crate) fn convert_to_big_decimal(value: f64) -> BigDecimal {
    if !is_integer(value) && value.fract() == 0.0 {
        return BigDecimal::try_from(value).expect("value is finite");
    }
    Decimal::from_f64(value).into()
}

/// Returns the `f64` that is nearest to `value`.
pub(crate) fn round_to_f64(value: &BigDecimal) -> f64 {
    let (mantissa, scale) = value.as_bigint_and_scale();
    format!("{mantissa}e{}", -scale).parse().expect("the text is a number")
}

/// Returns the least `f64` that stands for at least `value`.
pub(crate) fn round_up_to_f64(value: &BigDecimal) -> f64 {
    let nearest = round_to_f64(value);
    let is_below = nearest.is_finite() && convert_to_big_decimal(nearest) < *value;
    if is_below { nearest.next_up() } else { nearest }
}

/// Returns the `f64` that is nearest to the decimal sum. In binary, 1.500001 - 2 is -0.4999990000000001.
pub fn add_decimals(first: f64, second: f64) -> f64 {
    let sum = first + second;
    if second == 0.0 {
        first
    } else if first == 0.0 || !sum.is_finite() || is_integer(first) && is_integer(second) {
        sum
    } else {
        round_to_f64(&(convert_to_big_decimal(first) + convert_to_big_decimal(second)))
    }
}

/// Returns the `f64` that stands for the decimal sum of two finite numbers, if there is one.
pub fn add_decimals_exactly(first: f64, second: f64) -> Option<f64> {
    let sum = first + second;
    let is_integer_sum = is_integer(first) && is_integer(second) && sum.abs() < EXACT_INTEGER_LIMIT;
    if is_integer_sum || first == 0.0 || second == 0.0 {
        return Some(sum);
    }
    convert_exactly(&(convert_to_big_decimal(first) + convert_to_big_decimal(second)))
}

/// Returns the greatest `f64` that stands for at most the decimal sum of the finite `terms`, and whether it stands
/// for exactly that sum.
pub fn sum_decimals_downward(terms: impl Iterator<Item = f64> + Clone) -> (f64, bool) {
    if terms.clone().all(is_integer)
        && terms.clone().map(f64::abs).sum::<f64>() < EXACT_INTEGER_LIMIT
    {
        return (terms.fold(0.0, |sum, term| sum + term), true);
    }
    let sum: BigDecimal = terms.map(convert_to_big_decimal).sum();
    convert_exactly(&sum).map_or_else(|| (0.0 - round_up_to_f64(&-sum), false), |sum| (sum, true))
}

/// Returns the `f64` that stands for the decimal product of two finite numbers, if there is one.
pub fn multiply_decimals_exactly(first: f64, second: f64) -> Option<f64> {
    convert_exactly(&(convert_to_big_decimal(first) * convert_to_big_decimal(second)))
}

/// Returns the largest integer `k` with `step * k` plus the products `terms` at most `side`, rounded to the nearest
/// `f64`. `step` is positive, and only `side` may be infinite.
pub fn compute_largest_multiple(
    side: f64,
    terms: impl Iterator<Item = (f64, f64)>,
    step: f64,
) -> f64 {
    if side.is_infinite() {
        return side;
    }
    let slack = terms.fold(convert_to_big_decimal(side), |slack, (first, second)| {
        slack - convert_to_big_decimal(first) * convert_to_big_decimal(second)
    });
    let step = convert_to_big_decimal(step);
    let scale = slack.fractional_digit_count().max(step.fractional_digit_count());
    let [slack, step] =
        [slack, step].map(|number| number.with_scale(scale).into_bigint_and_scale().0);
    let (quotient, remainder) = (&slack / &step, slack % step);
    round_to_f64(&(quotient - u8::from(remainder.is_negative())).into())
}

fn convert_exactly(value: &BigDecimal) -> Option<f64> {
    Some(round_to_f64(value))
        .filter(|&rounded| rounded.is_finite() && convert_to_big_decimal(rounded) == *value)
}

/// Returns the decimal number of at most 15 digits that rounds to `value`, minus `value`. Returns
/// `None` if there is no such number with at most 22 decimal places.
#[inline]
pub fn compute_decimal_residual(value: f64) -> Option<f64> {
    if is_integer(value) || !value.is_finite() {
        return Some(0.0);
    }
    let power_count = POWERS.partition_point(|power| value.abs() * power < 1e15);
    let power = POWERS[power_count.checked_sub(1)?];
    let mantissa = (value * power).round();
    (mantissa / power == value).then(|| -value.mul_add(power, -mantissa) / power)
}

/// Returns the number that `value` stands for, minus `value`.
#[inline]
pub fn compute_shortest_residual(value: f64) -> f64 {
    compute_decimal_residual(value).unwrap_or_else(|| compute_long_residual(value))
}

fn compute_long_residual(value: f64) -> f64 {
    let Decimal { mantissa, exponent } = Decimal::from_f64(value);
    if exponent >= 0 {
        return 0.0;
    }
    let Some(&power) = POWERS.get(-exponent as usize) else {
        let binary = BigDecimal::try_from(value).expect("value is finite");
        return (convert_to_big_decimal(value) - binary).to_f64().unwrap_or(0.0);
    };
    let high = mantissa as f64;
    ((mantissa - high as i64) as f64 - value.mul_add(power, -high)) / power
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn decimal_is_the_shortest_one() {
        for (value, mantissa, exponent) in [
            (-0.25, -25, -2),
            (1200.0, 1200, 0),
            (0.1 + 0.2, 30_000_000_000_000_004, -17),
            (1e-300, 1, -300),
            (1.5e19, 15, 18),
        ] {
            assert_eq!(Decimal::from_f64(value), Decimal { mantissa, exponent });
        }
    }

    #[test]
    fn shortest_decimal_is_even_in_a_tie_and_has_no_trailing_zero() {
        for (value, mantissa, exponent) in [
            (1e15 + 0.25, 10_000_000_000_000_002, -1),
            (-1e15 - 0.75, -10_000_000_000_000_008, -1),
            (0.5f64.powi(25), 29_802_322_387_695_312, -24),
            (1200.0, 12, 2),
            (0.0, 0, 0),
        ] {
            assert_eq!(Decimal::from_shortest(value), Decimal { mantissa, exponent });
        }
    }

    #[test]
    fn residual_restores_the_decimal_number() {
        let (value, residual) = (-999_999_999_996.3, compute_decimal_residual(-999_999_999_996.3));
        assert!(((value + 1e12) + residual.unwrap() - 3.7).abs() < 1e-15);
        assert_eq!(compute_decimal_residual(0.5), Some(0.0));
        assert_eq!(compute_decimal_residual(0.1 + 0.2), None);
    }

    #[test]
    fn long_residual_equals_the_exact_difference() {
        for value in [0.1 + 0.2, -1.0 / 3.0, 1e9 / 7.0, 1e-12 / 3.0, 1e15 + 0.25, 1.5e19] {
            let difference = convert_to_big_decimal(value) - BigDecimal::try_from(value).unwrap();
            let error = compute_shortest_residual(value) - round_to_f64(&difference);
            assert!(error.abs() <= 1e-30 * value.abs(), "value={value}, error={error}");
        }
    }

    #[test]
    fn largest_multiple_is_exact() {
        let (third, terms) = (1.0 / 3.0, [(1.0 / 3.0, 1_700_000_000_036.0)].into_iter());
        assert_eq!(
            compute_largest_multiple(1_133_333_333_550.999_8, terms, third),
            1_700_000_000_616.0
        );
        for (side, expected) in [(0.4, 3.0), (0.39, 2.0), (-0.2, -3.0), (-0.21, -4.0)] {
            assert_eq!(compute_largest_multiple(side, [(0.1, 1.0)].into_iter(), 0.1), expected);
        }
    }

    #[test]
    fn sum_is_decimal() {
        assert_eq!(add_decimals(1.500001, -2.0), -0.499999);
        assert_eq!(add_decimals_exactly(0.1, 0.2), Some(0.3));
        assert_eq!(add_decimals_exactly(1.0 / 3.0, 1000.0), None);
    }

    #[test]
    fn product_is_decimal() {
        assert_eq!(multiply_decimals_exactly(0.7, -3.0), Some(-2.1));
        assert_eq!(multiply_decimals_exactly(1.0 / 3.0, 3001.0), None);
    }
}
