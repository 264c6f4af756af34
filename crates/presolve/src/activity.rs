//! Row activity bounds with their rounding error, and the numerical tolerances.

/// Only a violation above this proves infeasibility.
pub use shunter_model::FEASIBILITY_TOLERANCE;
pub use shunter_model::is_integer;

use crate::working::WorkingProblem;

/// The violation that one reduction may introduce in one row.
pub const EPSILON: f64 = 1e-9;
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
        let sum = self.sum + term;
        let rounded_term = sum - self.sum;
        self.compensation += (self.sum - (sum - rounded_term)) + (term - rounded_term);
        self.sum = sum;
        self.magnitude += term.abs();
        self.is_fractional |= !is_integer(term);
    }

    pub fn get_value(&self) -> f64 {
        self.sum + self.compensation
    }

    /// Bounds the error of the value, also after one term is subtracted again.
    pub fn get_error(&self) -> f64 {
        let is_exact = !self.is_fractional && self.magnitude < EXACT_LIMIT;
        if is_exact { 0.0 } else { 4.0 * f64::EPSILON * self.magnitude }
    }
}

/// The minimum of `sign * a x` over the column bounds.
#[derive(Clone, Copy, Debug, Default)]
pub struct Activity {
    pub finite_part: Sum,
    pub infinite_count: u32,
}

impl Activity {
    #[inline]
    fn add(&mut self, term: f64) {
        if term == f64::NEG_INFINITY {
            self.infinite_count += 1;
        } else if term != 0.0 {
            self.finite_part.add(term);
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
        match (self.infinite_count, term.is_finite()) {
            (0, _) => bound - term,
            (1, false) => bound,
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
        Self(vec![None; row_count])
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
        let mut activity = RowActivity::default();
        for (column, coefficient) in self.iterate_row(row) {
            let (minimum, maximum) = self.columns[column].get_term_range(coefficient);
            activity.minimum.add(minimum);
            activity.negated_maximum.add(-maximum);
            activity.largest_term_range = activity.largest_term_range.max(maximum - minimum);
        }
        activity
    }

    /// Returns the bounds on `column` that `row` and the bounds of its other columns imply.
    pub fn get_implied_bounds(
        &self,
        row: usize,
        activity: &RowActivity,
        column: usize,
        coefficient: f64,
    ) -> (f64, f64) {
        let (minimum, maximum) = self.columns[column].get_term_range(coefficient);
        let term_upper = self.rows[row].upper - activity.minimum.get_residual_bound(minimum);
        let term_lower =
            self.rows[row].lower + activity.negated_maximum.get_residual_bound(-maximum);
        let (first, second) = (term_lower / coefficient, term_upper / coefficient);
        if coefficient > 0.0 { (first, second) } else { (second, first) }
    }
}

/// Rounds down an upper bound that a row with `coefficient` implies for an integer column. The
/// tolerance applies to the row, so that a large coefficient does not amplify it.
#[inline]
pub fn round_down(bound: f64, coefficient: f64) -> f64 {
    (bound + 0.5 * FEASIBILITY_TOLERANCE / coefficient.abs().max(1.0)).floor()
}

#[inline]
pub fn round_up(bound: f64, coefficient: f64) -> f64 {
    -round_down(-bound, coefficient)
}
