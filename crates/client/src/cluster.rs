//! The JSON types that describe a cluster.

use serde::{Deserialize, Serialize};
use utoipa::ToSchema;

/// One coordinator replica, as the leader sees it.
#[derive(Clone, Debug, PartialEq, Serialize, Deserialize, ToSchema)]
pub struct ReplicaStatus {
    pub id: u64,
    pub address: String,
    /// `leader`, `follower` or `learner`.
    pub role: String,
    /// The replica has recently acknowledged the leader.
    pub is_healthy: bool,
    /// Log entries that the replica has not acknowledged.
    pub lag_entry_count: Option<u64>,
}

/// The worker processes of one machine.
#[derive(Clone, Debug, Default, PartialEq, Serialize, Deserialize, ToSchema)]
pub struct MachineStatus {
    pub name: String,
    pub worker_count: usize,
    pub thread_count: usize,
    pub busy_thread_count: usize,
}

/// The worker processes of one machine that failed or timed out, and have not reconnected.
#[derive(Clone, Debug, Default, PartialEq, Serialize, Deserialize, ToSchema)]
pub struct WorkerLoss {
    pub name: String,
    pub worker_count: usize,
    pub thread_count: usize,
    /// Since the latest loss.
    pub elapsed_seconds: f64,
}

/// The state of the cluster.
#[derive(Clone, Debug, PartialEq, Serialize, Deserialize, ToSchema)]
pub struct ClusterStatus {
    /// The software version of the leader.
    pub version: String,
    pub leader_id: u64,
    pub term: u64,
    pub replicas: Vec<ReplicaStatus>,
    /// Connected worker processes.
    pub worker_count: usize,
    pub thread_count: usize,
    pub busy_thread_count: usize,
    /// Open leaves that no worker holds.
    pub pool_leaf_count: usize,
    pub running_job_id: Option<String>,
    pub queued_job_count: usize,
    pub machines: Vec<MachineStatus>,
    /// The losses that this leader saw in the last hour, latest first.
    #[serde(default)]
    pub worker_losses: Vec<WorkerLoss>,
}

/// A replica to add to the cluster.
#[derive(Clone, Debug, PartialEq, Serialize, Deserialize, ToSchema)]
#[serde(deny_unknown_fields)]
pub struct NewReplica {
    pub id: u64,
    /// `HOST:PORT` of a running coordinator with this id.
    pub address: String,
}
