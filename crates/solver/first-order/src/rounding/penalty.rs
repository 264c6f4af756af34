//! The penalty that pulls a column toward an integer.

use rand::Rng;
use shunter_model::Problem;

use crate::{evaluation::fill_values, executor::Executor};

/// A column with a large range usually follows from the others, so its penalty shrinks with this
/// power of the range, up to `MAX_RANGE`.
const RANGE_EXPONENT: f64 = -1.6;
/// Such a column outside all knapsack rows is a flow, which tends to be integral once the others are.
const FLOW_SHARE: f64 = 0.004;
/// The penalty of a switch grows with this power of the excess capacity of its row.
const LEVERAGE_EXPONENT: f32 = 0.45;
const MAX_KNAPSACK_LENGTH: usize = 100;
/// The decisions account for at least this share of all costs, even if other columns carry them.
const MIN_COST_SHARE: f64 = 0.1;
const MAX_RANGE: f64 = 30.0;
const INTEGRALITY_TOLERANCE: f64 = 0.05;
/// The tolerance of a column shrinks if its coefficient exceeds a continuous one's by this factor.
const BIG_M_RATIO: f64 = 10.0;
/// The share of the level that pulls on every column.
const LEVEL_SHARE: f32 = 0.85;
/// In each epoch, a column halfway between two integers gains this share of the level and of its own
/// weight. Nearer to an integer, it gains less by the exponent.
const LEVEL_GAIN: f32 = 0.25;
const WEIGHT_GAIN: f32 = 0.02;
const GAIN_EXPONENT: f32 = 0.43;
const WEIGHT_DECAY: f32 = 0.9985;
/// The fraction above which a column is pulled up is random within this distance of one half.
const THRESHOLD_SPREAD: f32 = 0.27;
/// At this weight, the spread has grown halfway to its maximum.
const SPREAD_WEIGHT: f32 = 1.6;
/// The pull fades near the threshold, by this exponent, to at least `MIN_FORCE` of the weight.
const FORCE_EXPONENT: f32 = 0.15;
const MIN_FORCE: f32 = 0.25;
/// A column that stays this close to an integer, above this weight, for about this many epochs, is
/// pulled away from it for as long. No random threshold would reach it.
const REVERSAL_DISTANCE: f32 = 0.1;
const REVERSAL_WEIGHT: f32 = 3.0;
const REVERSAL_EPOCH_COUNT: f32 = 12.0;

/// All weights are multiples of the column's `unit`.
#[derive(Clone, Copy, Debug, Default)]
pub struct Penalty {
    /// 0 for a continuous column.
    pub unit: f32,
    /// Grows in each epoch that ends with the column fractional.
    weight: f32,
    /// The cost of a step up and of one down, or infinity if a row can object to that step.
    free_step_costs: [f32; 2],
    /// A value this close to an integer counts as settled.
    tolerance: f32,
    /// The epochs for which the column has resisted a heavy pull in one direction.
    resistance: f32,
    /// The direction that replaces the nearest integer during a reversal.
    is_forced_up: Option<bool>,
    /// For a switch, the value that its flow suggests.
    pub flow_share: Option<f32>,
    pub is_switch: bool,
}

impl Penalty {
    /// `model` has no cuts, and `shapes` comes from [`list_row_shapes`].
    pub fn new(model: &Problem, column: usize, cost_scale: f64, shapes: &[RowShape]) -> Self {
        if !model.is_integer[column] {
            return Self::default();
        }
        let (range, rows) = (get_range(model, column), model.get_column(column).indices);
        let share = match range == 1.0 || rows.iter().any(|&row| shapes[row as usize].is_knapsack) {
            true => range.powf(RANGE_EXPONENT),
            false => FLOW_SHARE,
        };
        let unit = cost_scale * share;
        let get_free_step_cost = |sign: f64| match is_locked(model, column, sign) {
            true => f32::INFINITY,
            false => ((sign * model.objective[column]).max(0.0) / unit) as f32,
        };
        let ratios = model
            .get_column(column)
            .iter()
            .map(|(row, value)| BIG_M_RATIO * shapes[row].continuous_scale / value.abs());
        Self {
            unit: unit as f32,
            free_step_costs: [1.0, -1.0].map(get_free_step_cost),
            tolerance: (INTEGRALITY_TOLERANCE * ratios.fold(1.0, f64::min)) as f32,
            ..Self::default()
        }
    }

    #[inline]
    pub fn is_fractional(&self, value: f32) -> bool {
        self.measure_distance(value) > self.tolerance
    }

    /// Returns the distance of `value` from the nearest integer, or 0 for a continuous column.
    #[inline]
    pub fn measure_distance(&self, value: f32) -> f32 {
        let fraction = (value - value as i64 as f32).abs();
        if self.unit > 0.0 { fraction.min(1.0 - fraction) } else { 0.0 }
    }

    /// Returns the pull on an integral value.
    #[inline]
    pub fn get_resting_pull(&self, level: f32) -> f32 {
        self.unit * (LEVEL_SHARE * level + self.weight)
    }

    /// Prefers a direction to which no row can object.
    pub fn round_value(&self, value: f64) -> f64 {
        match self.free_step_costs.map(f32::is_finite) {
            [true, false] => value.ceil(),
            [false, true] => value.floor(),
            _ => self.flow_share.map_or(value, f64::from).round(),
        }
    }

    /// `leverage` is the capacity of the row of a switch, in typical flows.
    pub fn apply_leverage(&mut self, leverage: f32) {
        let factor = leverage.powf(LEVERAGE_EXPONENT);
        self.unit *= factor;
        self.free_step_costs = self.free_step_costs.map(|cost| cost / factor);
        self.tolerance /= leverage;
        self.is_switch = true;
    }

    /// Makes the pull on an integral value at least `pull`.
    pub fn raise_pull(&mut self, pull: f32) {
        if self.unit > 0.0 {
            self.weight = self.weight.max(pull / self.unit);
        }
    }

    /// Returns the target and the pull for the next epoch. `level` is the weight of all columns.
    #[inline(always)]
    pub fn update_pull(&mut self, value: f32, level: f32, random: &mut impl Rng) -> (f32, f32) {
        self.weight *= WEIGHT_DECAY;
        let floor = value.floor();
        let fraction = value - floor;
        let distance = fraction.min(1.0 - fraction);
        if distance == 0.0 {
            (self.resistance, self.is_forced_up) = (0.0, None);
            return (value, self.get_resting_pull(level));
        }
        let fraction = self.flow_share.map_or(fraction, |share| share.clamp(0.01, 0.99));
        let distance = fraction.min(1.0 - fraction);
        let gain = LEVEL_GAIN * level + WEIGHT_GAIN * self.weight;
        self.weight += gain * approximate_power(2.0 * distance, GAIN_EXPONENT);
        let threshold = self.choose_threshold(fraction, random);
        let (target, certainty) = match fraction > threshold {
            true => (floor + 1.0, (fraction - threshold) / (1.0 - threshold)),
            false => (floor, (threshold - fraction) / threshold),
        };
        let force = approximate_power(certainty, FORCE_EXPONENT);
        (target, self.unit * (LEVEL_SHARE * level * force + self.weight * force.max(MIN_FORCE)))
    }

    /// Returns the fraction above which the column is pulled up. The nearest integer can be
    /// infeasible, so the longer a column resists, the more often it is pulled the other way.
    fn choose_threshold(&mut self, fraction: f32, random: &mut impl Rng) -> f32 {
        let is_near = fraction.min(1.0 - fraction) < REVERSAL_DISTANCE;
        if self.weight > REVERSAL_WEIGHT && (is_near || self.is_forced_up.is_some()) {
            self.resistance += random.random_range(0.0..2.0);
        }
        if self.resistance > REVERSAL_EPOCH_COUNT {
            self.resistance = 0.0;
            self.is_forced_up = self.is_forced_up.is_none().then_some(fraction < 0.5);
        }
        let [up_cost, down_cost] = self.free_step_costs;
        if up_cost * (1.0 - fraction) < self.weight * fraction {
            return 0.0;
        } else if down_cost * fraction < self.weight * (1.0 - fraction) {
            return 1.0;
        } else if let Some(is_up) = self.is_forced_up {
            return if is_up { 0.0 } else { 1.0 };
        }
        let growth = self.weight / (self.weight + SPREAD_WEIGHT);
        let spread = THRESHOLD_SPREAD + (0.5 - THRESHOLD_SPREAD) * growth;
        0.5 + spread * random.random_range(-1.0..1.0)
    }
}

/// Within 6% for a positive `base`, and exact at 1. The bits of a float are nearly its logarithm.
#[inline]
fn approximate_power(base: f32, exponent: f32) -> f32 {
    let one = 1f32.to_bits() as i32;
    f32::from_bits((one + (exponent * (base.abs().to_bits() as i32 - one) as f32) as i32) as u32)
}

fn get_range(model: &Problem, column: usize) -> f64 {
    (model.column_upper[column] - model.column_lower[column]).clamp(1.0, MAX_RANGE)
}

/// Returns whether a row can object to a move of `column` in the direction of `sign`.
fn is_locked(model: &Problem, column: usize, sign: f64) -> bool {
    model.get_column(column).iter().any(|(row, value)| match sign * value > 0.0 {
        true => model.row_upper[row].is_finite(),
        false => model.row_lower[row].is_finite(),
    })
}

#[derive(Clone, Copy, Default)]
pub struct RowShape {
    /// The smallest coefficient of a continuous column, or infinity. A column that can rise freely,
    /// such as overtime, absorbs any rounding and does not count.
    continuous_scale: f64,
    /// Whether the row is short, and its nonbinary columns have coefficients of different sizes.
    is_knapsack: bool,
}

pub fn list_row_shapes(executor: &Executor, model: &Problem) -> Vec<RowShape> {
    let is_constrained = |column: usize| {
        !model.is_integer[column]
            && (model.column_upper[column].is_finite() || is_locked(model, column, 1.0))
    };
    let get_shape = |row| {
        let entries = model.get_row(row).iter().filter(|&(column, _)| is_constrained(column));
        let continuous_scale =
            entries.fold(f64::INFINITY, |smallest, (_, value)| value.abs().min(smallest));
        let is_wide = |&(column, _): &(usize, f64)| get_range(model, column) > 1.0;
        let mut sizes = model.get_row(row).iter().filter(is_wide).map(|(_, value)| value.abs());
        let is_knapsack = model.get_row(row).len() <= MAX_KNAPSACK_LENGTH
            && sizes.next().is_some_and(|first| sizes.any(|size| size != first));
        RowShape { continuous_scale, is_knapsack }
    };
    let mut shapes = vec![RowShape::default(); model.row_count()];
    fill_values(executor, &mut shapes, get_shape);
    shapes
}

/// Returns the cost of a typical decision: the mean over the integer columns, weighted by their use
/// in `values` and by the inverse of their range.
pub fn estimate_cost_scale(model: &Problem, values: &[f64]) -> f64 {
    let (mut cost, mut usage) = (0.0, 0.0);
    for column in (0..values.len()).filter(|&column| model.is_integer[column]) {
        let weight = (values[column].abs().min(1.0) + 0.01) / get_range(model, column);
        (cost, usage) = (cost + weight * model.objective[column].abs(), usage + weight);
    }
    let terms = model.objective.iter().zip(values).map(|(cost, value)| (cost * value).abs());
    let cost = (MIN_COST_SHARE * terms.sum::<f64>()).max(cost);
    if cost > 0.0 { cost / usage } else { 1.0 }
}
