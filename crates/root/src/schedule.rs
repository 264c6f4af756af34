//! Decides from the bounds so far how long a round is, and when the cut loop has stalled.

use serde::{Deserialize, Serialize};

const FIRST_ITERATION_LIMIT: u64 = 2000;
/// Short rounds find cuts sooner, and long rounds turn them into a bound. The length grows by `GROWTH`
/// whenever a round raises the bound by less than the relative `SLOW_GAIN`.
const SHORT_ITERATION_LIMIT: u64 = 1000;
const LONG_ITERATION_LIMIT: u64 = 3000;
const SLOW_GAIN: f64 = 1e-4;
const GROWTH: f64 = 1.25;
/// A round is extended by half, up to this often, while its bound lags the primal objective by more than
/// `LAG_FACTOR` times what its cuts have added to that. The first round assumes a relative `FIRST_GAIN`.
const EXTENSION_LIMIT: u32 = 3;
const LAG_FACTOR: f64 = 2.0;
const FIRST_GAIN: f64 = 0.005;
/// The tolerance of a short round. One huge cost or side can make any fixed relative tolerance too
/// loose, so it falls with the fourth power of the round length.
const LP_TOLERANCE: f64 = 5e-8;
/// The loop has stalled when this many rounds together have gained less than `STALL_GAIN`.
const STALL_ROUND_COUNT: usize = 10;
const STALL_GAIN: f64 = 5e-6;
/// The separation time per unit of relaxation time doubles, up to this limit, whenever those rounds
/// have gained less than the relative `SLOW_GAIN`.
const MAX_SEPARATION_FACTOR: u32 = 8;
/// Another bound is out of reach if it leads by this multiple of what those rounds have gained.
const OVERTAKING_FACTOR: f64 = 3.0;
/// The shorter history and the higher relative gain that apply beside a simplex tree.
const TREE_ROUND_COUNT: usize = 3;
const TREE_STALL_GAIN: f64 = 2e-5;

#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct RoundSchedule {
    /// The bound after each completed round.
    history: Vec<f64>,
    iteration_limit: u64,
    separation_factor: u32,
    extension_count: u32,
    /// After each completed round.
    primal_objectives: Vec<f64>,
    /// Of the current round. At 0, separation is due.
    pub remaining_iteration_count: u64,
}

impl RoundSchedule {
    pub fn new() -> Self {
        Self {
            history: Vec::new(),
            iteration_limit: SHORT_ITERATION_LIMIT,
            separation_factor: 1,
            extension_count: 0,
            primal_objectives: Vec::new(),
            remaining_iteration_count: FIRST_ITERATION_LIMIT,
        }
    }

    pub fn get_round_count(&self) -> usize {
        self.history.len()
    }

    pub fn get_tolerance(&self) -> f64 {
        LP_TOLERANCE * (SHORT_ITERATION_LIMIT as f64 / self.iteration_limit as f64).powi(4)
    }

    pub fn get_separation_factor(&self) -> f64 {
        self.separation_factor.into()
    }

    pub fn start_round(&mut self) {
        self.remaining_iteration_count = self.iteration_limit;
    }

    /// Returns whether further iterations are worth more than new cuts, which would disturb the duals.
    pub fn try_extend_round(&mut self, bound: f64, primal_objective: f64) -> bool {
        let gain = self
            .primal_objectives
            .last()
            .map_or(FIRST_GAIN * primal_objective.abs(), |old| primal_objective - old);
        let is_extended = self.extension_count < EXTENSION_LIMIT
            && primal_objective - bound
                > (LAG_FACTOR * gain).max(SLOW_GAIN * primal_objective.abs());
        if is_extended {
            self.extension_count += 1;
            self.remaining_iteration_count = self.iteration_limit / 2;
        }
        is_extended
    }

    pub fn finish_round(&mut self, bound: f64, primal_objective: f64) {
        self.extension_count = 0;
        self.primal_objectives.push(primal_objective);
        self.history.push(bound);
        self.remaining_iteration_count = 0;
        if self.has_gained_less(SLOW_GAIN * bound.abs(), 1) {
            self.iteration_limit =
                LONG_ITERATION_LIMIT.min((self.iteration_limit as f64 * GROWTH) as u64);
        }
        if self.get_round_count().is_multiple_of(STALL_ROUND_COUNT / 2)
            && self.has_gained_less(SLOW_GAIN * bound.abs(), STALL_ROUND_COUNT)
        {
            self.separation_factor = MAX_SEPARATION_FACTOR.min(2 * self.separation_factor);
        }
    }

    pub fn has_stalled(&self) -> bool {
        self.iteration_limit == LONG_ITERATION_LIMIT
            && self.separation_factor == MAX_SEPARATION_FACTOR
            && self.has_gained_less(STALL_GAIN * self.get_last_bound().abs(), STALL_ROUND_COUNT)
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
