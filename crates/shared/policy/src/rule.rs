//! The rule by which time follows gain: between the kinds of tasks, and between the heuristics of the tree
//! (`journal/decisions/threads-follow-gain.md`).
//!
//! A gain is a fraction of the gap. The gain of a search grows with about the logarithm of its effort, and the
//! marginal gains of such searches are equal when their time is proportional to their recent gains.

use shunter_settings::define_number;

define_number!(WINDOW: f64, "policy.window", 0.15, 0.01..=1.0, "The share of the effort so far for which a gain counts");
define_number!(EXPLORATION: f64, "policy.exploration", 0.2, 0.001..=1.0, "The share of the time that ignores the gains");
define_number!(PRIOR_GAIN: f64, "policy.prior_gain", 0.002, 1e-6..=1.0, "The share of the gap that any method may close in a window");
define_number!(PROOF_GAIN: f64, "policy.proof_gain", 0.2, 1e-3..=10.0, "The same for a fast tree, which can end the job");

/// One gain of a method with less than this share of the time does not take all of it.
const MIN_MEASURED_SHARE: f64 = 0.05;

/// Returns the factor on the recorded gains and costs, when the effort of all methods has grown to `effort`.
pub fn compute_retention(previous_effort: f64, effort: f64) -> f64 {
    (previous_effort / effort).powf(1.0 / WINDOW.get_value())
}

/// Returns what a method is expected to gain in the next window, after its recent `gain` in `time_share` of the time.
///
/// Its time follows its gain, which in turn follows its time. So a gain counts more if it took a small share, or else
/// a method that starts to gain would need several windows to get its time.
pub fn estimate_gain(gain: f64, time_share: f64) -> f64 {
    gain / (time_share + MIN_MEASURED_SHARE).sqrt() + PRIOR_GAIN.get_value()
}

/// Returns what a fast tree is expected to gain beyond that. It can be near its end while its bound is constant.
pub fn get_proof_gain() -> f64 {
    PROOF_GAIN.get_value()
}

/// Replaces the `expected_gains` of the methods by their shares of the time. A method with 0 cannot run.
pub fn divide_time(expected_gains: &mut [f64]) {
    let total_gain = expected_gains.iter().sum::<f64>();
    let count = expected_gains.iter().filter(|&&gain| gain > 0.0).count();
    let exploration = EXPLORATION.get_value();
    for gain in expected_gains.iter_mut().filter(|gain| **gain > 0.0) {
        *gain = exploration / count as f64 + (1.0 - exploration) * *gain / total_gain;
    }
}
