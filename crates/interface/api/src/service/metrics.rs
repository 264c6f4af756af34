//! The Prometheus metrics of one replica. They are local readings, not linearizable answers.

use std::sync::atomic::AtomicU64;

use prometheus_client::{
    metrics::{
        counter::{ConstCounter, Counter},
        family::Family,
        gauge::{ConstGauge, Gauge},
    },
    registry::Registry,
};
use shunter_client::{ApiError, JobStatus};
use shunter_coordinator::{ClusterSummary, LedgerMachine};
use shunter_replication::{Health, Phase};

use super::Service;

impl Service {
    /// Returns the OpenMetrics text. Only the leader reports the workers and the running job.
    pub fn encode_metrics(&self) -> Result<String, ApiError> {
        let replica = self.coordinator.get_replica();
        let mut registry = Registry::with_prefix("shunter");
        register_replica(&mut registry, &replica.get_health());
        let is_rolled_back = f64::from(self.coordinator.check_rollback().is_err());
        register_gauges(
            &mut registry,
            [("is_rolled_back", "1 while a rollback pauses the cluster", is_rolled_back)],
        );
        let sent_bytes = ConstCounter::new(self.coordinator.get_sent_blob_bytes());
        registry.register("sent_blob_bytes", "Models and other blobs sent to workers", sent_bytes);
        if replica.watch_leadership().borrow().is_leader {
            let summary = self.coordinator.get_summary();
            register_scheduler(&mut registry, &summary);
            let (records, job_count, requested_count) =
                replica.with_state(|LedgerMachine(ledger)| {
                    (
                        Vec::from_iter(ledger.iter_running_jobs().map(|job| job.record.clone())),
                        ledger.iter_queue().len(),
                        super::usage::count_requested_threads(ledger, &summary),
                    )
                });
            register_gauges(
                &mut registry,
                [
                    ("active_jobs", "Running and queued jobs", job_count as f64),
                    (
                        "requested_threads",
                        "Threads that the active jobs could use",
                        requested_count as f64,
                    ),
                ],
            );
            let jobs = records.iter().map(|record| self.complete_status(record, &summary));
            register_jobs(&mut registry, &jobs.collect::<Result<Vec<_>, _>>()?);
        }
        let mut text = String::new();
        prometheus_client::encoding::text::encode(&mut text, &registry)
            .map_err(ApiError::failed)?;
        Ok(text)
    }
}

fn register_gauges<'a>(
    registry: &mut Registry,
    gauges: impl IntoIterator<Item = (&'a str, &'a str, f64)>,
) {
    for (name, help, value) in gauges {
        registry.register(name, help, ConstGauge::new(value));
    }
}

fn register_replica(registry: &mut Registry, health: &Health) {
    let gauges = [
        ("is_leader", "1 on the leader", f64::from(health.leader_id == Some(health.id))),
        (
            "has_leader",
            "1 if this replica has heard from a leader recently",
            f64::from(health.leader_id.is_some()),
        ),
        (
            "is_recovering",
            "1 before the recovery barrier",
            f64::from(health.phase == Phase::Recovering),
        ),
        ("raft_term", "The current term", health.term as f64),
        ("raft_applied_index", "The last applied log entry", health.applied_index as f64),
        ("raft_log_bytes", "Log bytes since the last snapshot", health.log_bytes as f64),
    ];
    register_gauges(registry, gauges);
}

fn register_scheduler(registry: &mut Registry, summary: &ClusterSummary) {
    let metrics = &summary.metrics;
    let pool_size = summary.count_pooled_bundles();
    let gauges = [
        ("workers", "Connected worker processes", summary.worker_count as f64),
        ("threads", "Connected search threads", summary.thread_count as f64),
        ("busy_threads", "Threads that have work", summary.busy_thread_count as f64),
        ("pool_leaves", "Open leaves that no worker holds", pool_size as f64),
        (
            "commit_latency_seconds",
            "Moving average for checkpoints",
            metrics.commit_latency_seconds,
        ),
        (
            "checkpoint_queue_depth",
            "Uncommitted checkpoints",
            metrics.checkpoint_queue_depth as f64,
        ),
    ];
    register_gauges(registry, gauges);
    register_failing_workers(registry, summary);
    for (name, help, count) in [
        ("worker_failures", "Errors, wrong results and crashes", metrics.worker_failure_count),
        ("worker_messages", "Messages from workers", metrics.message_count),
        ("checkpoints", "Checkpoints from workers", metrics.checkpoint_count),
        ("checkpoint_bytes", "Estimated size of the checkpoints", metrics.checkpoint_bytes),
        ("preemptions", "Workers that left a running job for another", metrics.preemption_count),
        (
            "repeated_leaves",
            "Closed leaves that another worker searched again",
            metrics.repeated_leaf_count,
        ),
        ("confirmed_leaves", "Repeated leaves with the same result", metrics.confirmed_leaf_count),
        ("lost_workers", "Workers that disconnected or timed out", metrics.lost_worker_count),
        ("relayed_task_bytes", "Task messages that the leader relayed", metrics.relayed_task_bytes),
        (
            "dropped_task_messages",
            "Task messages over a queue limit",
            metrics.dropped_task_message_count,
        ),
        ("peer_task_bytes", "Task messages on links between workers", metrics.peer_task_bytes),
        ("peer_vector_bytes", "Incumbent vectors sent by group heads", metrics.peer_vector_bytes),
        ("failed_peer_links", "Timeouts of links between workers", metrics.failed_link_count),
        ("leader_blob_transfers", "Blob transfers from the leader", metrics.leader_transfer_count),
        ("peer_blob_transfers", "Blob transfers between workers", metrics.peer_transfer_count),
        ("sent_vector_bytes", "Incumbent vectors sent to workers", metrics.sent_vector_bytes),
    ] {
        registry.register(name, help, ConstCounter::new(count));
    }
}

fn register_failing_workers(registry: &mut Registry, summary: &ClusterSummary) {
    let count = summary.failing_workers.len() as f64;
    register_gauges(
        registry,
        [("failing_workers", "Excluded workers that have not recovered", count)],
    );
    let counts = Family::<[(&str, String); 1], Gauge>::default();
    for worker in &summary.failing_workers {
        counts.get_or_create(&[("name", worker.name.clone())]).inc();
    }
    registry.register("machine_failing_workers", "The failing workers of one name", counts);
}

type JobFamily<Metric> = Family<[(&'static str, String); 1], Metric>;
type JobReader = fn(&JobStatus) -> Option<f64>;

fn register_jobs(registry: &mut Registry, jobs: &[JobStatus]) {
    let Some(first_job) = jobs.first() else { return };
    // The id is a decimal number, so the label needs no escaping.
    let create_label = |job: &JobStatus| [("job_id", job.job_id.clone())];
    let gauges: [(_, _, JobReader); 7] = [
        ("job_objective", "Objective of the best solution", |job| job.objective),
        ("job_bound", "Proven bound", |job| job.bound),
        ("job_gap", "Relative gap", |job| job.gap),
        ("job_open_nodes", "Committed open nodes", |job| Some(job.open_node_count as f64)),
        ("job_quarantined_leaves", "Unsolvable leaves", |job| {
            Some(job.quarantined_leaf_count as f64)
        }),
        ("job_elapsed_seconds", "Running time", |job| Some(job.elapsed_seconds)),
        ("job_threads", "Threads of the job", |job| Some(job.assigned_thread_count as f64)),
    ];
    for (name, help, read_value) in gauges {
        let family = JobFamily::<Gauge<f64, AtomicU64>>::default();
        for job in jobs {
            read_value(job).map(|value| family.get_or_create(&create_label(job)).set(value));
        }
        registry.register(name, help, family);
    }
    let nodes = JobFamily::<Counter>::default();
    for job in jobs {
        nodes.get_or_create(&create_label(job)).inc_by(job.node_count);
    }
    registry.register("job_nodes", "Committed nodes", nodes);
    for (index, (state, _)) in first_job.thread_seconds.list_states().into_iter().enumerate() {
        let family = JobFamily::<Counter<f64, AtomicU64>>::default();
        for job in jobs {
            family
                .get_or_create(&create_label(job))
                .inc_by(job.thread_seconds.list_states()[index].1);
        }
        registry.register(
            format!("job_{state}_thread_seconds"),
            "Thread time in this state",
            family,
        );
    }
}
