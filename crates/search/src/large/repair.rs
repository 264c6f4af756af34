//! Chooses the neighbourhoods that make an infeasible point feasible.
//!
//! Each level doubles the size of the neighbourhoods and the penalty on violations. The levels take
//! turns by the time that they have used, and a success counts only a little. A large attempt takes a
//! thousand times as long as a small one, so turns by count would give it all threads.

use std::time::{Duration, Instant};

use parking_lot::Mutex;
use rand::seq::IndexedRandom;
use shunter_lns::{ClassSet, Guide, Region, RowStructure, Shape, WorkingPoint, select_columns};

use crate::pool::ThreadContext;

const SMALLEST_SIZE: usize = 1000;
const LEVEL_COUNT: usize = 7;
/// The middle levels had most of the successes on all measured models.
const TIME_SHARES: [f64; LEVEL_COUNT] = [0.3, 0.6, 1.0, 1.0, 0.3, 0.1, 0.1];
/// The estimated time of an attempt at level 0, and its factor for each level.
const FIRST_SECONDS: (f64, f64) = (0.004, 4.0);
/// The share of its time that a successful attempt is charged.
const SUCCESS_CHARGE: f64 = 0.1;
/// The point is abandoned after all attempts have failed for this long.
const STALL_TIME_LIMIT: Duration = Duration::from_secs(30);

struct RepairState {
    /// By level, with an estimate for the running attempts.
    charged_seconds: [f64; LEVEL_COUNT],
    /// The time of the first failure since the last success.
    failing_since: Option<Instant>,
}

impl Default for RepairState {
    fn default() -> Self {
        Self { charged_seconds: std::array::from_fn(estimate_seconds), failing_since: None }
    }
}

fn estimate_seconds(level: usize) -> f64 {
    FIRST_SECONDS.0 * FIRST_SECONDS.1.powi(level as i32)
}

#[derive(Default)]
pub(super) struct Repair(Mutex<RepairState>);

pub(super) struct RepairAttempt {
    pub columns: Vec<u32>,
    pub size: usize,
    /// The penalty of a violation, relative to the largest cost.
    pub penalty_factor: f64,
    /// The level and the start time, for [`Repair::record_attempt`].
    pub turn: (usize, Instant),
}

impl Repair {
    pub fn plan_attempt(
        &self,
        context: &mut ThreadContext,
        point: &WorkingPoint,
        guide: &Guide,
        structure: &RowStructure,
    ) -> RepairAttempt {
        let (turn @ (level, _), random) = (self.take_turn(), &mut context.random);
        let shape = *Shape::ALL.choose(random).expect("there is a shape");
        let region = Region { shape, classes: ClassSet::ALL, size: SMALLEST_SIZE << level };
        RepairAttempt {
            columns: select_columns(point, guide, structure, region, random),
            size: region.size,
            penalty_factor: f64::from(4 << level),
            turn,
        }
    }

    fn take_turn(&self) -> (usize, Instant) {
        let seconds = &mut self.0.lock().charged_seconds;
        let get_usage = |level: usize| seconds[level] / TIME_SHARES[level];
        let level = (0..LEVEL_COUNT)
            .min_by(|&first, &second| get_usage(first).total_cmp(&get_usage(second)));
        let level = level.expect("there is a level");
        seconds[level] += estimate_seconds(level);
        (level, Instant::now())
    }

    pub fn record_attempt(&self, (level, started_at): (usize, Instant), is_success: bool) {
        let (mut state, seconds) = (self.0.lock(), started_at.elapsed().as_secs_f64());
        let charge = if is_success { SUCCESS_CHARGE * seconds } else { seconds };
        let total = &mut state.charged_seconds[level];
        // A reset during the attempt has removed its estimate.
        *total = (*total - estimate_seconds(level)).max(0.0) + charge;
        state.failing_since =
            (!is_success).then(|| state.failing_since.unwrap_or_else(Instant::now));
    }

    /// Returns for how long all attempts have failed.
    pub fn get_stall_time(&self) -> Duration {
        self.0.lock().failing_since.map_or(Duration::ZERO, |time| time.elapsed())
    }

    pub fn is_hopeless(&self) -> bool {
        self.get_stall_time() > STALL_TIME_LIMIT
    }

    pub fn reset_counts(&self) {
        *self.0.lock() = RepairState::default();
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn a_slow_level_waits_until_the_others_have_used_as_much_time() {
        let (repair, mut counts) = (Repair::default(), [0; LEVEL_COUNT]);
        // No attempt ends, so each is charged its estimate.
        (0..1000).for_each(|_| counts[repair.take_turn().0] += 1);
        assert!(counts.windows(2).all(|pair| pair[0] >= pair[1]), "{counts:?}");
        assert!(counts[3] > 0, "{counts:?}");
    }
}
