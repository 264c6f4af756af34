//! Tells a crash that a task caused from the loss of an unrelated machine.
//!
//! The leader sees only that a connection closed. The worker's uptime before the task is the control
//! experiment: machines that fail by themselves do not wait for the task. See
//! `journal/poison-leaves.md`.

use std::time::Duration;

/// A crash implicates its task if the worker had run this many times longer without the task.
const CONCLUSIVE_UPTIME_FACTOR: u32 = 4;

/// The timing of one crash.
#[derive(Clone, Copy, Debug, Default)]
pub(crate) struct Exposure {
    /// From the worker's arrival to the assignment.
    pub prior_uptime: Duration,
    /// From the assignment to the crash.
    pub time_to_crash: Duration,
}

impl Exposure {
    pub fn new(joined_at: Duration, assigned_at: Duration, crashed_at: Duration) -> Self {
        let assigned_at = assigned_at.max(joined_at);
        Self { prior_uptime: assigned_at - joined_at, time_to_crash: crashed_at - assigned_at }
    }

    pub fn is_conclusive(self) -> bool {
        self.prior_uptime >= CONCLUSIVE_UPTIME_FACTOR * self.time_to_crash
    }

    /// Returns the uptime that the next worker needs, so that a repetition is conclusive even on a
    /// machine of half the speed.
    pub fn get_required_uptime(self) -> Duration {
        2 * CONCLUSIVE_UPTIME_FACTOR * self.time_to_crash
    }
}
