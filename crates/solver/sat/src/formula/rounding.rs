//! A limit on the error of rounded costs that depends on the value of the objective.
//!
//! [`ScaledSum::error`] charges every column at its largest value. A point near the optimum uses few of them, and
//! each of its terms has an error that is small relative to that term.

use super::columns::{Columns, ScaledSum};

/// The relative errors that are distinguished are `2^-index`, for an index below this.
const RATIO_COUNT: usize = 53;
/// Covers the floating-point error of the sums, for up to 2^32 columns.
const SUM_FACTOR: f64 = 1.0 + 1e-5;

/// All fields are in the units of the objective.
pub(super) struct RoundingError {
    /// Holds for every point.
    max_error: f64,
    /// By index: the total error of the columns whose relative error exceeds `2^-index`.
    residual_errors: [f64; RATIO_COUNT],
    /// The largest magnitudes of the sum of the negative terms, and of the positive ones.
    negative_total: f64,
    positive_total: f64,
}

impl RoundingError {
    /// `sum` is the result of [`Columns::scale_sum`] for `costs`. If it is rounded, its factor is a power of 2.
    pub fn new(
        columns: &Columns,
        costs: impl Iterator<Item = (usize, f64)>,
        sum: &ScaledSum,
    ) -> Self {
        let mut result = Self {
            max_error: sum.error / sum.factor,
            residual_errors: [0.0; RATIO_COUNT],
            negative_total: 0.0,
            positive_total: 0.0,
        };
        for (column, cost) in costs.filter(|_| sum.error > 0.0) {
            let rounded_cost = (cost * sum.factor).round() / sum.factor;
            // The second summand is for the conversion of a decimal cost to binary.
            let error = (cost - rounded_cost).abs() + f64::EPSILON * cost.abs();
            let (lower, width) = (columns.offsets[column], f64::from(columns.widths[column]));
            let (first, second) = (rounded_cost * lower, rounded_cost * (lower + width));
            result.negative_total -= first.min(second).min(0.0);
            result.positive_total += first.max(second).max(0.0);
            for (index, residual_error) in result.residual_errors.iter_mut().enumerate() {
                if error > get_ratio(index) * rounded_cost.abs() {
                    *residual_error += error * (lower.abs() + width);
                }
            }
        }
        result
    }

    /// Returns a limit on the error of the points whose rounded objective is near `value`. Any other point has its
    /// exact objective on the same side of `value` as its rounded one.
    pub fn compute_limit(&self, value: f64) -> f64 {
        let magnitude = (value + 2.0 * SUM_FACTOR * self.negative_total)
            .min(2.0 * SUM_FACTOR * self.positive_total - value)
            .max(0.0)
            + self.max_error;
        let limits = (self.residual_errors.iter().enumerate()).map(|(index, residual_error)| {
            SUM_FACTOR * (residual_error + get_ratio(index) * magnitude)
        });
        limits.fold(self.max_error, f64::min)
    }
}

fn get_ratio(index: usize) -> f64 {
    1.0 / (1u64 << index) as f64
}

#[cfg(test)]
mod tests {
    use rand::{Rng, SeedableRng};
    use rand_xoshiro::Xoshiro256PlusPlus;

    use super::*;

    fn scale_costs(columns: &Columns, costs: &[f64], max_activity: f64) -> (f64, RoundingError) {
        let costs = costs.iter().copied().enumerate();
        let sum = columns.scale_sum(costs.clone(), max_activity).unwrap();
        (sum.factor, RoundingError::new(columns, costs, &sum))
    }

    #[test]
    fn limit_covers_the_error_of_each_point() {
        let random = &mut Xoshiro256PlusPlus::seed_from_u64(1);
        for _ in 0..20_000 {
            let offsets =
                Vec::from_iter((0..4).map(|_| f64::from(random.random_range(-3..9).min(0))));
            let widths = Vec::from_iter((0..4).map(|_| random.random_range(0..4)));
            let columns = Columns { offsets, widths, objective_limit: f64::INFINITY };
            let costs = [(); 4]
                .map(|()| random.random_range(-0.2..1.0) * 10f64.powi(random.random_range(-3..3)));
            let (factor, rounding) = scale_costs(&columns, &costs, 4096.0);
            let (mut exact, mut rounded) = (0.0, 0.0);
            for (column, cost) in costs.into_iter().enumerate() {
                let value = columns.offsets[column]
                    + f64::from(random.random_range(0..=columns.widths[column]));
                exact += cost * value;
                rounded += (cost * factor).round() / factor * value;
            }
            for value in [exact, rounded] {
                assert!((exact - rounded).abs() <= rounding.compute_limit(value), "{costs:?}");
            }
        }
    }

    #[test]
    fn unused_penalty_columns_add_no_error() {
        let costs = [[1.14017; 30_000].as_slice(), &[1e6; 800]].concat();
        let (offsets, widths) = (vec![0.0; costs.len()], vec![1; costs.len()]);
        let columns = Columns { offsets, widths, objective_limit: f64::INFINITY };
        let (_, rounding) = scale_costs(&columns, &costs, super::super::columns::MAX_ACTIVITY);
        assert!(rounding.max_error > 1e-4 && rounding.compute_limit(5.7) < 1e-7);
    }
}
