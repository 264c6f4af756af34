//! The part of a problem around the columns and rows that a point has not settled yet.

use std::{cmp::Reverse, collections::BinaryHeap};

use shunter_model::{Array, Problem, ProblemBuilder};

use super::penalty::Penalty;
use crate::evaluation::compute_dot;

/// A row holds if it is violated by less than this change of one of its continuous columns, relative
/// to its magnitude and to its value. Those columns are solved exactly afterwards.
const CONTINUOUS_TOLERANCE: (f64, f64) = (0.02, 1e-4);
/// A longer row links distant parts of the problem.
const MAX_ROW_LENGTH: usize = 400;

/// An iterate of a rounding, within the column bounds and with its settled columns rounded.
#[derive(Clone, Debug)]
pub struct RoundedPoint {
    model: Problem,
    /// By column, how far it moves when an integer column moves by 1.
    magnitudes: Array<f64>,
    pub values: Vec<f64>,
    pub fractional_columns: Vec<usize>,
    /// The rows with an integer column that are violated by more than the noise of the iterate.
    pub violated_rows: Vec<usize>,
    /// The preferred integer for each of `fractional_columns`.
    integers: Vec<f64>,
}

impl RoundedPoint {
    pub(super) fn new(
        model: &Problem,
        iterate: impl Iterator<Item = f32>,
        penalties: &[Penalty],
        magnitudes: Array<f64>,
    ) -> Self {
        let (mut values, mut fractional_columns, mut integers) = (vec![], vec![], vec![]);
        for (column, (value, penalty)) in iterate.zip(penalties).enumerate() {
            // A diverged iterate overflows, and an infinite bound would not limit it.
            let value = if value.is_finite() { value } else { 0.0 };
            let is_fractional = penalty.is_fractional(value);
            let mut value =
                f64::from(value).max(model.column_lower[column]).min(model.column_upper[column]);
            if is_fractional {
                fractional_columns.push(column);
                integers.push(penalty.round_value(value));
            } else if model.is_integer[column] {
                value = value.round();
            }
            values.push(value);
        }
        let violated_rows = list_violated_rows(model, &values, &magnitudes);
        Self {
            model: model.clone(),
            magnitudes,
            values,
            fractional_columns,
            violated_rows,
            integers,
        }
    }

    /// Counts the fractional columns, and a share of the violated rows, which mostly have one.
    pub fn get_unsettled_count(&self) -> usize {
        self.fractional_columns.len() + self.violated_rows.len().div_ceil(4)
    }

    /// Returns the point with all its integer columns rounded.
    pub fn round_columns(&self) -> Self {
        let mut values = self.values.clone();
        for (&column, &integer) in self.fractional_columns.iter().zip(&self.integers) {
            values[column] = integer;
        }
        let (model, violated_rows) =
            (self.model.clone(), list_violated_rows(&self.model, &values, &self.magnitudes));
        Self {
            model,
            magnitudes: self.magnitudes.clone(),
            values,
            violated_rows,
            fractional_columns: vec![],
            integers: vec![],
        }
    }

    /// Marks the fractional columns, those of the violated rows, and the nearest others up to
    /// `column_count`. The distance through a row is its length, so a region extends far along the
    /// chains of a network.
    pub fn select_region(&self, column_count: usize) -> Vec<bool> {
        let (problem, seed_rows) = (&self.model, &self.violated_rows);
        let mut is_selected = vec![false; problem.column_count()];
        let mut is_queued = vec![false; problem.row_count()];
        let mut queue: BinaryHeap<_> = seed_rows.iter().map(|&row| Reverse((0, row))).collect();
        seed_rows.iter().for_each(|&row| is_queued[row] = true);
        let mut select_column = |column: usize, distance: usize, queue: &mut BinaryHeap<_>| {
            if std::mem::replace(&mut is_selected[column], true) {
                return 0;
            }
            for (row, _) in problem.get_column(column).iter() {
                let length = problem.get_row(row).len();
                if length <= MAX_ROW_LENGTH && !std::mem::replace(&mut is_queued[row], true) {
                    queue.push(Reverse((distance + length, row)));
                }
            }
            1
        };
        let mut count: usize = self
            .fractional_columns
            .iter()
            .map(|&column| select_column(column, 0, &mut queue))
            .sum();
        while let Some(Reverse((distance, row))) = queue.pop() {
            if distance > 0 && count >= column_count {
                break;
            }
            for (column, _) in problem.get_row(row).iter() {
                count += select_column(column, distance, &mut queue);
            }
        }
        is_selected
    }
}

fn list_violated_rows(problem: &Problem, values: &[f64], magnitudes: &[f64]) -> Vec<usize> {
    let is_violated = |&row: &usize| {
        let entries = problem.get_row(row);
        let activity = compute_dot(entries, values);
        let violation = (problem.row_lower[row] - activity).max(activity - problem.row_upper[row]);
        let is_noise = |(column, value): (usize, f64)| {
            let change = CONTINUOUS_TOLERANCE.0 * magnitudes[column]
                + CONTINUOUS_TOLERANCE.1 * values[column].abs();
            !problem.is_integer[column] && violation <= change * value.abs()
        };
        violation > 1e-7
            && entries.iter().any(|(column, _)| problem.is_integer[column])
            && !entries.iter().any(is_noise)
    };
    (0..problem.row_count()).filter(is_violated).collect()
}

/// A problem without its fixed columns and its redundant rows.
pub struct Restriction {
    pub problem: Problem,
    /// For each column and row, its index in the whole problem.
    pub columns: Vec<usize>,
    pub rows: Vec<usize>,
}

impl Restriction {
    pub fn keep_all(problem: &Problem) -> Self {
        let [columns, rows] =
            [problem.column_count(), problem.row_count()].map(|count| (0..count).collect());
        Self { problem: problem.clone(), columns, rows }
    }

    /// Fixes the columns at `values`, except those with `is_free`.
    pub fn new(problem: &Problem, is_free: &[bool], values: &[f64]) -> Self {
        if !is_free.contains(&false) {
            return Self::keep_all(problem);
        }
        let (lower, upper) = (&problem.column_lower, &problem.column_upper);
        let (mut builder, mut rows) = (ProblemBuilder::default(), Vec::new());
        let columns: Vec<_> = (0..is_free.len()).filter(|&column| is_free[column]).collect();
        let (mut indices, mut is_touched) =
            (vec![0; is_free.len()], vec![false; problem.row_count()]);
        for &j in &columns {
            indices[j] = builder.add_column(problem.objective[j], lower[j], upper[j], false);
            problem.get_column(j).iter().for_each(|(row, _)| is_touched[row] = true);
        }
        let mut entries = Vec::new();
        for row in (0..problem.row_count()).filter(|&row| is_touched[row]) {
            let (mut constant, mut lowest, mut highest) = (0.0, 0.0, 0.0);
            entries.clear();
            for (column, value) in problem.get_row(row).iter() {
                if is_free[column] {
                    let (first, second) = (value * lower[column], value * upper[column]);
                    (lowest, highest) = (lowest + first.min(second), highest + first.max(second));
                    entries.push((indices[column], value));
                } else {
                    constant += value * values[column];
                }
            }
            let (row_lower, row_upper) =
                (problem.row_lower[row] - constant, problem.row_upper[row] - constant);
            if lowest < row_lower - 1e-9 || highest > row_upper + 1e-9 {
                builder.add_row(row_lower, row_upper, entries.iter().copied());
                rows.push(row);
            }
        }
        Self { problem: builder.build(), columns, rows }
    }
}
