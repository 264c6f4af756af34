//! Decides from the bounds so far how long a round is, and when the cut loop has stalled.

use serde::{Deserialize, Serialize};

const FIRST_ITERATION_LIMIT: u64 = 2000;
/// Short rounds find cuts sooner, and long rounds turn them into a bound. The length grows by `GROWTH`
/// whenever a round raises the bound by less than the relative `SLOW_GAIN`.
const SHORT_ITERATION_LIMIT: u64 = 1000;
const LONG_ITERATION_LIMIT: u64 = 3000;
const SLOW_GAIN: f64 = 1e-4;
const GROWTH: f64 = 1.25;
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

#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct RoundSchedule {
    /// The bound after each completed round.
    history: Vec<f64>,
    iteration_limit: u64,
    separation_factor: u32,
    /// Of the current round. At 0, separation is due.
    pub remaining_iteration_count: u64,
}

impl RoundSchedule {
    pub fn new() -> Self {
        Self {
            history: Vec::new(),
            iteration_limit: SHORT_ITERATION_LIMIT,
            separation_factor: 1,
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

    pub fn finish_round(&mut self, bound: f64) {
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

    /// Returns whether further rounds are unlikely to reach `other_bound`.
    pub fn is_overtaken_by(&self, other_bound: f64) -> bool {
        let lead = other_bound - self.get_last_bound();
        lead > 0.0 && self.has_gained_less(lead / OVERTAKING_FACTOR, STALL_ROUND_COUNT)
    }

    fn get_last_bound(&self) -> f64 {
        *self.history.last().unwrap_or(&f64::NEG_INFINITY)
    }

    fn has_gained_less(&self, gain_limit: f64, round_count: usize) -> bool {
        let Some(earlier) = self.history.len().checked_sub(1 + round_count) else { return false };
        let gain = self.get_last_bound() - self.history[earlier];
        gain.is_nan() || gain.is_finite() && gain <= gain_limit
    }
}
