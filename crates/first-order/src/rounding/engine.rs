//! Short epochs of Halpern PDHG on a linear program with a penalty `pull * |x - target|` for each
//! column.
//!
//! The penalties change after each epoch, so no epoch converges and nothing is certified. Unlike
//! [`crate::FirstOrderSolver`], the engine therefore keeps all its state in single precision and in
//! the order of the sliced matrices, which makes a restart as cheap as two iterations.

use multiversion::multiversion;
use shunter_model::{Problem, SparseMatrix};

use crate::executor::{Executor, add_partial_sums};
use crate::kernel::multiply;
use crate::preconditioner::{ADAPTATION_RANGE, MOVEMENT_FLOOR};
use crate::sliced_matrix::{
    LANE_COUNT, Lanes, NO_VECTOR, Ordering, PART_SIZE, Packing, SlicedMatrix,
};

/// The share of its own size that a dual may move beyond the radius of its phase.
const RELATIVE_DUAL_RADIUS: f64 = 2.0;

/// The iterate of one column or row, with the state of its step size.
#[derive(Clone, Copy, Debug)]
pub struct Variable {
    pub value: f32,
    /// See [`crate::preconditioner`].
    pub initial_magnitude: f32,
    pub magnitude: f32,
}

/// The data of 16 columns or rows. The dual of a row stays within `pull` of `target`.
#[derive(Clone, Copy, Debug, Default)]
#[repr(C, align(64))]
pub struct Block {
    pub lower: Lanes,
    pub upper: Lanes,
    step: Lanes,
    /// The end of the last epoch.
    pub anchor: Lanes,
    cost: Lanes,
    pub target: Lanes,
    pub pull: Lanes,
}

/// The columns or the rows.
pub struct Side {
    pub ordering: Ordering,
    pub blocks: Vec<Block>,
    parts: Vec<SlicedMatrix>,
    /// The same matrix with the absolute values of its entries.
    absolute_parts: Vec<SlicedMatrix>,
    /// See [`Executor::map_weighted`].
    work_totals: Vec<usize>,
    pub values: Vec<Lanes>,
    initial_magnitudes: Vec<Lanes>,
    magnitudes: Vec<Lanes>,
}

impl Side {
    fn new(
        ordering: Ordering,
        [parts, absolute_parts]: [Vec<SlicedMatrix>; 2],
        variables: &[Variable],
        get_data: impl Fn(usize) -> [f64; 4],
    ) -> Self {
        let gather = |get_value: &dyn Fn(usize) -> f32, padding: f32| -> Vec<Lanes> {
            let get_lane = |index| if index == NO_VECTOR { padding } else { get_value(index as _) };
            ordering.blocks.iter().map(|indices| indices.map(get_lane)).collect()
        };
        let values = gather(&|index| variables[index].value, 0.0);
        let mut blocks: Vec<_> = values
            .iter()
            .map(|&anchor| Block { anchor, target: anchor, ..Block::default() })
            .collect();
        for (index, &position) in ordering.positions.iter().enumerate() {
            let (block, lane) =
                (&mut blocks[position as usize / LANE_COUNT], position as usize % LANE_COUNT);
            [block.lower[lane], block.upper[lane], block.cost[lane], block.pull[lane]] =
                get_data(index).map(|value| value as f32);
        }
        let initial_magnitudes = gather(&|index| variables[index].initial_magnitude, 1e-9);
        let magnitudes = gather(&|index| variables[index].magnitude, 1e-9);
        let mut work_totals = vec![0];
        parts.iter().for_each(|part| {
            work_totals.push(work_totals[work_totals.len() - 1] + part.estimate_work())
        });
        Self {
            ordering,
            blocks,
            parts,
            absolute_parts,
            work_totals,
            values,
            initial_magnitudes,
            magnitudes,
        }
    }

    pub fn get_variable(&self, index: usize) -> Variable {
        let position = self.ordering.positions[index] as usize;
        Variable {
            value: self.values.as_flattened()[position],
            initial_magnitude: self.initial_magnitudes.as_flattened()[position],
            magnitude: self.magnitudes.as_flattened()[position],
        }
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
            multiply(&self.absolute_parts[task], other.magnitudes.as_flattened(), sums);
            let magnitudes = &self.magnitudes[first_block..];
            for ((block, sums), magnitudes) in blocks.iter_mut().zip(sums).zip(magnitudes) {
                block.step =
                    std::array::from_fn(|lane| factor * magnitudes[lane] / (sums[lane] + 1e-9));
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
    blocks: &[Block],
    values: &mut [Lanes],
    products: &mut [Lanes],
    weight: Option<f32>,
) {
    for ((block, values), products) in blocks.iter().zip(values).zip(products) {
        let ends: Lanes = std::array::from_fn(|lane| {
            let (value, product, step) = (values[lane], products[lane], block.step[lane]);
            let (lower, upper) = (block.lower[lane], block.upper[lane]);
            if IS_ROW {
                let dual =
                    clamp(0.0, value + step * (lower - product), value + step * (upper - product));
                let (center, radius) = (block.target[lane], block.pull[lane]);
                return clamp(dual, center - radius, center + radius);
            }
            let (value, pull) =
                (value - step * (block.cost[lane] - product), step * block.pull[lane]);
            clamp(clamp(block.target[lane], value - pull, value + pull), lower, upper)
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
    /// The duals may move by `dual_radius` over the largest coefficient of their row.
    pub fn new(
        executor: &Executor,
        problem: &Problem,
        (columns, rows): (&[Variable], &[Variable]),
        primal_weight: f64,
        dual_radius: f64,
    ) -> Self {
        let column_packing = Packing::new(problem.row_count());
        let row_packing = Packing::new(problem.column_count());
        // Presolve has put neighbouring columns together. A row goes beside its middle column.
        let column_order: Vec<u32> = (0..problem.column_count() as u32).collect();
        let mut row_order: Vec<u32> = (0..problem.row_count() as u32).collect();
        row_order.sort_by_cached_key(|&row| {
            let columns = problem.get_row(row as usize).indices;
            columns.get(columns.len() / 2).copied()
        });
        let is_used = vec![true; problem.column_count().max(problem.row_count())];
        let create_ordering = |matrix, packing, order| {
            Ordering::new(executor, matrix, packing, order, (&is_used, &is_used))
        };
        let column_ordering = create_ordering(&problem.columns, column_packing, &column_order);
        let row_ordering = create_ordering(&problem.rows, row_packing, &row_order);
        let build_parts = |matrix: &SparseMatrix, packing, ordering, source_ordering| {
            let values = matrix.values.iter().map(|value| value.abs()).collect();
            [matrix, &SparseMatrix { values, ..matrix.clone() }].map(|matrix| {
                SlicedMatrix::build_parts(executor, matrix, packing, ordering, source_ordering)
            })
        };
        let column_matrices =
            build_parts(&problem.columns, column_packing, &column_ordering, &row_ordering);
        let row_matrices = build_parts(&problem.rows, row_packing, &row_ordering, &column_ordering);
        Self {
            elastic_rows: Vec::new(),
            reflected_columns: vec![Lanes::default(); column_ordering.blocks.len()],
            columns: Side::new(column_ordering, column_matrices, columns, |j| {
                [problem.column_lower[j], problem.column_upper[j], problem.objective[j], 0.0]
            }),
            rows: Side::new(row_ordering, row_matrices, rows, |row| {
                let values = problem.get_row(row).values.iter();
                let largest = values.fold(0.0, |largest, value| value.abs().max(largest));
                [
                    problem.row_lower[row],
                    problem.row_upper[row],
                    0.0,
                    dual_radius / largest + RELATIVE_DUAL_RADIUS * f64::from(rows[row].value.abs()),
                ]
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
                    &columns.blocks[task * PART_SIZE..],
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
                update_values::<true>(&rows.blocks[task * PART_SIZE..], values, products, weight);
            },
        );
        for (row, previous) in self.elastic_rows.iter().zip(previous_duals) {
            row.correct_dual(rows, previous, weight);
        }
    }
}
