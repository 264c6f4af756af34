//! The result of a phase: the columns and rows that an iterate has not settled yet.

use shunter_model::Problem;

use super::penalty::Penalty;
use crate::{
    evaluation::{compute_dot, fill_values},
    executor::Executor,
};

/// A row holds if it is violated by less than this change of one of its continuous columns, relative
/// to its magnitude and to its value. Those columns are solved exactly afterwards.
const CONTINUOUS_TOLERANCE: (f64, f64) = (0.02, 1e-4);

/// An iterate of a rounding, within the column bounds and with its settled columns rounded.
#[derive(Clone, Debug)]
pub struct RoundedPoint {
    pub values: Vec<f64>,
    pub fractional_columns: Vec<usize>,
    /// The rows with an integer column that are violated by more than the noise of the iterate.
    pub violated_rows: Vec<usize>,
    /// The preferred integer for each of `fractional_columns`.
    integers: Vec<f64>,
}

impl RoundedPoint {
    /// `magnitudes` are those of [`super::estimate_column_magnitudes`].
    pub(super) fn new(
        executor: &Executor,
        model: &Problem,
        iterate: impl Iterator<Item = f32>,
        penalties: &[Penalty],
        magnitudes: &[f64],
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
        let violated_rows = list_violated_rows(executor, model, &values, magnitudes);
        Self { values, fractional_columns, violated_rows, integers }
    }

    /// Counts the fractional columns, and a share of the violated rows, which mostly have one.
    pub fn get_unsettled_count(&self) -> usize {
        self.fractional_columns.len() + self.violated_rows.len().div_ceil(4)
    }

    /// Returns the values with all integer columns rounded.
    pub fn round_columns(&self) -> Vec<f64> {
        let mut values = self.values.clone();
        for (&column, &integer) in self.fractional_columns.iter().zip(&self.integers) {
            values[column] = integer;
        }
        values
    }
}

fn list_violated_rows(
    executor: &Executor,
    problem: &Problem,
    values: &[f64],
    magnitudes: &[f64],
) -> Vec<usize> {
    let is_violated = |row: usize| {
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
    let mut flags = vec![false; problem.row_count()];
    fill_values(executor, &mut flags, is_violated);
    (0..flags.len()).filter(|&row| flags[row]).collect()
}
