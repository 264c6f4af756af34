//! Turns a first-order solution into a point: penalties round the integer columns, and exact solves
//! decide the last of them and the continuous ones.

use std::time::Instant;

use rand::Rng;
use shunter_first_order::{Rounding, RoundingRequest, RoundingSchedule};
use shunter_model::Problem;
use shunter_task::TaskContext;

use crate::completion::Completion;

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

impl DiveStart<'_> {
    pub(crate) fn create_rounding(
        self,
        context: &mut dyn TaskContext,
        model: &Problem,
        schedule: RoundingSchedule,
    ) -> Rounding {
        let (Self { relaxation, values, duals }, seed) = (self, context.get_random().random());
        Rounding::new(RoundingRequest { model, relaxation, values, duals, schedule, seed })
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
    let mut rounding = start.create_rounding(context, model, schedule);
    let (mut unsettled_limit, mut previous_count) = (FIRST_UNSETTLED_LIMIT, REGION_UNSETTLED_LIMIT);
    let values = loop {
        let request_threads =
            |count: usize| (!context.should_stop()).then(|| count.min(thread_count));
        let point = rounding.run_phases(unsettled_limit, &request_threads)?;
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
