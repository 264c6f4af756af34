//! When to dive, and with how much effort.

use std::time::{Duration, Instant};

use shunter_first_order::RoundingSchedule;
use shunter_model::Problem;

use super::{
    Improvement,
    dive::{DiveStart, run_dive},
};
use crate::pool::ThreadContext;

/// Gives the first solution.
const QUICK_DIVE: RoundingSchedule = RoundingSchedule {
    warm_up_epoch_count: 2,
    warm_up_pull: 0.0,
    first_level: 0.1,
    level_growth: 1.1,
    epoch_length: 22,
    epoch_limit: 600,
};
const CAREFUL_DIVE: RoundingSchedule = RoundingSchedule {
    first_level: 0.02,
    level_growth: 1.03,
    epoch_length: 35,
    epoch_limit: 900,
    ..QUICK_DIVE
};

/// The first rounds of cuts make a dive some percent better.
const FIRST_CAREFUL_ROUND: usize = 6;
/// The next dive waits for this many times the rounds of the last.
const ROUND_GROWTH: usize = 4;

/// The dives of one process.
pub(super) struct Diver<'a> {
    improvement: &'a Improvement,
    problem: &'a Problem,
    /// The rounds of the root at the last call of [`Self::is_dive_due`].
    round_count: usize,
    next_careful_round: usize,
    last_dive_time: Duration,
}

impl<'a> Diver<'a> {
    pub fn new(improvement: &'a Improvement, problem: &'a Problem) -> Self {
        Self {
            improvement,
            problem,
            round_count: 0,
            next_careful_round: FIRST_CAREFUL_ROUND,
            last_dive_time: Duration::ZERO,
        }
    }

    /// Returns whether to dive from the root's solution after `round_count` rounds.
    pub fn is_dive_due(&mut self, context: &ThreadContext, round_count: usize) -> bool {
        self.round_count = round_count;
        let assignment = self.improvement.link.get_assignment();
        let is_careful_due = round_count >= self.next_careful_round;
        // A dive would take the threads of a repair, and then discard its work.
        let is_repairing = self.improvement.is_repairing();
        if is_repairing && self.improvement.repair.get_stall_time() <= self.last_dive_time {
            return false;
        }
        if has_incumbent(context) {
            return assignment.is_diver && is_careful_due;
        }
        // A repair can stall on a few rows, so dives go on until one gives a solution.
        (assignment.is_diver || !assignment.solves_root)
            && (is_careful_due
                || is_repairing
                || !self.improvement.is_point_expected(context.shared))
    }

    pub fn dive_from_relaxation(
        &mut self,
        context: &mut ThreadContext,
        (relaxation, values, duals): (&Problem, Vec<f64>, Vec<f64>),
        thread_count: usize,
    ) {
        let (shared, link) = (context.shared, &self.improvement.link);
        let is_careful = self.round_count >= self.next_careful_round;
        if is_careful && has_incumbent(context) {
            self.next_careful_round = ROUND_GROWTH * self.round_count;
        }
        let is_obsolete = || {
            !(is_careful && link.get_assignment().is_diver)
                && shared.lock_state().incumbent_objective.is_some()
        };
        let schedule = if is_careful { CAREFUL_DIVE } else { QUICK_DIVE };
        let start = DiveStart { relaxation, values: &values, duals: &duals };
        let started_at = Instant::now();
        let values = run_dive(context, self.problem, start, schedule, thread_count, &is_obsolete);
        self.last_dive_time = started_at.elapsed();
        if let Some(values) = values {
            self.improvement.abandon_repair(shared);
            self.improvement.repair.reset_counts();
            self.improvement.offer_challenger(context, values);
            self.improvement.exchange_solutions(context);
        }
    }
}

fn has_incumbent(context: &ThreadContext) -> bool {
    context.shared.lock_state().incumbent_objective.is_some()
}
