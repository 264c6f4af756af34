//! Turns a first-order solution into a point: penalties round the integer columns, and exact solves
//! decide the last of them and the continuous ones.

use std::time::{Duration, Instant};

use rand::Rng;
use shunter_first_order::{RoundedPoint, Rounding, RoundingRequest, RoundingSchedule};
use shunter_model::Problem;

use super::solve_for_best;
use crate::{pool::ThreadContext, sub_mip::SubMip};

/// The first sub-MIP gets at most this many unsettled columns, and each later one a third as many.
const FIRST_UNSETTLED_LIMIT: usize = 100;
/// A sub-MIP frees this many columns for each unsettled one, within `REGION_SIZES`.
const REGION_FACTOR: usize = 15;
const REGION_SIZES: (usize, usize) = (1000, 5000);
/// It may take this share of the time that the dive has taken so far.
const REGION_TIME_SHARE: f64 = 0.2;
/// Without its continuous columns a dive is lost, so this limit is generous.
const LP_TIME_PER_NONZERO: Duration = Duration::from_micros(50);
/// An integer column with a larger range usually follows from the others, like a continuous one.
const NARROW_RANGE: f64 = 8.0;

/// An iterate of the first-order solver.
pub(super) struct DiveStart<'a> {
    /// The model, with or without cuts. Its costs may differ.
    pub relaxation: &'a Problem,
    pub values: &'a [f64],
    pub duals: &'a [f64],
}

/// Returns a point that is feasible or violates few rows, or `None` on a stop request or once
/// `is_obsolete` holds.
pub(super) fn run_dive(
    context: &mut ThreadContext,
    model: &Problem,
    DiveStart { relaxation, values, duals }: DiveStart,
    schedule: RoundingSchedule,
    thread_count: usize,
    is_obsolete: &dyn Fn() -> bool,
) -> Option<Vec<f64>> {
    let (started_at, seed) = (Instant::now(), context.random.random());
    let request =
        RoundingRequest { model, relaxation, values, duals, schedule, thread_count, seed };
    let mut rounding = Rounding::new(request);
    let (mut unsettled_limit, mut previous_count) = (FIRST_UNSETTLED_LIMIT, usize::MAX);
    let values = loop {
        let should_stop = || context.should_stop() || is_obsolete();
        let point = rounding.run_phases(unsettled_limit, &should_stop)?;
        let (count, time) = (point.get_unsettled_count(), started_at.elapsed());
        tracing::trace!(count, ?time, "unsettled columns");
        if (1..previous_count).contains(&count)
            && let Some(values) = complete_region(context, model, point, time)
        {
            break values;
        }
        if count == 0 || count > unsettled_limit {
            break complete_continuous_columns(context, model, point.round_columns());
        }
        (unsettled_limit, previous_count) = (count / 3, count);
    };
    (!context.should_stop()).then_some(values)
}

/// Solves for the continuous and wide columns, and for the region of the unsettled ones.
fn complete_region(
    context: &mut ThreadContext,
    model: &Problem,
    point: &RoundedPoint,
    elapsed_time: Duration,
) -> Option<Vec<f64>> {
    let size = (REGION_FACTOR * point.get_unsettled_count()).clamp(REGION_SIZES.0, REGION_SIZES.1);
    let is_in_region = point.select_region(size);
    let is_fixed = |column: usize| {
        let range = model.column_upper[column] - model.column_lower[column];
        range <= NARROW_RANGE && !is_in_region[column]
    };
    let time_limit = elapsed_time.mul_f64(REGION_TIME_SHARE);
    solve_restricted(context, model, &point.values, is_fixed, time_limit)
}

/// Solves for the continuous columns of `point`. If that fails, it accepts the violated rows, so that
/// a repair is left with those alone and not with the noise of all other rows.
fn complete_continuous_columns(
    context: &mut ThreadContext,
    model: &Problem,
    point: RoundedPoint,
) -> Vec<f64> {
    let time_limit = LP_TIME_PER_NONZERO * model.nonzero_count() as u32;
    let mut solve =
        |problem| solve_restricted(context, problem, &point.values, |_| true, time_limit);
    let (mut lower, mut upper) = (model.row_lower.to_vec(), model.row_upper.to_vec());
    for &row in &point.violated_rows {
        let terms = model.get_row(row).iter().map(|(column, value)| value * point.values[column]);
        let activity: f64 = terms.sum();
        lower[row] = lower[row].min(activity.floor());
        upper[row] = upper[row].max(activity.ceil());
    }
    let relaxed = Problem { row_lower: lower.into(), row_upper: upper.into(), ..model.clone() };
    let has_violation = !point.violated_rows.is_empty();
    solve(model).or_else(|| has_violation.then(|| solve(&relaxed))?).unwrap_or(point.values)
}

/// Solves `problem` with the integer columns that `is_fixed` at `values`.
fn solve_restricted(
    context: &mut ThreadContext,
    problem: &Problem,
    values: &[f64],
    is_fixed: impl Fn(usize) -> bool,
    time_limit: Duration,
) -> Option<Vec<f64>> {
    let (mut lower, mut upper) = (problem.column_lower.to_vec(), problem.column_upper.to_vec());
    for (column, &value) in values.iter().enumerate() {
        if problem.is_integer[column] && is_fixed(column) {
            (lower[column], upper[column]) = (value, value);
        }
    }
    let sub_mip = SubMip {
        threshold: f64::MAX,
        deadline: Some(Instant::now() + time_limit),
        ..SubMip::new(context, problem, (&lower, &upper), f64::INFINITY)
    };
    solve_for_best(context, &sub_mip)
}
