//! The job events in a coordinator's log.

use std::collections::BTreeMap;

use shunter_coordinator::LedgerMachine;
use shunter_ledger::{JobId, JobRecord, JobStatus};

use super::{Service, describe_job};

impl Service {
    /// Logs each change of a job's status that this replica sees as the leader. Never returns.
    pub async fn log_job_events(self) {
        let replica = self.coordinator.get_replica();
        let (mut changes, leadership) =
            (self.coordinator.subscribe_changes(), replica.watch_leadership());
        let mut observer = JobObserver::default();
        while changes.changed().await.is_ok() {
            let records = replica.with_state(|state| observer.collect_changes(state));
            let jobs = records.iter().filter_map(|record| describe_job(record).ok());
            for job in jobs.filter(|_| leadership.borrow().is_leader) {
                tracing::info!(
                    job_id = job.job_id,
                    name = job.name,
                    objective = job.objective,
                    bound = job.bound,
                    node_count = job.node_count,
                    elapsed_seconds = job.elapsed_seconds,
                    detail = job.detail,
                    "job {}",
                    job.status
                );
            }
        }
    }
}

/// Finds changes in time that depends on the queue, not on the number of finished jobs.
#[derive(Default)]
struct JobObserver {
    active_statuses: BTreeMap<JobId, JobStatus>,
    latest_id: Option<JobId>,
}

impl JobObserver {
    fn collect_changes(&mut self, LedgerMachine(ledger): &LedgerMachine) -> Vec<JobRecord> {
        let previous_statuses = std::mem::take(&mut self.active_statuses);
        let new_jobs =
            ledger.iter_jobs().rev().take_while(|job| Some(job.record.id) > self.latest_id);
        let known_jobs = previous_statuses.keys().filter_map(|&id| ledger.get_job(id).ok());
        let candidates = new_jobs.chain(known_jobs).chain(ledger.iter_queue());
        let records: BTreeMap<_, _> = candidates.map(|job| (job.record.id, &job.record)).collect();
        self.latest_id = self.latest_id.max(records.keys().next_back().copied());
        self.active_statuses =
            ledger.iter_queue().map(|job| (job.record.id, job.record.status)).collect();
        let is_changed =
            |record: &&JobRecord| previous_statuses.get(&record.id) != Some(&record.status);
        records.into_values().filter(is_changed).cloned().collect()
    }
}
