//! The work that scans all workers, and so runs at intervals: rates, timeouts and the summary.

use std::time::Duration;

use shunter_ledger::{Action, Job, JobRecord, Ledger};

use super::{MAINTENANCE_INTERVAL, Scheduler};
use crate::{
    ClusterSummary, ConnectionId, LiveJob, Phase, WorkerSummary, run::Run, workers::Worker,
};

/// A job without any result fails after this long without a worker that has enough memory.
const SHORTAGE_TIMEOUT: Duration = Duration::from_secs(10);

pub(super) fn has_result(record: &JobRecord) -> bool {
    record.statistics.node_count > 0 || record.bound.is_finite()
}

impl Scheduler {
    pub fn build_summary(&self, ledger: &Ledger) -> ClusterSummary {
        let describe_worker = |(connection, worker): (ConnectionId, &Worker)| {
            let mut summary = WorkerSummary {
                id: worker.description.process_id,
                name: worker.description.name.clone(),
                thread_count: worker.description.thread_count,
                busy_thread_count: 0,
                leaf_count: 0,
                open_node_count: 0,
            };
            self.get_run().inspect(|run| run.describe_worker(connection, &mut summary));
            if let Some(active) = &self.job {
                let count = active.sharing.get_busy_thread_count(connection);
                summary.busy_thread_count = summary.busy_thread_count.max(count);
            }
            summary
        };
        let workers: Vec<_> = self.workers.iter_workers().map(describe_worker).collect();
        let job = self.job.as_ref().zip(ledger.get_running_job()).map(|(active, job)| {
            let run = active.run.as_ref();
            let waiting_reason = match run.map(Run::searcher_count) {
                _ if workers.is_empty() => Some("no workers"),
                Some(0) => Some("workers are loading the model"),
                _ if run.map_or(
                    active.presolve.is_waiting_for_uptime(),
                    Run::is_waiting_for_uptime,
                ) =>
                {
                    Some("workers crashed repeatedly; waiting for one with a longer uptime")
                }
                _ => None,
            };
            LiveJob {
                job_id: job.record.id,
                phase: (run.zip(job.tree.as_ref()))
                    .map_or(Phase::Presolve, |(run, tree)| run.get_phase(tree)),
                waiting_reason: (self.workers.find_common_shortage())
                    .map(|shortage| shortage.to_string())
                    .or(waiting_reason.map(String::from)),
                elapsed_seconds: active.clock.reading.running_seconds,
                pool_size: run.map_or(0, Run::pool_size),
                nodes_per_second: active.nodes_per_second,
            }
        });
        ClusterSummary {
            worker_count: workers.len(),
            thread_count: self.workers.thread_count(),
            busy_thread_count: workers
                .iter()
                .map(|worker| u64::from(worker.busy_thread_count))
                .sum(),
            workers,
            lost_workers: self.workers.list_losses(self.now),
            failing_workers: self.workers.list_failing_workers(self.now),
            job,
            metrics: self.metrics,
        }
    }

    pub(super) fn run_maintenance(&mut self, ledger: &Ledger) {
        let interval = self.now - std::mem::replace(&mut self.maintained_at, self.now);
        self.workers.expire_records(self.now);
        for connection in self.workers.end_exclusions(self.now) {
            self.close_connection(connection, ledger);
        }
        let update_rate = |rate: &mut f64, sampled_count: &mut u64, count: u64| {
            let increase = count - std::mem::replace(sampled_count, count);
            *rate += 0.1 * (increase as f64 / interval.as_secs_f64() - *rate);
        };
        let (metrics, sampled_bytes) = (&mut self.metrics, &mut self.sampled_checkpoint_bytes);
        update_rate(
            &mut metrics.checkpoint_bytes_per_second,
            sampled_bytes,
            metrics.checkpoint_bytes,
        );
        if metrics.checkpoint_queue_depth == 0 && self.job.is_none() {
            metrics.commit_latency_seconds = 0.0;
        }
        let mut open_node_count = 0;
        if let Some((active, job @ Job { record, .. })) =
            self.job.as_mut().zip(ledger.get_running_job())
        {
            let node_count = record.statistics.node_count;
            if node_count > active.sampled_node_count {
                active.failure_count = 0;
            }
            update_rate(&mut active.nodes_per_second, &mut active.sampled_node_count, node_count);
            open_node_count = record.open_node_count;
            // A job that some worker could search waits for that worker, or for a retry.
            let shortage = self.workers.find_common_shortage().filter(|_| !has_result(record));
            active.shortage_since = shortage.map(|_| active.shortage_since.unwrap_or(self.now));
            if let Some(shortage) = shortage
                && active
                    .shortage_since
                    .take_if(|since| self.now >= *since + SHORTAGE_TIMEOUT)
                    .is_some()
            {
                let message = format!("{shortage}; raise the limit, and resume the job");
                self.outbox.propose_action(Action::Fail(record.id, message));
            }
            let mut hashes = job.list_blobs();
            hashes.extend(active.sharing.iter_announced_blobs());
            self.blobs.expire_blobs(&hashes);
        }
        self.pacing.update_pacing(
            &self.config,
            &self.workers,
            &self.metrics,
            open_node_count,
            self.now,
        );
        self.update_run(None, ledger, |run, context| run.maintain_run(interval, context));

        // After a stall of the leader, the workers' messages are still in its queues.
        if interval < 5 * MAINTENANCE_INTERVAL {
            let is_silent = |worker: &Worker| {
                let timeout = self.pacing.pacing.get_connection_timeout();
                self.now
                    > worker.last_message_at + timeout.max(worker.pacing.get_connection_timeout())
            };
            let silent = self.workers.iter_workers().filter(|(_, worker)| is_silent(worker));
            for connection in Vec::from_iter(silent.map(|(connection, _)| connection)) {
                self.close_connection(connection, ledger);
            }
        }
    }
}
