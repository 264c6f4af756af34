//! A neighbourhood as a problem of its own.

use rand::Rng;
use rustc_hash::FxHashMap;
use shunter_model::{Problem, ProblemBuilder, is_integer};

use crate::{Move, Violation, WorkingPoint, point::TOLERANCE, snap_values};

/// The work of a sub-MIP for each matrix entry, at 1,000 entries.
const WORK_PER_ENTRY: f64 = 40.0;
/// For selecting, building and presolving one entry.
const ENTRY_NANOSECONDS: usize = 400;
/// A single move changes the marginal cost of a shorter row.
const MIN_PRICED_ROW_LENGTH: usize = 50;
/// The price of a row rises over twice this many unit changes of a large coefficient.
const SMOOTHED_CHANGE_COUNT: f64 = 2.0;

/// Widens a row with fractional numbers. A candidate that uses it needs a correction, so it is small.
const SIDE_ERROR: f64 = 1e-9;
/// The part of it that applies beyond a violation of the start. That adds up over the moves in one row.
const START_ERROR_SHARE: f64 = 0.01;

const MAX_PERTURBED_RANGE: f64 = 30.0;
const GENERAL_INTEGER_NOISE_SHARE: f64 = 0.3;

/// Returns the work limit of a sub-MIP with `size` matrix entries, in estimated microseconds.
pub fn get_work_limit(size: usize) -> f64 {
    WORK_PER_ENTRY * size as f64 * (size as f64 / 1000.0).powf(0.25)
}

/// The free columns of a neighbourhood come first, and then one elastic column for each violated
/// row. The objective is the change from the working point, so an improvement is negative.
pub struct Subproblem {
    pub problem: Problem,
    pub(crate) columns: Vec<u32>,
    pub(crate) rows: Vec<usize>,
    pub start_values: Vec<f64>,
}

/// What a [`Subproblem`] makes of the violations of its point.
#[derive(Clone, Copy)]
enum Violations {
    Elastic { penalty: f64 },
    AllowedExcept(Option<Violation>),
}

impl Violations {
    fn is_allowed(self, violation: Violation) -> bool {
        matches!(self, Self::AllowedExcept(exception) if exception != Some(violation))
    }
}

impl Subproblem {
    /// `penalty` is the cost of a violation that equals the row's largest free coefficient.
    pub fn new(point: &WorkingPoint, columns: Vec<u32>, penalty: f64) -> Self {
        Self::build_problem(point, columns, Violations::Elastic { penalty }, false)
    }

    /// As [`Self::for_repair`] without a violation, but a long row with a slack column, such as working hours
    /// with overtime, becomes a cost. [`WorkingPoint::apply_move`] fits that column to the move.
    pub fn with_priced_slacks(point: &WorkingPoint, columns: Vec<u32>) -> Self {
        Self::build_problem(point, columns, Violations::AllowedExcept(None), true)
    }

    /// Returns a problem whose solutions remove `violation`, and increase no other violation of `point`.
    pub fn for_repair(
        point: &WorkingPoint,
        columns: Vec<u32>,
        violation: Option<Violation>,
    ) -> Self {
        Self::build_problem(point, columns, Violations::AllowedExcept(violation), false)
    }

    fn build_problem(
        point: &WorkingPoint,
        mut columns: Vec<u32>,
        violations: Violations,
        prices_slacks: bool,
    ) -> Self {
        let (model, mut builder) = (&point.problem, ProblemBuilder::default());
        let mut prices = FxHashMap::default();
        let mut get_price = |row: usize| {
            let slack = point.get_slack_column(row).filter(|_| prices_slacks)?;
            *prices.entry(row).or_insert_with(|| find_row_price(point, row, slack))
        };
        columns.retain(|&column| {
            let rows = model.get_column(column as usize).indices;
            !point.is_slack(column as usize) || get_price(rows[0] as usize).is_none()
        });
        let start_values: Vec<_> =
            columns.iter().map(|&column| point.values[column as usize]).collect();
        let mut matrix_entries = Vec::new();
        for (index, (&column, &start_value)) in columns.iter().zip(&start_values).enumerate() {
            let column = column as usize;
            let (mut lower, mut upper) = (model.column_lower[column], model.column_upper[column]);
            if violations.is_allowed(Violation::Bound(column)) {
                (lower, upper) = (lower.min(start_value), upper.max(start_value));
            }
            let mut cost = model.objective[column];
            for (row, value) in model.get_column(column).iter() {
                let price = get_price(row);
                cost -= price.map_or(0.0, |price| price.value * value);
                if price.is_none_or(|price| price.keeps_row) {
                    matrix_entries.push((row as u32, index as u32, value));
                }
            }
            builder.add_column(cost, lower, upper, model.is_integer[column]);
            builder.objective_offset -= cost * start_value;
        }
        shunter_clock::count_work(ENTRY_NANOSECONDS * matrix_entries.len());
        matrix_entries.sort_by_key(|entry| entry.0);
        let (mut row_indices, mut entries) = (Vec::new(), Vec::new());
        for row_entries in matrix_entries.chunk_by(|first, second| first.0 == second.0) {
            let row = row_entries[0].0 as usize;
            row_indices.push(row);
            entries.clear();
            entries.extend(row_entries.iter().map(|&(_, index, value)| (index as usize, value)));
            let activity = point.activities[row];
            let free_activity: f64 =
                entries.iter().map(|&(index, value)| value * start_values[index]).sum();
            let (mut lower, mut upper) = (model.row_lower[row], model.row_upper[row]);
            if let Some(slack) = point.get_slack_column(row).filter(|_| get_price(row).is_some()) {
                let [first, second] = [&model.column_lower, &model.column_upper].map(|bounds| {
                    model.get_column(slack).values[0] * (point.values[slack] - bounds[slack])
                });
                (lower, upper) = (lower + first.min(second), upper + first.max(second));
            }
            let shortfall = activity.max(lower).min(upper) - activity;
            // Integer rows are checked exactly, so a side must not exclude the start by rounding.
            let shift_side = |side: f64| free_activity + (side - activity);
            // The search takes the sides as exact, and `activity` has accumulated rounding error.
            let numbers = entries.iter().map(|entry| entry.1).chain([activity, free_activity]);
            let error = if numbers.into_iter().all(is_integer) { 0.0 } else { SIDE_ERROR };
            let (mut lower, mut upper) = (shift_side(lower) - error, shift_side(upper) + error);
            if shortfall.abs() <= TOLERANCE || violations.is_allowed(Violation::Row(row)) {
                let error = START_ERROR_SHARE * error;
                (lower, upper) =
                    (lower.min(free_activity - error), upper.max(free_activity + error));
            } else if let Violations::Elastic { penalty } = violations {
                let scale = entries.iter().fold(0.0, |largest, entry| entry.1.abs().max(largest));
                // Even a tiny violation is worth a share of the penalty.
                let cost = penalty / scale.min(10.0 * shortfall.abs());
                builder.objective_offset -= cost * shortfall.abs();
                entries.push((
                    builder.add_column(cost, 0.0, shortfall.abs(), false),
                    shortfall.signum(),
                ));
            }
            builder.add_row(lower, upper, entries.iter().copied());
        }
        Self { problem: builder.build(), columns, rows: row_indices, start_values }
    }

    /// Adds logistic noise of `scale` to the cost of each binary column, and less to that of each other
    /// integer column with a small range. The objective of the start remains 0.
    pub fn perturb_costs(&mut self, scale: f64, random: &mut impl Rng) {
        let (mut objective, problem) = (self.problem.objective.to_vec(), &mut self.problem);
        for (column, start_value) in self.start_values.iter().enumerate() {
            let range = problem.column_upper[column] - problem.column_lower[column];
            if problem.is_integer[column] && range <= MAX_PERTURBED_RANGE {
                let quantile: f64 = random.random_range(1e-6..1.0);
                let share = if range > 1.0 { GENERAL_INTEGER_NOISE_SHARE } else { 1.0 };
                let noise = share * scale * (quantile / (1.0 - quantile)).ln();
                objective[column] += noise;
                problem.objective_offset -= noise * start_value;
            }
        }
        problem.objective = objective.into();
    }

    /// Returns the median cost of the integer columns that the start uses, among those with a cost.
    pub fn compute_typical_cost(&self) -> f64 {
        let mut costs = self.list_used_costs();
        costs.sort_unstable_by(f64::total_cmp);
        costs.get(costs.len() / 2).copied().unwrap_or(0.0)
    }

    /// Returns the mean of the same costs.
    pub fn compute_mean_cost(&self) -> f64 {
        let costs = self.list_used_costs();
        costs.iter().sum::<f64>() / costs.len().max(1) as f64
    }

    fn list_used_costs(&self) -> Vec<f64> {
        let Problem { objective, is_integer, column_lower, .. } = &self.problem;
        let is_used = |&column: &usize| {
            is_integer[column]
                && objective[column] != 0.0
                && self.start_values[column] > column_lower[column]
        };
        (0..self.columns.len()).filter(is_used).map(|column| objective[column].abs()).collect()
    }

    /// Writes `values`, a solution of [`Self::problem`], into a vector with the columns of the model.
    pub fn scatter_values(&self, values: &[f64], model_values: &mut [f64]) {
        for (&column, &value) in self.columns.iter().zip(values) {
            model_values[column as usize] = value;
        }
    }

    /// Returns the move that leads to `values`, a solution of [`Self::problem`].
    pub fn convert_to_move(&self, values: &[f64]) -> Move {
        let mut values = values.to_vec();
        snap_values(&self.problem, &mut values);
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

/// The cost that replaces the slack column of a row.
#[derive(Clone, Copy)]
struct RowPrice {
    value: f64,
    /// Whether the row remains, with the range of the slack added to its sides.
    keeps_row: bool,
}

/// Returns the marginal cost of `row`, if it is long and its slack `column` can always make up for
/// the others. Near the activity at which the slack starts to cost, the price is a mean of both sides.
/// An equation with a surplus column has an exact price, and becomes a covering row.
fn find_row_price(point: &WorkingPoint, row: usize, column: usize) -> Option<RowPrice> {
    let (problem, entries) = (&point.problem, point.problem.get_row(row));
    let coefficient = problem.get_column(column).values[0];
    let (side, other_side) = match coefficient < 0.0 {
        true => (problem.row_upper[row], problem.row_lower[row]),
        false => (problem.row_lower[row], problem.row_upper[row]),
    };
    let others = entries.iter().take(MIN_PRICED_ROW_LENGTH).filter(|entry| entry.0 != column);
    if side == other_side && side * coefficient < 0.0 && !problem.is_integer[column] {
        return Some(RowPrice { value: problem.objective[column] / coefficient, keeps_row: true });
    }
    let largest_cost =
        others.clone().fold(0.0, |largest, entry| problem.objective[entry.0].abs().max(largest));
    let largest = others.fold(0.0, |largest, entry| entry.1.abs().max(largest));
    let width = SMOOTHED_CHANGE_COUNT * largest / coefficient.abs();
    let needed = point.values[column] + (side - point.activities[row]) / coefficient;
    let share = (0.5 + 0.5 * (needed - problem.column_lower[column]) / width).clamp(0.0, 1.0);
    let is_priced = entries.len() >= MIN_PRICED_ROW_LENGTH
        && problem.objective[column] >= 0.0
        && problem.column_upper[column] > needed + width
        && (other_side.is_infinite() || share == 1.0);
    let value = share * problem.objective[column] / coefficient;
    // A penalty above the costs of the columns acts as a constraint.
    let is_moderate =
        share == 1.0 || problem.objective[column] * largest <= largest_cost * coefficient.abs();
    (is_priced && is_moderate).then_some(RowPrice { value, keeps_row: false })
}
