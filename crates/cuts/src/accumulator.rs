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
    pub fn create_inequality(&mut self, point: &Point, sign: f64) -> Inequality {
        self.work += 2 * self.support.len() as u64;
        let get_term = |&variable: &usize| (variable, sign * self.coefficients[variable]);
        let mut terms: Vec<_> = self.support.iter().map(get_term).collect();
        let threshold = 1e-12 * find_largest_magnitude(terms.iter().map(|term| term.1));
        let (mut upper, mut length) = (self.error - sign * self.constant, 0);
        // Branch-free, because zeros and residues are frequent and unpredictable.
        for position in 0..terms.len() {
            let (variable, coefficient) = terms[position];
            let contribution = coefficient.abs() * point.variables[variable].magnitude;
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
