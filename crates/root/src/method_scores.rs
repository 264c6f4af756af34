//! Ranks the separation methods by the bound that their cuts have recently gained per second.
//!
//! When the small windows stop gaining, the time therefore moves to the larger ones.

use rand::Rng;
use serde::{Deserialize, Serialize};
use shunter_cuts::SeparationMethod;

pub const METHOD_COUNT: usize = SeparationMethod::ALL.len();
/// The first methods are so cheap that each region gets them before any other.
pub const BASE_METHOD_COUNT: usize = 3;

/// The share of the history that a round keeps.
const DECAY: f64 = 0.7;
/// Each method counts as having gained this share of all gains too, so that it is tried again.
const EXPLORATION_SHARE: f64 = 0.01;
/// Each method counts as having run for this share of all time too, times the growth to the power of
/// its index. So the cheap methods are tried first.
const PRIOR_SHARE: f64 = 0.001;
const PRIOR_GROWTH: f64 = 1.4;

/// By index in [`SeparationMethod::ALL`].
#[derive(Clone, Debug, Default, Serialize, Deserialize)]
pub struct MethodScores {
    /// The sum of each round's shares of that round's gain.
    gain_shares: [f64; METHOD_COUNT],
    pub seconds: [f64; METHOD_COUNT],
}

impl MethodScores {
    pub fn record_round(&mut self, gains: [f64; METHOD_COUNT], seconds: [f64; METHOD_COUNT]) {
        let total_gain = gains.iter().sum::<f64>();
        for method in 0..METHOD_COUNT {
            let share = if total_gain.is_normal() { gains[method] / total_gain } else { 0.0 };
            self.gain_shares[method] = DECAY * self.gain_shares[method] + (1.0 - DECAY) * share;
            self.seconds[method] = DECAY * self.seconds[method] + seconds[method];
        }
    }

    /// Returns the method with the best expected rate, which `penalties` divide.
    pub fn choose_method(&self, penalties: &[f64; METHOD_COUNT], random: &mut impl Rng) -> usize {
        let prior_seconds = PRIOR_SHARE * (self.seconds.iter().sum::<f64>() + 1e-3);
        let rates = (0..METHOD_COUNT).map(|method| {
            let seconds = self.seconds[method] + prior_seconds * PRIOR_GROWTH.powi(method as i32);
            let exploration = EXPLORATION_SHARE;
            let gain = (self.gain_shares[method] + exploration) * random.random_range(0.5..1.0);
            (gain / (seconds * penalties[method]), method)
        });
        rates.max_by(|first, second| first.0.total_cmp(&second.0)).map_or(0, |best| best.1)
    }
}
