//! Scales decimal numbers and rows to integers, without any error.

use shunter_model::{Decimal, Problem, compute_largest_multiple, multiply_decimals_exactly};

/// Distinct decimal numbers with smaller mantissas are distinct `f64` values.
const MAX_MANTISSA: i64 = 100_000_000_000_000;
/// Larger powers of ten are not exact in `f64`.
const MAX_PLACE_COUNT: i32 = 22;
/// Sums of such coefficients over the columns of a problem are exact.
const MAX_COEFFICIENT: i64 = 1_000_000;

/// Returns the least power of ten that makes `values` integers, and those, if their magnitudes have a sum of at most
/// 15 digits. Any sum or difference of them, divided by that power, then stands for the exact result.
pub(crate) fn scale_decimals(values: impl Iterator<Item = f64>) -> Option<(f64, Vec<i64>)> {
    let decimals = Vec::from_iter(values.map(Decimal::from_f64));
    let place_count = decimals.iter().fold(0, |count, decimal| count.max(-decimal.exponent));
    (place_count <= MAX_PLACE_COUNT).then_some(())?;
    let mut sum = 0;
    let integers = decimals.into_iter().map(|Decimal { mantissa, exponent }| {
        let power =
            if mantissa == 0 { 0 } else { 10i64.checked_pow((exponent + place_count) as u32)? };
        let integer = power.checked_mul(mantissa)?;
        sum = integer.checked_abs()?.checked_add(sum).filter(|&sum| sum <= MAX_MANTISSA)?;
        Some(integer)
    });
    Some((10i128.pow(place_count as u32) as f64, integers.collect::<Option<_>>()?))
}

/// A row divided by the greatest common divisor of its coefficients, with its sides rounded inward.
/// It has the same points if its columns are integer.
#[derive(Clone, Copy)]
pub(crate) struct IntegerRow {
    divisor: f64,
    pub lower: f64,
    pub upper: f64,
}

impl IntegerRow {
    /// Returns `None` if `row` is empty, or a coefficient would be large.
    pub fn new(problem: &Problem, row: usize) -> Option<Self> {
        let (values, lower, upper) =
            (problem.get_row(row).values, problem.row_lower[row], problem.row_upper[row]);
        let mut divisor = values.first()?.abs();
        if values.iter().any(|value| value.abs() != divisor) {
            let (scale, integers) = scale_decimals(values.iter().copied())?;
            let gcd = integers.iter().fold(0, |gcd, &integer| num_integer::gcd(gcd, integer));
            integers.iter().all(|integer| integer.abs() / gcd <= MAX_COEFFICIENT).then_some(())?;
            divisor = gcd as f64 / scale;
        }
        let round_down = |side: f64| match divisor {
            1.0 => side.floor(),
            _ => compute_largest_multiple(side, std::iter::empty(), divisor),
        };
        Some(Self { divisor, lower: -round_down(-lower), upper: round_down(upper) })
    }

    /// Returns whether the rounding has moved neither side of `row`, so that its columns may be continuous.
    pub fn has_exact_sides(self, problem: &Problem, row: usize) -> bool {
        let sides = [(self.lower, problem.row_lower[row]), (self.upper, problem.row_upper[row])];
        sides.into_iter().all(|(scaled, side)| {
            side.is_infinite()
                || scaled.is_finite()
                    && multiply_decimals_exactly(scaled, self.divisor) == Some(side)
        })
    }

    /// Converts a coefficient of the row to an integer.
    pub fn scale_coefficient(self, value: f64) -> f64 {
        (value / self.divisor).round()
    }
}
