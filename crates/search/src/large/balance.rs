//! Divides the threads in proportion to what one thread gained on each side of the gap.

use crate::pool::Shared;

/// The early rounds also improve the guide, so their share has a higher floor.
const EARLY_ROUND_COUNT: usize = 20;

pub(super) struct Balance {
    pub bound_share: f64,
    round_count: usize,
}

impl Default for Balance {
    fn default() -> Self {
        Self { bound_share: 0.5, round_count: 0 }
    }
}

/// Returns the bound and the objective.
pub(super) fn measure_gap(shared: &Shared) -> (f64, f64) {
    let state = shared.lock_state();
    (state.root_bound, state.incumbent_objective.unwrap_or(f64::INFINITY))
}

impl Balance {
    pub fn record_round(
        &mut self,
        before: (f64, f64),
        after: (f64, f64),
        bound_thread_count: usize,
        other_thread_count: usize,
    ) {
        let bound_rate = (after.0 - before.0) / bound_thread_count as f64;
        let objective_rate = (before.1 - after.1) / other_thread_count as f64;
        let share = bound_rate / (bound_rate + objective_rate);
        self.round_count += 1;
        let floor = if self.round_count <= EARLY_ROUND_COUNT { 0.15 } else { 0.03 };
        if share.is_finite() {
            self.bound_share = 0.6 * self.bound_share + 0.4 * share.clamp(floor, 0.85);
        }
    }
}
