//! Turns a first-order solution into a point: penalties round the integer columns, and exact solves
//! decide the last of them and the continuous ones.

use std::time::{Duration, Instant};

use rand::Rng;
use shunter_first_order::{
    RoundedPoint, Rounding, RoundingRequest, RoundingSchedule, is_dependent,
};
use shunter_model::Problem;
use shunter_task::{SubMip, TaskContext};

/// The first sub-MIP gets at most this many unsettled columns, and each later one a third as many.
const FIRST_UNSETTLED_LIMIT: usize = 100;
/// A rounding that stalls with more unsettled columns gets no sub-MIP.
const REGION_UNSETTLED_LIMIT: usize = 300;
/// A sub-MIP frees this many columns for each unsettled one, within `REGION_SIZES`.
const REGION_FACTOR: usize = 15;
const REGION_SIZES: (usize, usize) = (1000, 5000);
/// It may take this share of the time that the dive has taken so far.
const REGION_TIME_SHARE: f64 = 0.3;
/// Any exact solve ends after this share if it has a solution.
const SOLVED_TIME_SHARE: f64 = 0.15;
/// Without its continuous columns a dive is lost, so this limit is generous.
const LP_TIME_PER_NONZERO: Duration = Duration::from_micros(50);

/// An iterate of the first-order solver.
pub struct DiveStart<'a> {
    /// The model, with or without cuts. Its costs may differ.
    pub relaxation: &'a Problem,
    pub values: &'a [f64],
    pub duals: &'a [f64],
}

impl<'a> DiveStart<'a> {
    fn create_rounding(
        self,
        context: &mut dyn TaskContext,
        model: &'a Problem,
        schedule: RoundingSchedule,
        thread_count: usize,
    ) -> Rounding<'a> {
        let (Self { relaxation, values, duals }, seed) = (self, context.get_random().random());
        Rounding::new(RoundingRequest {
            model,
            relaxation,
            values,
            duals,
            schedule,
            thread_count,
            seed,
        })
    }
}

/// Returns a point that is feasible or violates few rows, or `None` on a stop request.
pub fn run_dive(
    context: &mut dyn TaskContext,
    model: &Problem,
    start: DiveStart,
    schedule: RoundingSchedule,
    thread_count: usize,
) -> Option<Vec<f64>> {
    let started_at = Instant::now();
    let mut rounding = start.create_rounding(context, model, schedule, thread_count);
    let (mut unsettled_limit, mut previous_count) = (FIRST_UNSETTLED_LIMIT, REGION_UNSETTLED_LIMIT);
    let values = loop {
        let should_stop = || context.should_stop();
        let point = rounding.run_phases(unsettled_limit, &should_stop)?;
        let (count, time) = (point.get_unsettled_count(), started_at.elapsed());
        tracing::trace!(count, ?time, "unsettled columns");
        let mut completion = Completion { context, model, dive_time: time };
        if (1..previous_count).contains(&count)
            && let Some(values) = completion.solve_region(point)
        {
            break values;
        }
        if count == 0 || count > unsettled_limit {
            break completion.solve_dependent_columns(point.round_columns());
        }
        (unsettled_limit, previous_count) = (count / 3, count);
    };
    (!context.should_stop()).then_some(values)
}

/// The exact solves at the end of a dive.
struct Completion<'a> {
    context: &'a mut dyn TaskContext,
    model: &'a Problem,
    /// The time that the dive has taken so far.
    dive_time: Duration,
}

impl Completion<'_> {
    /// Solves for the dependent columns, and for the region of the unsettled ones.
    fn solve_region(&mut self, point: &RoundedPoint) -> Option<Vec<f64>> {
        let (model, size) = (self.model, REGION_FACTOR * point.get_unsettled_count());
        let is_in_region = point.select_region(size.clamp(REGION_SIZES.0, REGION_SIZES.1));
        let is_fixed = |column| !is_dependent(model, column) && !is_in_region[column];
        let time_limit = self.dive_time.mul_f64(REGION_TIME_SHARE);
        self.solve_restricted(model, &point.values, &is_fixed, time_limit)
    }

    /// Solves for the columns that follow from the decisions of `point`. Each attempt accepts more of
    /// its violated rows. Those of a network come last, because no local repair can balance them.
    fn solve_dependent_columns(&mut self, point: RoundedPoint) -> Vec<f64> {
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
