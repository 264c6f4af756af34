//! Complemented mixed-integer rounding (Marchand and Wolsey).

use crate::{
    accumulator::find_largest_magnitude,
    mixed_knapsack::{Item, KnapsackCut, MixedKnapsack},
    point::TOLERANCE,
};

/// The fractional part of the scaled capacity must be this far from 0 and 1.
const MINIMUM_FRACTION: f64 = 0.005;
const MINIMUM_DEMAND: f64 = 0.05;
const DIVISOR_LIMIT: usize = 12;
const COMPLEMENT_LIMIT: usize = 20;

/// Rounds down; faster than `floor` on baseline x86-64, and equal to it below 2^63.
#[inline]
fn round_down(value: f64) -> f64 {
    let truncated = value as i64 as f64;
    truncated - f64::from(truncated > value)
}

/// The rounding of `knapsack / divisor`.
#[derive(Clone, Copy)]
struct Rounding {
    scale: f64,
    upper: f64,

    /// The inverse of the distance from the scaled capacity to the next integer above it.
    slope: f64,
}

impl Rounding {
    fn new(capacity: f64, divisor: f64) -> Option<Self> {
        let scale = 1.0 / divisor;
        let upper = round_down(capacity * scale);
        let fraction = capacity * scale - upper;
        let complement = upper + 1.0 - capacity * scale;
        // A demand under a big-M coefficient is a tiny fraction of the divisor, but it is no noise.
        let is_demand = upper == -1.0 && complement >= 1e-7 && capacity <= -MINIMUM_DEMAND;
        let is_safe = fraction >= MINIMUM_FRACTION
            && (complement >= MINIMUM_FRACTION || is_demand)
            && upper.abs() < 1e8;
        is_safe.then(|| Self { scale, upper, slope: 1.0 / complement })
    }

    /// Returns at most the exact coefficient, which is safe for an item of any range. Measuring from the
    /// ceiling keeps the relative accuracy of a tiny negative weight, such as that of a slack.
    #[inline]
    fn round_weight(self, weight: f64) -> f64 {
        let scaled = weight * self.scale;
        let scaled = scaled - 4.0 * f64::EPSILON * scaled.abs();
        let floor = round_down(scaled);
        let (ceiling, drop) = (floor + 1.0, (floor + 1.0 - scaled) * self.slope);
        floor.max(ceiling - drop - 4.0 * f64::EPSILON * (ceiling.abs() + drop))
    }

    /// Keeps an exact integer, which later steps cannot restore for an item of infinite range.
    fn round_item(self, item: &Item) -> f64 {
        let floor = round_down(item.weight * self.scale);
        let is_exact = item.range.is_infinite() && item.weight.mul_add(self.scale, -floor) == 0.0;
        if is_exact { floor } else { self.round_weight(item.weight) }
    }
}

/// Estimates efficacy from the items with positive values, which alone decide the violation.
struct Estimator {
    /// `(index, weight, value)` of the integer items with positive values.
    support: Vec<(usize, f64, f64)>,
    /// A sample of the other integer weights, and the number of items that each stands for.
    sample: Vec<f64>,
    sample_factor: f64,
    continuous_activity: f64,
    continuous_norm: f64,
}

impl Estimator {
    fn new(knapsack: &MixedKnapsack) -> Self {
        let items = knapsack.integers.iter().enumerate();
        let support: Vec<_> = items
            .filter(|entry| entry.1.value > TOLERANCE)
            .map(|(index, item)| (index, item.weight, item.value))
            .collect();
        let stride = 1 + (knapsack.integers.len() - support.len()) / 64;
        let others = knapsack.integers.iter().filter(|item| item.value <= TOLERANCE);
        Self {
            support,
            sample: others.step_by(stride).map(|item| item.weight).collect(),
            sample_factor: stride as f64,
            continuous_activity: knapsack
                .continuous
                .iter()
                .map(|item| item.weight * item.value)
                .sum(),
            continuous_norm: knapsack.continuous.iter().map(|item| item.weight * item.weight).sum(),
        }
    }

    fn estimate_efficacy(&self, capacity: f64, divisor: f64) -> f64 {
        let Some(rounding) = Rounding::new(capacity, divisor) else { return 0.0 };
        let continuous_scale = rounding.scale * rounding.slope;
        let mut violation = self.continuous_activity * continuous_scale - rounding.upper;
        let mut norm = self.continuous_norm * continuous_scale * continuous_scale;
        for &(_, weight, value) in &self.support {
            let coefficient = rounding.round_weight(weight);
            violation += coefficient * value;
            norm += coefficient * coefficient;
        }
        if violation <= TOLERANCE {
            return 0.0;
        }
        // A positive coefficient on an item at its bound only strengthens the cut.
        let square = |&weight: &f64| rounding.round_weight(weight).min(0.0).powi(2);
        norm += self.sample_factor * self.sample.iter().map(square).sum::<f64>();
        violation / norm.max(1e-12).sqrt()
    }
}

/// Chooses a divisor and complements items of `knapsack` for the most efficacious cut.
pub fn find_mir_cut(knapsack: &mut MixedKnapsack) -> Option<KnapsackCut> {
    let mut estimator = Estimator::new(knapsack);
    let largest_weight = find_largest_magnitude(knapsack.integers.iter().map(|item| item.weight));
    estimator.support.sort_by(|first, second| second.2.total_cmp(&first.2));
    let mut divisors = vec![1.0];
    for &(_, weight, _) in &estimator.support {
        let is_new = divisors.iter().all(|divisor| (divisor - weight.abs()).abs() > 1e-6 * divisor);
        if is_new && divisors.len() < DIVISOR_LIMIT {
            divisors.push(weight.abs());
        }
    }
    divisors.push(largest_weight + 1.0);
    let mut best = (0.0, 0.0);
    let try_divisor = |best: &mut (f64, f64), divisor: f64| {
        if divisor * 1e7 > largest_weight {
            let efficacy = estimator.estimate_efficacy(knapsack.capacity, divisor);
            *best = if efficacy > best.0 * (1.0 + 1e-6) { (efficacy, divisor) } else { *best };
        }
    };
    divisors.into_iter().for_each(|divisor| try_divisor(&mut best, divisor));
    let first_divisor = (best.0 > 0.0).then_some(best.1)?;
    [2.0, 4.0, 8.0].into_iter().for_each(|factor| try_divisor(&mut best, first_divisor / factor));
    for position in 0..estimator.support.len().min(COMPLEMENT_LIMIT) {
        let (index, weight, value) = estimator.support[position];
        let range = knapsack.integers[index].range;
        if range > 1e6 {
            continue;
        }
        estimator.support[position] = (index, -weight, range - value);
        let efficacy = estimator.estimate_efficacy(knapsack.capacity - weight * range, best.1);
        if efficacy > best.0 * (1.0 + 1e-6) {
            best.0 = efficacy;
            knapsack.complement_item(index);
        } else {
            estimator.support[position] = (index, weight, value);
        }
    }
    // Raising the capacity absorbs the rounding of its scaling.
    let rounding =
        Rounding::new(knapsack.capacity + 4.0 * f64::EPSILON * knapsack.capacity.abs(), best.1)?;

    Some(KnapsackCut {
        integer_coefficients: knapsack
            .integers
            .iter()
            .map(|item| rounding.round_item(item))
            .collect(),
        continuous_scale: rounding.scale * rounding.slope,
        upper: rounding.upper,
    })
}
