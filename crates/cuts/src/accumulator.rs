//! Sums of linear terms that account for their own rounding error.

use crate::point::Point;

/// `terms * variables <= upper`, over the variables of a [`Point`].
#[derive(Clone, Debug, Default)]
pub struct Inequality {
    pub terms: Vec<(usize, f64)>,
    pub upper: f64,
}

/// The affine expression `coefficients * variables + constant`. Within the variable bounds it
/// differs from the exact sum of what was added by at most `error`.
#[derive(Default)]
pub struct Accumulator {
    coefficients: Vec<f64>,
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
        Self { coefficients: vec![0.0; count], is_listed: vec![false; count], ..Self::default() }
    }

    pub fn clear(&mut self) {
        for variable in self.support.drain(..) {
            (self.coefficients[variable], self.is_listed[variable]) = (0.0, false);
        }
        (self.constant, self.error) = (0.0, 0.0);
    }

    /// `coefficient` may carry the error of a few roundings.
    #[inline]
    pub fn add_term(&mut self, point: &Point, variable: usize, coefficient: f64) {
        let state = &point.variables[variable];
        self.work += 1;
        if state.lower == state.upper {
            return self.add_constant(coefficient * state.lower);
        } else if !std::mem::replace(&mut self.is_listed[variable], true) {
            self.support.push(variable);
        }
        let sum = &mut self.coefficients[variable];
        *sum += coefficient;
        self.error += f64::EPSILON * (2.0 * coefficient.abs() + sum.abs()) * state.magnitude;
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
            self.add_term(point, column, weight * value);
        }
    }

    /// Adds `weight * (a x - activity)`, which is 0 at every point.
    pub fn add_row_identity(&mut self, point: &Point, row: usize, weight: f64) {
        self.add_row_terms(point, row, weight);
        self.add_term(point, point.problem.column_count() + row, -weight);
    }

    pub fn iterate_terms(&self) -> impl Iterator<Item = (usize, f64)> {
        self.support
            .iter()
            .map(|&variable| (variable, self.coefficients[variable]))
            .filter(|term| term.1 != 0.0)
    }

    /// Returns `sign * expression <= 0`, relaxed by the error and without the residues of
    /// cancellation.
    pub fn create_inequality(&self, point: &Point, sign: f64) -> Inequality {
        let threshold =
            1e-12 * self.iterate_terms().fold(0.0f64, |largest, term| largest.max(term.1.abs()));
        let mut inequality = Inequality {
            terms: Vec::with_capacity(self.support.len()),
            upper: self.error - sign * self.constant,
        };
        for (variable, coefficient) in self.iterate_terms() {
            let contribution = coefficient.abs() * point.variables[variable].magnitude;
            if coefficient.abs() <= threshold && contribution <= 1e-5 {
                inequality.upper += contribution;
            } else {
                inequality.terms.push((variable, sign * coefficient));
            }
        }
        inequality
    }
}
