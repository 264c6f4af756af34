//! Decides when a thread leaves its subtree for the best queued node.
//!
//! A node above the optimum is wasted, and a poor incumbent does not show which nodes those are. So
//! most plunges stay near the best bound, and a share of them go deeper to find solutions
//! (`journal/decisions/node-selection.md`).

use crate::Settings;

/// A short plunge ends this far from the best queued bound toward the cutoff.
const SHORT_GAP_FRACTION: f64 = 0.05;
/// Loading a task costs about this many simplex iterations, so a short plunge lasts as long.
const MIN_ITERATION_COUNT: u64 = 40;

pub(super) struct PlungeLimit {
    deep_gap_fraction: f64,
    deep_share: f64,
    /// The iterations that deep plunges may still spend.
    deep_credit: f64,
    /// Those of the node LPs of the current plunge.
    iteration_count: u64,
}

impl PlungeLimit {
    pub fn new(settings: &Settings) -> Self {
        Self {
            deep_gap_fraction: settings.plunge_gap_fraction,
            deep_share: settings.deep_plunge_share,
            deep_credit: 0.0,
            iteration_count: 0,
        }
    }

    pub fn start_plunge(&mut self) {
        let iteration_count = std::mem::take(&mut self.iteration_count) as f64;
        self.deep_credit += iteration_count * (self.deep_share - f64::from(self.is_deep()));
    }

    pub fn record_iterations(&mut self, iteration_count: u64) {
        self.iteration_count += iteration_count;
    }

    /// Returns the highest bound of a node at which the plunge continues.
    pub fn compute_bound_limit(&self, queued_bound: f64, threshold: f64) -> f64 {
        let fraction = match self.is_deep() || self.iteration_count < MIN_ITERATION_COUNT {
            true => self.deep_gap_fraction,
            false => self.deep_gap_fraction.min(SHORT_GAP_FRACTION),
        };
        queued_bound + fraction * (threshold - queued_bound)
    }

    pub fn is_deep(&self) -> bool {
        self.deep_credit >= 0.0
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn deep_plunges_get_their_share_of_the_iterations() {
        let settings = Settings::default();
        let (mut limit, mut totals) = (PlungeLimit::new(&settings), [0.0; 2]);
        for _ in 0..10_000 {
            limit.start_plunge();
            assert_eq!(limit.compute_bound_limit(0.0, 100.0), 100.0);
            limit.record_iterations(50);
            let is_deep = limit.compute_bound_limit(0.0, 100.0) == 100.0;
            limit.record_iterations(if is_deep { 950 } else { 0 });
            totals[usize::from(is_deep)] += limit.iteration_count as f64;
        }
        let share = totals[1] / (totals[0] + totals[1]);
        assert!((share - settings.deep_plunge_share).abs() < 0.01, "share={share}");
    }
}
