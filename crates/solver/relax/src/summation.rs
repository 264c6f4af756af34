//! Sums of products with a rigorous error bound. The bounds assume that no product underflows.

use shunter_propagate::{get_representation_error, get_rounding_error_factor};

/// A sum of products that tracks its own rounding error.
pub trait ProductSum: Default {
    fn add_product(&mut self, left: f64, right: f64);

    /// Adds a product whose factor `datum` stands for a decimal number of the model.
    fn add_decimal_product(&mut self, datum: f64, factor: f64);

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
    /// The excess of [`get_rounding_error_factor`] covers half an ulp of each term.
    #[inline]
    fn add_decimal_product(&mut self, datum: f64, factor: f64) {
        self.add_product(datum, factor);
    }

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
    representation_error: f64,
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
    fn add_decimal_product(&mut self, datum: f64, factor: f64) {
        self.add_product(datum, factor);
        self.representation_error += get_representation_error(datum) * factor.abs();
    }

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
        let data_error = self.representation_error
            * (1.0 + get_rounding_error_factor(self.residuals.term_count));
        (value, (correction_error + residual.abs() + data_error) * (1.0 + 4.0 * f64::EPSILON))
    }
}
