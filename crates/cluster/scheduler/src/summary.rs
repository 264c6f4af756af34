//! The leader's view of the cluster, for status output and metrics.

use std::time::Duration;

use serde::{Deserialize, Serialize};
use shunter_ledger::JobId;

/// Updates the moving average `rate` of a counter that had `sampled_count` an `interval` ago.
pub(crate) fn update_rate(rate: &mut f64, sampled_count: &mut u64, count: u64, interval: Duration) {
    let increase = count - std::mem::replace(sampled_count, count);
    *rate += 0.1 * (increase as f64 / interval.as_secs_f64() - *rate);
}

#[derive(Clone, Debug, Default, PartialEq, Serialize, Deserialize)]
pub struct ClusterSummary {
    pub worker_count: usize,
    pub thread_count: u64,
    /// Threads that have a node, according to the workers' latest reports.
    pub busy_thread_count: u64,
    pub workers: Vec<WorkerSummary>,
    pub lost_workers: Vec<LostWorker>,
    pub failing_workers: Vec<FailingWorker>,
    /// The running jobs, by id.
    pub jobs: Vec<LiveJob>,
    pub metrics: SchedulerMetrics,
}

impl ClusterSummary {
    pub fn count_pooled_bundles(&self) -> usize {
        self.jobs.iter().map(|job| job.pool_size).sum()
    }

    pub fn find_job(&self, id: JobId) -> Option<&LiveJob> {
        Some(&self.jobs[self.jobs.binary_search_by_key(&id, |job| job.job_id).ok()?])
    }
}

#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
pub struct WorkerSummary {
    /// Random for each boot of the worker.
    pub id: u64,
    pub name: String,
    pub version: String,
    pub thread_count: u32,
    pub busy_thread_count: u32,
    /// The ledger leaves that the worker holds.
    pub leaf_count: usize,
    pub open_node_count: u32,
}

/// A worker that left this leader without a goodbye in the last hour, and has not reconnected.
#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
pub struct LostWorker {
    pub name: String,
    pub thread_count: u32,
    pub elapsed_seconds: f64,
}

/// A worker that is excluded because of its failures, or was and has not recovered.
#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
pub struct FailingWorker {
    pub name: String,
    pub thread_count: u32,
    /// Of the latest failure.
    pub reason: String,
    pub failure_count: u32,
    /// Until its next attempt. `None` for a memory shortage, whose retry the worker schedules.
    pub retry_seconds: Option<f64>,
}

#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
pub struct LiveJob {
    pub job_id: JobId,
    pub phase: Phase,
    pub worker_count: usize,
    pub thread_count: u64,
    /// The threads that have recently gained something, once that is measured.
    pub useful_thread_count: Option<u64>,
    /// The threads that it would take from later jobs.
    pub claimed_thread_count: u64,
    pub waiting_reason: Option<String>,
    pub elapsed_seconds: f64,
    /// Bundles of leaves that wait for a worker.
    pub pool_size: usize,
    pub nodes_per_second: f64,
}

#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
#[serde(rename_all = "snake_case")]
pub enum Phase {
    Presolve,
    Root,
    Racing,
    Search,
}

/// Counters since this replica became the leader, and moving averages.
#[derive(Clone, Copy, Debug, Default, PartialEq, Serialize, Deserialize)]
pub struct SchedulerMetrics {
    pub message_count: u64,
    pub checkpoint_count: u64,
    /// Estimated from the node counts of the refinements.
    pub checkpoint_bytes: u64,
    pub checkpoint_bytes_per_second: f64,
    /// From the arrival of a checkpoint to its commit.
    pub commit_latency_seconds: f64,
    pub max_commit_latency_seconds: f64,
    /// Checkpoints that have arrived and are not committed.
    pub checkpoint_queue_depth: usize,
    pub assignment_count: u64,
    /// Only those that serve a demand.
    pub assignments_per_second: f64,
    pub assigned_leaf_count: u64,
    pub released_leaf_count: u64,
    pub revoked_leaf_count: u64,
    /// Closed leaves that another worker has searched again, and those that it has closed too.
    pub repeated_leaf_count: u64,
    pub confirmed_leaf_count: u64,
    /// Open leaves that the periodic reconciliation had to find. It should stay 0.
    pub recovered_leaf_count: u64,
    pub backup_count: u64,
    pub lost_worker_count: u64,
    /// Workers that left a running job for another one.
    pub preemption_count: u64,
    /// Errors, wrong results, failed downloads, and crashes during a job.
    pub worker_failure_count: u64,
    pub relayed_task_bytes: u64,
    /// Messages between tasks that exceeded the limit of a queue in a worker.
    pub dropped_task_message_count: u64,
    /// Incumbent vectors and their differences, sent to workers.
    pub sent_vector_bytes: u64,
    /// What workers have sent each other over links, counted once for each link.
    pub peer_task_bytes: u64,
    pub peer_vector_bytes: u64,
    pub failed_link_count: u64,
    /// Blob transfers that were started, by their source.
    pub leader_transfer_count: u64,
    pub peer_transfer_count: u64,
}
