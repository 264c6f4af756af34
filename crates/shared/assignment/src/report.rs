//! What a process tells the policy.

use std::time::Duration;

use serde::{Deserialize, Serialize};

use crate::{ByKind, Diver};

/// Returns the time between two reports of a process, and between two updates of its weights.
pub fn get_report_interval(process_count: usize) -> Duration {
    Duration::from_millis(500) + Duration::from_millis(1) * process_count as u32
}

/// Returns the least time between two batches of task messages from or to one process.
pub fn get_batch_interval(process_count: usize) -> Duration {
    Duration::from_millis(5) + Duration::from_micros(100) * process_count as u32
}

/// What one kind of task has cost and gained since the previous report.
#[derive(Clone, Copy, Debug, PartialEq, Serialize, Deserialize)]
pub struct Usage {
    pub thread_seconds: f32,
    /// In objective units, apart from `bound`.
    pub gain: f64,
    /// The highest bound proven. It is a gain only where it passes the bound of the job.
    pub bound: f64,
}

impl Default for Usage {
    fn default() -> Self {
        Self { thread_seconds: 0.0, gain: 0.0, bound: f64::NEG_INFINITY }
    }
}

/// The state of a process, and its work since the previous report.
#[derive(Clone, Copy, Debug, Default, PartialEq, Serialize, Deserialize)]
pub struct Report {
    pub thread_count: usize,
    #[serde(with = "crate::by_kind")]
    pub usage: ByKind<Usage>,
    /// The processor time that the process got for the `thread_seconds` of `usage`.
    pub cpu_seconds: f32,
    /// The time that reserved threads slept while the process was not stopped. Their cores may have been
    /// idle, because multithreaded tasks have serial phases.
    pub reserved_seconds: f32,
    pub node_count: u64,
    /// The nodes of the engine that stands in for a simplex root. `node_count` excludes them. Only a leader of
    /// protocol version 5 reads it.
    pub window_node_count: u64,
    /// The roles that the process holds, which a new leader confirms.
    #[serde(with = "crate::by_kind")]
    pub is_combiner: ByKind<bool>,
    pub diver: Option<Diver>,
    /// The shares of its threads that its sources claim.
    #[serde(with = "crate::by_kind")]
    pub claims: ByKind<f32>,
    /// Whether the claim is for short tasks that each publish their result, so that a loss leaves no stage unfinished.
    #[serde(default, with = "crate::by_kind")]
    pub is_claim_incremental: ByKind<bool>,
    /// Whether its root has chosen an engine for the tree.
    pub has_tree: bool,
}
