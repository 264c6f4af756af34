//! Row activity bounds with their rounding error, and the numerical limits.

pub use shunter_model::is_integer;

use shunter_parallel::map_indices;
use shunter_propagate::{derive_bound, get_representation_error};

use crate::working::{Column, WorkingProblem};

/// The rounding error that one reduction may add to one row.
pub const ERROR_LIMIT: f64 = 1e-9;
/// A violation that the acceptance of a solution takes for rounding error at every magnitude.
pub const NEGLIGIBLE_ERROR: f64 = 1e-12;
/// Integers below this magnitude are added and compared exactly, with a margin below 2^53.
pub const EXACT_LIMIT: f64 = 4e15;
/// Derived bounds beyond this magnitude would make later activities inaccurate.
pub const BOUND_LIMIT: f64 = 1e9;

/// A compensated sum of finite terms, each of which is a rounded product.
#[derive(Clone, Copy, Debug, Default)]
pub struct Sum {
    sum: f64,
    compensation: f64,
    magnitude: f64,
    is_fractional: bool,
}

impl From<f64> for Sum {
    fn from(value: f64) -> Self {
        let mut sum = Self::default();
        sum.add(value);
        sum
    }
}

impl Sum {
    #[inline]
    pub fn add(&mut self, term: f64) {
        self.add_product(term, 1.0);
    }

    #[inline]
    pub fn add_product(&mut self, first: f64, second: f64) {
        let term = first * second;
        let sum = self.sum + term;
        let rounded_term = sum - self.sum;
        self.compensation += (self.sum - (sum - rounded_term)) + (term - rounded_term);
        self.sum = sum;
        self.magnitude += term.abs();
        // A product of fractions is inexact even if it rounds to an integer.
        self.is_fractional |= second != 1.0 && !is_integer(second) || !is_integer(first);
    }

    pub fn get_value(&self) -> f64 {
        self.sum + self.compensation
    }

    /// Bounds the distance from the sum of the decimal data, also after one term is subtracted again.
    pub fn get_error(&self) -> f64 {
        let is_exact = !self.is_fractional && self.magnitude < EXACT_LIMIT;
        if is_exact { 0.0 } else { 4.0 * f64::EPSILON * self.magnitude }
    }
}

/// Returns whether the minimum `term` counts as infinite, as that of a bound such as 9.2e18 does. Its
/// rounding error would hide the other terms.
#[inline]
pub fn is_unbounded_term(term: f64) -> bool {
    term < -EXACT_LIMIT
}

/// The minimum of `sign * a x` over the column bounds.
#[derive(Clone, Copy, Debug, Default)]
pub struct Activity {
    pub finite_part: Sum,
    pub infinite_count: u32,
}

impl Activity {
    #[inline]
    fn add_product(&mut self, coefficient: f64, bound: f64) {
        let term = coefficient * bound;
        if is_unbounded_term(term) {
            self.infinite_count += 1;
        } else if term != 0.0 {
            self.finite_part.add_product(coefficient, bound);
        }
    }

    /// Returns a lower bound on the minimum, rounding error included.
    pub fn get_bound(&self) -> f64 {
        self.get_residual_bound(0.0)
    }

    /// Returns a lower bound on the minimum without the column that contributes `term`.
    #[inline]
    pub fn get_residual_bound(&self, term: f64) -> f64 {
        let bound = self.finite_part.get_value() - self.finite_part.get_error();
        match (self.infinite_count, is_unbounded_term(term)) {
            (0, _) => bound - term,
            (1, true) => bound,
            _ => f64::NEG_INFINITY,
        }
    }
}

#[derive(Clone, Copy, Debug, Default)]
pub struct RowActivity {
    minimum: Activity,
    negated_maximum: Activity,
    /// The largest difference between the maximum and the minimum of one term.
    pub largest_term_range: f64,
}

impl RowActivity {
    /// Returns the minimum of `sign * a x`.
    pub fn get_minimum(&self, sign: f64) -> &Activity {
        if sign > 0.0 { &self.minimum } else { &self.negated_maximum }
    }

    /// Returns an upper bound on the maximum of `sign * a x`.
    pub fn get_maximum_bound(&self, sign: f64) -> f64 {
        -self.get_minimum(-sign).get_bound()
    }
}

/// Row activities, computed on demand.
pub struct ActivityCache(Vec<Option<RowActivity>>);

impl ActivityCache {
    pub fn new(row_count: usize) -> Self {
        Self(map_indices(row_count, |_| None))
    }

    /// For a screened problem, all threads compute the activities now.
    pub fn for_screen(problem: &mut WorkingProblem) -> Self {
        let is_screened = problem.is_screened();
        problem.work += if is_screened { problem.count_active_nonzeros() } else { 0 };
        Self(map_indices(problem.rows.len(), |row| is_screened.then(|| problem.sum_activity(row))))
    }

    /// For a screen, which runs before any change.
    pub fn get_initial_activity(&self, row: usize) -> &RowActivity {
        self.0[row].as_ref().expect("the problem is screened and unchanged")
    }

    pub fn get_activity(&mut self, problem: &mut WorkingProblem, row: usize) -> RowActivity {
        *self.0[row].get_or_insert_with(|| problem.compute_activity(row))
    }

    /// Forgets the rows of `column`, which is about to change.
    pub fn invalidate_column(&mut self, problem: &WorkingProblem, column: usize) {
        problem.iterate_column(column).for_each(|(row, _)| self.0[row] = None);
    }
}

impl WorkingProblem<'_> {
    /// Computes the activity from scratch. It stays a valid bound while column bounds tighten, but
    /// not after the sides or the coefficients of the row change.
    pub fn compute_activity(&mut self, row: usize) -> RowActivity {
        self.work += self.rows[row].entries.len() as u64;
        self.sum_activity(row)
    }

    /// As [`Self::compute_activity`], without counting the work.
    pub fn sum_activity(&self, row: usize) -> RowActivity {
        self.sum_integer_activity(row).unwrap_or_else(|| self.sum_general_activity(row))
    }

    /// Returns `None` unless all data of `row` are small integers or infinite bounds. Such sums need no
    /// compensation, and the loop has no unpredictable branch, so its cache misses overlap.
    #[inline]
    fn sum_integer_activity(&self, row: usize) -> Option<RowActivity> {
        // Adding it rounds to an integer.
        const SHIFT: f64 = (3u64 << 51) as f64;
        let (mut sums, mut magnitudes, mut infinite_counts) = ([0.0; 2], [0.0; 2], [0; 2]);
        let (mut largest_term_range, mut is_exact) = (0.0, true);
        for (column, coefficient) in self.iterate_row(row) {
            let Column { lower, upper, .. } = self.columns[column];
            is_exact &= [coefficient, lower, upper]
                .iter()
                .fold(true, |all, &x| all & (x + SHIFT - SHIFT == x));
            let (first, second) = (coefficient * lower, coefficient * upper);
            let terms = [
                if first < second { first } else { second },
                -if first > second { first } else { second },
            ];
            for side in 0..2 {
                let is_unbounded = is_unbounded_term(terms[side]);
                let term =
                    f64::from_bits(terms[side].to_bits() & u64::from(is_unbounded).wrapping_sub(1));
                infinite_counts[side] += u32::from(is_unbounded);
                sums[side] += term;
                magnitudes[side] += term.abs();
            }
            let range = coefficient.abs() * (upper - lower);
            largest_term_range =
                if range > largest_term_range { range } else { largest_term_range };
        }
        let [minimum, negated_maximum] = [0, 1].map(|side| Activity {
            finite_part: Sum { sum: sums[side], magnitude: magnitudes[side], ..Sum::default() },
            infinite_count: infinite_counts[side],
        });
        (is_exact && magnitudes[0] + magnitudes[1] < EXACT_LIMIT).then_some(RowActivity {
            minimum,
            negated_maximum,
            largest_term_range,
        })
    }

    fn sum_general_activity(&self, row: usize) -> RowActivity {
        let mut activity = RowActivity::default();
        for (column, coefficient) in self.iterate_row(row) {
            let state = &self.columns[column];
            activity.minimum.add_product(coefficient, state.get_minimizer(coefficient));
            activity.negated_maximum.add_product(-coefficient, state.get_minimizer(-coefficient));
            let range = coefficient.abs() * (state.upper - state.lower);
            activity.largest_term_range = activity.largest_term_range.max(range);
        }
        activity
    }

    /// Returns whether reductions may assume that `row` holds without any violation.
    pub fn is_row_exact(&self, row: usize) -> bool {
        self.rows[row].error == 0.0
    }

    /// Returns an upper bound on `side - minimum` for `sign * a x <= side`, with the error of `row`.
    pub fn compute_slack(&self, row: usize, sign: f64, minimum: f64) -> f64 {
        let side = self.rows[row].get_side(sign);
        let slack = side - minimum;
        let data_error: f64 =
            [side, minimum, slack].into_iter().map(get_representation_error).sum();
        slack + (2.0 * data_error + self.rows[row].error)
    }

    /// Returns the bounds on the column of `entry` that `row` and the bounds of its other columns imply.
    pub fn get_implied_bounds(
        &self,
        row: usize,
        activity: &RowActivity,
        (column, coefficient): (usize, f64),
        is_integer: bool,
    ) -> (f64, f64) {
        let [first, second] = [-1.0, 1.0].map(|sign: f64| {
            let term = self.columns[column].get_term_range(sign * coefficient).0;
            let is_singleton = self.rows[row].length == 1;
            let residual = if is_singleton {
                0.0
            } else {
                activity.get_minimum(sign).get_residual_bound(term)
            };
            let slack = self.compute_slack(row, sign, residual);
            derive_bound(0.0, sign * coefficient, slack, is_integer)
        });
        if coefficient > 0.0 { (first, second) } else { (second, first) }
    }
}
