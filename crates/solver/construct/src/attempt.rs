//! What every method needs.

use std::time::Duration;

use shunter_clock::Instant;
use shunter_model::Problem;
use shunter_task::{Job, TaskContext};

use crate::{
    chain::{ChainStructure, RepairState},
    nearest_point::NearestPoint,
    portfolio::QUICK_DIVE_GAP,
};

/// Until there is an incumbent, further threads run other methods.
pub const MAX_THREAD_COUNT: usize = 10;
/// With fewer matrix entries for each thread, independent attempts gain more.
pub const NONZEROS_PER_THREAD: usize = 150_000;
/// Above this relative gap, an incumbent is likely a fallback, such as outsourcing every train.
const TRIVIAL_GAP: f64 = 0.4;

/// Returns the gap above which the time of a solution counts more than its objective. A short-lived process can
/// finish only such a dive.
pub fn get_urgent_gap(job: &Job) -> f64 {
    if job.get_assignment().is_short_lived { QUICK_DIVE_GAP } else { TRIVIAL_GAP }
}

/// Returns the relative gap, which is infinite without an incumbent or a bound.
pub fn compute_gap(job: &Job) -> f64 {
    let bound = job.get_bound().max(job.get_assignment().job_bound);
    job.get_incumbent()
        .map_or(f64::INFINITY, |best| (best.objective - bound) / (best.objective.abs() + 1e-9))
}

pub struct Attempt<'a> {
    pub context: &'a mut dyn TaskContext,
    pub job: &'a Job,
    pub problem: &'a Problem,
    pub structure: &'a ChainStructure,
    /// Receives the points of failed repairs.
    pub nearest_point: Option<&'a NearestPoint<RepairState>>,
    /// The costs of a quick dive, if they differ from those of `problem`.
    pub capped_problem: Option<&'a Problem>,
    /// Multiplies the work limits. It is 1 for the first attempts of a method.
    pub effort: f64,
    /// Whether any incumbent makes the attempt obsolete.
    pub ends_at_incumbent: bool,
    /// Whether the time of a first solution counts more than its objective.
    pub is_urgent: bool,
    /// Whether the relaxation needs a slack that `problem` lacks, or has become a better start than the dive had.
    pub is_start_outdated: &'a dyn Fn() -> bool,
    /// Whether a start needs the thread of this attempt.
    pub is_displaced: &'a dyn Fn() -> bool,
    /// Whether a better kind of dive is due.
    pub is_superseded: &'a dyn Fn() -> bool,
    /// Whether another dive waits for the threads of this one.
    pub is_dive_waiting: &'a dyn Fn() -> bool,
    /// Whether the dive has returned for that reason, and can continue.
    pub has_yielded: bool,
    /// Whether chains improve each solution.
    pub is_polished: bool,
    pub get_thread_limit: &'a dyn Fn() -> usize,
    /// Receives the objective of each point that a dive hands over.
    pub on_dive_objective: &'a dyn Fn(f64),
    /// A repair ends after this long without progress, if its work limit has not ended it.
    pub stall_timeout: Duration,
    /// The fewest violated rows that a repair has left.
    pub fewest_violations: usize,
    /// Whether the latest repair has stalled above the limit of a fleet.
    pub has_fleet_excess: bool,
    pub started_at: Instant,
}

impl<'a> Attempt<'a> {
    pub fn new(
        context: &'a mut dyn TaskContext,
        job: &'a Job,
        problem: &'a Problem,
        structure: &'a ChainStructure,
    ) -> Self {
        Self {
            context,
            job,
            problem,
            structure,
            nearest_point: None,
            capped_problem: None,
            effort: 1.0,
            stall_timeout: Duration::MAX,
            ends_at_incumbent: false,
            is_urgent: false,
            is_start_outdated: &|| false,
            is_displaced: &|| false,
            is_superseded: &|| false,
            is_dive_waiting: &|| false,
            has_yielded: false,
            is_polished: true,
            get_thread_limit: &|| MAX_THREAD_COUNT,
            on_dive_objective: &|_| {},
            fewest_violations: problem.row_count(),
            has_fleet_excess: false,
            started_at: Instant::now(),
        }
    }

    /// Returns whether the job has an incumbent that is not trivial.
    pub fn has_useful_incumbent(&self) -> bool {
        compute_gap(self.job) <= get_urgent_gap(self.job)
    }

    /// Returns whether a dive with other settings would use the threads better.
    pub fn is_dive_obsolete(&self) -> bool {
        let has_failed = (1..self.problem.row_count()).contains(&self.fewest_violations);
        (self.is_urgent && self.has_useful_incumbent())
            || ((self.is_superseded)() && (has_failed || self.job.get_incumbent().is_some()))
            || (has_failed && (self.is_start_outdated)())
    }

    pub fn should_stop(&self) -> bool {
        self.context.should_stop()
            || (self.is_displaced)()
            || (self.ends_at_incumbent && self.job.get_incumbent().is_some())
    }

    /// Returns how many threads the attempt may run now, or `None` if it has to stop.
    pub fn request_threads(&self, useful_count: usize) -> Option<usize> {
        let count = useful_count.min((self.get_thread_limit)()).max(1);
        (!self.should_stop()).then(|| self.context.reserve_threads(count))
    }
}
