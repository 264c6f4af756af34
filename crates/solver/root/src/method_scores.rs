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
/// Added to both shares of a rate, so that a few calls do not decide it.
const RATE_SMOOTHING: f64 = 0.01;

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
    #[serde(with = "by_name")]
    gain_shares: [f64; METHOD_COUNT],
    costs: MethodCosts,
}

/// By index in [`SeparationMethod::ALL`].
#[derive(Clone, Debug, Default, Serialize, Deserialize)]
pub struct MethodCosts {
    #[serde(with = "by_name")]
    pub seconds: [f64; METHOD_COUNT],
    #[serde(with = "by_name")]
    pub call_counts: [f64; METHOD_COUNT],
}

/// For `#[serde(with)]`: one number for each method, under its name. A reader skips unknown methods.
mod by_name {
    use std::collections::BTreeMap;

    use serde::{Deserialize, Deserializer, Serializer};

    use super::{METHOD_COUNT, SeparationMethod};

    pub fn serialize<S: Serializer>(
        values: &[f64; METHOD_COUNT],
        output: S,
    ) -> Result<S::Ok, S::Error> {
        output.collect_map(SeparationMethod::ALL.iter().map(|method| method.name).zip(values))
    }

    pub fn deserialize<'de, D: Deserializer<'de>>(
        input: D,
    ) -> Result<[f64; METHOD_COUNT], D::Error> {
        let values = BTreeMap::<String, f64>::deserialize(input)?;
        let get_value = |index: usize| values.get(SeparationMethod::ALL[index].name);
        Ok(std::array::from_fn(|index| get_value(index).copied().unwrap_or(0.0)))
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

    /// Draws a method, such that its share of the time is its share of the gains, times its relative gain
    /// per second, over its penalty. The draws are independent, so any number of threads divide their time alike.
    pub fn choose_method(&self, penalties: &[f64; METHOD_COUNT], random: &mut impl Rng) -> usize {
        let MethodCosts { seconds, call_counts } = &self.costs;
        let prior_seconds = PRIOR_CALL_COUNT * (seconds[0] + 1e-4) / (call_counts[0] + 1.0);
        let total_seconds = seconds.iter().sum::<f64>().max(f64::MIN_POSITIVE);
        let unmeasured_share = (1.0 - self.gain_shares.iter().sum::<f64>()).powi(4);
        let compute_weight = |&method: &usize| {
            let seconds = seconds[method] + prior_seconds * PRIOR_GROWTH.powi(method as i32);
            let duration = seconds / (call_counts[method] + PRIOR_CALL_COUNT);
            let share = self.gain_shares[method];
            let time_share = self.costs.seconds[method] / total_seconds;
            let relative_rate = (share + RATE_SMOOTHING) / (time_share + RATE_SMOOTHING);
            let prior_limit = MIN_PRIOR_SHARE + unmeasured_share + MAX_PRIOR_FACTOR * share;
            (share + SeparationMethod::ALL[method].prior_share.clamp(MIN_PRIOR_SHARE, prior_limit))
                * relative_rate
                / (duration * penalties[method])
        };
        let methods: [usize; METHOD_COUNT] = std::array::from_fn(|method| method);
        methods.choose_weighted(random, compute_weight).map_or(0, |&method| method)
    }
}

#[cfg(test)]
mod tests {
    use rand::SeedableRng;

    use super::*;
    use crate::packing::{decode_payload, encode_payload};

    #[test]
    fn costs_of_a_release_with_other_methods_are_matched_by_name() {
        let (name, other_name) = (SeparationMethod::ALL[3].name, "method_of_a_later_release");
        let values = std::collections::BTreeMap::from([(name, 2.0), (other_name, 5.0)]);
        let fields = ["seconds", "call_counts", "later_field"].map(|field| (field, &values));
        let payload = encode_payload(&std::collections::BTreeMap::from(fields));
        let costs: MethodCosts = decode_payload(&payload).unwrap();
        assert_eq!((costs.seconds[3], costs.seconds.iter().sum::<f64>()), (2.0, 2.0));
    }

    #[test]
    fn time_moves_to_the_faster_gain_and_away_from_a_prior_without_gain() {
        let [fast, slow, useless] = ["splits_64", "splits_24", "probing_hulls_18"]
            .map(|name| SeparationMethod::ALL.iter().position(|other| other.name == name).unwrap());
        let (mut gains, mut seconds) = ([0.0; METHOD_COUNT], [1.0; METHOD_COUNT]);
        (gains[fast], gains[slow]) = (1.0, 1.0);
        (seconds[fast], seconds[slow], seconds[useless]) = (20.0, 60.0, 20.0);
        let mut scores = MethodScores::default();
        for _ in 0..10 {
            scores.record_round(gains, MethodCosts { seconds, call_counts: seconds });
        }
        let mut random = rand_xoshiro::Xoshiro256PlusPlus::seed_from_u64(1);
        let mut counts = [0; METHOD_COUNT];
        (0..10_000)
            .for_each(|_| counts[scores.choose_method(&[1.0; METHOD_COUNT], &mut random)] += 1);
        assert!(counts[fast] > 2 * counts[slow] && counts[useless] < 20, "{counts:?}");
        assert!(counts[0] > 0, "a method without gain is never tried again: {counts:?}");
    }
}
