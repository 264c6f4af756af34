//! The objective of a solution, for the decimal numbers that the costs and the values stand for.

use crate::{ObjectiveLevel, Problem, activity::DecimalSum};

/// Continuous terms may exceed an objective limit by this fraction of their magnitude.
const RELATIVE_LIMIT_TOLERANCE: f64 = 1e-9;
/// Half of the least optimality tolerance.
const MAX_LIMIT_TOLERANCE: f64 = 5e-7;

impl ObjectiveLevel {
    /// Returns the solver's objective of this level at `values`.
    pub fn compute_objective(&self, values: &[f64]) -> f64 {
        let sum = DecimalSum::from_terms(self.entries.iter().copied(), values);
        self.scale.abs() * sum.add_product(self.offset, 1.0).get_value()
    }
}

impl Problem {
    /// Returns the objective of `values`, offset included, to within one ulp.
    pub fn compute_objective(&self, values: &[f64]) -> f64 {
        self.sum_objective(values).get_value()
    }

    /// Returns whether the objective of `values` is at most `limit`, apart from the inaccuracy of
    /// continuous values. A solution is always within a limit at its own objective.
    pub fn is_objective_within(&self, values: &[f64], limit: f64) -> bool {
        let objective = self.sum_objective(values);
        let continuous_columns = (0..values.len()).filter(|&column| !self.is_integer[column]);
        let magnitude: f64 =
            continuous_columns.map(|column| (self.objective[column] * values[column]).abs()).sum();
        let tolerance = (RELATIVE_LIMIT_TOLERANCE * magnitude).min(MAX_LIMIT_TOLERANCE)
            + 4.0 * f64::EPSILON * magnitude;
        objective.get_value() <= limit || -objective.compute_distance(limit) <= tolerance
    }

    fn sum_objective(&self, values: &[f64]) -> DecimalSum {
        let costs = self.objective.iter().copied().enumerate().take(values.len());
        let objective =
            DecimalSum::from_terms(costs.clone(), values).add_product(self.objective_offset, 1.0);
        // Twice the working precision leaves this much of decimal terms that cancel exactly.
        let value = objective.get_value().abs();
        let terms = costs.map(|(column, cost)| (cost * values[column]).abs());
        let is_noise = value > 0.0 && value < 1e-9 && value <= 1e-28 * terms.sum::<f64>();
        if is_noise { DecimalSum::default() } else { objective }
    }
}
