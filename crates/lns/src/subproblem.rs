//! A neighbourhood as a problem of its own.

use rustc_hash::FxHashMap;
use shunter_model::{Problem, ProblemBuilder};

use crate::{Move, WorkingPoint, point::TOLERANCE};

/// A single move changes the marginal cost of a shorter row.
const MIN_PRICED_ROW_LENGTH: usize = 50;
/// The price of a row rises over twice this many unit changes of a large coefficient.
const SMOOTHED_CHANGE_COUNT: f64 = 2.0;

/// The free columns of a neighbourhood come first, and then one elastic column for each violated
/// row. The objective is the change from the working point, so an improvement is negative.
///
/// A long row with a slack column, such as working hours with overtime, becomes a cost.
/// [`WorkingPoint::apply_move`] fits that column to the move, and computes the exact gain.
pub struct Subproblem {
    pub problem: Problem,
    pub(crate) columns: Vec<u32>,
    pub(crate) rows: Vec<usize>,
    pub start_values: Vec<f64>,
}

impl Subproblem {
    /// `penalty` is the cost of a violation that equals the row's largest free coefficient.
    pub fn new(point: &WorkingPoint, mut columns: Vec<u32>, penalty: f64) -> Self {
        let (model, mut builder) = (&point.problem, ProblemBuilder::default());
        let mut prices = FxHashMap::default();
        let mut get_price = |row: usize| {
            let slack = point.get_slack_column(row)?;
            *prices.entry(row).or_insert_with(|| find_row_price(point, row, slack))
        };
        columns.retain(|&column| {
            let rows = model.get_column(column as usize).indices;
            !point.is_slack(column as usize) || get_price(rows[0] as usize).is_none()
        });
        let start_values: Vec<_> =
            columns.iter().map(|&column| point.values[column as usize]).collect();
        let mut rows = FxHashMap::<usize, Vec<(usize, f64)>>::default();
        for (index, (&column, &start_value)) in columns.iter().zip(&start_values).enumerate() {
            let column = column as usize;
            let (lower, upper) = (model.column_lower[column], model.column_upper[column]);
            let mut cost = model.objective[column];
            for (row, value) in model.get_column(column).iter() {
                match get_price(row) {
                    Some(price) => cost -= price * value,
                    None => rows.entry(row).or_default().push((index, value)),
                }
            }
            builder.add_column(cost, lower, upper, model.is_integer[column]);
            builder.objective_offset -= cost * start_value;
        }
        let mut rows: Vec<_> = rows.into_iter().collect();
        rows.sort_unstable_by_key(|(row, _)| *row);
        let row_indices = rows.iter().map(|(row, _)| *row).collect();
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
        Self { problem: builder.build(), columns, rows: row_indices, start_values }
    }

    /// Returns the median cost of the integer columns that the start uses, among those with a cost.
    pub fn compute_typical_cost(&self) -> f64 {
        let Problem { objective, is_integer, column_lower, .. } = &self.problem;
        let is_used = |&column: &usize| {
            is_integer[column]
                && objective[column] != 0.0
                && self.start_values[column] > column_lower[column]
        };
        let mut costs: Vec<_> =
            (0..self.columns.len()).filter(is_used).map(|column| objective[column].abs()).collect();
        costs.sort_unstable_by(f64::total_cmp);
        costs.get(costs.len() / 2).copied().unwrap_or(0.0)
    }

    /// Writes `values`, a solution of [`Self::problem`], into a vector with the columns of the model.
    pub fn scatter_values(&self, values: &[f64], model_values: &mut [f64]) {
        for (&column, &value) in self.columns.iter().zip(values) {
            model_values[column as usize] = value;
        }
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

/// Returns the marginal cost of `row`, if it is long and its slack `column` can always make up for
/// the others. Near the activity at which the slack starts to cost, the price is a mean of both sides.
fn find_row_price(point: &WorkingPoint, row: usize, column: usize) -> Option<f64> {
    let (problem, entries) = (&point.problem, point.problem.get_row(row));
    let coefficient = problem.get_column(column).values[0];
    let (side, other_side) = match coefficient < 0.0 {
        true => (problem.row_upper[row], problem.row_lower[row]),
        false => (problem.row_lower[row], problem.row_upper[row]),
    };
    let others = entries.iter().take(MIN_PRICED_ROW_LENGTH).filter(|entry| entry.0 != column);
    let largest = others.fold(0.0, |largest, entry| entry.1.abs().max(largest));
    let width = SMOOTHED_CHANGE_COUNT * largest / coefficient.abs();
    let needed = point.values[column] + (side - point.activities[row]) / coefficient;
    let share = (0.5 + 0.5 * (needed - problem.column_lower[column]) / width).clamp(0.0, 1.0);
    let is_priced = entries.len() >= MIN_PRICED_ROW_LENGTH
        && problem.objective[column] >= 0.0
        && problem.column_upper[column] > needed + width
        && (other_side.is_infinite() || share == 1.0);
    is_priced.then(|| share * problem.objective[column] / coefficient)
}
