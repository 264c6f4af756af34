//! The scheduler's settings.

use std::time::Duration;

use shunter_protocol::Heaviness;

/// How the workers get their first leaves. See `journal/decisions/ramp-up.md`.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum RampUp {
    /// One worker takes the root. Others race it only if it has not branched after a short delay.
    Automatic,
    /// One worker takes the root. It loses whenever some settings solve the root much faster, so it
    /// is for comparisons, and for workers that share their cores with other programs.
    Doubling,
    /// The workers race from the start, for at least a second. It delays a cheap root by that
    /// second, so it is for comparisons.
    Racing,
}

#[derive(Clone, Debug, PartialEq)]
pub struct SchedulerConfig {
    pub ramp_up: RampUp,
    /// See `journal/decisions/collecting.md`.
    pub heaviness: Heaviness,
    /// How long a new leader leaves unclaimed leaves to their holders, which are reconnecting.
    pub reclaim_delay: Duration,
    /// How long a worker may leave a release request unanswered before an idle worker duplicates
    /// its leaves.
    pub backup_delay: Duration,
    /// How long all connected workers have to fail repeatedly before the job is at fault. Healthy
    /// ones may be reconnecting meanwhile.
    pub failure_timeout: Duration,
    /// The open nodes that all workers together may keep for best-first search.
    pub open_node_budget: u64,
    /// The rate of checkpoint data above which frontiers shrink and checkpoint intervals stretch.
    pub log_bytes_per_second: u64,
}

impl Default for SchedulerConfig {
    fn default() -> Self {
        Self {
            ramp_up: RampUp::Automatic,
            heaviness: Heaviness::Bound,
            reclaim_delay: Duration::from_secs(1),
            backup_delay: Duration::from_secs(2),
            failure_timeout: Duration::from_secs(10),
            open_node_budget: 500_000,
            log_bytes_per_second: 10_000_000,
        }
    }
}
