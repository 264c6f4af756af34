//! Recognizes a margin beside a threshold with 4 or 5 decimal places, such as 0.062501.
//!
//! One in five numbers that are rounded to 6 places has that form, so the other numbers of the model
//! decide (`docs/guarantees.md`, Tolerances).

use std::collections::HashSet;

use crate::{Digits, Problem, digits::convert_to_millionths, is_integer};

/// A row with more different thresholds is data, and would match rounded numbers by chance.
const MAX_ROW_THRESHOLD_COUNT: usize = 4;
/// A number that is a rounded ratio with a denominator up to this is no margin.
const MAX_DENOMINATOR: u64 = 60;

/// The class of each row and column bound of a problem. Bounds of integer columns are short.
#[derive(Clone, Debug, PartialEq)]
pub struct ProblemDigits {
    pub rows: Vec<Digits>,
    pub lower: Vec<Digits>,
    pub upper: Vec<Digits>,
}

/// Returns the distance of `value` from the nearest integer in millionths, which neither its sign nor
/// a big-M changes. Returns `None` unless it has 4 to 6 decimal places.
fn get_fraction(value: f64) -> Option<u64> {
    let millionths = convert_to_millionths(value)? % 1_000_000;
    Some(millionths.min(1_000_000 - millionths)).filter(|fraction| fraction % 1000 != 0)
}

/// Returns the fraction of `value` if it has 4 or 5 decimal places.
fn get_threshold(value: f64) -> Option<u64> {
    get_fraction(value).filter(|fraction| fraction % 10 == 0)
}

/// Returns the fraction with at most 5 decimal places that is 1e-6 from that of `value`, unless
/// `value` is a rounded ratio such as 0.111111.
fn get_adjacent_threshold(value: f64) -> Option<u64> {
    let fraction = get_fraction(value).filter(|fraction| matches!(fraction % 10, 1 | 9))?;
    let is_rounded_ratio = |denominator: u64| {
        let remainder = fraction * denominator % 1_000_000;
        2 * remainder.min(1_000_000 - remainder) <= denominator
    };
    (!(3..=MAX_DENOMINATOR).any(is_rounded_ratio)).then_some((fraction + 1) / 10 * 10)
}

/// Returns whether `value` has at most 3 decimal places, apart from noise.
fn has_at_most_three_places(value: f64) -> bool {
    value.is_infinite()
        || is_integer(value)
        || convert_to_millionths(value).is_some_and(|millionths| millionths % 1000 == 0)
}

/// Returns whether `value` is 1e-5 from a number with 3 decimal places, or 1e-4 from one with 2.
fn is_wide_margin(value: f64) -> bool {
    get_fraction(value).is_some_and(|fraction| {
        matches!(fraction % 1000, 10 | 990) || matches!(fraction % 10_000, 100 | 9900)
    })
}

impl Problem {
    /// Returns whether a row or bound of a continuous column has a margin of 1e-5 or 1e-4, such as 23.99999, and
    /// all other numbers have at most 3 decimal places. The violations of many rows can add up to such a
    /// margin, and no rounded number explains them. A fixed value is no margin.
    pub fn has_wide_margin(&self) -> bool {
        let mut has_margin = false;
        let mut check_limit = |value: f64, is_inequality: bool| {
            has_at_most_three_places(value) || {
                has_margin |= is_inequality;
                is_wide_margin(value)
            }
        };
        let are_bounds_valid = (0..self.column_count()).all(|column| {
            let is_free = self.column_lower[column] != self.column_upper[column];
            self.iterate_bounds(column).all(|bound| check_limit(bound, is_free))
        });
        let check_row = |row: usize| {
            let (entries, sides) = (self.get_row(row), [self.row_lower[row], self.row_upper[row]]);
            let is_inequality = sides[0] != sides[1]
                && sides.iter().any(|side| side.is_finite())
                && entries.iter().any(|(column, _)| !self.is_integer[column]);
            sides.into_iter().all(|side| check_limit(side, is_inequality))
                && entries.iter().all(|(column, value)| match self.is_integer[column] {
                    true => check_limit(value, is_inequality),
                    false => has_at_most_three_places(value),
                })
        };
        are_bounds_valid && (0..self.row_count()).all(check_row) && has_margin
    }

    /// Classifies numbers as [`Digits::classify_number`] does, except that a number 1e-6 from a
    /// threshold with 4 or 5 decimal places is a margin too in two cases:
    /// - A row or a bound of one of its columns has that threshold. A fixed value is no such bound.
    /// - Every number with 6 to 11 places is 1e-6 from one with at most 4, or from a threshold of the problem.
    ///
    /// The fixed values of a plan are rounded alike. So if one is long, all with over 3 decimal places are.
    pub fn classify_digits(&self) -> ProblemDigits {
        let mut digits = self.classify_margins();
        let fixed_columns = (0..self.column_count()).filter(|&column| {
            !self.is_integer[column] && self.column_lower[column] == self.column_upper[column]
        });
        if fixed_columns.clone().any(|column| digits.lower[column] == Digits::Long) {
            for column in fixed_columns.filter(|&column| self.may_have_rounded_fixing(column)) {
                (digits.lower[column], digits.upper[column]) = (Digits::Long, Digits::Long);
            }
        }
        digits
    }

    /// Returns whether `column` is fixed at a value with 4 to 6 decimal places, which may count as long.
    pub fn may_have_rounded_fixing(&self, column: usize) -> bool {
        let value = self.column_lower[column];
        value == self.column_upper[column] && get_fraction(value).is_some()
    }

    fn classify_margins(&self) -> ProblemDigits {
        let digits = self.classify_with_thresholds(|_, _| false);
        let bounds = (0..self.column_count()).flat_map(|column| self.iterate_bounds(column));
        let numbers = (self.rows.values.iter().chain(&*self.row_lower).chain(&*self.row_upper))
            .copied()
            .chain(bounds.clone());
        let adjacent =
            HashSet::<u64>::from_iter(numbers.clone().filter_map(get_adjacent_threshold));
        if adjacent.iter().all(|threshold| threshold % 1000 == 0) {
            return digits;
        }
        let uses = self.find_threshold_uses(&adjacent, &digits);
        let used = uses.iter().map(|&(threshold, _)| threshold);
        let used = HashSet::<u64>::from_iter(used.chain(bounds.filter_map(get_threshold)));
        let is_margin = |value: f64| {
            get_adjacent_threshold(value)
                .is_some_and(|threshold| threshold % 100 == 0 || used.contains(&threshold))
        };
        let is_rounded = |&value: &f64| {
            let has_few_places =
                (value * 1e11).round() / 1e11 == value || get_fraction(value).is_some();
            Digits::classify_number(value) == Digits::Long && has_few_places
        };
        let has_only_margins = numbers.filter(is_rounded).all(is_margin);
        self.classify_with_thresholds(|threshold, column| {
            has_only_margins || uses.contains(&(threshold, column))
        })
    }

    /// Yields nothing for an integer column.
    fn iterate_bounds(&self, column: usize) -> impl Iterator<Item = f64> + Clone {
        let bounds = [self.column_lower[column], self.column_upper[column]];
        bounds.into_iter().filter(move |_| !self.is_integer[column])
    }

    /// Returns each of `thresholds` with each column that has it in a bound, or in a row without a long number.
    fn find_threshold_uses(
        &self,
        thresholds: &HashSet<u64>,
        digits: &ProblemDigits,
    ) -> HashSet<(u64, usize)> {
        let find_threshold = |value| get_threshold(value).filter(|key| thresholds.contains(key));
        let mut uses = HashSet::new();
        // A value of `--fix` can be 1e-6 from a rounded number, because its solution needs the tolerance.
        let is_free = |&column: &usize| self.column_lower[column] != self.column_upper[column];
        for column in (0..self.column_count()).filter(is_free) {
            let found = self.iterate_bounds(column).filter_map(find_threshold);
            uses.extend(found.map(|threshold| (threshold, column)));
        }
        for row in (0..self.row_count()).filter(|&row| digits.rows[row] != Digits::Long) {
            let (entries, sides) = (self.get_row(row), [self.row_lower[row], self.row_upper[row]]);
            let numbers = entries.values.iter().copied().chain(sides);
            let found = HashSet::<u64>::from_iter(numbers.filter_map(get_threshold));
            if found.len() <= MAX_ROW_THRESHOLD_COUNT {
                for &threshold in found.intersection(thresholds) {
                    uses.extend(entries.iter().map(|(column, _)| (threshold, column)));
                }
            }
        }
        uses
    }

    /// `is_threshold` receives a fraction and a column.
    fn classify_with_thresholds(&self, is_threshold: impl Fn(u64, usize) -> bool) -> ProblemDigits {
        let classify_number = |value: f64, columns: &[u32]| {
            let is_used = |threshold: u64| {
                columns.iter().any(|&column| is_threshold(threshold, column as usize))
            };
            match Digits::classify_number(value) {
                Digits::Long if get_adjacent_threshold(value).is_some_and(is_used) => {
                    Digits::Margin
                }
                digits => digits,
            }
        };
        let classify_bounds = |bounds: &[f64]| {
            let classify_bound = |column: usize| match self.is_integer[column] {
                true => Digits::Short,
                false => classify_number(bounds[column], &[column as u32]),
            };
            (0..bounds.len()).map(classify_bound).collect()
        };
        let classify_row = |row: usize| {
            let entries = self.get_row(row);
            let sides = [self.row_lower[row], self.row_upper[row]].map(|side| (true, side));
            let terms = entries.iter().map(|(column, value)| (self.is_integer[column], value));
            let include_number = |longest: Digits, (may_be_margin, value): (bool, f64)| {
                // The coefficient of a continuous column, such as a unit factor of 1e-6, is never a margin.
                let limit = if may_be_margin { Digits::Margin } else { Digits::Short };
                let digits = classify_number(value, entries.indices);
                (digits <= limit).then_some(longest.max(digits))
            };
            terms.chain(sides).try_fold(Digits::Short, include_number).unwrap_or(Digits::Long)
        };
        ProblemDigits {
            rows: (0..self.row_count()).map(classify_row).collect(),
            lower: classify_bounds(&self.column_lower),
            upper: classify_bounds(&self.column_upper),
        }
    }
}

#[cfg(test)]
mod tests {
    use super::*;
    use crate::ProblemBuilder;

    /// Returns the class of `share - 1000 bonus >= side - 1000`, beside `share <= limit` and a row
    /// on another column with `unrelated_side`.
    fn classify_side(side: f64, limit: f64, unrelated_side: f64) -> Digits {
        let mut builder = ProblemBuilder::default();
        let [share, other] = [(); 2].map(|()| builder.add_column(0.0, 0.0, 1.0, false));
        let bonus = builder.add_column(0.0, 0.0, 1.0, true);
        builder.add_row(side - 1000.0, f64::INFINITY, [(share, 1.0), (bonus, -1000.0)]);
        builder.add_row(f64::NEG_INFINITY, limit, [(share, 1.0)]);
        builder.add_row(f64::NEG_INFINITY, unrelated_side, [(other, 1.0)]);
        builder.build().classify_digits().rows[0]
    }

    #[test]
    fn wide_margin_requires_other_numbers_with_at_most_three_places() {
        for (side, upper, coefficient, expected) in [
            (0.00001, 30.0, 1.0, true),
            (24.0 - 1e-5, 30.125, 0.5, true),
            (0.1501, 30.0, 1.0, true),
            (0.15, 29.99999, 1.0, true),
            (0.15, 30.0, 1.0, false),
            (0.1511, 30.0, 1.0, false),
            (0.00001, 33.33333, 1.0, false),
            (0.00001, 30.0, 0.333333, false),
            (0.15, 30.0, 1.0001, false),
        ] {
            let mut builder = ProblemBuilder::default();
            let amount = builder.add_column(0.0, 0.0, upper, false);
            builder.add_row(side, f64::INFINITY, [(amount, coefficient)]);
            let actual = builder.build().has_wide_margin();
            assert_eq!(actual, expected, "{side}, {upper}, {coefficient}");
        }
    }

    #[test]
    fn other_numbers_decide_whether_a_side_is_a_margin() {
        for (side, limit, unrelated_side, expected) in [
            (0.150001, 0.5, 0.333333, Digits::Margin),
            (0.062501, 0.0625, 0.333333, Digits::Margin),
            (0.031249, 0.03125, 0.333333, Digits::Margin),
            (0.062501, 0.5, 1.0 / 3.0, Digits::Margin),
            (0.062501, 0.5, 2.66666667, Digits::Long),
            (0.031251, 0.5, 0.03125, Digits::Margin),
            (0.062501, 0.5, 0.333333, Digits::Long),
            (0.428571, 1.42857, 0.5, Digits::Long),
            (0.428581, 0.5, 0.5, Digits::Long),
            (0.062502, 0.0625, 0.5, Digits::Long),
        ] {
            let actual = classify_side(side, limit, unrelated_side);
            assert_eq!(actual, expected, "{side}, {limit}, {unrelated_side}");
        }
    }
}
