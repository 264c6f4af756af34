//! Finite replacements for infinite column bounds, from rigorous bound propagation.

use std::collections::VecDeque;

use shunter_model::{Problem, SparseVector};

use crate::{Slack, derive_bound};

/// Propagation visits each row at most this many times.
const ROW_VISIT_LIMIT: u8 = 12;

/// A finite implied bound is replaced only if it moves by this fraction of its absolute value.
const MINIMUM_RELATIVE_IMPROVEMENT: f64 = 0.1;

/// Column bounds that every feasible point with an objective of at most `objective_limit` meets.
/// A finite bound of the problem is unchanged.
#[derive(Clone, Debug)]
pub struct ImpliedBounds {
    pub lower: Vec<f64>,
    pub upper: Vec<f64>,
    pub objective_limit: f64,
}

impl ImpliedBounds {
    /// Propagates the rows of `problem`, and its objective if `objective_limit` is finite.
    pub fn compute(problem: &Problem, objective_limit: f64) -> Self {
        Self::compute_with_trace(problem, objective_limit, |_, _, _| {})
    }

    /// Calls `record_step(row, column, is_upper)` for each tightened bound, in order. The objective
    /// is the row `problem.row_count()`.
    pub fn compute_with_trace(
        problem: &Problem,
        objective_limit: f64,
        mut record_step: impl FnMut(usize, usize, bool),
    ) -> Self {
        let (lower, upper) = (problem.column_lower.to_vec(), problem.column_upper.to_vec());
        let mut bounds = Self { lower, upper, objective_limit };
        let (indices, values): (Vec<u32>, Vec<f64>) =
            (0u32..).zip(problem.objective.iter().copied()).filter(|entry| entry.1 != 0.0).unzip();
        let objective_side = (objective_limit - problem.objective_offset).next_up();

        let objective_row = problem.row_count();
        let mut queue: VecDeque<usize> = (0..=objective_row).rev().collect();
        let mut is_queued = vec![true; objective_row + 1];
        let mut visit_counts = vec![0; objective_row + 1];
        let mut changed_columns = Vec::new();
        while let Some(row) = queue.pop_front() {
            visit_counts[row] += 1;
            is_queued[row] = visit_counts[row] >= ROW_VISIT_LIMIT;
            let (entries, lower, upper) = if row == objective_row {
                let entries = SparseVector { indices: &indices, values: &values };
                (entries, f64::NEG_INFINITY, objective_side)
            } else {
                (problem.get_row(row), problem.row_lower[row], problem.row_upper[row])
            };
            bounds.propagate_inequality(problem, entries, 1.0, upper, &mut changed_columns);
            bounds.propagate_inequality(problem, entries, -1.0, -lower, &mut changed_columns);
            for (column, is_upper) in changed_columns.drain(..) {
                record_step(row, column, is_upper);
                let rows = problem.get_column(column).iter().map(|(row, _)| row);
                for row in rows.chain((problem.objective[column] != 0.0).then_some(objective_row)) {
                    if !std::mem::replace(&mut is_queued[row], true) {
                        queue.push_back(row);
                    }
                }
            }
        }
        bounds
    }

    fn get_minimum_term(&self, column: usize, coefficient: f64) -> f64 {
        coefficient * if coefficient > 0.0 { self.lower[column] } else { self.upper[column] }
    }

    /// Propagates `sign * entries * x <= side`.
    fn propagate_inequality(
        &mut self,
        problem: &Problem,
        entries: SparseVector,
        sign: f64,
        side: f64,
        changed_columns: &mut Vec<(usize, bool)>,
    ) {
        if !side.is_finite() {
            return;
        }
        let terms =
            entries.iter().map(|(column, value)| self.get_minimum_term(column, sign * value));
        let slack = Slack::compute(side, terms);
        if slack.infinite_term_count > 1 {
            return;
        }
        for (column, value) in entries.iter() {
            let coefficient = sign * value;
            let reference = if coefficient > 0.0 { self.lower[column] } else { self.upper[column] };
            if reference.is_finite() && slack.infinite_term_count == 1 {
                continue;
            }
            let reference = if reference.is_finite() { reference } else { 0.0 };
            let limit = derive_bound(reference, coefficient, slack.get_upper_bound(), false);
            let (original, implied, direction) = if coefficient > 0.0 {
                (problem.column_upper[column], &mut self.upper[column], 1.0)
            } else {
                (problem.column_lower[column], &mut self.lower[column], -1.0)
            };
            let minimum_improvement = MINIMUM_RELATIVE_IMPROVEMENT * limit.abs().max(1.0);
            if original.is_infinite() && direction * (*implied - limit) > minimum_improvement {
                *implied = limit;
                changed_columns.push((column, direction > 0.0));
            }
        }
    }
}
