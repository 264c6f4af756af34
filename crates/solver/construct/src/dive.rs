//! Rounds a first-order solution by penalties, and hands its points to the repair.

use rand::Rng;
use shunter_clock::Instant;
use shunter_first_order::{Rounding, RoundingRequest, RoundingSchedule};
use shunter_model::Problem;
use shunter_task::{Job, TaskContext};

use crate::{
    attempt::Attempt,
    chain::ChainStructure,
    dive_variants::{CAREFUL_DIVE, DiveSettings},
};

/// An early repair waits until at most one in this many columns is unsettled.
const EARLY_COLUMNS_PER_UNSETTLED: usize = 5;
/// After a repair, the next one waits for this share of its unsettled columns.
const EARLY_REPAIR_SHARE: f64 = 0.3;
const LATE_REPAIR_SHARE: f64 = 0.35;
/// A dive ends once its rounding has stalled this often.
const MAX_STALL_COUNT: usize = 3;
/// A stall with more than one in this many columns unsettled gives no new point to repair.
const STALLED_COLUMNS_PER_UNSETTLED: usize = 25;
const SMALL_MARGIN_SHARE: f64 = 0.01;
const MAX_UNIMPROVED_REPAIR_COUNT: usize = 2;
const MIN_UNIMPROVED_ROW_COUNT: usize = 15;

/// An iterate of the first-order solver.
pub struct DiveStart<'a> {
    /// The model, with or without cuts. Its costs may differ.
    pub relaxation: &'a Problem,
    pub values: &'a [f64],
    pub duals: &'a [f64],
}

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
    let settings = DiveSettings { schedule, ..CAREFUL_DIVE };
    RepairedDive::new(attempt, problem, start, settings).find_solution(attempt).is_some()
}

pub struct RepairedDive {
    rounding: Rounding,
    settings: DiveSettings,
    /// The next repair waits for at most this many unsettled columns.
    unsettled_limit: usize,
    stall_count: usize,
    /// The repairs in a row that left many violated rows, and hardly fewer than the earlier ones.
    unimproved_repair_count: usize,
    /// The objective of the best solution so far.
    pub objective: Option<f64>,
}

impl RepairedDive {
    /// `model` has the rows of the attempt's problem.
    pub fn new(
        attempt: &mut Attempt,
        model: &Problem,
        start: DiveStart,
        settings: DiveSettings,
    ) -> Self {
        let DiveStart { relaxation, values, duals } = start;
        let DiveSettings { schedule, margin_share, cold_epoch_count, .. } = settings;
        let seed = attempt.context.get_random().random();
        let request = RoundingRequest {
            model,
            relaxation,
            values,
            duals,
            schedule,
            margin_share,
            is_urgent: attempt.is_urgent,
            cold_epoch_count,
            seed,
        };
        Self {
            rounding: Rounding::new(request),
            settings,
            unsettled_limit: model.column_count() / EARLY_COLUMNS_PER_UNSETTLED,
            stall_count: 0,
            unimproved_repair_count: 0,
            objective: None,
        }
    }

    /// Returns whether the dive started without a solved relaxation.
    pub fn is_cold(&self) -> bool {
        self.settings.cold_epoch_count > 0
    }

    /// Stiff penalties cannot free a vehicle any more, so a new dive with a larger margin succeeds sooner.
    fn is_margin_small(&self) -> bool {
        !self.settings.repairs_early
            && (1e-9..SMALL_MARGIN_SHARE).contains(&self.settings.margin_share)
    }

    /// Returns whether the violations do not fall with the unsettled columns. They then stem from a
    /// relaxation that had not converged, and the pulls keep it from converging.
    pub fn has_infeasible_start(&self) -> bool {
        self.unimproved_repair_count >= MAX_UNIMPROVED_REPAIR_COUNT
    }

    /// Without a useful incumbent, repairs early points too: a repair is quicker for most models,
    /// and the dive for the others. Returns the objective. After a stop request it returns `None`, and
    /// another call continues.
    pub fn find_solution(&mut self, attempt: &mut Attempt) -> Option<f64> {
        let column_count = attempt.problem.column_count();
        let final_limit = column_count / self.settings.columns_per_unsettled;
        loop {
            let request_threads = |useful_count| {
                attempt.request_threads(useful_count).filter(|_| !attempt.is_dive_obsolete())
            };
            let started_at = Instant::now();
            let point = self.rounding.run_phases(self.unsettled_limit, &request_threads)?;
            let count = point.get_unsettled_count();
            (attempt.on_dive_objective)(attempt.problem.compute_objective(&point.values));
            let is_final = count <= final_limit || count > self.unsettled_limit;
            let dive_time = started_at.elapsed();
            if is_final || !attempt.has_useful_incumbent() && self.settings.repairs_early {
                tracing::debug!(count, time = ?attempt.started_at.elapsed(), "unsettled columns");
                // The dive would take about this long again to give the repair an easier point.
                attempt.stall_timeout = match count > 0 && count <= self.unsettled_limit {
                    // A first dive is short, and further epochs rarely give an easier point.
                    true if attempt.job.get_incumbent().is_none() && attempt.is_urgent => {
                        dive_time / 3
                    }
                    true => dive_time / 8,
                    false => attempt.started_at.elapsed() / 4,
                };
                let previous_count = attempt.fewest_violations;
                // A new repair of as many columns would start behind the one that has stalled.
                let is_far =
                    count > self.unsettled_limit.max(column_count / STALLED_COLUMNS_PER_UNSETTLED);
                let is_repeated = is_far && previous_count < attempt.problem.row_count();
                let objective = match is_repeated {
                    true => attempt.continue_nearest_repair(),
                    false => attempt.repair_point(&point.round_columns()),
                };
                let is_unimproved = !is_repeated
                    && attempt.fewest_violations
                        > (previous_count * 3 / 4).max(MIN_UNIMPROVED_ROW_COUNT);
                self.unimproved_repair_count =
                    if is_unimproved { self.unimproved_repair_count + 1 } else { 0 };
                self.objective = objective.into_iter().chain(self.objective).reduce(f64::min);
                if (is_final || attempt.ends_at_incumbent) && objective.is_some() {
                    return self.objective;
                } else if is_final && attempt.should_stop() {
                    return None;
                } else if (is_repeated && attempt.is_urgent && self.stall_count > 0)
                    || (is_final && attempt.has_fleet_excess && self.is_margin_small())
                {
                    return self.objective;
                }
            }
            self.stall_count += usize::from(count > self.unsettled_limit);
            if count == 0
                || self.has_infeasible_start()
                || self.stall_count == MAX_STALL_COUNT
                || !self.rounding.resume_phases()
            {
                return self.objective;
            }
            let share = if is_final { LATE_REPAIR_SHARE } else { EARLY_REPAIR_SHARE };
            self.unsettled_limit = (share * count as f64) as usize;
            if !is_final {
                self.unsettled_limit = self.unsettled_limit.max(final_limit);
            }
            if self.objective.is_none() && (attempt.is_dive_waiting)() {
                attempt.has_yielded = true;
                return None;
            }
        }
    }
}

#[cfg(test)]
mod tests {
    use shunter_task::{Assignment, Solution};

    use super::*;
    use crate::{
        dive_variants::create_dive,
        portfolio::{Method, Plan},
        testing::{TestContext, build_circulation_problem},
    };

    #[test]
    fn a_short_lived_process_replaces_a_poor_incumbent_by_its_shortest_dive() {
        let (problem, job) = (build_circulation_problem(1), Job::new(1, true, |_| {}));
        let structure = ChainStructure::new(&problem);
        job.record_bound(70.0);
        let values = vec![0.0; problem.column_count()].into();
        job.set_incumbent(Solution { objective: 100.0, values });
        let method = Method::QuickDive;
        let plan = Plan { method, index: 0, failed_dive_count: 0, effort: 1.0, state: None };
        for is_short_lived in [false, true] {
            job.set_assignment(Assignment { is_short_lived, ..job.get_assignment() });
            let mut context = TestContext::new(&problem, &job, 1);
            let attempt = Attempt::new(&mut context, &job, &problem, &structure);
            let attempt = &mut Attempt { is_urgent: true, ..attempt };
            let schedule = create_dive(attempt, &plan, 0, 1).settings.schedule;
            assert_eq!(schedule.warm_up_epoch_count == 0, is_short_lived);
            assert_eq!(attempt.has_useful_incumbent(), !is_short_lived);
        }
    }
}
