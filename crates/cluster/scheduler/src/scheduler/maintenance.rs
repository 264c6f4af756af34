//! The work that scans all workers, and so runs at intervals: rates, timeouts and the summary.

use shunter_ledger::Ledger;

use super::{MAINTENANCE_INTERVAL, Scheduler};
use crate::{ClusterSummary, ConnectionId, WorkerSummary, summary::update_rate, workers::Worker};

impl Scheduler {
    pub fn build_summary(&self, ledger: &Ledger) -> ClusterSummary {
        let describe_worker = |(connection, worker): (ConnectionId, &Worker)| {
            let mut summary = WorkerSummary {
                id: worker.description.process_id,
                version: worker.description.version.clone(),
                name: worker.description.name.clone(),
                thread_count: worker.description.thread_count,
                busy_thread_count: 0,
                leaf_count: 0,
                open_node_count: 0,
            };
            self.find_worker_job(connection)
                .inspect(|job| job.describe_worker(connection, &mut summary));
            summary
        };
        let workers: Vec<_> = self.workers.iter_workers().map(describe_worker).collect();
        let jobs = self.jobs.iter().filter_map(|(&id, job)| {
            Some(job.build_summary(ledger.find_running_job(id)?, &self.workers))
        });
        let shortages =
            self.jobs.values().flat_map(|job| job.view_workers(&self.workers).iter_shortages());
        ClusterSummary {
            worker_count: workers.len(),
            thread_count: self.workers.thread_count(),
            busy_thread_count: workers
                .iter()
                .map(|worker| u64::from(worker.busy_thread_count))
                .sum(),
            workers,
            lost_workers: self.workers.list_losses(self.now),
            failing_workers: self
                .workers
                .failures
                .iter_failing_workers(self.now)
                .chain(shortages)
                .collect(),
            jobs: jobs.collect(),
            metrics: self.metrics,
        }
    }

    pub(super) fn run_maintenance(&mut self, ledger: &Ledger) {
        let interval = self.now - std::mem::replace(&mut self.maintained_at, self.now);
        self.workers.expire_records(self.now);
        self.is_allocation_outdated = true;
        let lacks_healthy_worker =
            self.workers.iter_workers().all(|(_, worker)| worker.reliability.is_excluded)
                || self
                    .jobs
                    .values()
                    .any(|job| !job.view_workers(&self.workers).has_healthy_worker(None));
        for connection in self.workers.end_exclusions(lacks_healthy_worker, self.now) {
            self.close_connection(connection, ledger);
        }
        let (metrics, sampled_bytes) = (&mut self.metrics, &mut self.sampled_checkpoint_bytes);
        update_rate(
            &mut metrics.checkpoint_bytes_per_second,
            sampled_bytes,
            metrics.checkpoint_bytes,
            interval,
        );
        if metrics.checkpoint_queue_depth == 0 && self.jobs.is_empty() {
            metrics.commit_latency_seconds = 0.0;
        }
        metrics.assignments_per_second = 0.0;
        self.update_jobs(ledger, |job, context| job.run_maintenance(interval, context));
        self.blobs.expire_blobs(&self.list_blobs(ledger));
        let open_node_count =
            ledger.iter_running_jobs().map(|job| job.record.open_node_count).sum();
        self.pacing.update_pacing(
            &self.config,
            &self.workers,
            &self.metrics,
            open_node_count,
            self.now,
        );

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
