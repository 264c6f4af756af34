//! Decides from the bounds so far how long a round is, and when the cut loop has stalled.

use std::time::Duration;

use serde::{Deserialize, Serialize};
use shunter_settings::define_number;

const FIRST_ITERATION_LIMIT: u64 = 1000;
/// Short rounds find cuts sooner, and long rounds turn them into a bound. The length grows by `GROWTH`
/// whenever a round raises the bound by less than the relative `SLOW_GAIN`.
const MIN_ITERATION_LIMIT: u64 = 600;
const MAX_ITERATION_LIMIT: u64 = 3000;
const SHORT_ITERATION_LIMIT: u64 = 500;
define_number!(OVERLAPPED_ITERATION_LIMIT: usize, "root.overlapped_iterations", 300, 50..=10_000, "LP iterations between the separations of a large cluster");
define_number!(MIN_SEPARATION_FACTOR: f64, "root.separation_factor", 0.4, 0.1..=3.0, "The least time of a separation over that of its LP");
const SLOW_GAIN: f64 = 1e-4;
const GROWTH: f64 = 1.25;
/// A round is extended by half, up to this often, while the error of its objectives is more than
/// `LAG_FACTOR` times what its cuts have added to the primal one. The first round assumes a relative `FIRST_GAIN`.
const EXTENSION_LIMIT: u32 = 3;
const MIN_EXTENSION_LENGTH: u64 = 500;
const LAG_FACTOR: f64 = 2.0;
const FIRST_GAIN: f64 = 0.005;
/// Cuts for a point with this relative error are useless, so the first round is extended further.
const USELESS_ERROR: f64 = 0.04;
const USELESS_EXTENSION_LIMIT: u32 = 22;
/// Below this relative change of a round, the primal weight is damped.
const SETTLED_CHANGE: f64 = 0.015;
/// The tolerance of a short round. One huge cost or side can make any fixed relative tolerance too
/// loose, so it falls with the third power of the round length.
const LP_TOLERANCE: f64 = 5e-8;
/// A loop has stalled when this many rounds together have gained less than the relative `STALL_GAIN`, or
/// for a small model `SMALL_STALL_GAIN`, with at least this effort.
const STALL_ROUND_COUNT: usize = 10;
const STALL_GAIN: f64 = 1e-7;
const SMALL_STALL_GAIN: f64 = 5e-6;
const STALL_EFFORT: u32 = 4;
/// The effort doubles whenever those rounds have gained less than `SLOW_GAIN`. It multiplies the
/// iterations, steps and seconds of a round, and its square root the sizes of regions and windows.
const MAX_EFFORT: u32 = 64;
/// Larger dense tableaus would take too much memory.
const MAX_SIZE_FACTOR: usize = 4;
/// The separation time per unit of LP time, and its limit.
const SEPARATION_FACTOR: f64 = 3.0;
const MAX_SEPARATION_DURATION: Duration = Duration::from_secs(8);
/// On few threads, the limit is this multiple of the LP time instead.
const SLOW_LP_FACTOR: f64 = 1.2;
/// The early rounds move the duals too far for the LP of a region to predict the solution. So the steps
/// of a region grow with this power of the completed rounds, and its time in proportion to them.
const STEP_COUNT_EXPONENT: f64 = 1.2;
const FIRST_STEP_COUNT: f64 = 4.0;
/// With enough threads, a step gains little from more time.
const MAX_STEP_DURATION: Duration = Duration::from_millis(250);
const MAX_STEP_COUNT: usize = 48;
const ROUNDS_PER_LP_DURATION: f64 = 3.0;
/// Another bound is out of reach if it leads by this multiple of what those rounds have gained.
const OVERTAKING_FACTOR: f64 = 3.0;
/// The shorter history and the higher relative gain that apply beside a simplex tree.
const TREE_ROUND_COUNT: usize = 3;
const TREE_STALL_GAIN: f64 = 2e-5;

/// How far the LP converges before its solution is separated.
#[derive(Clone, Copy, PartialEq)]
pub enum RoundLength {
    /// Until its bound is near its value. That is cheap in the first round and for a model with one region.
    Long,
    /// Only as far as the regions need. The bound is polished while they are separated.
    Short,
    /// The same where the regions have so many threads that the LP also iterates during their separation.
    Overlapped,
}

#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct RoundSchedule {
    /// The bound after each completed round.
    pub history: Vec<f64>,
    iteration_limit: u64,
    effort: u32,
    extension_count: u32,
    /// After each completed round.
    pub primal_objectives: Vec<f64>,
    /// Of the current round. At 0, separation is due.
    pub remaining_iteration_count: u64,
}

impl RoundSchedule {
    pub fn new() -> Self {
        Self {
            history: Vec::new(),
            iteration_limit: MIN_ITERATION_LIMIT,
            effort: 1,
            extension_count: 0,
            primal_objectives: Vec::new(),
            remaining_iteration_count: FIRST_ITERATION_LIMIT,
        }
    }

    pub fn get_round_count(&self) -> usize {
        self.history.len()
    }

    pub fn get_tolerance(&self) -> f64 {
        LP_TOLERANCE * (MIN_ITERATION_LIMIT as f64 / self.iteration_limit as f64).powi(3)
    }

    /// Returns the time for the regions, after a round whose serial stages have taken `lp_duration`. One step in each
    /// region takes `sweep_duration`.
    pub fn compute_separation_duration(
        &self,
        lp_duration: Duration,
        sweep_duration: Duration,
    ) -> Duration {
        let factor = SEPARATION_FACTOR
            .min((self.effort as usize * self.get_round_count()) as f64 / ROUNDS_PER_LP_DURATION);
        let limit =
            (self.effort * MAX_SEPARATION_DURATION).max(lp_duration.mul_f64(SLOW_LP_FACTOR));
        let max_duration = lp_duration.mul_f64(factor).min(limit);
        // A step in a region gains less than one on the whole LP, so more rounds are worth more than further steps.
        let min_factor =
            SEPARATION_FACTOR.min(f64::from(self.effort) * MIN_SEPARATION_FACTOR.get_value());
        let step_duration = self.get_step_limit() as u32 * MAX_STEP_DURATION;
        let min_duration = lp_duration.mul_f64(min_factor).min(limit).min(step_duration);
        sweep_duration.min(max_duration).max(min_duration)
    }

    /// Returns whether the first round has no `bound` near the `lagrangian` of its LP.
    pub fn lacks_useful_bound(&self, bound: f64, lagrangian: f64) -> bool {
        self.history.is_empty() && lagrangian - bound > lagrangian.abs() / 2.0
    }

    /// Returns the most steps of the loop of a region.
    pub fn get_step_limit(&self) -> usize {
        self.effort as usize
            * ((FIRST_STEP_COUNT * (self.get_round_count() as f64).powf(STEP_COUNT_EXPONENT))
                as usize)
                .clamp(1, MAX_STEP_COUNT)
    }

    pub fn get_size_factor(&self) -> usize {
        MAX_SIZE_FACTOR.min(self.effort.isqrt() as usize)
    }

    pub fn start_round(&mut self, length: RoundLength) {
        let limit = match length {
            RoundLength::Long => self.iteration_limit,
            RoundLength::Short => SHORT_ITERATION_LIMIT,
            RoundLength::Overlapped => OVERLAPPED_ITERATION_LIMIT.get_value() as u64,
        };
        self.remaining_iteration_count = limit * u64::from(self.effort);
        self.extension_count = if length == RoundLength::Long { 0 } else { EXTENSION_LIMIT };
    }

    /// Returns whether further iterations are worth more than new cuts, which would disturb the duals.
    pub fn try_extend_round(&mut self, error: f64, primal_objective: f64) -> bool {
        let gain = self
            .primal_objectives
            .last()
            .map_or(FIRST_GAIN * primal_objective.abs(), |old| primal_objective - old);
        let is_useless = self.history.is_empty() && error > USELESS_ERROR * primal_objective.abs();
        let is_extended = self.extension_count
            < if is_useless { USELESS_EXTENSION_LIMIT } else { EXTENSION_LIMIT }
            && error > (LAG_FACTOR * gain).max(SLOW_GAIN * primal_objective.abs());
        if is_extended {
            self.extension_count += 1;
            self.remaining_iteration_count = MIN_EXTENSION_LENGTH.max(self.iteration_limit / 2);
        }
        is_extended
    }

    /// Like [`Self::try_extend_round`], for the `lag` of a polished bound. The first cuts gain more than a
    /// moderate lag, and no number of iterations is known to end an infinite one.
    pub fn try_extend_for_bound(&mut self, lag: f64, primal_objective: f64) -> bool {
        let is_due = match self.history.is_empty() {
            true if lag.is_finite() => lag > USELESS_ERROR * primal_objective.abs(),
            _ => self.extension_count < EXTENSION_LIMIT,
        };
        is_due && self.try_extend_round(lag, primal_objective)
    }

    pub fn finish_round(&mut self, bound: f64, primal_objective: f64) {
        self.extension_count = 0;
        self.primal_objectives.push(primal_objective);
        self.history.push(bound);
        self.remaining_iteration_count = 0;
        if self.has_gained_less(SLOW_GAIN * bound.abs(), 1) {
            self.iteration_limit =
                MAX_ITERATION_LIMIT.min((self.iteration_limit as f64 * GROWTH) as u64);
        }
        if self.get_round_count().is_multiple_of(STALL_ROUND_COUNT / 2)
            && self.has_gained_less(SLOW_GAIN * bound.abs(), STALL_ROUND_COUNT)
        {
            self.effort = MAX_EFFORT.min(2 * self.effort);
        }
    }

    pub fn has_stalled(&self, is_small: bool) -> bool {
        let gain = if is_small { SMALL_STALL_GAIN } else { STALL_GAIN };
        self.effort >= STALL_EFFORT
            && self.has_gained_less(gain * self.get_last_bound().abs(), STALL_ROUND_COUNT)
    }

    /// Returns whether further rounds are unlikely to raise `job_bound`. A simplex tree can end the job,
    /// so the rounds yield to it sooner.
    pub fn is_overtaken(&self, job_bound: f64, has_tree: bool) -> bool {
        // The job's bound may be this one, rounded up to an attainable objective.
        let lead = job_bound - TREE_STALL_GAIN * job_bound.abs() - self.get_last_bound();
        let round_count = if has_tree { TREE_ROUND_COUNT } else { STALL_ROUND_COUNT };
        lead > 0.0 && self.has_gained_less(lead / OVERTAKING_FACTOR, round_count)
            || has_tree
                && self.has_gained_less(
                    TREE_STALL_GAIN * self.get_last_bound().abs(),
                    2 * TREE_ROUND_COUNT,
                )
    }

    /// Returns whether the last round has moved the primal objective and the bound only a little.
    pub fn has_settled(&self) -> bool {
        let Some(&[old_objective, objective]) = self.primal_objectives.last_chunk() else {
            return false;
        };
        let error = (objective - old_objective).abs().max(objective - self.get_last_bound());
        error < SETTLED_CHANGE * objective.abs()
    }

    fn get_last_bound(&self) -> f64 {
        *self.history.last().unwrap_or(&f64::NEG_INFINITY)
    }

    fn has_gained_less(&self, gain_limit: f64, round_count: usize) -> bool {
        let Some(earlier) = self.history.len().checked_sub(1 + round_count) else { return false };
        let gain = self.get_last_bound() - self.history[earlier];
        // The certified bound of a slowly converging LP can stand still for rounds while the cuts gain.
        let primal_gain =
            self.primal_objectives[earlier + round_count] - self.primal_objectives[earlier];
        (gain.is_nan() || gain.is_finite() && gain <= gain_limit)
            && (round_count == 1 || primal_gain <= gain_limit)
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    fn run_rounds(round_count: u32, relative_gain: f64) -> RoundSchedule {
        let mut schedule = RoundSchedule::new();
        for bound in (0..round_count).map(|round| 1.0 + relative_gain * f64::from(round)) {
            schedule.finish_round(bound, bound);
        }
        schedule
    }

    #[test]
    fn weight_is_damped_only_after_a_small_change() {
        assert!(!run_rounds(1, 0.0).has_settled() && !run_rounds(3, 0.05).has_settled());
        assert!(run_rounds(3, 1e-3).has_settled());
    }

    #[test]
    fn first_round_is_extended_further_while_its_point_is_useless() {
        let count_extensions = |error: f64| {
            let mut schedule = RoundSchedule::new();
            (0..100).take_while(|_| schedule.try_extend_round(error, -100.0)).count() as u32
        };
        let expected = [0, EXTENSION_LIMIT, USELESS_EXTENSION_LIMIT];
        assert_eq!([0.1, 2.0, 50.0].map(count_extensions), expected);
    }

    #[test]
    fn separation_lasts_one_sweep_within_limits_that_follow_the_lp() {
        let compute_seconds = |(relative_gain, sweep_seconds)| {
            let [lp_duration, sweep_duration] = [5, sweep_seconds].map(Duration::from_secs);
            let schedule = run_rounds(20, relative_gain);
            schedule.compute_separation_duration(lp_duration, sweep_duration).as_secs()
        };
        let cases = [(1e-3, 100), (1e-3, 3), (1e-3, 0), (1e-7, 0)];
        assert_eq!(cases.map(compute_seconds), [8, 3, 2, 8]);
    }

    #[test]
    fn slow_rounds_of_a_large_model_get_more_effort_and_end_only_without_gain() {
        let (fast, slow) = (run_rounds(200, 1e-3), run_rounds(200, 1e-7));
        assert_eq!((fast.effort, fast.get_size_factor()), (1, 1));
        assert_eq!((slow.effort, slow.get_size_factor()), (MAX_EFFORT, MAX_SIZE_FACTOR));
        assert!(slow.has_stalled(true) && !slow.has_stalled(false));
        assert!(run_rounds(200, 0.0).has_stalled(false));
    }
}
