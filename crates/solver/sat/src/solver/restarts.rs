//! Alternates between a focused mode with frequent restarts and a stable mode with rare ones.

use super::parameters::RestartMode;

/// The work of the first two modes. Later pairs of modes take multiples of it.
const MODE_WORK: u64 = 200_000_000;
/// The unit of the stable mode's Luby sequence, in conflicts.
const STABLE_RESTART_INTERVAL: u64 = 256;
const MIN_FOCUSED_RESTART_INTERVAL: u64 = 10;
/// The focused mode restarts when the recent LBD exceeds this multiple of its long-term mean.
const RESTART_MARGIN: f64 = 1.1;
const LBD_WINDOWS: [u64; 2] = [32, 4096];

#[derive(Default)]
pub(crate) struct Restarts {
    pub conflict_count: u64,
    /// The means over [`LBD_WINDOWS`].
    pub mean_lbds: [f64; 2],
    pub(super) mode: RestartMode,
    restarted_at: u64,
    stable_restart_count: u64,
    mode_index: u64,
    mode_start_work: u64,
}

impl Restarts {
    pub fn is_stable(&self) -> bool {
        match self.mode {
            RestartMode::Alternating => self.mode_index.is_multiple_of(2),
            mode => mode == RestartMode::Stable,
        }
    }

    pub fn record_conflict(&mut self, lbd: u32) {
        self.conflict_count += 1;
        for (mean, window) in self.mean_lbds.iter_mut().zip(LBD_WINDOWS) {
            *mean += (f64::from(lbd) - *mean) / window.min(self.conflict_count) as f64;
        }
    }

    /// Returns whether the search restarts now, after `work` in total.
    pub fn poll_restart(&mut self, work: u64) -> bool {
        let conflict_count = self.conflict_count - self.restarted_at;
        let is_mode_over = work - self.mode_start_work > MODE_WORK * (1 + self.mode_index / 2);
        let is_due = match self.is_stable() {
            true => {
                conflict_count
                    >= STABLE_RESTART_INTERVAL * compute_luby_term(self.stable_restart_count + 1)
            }
            false => {
                conflict_count >= MIN_FOCUSED_RESTART_INTERVAL
                    && self.mean_lbds[0] > RESTART_MARGIN * self.mean_lbds[1]
            }
        };
        self.stable_restart_count += u64::from(is_due && self.is_stable());
        if is_mode_over {
            (self.mode_index, self.mode_start_work) = (self.mode_index + 1, work);
        }
        if is_due || is_mode_over {
            self.restarted_at = self.conflict_count;
        }
        is_due || is_mode_over
    }
}

/// Returns the term `position` of 1, 1, 2, 1, 1, 2, 4, ..., counted from 1.
pub(crate) fn compute_luby_term(mut position: u64) -> u64 {
    while !(position + 1).is_power_of_two() {
        position -= (1 << position.ilog2()) - 1;
    }
    position.div_ceil(2)
}
