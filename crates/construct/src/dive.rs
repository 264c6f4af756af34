//! Turns a first-order solution into a point: penalties round the integer columns, and exact solves
//! decide the last of them and the continuous ones.

use std::time::Instant;

use rand::Rng;
use shunter_first_order::{Rounding, RoundingRequest, RoundingSchedule};
use shunter_model::Problem;
use shunter_task::TaskContext;

use crate::{attempt::Attempt, completion::Completion};

/// The first repair starts when one in this many columns is unsettled.
const COLUMNS_PER_EARLY_UNSETTLED: usize = 200;
/// A dive gains nothing from a thread with fewer matrix entries, or from more threads.
const NONZEROS_PER_THREAD: usize = 200_000;
const MAX_THREAD_COUNT: usize = 8;

/// The first sub-MIP gets at most this many unsettled columns, and each later one a third as many.
const FIRST_UNSETTLED_LIMIT: usize = 100;
/// A rounding that stalls with more unsettled columns gets no sub-MIP.
const REGION_UNSETTLED_LIMIT: usize = 300;

/// An iterate of the first-order solver.
pub struct DiveStart<'a> {
    /// The model, with or without cuts. Its costs may differ.
    pub relaxation: &'a Problem,
    pub values: &'a [f64],
    pub duals: &'a [f64],
}

impl<'a> DiveStart<'a> {
    pub(crate) fn create_rounding(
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

impl Attempt<'_> {
    /// Repairs an early point of a dive, and after each failure one with fewer unsettled columns: a
    /// repair is quicker for most models, and the dive for the others. Returns the objective.
    pub fn dive_with_repairs(
        &mut self,
        start: DiveStart,
        schedule: RoundingSchedule,
    ) -> Option<f64> {
        let thread_count = reserve_dive_threads(self.context, self.problem);
        let mut rounding =
            start.create_rounding(self.context, self.problem, schedule, thread_count);
        let mut unsettled_limit = self.problem.column_count() / COLUMNS_PER_EARLY_UNSETTLED;
        loop {
            let point = rounding.run_phases(unsettled_limit, &|| self.should_stop())?;
            let count = point.get_unsettled_count();
            tracing::debug!(count, thread_count, time = ?self.started_at.elapsed(), "unsettled columns");
            let objective = self.repair_point(&point.round_columns().values);
            if objective.is_some() || count == 0 || !rounding.resume_phases() {
                return objective;
            }
            unsettled_limit = unsettled_limit.min(count) / 10;
        }
    }
}

pub(crate) fn reserve_dive_threads(context: &dyn TaskContext, problem: &Problem) -> usize {
    context.reserve_threads(MAX_THREAD_COUNT.min(1 + problem.nonzero_count() / NONZEROS_PER_THREAD))
}
