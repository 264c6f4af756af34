//! Tells a crash that a task caused from the loss of an unrelated machine.
//!
//! The leader sees only that a connection closed. The worker's uptime before the task is the control
//! experiment: machines that fail by themselves do not wait for the task. The other workers are a second
//! one. See `journal/decisions/poison-leaves.md` and `journal/bugs/killed_workers_fail_healthy_job.md`.

use std::time::Duration;

use crate::ConnectionId;

/// A crash implicates its task if the worker had run this many times longer without the task.
const CONCLUSIVE_UPTIME_FACTOR: u32 = 4;

/// The timing of one crash.
#[derive(Clone, Copy, Debug, Default)]
pub(crate) struct Exposure {
    /// From the worker's arrival to the assignment.
    pub prior_uptime: Duration,
    /// From the assignment to the crash.
    pub time_to_crash: Duration,
    /// Whether a worker without a suspected task crashed during `time_to_crash`.
    pub has_concurrent_crash: bool,
}

impl Exposure {
    pub fn new(joined_at: Duration, assigned_at: Duration, crashed_at: Duration) -> Self {
        let assigned_at = assigned_at.max(joined_at);
        let (prior_uptime, time_to_crash) = (assigned_at - joined_at, crashed_at - assigned_at);
        Self { prior_uptime, time_to_crash, has_concurrent_crash: false }
    }

    pub fn is_conclusive(self) -> bool {
        !self.has_concurrent_crash
            && self.prior_uptime >= CONCLUSIVE_UPTIME_FACTOR * self.time_to_crash
    }

    /// Returns the uptime that the next worker needs, so that a repetition is conclusive even on a
    /// machine of half the speed.
    pub fn get_required_uptime(self) -> Duration {
        2 * CONCLUSIVE_UPTIME_FACTOR * self.time_to_crash
    }
}

/// Returns the candidate that connected longest before or after `crashed`. Machines are stopped in the
/// order of their start or in the reverse one, so the neighbours of `crashed` are the next to fail.
pub(crate) fn find_farthest_connection(
    candidates: impl Iterator<Item = ConnectionId>,
    crashed: ConnectionId,
) -> Option<ConnectionId> {
    candidates.max_by_key(|candidate| candidate.0.abs_diff(crashed.0))
}
