//! The JSON types that describe a cluster.

use serde::{Deserialize, Serialize};
use utoipa::ToSchema;

use crate::format_duration;

/// One coordinator replica, as the leader sees it.
#[derive(Clone, Debug, PartialEq, Serialize, Deserialize, ToSchema)]
pub struct ReplicaStatus {
    pub id: u64,
    pub address: String,
    /// `leader`, `follower` or `learner`.
    pub role: String,
    /// The replica has recently acknowledged the leader.
    pub is_healthy: bool,
    /// It still votes, but a search needs a majority with free space.
    #[serde(default)]
    pub is_disk_full: bool,
    /// Log entries that the replica has not acknowledged.
    pub lag_entry_count: Option<u64>,
    /// The software version, once the replica has connected to the leader.
    #[serde(default)]
    pub version: Option<String>,
}

/// The worker processes of one machine.
#[derive(Clone, Debug, Default, PartialEq, Serialize, Deserialize, ToSchema)]
pub struct MachineStatus {
    pub name: String,
    pub worker_count: usize,
    pub thread_count: usize,
    pub busy_thread_count: usize,
    /// The software versions of its workers.
    #[serde(default)]
    pub versions: std::collections::BTreeSet<String>,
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

/// A worker process that is excluded because of its failures, or was and has not recovered.
#[derive(Clone, Debug, PartialEq, Serialize, Deserialize, ToSchema)]
pub struct FailingWorker {
    pub name: String,
    pub thread_count: usize,
    /// The cause of the latest failure.
    pub reason: String,
    pub failure_count: usize,
    /// Until the next attempt, or 0 during one. Null for a memory shortage, whose retry the worker schedules.
    pub retry_seconds: Option<f64>,
}

impl std::fmt::Display for FailingWorker {
    fn fmt(&self, formatter: &mut std::fmt::Formatter) -> std::fmt::Result {
        let Self { name, failure_count, reason, .. } = self;
        let state = match self.retry_seconds {
            None => "is excluded".to_owned(),
            Some(0.0) => "may try again".to_owned(),
            Some(seconds) => format!("is excluded for {}", format_duration(seconds)),
        };
        write!(formatter, "Worker {name} {state} (failures: {failure_count}): {reason}")
    }
}

/// The state of the cluster.
#[derive(Clone, Debug, PartialEq, Serialize, Deserialize, ToSchema)]
pub struct ClusterStatus {
    /// The software version of the leader.
    pub version: String,
    /// The lowest protocol version that nodes must support. It rises once all replicas have a later one.
    #[serde(default)]
    pub cluster_version: u32,
    pub leader_id: u64,
    pub term: u64,
    pub replicas: Vec<ReplicaStatus>,
    /// No majority has free space, so the cluster admits no workers.
    #[serde(default)]
    pub is_out_of_space: bool,
    /// Connected worker processes.
    pub worker_count: usize,
    pub thread_count: usize,
    pub busy_thread_count: usize,
    /// The threads that the active jobs could use, for an autoscaler.
    #[serde(default)]
    pub requested_thread_count: u64,
    /// Open leaves that no worker holds.
    pub pool_leaf_count: usize,
    /// The first of `running_job_ids`.
    pub running_job_id: Option<String>,
    #[serde(default)]
    pub running_job_ids: Vec<String>,
    pub queued_job_count: usize,
    pub machines: Vec<MachineStatus>,
    /// The losses that this leader saw in the last hour, latest first.
    #[serde(default)]
    pub worker_losses: Vec<WorkerLoss>,
    /// Those with the most failures first. A new leader starts with none.
    #[serde(default)]
    pub failing_workers: Vec<FailingWorker>,
}

/// A replica to add to the cluster.
#[derive(Clone, Debug, PartialEq, Serialize, Deserialize, ToSchema)]
#[serde(deny_unknown_fields)]
pub struct NewReplica {
    pub id: u64,
    /// `HOST:PORT` of a running coordinator with this id.
    pub address: String,
}
