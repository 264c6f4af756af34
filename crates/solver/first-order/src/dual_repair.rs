//! Makes approximate duals feasible for the columns that lack a bound, or whose bound is distant.
//!
//! Such a column with a reduced cost of the wrong sign ruins the bound, however small the error is.
//! The repair moves the dual of one of its rows, and follows the violations that this causes, always
//! away from the row that it came through. On a network this is label correcting: an error travels
//! along arcs in use until an arc with slack absorbs it.

use std::collections::VecDeque;

use shunter_model::{Problem, SparseMatrix};

use crate::evaluation::{compute_dot, get_dual_range};

/// A repair ends after visiting this many entries per entry of the unbounded columns.
const WORK_FACTOR: usize = 30;
/// A ray gets more, and so do duals as long as that is below `MIN_WORK`.
const RAY_WORK_FACTOR: usize = 200;
const MIN_WORK: usize = 2_000_000;

/// A repaired reduced cost has the right sign by this share of its terms, which covers rounding.
const RELATIVE_MARGIN: f64 = 1e-13;
/// A strict repair aims at this multiple of the margin.
const OVERSHOOT_FACTOR: f64 = 1e6;

/// A wrong sign toward a bound this far from the primal value usually loses more than its repair.
const DISTANT_BOUND: f64 = 20.0;

const NO_ROW: usize = usize::MAX;

/// The sign constraints on the reduced costs: one for each column bound that may be distant.
#[derive(Clone, Debug)]
pub struct DualRepair {
    /// `(column, sign)`: the constraint is `sign * reduced_cost >= 0`.
    constraints: Vec<(u32, f64)>,
    /// By row: the coefficient of its dual in each constraint's slack.
    rows: SparseMatrix,
    /// By constraint. Infinite if the current bound needs no repair.
    slacks: Vec<f64>,
    margins: Vec<f64>,
    /// Whether reduced costs get the right sign beyond their rounding error. A column without an implied
    /// bound needs that, and a free column cannot have it.
    pub is_strict: bool,
}

fn get_bound((lower, upper): (&[f64], &[f64]), column: usize, sign: f64) -> f64 {
    if sign > 0.0 { upper[column] } else { lower[column] }
}

impl DualRepair {
    pub fn new(problem: &Problem) -> Self {
        let mut constraints = Vec::new();
        let (mut starts, mut indices, mut values) = (vec![0], Vec::new(), Vec::new());
        for column in 0..problem.column_count() {
            let range = problem.column_upper[column] - problem.column_lower[column];
            for (bound, sign) in
                [(problem.column_upper[column], 1.0), (problem.column_lower[column], -1.0)]
            {
                if bound.is_infinite() || range > DISTANT_BOUND {
                    let entries = problem.get_column(column);
                    constraints.push((column as u32, sign));
                    indices.extend_from_slice(entries.indices);
                    values.extend(entries.values.iter().map(|value| -sign * value));
                    starts.push(indices.len() as u32);
                }
            }
        }
        let columns =
            SparseMatrix { starts: starts.into(), indices: indices.into(), values: values.into() };
        let zeros = vec![0.0; constraints.len()];
        Self {
            constraints,
            rows: columns.transpose(problem.row_count()),
            slacks: zeros.clone(),
            margins: zeros,
            is_strict: false,
        }
    }

    /// Returns whether a column has a finite bound that is distant from `primal`.
    pub fn has_distant_bound(&self, bounds: (&[f64], &[f64]), primal: &[f64]) -> bool {
        self.constraints.iter().any(|&(column, sign)| {
            let bound = get_bound(bounds, column as usize, sign);
            bound.is_finite() && (bound - primal[column as usize]).abs() > DISTANT_BOUND
        })
    }

    /// Repairs `duals` as far as a work limit allows. `cost_factor` is 1, or 0 for a Farkas ray.
    /// With `primal`, the bounds that are distant from it count as infinite.
    pub fn repair(
        &mut self,
        problem: &Problem,
        bounds: (&[f64], &[f64]),
        primal: Option<&[f64]>,
        cost_factor: f64,
        duals: &mut [f64],
    ) {
        for (constraint, &(column, sign)) in self.constraints.iter().enumerate() {
            let column = column as usize;
            let (cost, entries) =
                (cost_factor * problem.objective[column], problem.get_column(column));
            let bound = get_bound(bounds, column, sign);
            let is_open = bound.is_infinite()
                || primal.is_some_and(|primal| (bound - primal[column]).abs() > DISTANT_BOUND);
            let slack = sign * (cost - compute_dot(entries, duals));
            self.slacks[constraint] = if is_open { slack } else { f64::INFINITY };
            let magnitude: f64 =
                entries.iter().map(|(row, value)| (value * duals[row]).abs()).sum();
            self.margins[constraint] = RELATIVE_MARGIN * (cost.abs() + magnitude);
        }
        let factor = if cost_factor == 0.0 { RAY_WORK_FACTOR } else { WORK_FACTOR };
        let mut work_left = (factor * self.rows.values.len())
            .max(MIN_WORK.min(RAY_WORK_FACTOR * self.rows.values.len()))
            as isize;
        let mut queue = VecDeque::new();
        for first in 0..self.constraints.len() {
            queue.push_back((first, NO_ROW));
            // One violation that circulates must not use up the work of the others.
            let work_floor = work_left - work_left / 16 - 100;
            while let Some((constraint, source_row)) =
                queue.pop_front().filter(|_| work_left > work_floor.max(-100))
            {
                if !self.is_violated(constraint, self.slacks[constraint]) {
                    continue;
                }
                let Some((row, change)) =
                    self.select_move(problem, constraint, source_row, duals, &mut work_left)
                else {
                    continue;
                };
                duals[row] += change;
                for (other, coefficient) in self.rows.get_vector(row).iter() {
                    self.slacks[other] += coefficient * change;
                    if coefficient * change < 0.0 && self.is_violated(other, self.slacks[other]) {
                        queue.push_back((other, row));
                    }
                }
            }
            queue.clear();
        }
    }

    /// A free column can only come within the margin of 0, so that counts as satisfied.
    fn is_violated(&self, constraint: usize, slack: f64) -> bool {
        slack < if self.is_strict { self.margins[constraint] } else { -self.margins[constraint] }
    }

    /// Returns the row, and the change of its dual, that satisfies `constraint` with the least new
    /// violation. `source_row` is the last resort.
    fn select_move(
        &self,
        problem: &Problem,
        constraint: usize,
        source_row: usize,
        duals: &[f64],
        work_left: &mut isize,
    ) -> Option<(usize, f64)> {
        let (column, sign) = self.constraints[constraint];
        let slack = self.slacks[constraint];
        let target = if self.is_strict {
            OVERSHOOT_FACTOR * (self.margins[constraint] + RELATIVE_MARGIN * slack.abs())
        } else {
            0.0
        };
        let mut best: Option<(f64, usize, f64)> = None;
        for (row, value) in problem.get_column(column as usize).iter() {
            let (lowest, highest) = get_dual_range(problem, row);
            let change = (slack - target) / (sign * value);
            let entries = self.rows.get_vector(row);
            *work_left -= entries.len() as isize;
            if !(lowest..=highest).contains(&(duals[row] + change)) {
                continue;
            }
            let get_violation = |(other, coefficient): (usize, f64)| {
                (self.slacks[other].min(0.0) - (self.slacks[other] + coefficient * change)).max(0.0)
            };
            let harm =
                if row == source_row { f64::MAX } else { entries.iter().map(get_violation).sum() };
            if best.is_none_or(|(best_harm, ..)| harm < best_harm) {
                best = Some((harm, row, change));
            }
        }
        best.map(|(_, row, change)| (row, change))
    }
}
