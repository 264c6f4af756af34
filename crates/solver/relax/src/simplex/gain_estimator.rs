//! Estimates the objective gains of 16 children at once with a first-order method.
//!
//! Where a child takes hundreds of pivots, the first few dozen say little about its gain, because each
//! repairs one row. A primal-dual hybrid gradient step repairs all rows a little, and the Lagrangian of
//! its iterates approaches the gain from the start. It converges slowly on an ill-conditioned matrix, so
//! the caller compares it with solved children (`journal/decisions/first-order-probes.md`).
//!
//! All values are changes from the parent's solution, which keeps single precision sufficient. The
//! results bound nothing.

use super::Simplex;
use crate::{Tightening, kernels::vectorized};

const LANE_COUNT: usize = 16;
/// This many vectors share one loop, which hides the latency of their sums.
const BLOCK_WIDTH: usize = 4;

/// A nonbasic column is expected to move this far relative to a basic one, and half as far again once a
/// unit of it costs [`HALVING_COST`] typical gains.
const NONBASIC_MOBILITY: f64 = 0.5;
const HALVING_COST: f64 = 0.2;
/// A column whose unit costs more typical gains stays at its bound.
const MAX_COST: f64 = 2.0;
/// A row is left out if its slack exceeds this multiple of the expected change of its activity.
const MAX_SLACK: f64 = 0.5;
/// Stands for an infinite bound, and keeps the product with a step size finite.
const MAX_CHANGE: f64 = 1e18;

const NO_INDEX: u32 = u32::MAX;

#[derive(Clone, Copy, Debug, Default)]
#[repr(align(64))]
struct Lanes([f32; LANE_COUNT]);

/// A column, or the activity of a row.
#[derive(Clone, Copy, Debug, Default)]
struct Component {
    /// The reduced cost of a column or the dual of a row, in typical gains.
    price: f32,
    lower: f32,
    upper: f32,
    step_size: f32,
}

/// Sparse vectors by block, padded with zeros.
#[derive(Debug, Default)]
struct SlicedVectors {
    entries: Vec<[(u32, f32); BLOCK_WIDTH]>,
    starts: Vec<usize>,
}

impl SlicedVectors {
    /// Returns zeros for vectors of the descending `lengths`.
    fn with_lengths(lengths: impl Iterator<Item = usize>) -> Self {
        let mut starts = vec![0];
        lengths
            .step_by(BLOCK_WIDTH)
            .for_each(|length| starts.push(starts[starts.len() - 1] + length));
        Self { entries: vec![Default::default(); starts[starts.len() - 1]], starts }
    }

    #[inline]
    fn set_entry(&mut self, vector: usize, position: usize, entry: (u32, f32)) {
        self.entries[self.starts[vector / BLOCK_WIDTH] + position][vector % BLOCK_WIDTH] = entry;
    }

    #[inline(always)]
    fn multiply_block(&self, block: usize, values: &[Lanes]) -> [Lanes; BLOCK_WIDTH] {
        let mut sums = [Lanes::default(); BLOCK_WIDTH];
        for entries in &self.entries[self.starts[block]..self.starts[block + 1]] {
            for offset in 0..BLOCK_WIDTH {
                let (factor, value) = (entries[offset].1, values[entries[offset].0 as usize]);
                for lane in 0..LANE_COUNT {
                    sums[offset].0[lane] += factor * value.0[lane];
                }
            }
        }
        sums
    }
}

/// The part of a solved LP in which its children are expected to differ from it.
#[derive(Debug)]
pub struct GainEstimator {
    columns: Vec<Component>,
    rows: Vec<Component>,
    column_entries: SlicedVectors,
    row_entries: SlicedVectors,
    /// By column of the LP.
    column_indices: Vec<u32>,
    /// By element of `columns`: the scaled value in the parent.
    parent_values: Vec<f64>,
    typical_gain: f64,
}

/// The bounds of one column that differs between the lanes.
struct LaneBounds {
    column: usize,
    lower: Lanes,
    upper: Lanes,
    previous_value: Lanes,
}

impl GainEstimator {
    /// The most children of one [`Self::estimate_gains`].
    pub const BATCH_SIZE: usize = LANE_COUNT;

    /// Takes the optimal solution of `simplex` as the parent. `typical_gain` is that of a child. The dual
    /// steps are proportional to `dual_weight`, the primal ones inversely, and early estimates grow with it.
    pub fn new(simplex: &mut Simplex, typical_gain: f64, dual_weight: f64) -> Self {
        simplex.synchronize();
        simplex.compute_basic_values();
        let Simplex { scaled, working_set, variables, .. } = &*simplex;
        let (column_count, row_count) = (simplex.column_count(), simplex.basic_variables.len());
        let mut values = Vec::from_iter(variables.iter().map(|variable| variable.value));
        for (&variable, &value) in simplex.basic_variables.iter().zip(&simplex.basic.values) {
            values[variable as usize] =
                value.clamp(variables[variable as usize].lower, variables[variable as usize].upper);
        }
        let price_factor = scaled.objective_scale / typical_gain;
        let get_component = |variable: usize, step_size: f64| Component {
            price: (price_factor * working_set.reduced_costs[working_set.slots[variable] as usize])
                as f32,
            lower: (variables[variable].lower - values[variable]).max(-MAX_CHANGE) as f32,
            upper: (variables[variable].upper - values[variable]).min(MAX_CHANGE) as f32,
            step_size: step_size as f32,
        };
        let get_slack = |variable: usize| {
            (values[variable] - variables[variable].lower)
                .min(variables[variable].upper - values[variable])
        };

        // The expected change of each column, and the length and two norms of each row in those units.
        let mut moving_columns = Vec::new();
        let mut row_sums = vec![(0, 0.0, 0.0); row_count];
        for (slot, column) in working_set.iter().skip(row_count) {
            let unit =
                if scaled.problem.is_integer[column] { scaled.scales[column].recip() } else { 1.0 };
            let cost = price_factor * unit * working_set.reduced_costs[slot].abs();
            if cost <= MAX_COST && variables[column].lower < variables[column].upper {
                let factor = if get_slack(column) > 1e-7 { 1.0 } else { NONBASIC_MOBILITY };
                let mobility = factor * unit / (1.0 + cost / HALVING_COST);
                for (row, value) in scaled.columns.get_vector(column).iter() {
                    let (change, sums) = (mobility * value.abs(), &mut row_sums[row]);
                    *sums = (sums.0 + 1, sums.1 + change, sums.2 + change * change);
                }
                moving_columns.push((0, column, mobility));
            }
        }
        let mut moving_rows = Vec::from_iter((0..row_count).filter(|&row| {
            row_sums[row].0 > 0
                && get_slack(column_count + row) <= MAX_SLACK * row_sums[row].2.sqrt()
        }));
        moving_rows.sort_by_key(|&row| std::cmp::Reverse(row_sums[row].0));
        let mut row_indices = vec![NO_INDEX; row_count];
        (0..).zip(&moving_rows).for_each(|(index, &row)| row_indices[row] = index);
        for (length, column, _) in &mut moving_columns {
            let rows = scaled.columns.get_vector(*column).indices.iter();
            *length = rows.filter(|&&row| row_indices[row as usize] != NO_INDEX).count();
        }
        moving_columns.sort_by_key(|&(length, ..)| std::cmp::Reverse(length));

        // With these diagonal step sizes the matrix has a norm of at most 1 (Pock and Chambolle).
        let dual_mobilities = Vec::from_iter(moving_rows.iter().map(|&row| {
            dual_weight / (row_sums[row].2.sqrt() + 3.0 * get_slack(column_count + row))
        }));
        let mut estimator = Self {
            columns: Vec::new(),
            rows: Vec::from_iter(moving_rows.iter().zip(&dual_mobilities).map(
                |(&row, mobility)| {
                    // The logical of a row is its negated activity.
                    let logical = get_component(column_count + row, mobility / row_sums[row].1);
                    Component {
                        price: -logical.price,
                        lower: -logical.upper,
                        upper: -logical.lower,
                        ..logical
                    }
                },
            )),
            column_entries: SlicedVectors::with_lengths(moving_columns.iter().map(|entry| entry.0)),
            row_entries: SlicedVectors::with_lengths(
                moving_rows.iter().map(|&row| row_sums[row].0),
            ),
            column_indices: vec![NO_INDEX; column_count],
            parent_values: moving_columns.iter().map(|entry| values[entry.1]).collect(),
            typical_gain,
        };
        let mut row_lengths = vec![0; moving_rows.len()];
        for (index, &(_, column, mobility)) in moving_columns.iter().enumerate() {
            let entries = scaled.columns.get_vector(column).iter();
            let entries = entries.map(|(row, value)| (row_indices[row], value));
            let mut price_change = 1e-9;
            for (position, (row, value)) in entries.filter(|entry| entry.0 != NO_INDEX).enumerate()
            {
                estimator.column_entries.set_entry(index, position, (row, value as f32));
                let (row, entry) = (row as usize, (index as u32, value as f32));
                estimator.row_entries.set_entry(row, row_lengths[row], entry);
                row_lengths[row] += 1;
                price_change += value.abs() * dual_mobilities[row];
            }
            estimator.column_indices[column] = index as u32;
            estimator.columns.push(get_component(column, mobility / price_change));
        }
        for components in [&mut estimator.columns, &mut estimator.rows] {
            components.resize(components.len().next_multiple_of(BLOCK_WIDTH), Component::default());
        }
        estimator
    }

    /// Returns the estimated cycles of one iteration for all lanes.
    pub fn estimate_iteration_cycles(&self) -> usize {
        2 * BLOCK_WIDTH * (self.column_entries.entries.len() + self.row_entries.entries.len())
            + 8 * (self.columns.len() + self.rows.len())
    }

    /// Estimates the gain of each of `children`: the parent `simplex` with its bounds intersected with a
    /// list of tightenings.
    pub fn estimate_gains(
        &self,
        simplex: &Simplex,
        children: &[&[Tightening]],
        iteration_count: u64,
    ) -> Vec<f64> {
        assert!(children.len() <= LANE_COUNT, "{} children exceed the batch size", children.len());
        let mut bounds = self.list_lane_bounds(simplex, children);
        let gains = run_iterations(self, &mut bounds, iteration_count);
        let convert_gain = |(gain, tightenings): (f64, &&[Tightening])| {
            let gain = if gain.is_finite() { self.typical_gain * gain.max(0.0) } else { 0.0 };
            gain + tightenings
                .iter()
                .map(|tightening| self.price_omitted_column(simplex, tightening))
                .sum::<f64>()
        };
        gains.into_iter().zip(children).map(convert_gain).collect()
    }

    /// Returns the reduced cost of moving an omitted column into `tightening`. Its rows do not follow.
    fn price_omitted_column(
        &self,
        simplex: &Simplex,
        &Tightening { column, lower, upper }: &Tightening,
    ) -> f64 {
        let cost =
            simplex.working_set.reduced_costs.get(simplex.working_set.slots[column] as usize);
        let Some(cost) = cost.filter(|_| self.column_indices[column] == NO_INDEX) else {
            return 0.0;
        };
        let ((lower, upper), value) =
            (simplex.scaled.scale_bounds(column, lower, upper), simplex.variables[column].value);
        simplex.scaled.objective_scale * (cost * (value.max(lower).min(upper) - value)).abs()
    }

    fn list_lane_bounds(&self, simplex: &Simplex, children: &[&[Tightening]]) -> Vec<LaneBounds> {
        let (mut bounds, mut indices) = (Vec::new(), vec![NO_INDEX; self.columns.len()]);
        for (lane, tightenings) in children.iter().enumerate() {
            for tightening in *tightenings {
                let column = self.column_indices[tightening.column] as usize;
                let Some(component) = self.columns.get(column) else { continue };
                if indices[column] == NO_INDEX {
                    indices[column] = bounds.len() as u32;
                    let [lower, upper, previous_value] = [component.lower, component.upper, 0.0]
                        .map(|value| Lanes([value; LANE_COUNT]));
                    bounds.push(LaneBounds { column, lower, upper, previous_value });
                }
                let (lower, upper) = simplex.scaled.scale_bounds(
                    tightening.column,
                    tightening.lower,
                    tightening.upper,
                );
                let (target, value) =
                    (&mut bounds[indices[column] as usize], self.parent_values[column]);
                target.lower.0[lane] = target.lower.0[lane].max((lower - value) as f32);
                target.upper.0[lane] = target.upper.0[lane].min((upper - value) as f32);
            }
        }
        bounds
    }
}

#[inline(always)]
fn clamp_value(value: f32, lower: f32, upper: f32) -> f32 {
    let value = if value > lower { value } else { lower };
    if value < upper { value } else { upper }
}

impl Component {
    /// Returns the change of a row's dual after a step from `dual` at the change `activity` of the row.
    #[inline(always)]
    fn step_dual(self, dual: f32, activity: f32) -> f32 {
        let [at_upper, at_lower] =
            [self.upper, self.lower].map(|side| dual + self.step_size * (side - activity));
        clamp_value(-self.price, at_lower, at_upper)
    }
}

vectorized! {
    /// Runs reflected steps, with the parent as the anchor of a Halpern iteration. Returns the Lagrangians.
    fn run_iterations(
        estimator: &GainEstimator,
        bounds: &mut [LaneBounds],
        iteration_count: u64,
    ) -> [f64; LANE_COUNT] {
        let GainEstimator { columns, rows, column_entries, row_entries, .. } = estimator;
        // An iterate is `weight` times its reflection, because the anchor is 0.
        let mut reflections = vec![Lanes::default(); columns.len()];
        let mut duals = vec![Lanes::default(); rows.len()];
        let mut weight = 0.0;
        for iteration in 1..=iteration_count {
            bounds.iter_mut().for_each(|bounds| bounds.previous_value = reflections[bounds.column]);
            let blocks = columns.as_chunks::<BLOCK_WIDTH>().0.iter().zip(reflections.as_chunks_mut::<BLOCK_WIDTH>().0);
            for (block, (columns, reflections)) in blocks.enumerate() {
                let products = column_entries.multiply_block(block, &duals);
                for offset in 0..BLOCK_WIDTH {
                    let (column, mut lanes) = (columns[offset], reflections[offset].0);
                    for lane in 0..LANE_COUNT {
                        let value = weight * lanes[lane];
                        let target = value - column.step_size * (column.price - products[offset].0[lane]);
                        lanes[lane] = 2.0 * clamp_value(target, column.lower, column.upper) - value;
                    }
                    reflections[offset].0 = lanes;
                }
            }
            for LaneBounds { column, lower, upper, previous_value } in &*bounds {
                let mut lanes = reflections[*column].0;
                for lane in 0..LANE_COUNT {
                    let value = weight * previous_value.0[lane];
                    lanes[lane] = clamp_value(lanes[lane], 2.0 * lower.0[lane] - value, 2.0 * upper.0[lane] - value);
                }
                reflections[*column].0 = lanes;
            }
            weight = iteration as f32 / (iteration + 1) as f32;
            // The last duals stay unreflected, so that they have the signs that their rows allow.
            let (step_factor, dual_factor) =
                if iteration < iteration_count { (2.0 * weight, weight) } else { (1.0, 0.0) };
            let blocks = rows.as_chunks::<BLOCK_WIDTH>().0.iter().zip(duals.as_chunks_mut::<BLOCK_WIDTH>().0);
            for (block, (rows, duals)) in blocks.enumerate() {
                let activities = row_entries.multiply_block(block, &reflections);
                for offset in 0..BLOCK_WIDTH {
                    let (row, mut lanes) = (rows[offset], duals[offset].0);
                    for lane in 0..LANE_COUNT {
                        let step = row.step_dual(lanes[lane], activities[offset].0[lane]);
                        lanes[lane] = step_factor * step - dual_factor * lanes[lane];
                    }
                    duals[offset].0 = lanes;
                }
            }
        }
        compute_lagrangians(estimator, bounds, (&reflections, weight), &duals)
    }
}

/// Evaluates the Lagrangian at `duals`, after one more primal step from `weight` times `reflections`.
#[inline(always)]
fn compute_lagrangians(
    estimator: &GainEstimator,
    bounds: &[LaneBounds],
    (reflections, weight): (&[Lanes], f32),
    duals: &[Lanes],
) -> [f64; LANE_COUNT] {
    let mut lane_bounds = vec![None; estimator.columns.len()];
    bounds.iter().for_each(|bounds| lane_bounds[bounds.column] = Some(bounds));
    let mut sums = [0.0; LANE_COUNT];
    for (block, columns) in estimator.columns.chunks(BLOCK_WIDTH).enumerate() {
        let products = estimator.column_entries.multiply_block(block, duals);
        for ((index, column), products) in (block * BLOCK_WIDTH..).zip(columns).zip(products) {
            let (lower, upper) = lane_bounds[index]
                .map_or(([column.lower; LANE_COUNT], [column.upper; LANE_COUNT]), |bounds| {
                    (bounds.lower.0, bounds.upper.0)
                });
            for lane in 0..LANE_COUNT {
                let price = column.price - products.0[lane];
                let target = weight * reflections[index].0[lane] - column.step_size * price;
                sums[lane] += f64::from(price * clamp_value(target, lower[lane], upper[lane]));
            }
        }
    }
    for (row, duals) in estimator.rows.iter().zip(duals) {
        let [lower, upper] =
            [row.lower, row.upper].map(|side| if side.abs() < 1e17 { side } else { 0.0 });
        for lane in 0..LANE_COUNT {
            let dual = row.price + duals.0[lane];
            sums[lane] += f64::from(dual * if dual > 0.0 { lower } else { upper });
        }
    }
    sums
}
