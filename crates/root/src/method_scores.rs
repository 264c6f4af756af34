//! Divides the time among the separation methods by the bound that their cuts have recently gained.
//!
//! When the small windows stop gaining, the time therefore moves to the larger ones.

use rand::{Rng, seq::IndexedRandom};
use serde::{Deserialize, Serialize};
use shunter_cuts::SeparationMethod;

pub const METHOD_COUNT: usize = SeparationMethod::ALL.len();
/// The first methods are so cheap that each region of the first round gets them before any other.
pub const BASE_METHOD_COUNT: usize = 3;

/// The share of the history that a round keeps.
const DECAY: f64 = 0.7;
/// Each method counts as having had this many calls too. Their duration is the mean of the first method
/// times the growth to the power of the index, so the cheap methods are tried first.
const PRIOR_CALL_COUNT: f64 = 0.01;
const PRIOR_GROWTH: f64 = 1.25;
/// After the first rounds, the prior share of a method is at most this one plus a multiple of its measured share.
const MIN_PRIOR_SHARE: f64 = 0.005;
const MAX_PRIOR_FACTOR: f64 = 3.0;

/// The source of a cut. Its gain is `violation` times its dual.
#[derive(Clone, Copy, Debug, Serialize, Deserialize)]
pub struct CutOrigin {
    pub method: usize,
    /// At the point that was separated.
    pub violation: f32,
}

/// By index in [`SeparationMethod::ALL`].
#[derive(Clone, Debug, Default, Serialize, Deserialize)]
pub struct MethodScores {
    /// The sum of each round's shares of that round's gain.
    gain_shares: [f64; METHOD_COUNT],
    costs: MethodCosts,
}

/// By index in [`SeparationMethod::ALL`].
#[derive(Clone, Debug, Default, Serialize, Deserialize)]
pub struct MethodCosts {
    pub seconds: [f64; METHOD_COUNT],
    pub call_counts: [f64; METHOD_COUNT],
}

/// Each method counts as having gained this share of all gains too, so that it is tried again. The
/// measured gains understate splits and probing hulls, whose cuts last longer (`journal/region-loops.md`).
fn get_prior_share(method: SeparationMethod) -> f64 {
    match method {
        SeparationMethod::Splits { row_count: ..=160 }
        | SeparationMethod::ProbingHulls { column_count: ..=18 } => 0.08,
        SeparationMethod::WideZeroHalf { .. } => 0.03,
        _ => MIN_PRIOR_SHARE,
    }
}

impl MethodCosts {
    pub fn add_multiple(&mut self, other: &Self, factor: f64) {
        for method in 0..METHOD_COUNT {
            self.seconds[method] += factor * other.seconds[method];
            self.call_counts[method] += factor * other.call_counts[method];
        }
    }
}

impl MethodScores {
    pub fn record_round(&mut self, gains: [f64; METHOD_COUNT], mut costs: MethodCosts) {
        let total_gain = gains.iter().sum::<f64>();
        for (old_share, gain) in self.gain_shares.iter_mut().zip(gains) {
            let share = if total_gain.is_normal() { gain / total_gain } else { 0.0 };
            *old_share = DECAY * *old_share + (1.0 - DECAY) * share;
        }
        costs.add_multiple(&self.costs, DECAY);
        self.costs = costs;
    }

    /// Draws a method, such that its share of the time is its share of the gains over its penalty. The
    /// draws are independent, so any number of threads divide their time alike.
    pub fn choose_method(&self, penalties: &[f64; METHOD_COUNT], random: &mut impl Rng) -> usize {
        let MethodCosts { seconds, call_counts } = &self.costs;
        let prior_seconds = PRIOR_CALL_COUNT * (seconds[0] + 1e-4) / (call_counts[0] + 1.0);
        let unmeasured_share = (1.0 - self.gain_shares.iter().sum::<f64>()).powi(4);
        let compute_weight = |&method: &usize| {
            let seconds = seconds[method] + prior_seconds * PRIOR_GROWTH.powi(method as i32);
            let duration = seconds / (call_counts[method] + PRIOR_CALL_COUNT);
            let share = self.gain_shares[method];
            let prior_limit = MIN_PRIOR_SHARE + unmeasured_share + MAX_PRIOR_FACTOR * share;
            (share + get_prior_share(SeparationMethod::ALL[method]).min(prior_limit))
                / (duration * penalties[method])
        };
        let methods: [usize; METHOD_COUNT] = std::array::from_fn(|method| method);
        methods.choose_weighted(random, compute_weight).map_or(0, |&method| method)
    }
}
