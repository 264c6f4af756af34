//! Sums of products with a rigorous error bound. The bounds assume that no product underflows.

use crate::get_rounding_error_factor;

/// A sum of products that tracks its own rounding error.
pub trait ProductSum: Default {
    fn add_product(&mut self, left: f64, right: f64);

    /// Returns the computed sum and an upper bound on its distance from the exact sum.
    fn get_value_and_error(&self) -> (f64, f64);
}

/// Working precision: the error is proportional to the sum of the absolute products.
#[derive(Clone, Copy, Debug, Default)]
pub struct PlainSum {
    value: f64,
    magnitude: f64,
    term_count: usize,
}

impl ProductSum for PlainSum {
    #[inline]
    fn add_product(&mut self, left: f64, right: f64) {
        let product = left * right;
        self.value += product;
        self.magnitude += product.abs();
        self.term_count += 1;
    }

    #[inline]
    fn get_value_and_error(&self) -> (f64, f64) {
        (self.value, get_rounding_error_factor(self.term_count) * self.magnitude)
    }
}

/// Twice the working precision (Ogita, Rump and Oishi's Dot2). The error is 0 if no step rounded.
#[derive(Clone, Copy, Debug, Default)]
pub struct CompensatedSum {
    value: f64,
    residuals: PlainSum,
}

/// Returns the rounded sum and its exact residual (Knuth's TwoSum).
#[inline]
fn add_exactly(left: f64, right: f64) -> (f64, f64) {
    let sum = left + right;
    let right_part = sum - left;
    (sum, (left - (sum - right_part)) + (right - right_part))
}

impl ProductSum for CompensatedSum {
    #[inline]
    fn add_product(&mut self, left: f64, right: f64) {
        let product = left * right;
        let (sum, sum_residual) = add_exactly(self.value, product);
        self.value = sum;
        self.residuals.add_product(left.mul_add(right, -product), 1.0);
        self.residuals.add_product(sum_residual, 1.0);
    }

    #[inline]
    fn get_value_and_error(&self) -> (f64, f64) {
        let (correction, correction_error) = self.residuals.get_value_and_error();
        let (value, residual) = add_exactly(self.value, correction);
        (value, (correction_error + residual.abs()) * (1.0 + 4.0 * f64::EPSILON))
    }
}
