//! The problem as a 0-1 knapsack, relative to its greedy solution.

use num_integer::gcd;
use shunter_model::Problem;
use shunter_relax::{CertifiedBound, get_representation_error, get_rounding_error_factor};

/// Sums up to this size leave `f64` a few bits for the margins of the bounds.
const MAGNITUDE_LIMIT: f64 = (1u64 << 50) as f64;

/// Returns whether `problem` has bounded integer columns, integer costs and one inequality with
/// integer coefficients, all small enough for exact sums.
pub fn is_suitable(problem: &Problem) -> bool {
    if problem.row_count() != 1
        || problem.row_lower[0].is_finite() == problem.row_upper[0].is_finite()
    {
        return false;
    }
    let is_exact = |mut entries: &mut dyn Iterator<Item = (usize, f64)>| {
        let mut magnitude = 0.0;
        (&mut entries).all(|(column, value)| {
            let extent = problem.column_lower[column].abs() + problem.column_upper[column].abs();
            magnitude += value.abs().max(1.0) * extent;
            value.fract() == 0.0 && magnitude < MAGNITUDE_LIMIT
        })
    };
    !problem.is_integer.contains(&false)
        && is_exact(&mut problem.objective.iter().copied().enumerate())
        && is_exact(&mut problem.get_row(0).iter())
}

/// A binary choice with positive weight and profit. Packing it adds `step` to `column`.
#[derive(Clone, Copy, Debug)]
pub struct Item {
    pub weight: f64,
    pub profit: f64,
    pub column: u32,
    pub step: f64,
}

/// A change of the greedy solution: all three are negative for the removal of a packed item.
#[derive(Clone, Copy, Debug)]
pub struct Flip {
    pub item: u32,
    pub weight: f64,
    pub profit: f64,
    pub count: i16,
}

#[derive(Debug)]
pub struct Instance {
    /// By descending efficiency. The greedy solution packs those before `break_index`.
    pub items: Vec<Item>,
    pub break_index: usize,
    /// The capacity that the greedy solution leaves.
    pub residual: f64,
    pub capacity: f64,
    /// The efficiency of the break item, which is the dual value of the row.
    pub multiplier: f64,
    /// Covers the rounding of `profit + multiplier * weight` for any sums of items.
    pub margin: f64,
    total_weight: f64,
    total_profit: f64,
    greedy_values: Vec<f64>,
    /// The exact objective of the greedy solution, without `objective_offset`.
    greedy_cost: f64,
    objective_offset: f64,
}

impl Instance {
    /// Returns `None` if the problem has no feasible point.
    pub fn from_problem(problem: &Problem) -> Option<Self> {
        let sign = if problem.row_upper[0].is_finite() { 1.0 } else { -1.0 };
        let side = if sign > 0.0 { problem.row_upper[0] } else { -problem.row_lower[0] };
        let mut capacity = side.floor().clamp(-2.0 * MAGNITUDE_LIMIT, 2.0 * MAGNITUDE_LIMIT);
        let (mut items, mut values) = (Vec::new(), Vec::new());
        for column in 0..problem.column_count() {
            let (lower, upper) =
                (problem.column_lower[column].ceil(), problem.column_upper[column].floor());
            if lower > upper {
                return None;
            }
            let weight = sign * problem.get_column(column).values.first().unwrap_or(&0.0);
            let profit = -problem.objective[column];
            // Each column starts at its lightest bound, and moves only if that is profitable.
            let is_reversed = weight < 0.0 || (weight == 0.0 && profit > 0.0);
            let (start, direction) = if is_reversed { (upper, -1.0) } else { (lower, 1.0) };
            values.push(start);
            capacity -= weight * start;
            let mut remaining = if profit * direction > 0.0 { upper - lower } else { 0.0 };
            let mut size = 1.0f64;
            while remaining > 0.0 {
                let step = direction * size.min(remaining);
                items.push(Item {
                    weight: weight * step,
                    profit: profit * step,
                    column: column as u32,
                    step,
                });
                (remaining, size) = (remaining - step.abs(), 2.0 * size);
            }
        }
        (capacity >= 0.0).then(|| Self::pack_greedily(problem, items, values, capacity))
    }

    fn pack_greedily(
        problem: &Problem,
        mut items: Vec<Item>,
        mut values: Vec<f64>,
        capacity: f64,
    ) -> Self {
        items.retain(|item| item.weight <= capacity);
        // Every packing weighs a multiple of the common divisor.
        let divisor = items.iter().fold(0, |divisor, item| gcd(divisor, item.weight as u64));
        let capacity = capacity - capacity % divisor.max(1) as f64;
        let cross_multiply = |a: &Item, b: &Item| a.profit as i64 as i128 * b.weight as i64 as i128;
        items.sort_by(|a, b| cross_multiply(b, a).cmp(&cross_multiply(a, b)));
        let (mut residual, mut break_index) = (capacity, 0);
        while let Some(item) = items.get(break_index).filter(|item| item.weight <= residual) {
            residual -= item.weight;
            values[item.column as usize] += item.step;
            break_index += 1;
        }
        let mut instance = Self {
            break_index,
            residual,
            capacity,
            multiplier: items.get(break_index).map_or(0.0, |item| item.profit / item.weight),
            margin: 0.0,
            total_weight: items.iter().map(|item| item.weight).sum(),
            total_profit: items.iter().map(|item| item.profit).sum(),
            greedy_cost: values
                .iter()
                .zip(&*problem.objective)
                .map(|(value, cost)| value * cost)
                .sum(),
            greedy_values: values,
            objective_offset: problem.objective_offset,
            items,
        };
        instance.margin = instance.get_margin(instance.multiplier);
        instance
    }

    /// Returns a bound on the rounding error of a few operations on a profit and `multiplier` times
    /// a weight.
    pub fn get_margin(&self, multiplier: f64) -> f64 {
        get_rounding_error_factor(3) * (self.total_profit + multiplier * self.total_weight)
    }

    pub fn get_flip(&self, index: usize) -> Flip {
        let (item, count) = (self.items[index], if index < self.break_index { -1 } else { 1 });
        let sign = f64::from(count);
        Flip { item: index as u32, weight: sign * item.weight, profit: sign * item.profit, count }
    }

    /// Returns an upper bound on the profit of any flips, from the linear relaxation.
    pub fn get_profit_bound(&self) -> f64 {
        self.multiplier * self.residual + self.margin
    }

    /// Returns how much `flip` lowers the bound of the linear relaxation.
    pub fn get_loss(&self, flip: Flip) -> f64 {
        self.multiplier * flip.weight - flip.profit
    }

    /// Returns the lowest profit of flips whose objective may be at or below `threshold`.
    pub fn convert_to_profit(&self, threshold: f64) -> f64 {
        let error = get_representation_error(self.objective_offset);
        let limit = ((threshold - self.objective_offset).next_up() + error).floor();
        (self.greedy_cost - limit).max(-2.0 * MAGNITUDE_LIMIT)
    }

    /// Converts an upper bound on the profit of flips to a bound on the objective.
    pub fn convert_to_bound(&self, profit_bound: f64) -> CertifiedBound {
        let value = self.objective_offset + (self.greedy_cost - profit_bound.floor());
        let error = if self.objective_offset == 0.0 { 0.0 } else { f64::EPSILON * value.abs() };
        CertifiedBound::from_value_and_error(
            value,
            error + get_representation_error(self.objective_offset),
        )
    }

    /// Returns the column values of the greedy solution with `flipped_items` flipped.
    pub fn restore_point(&self, flipped_items: &[u32]) -> Vec<f64> {
        let mut values = self.greedy_values.clone();
        for &index in flipped_items {
            let (item, flip) = (self.items[index as usize], self.get_flip(index as usize));
            values[item.column as usize] += f64::from(flip.count) * item.step;
        }
        values
    }
}
