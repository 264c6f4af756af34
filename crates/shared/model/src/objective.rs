//! The objective of a solution, for the decimal numbers that the costs and the values stand for.

use crate::{
    ObjectiveLevel, Problem,
    activity::DecimalSum,
    decimal::{convert_to_big_decimal, round_to_f64},
};

/// Continuous terms may exceed an objective limit by this fraction of their magnitude.
const RELATIVE_LIMIT_TOLERANCE: f64 = 1e-9;
/// Half of the least optimality tolerance.
const MAX_LIMIT_TOLERANCE: f64 = 5e-7;
/// If the terms cancel to less than this share of their magnitude, twice the working precision may miss
/// the last digit of the objective.
const MIN_ACCURATE_SHARE: f64 = 1e-10;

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
        let factors = costs.map(|(column, cost)| (cost, values[column]));
        let magnitude: f64 = factors.clone().map(|(cost, value)| (cost * value).abs()).sum();
        let result = objective.get_value().abs();
        if !(result > 0.0 && result < MIN_ACCURATE_SHARE * magnitude && magnitude.is_finite()) {
            return objective;
        }
        let terms = factors
            .filter(|&(cost, value)| cost != 0.0 && value != 0.0)
            .map(|(cost, value)| convert_to_big_decimal(cost) * convert_to_big_decimal(value));
        let sum = terms.fold(convert_to_big_decimal(self.objective_offset), |sum, term| sum + term);
        DecimalSum::default().add_product(round_to_f64(&sum), 1.0)
    }
}
