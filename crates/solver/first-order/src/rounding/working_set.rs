//! The iterate of the whole relaxation, and the part of it on which the next epochs work.
//!
//! A column that rests on a bound or a target with a margin in its reduced cost does not move, and neither
//! does the dual of a slack row. Leaving those out changes the iterates little, and most of the matrix
//! consists of them. A margin has to exceed what the recent movement of the other side could take from it.

use shunter_model::{Problem, SparseMatrix};

use super::penalty::Penalty;
use crate::{
    evaluation::{fill_values, sum_over},
    executor::Executor,
    preconditioner::ADAPTATION_RANGE,
};

/// The weight of the previous movement in the estimate of the next one.
pub const MOVEMENT_DECAY: f32 = 0.5;
/// A column or row is left out if its margin exceeds these multiples of the expected change. At 1, dives
/// end with a gap that is 5 to 10% larger.
const COLUMN_MARGIN_FACTOR: f32 = 3.0;
const ROW_MARGIN_FACTOR: f32 = 2.0;
/// In typical costs.
const MIN_COLUMN_MARGIN: f64 = 0.04;
/// Of an active column, in its initial magnitudes.
const MIN_MOVEMENT: f32 = 0.02;
/// In typical changes of the row's activity.
const FEASIBILITY_TOLERANCE: f64 = 1e-5;
/// For a selection and the engine that is built on it.
const ENTRY_NANOSECONDS: usize = 10;
const TASK_SIZE: usize = 1024;

/// The value of a column, or the dual of a row.
#[derive(Clone, Copy, Debug, Default)]
pub struct Variable {
    pub value: f32,
    /// An estimate of its change until the next selection. It is 0 for a column that is left out.
    pub movement: f32,
}

/// The columns or the rows.
#[derive(Default)]
pub struct Variables {
    pub points: Vec<Variable>,
    /// See [`crate::preconditioner`].
    pub magnitudes: Vec<f32>,
    pub initial_magnitudes: Vec<f64>,
    /// The sum of the absolute entries times the lowest magnitudes of the other side. It limits the step of
    /// a vector whose entries are left out.
    pub min_norms: Vec<f32>,
    pub is_active: Vec<bool>,
}

impl Variables {
    /// `other_magnitudes` belong to the indices of `matrix`.
    fn new(
        executor: &Executor,
        matrix: &SparseMatrix,
        values: &[f64],
        (magnitudes, other_magnitudes): (&[f64], &[f64]),
    ) -> Self {
        let mut min_norms = vec![0.0; values.len()];
        fill_values(executor, &mut min_norms, |index| {
            let entries = matrix.get_vector(index).iter();
            let terms = entries.map(|(other, value)| value.abs() * other_magnitudes[other]);
            (terms.sum::<f64>() / ADAPTATION_RANGE + 1e-9) as f32
        });
        Self {
            points: values
                .iter()
                .map(|&value| Variable { value: value as f32, movement: 0.0 })
                .collect(),
            magnitudes: magnitudes.iter().map(|&magnitude| magnitude as f32).collect(),
            initial_magnitudes: magnitudes.to_vec(),
            min_norms,
            is_active: vec![true; values.len()],
        }
    }
}

#[derive(Default)]
pub struct WorkingSet {
    pub columns: Variables,
    pub rows: Variables,
    /// By row, the activity of the columns that are left out.
    pub constants: Vec<f64>,
    /// All rows, each beside its middle column. Presolve has put neighbouring columns together.
    pub row_order: Vec<u32>,
}

/// What decides whether a column rests.
pub struct Pulls<'a> {
    pub penalties: &'a [Penalty],
    pub level: f32,
    pub cost_scale: f64,
}

impl WorkingSet {
    /// All columns and rows are active. `magnitudes` has those of the columns and those of the rows.
    pub fn new(
        executor: &Executor,
        problem: &Problem,
        (values, duals): (&[f64], &[f64]),
        (columns, rows): (&[f64], &[f64]),
    ) -> Self {
        let mut keys = vec![0; problem.row_count()];
        fill_values(executor, &mut keys, |row| {
            let columns = problem.get_row(row).indices;
            u64::from(columns.get(columns.len() / 2).copied().unwrap_or(0)) << 32 | row as u64
        });
        keys.sort_unstable();
        Self {
            columns: Variables::new(executor, &problem.columns, values, (columns, rows)),
            rows: Variables::new(executor, &problem.rows, duals, (rows, columns)),
            constants: vec![0.0; duals.len()],
            row_order: keys.into_iter().map(|key| key as u32).collect(),
        }
    }

    pub fn select_columns(&mut self, executor: &Executor, problem: &Problem, pulls: Pulls) {
        shunter_clock::count_work(ENTRY_NANOSECONDS * problem.nonzero_count());
        let (duals, magnitudes) = (&self.rows.points, &self.columns.initial_magnitudes);
        let floor = (MIN_COLUMN_MARGIN * pulls.cost_scale) as f32;
        let factor = COLUMN_MARGIN_FACTOR;
        sum_over(executor, &mut self.columns.points, |column, point| {
            let (mut reduced_cost, mut variance) = (problem.objective[column] as f32, 0.0);
            for (row, value) in problem.get_column(column).iter() {
                reduced_cost -= value as f32 * duals[row].value;
                variance += (value as f32 * duals[row].movement).powi(2);
            }
            let (penalty, magnitude) = (&pulls.penalties[column], magnitudes[column] as f32);
            let distance = penalty.measure_distance(point.value);
            let pull = if distance == 0.0 { penalty.get_resting_pull(pulls.level) } else { 0.0 };
            let threshold = factor * variance.sqrt() + floor / magnitude - pull;
            let is_active = distance > 0.0
                || (point.value < problem.column_upper[column] as f32 && reduced_cost < threshold)
                || (point.value > problem.column_lower[column] as f32 && -reduced_cost < threshold);
            point.movement = match is_active {
                true => point
                    .movement
                    .max(distance)
                    .max(MIN_MOVEMENT * magnitude)
                    .max(f32::MIN_POSITIVE),
                false => 0.0,
            };
            []
        });
        let points = &self.columns.points;
        fill_values(executor, &mut self.columns.is_active, |column| points[column].movement > 0.0);
    }

    /// Follows [`Self::select_columns`].
    pub fn select_rows(&mut self, executor: &Executor, problem: &Problem) {
        let (columns, rows) = (&self.columns, &mut self.rows);
        let factor = ROW_MARGIN_FACTOR;
        let tasks = self.constants.chunks_mut(TASK_SIZE).zip(rows.is_active.chunks_mut(TASK_SIZE));
        executor.map(tasks.enumerate(), |(task, (constants, flags))| {
            for ((row, constant), is_active) in (task * TASK_SIZE..).zip(constants).zip(flags) {
                let (mut activity, mut variance, mut fixed_activity) = (0.0, 0.0, 0.0);
                for (column, value) in problem.get_row(row).iter() {
                    let point = columns.points[column];
                    let term = value * f64::from(point.value);
                    activity += term;
                    fixed_activity +=
                        std::hint::select_unpredictable(point.movement == 0.0, term, 0.0);
                    variance += (value as f32 * point.movement).powi(2);
                }
                let slacks = [activity - problem.row_lower[row], problem.row_upper[row] - activity];
                let (dual, slack) = (rows.points[row].value, slacks[0].min(slacks[1]));
                let tolerance = FEASIBILITY_TOLERANCE / rows.initial_magnitudes[row];
                *constant = fixed_activity;
                *is_active = match variance > 0.0 {
                    true => dual != 0.0 || slack < f64::from(factor * variance.sqrt()),
                    false => {
                        slack < -tolerance
                            || (dual != 0.0 && slacks[usize::from(dual < 0.0)] > tolerance)
                    }
                };
            }
        });
    }
}
