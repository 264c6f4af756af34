//! The part of its allowance that a row of integer columns can use.

use std::collections::BTreeMap;

use bigdecimal::BigDecimal;
use num_integer::Integer;

use super::scaled_row::ScaledRow;
use crate::{EXACT_INTEGER_LIMIT, Problem, decimal::round_up_to_f64};

/// The enumeration ends without a result at a coefficient that gives more partial sums.
const MAX_PARTIAL_SUM_COUNT: usize = 1000;
/// Partial sums form one range if they differ by at most the allowance over this number.
const ALLOWANCE_RESOLUTION: i128 = 1000;
/// No sum of scaled terms with this total magnitude overflows.
const MAX_MAGNITUDE: f64 = 1e37;

/// The least and the largest value.
type Range = (i128, i128);

impl Problem {
    /// Returns a side from `literal` to `canonical`, as close to `literal` as possible, that admits the
    /// same points as `direction * activity <= direction * canonical`. `row` has only integer columns.
    pub fn find_furthest_activity(
        &self,
        row: usize,
        direction: f64,
        [literal, canonical]: [f64; 2],
    ) -> f64 {
        let sides @ [literal, canonical] = [direction * literal, direction * canonical];
        let side = (literal < canonical).then(|| self.bound_activity(row, direction, sides));
        direction * side.flatten().map_or(canonical, |side| side.clamp(literal, canonical)) + 0.0
    }

    /// Returns an upper bound on the values of `direction * activity` between `sides`.
    fn bound_activity(&self, row: usize, direction: f64, sides: [f64; 2]) -> Option<f64> {
        let entries = self.get_row(row);
        let scaled = ScaledRow::scale_numbers(entries.values, sides)?;
        let [literal, canonical] = scaled.sides;
        let mut side = scaled.round_down(canonical)?;
        if side > literal {
            // Columns with one coefficient act as their sum.
            let mut multiples = BTreeMap::<i128, Range>::new();
            for ((column, value), coefficient) in entries.iter().zip(&scaled.coefficients) {
                let [lower, upper] =
                    [self.column_lower[column].ceil(), self.column_upper[column].floor()].map(
                        |bound| bound.clamp(-EXACT_INTEGER_LIMIT, EXACT_INTEGER_LIMIT) as i128,
                    );
                let range = if direction * value > 0.0 { (lower, upper) } else { (-upper, -lower) };
                let sum = multiples.entry(coefficient.abs()).or_default();
                *sum = (sum.0 + range.0, sum.1 + range.1);
            }
            side = side.min(find_largest_sum(&multiples, (literal, canonical)).unwrap_or(side));
        }
        Some(round_up_to_f64(&BigDecimal::new(side.into(), (-scaled.exponent).into())))
    }
}

/// Returns an upper bound on the sums within `target` of one multiple of each coefficient, or the
/// lower end of `target` if there is none. Returns `None` if they are too many or too large.
fn find_largest_sum(multiples: &BTreeMap<i128, Range>, target: Range) -> Option<i128> {
    let terms = multiples.iter().map(|(&coefficient, &range)| (coefficient, range));
    let magnitudes = (terms.clone())
        .map(|(coefficient, range)| coefficient as f64 * range.0.abs().max(range.1.abs()) as f64);
    if magnitudes.sum::<f64>() + (target.0.abs() as f64) > MAX_MAGNITUDE {
        return None;
    }
    let mut remaining = terms.clone().fold((0, 0), |sum, (coefficient, range)| {
        (sum.0 + coefficient * range.0, sum.1 + coefficient * range.1)
    });
    let (mut sums, resolution) = (vec![(0, 0)], (target.1 - target.0) / ALLOWANCE_RESOLUTION);
    for (coefficient, range) in terms.rev() {
        remaining = (remaining.0 - coefficient * range.0, remaining.1 - coefficient * range.1);
        let extend_sum = |(least, largest): Range| {
            let first = Integer::div_ceil(&(target.0 - largest - remaining.1), &coefficient);
            let last = Integer::div_floor(&(target.1 - least - remaining.0), &coefficient);
            (first.max(range.0)..=last.min(range.1))
                .map(move |count| (least + count * coefficient, largest + count * coefficient))
        };
        sums = sums.into_iter().flat_map(extend_sum).take(MAX_PARTIAL_SUM_COUNT + 1).collect();
        if sums.len() > MAX_PARTIAL_SUM_COUNT {
            return None;
        }
        sums.sort_unstable();
        sums.dedup_by(|later, earlier| {
            let is_near = later.0 - earlier.1 <= resolution;
            earlier.1 = if is_near { earlier.1.max(later.1) } else { earlier.1 };
            is_near
        });
    }
    Some(sums.last().map_or(target.0, |sum| sum.1))
}
