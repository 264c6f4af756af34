//! One side of a row, as an inequality `sum >= side` on nonnegative columns.

use shunter_model::Problem;

/// All its columns are nonnegative, so it stays valid without any of its negative terms.
#[derive(Clone, Copy)]
pub(crate) struct Inequality<'a> {
    problem: &'a Problem,
    pub row: usize,
    /// 1 for the lower side of the row, and -1 for the upper one.
    sign: f64,
}

impl<'a> Inequality<'a> {
    /// Yields the finite sides of `row`. The caller checks that its columns are nonnegative.
    pub fn iterate_sides(problem: &'a Problem, row: usize) -> impl Iterator<Item = Self> {
        let sides = [1.0, -1.0].into_iter().map(move |sign| Self { problem, row, sign });
        sides.filter(|inequality| inequality.get_side().is_finite())
    }

    pub fn get_side(self) -> f64 {
        match self.sign > 0.0 {
            true => self.problem.row_lower[self.row],
            false => -self.problem.row_upper[self.row],
        }
    }

    pub fn iterate_positive_terms(self) -> impl Iterator<Item = (usize, f64)> + Clone + 'a {
        let terms = self.problem.get_row(self.row).iter();
        terms.map(move |(column, value)| (column, self.sign * value)).filter(|term| term.1 > 0.0)
    }

    /// Converts a coefficient of the row to that of the inequality.
    pub fn convert_coefficient(self, value: f64) -> f64 {
        self.sign * value
    }

    pub fn get_coefficient(self, column: usize) -> f64 {
        let entries = self.problem.get_row(self.row);
        let position = entries.indices.binary_search(&(column as u32));
        position.map_or(0.0, |position| self.sign * entries.values[position])
    }

    /// Returns whether a sum of terms with the coefficients `weight` and `-weight` is at least 0 if it is at least
    /// the side. A side with an allowance is slightly negative, which only an integral sum cannot use.
    pub fn has_nonnegative_side(self, weight: f64, is_sum_integral: bool) -> bool {
        self.get_side() >= 0.0 || is_sum_integral && self.get_side() > -weight
    }
}
