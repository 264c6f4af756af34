//! A neighbourhood as a problem of its own.

use rustc_hash::FxHashMap;
use shunter_model::{Problem, ProblemBuilder};

use crate::{Move, WorkingPoint, point::TOLERANCE};

/// The free columns of a neighbourhood come first, and then one elastic column for each violated
/// row. The objective is the change from the working point, so an improvement is negative.
pub struct Subproblem {
    pub problem: Problem,
    columns: Vec<u32>,
    pub start_values: Vec<f64>,
}

impl Subproblem {
    /// `penalty` is the cost of a violation that equals the row's largest free coefficient.
    pub fn new(point: &WorkingPoint, columns: Vec<u32>, penalty: f64) -> Self {
        let (model, mut builder) = (&point.problem, ProblemBuilder::default());
        let start_values: Vec<_> =
            columns.iter().map(|&column| point.values[column as usize]).collect();
        let mut rows = FxHashMap::<usize, Vec<(usize, f64)>>::default();
        for (column, &start_value) in
            columns.iter().map(|&column| column as usize).zip(&start_values)
        {
            let (lower, upper) = (model.column_lower[column], model.column_upper[column]);
            let index =
                builder.add_column(model.objective[column], lower, upper, model.is_integer[column]);
            builder.objective_offset -= model.objective[column] * start_value;
            for (row, value) in model.get_column(column).iter() {
                rows.entry(row).or_default().push((index, value));
            }
        }
        let mut rows: Vec<_> = rows.into_iter().collect();
        rows.sort_unstable_by_key(|(row, _)| *row);
        for (row, mut entries) in rows {
            let activity = point.activities[row];
            let free_activity: f64 =
                entries.iter().map(|&(index, value)| value * start_values[index]).sum();
            let (lower, upper) = (model.row_lower[row], model.row_upper[row]);
            let shortfall = activity.max(lower).min(upper) - activity;
            // Integer rows are checked exactly, so a side must not exclude the start by rounding.
            let shift_side = |side: f64| free_activity + (side - activity);
            let (mut lower, mut upper) = (shift_side(lower), shift_side(upper));
            if shortfall.abs() <= TOLERANCE {
                (lower, upper) = (lower.min(free_activity), upper.max(free_activity));
            } else {
                let scale = entries.iter().fold(0.0, |largest, entry| entry.1.abs().max(largest));
                // Even a tiny violation is worth a share of the penalty.
                let cost = penalty / scale.min(10.0 * shortfall.abs());
                builder.objective_offset -= cost * shortfall.abs();
                entries.push((
                    builder.add_column(cost, 0.0, shortfall.abs(), false),
                    shortfall.signum(),
                ));
            }
            builder.add_row(lower, upper, entries);
        }
        Self { problem: builder.build(), columns, start_values }
    }

    /// Returns the move that leads to `values`, a solution of [`Self::problem`].
    pub fn convert_to_move(&self, values: &[f64]) -> Move {
        let changes = values.iter().zip(&self.start_values).map(|(value, start)| value - start);
        Move(
            self.columns
                .iter()
                .copied()
                .zip(changes)
                .filter(|(_, change)| change.abs() > 1e-12)
                .collect(),
        )
    }
}
