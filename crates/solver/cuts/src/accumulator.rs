//! Sums of linear terms that account for their own rounding error.

use shunter_defects::Defect;
use shunter_propagate::get_representation_error;

use crate::point::Point;

/// `terms * variables <= upper`, over the variables of a [`Point`].
#[derive(Clone, Debug, Default)]
pub struct Inequality {
    pub terms: Vec<(usize, f64)>,
    pub upper: f64,
}

/// The affine expression `coefficients * variables + constant`. Within the variable bounds it
/// differs from the exact sum of what was added by at most `error + coefficient_errors * |variables|`.
#[derive(Default)]
pub struct Accumulator {
    coefficients: Vec<f64>,
    /// Nonzero only for variables of infinite magnitude.
    coefficient_errors: Vec<f64>,
    is_listed: Vec<bool>,
    support: Vec<usize>,
    constant: f64,
    error: f64,
    /// Terms added since the field was last reset.
    pub work: u64,
}

impl Accumulator {
    pub fn new(point: &Point) -> Self {
        let count = point.variables.len();
        Self {
            coefficients: vec![0.0; count],
            coefficient_errors: vec![0.0; count],
            is_listed: vec![false; count],
            ..Self::default()
        }
    }

    pub fn clear(&mut self) {
        for variable in self.support.drain(..) {
            (self.coefficients[variable], self.is_listed[variable]) = (0.0, false);
            self.coefficient_errors[variable] = 0.0;
        }
        (self.constant, self.error) = (0.0, 0.0);
    }

    /// Adds the exact `coefficient`.
    #[inline]
    pub fn add_term(&mut self, point: &Point, variable: usize, coefficient: f64) {
        self.add_rounded_term(point, variable, coefficient, || 0.0);
    }

    /// `second` is a decimal number of the model.
    #[inline]
    pub fn add_product(&mut self, point: &Point, variable: usize, first: f64, second: f64) {
        let product = first * second;
        let get_error = || {
            first.mul_add(second, -product).abs() + first.abs() * get_representation_error(second)
        };
        self.add_rounded_term(point, variable, product, get_error);
    }

    /// `coefficient` may carry the error of a few roundings.
    #[inline]
    pub fn add_inexact_term(&mut self, point: &Point, variable: usize, coefficient: f64) {
        let get_error = || 2.0 * f64::EPSILON * coefficient.abs();
        self.add_rounded_term(point, variable, coefficient, get_error);
    }

    /// `get_error` returns the error of `coefficient`, which is at most that of a few roundings.
    #[inline]
    fn add_rounded_term(
        &mut self,
        point: &Point,
        variable: usize,
        coefficient: f64,
        get_error: impl FnOnce() -> f64,
    ) {
        let state = &point.variables[variable];
        self.work += 1;
        if state.lower == state.upper {
            return self.add_constant(coefficient * state.lower);
        } else if !std::mem::replace(&mut self.is_listed[variable], true) {
            self.support.push(variable);
        }
        let old = self.coefficients[variable];
        let sum = old + coefficient;
        self.coefficients[variable] = sum;
        if state.magnitude.is_finite() {
            self.error += f64::EPSILON * (2.0 * coefficient.abs() + sum.abs()) * state.magnitude;
        } else {
            // The exact error (Knuth's two-sum), so that an exact cancellation leaves no residue.
            let added = sum - old;
            let sum_error = (old - (sum - added)) + (coefficient - added);
            self.coefficient_errors[variable] += sum_error.abs() + get_error();
        }
    }

    /// `value` may carry the error of a few roundings.
    #[inline]
    pub fn add_constant(&mut self, value: f64) {
        self.constant += value;
        self.error += f64::EPSILON * (2.0 * value.abs() + self.constant.abs());
    }

    /// Adds `weight * a x` for the coefficients `a` of `row`.
    pub fn add_row_terms(&mut self, point: &Point, row: usize, weight: f64) {
        for (column, value) in point.problem.get_row(row).iter() {
            self.add_product(point, column, weight, value);
        }
    }

    /// Adds `weight * (a x - activity)`, which is 0 at every point.
    pub fn add_row_identity(&mut self, point: &Point, row: usize, weight: f64) {
        self.add_row_terms(point, row, weight);
        self.add_term(point, point.problem.column_count() + row, -weight);
    }

    #[inline]
    pub fn get_coefficient(&self, variable: usize) -> f64 {
        self.coefficients[variable]
    }

    pub fn iterate_terms(&self) -> impl Iterator<Item = (usize, f64)> {
        self.support
            .iter()
            .map(|&variable| (variable, self.coefficients[variable]))
            .filter(|term| term.1 != 0.0)
    }

    /// Returns `sign * expression <= 0`, relaxed by the errors and without the residues of
    /// cancellation. Its side is infinite if the coefficient of a free variable is inexact.
    pub fn create_inequality(&mut self, point: &Point, sign: f64) -> Inequality {
        self.work += 2 * self.support.len() as u64;
        let get_term = |&variable: &usize| (variable, sign * self.coefficients[variable]);
        let mut terms: Vec<_> = self.support.iter().map(get_term).collect();
        let threshold = 1e-12 * find_largest_magnitude(terms.iter().map(|term| term.1));
        if shunter_defects::is_enabled(Defect::IgnoreCutRounding) {
            terms.retain(|term| term.1.abs() > threshold);
            return Inequality { terms, upper: -sign * self.constant };
        }
        let (mut upper, mut length) = (self.error - sign * self.constant, 0);
        // Branch-free, because zeros and residues are frequent and unpredictable.
        for position in 0..terms.len() {
            let (variable, mut coefficient) = terms[position];
            let state = &point.variables[variable];
            let mut contribution = coefficient.abs() * state.magnitude;
            if state.magnitude.is_infinite() {
                let error = self.coefficient_errors[variable];
                if error > 0.0 {
                    // Doubling covers the rounding of the error itself and of the shift.
                    let size = 2.0 * error.max(f64::EPSILON * coefficient.abs());
                    let shift = if state.lower.is_finite() { -size } else { size };
                    coefficient += shift;
                    upper += state.get_largest_increase(2.0 * shift);
                }
                contribution = state.get_largest_increase(-coefficient).min(f64::MAX);
            }
            let is_dropped = (coefficient.abs() <= threshold) & (contribution <= 1e-5);
            upper += contribution * f64::from(is_dropped);
            terms[length] = (variable, coefficient);
            length += usize::from(!is_dropped);
        }
        terms.truncate(length);
        Inequality { terms, upper }
    }
}

pub fn find_largest_magnitude(values: impl Iterator<Item = f64>) -> f64 {
    // Nonnegative doubles order like their bits, and the integer maximum has no NaN handling.
    f64::from_bits(values.map(|value| value.abs().to_bits()).max().unwrap_or(0))
}

#[cfg(test)]
mod tests {
    use shunter_model::ProblemBuilder;

    use super::{Accumulator, Inequality, Point};

    /// Returns the inequality for `(factor * 3 - rounded product) * x <= 0`.
    fn cancel_product(lower: f64, upper: f64, factor: f64) -> Inequality {
        let mut builder = ProblemBuilder::default();
        builder.add_column(0.0, lower, upper, false);
        let problem = builder.build();
        let point = Point::new(&problem, &[lower], &[upper], &[0.0], &[false], &[f64::INFINITY]);
        let mut sum = Accumulator::new(&point);
        sum.add_product(&point, 0, factor, 3.0);
        sum.add_term(&point, 0, -(factor * 3.0));
        sum.create_inequality(&point, 1.0)
    }

    #[test]
    fn rounding_error_of_an_unbounded_column_stays_in_its_coefficient() {
        let (infinity, exact) = (f64::INFINITY, 0.1f64.mul_add(3.0, -(0.1 * 3.0)));
        assert!(exact < 0.0);
        assert!(cancel_product(0.0, infinity, 0.1).terms[0].1 <= exact);
        assert!(cancel_product(-infinity, 0.0, -0.1).terms[0].1 >= -exact);
        assert_eq!(cancel_product(-infinity, infinity, 0.1).upper, infinity);
        let cancelled = cancel_product(-infinity, infinity, 0.5);
        assert_eq!((cancelled.terms, cancelled.upper), (vec![], 0.0));
    }
}
