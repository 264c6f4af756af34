//! Exact solves for the columns that a rounding leaves open.

use std::time::{Duration, Instant};

use shunter_first_order::{RoundedPoint, is_dependent};
use shunter_model::Problem;
use shunter_task::{SubMip, TaskContext};

/// A sub-MIP frees this many columns for each unsettled one, within `REGION_SIZES`.
const REGION_FACTOR: usize = 15;
const REGION_SIZES: (usize, usize) = (1000, 5000);
/// It may take this share of the time that the dive has taken so far.
const REGION_TIME_SHARE: f64 = 0.3;
/// Any exact solve ends after this share if it has a solution.
const SOLVED_TIME_SHARE: f64 = 0.15;
/// Without its continuous columns a dive is lost, so this limit is generous.
const LP_TIME_PER_NONZERO: Duration = Duration::from_micros(50);

/// The exact solves at the end of a dive.
pub struct Completion<'a> {
    pub context: &'a mut dyn TaskContext,
    pub model: &'a Problem,
    /// The time that the dive has taken so far.
    pub dive_time: Duration,
}

impl Completion<'_> {
    /// Solves for the dependent columns, and for the region of the unsettled ones.
    pub fn solve_region(&mut self, point: &RoundedPoint) -> Option<Vec<f64>> {
        let (model, size) = (self.model, REGION_FACTOR * point.get_unsettled_count());
        let is_in_region = point.select_region(size.clamp(REGION_SIZES.0, REGION_SIZES.1));
        let is_fixed = |column| !is_dependent(model, column) && !is_in_region[column];
        let time_limit = self.dive_time.mul_f64(REGION_TIME_SHARE);
        self.solve_restricted(model, &point.values, &is_fixed, time_limit)
    }

    /// Solves for the columns that follow from the decisions of `point`. Each attempt accepts more of
    /// its violated rows. Those of a network come last, because no local repair can balance them.
    pub fn solve_dependent_columns(&mut self, point: RoundedPoint) -> Vec<f64> {
        let (model, RoundedPoint { values, violated_rows, .. }) = (self.model, point);
        let time_limit = LP_TIME_PER_NONZERO * model.nonzero_count() as u32;
        let is_integer = |column: usize| model.is_integer[column];
        let mut solution = self.solve_restricted(model, &values, &is_integer, time_limit);
        if solution.is_none() {
            let is_fixed = |column| !is_dependent(model, column);
            let is_decided =
                |&row: &usize| model.get_row(row).iter().all(|entry| is_fixed(entry.0));
            let relaxed =
                relax_rows(model, &values, violated_rows.iter().copied().filter(is_decided));
            solution = self.solve_restricted(&relaxed, &values, &is_fixed, self.dive_time);
        }
        if solution.is_none() && !violated_rows.is_empty() {
            let relaxed = relax_rows(model, &values, violated_rows.into_iter());
            solution = self.solve_restricted(&relaxed, &values, &is_integer, time_limit);
        }
        solution.unwrap_or(values)
    }

    /// Returns the best values of the continuous columns for the integer columns of `values`.
    pub fn solve_continuous_columns(&mut self, values: &[f64]) -> Option<Vec<f64>> {
        let model = Some(self.model).filter(|_| !self.context.should_stop())?;
        self.solve_restricted(model, values, &|column| model.is_integer[column], self.dive_time)
    }

    /// Solves `problem` with the columns that `is_fixed` at `values`.
    fn solve_restricted(
        &mut self,
        problem: &Problem,
        values: &[f64],
        is_fixed: &dyn Fn(usize) -> bool,
        time_limit: Duration,
    ) -> Option<Vec<f64>> {
        let (mut lower, mut upper) = (problem.column_lower.to_vec(), problem.column_upper.to_vec());
        for column in (0..values.len()).filter(|&column| is_fixed(column)) {
            (lower[column], upper[column]) = (values[column], values[column]);
        }
        let sub_mip = SubMip {
            lower: &lower,
            upper: &upper,
            deadline: Some(Instant::now() + time_limit),
            solved_deadline: Some(Instant::now() + self.dive_time.mul_f64(SOLVED_TIME_SHARE)),
            ..SubMip::new(problem, f64::INFINITY)
        };
        let started_at = Instant::now();
        let solution = self.context.solve_sub_mip(&sub_mip).solutions.pop();
        tracing::trace!(is_solved = solution.is_some(), time = ?started_at.elapsed(), "completion");
        solution.map(|solution| solution.values.to_vec())
    }
}

/// Widens the sides of `rows` to include their activities at `values`.
fn relax_rows(model: &Problem, values: &[f64], rows: impl Iterator<Item = usize>) -> Problem {
    let (mut lower, mut upper) = (model.row_lower.to_vec(), model.row_upper.to_vec());
    for row in rows {
        let terms = model.get_row(row).iter().map(|(column, value)| value * values[column]);
        let activity: f64 = terms.sum();
        lower[row] = lower[row].min(activity.floor());
        upper[row] = upper[row].max(activity.ceil());
    }
    Problem { row_lower: lower.into(), row_upper: upper.into(), ..model.clone() }
}
