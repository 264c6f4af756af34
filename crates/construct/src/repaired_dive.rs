//! A dive on the whole problem that hands its points to the repair.

use shunter_first_order::{Rounding, RoundingSchedule};
use shunter_model::Problem;
use shunter_task::{Job, TaskContext};

use crate::{attempt::Attempt, chain::ChainStructure, dive::DiveStart};

#[derive(Clone, Copy)]
pub struct DiveSettings {
    pub schedule: RoundingSchedule,
    /// The first repair starts when one in this many columns is unsettled.
    pub columns_per_unsettled: usize,
    /// The fraction of the gap that an epoch is expected to close. Without this credit, the policy
    /// would take the threads of a dive before it has any result.
    pub gain_per_epoch: f64,
}

pub const QUICK_DIVE: DiveSettings = DiveSettings {
    schedule: RoundingSchedule {
        warm_up_epoch_count: 6,
        warm_up_pull: 0.0,
        first_level: 0.1,
        level_growth: 1.1,
        epoch_length: 22,
        epoch_limit: 600,
    },
    columns_per_unsettled: 200,
    gain_per_epoch: 0.005,
};
pub const CAREFUL_DIVE: DiveSettings = DiveSettings {
    schedule: RoundingSchedule {
        first_level: 0.02,
        level_growth: 1.03,
        epoch_length: 35,
        epoch_limit: 900,
        ..QUICK_DIVE.schedule
    },
    columns_per_unsettled: 2000,
    gain_per_epoch: 0.001,
};
/// Holds each column at the plan's value, so the plan changes only where that is needed or pays.
pub const START_DIVE: DiveSettings = DiveSettings {
    schedule: RoundingSchedule {
        warm_up_epoch_count: 8,
        warm_up_pull: 3.0,
        first_level: 0.4,
        level_growth: 1.05,
        ..QUICK_DIVE.schedule
    },
    ..QUICK_DIVE
};

/// Dives on `problem`, repairs the point, submits it and offers it to the population of `job`. Returns
/// whether that gave a solution.
pub fn dive_and_repair(
    context: &mut dyn TaskContext,
    job: &Job,
    problem: &Problem,
    start: DiveStart,
    schedule: RoundingSchedule,
) -> bool {
    let structure = &ChainStructure::new(problem);
    let attempt = &mut Attempt::new(context, job, problem, structure);
    let settings = DiveSettings { schedule, gain_per_epoch: 0.0, ..CAREFUL_DIVE };
    RepairedDive::new(attempt, problem, start, settings).find_solution(attempt).is_some()
}

pub struct RepairedDive {
    rounding: Rounding,
    unsettled_limit: usize,
    gain_per_epoch: f64,
}

impl RepairedDive {
    /// `model` has the rows of the attempt's problem. The epochs grow with the attempt's effort.
    pub fn new(
        attempt: &mut Attempt,
        model: &Problem,
        start: DiveStart,
        settings: DiveSettings,
    ) -> Self {
        let DiveSettings { mut schedule, columns_per_unsettled, gain_per_epoch } = settings;
        schedule.epoch_length = (schedule.epoch_length as f64 * attempt.effort) as usize;
        Self {
            rounding: start.create_rounding(attempt.context, model, schedule),
            unsettled_limit: model.column_count() / columns_per_unsettled,
            gain_per_epoch,
        }
    }

    /// Repairs an early point, and after each failure one with fewer unsettled columns: a repair is
    /// quicker for most models, and the dive for the others. Returns the objective. After a stop
    /// request, another call continues.
    pub fn find_solution(&mut self, attempt: &mut Attempt) -> Option<f64> {
        loop {
            let request_threads = |useful_count| {
                if let Some(incumbent) = attempt.job.get_incumbent() {
                    let gap = (incumbent.objective - attempt.job.get_bound())
                        .min(incumbent.objective.abs());
                    attempt.context.record_gain(self.gain_per_epoch * gap);
                }
                attempt.request_threads(useful_count)
            };
            let point = self.rounding.run_phases(self.unsettled_limit, &request_threads)?;
            let count = point.get_unsettled_count();
            tracing::debug!(count, time = ?attempt.started_at.elapsed(), "unsettled columns");
            let objective = attempt.repair_point(&point.round_columns().values);
            if objective.is_some()
                || count == 0
                || attempt.should_stop()
                || !self.rounding.resume_phases()
            {
                return objective;
            }
            self.unsettled_limit = self.unsettled_limit.min(count) / 10;
        }
    }
}
