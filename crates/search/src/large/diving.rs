//! When to dive, and with how much effort.

use std::time::{Duration, Instant};

use shunter_first_order::RoundingSchedule;
use shunter_model::Problem;

use super::{
    Improvement,
    dive::{DiveStart, run_dive, run_hasty_dive},
};
use crate::pool::{Heuristic, Shared, ThreadContext};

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

/// A dive resumes when the repair of its point has failed for this long. Spare threads keep trying.
const REPAIR_STALL_TIME: Duration = Duration::from_millis(1500);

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
        if has_incumbent(context.shared) {
            return assignment.is_diver && is_careful_due;
        }
        // A repair can stall on a few rows, so dives go on until one gives a solution.
        (assignment.is_diver || !assignment.solves_root)
            && (is_careful_due
                || is_repairing
                || !self.improvement.is_point_expected(context.shared))
    }

    /// `borrow_threads` parks threads for the dive, at most as many as its argument, and returns the
    /// number that the dive may run.
    pub fn dive_from_relaxation(
        &mut self,
        context: &mut ThreadContext,
        (relaxation, values, duals): (&Problem, Vec<f64>, Vec<f64>),
        borrow_threads: &dyn Fn(usize) -> usize,
    ) {
        let (shared, improvement) = (context.shared, self.improvement);
        let (started_at, thread_count) = (Instant::now(), borrow_threads(usize::MAX));
        let start = DiveStart { relaxation, values: &values, duals: &duals };
        if has_incumbent(shared) {
            self.next_careful_round = ROUND_GROWTH * self.round_count;
            let is_obsolete = || !improvement.link.get_assignment().is_diver;
            if let Some(values) =
                run_dive(context, self.problem, start, CAREFUL_DIVE, thread_count, &is_obsolete)
            {
                improvement.offer_challenger(context, values);
                improvement.exchange_solutions(context);
            }
        } else {
            let mut repair = |context: &mut ThreadContext, values| {
                borrow_threads(1);
                let is_repaired = repair_point(context, improvement, values);
                borrow_threads(thread_count);
                is_repaired
            };
            let (effort, is_obsolete) = ((QUICK_DIVE, thread_count), || has_incumbent(shared));
            run_hasty_dive(context, self.problem, start, effort, &is_obsolete, &mut repair);
        }
        self.last_dive_time = started_at.elapsed();
    }
}

/// Replaces an unfinished repair by one of `values`, and joins it while it succeeds. Returns whether
/// there is a solution.
pub(super) fn repair_point(
    context: &mut ThreadContext,
    improvement: &Improvement,
    values: Vec<f64>,
) -> bool {
    improvement.abandon_repair(context.shared);
    improvement.repair.reset_counts();
    improvement.offer_point(values);
    while improvement.is_repairing()
        && improvement.repair.get_stall_time() < REPAIR_STALL_TIME
        && !context.should_stop()
    {
        improvement.run_attempt(context, 0);
    }
    improvement.exchange_solutions(context);
    improvement.has_feasible_point()
}

fn has_incumbent(shared: &Shared) -> bool {
    shared.lock_state().incumbent_objective.is_some()
}
