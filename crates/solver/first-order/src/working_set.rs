//! The columns and rows that the iterations work on.
//!
//! A column at a bound with a clear reduced cost, or a slack row without a dual, would not move, so the
//! iterations leave it out. Evaluation and certification always use the whole problem, and a vector
//! returns when an evaluation finds it violated.

use shunter_model::Problem;

use crate::evaluation::{Point, fill_values, sum_over};
use crate::executor::Executor;
use crate::preconditioner::{Preconditioner, Side};

/// A vector is left out if its margin exceeds this multiple of the recent movement.
const MARGIN_FACTOR: f64 = 1.5;
/// A new set costs about 50 iterations. It is built when the omitted vectors have this share of the
/// fixed-point error, or when it has at most `SHRINK_SHARE` of the work.
const ERROR_SHARE: f64 = 0.5;
const SHRINK_SHARE: f64 = 0.8;

/// Flags by column and by row.
#[derive(Clone, Debug, Default)]
pub struct WorkingSet {
    pub columns: Vec<bool>,
    pub rows: Vec<bool>,
}

/// A point with the data that decide whether its columns and rows would move.
pub struct Screening<'a> {
    pub executor: &'a Executor,
    pub problem: &'a Problem,
    pub lower: &'a [f64],
    pub upper: &'a [f64],
    pub point: &'a Point,
    pub preconditioner: &'a Preconditioner,
    pub primal_weight: f64,
}

impl Screening<'_> {
    /// Returns by how much the reduced cost can change before `column` moves.
    fn get_column_margin(&self, column: usize) -> f64 {
        let (value, cost) = (self.point.primal[column], self.point.reduced_costs[column]);
        match (value <= self.lower[column], value >= self.upper[column]) {
            (true, true) => f64::INFINITY,
            (true, false) => cost,
            (false, true) => -cost,
            (false, false) => -cost.abs(),
        }
    }

    /// Returns by how much the activity can change before the dual of `row` moves.
    fn get_row_margin(&self, row: usize) -> f64 {
        let activity = self.point.activities[row];
        let slack =
            (activity - self.problem.row_lower[row]).min(self.problem.row_upper[row] - activity);
        if self.point.duals[row] == 0.0 { slack } else { -slack.abs() }
    }

    /// Returns a new set if one is due. `error` is the fixed-point error within `current`.
    pub fn propose_working_set(&self, current: &WorkingSet, error: f64) -> Option<WorkingSet> {
        let Preconditioner { columns, rows, .. } = self.preconditioner;
        let set = WorkingSet {
            columns: self.select_vectors(columns, rows, |column| self.get_column_margin(column)),
            rows: self.select_vectors(rows, columns, |row| self.get_row_margin(row)),
        };
        let is_due = (current.columns.len(), current.rows.len())
            != (set.columns.len(), set.rows.len())
            || self.measure_omitted_error(current) > ERROR_SHARE * error
            || set.estimate_density(self.executor, self.problem)
                < SHRINK_SHARE * current.estimate_density(self.executor, self.problem);
        is_due.then_some(set)
    }

    fn select_vectors(
        &self,
        side: &Side,
        other: &Side,
        get_margin: impl Fn(usize) -> f64 + Sync,
    ) -> Vec<bool> {
        let mut flags = vec![false; side.steps.len()];
        fill_values(self.executor, &mut flags, |index| {
            let margin = get_margin(index);
            margin < f64::INFINITY
                && margin <= MARGIN_FACTOR * other.movement * side.get_weighted_norm(index)
        });
        flags
    }

    /// Returns what the vectors outside `set` add to the fixed-point error.
    pub fn measure_omitted_error(&self, set: &WorkingSet) -> f64 {
        let Preconditioner { columns, rows, .. } = self.preconditioner;
        let column_error =
            self.sum_errors(&set.columns, columns, |column| self.get_column_margin(column));
        let row_error = self.sum_errors(&set.rows, rows, |row| self.get_row_margin(row));
        (column_error / self.primal_weight + row_error * self.primal_weight).sqrt()
    }

    fn sum_errors(
        &self,
        flags: &[bool],
        side: &Side,
        get_margin: impl Fn(usize) -> f64 + Sync,
    ) -> f64 {
        let [sum] = sum_over(self.executor, &mut vec![(); flags.len()], |index, ()| {
            [if flags[index] {
                0.0
            } else {
                get_margin(index).min(0.0).powi(2) * side.steps[index]
            }]
        });
        sum
    }
}

impl WorkingSet {
    /// Estimates the share of the work of an iteration on the whole problem.
    fn estimate_density(&self, executor: &Executor, problem: &Problem) -> f64 {
        let get_share = |flags: &[bool], starts: &[u32]| {
            let [count] = sum_over(executor, &mut vec![(); flags.len()], |index, ()| {
                [f64::from(u32::from(flags[index]) * (starts[index + 1] - starts[index]))]
            });
            count / problem.nonzero_count().max(1) as f64
        };
        get_share(&self.columns, &problem.columns.starts)
            * get_share(&self.rows, &problem.rows.starts)
    }
}
