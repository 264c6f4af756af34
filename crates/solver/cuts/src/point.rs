//! The LP solution to separate, with columns and row activities as one kind of variable.

use shunter_model::Problem;
use shunter_presolve::is_integer;

/// A value within this distance of a bound or an integer counts as equal to it.
pub const TOLERANCE: f64 = 1e-6;

#[derive(Clone, Copy, Debug)]
pub struct Variable {
    pub lower: f64,
    pub upper: f64,
    pub value: f64,
    /// Bounds the absolute value in every feasible point, and may be infinite.
    pub magnitude: f64,
    pub is_integral: bool,
}

impl Variable {
    pub fn is_binary(&self) -> bool {
        self.is_integral && self.lower == 0.0 && self.upper == 1.0
    }

    pub fn get_bound_distance(&self) -> f64 {
        (self.value - self.lower).min(self.upper - self.value).max(0.0)
    }

    /// Returns the most by which adding `change` to the coefficient raises a term.
    pub fn get_largest_increase(&self, change: f64) -> f64 {
        let bound = if change > 0.0 { self.upper } else { self.lower };
        if change == 0.0 { 0.0 } else { change.abs() * bound.abs().min(self.magnitude) }
    }

    pub fn get_fractionality(&self) -> f64 {
        (self.value - self.value.round()).abs()
    }
}

pub struct Point<'a> {
    /// The rows of the LP, earlier cuts included.
    pub problem: &'a Problem,
    /// The columns, followed by the activity of each row.
    pub variables: Vec<Variable>,
    /// By column: whether the value is not an integer.
    pub is_fractional: Vec<bool>,
    /// By row: whether it has a fractional column.
    pub has_fractional_column: Vec<bool>,
    /// A row with at most this slack counts as tight.
    pub slack_tolerance: f64,
}

impl<'a> Point<'a> {
    pub fn new(
        problem: &'a Problem,
        lower: &[f64],
        upper: &[f64],
        values: &[f64],
        is_integral: &[bool],
        magnitudes: &[f64],
    ) -> Self {
        let mut variables = Vec::with_capacity(problem.column_count() + problem.row_count());
        for column in 0..problem.column_count() {
            let (lower, upper, value) = (lower[column], upper[column], values[column]);
            let magnitude = magnitudes[column].min(lower.abs().max(upper.abs()));
            let is_integral = is_integral[column]
                && [lower, upper].into_iter().all(|bound| bound.is_infinite() || is_integer(bound));
            variables.push(Variable { lower, upper, value, magnitude, is_integral });
        }
        let is_fractional: Vec<bool> =
            variables.iter().map(|state| state.get_fractionality() > TOLERANCE).collect();
        let mut has_fractional_column = vec![false; problem.row_count()];
        for row in 0..problem.row_count() {
            let (mut lower, mut upper) = (problem.row_lower[row], problem.row_upper[row]);
            let (mut value, mut magnitude, mut is_integral) = (0.0, 0.0, true);
            for (column, coefficient) in problem.get_row(row).iter() {
                has_fractional_column[row] |= is_fractional[column];
                value += coefficient * variables[column].value;
                magnitude += coefficient.abs() * variables[column].magnitude;
                is_integral &= variables[column].is_integral && is_integer(coefficient);
            }
            if is_integral {
                (lower, upper) = ((lower - TOLERANCE).ceil(), (upper + TOLERANCE).floor());
            }
            let magnitude = magnitude.min(lower.abs().max(upper.abs()));
            variables.push(Variable { lower, upper, value, magnitude, is_integral });
        }
        Self {
            problem,
            variables,
            is_fractional,
            has_fractional_column,
            slack_tolerance: TOLERANCE,
        }
    }

    /// Rows without an entry in `row_duals` have a dual of 0.
    pub fn compute_reduced_cost(&self, column: usize, row_duals: &[f64]) -> f64 {
        let get_price = |(row, value): (usize, f64)| row_duals.get(row).unwrap_or(&0.0) * value;
        self.problem.objective[column]
            - self.problem.get_column(column).iter().map(get_price).sum::<f64>()
    }

    pub fn get_row_variable(&self, row: usize) -> &Variable {
        &self.variables[self.problem.column_count() + row]
    }
}
