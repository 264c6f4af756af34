//! Row activities for the decimal numbers that a problem and a solution stand for.

use std::cmp::Ordering;

use bigdecimal::BigDecimal;

use crate::{
    Problem, compute_shortest_residual,
    decimal::{convert_to_big_decimal, round_up_to_f64},
};

/// A dot product of decimal numbers in twice the working precision (Ogita, Rump and Oishi's Dot2).
#[derive(Clone, Copy, Default)]
pub struct DecimalSum {
    sum: f64,
    error: f64,
}

impl DecimalSum {
    pub fn from_terms(entries: impl Iterator<Item = (usize, f64)>, values: &[f64]) -> Self {
        entries
            .fold(Self::default(), |sum, (column, factor)| sum.add_product(factor, values[column]))
    }

    pub fn add_product(self, left: f64, right: f64) -> Self {
        if left == 0.0 || right == 0.0 {
            return self;
        }
        let product = left * right;
        let sum = self.sum + product;
        let added = sum - self.sum;
        let binary_error =
            (self.sum - (sum - added)) + (product - added) + left.mul_add(right, -product);
        let residual =
            compute_shortest_residual(left) * right + left * compute_shortest_residual(right);
        Self { sum, error: self.error + (binary_error + residual) }
    }

    pub fn get_value(self) -> f64 {
        self.sum + self.error
    }

    /// Returns `side` minus the sum.
    pub fn compute_distance(self, side: f64) -> f64 {
        if side.is_finite() { -self.add_product(side, -1.0).get_value() } else { side }
    }
}

impl Problem {
    /// Returns the sum of the terms of `row` at `values`, and the sum of their absolute values.
    pub fn compute_activity_and_magnitude(&self, row: usize, values: &[f64]) -> (f64, f64) {
        (self.get_row(row).iter().map(|(column, value)| value * values[column]))
            .fold((0.0, 0.0), |(sum, magnitude), term| (sum + term, magnitude + term.abs()))
    }

    /// Returns the activity of `row` to within one ulp plus about 1e-30 of the magnitude of its terms.
    pub fn compute_activity(&self, row: usize, values: &[f64]) -> f64 {
        DecimalSum::from_terms(self.get_row(row).iter(), values).get_value()
    }

    /// Returns the lower and the upper side of `row`, each minus the activity. The error is about
    /// 1e-30 of the magnitude of the terms.
    pub fn compute_side_distances(&self, row: usize, values: &[f64]) -> (f64, f64) {
        let activity = DecimalSum::from_terms(self.get_row(row).iter(), values);
        [self.row_lower[row], self.row_upper[row]]
            .map(|side| activity.compute_distance(side))
            .into()
    }

    /// Compares the activity of `row` at the finite `values` with the finite `side`, without any error.
    pub fn compare_activity(&self, row: usize, values: &[f64], side: f64) -> Ordering {
        self.compute_exact_activity(row, values).cmp(&convert_to_big_decimal(side))
    }

    /// Returns the least upper side of `row` that the finite `values` satisfy without any error.
    pub fn compute_activity_ceiling(&self, row: usize, values: &[f64]) -> f64 {
        round_up_to_f64(&self.compute_exact_activity(row, values))
    }

    fn compute_exact_activity(&self, row: usize, values: &[f64]) -> BigDecimal {
        let entries = self.get_row(row).iter().filter(|&(column, _)| values[column] != 0.0);
        let terms = entries.map(|(column, coefficient)| {
            convert_to_big_decimal(coefficient) * convert_to_big_decimal(values[column])
        });
        terms.sum()
    }
}
