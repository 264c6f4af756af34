//! The PDHG iteration, in single precision relative to the anchor of the current restart.
//!
//! The anchor, its reduced costs and its row activities are computed in double precision and folded
//! into the data here. Rounding errors are then relative to the distance from the anchor, and each
//! restart acts as a step of iterative refinement.

use multiversion::multiversion;
use shunter_model::Problem;

use crate::evaluation::{Point, TASK_SIZE};
use crate::executor::{Executor, add_partial_sums};
use crate::kernel::multiply;
use crate::locality::Locality;
use crate::preconditioner::Preconditioner;
use crate::sliced_matrix::{
    LANE_COUNT, Lanes, NO_VECTOR, Ordering, PART_SIZE, Packing, SlicedMatrix,
};
use crate::working_set::WorkingSet;

/// The step size under the preconditioner, which bounds the matrix norm by 1.
const STEP_SIZE: f64 = 0.999;

const ZEROS: Lanes = [0.0; LANE_COUNT];

/// The data of 16 columns or rows, relative to the anchor.
#[derive(Clone, Copy, Debug, Default)]
#[repr(align(64))]
struct Block {
    lower: Lanes,
    upper: Lanes,
    step: Lanes,
    /// The reduced cost of a column at the anchor, or the negated dual of a row.
    offset: Lanes,
}

/// The columns or the rows.
#[derive(Clone, Debug, Default)]
struct Side {
    ordering: Ordering,
    parts: Vec<SlicedMatrix>,
    /// The work of the parts before each one, and then of all.
    work_totals: Vec<usize>,
    blocks: Vec<Block>,
    /// The Halpern iterate.
    values: Vec<Lanes>,
    /// The PDHG step from the last iterate that was measured, and its end point.
    changes: Vec<Lanes>,
    candidates: Vec<Lanes>,
}

impl Side {
    fn new(ordering: Ordering, parts: Vec<SlicedMatrix>) -> Self {
        let zeros = vec![ZEROS; ordering.blocks.len()];
        let blocks = vec![Block::default(); zeros.len()];
        let mut work_totals = vec![0];
        for (index, part) in parts.iter().enumerate() {
            work_totals.push(work_totals[index] + part.estimate_work());
        }
        Self {
            ordering,
            work_totals,
            parts,
            blocks,
            values: zeros.clone(),
            changes: zeros.clone(),
            candidates: zeros,
        }
    }

    /// Sets the data of each vector to `get_data(index) = [lower, upper, step, offset]`.
    fn load(&mut self, executor: &Executor, get_data: impl Fn(usize) -> [f64; 4] + Sync) {
        let tasks = self.blocks.chunks_mut(PART_SIZE).zip(self.ordering.blocks.chunks(PART_SIZE));
        let iterates = self.values.chunks_mut(PART_SIZE).zip(self.candidates.chunks_mut(PART_SIZE));
        executor.map(tasks.zip(iterates), |((blocks, indices), (values, candidates))| {
            values.fill(ZEROS);
            candidates.fill(ZEROS);
            for (block, indices) in blocks.iter_mut().zip(indices) {
                for (lane, &index) in
                    indices.iter().enumerate().filter(|entry| *entry.1 != NO_VECTOR)
                {
                    [block.lower[lane], block.upper[lane], block.step[lane], block.offset[lane]] =
                        get_data(index as usize).map(|value| value as f32);
                }
            }
        });
    }

    fn get_candidate(&self, index: usize) -> f64 {
        let candidate = self.candidates.as_flattened().get(self.ordering.positions[index] as usize);
        f64::from(*candidate.unwrap_or(&0.0))
    }
}

#[inline(always)]
fn clamp(value: f32, lower: f32, upper: f32) -> f32 {
    let value = if value > lower { value } else { lower };
    if value < upper { value } else { upper }
}

/// Returns the end of the PDHG step of one column. `product` is its entry of `A^T y`.
#[inline(always)]
fn step_column(block: &Block, lane: usize, value: f32, product: f32) -> f32 {
    clamp(
        value - block.step[lane] * (block.offset[lane] - product),
        block.lower[lane],
        block.upper[lane],
    )
}

/// Returns the end of the PDHG step of one row. `product` is its activity at the reflected point.
#[inline(always)]
fn step_row(block: &Block, lane: usize, value: f32, product: f32) -> f32 {
    let [lower, upper] = [block.lower[lane], block.upper[lane]];
    let step = block.step[lane];
    clamp(block.offset[lane], value + step * (lower - product), value + step * (upper - product))
}

/// Replaces `products` with the reflected point, and moves `values` to `weight` times it.
#[multiversion(targets("x86_64+avx512f", "x86_64+avx2"))]
fn update_values<const IS_ROW: bool>(
    blocks: &[Block],
    values: &mut [Lanes],
    products: &mut [Lanes],
    weight: f32,
) {
    for ((block, values), products) in blocks.iter().zip(values).zip(products) {
        let (mut reflected, mut averaged) = (*products, *values);
        for lane in 0..LANE_COUNT {
            let step = if IS_ROW { step_row } else { step_column };
            reflected[lane] =
                2.0 * step(block, lane, averaged[lane], reflected[lane]) - averaged[lane];
            averaged[lane] = weight * reflected[lane];
        }
        (*products, *values) = (reflected, averaged);
    }
}

/// The size of one PDHG step, and the distance of its end from the anchor, in the norms that the
/// step sizes define.
#[derive(Clone, Copy, Debug)]
pub struct StepMeasures {
    pub fixed_point_error: f64,
    pub primal_distance: f64,
    pub dual_distance: f64,
}

#[derive(Clone, Debug, Default)]
pub struct Iteration {
    columns: Side,
    rows: Side,
    reflected_columns: Vec<Lanes>,
    /// Iterations since the anchor was set.
    pub epoch_length: u64,
}

impl Iteration {
    /// The columns and rows outside `set` keep their values at the anchor.
    pub fn new(
        executor: &Executor,
        problem: &Problem,
        locality: &Locality,
        set: &WorkingSet,
    ) -> Self {
        let select_vectors = |order: &[u32], flags: &[bool]| -> Vec<u32> {
            let select_chunk = |chunk: &[u32]| {
                Vec::from_iter(chunk.iter().copied().filter(|&vector| flags[vector as usize]))
            };
            executor.map(order.chunks(TASK_SIZE), select_chunk).concat()
        };
        let columns = select_vectors(&locality.columns, &set.columns);
        let rows = select_vectors(&locality.rows, &set.rows);
        let (column_packing, row_packing) = (Packing::new(rows.len()), Packing::new(columns.len()));
        let column_ordering = Ordering::new(
            executor,
            &problem.columns,
            column_packing,
            &columns,
            (&set.columns, &set.rows),
        );
        let row_ordering =
            Ordering::new(executor, &problem.rows, row_packing, &rows, (&set.rows, &set.columns));
        let columns = SlicedMatrix::build_parts(
            executor,
            &problem.columns,
            column_packing,
            &column_ordering,
            &row_ordering,
        );
        let rows = SlicedMatrix::build_parts(
            executor,
            &problem.rows,
            row_packing,
            &row_ordering,
            &column_ordering,
        );
        Self {
            reflected_columns: vec![ZEROS; column_ordering.blocks.len()],
            columns: Side::new(column_ordering, columns),
            rows: Side::new(row_ordering, rows),
            epoch_length: 0,
        }
    }

    /// Restarts from `anchor`, which has been evaluated under the column bounds `lower..=upper`.
    pub fn set_anchor(
        &mut self,
        executor: &Executor,
        problem: &Problem,
        (lower, upper): (&[f64], &[f64]),
        anchor: &Point,
        preconditioner: &Preconditioner,
        primal_weight: f64,
    ) {
        self.columns.load(executor, |column| {
            let (value, step) = (
                anchor.primal[column],
                STEP_SIZE / primal_weight * preconditioner.columns.steps[column],
            );
            [lower[column] - value, upper[column] - value, step, anchor.reduced_costs[column]]
        });
        self.rows.load(executor, |row| {
            let (activity, step) = (
                anchor.activities[row],
                STEP_SIZE * primal_weight * preconditioner.rows.steps[row],
            );
            [
                problem.row_lower[row] - activity,
                problem.row_upper[row] - activity,
                step,
                -anchor.duals[row],
            ]
        });
        self.epoch_length = 0;
    }

    /// Returns the end of the last measured step, relative to the anchor.
    pub fn get_primal_candidate(&self, column: usize) -> f64 {
        self.columns.get_candidate(column)
    }

    pub fn get_dual_candidate(&self, row: usize) -> f64 {
        self.rows.get_candidate(row)
    }

    fn advance_weight(&mut self) -> f32 {
        self.epoch_length += 1;
        (self.epoch_length as f64 / (self.epoch_length + 1) as f64) as f32
    }

    pub fn iterate(&mut self, executor: &Executor) {
        let weight = self.advance_weight();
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
        let tasks = rows.values.chunks_mut(PART_SIZE).enumerate();
        executor.map_weighted(tasks, &rows.work_totals, |(task, values)| {
            let products = &mut [ZEROS; PART_SIZE][..values.len()];
            multiply(&rows.parts[task], self.reflected_columns.as_flattened(), products);
            update_values::<true>(&rows.blocks[task * PART_SIZE..], values, products, weight);
        });
    }

    /// Measures the PDHG step from the current iterate and stores its end, without taking it.
    pub fn measure_step(&mut self, executor: &Executor) -> StepMeasures {
        let duals = self.rows.values.as_flattened();
        let [primal_change, primal_distance, _] =
            self.columns.measure_step(executor, duals, None, step_column);
        let Side { candidates, changes, .. } = &self.columns;
        executor.map(self.reflected_columns.chunks_mut(PART_SIZE).enumerate(), |(task, blocks)| {
            for (index, reflected) in (task * PART_SIZE..).zip(blocks) {
                *reflected =
                    std::array::from_fn(|lane| candidates[index][lane] + changes[index][lane]);
            }
        });
        let (reflected, changes) =
            (self.reflected_columns.as_flattened(), self.columns.changes.as_flattened());
        let [dual_change, dual_distance, interaction] =
            self.rows.measure_step(executor, reflected, Some(changes), step_row);
        StepMeasures {
            fixed_point_error: (primal_change + dual_change + 2.0 * interaction).max(0.0).sqrt(),
            primal_distance: primal_distance.sqrt(),
            dual_distance: dual_distance.sqrt(),
        }
    }
}

impl Side {
    /// Returns the squared norms of the change and of the candidate, and the product of the change
    /// with the matrix and `other_changes`.
    fn measure_step(
        &mut self,
        executor: &Executor,
        source: &[f32],
        other_changes: Option<&[f32]>,
        step: impl Fn(&Block, usize, f32, f32) -> f32 + Sync,
    ) -> [f64; 3] {
        let tasks = self.candidates.chunks_mut(PART_SIZE).zip(self.changes.chunks_mut(PART_SIZE));
        add_partial_sums(executor.map(tasks.enumerate(), |(task, (candidates, changes))| {
            let first_block = task * PART_SIZE;
            let interactions = &mut [ZEROS; PART_SIZE][..changes.len()];
            multiply(&self.parts[task], source, candidates);
            other_changes.inspect(|source| multiply(&self.parts[task], source, interactions));
            let mut sums = [[0.0; LANE_COUNT]; 3];
            for (index, (candidates, changes)) in candidates.iter_mut().zip(changes).enumerate() {
                let (block, values) =
                    (&self.blocks[first_block + index], &self.values[first_block + index]);
                for lane in 0..LANE_COUNT {
                    candidates[lane] = step(block, lane, values[lane], candidates[lane]);
                    changes[lane] = candidates[lane] - values[lane];
                    let inverse_step = 1.0 / (f64::from(block.step[lane]) + 1e-300);
                    sums[0][lane] += f64::from(changes[lane]).powi(2) * inverse_step;
                    sums[1][lane] += f64::from(candidates[lane]).powi(2) * inverse_step;
                    sums[2][lane] +=
                        f64::from(changes[lane]) * f64::from(interactions[index][lane]);
                }
            }
            sums.map(|lanes| lanes.iter().sum())
        }))
    }
}
