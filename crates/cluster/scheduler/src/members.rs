//! The workers of one job, and which of the other workers could replace them.

use std::{collections::BTreeMap, time::Duration};

use shunter_ledger::JobId;
use shunter_protocol::MemoryShortage;

use crate::{
    ConnectionId, FailingWorker,
    failures::{FailureEvidence, MAX_FAILED_WORKER_COUNT},
    workers::{Worker, Workers},
};

/// A worker forgets its shortage in another job, so the leader schedules the retry. That preempts the other
/// job, which may need any time to finish its root, so the delay doubles with each retry and has no limit.
const FIRST_RETRY_DELAY: Duration = Duration::from_secs(60);

pub(crate) struct Members {
    pub job_id: JobId,
    /// The threads that each worker runs for the job.
    thread_counts: BTreeMap<ConnectionId, u32>,
    thread_count: u64,
    /// By process id, with the time of the retry if the leader schedules it.
    memory_shortages: BTreeMap<u64, (MemoryShortage, Option<Duration>)>,
    /// By process id: the delay of the next retry, after the first.
    retry_delays: BTreeMap<u64, Duration>,
    /// When a worker that is healthy for this job last left the cluster, or else when the run began.
    pub last_healthy_at: Duration,
    /// When the latest message of any member arrived.
    pub last_message_at: Duration,
}

impl Members {
    pub fn new(job_id: JobId, now: Duration) -> Self {
        let (thread_counts, memory_shortages, retry_delays) = Default::default();
        Self {
            job_id,
            thread_counts,
            thread_count: 0,
            memory_shortages,
            retry_delays,
            last_healthy_at: now,
            last_message_at: now,
        }
    }

    pub fn insert_member(&mut self, connection: ConnectionId, thread_count: u32) {
        self.thread_counts.insert(connection, thread_count);
        self.thread_count += u64::from(thread_count);
    }

    pub fn remove_member(&mut self, connection: ConnectionId) {
        self.thread_count -= self.thread_counts.remove(&connection).map_or(0, u64::from);
    }

    pub fn get_member_thread_count(&self, connection: ConnectionId) -> Option<u32> {
        self.thread_counts.get(&connection).copied()
    }

    pub fn iter_connections(&self) -> impl Iterator<Item = ConnectionId> + Clone {
        self.thread_counts.keys().copied()
    }

    pub fn worker_count(&self) -> usize {
        self.thread_counts.len()
    }

    pub fn thread_count(&self) -> u64 {
        self.thread_count
    }

    pub fn set_shortage(&mut self, process_id: u64, shortage: Option<MemoryShortage>) {
        self.memory_shortages.remove(&process_id);
        self.memory_shortages.extend(shortage.map(|shortage| (process_id, (shortage, None))));
    }

    pub fn schedule_shortage_retry(&mut self, process_id: u64, now: Duration) {
        if let Some((_, retry_at @ None)) = self.memory_shortages.get_mut(&process_id) {
            let delay = self.retry_delays.entry(process_id).or_insert(FIRST_RETRY_DELAY);
            *retry_at = Some(now.saturating_add(*delay));
            *delay = delay.saturating_mul(2);
        }
    }

    pub fn expire_shortages(&mut self, now: Duration) {
        self.memory_shortages.retain(|_, (_, retry_at)| retry_at.is_none_or(|time| now < time));
    }

    pub fn begin_run(&mut self, now: Duration) {
        self.memory_shortages.clear();
        self.last_healthy_at = now;
    }

    fn find_shortage(&self, worker: &Worker) -> Option<MemoryShortage> {
        self.memory_shortages.get(&worker.description.process_id).map(|&(shortage, _)| shortage)
    }
}

/// The connected workers as one job sees them.
#[derive(Clone, Copy)]
pub(crate) struct JobWorkers<'a> {
    pub all: &'a Workers,
    pub members: &'a Members,
}

impl<'a> JobWorkers<'a> {
    /// Iterates over the members.
    pub fn iter_workers(self) -> impl Iterator<Item = (ConnectionId, &'a Worker)> + Clone {
        self.members.iter_connections().filter_map(move |id| Some((id, self.all.get_worker(id)?)))
    }

    pub fn iter_healthy_workers(self) -> impl Iterator<Item = (ConnectionId, &'a Worker)> + Clone {
        self.iter_workers().filter(move |(_, worker)| self.is_healthy(worker))
    }

    /// Returns whether `worker` can take part in the job.
    pub fn is_available(self, worker: &Worker) -> bool {
        !worker.reliability.is_excluded && self.members.find_shortage(worker).is_none()
    }

    /// Returns whether `worker` is available, and has not failed repeatedly in this run.
    pub fn is_healthy(self, worker: &Worker) -> bool {
        self.is_available(worker) && !self.has_repeated_errors(worker)
    }

    /// Also looks at the workers of other jobs.
    pub fn has_healthy_worker(self, excepted: Option<ConnectionId>) -> bool {
        self.all.iter_workers().any(|(id, worker)| Some(id) != excepted && self.is_healthy(worker))
    }

    fn has_repeated_errors(self, worker: &Worker) -> bool {
        self.all.failures.has_repeated_errors(worker.description.process_id, self.members.job_id)
    }

    /// Describes the departure of `worker`, which has been removed.
    pub fn collect_evidence(
        self,
        worker: &Worker,
        failure_timeout: Duration,
        now: Duration,
    ) -> FailureEvidence {
        // Without a healthy worker nobody stays excluded, and a broken one may never reach the task.
        let can_take_task = |other: &&Worker| {
            !self.has_repeated_errors(other) && self.members.find_shortage(other).is_none()
        };
        let alternatives = self.all.iter_workers().map(|(_, other)| other).filter(can_take_task);
        FailureEvidence {
            identity: worker.identity,
            alternatives: alternatives
                .map(|other| other.identity)
                .take(MAX_FAILED_WORKER_COUNT + 1)
                .collect(),
            is_universal: self.has_repeated_errors(worker)
                && !self.has_healthy_worker(None)
                && now >= self.members.last_healthy_at + failure_timeout,
        }
    }

    /// Returns the latest shortage if every connected worker has one.
    pub fn find_common_shortage(self) -> Option<MemoryShortage> {
        let mut shortages =
            self.all.iter_workers().map(|(_, worker)| self.members.find_shortage(worker));
        shortages.try_fold(None, |_, shortage| shortage.map(Some))?
    }

    pub fn iter_shortages(self) -> impl Iterator<Item = FailingWorker> {
        self.members.memory_shortages.iter().filter_map(move |(&process_id, (shortage, _))| {
            let description =
                &self.all.get_worker(self.all.find_connection(process_id)?)?.description;
            Some(FailingWorker {
                name: description.name.clone(),
                thread_count: description.thread_count,
                reason: shortage.to_string(),
                failure_count: 1,
                retry_seconds: None,
            })
        })
    }
}
