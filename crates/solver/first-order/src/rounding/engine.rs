//! Short epochs of Halpern PDHG on a linear program with a penalty `pull * |x - target|` for each
//! column.
//!
//! The penalties change after each epoch, so no epoch converges and nothing is certified. Unlike
//! [`crate::FirstOrderSolver`], the engine therefore keeps all its state in single precision and in
//! the order of the sliced matrices, which makes a restart as cheap as two iterations.

use multiversion::multiversion;
use shunter_model::Problem;

use super::working_set::{MOVEMENT_DECAY, Variables, WorkingSet};
use crate::evaluation::sum_over;
use crate::executor::{Executor, add_partial_sums};
use crate::kernel::{multiply, multiply_absolute};
use crate::preconditioner::{ADAPTATION_RANGE, MOVEMENT_FLOOR};
use crate::sliced_matrix::{
    LANE_COUNT, Lanes, NO_VECTOR, Ordering, PART_SIZE, Packing, SlicedMatrix,
};

/// The share of its own size that a dual may move beyond the radius of its working set.
const RELATIVE_DUAL_RADIUS: f64 = 2.0;

/// The data of 16 columns or rows.
#[derive(Clone, Copy, Debug, Default)]
#[repr(C, align(64))]
pub struct Block {
    pub lower: Lanes,
    pub upper: Lanes,
    step: Lanes,
    /// The end of the last epoch.
    pub anchor: Lanes,
}

/// The objective of 16 columns. The dual of a row ends each epoch within `pull` of `target`.
#[derive(Clone, Copy, Debug, Default)]
#[repr(C, align(64))]
pub struct Costs {
    cost: Lanes,
    pub target: Lanes,
    pub pull: Lanes,
}

/// The columns or the rows.
pub struct Side {
    pub ordering: Ordering,
    pub blocks: Vec<Block>,
    pub costs: Vec<Costs>,
    parts: Vec<SlicedMatrix>,
    /// See [`Executor::map_weighted`].
    work_totals: Vec<usize>,
    pub values: Vec<Lanes>,
    initial_magnitudes: Vec<Lanes>,
    magnitudes: Vec<Lanes>,
    min_norms: Vec<Lanes>,
}

impl Side {
    /// `get_data` returns the bounds, the cost and the pull of a column or row.
    fn new(
        executor: &Executor,
        ordering: Ordering,
        parts: Vec<SlicedMatrix>,
        variables: &Variables,
        get_data: impl Fn(usize) -> [f64; 4] + Sync,
    ) -> Self {
        let count = ordering.blocks.len();
        let mut blocks = vec![Block::default(); count];
        let mut costs = vec![Costs::default(); count];
        let mut values = vec![Lanes::default(); count];
        let [mut initial_magnitudes, mut magnitudes, mut min_norms] =
            [1e-9, 1e-9, 1.0].map(|padding| vec![[padding; LANE_COUNT]; count]);
        let tasks = (ordering
            .blocks
            .chunks(PART_SIZE)
            .zip(blocks.chunks_mut(PART_SIZE))
            .zip(costs.chunks_mut(PART_SIZE)))
        .zip(values.chunks_mut(PART_SIZE).zip(min_norms.chunks_mut(PART_SIZE)))
        .zip(initial_magnitudes.chunks_mut(PART_SIZE).zip(magnitudes.chunks_mut(PART_SIZE)));
        executor.map(
            tasks,
            |((((indices, blocks), costs), (values, min_norms)), (initial, magnitudes))| {
                let indices = indices.as_flattened().iter().enumerate();
                for (position, &index) in indices.filter(|pair| *pair.1 != NO_VECTOR) {
                    let (offset, lane, index) =
                        (position / LANE_COUNT, position % LANE_COUNT, index as usize);
                    let (block, costs, value) =
                        (&mut blocks[offset], &mut costs[offset], variables.points[index].value);
                    [block.lower[lane], block.upper[lane], costs.cost[lane], costs.pull[lane]] =
                        get_data(index).map(|value| value as f32);
                    (block.anchor[lane], costs.target[lane], values[offset][lane]) =
                        (value, value, value);
                    initial[offset][lane] = variables.initial_magnitudes[index] as f32;
                    magnitudes[offset][lane] = variables.magnitudes[index];
                    min_norms[offset][lane] = variables.min_norms[index];
                }
            },
        );
        let mut work_totals = vec![0];
        parts.iter().for_each(|part| {
            work_totals.push(work_totals[work_totals.len() - 1] + part.estimate_work())
        });
        Self {
            ordering,
            blocks,
            costs,
            parts,
            work_totals,
            values,
            initial_magnitudes,
            magnitudes,
            min_norms,
        }
    }

    /// Writes the iterate to `variables`. Those that were left out lose magnitude as in `epoch_count`
    /// epochs without movement.
    pub fn store_variables(
        &self,
        executor: &Executor,
        variables: &mut Variables,
        epoch_count: i32,
    ) {
        let (positions, values) = (&self.ordering.positions, self.values.as_flattened());
        sum_over(executor, &mut variables.points, |index, point| {
            let value = values.get(positions[index] as usize).copied().unwrap_or(point.value);
            point.movement = (value - point.value).abs().max(MOVEMENT_DECAY * point.movement);
            point.value = value;
            []
        });
        let floor = MOVEMENT_FLOOR * MOVEMENT_FLOOR;
        let decay = (floor / (1.0 + floor)).powf(0.25).powi(epoch_count) as f32;
        sum_over(executor, &mut variables.magnitudes, |index, magnitude| {
            let lowest = (variables.initial_magnitudes[index] / ADAPTATION_RANGE) as f32;
            let active = self.magnitudes.as_flattened().get(positions[index] as usize);
            *magnitude = active.copied().unwrap_or((decay * *magnitude).max(lowest));
            []
        });
    }

    /// Returns the block and the lane of the column or row `index`.
    pub fn get_block(&mut self, index: usize) -> (&mut Block, usize) {
        let position = self.ordering.positions[index] as usize;
        (&mut self.blocks[position / LANE_COUNT], position % LANE_COUNT)
    }

    fn compute_steps(&mut self, executor: &Executor, other: &Self, factor: f32) {
        executor.map(self.blocks.chunks_mut(PART_SIZE).enumerate(), |(task, blocks)| {
            let sums = &mut [Lanes::default(); PART_SIZE][..blocks.len()];
            let first_block = task * PART_SIZE;
            multiply_absolute(&self.parts[task], other.magnitudes.as_flattened(), sums);
            for (index, (block, sums)) in (first_block..).zip(blocks.iter_mut().zip(sums)) {
                let (magnitudes, min_norms) = (&self.magnitudes[index], &self.min_norms[index]);
                block.step = std::array::from_fn(|lane| {
                    factor * magnitudes[lane] / clamp(sums[lane], min_norms[lane], f32::MAX)
                });
            }
        });
    }

    /// Adapts the magnitudes to the movement of the epoch, and moves the anchor to its end. Returns
    /// the length of that movement in the norm of the step sizes.
    fn finish_epoch(&mut self, executor: &Executor) -> f64 {
        let tasks = self.blocks.chunks(PART_SIZE).enumerate();
        let [moved, expected] = add_partial_sums(executor.map(tasks, |(task, blocks)| {
            let first_block = task * PART_SIZE;
            let vectors = self.values[first_block..].iter().zip(&self.magnitudes[first_block..]);
            let mut sums = [Lanes::default(); 2];
            for (block, (values, magnitudes)) in blocks.iter().zip(vectors) {
                for lane in 0..LANE_COUNT {
                    let inverse_step = 1.0 / (block.step[lane] + 1e-30);
                    sums[0][lane] += (values[lane] - block.anchor[lane]).powi(2) * inverse_step;
                    sums[1][lane] += magnitudes[lane].powi(2) * inverse_step;
                }
            }
            sums.map(|lanes| f64::from(lanes.iter().sum::<f32>()))
        }));
        let unit = (moved / expected).sqrt() as f32;
        if !unit.is_normal() {
            return 0.0;
        }
        let (range, floor) = (ADAPTATION_RANGE as f32, MOVEMENT_FLOOR as f32);
        let tasks = self.blocks.chunks_mut(PART_SIZE).zip(self.magnitudes.chunks_mut(PART_SIZE));
        executor.map(tasks.enumerate(), |(task, (blocks, magnitudes))| {
            for (index, (block, magnitudes)) in
                (task * PART_SIZE..).zip(blocks.iter_mut().zip(magnitudes))
            {
                let (values, initial) = (self.values[index], self.initial_magnitudes[index]);
                *magnitudes = std::array::from_fn(|lane| {
                    let ratio = (values[lane] - block.anchor[lane]) / (unit * magnitudes[lane]);
                    let factor = (ratio * ratio + floor * floor) / (1.0 + floor * floor);
                    let magnitude = magnitudes[lane] * factor.sqrt().sqrt();
                    clamp(magnitude, initial[lane] / range, initial[lane] * range)
                });
                block.anchor = values;
            }
        });
        moved.sqrt()
    }
}

#[inline(always)]
fn clamp(value: f32, lower: f32, upper: f32) -> f32 {
    let value = if value > lower { value } else { lower };
    if value < upper { value } else { upper }
}

/// Takes one step, and replaces `products` with the reflected point. Without a Halpern `weight`, the
/// iterate becomes the end of the step, which lies exactly on the targets and bounds that it reached.
#[multiversion(targets("x86_64+avx512f", "x86_64+avx2"))]
fn update_values<const IS_ROW: bool>(
    (blocks, costs): (&[Block], &[Costs]),
    values: &mut [Lanes],
    products: &mut [Lanes],
    weight: Option<f32>,
) {
    for (((block, costs), values), products) in blocks.iter().zip(costs).zip(values).zip(products) {
        let ends: Lanes = std::array::from_fn(|lane| {
            let (value, product, step) = (values[lane], products[lane], block.step[lane]);
            let (lower, upper) = (block.lower[lane], block.upper[lane]);
            if IS_ROW {
                return clamp(
                    0.0,
                    value + step * (lower - product),
                    value + step * (upper - product),
                );
            }
            let (value, pull) =
                (value - step * (costs.cost[lane] - product), step * costs.pull[lane]);
            clamp(clamp(costs.target[lane], value - pull, value + pull), lower, upper)
        });
        let reflected: Lanes = std::array::from_fn(|lane| 2.0 * ends[lane] - values[lane]);
        *values = match weight {
            Some(weight) => std::array::from_fn(|lane| {
                block.anchor[lane] + weight * (reflected[lane] - block.anchor[lane])
            }),
            None => ends,
        };
        *products = reflected;
    }
}

fn limit_duals(duals: &mut [Lanes], limits: &[Costs]) {
    for (duals, Costs { target, pull, .. }) in duals.iter_mut().zip(limits) {
        *duals = std::array::from_fn(|lane| {
            clamp(duals[lane], target[lane] - pull[lane], target[lane] + pull[lane])
        });
    }
}

/// Has no branch for each index, because the flags are unpredictable.
fn list_active_indices(indices: impl Iterator<Item = u32>, is_active: &[bool]) -> Vec<u32> {
    let (mut list, mut count) = (vec![0; is_active.len() + 1], 0);
    for index in indices {
        list[count] = index;
        count += usize::from(is_active[index as usize]);
    }
    list.truncate(count);
    list
}

/// A row whose activity may pass its side by `size` in the direction of `sign`, at `price` a unit.
pub struct ElasticRow {
    pub position: usize,
    pub sign: f32,
    pub size: f32,
    pub price: f32,
}

impl ElasticRow {
    /// Turns the step from `previous` that [`update_values`] took into that of the elastic row.
    fn correct_dual(&self, rows: &mut Side, previous: f32, weight: Option<f32>) {
        let (block, lane) = (&rows.blocks[self.position / LANE_COUNT], self.position % LANE_COUNT);
        let (dual, anchor) =
            (&mut rows.values.as_flattened_mut()[self.position], block.anchor[lane]);
        let end =
            weight.map_or(*dual, |weight| 0.5 * ((*dual - anchor) / weight + anchor + previous));
        let excess = clamp(-self.sign * end - self.price, 0.0, block.step[lane] * self.size);
        *dual += self.sign * excess * weight.map_or(1.0, |weight| 2.0 * weight);
    }
}

pub struct Engine {
    pub elastic_rows: Vec<ElasticRow>,
    pub columns: Side,
    pub rows: Side,
    reflected_columns: Vec<Lanes>,
    pub primal_weight: f64,
}

impl Engine {
    /// The duals may move by `dual_radius` times their initial magnitude.
    pub fn new(
        executor: &Executor,
        problem: &Problem,
        set: &WorkingSet,
        primal_weight: f64,
        dual_radius: f64,
    ) -> Self {
        let WorkingSet { columns, rows, constants, .. } = set;
        let (column_order, row_order) = executor.join(
            || list_active_indices(0..problem.column_count() as u32, &columns.is_active),
            || list_active_indices(set.row_order.iter().copied(), &rows.is_active),
        );
        let column_packing = Packing::new(row_order.len());
        let row_packing = Packing::new(column_order.len());
        let flags = (&columns.is_active[..], &rows.is_active[..]);
        let column_ordering =
            Ordering::new(executor, &problem.columns, column_packing, &column_order, flags);
        let row_ordering =
            Ordering::new(executor, &problem.rows, row_packing, &row_order, (flags.1, flags.0));
        let build_parts = |matrix, packing, ordering, source_ordering| {
            SlicedMatrix::build_parts(executor, matrix, packing, ordering, source_ordering)
        };
        let column_parts =
            build_parts(&problem.columns, column_packing, &column_ordering, &row_ordering);
        let row_parts = build_parts(&problem.rows, row_packing, &row_ordering, &column_ordering);
        Self {
            elastic_rows: Vec::new(),
            reflected_columns: vec![Lanes::default(); column_ordering.blocks.len()],
            columns: Side::new(executor, column_ordering, column_parts, columns, |j| {
                [problem.column_lower[j], problem.column_upper[j], problem.objective[j], 0.0]
            }),
            rows: Side::new(executor, row_ordering, row_parts, rows, |row| {
                let radius = dual_radius * rows.initial_magnitudes[row]
                    + RELATIVE_DUAL_RADIUS * f64::from(rows.points[row].value.abs());
                let constant = constants[row];
                [problem.row_lower[row] - constant, problem.row_upper[row] - constant, 0.0, radius]
            }),
            primal_weight,
        }
    }

    /// `weight_damping` is the exponent of the correction of the primal weight.
    pub fn run_epoch(&mut self, executor: &Executor, iteration_count: usize, weight_damping: f64) {
        let primal_weight = self.primal_weight as f32;
        self.columns.compute_steps(executor, &self.rows, 0.999 / primal_weight);
        self.rows.compute_steps(executor, &self.columns, 0.999 * primal_weight);
        for iteration in 1..iteration_count {
            self.iterate(executor, Some(iteration as f32 / (iteration + 1) as f32));
        }
        self.iterate(executor, None);
        let imbalance = self.rows.finish_epoch(executor) / self.columns.finish_epoch(executor);
        if imbalance.is_normal() {
            self.primal_weight *= imbalance.clamp(0.1, 10.0).powf(weight_damping);
        }
    }

    fn iterate(&mut self, executor: &Executor, weight: Option<f32>) {
        let (columns, rows) = (&mut self.columns, &mut self.rows);
        let tasks =
            columns.values.chunks_mut(PART_SIZE).zip(self.reflected_columns.chunks_mut(PART_SIZE));
        executor.map_weighted(
            tasks.enumerate(),
            &columns.work_totals,
            |(task, (values, reflected))| {
                multiply(&columns.parts[task], rows.values.as_flattened(), reflected);
                update_values::<false>(
                    (&columns.blocks[task * PART_SIZE..], &columns.costs[task * PART_SIZE..]),
                    values,
                    reflected,
                    weight,
                );
            },
        );
        let reflected = self.reflected_columns.as_flattened();
        let get_dual = |row: &ElasticRow| rows.values.as_flattened()[row.position];
        let previous_duals: Vec<_> = self.elastic_rows.iter().map(get_dual).collect();
        executor.map_weighted(
            rows.values.chunks_mut(PART_SIZE).enumerate(),
            &rows.work_totals,
            |(task, values)| {
                let products = &mut [Lanes::default(); PART_SIZE][..values.len()];
                multiply(&rows.parts[task], reflected, products);
                let costs = &rows.costs[task * PART_SIZE..];
                update_values::<true>(
                    (&rows.blocks[task * PART_SIZE..], costs),
                    values,
                    products,
                    weight,
                );
                if weight.is_none() {
                    limit_duals(values, costs);
                }
            },
        );
        for (row, previous) in self.elastic_rows.iter().zip(previous_duals) {
            row.correct_dual(rows, previous, weight);
        }
    }
}
