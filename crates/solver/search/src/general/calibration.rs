//! Decides which kind of probe ranks the candidates of a node, by comparing both with solved children.
//!
//! Neither wins everywhere: the first pivots of a child find most of its gain on line planning models, and
//! a sixth of it on crew models (`journal/decisions/first-order-probes.md`).

/// The iterations of comparisons for each iteration of a long node LP.
const TRIAL_ITERATION_RATIO: f64 = 0.1;
/// Until one trial has compared the probes, this many are free of charge.
const MAX_FREE_TRIAL_COUNT: u32 = 8;
/// What a comparison leaves of the errors of the earlier ones.
const ERROR_DECAY: f64 = 0.8;
/// A gain below this share of the typical one counts as that share.
const GAIN_FLOOR: f64 = 0.05;
/// First-order probes neither prune nor bound a child, so their squared error has to be this much lower.
const MAX_ERROR_RATIO: f64 = 0.6;

/// The parameters of [`shunter_relax::GainEstimator::new`].
#[derive(Clone, Copy, Debug)]
pub(super) struct Scales {
    pub typical_gain: f64,
    pub dual_weight: f64,
}

/// Shared by the threads of a pool.
#[derive(Default)]
pub(crate) struct Calibration {
    /// `None` until a comparison has found a gain.
    scales: Option<Scales>,
    /// The decaying sums of the squared errors of the logarithms.
    simplex_error: f64,
    first_order_error: f64,
    /// In iterations.
    trial_credit: f64,
    trial_count: u32,
    is_trial_running: bool,
}

impl Calibration {
    pub(super) fn record_node_lp(&mut self, iteration_count: u64) {
        // The errors hardly change within a tree, so the share falls.
        self.trial_credit +=
            TRIAL_ITERATION_RATIO * iteration_count as f64 * 4.0 / f64::from(4 + self.trial_count);
    }

    /// Returns whether the caller starts a comparison, which it ends with [`Self::finish_trial`].
    pub(super) fn claim_trial(&mut self) -> bool {
        self.trial_credit >= 0.0 && !std::mem::replace(&mut self.is_trial_running, true)
    }

    pub(super) fn finish_trial(&mut self, iteration_count: f64) {
        (self.is_trial_running, self.trial_count) = (false, self.trial_count + 1);
        // A pruned child or a stop ends a trial without a comparison.
        let has_compared = self.simplex_error + self.first_order_error > 0.0;
        if has_compared || self.trial_count > MAX_FREE_TRIAL_COUNT {
            self.trial_credit = self.trial_credit.min(0.0) - iteration_count;
        }
        tracing::debug!(iteration_count, has_compared, self.trial_credit, "finished a trial");
    }

    /// Returns the scales of first-order probes, if those are the better ones.
    pub(super) fn select_first_order(&self, is_forced: bool) -> Option<Scales> {
        self.scales
            .filter(|_| is_forced || self.first_order_error < MAX_ERROR_RATIO * self.simplex_error)
    }

    /// Takes the gains of solved children into the scales, and returns those.
    pub(super) fn record_gains(&mut self, gains: &[f64]) -> Option<Scales> {
        let mut gains = Vec::from_iter(gains.iter().copied().filter(|&gain| gain > 0.0));
        gains.sort_by(f64::total_cmp);
        let median = *gains.get(gains.len() / 2)?;
        let scales = self.scales.get_or_insert(Scales { typical_gain: median, dual_weight: 6.0 });
        scales.typical_gain = (scales.typical_gain * median).sqrt();
        Some(*scales)
    }

    /// Compares the estimates of both kinds with the `gains` of the same children.
    pub(super) fn record_errors(&mut self, gains: &[f64], simplex: &[f64], first_order: &[f64]) {
        let Some(scales) = &mut self.scales else { return };
        let [(_, simplex_error), (bias, first_order_error)] =
            [simplex, first_order].map(|estimates| {
                compare_logarithms(estimates, gains, GAIN_FLOOR * scales.typical_gain)
            });
        self.simplex_error = ERROR_DECAY * self.simplex_error + simplex_error;
        self.first_order_error = ERROR_DECAY * self.first_order_error + first_order_error;
        scales.dual_weight = (scales.dual_weight * (-bias).exp()).clamp(0.5, 100.0);
        tracing::debug!(simplex_error, first_order_error, bias, ?scales, "compared the probes");
    }
}

/// Returns the mean of the logarithms of `estimates` over `gains`, and their squared deviation from it. A
/// common factor changes no ranking.
fn compare_logarithms(estimates: &[f64], gains: &[f64], floor: f64) -> (f64, f64) {
    let errors = estimates
        .iter()
        .zip(gains)
        .map(|(estimate, gain)| ((estimate + floor) / (gain + floor)).ln());
    let mean = errors.clone().sum::<f64>() / gains.len().max(1) as f64;
    (mean, errors.map(|error| (error - mean).powi(2)).sum())
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn a_trial_without_a_comparison_is_repeated_a_limited_number_of_times() {
        let mut calibration = Calibration::default();
        for _ in 0..=MAX_FREE_TRIAL_COUNT {
            assert!(calibration.claim_trial());
            calibration.finish_trial(1000.0);
        }
        assert!(!calibration.claim_trial());
    }

    #[test]
    fn a_comparison_is_charged() {
        let mut calibration = Calibration::default();
        assert!(calibration.claim_trial());
        calibration.record_gains(&[1.0, 4.0]);
        calibration.record_errors(&[1.0, 4.0], &[1.0, 1.0], &[1.0, 3.0]);
        calibration.finish_trial(1000.0);
        assert!(!calibration.claim_trial());
        assert!(calibration.select_first_order(false).is_some());
    }
}
