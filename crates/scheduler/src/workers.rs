//! The connected workers.

use std::{
    collections::{BTreeMap, BTreeSet},
    time::Duration,
};

use bytes::Bytes;
use shunter_protocol::{MemoryShortage, Pacing, RunId, WorkerDescription};

use crate::{
    FailingWorker, LostWorker,
    failures::{
        FailureEvidence, FailureKind, FailureRecords, MAX_FAILED_WORKER_COUNT, Reliability,
        WorkerIdentity,
    },
};

const LOSS_RETENTION: Duration = Duration::from_secs(3600);
const MAX_LOSS_COUNT: usize = 20_000;

/// Identifies one control connection. The shell never reuses a value.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Hash)]
pub struct ConnectionId(pub u32);

/// Why a worker's connection ended.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Departure {
    /// The peer closed the connection without a goodbye, as a crashed process does. If the process
    /// registers again, it was a network fault.
    Crash,
    /// The worker reported that its search failed.
    Failure,
    /// A goodbye, a timeout, an overflow or a newer connection of the same process.
    Other,
}

pub(crate) struct Worker {
    pub description: WorkerDescription,
    pub identity: WorkerIdentity,
    /// Constant for a connection. An excluded worker is told of no job.
    pub reliability: Reliability,
    pub joined_at: Duration,
    pub last_message_at: Duration,
    /// The pacing that the worker was last sent.
    pub pacing: Pacing,
    pub has_sent_goodbye: bool,
    /// The parts of the vector that the worker is sending.
    pub solution_prefix: Vec<u8>,
}

impl Worker {
    /// Returns the vector that ends with `last_part`.
    pub fn complete_solution(&mut self, last_part: Bytes) -> Bytes {
        if self.solution_prefix.is_empty() {
            return last_part;
        }
        self.solution_prefix.extend_from_slice(&last_part);
        std::mem::take(&mut self.solution_prefix).into()
    }
}

#[derive(Default)]
pub(crate) struct Workers {
    by_connection: BTreeMap<ConnectionId, Worker>,
    by_process_id: BTreeMap<u64, ConnectionId>,
    /// The description and the departure time of each lost worker, by name and process id.
    losses: BTreeMap<(String, u64), (WorkerDescription, Duration)>,
    thread_count: u64,
    /// The workers that take no part in the running job.
    memory_shortages: BTreeMap<ConnectionId, MemoryShortage>,
    failures: FailureRecords,
    /// The workers that take part in the running job, and have not failed repeatedly in it.
    healthy_connections: BTreeSet<ConnectionId>,
    /// When a healthy worker last left, or else when the run or the term began.
    last_healthy_at: Duration,
    run_id: Option<RunId>,
    /// When the latest message of any worker arrived.
    pub last_message_at: Duration,
}

impl Workers {
    pub fn insert_worker(
        &mut self,
        connection: ConnectionId,
        description: WorkerDescription,
        pacing: Pacing,
        has_search: bool,
        now: Duration,
    ) {
        let (identity, reliability) =
            (self.failures.register_process(&description, has_search, now))
                .unwrap_or((WorkerIdentity(connection.0), Reliability::default()));
        self.thread_count += u64::from(description.thread_count);
        self.last_message_at = now;
        self.remove_loss(&description);
        self.by_process_id.insert(description.process_id, connection);
        let worker = Worker {
            description,
            identity,
            reliability,
            joined_at: now,
            last_message_at: now,
            pacing,
            has_sent_goodbye: false,
            solution_prefix: Vec::new(),
        };
        self.by_connection.insert(connection, worker);
        self.update_health(connection);
    }

    pub fn remove_worker(&mut self, connection: ConnectionId, now: Duration) -> Option<Worker> {
        let worker = self.by_connection.remove(&connection)?;
        self.memory_shortages.remove(&connection);
        if self.healthy_connections.remove(&connection) {
            self.last_healthy_at = now;
        }
        self.by_process_id.remove(&worker.description.process_id);
        self.failures.end_process(&worker.description);
        self.thread_count -= u64::from(worker.description.thread_count);
        Some(worker)
    }

    /// The caller then removes the worker.
    pub fn record_failure(
        &mut self,
        connection: ConnectionId,
        failure: (FailureKind, String),
        now: Duration,
    ) {
        let Some(worker) = self.by_connection.get(&connection) else { return };
        let has_healthy_peer = self.healthy_connections.iter().any(|&other| other != connection);
        let worker = (worker.identity, &worker.description);
        self.failures.record_failure(worker, failure, has_healthy_peer, now);
    }

    /// Describes the departure of `worker`, which has been removed.
    pub fn collect_evidence(
        &self,
        worker: &Worker,
        failure_timeout: Duration,
        now: Duration,
    ) -> FailureEvidence {
        let can_take_task = |&(connection, other): &(ConnectionId, &Worker)| {
            let is_broken = other.reliability.is_excluded
                && self.failures.has_repeated_errors(other.description.process_id);
            !is_broken && !self.memory_shortages.contains_key(&connection)
        };
        let alternatives =
            self.iter_workers().filter(can_take_task).map(|(_, other)| other.identity);
        FailureEvidence {
            identity: worker.identity,
            alternatives: alternatives.take(MAX_FAILED_WORKER_COUNT + 1).collect(),
            is_universal: self.failures.has_repeated_errors(worker.description.process_id)
                && self.healthy_connections.is_empty()
                && now >= self.last_healthy_at + failure_timeout,
        }
    }

    pub fn record_progress(&mut self, connection: ConnectionId, now: Duration) {
        let process_id = self.by_connection[&connection].description.process_id;
        if self.failures.record_progress(process_id, now) {
            self.update_health(connection);
        }
    }

    /// Ends the exclusions that have expired, or all if no worker is healthy. Returns their workers,
    /// which have to register again.
    pub fn end_exclusions(&mut self, now: Duration) -> Vec<ConnectionId> {
        let mut connections = Vec::new();
        for (&connection, worker) in &mut self.by_connection {
            let process_id = worker.description.process_id;
            if worker.reliability.is_excluded
                && (self.healthy_connections.is_empty()
                    || !self.failures.is_excluded(process_id, now))
            {
                self.failures.end_exclusion(process_id, now);
                // Its departure is no loss.
                worker.has_sent_goodbye = true;
                connections.push(connection);
            }
        }
        connections
    }

    pub fn list_failing_workers(&self, now: Duration) -> Vec<FailingWorker> {
        let shortages = self.memory_shortages.iter().map(|(connection, shortage)| {
            let description = &self.by_connection[connection].description;
            FailingWorker {
                name: description.name.clone(),
                thread_count: description.thread_count,
                reason: shortage.to_string(),
                failure_count: 1,
                retry_seconds: None,
            }
        });
        self.failures.iter_failing_workers(now).chain(shortages).collect()
    }

    fn update_health(&mut self, connection: ConnectionId) {
        let process_id = self.by_connection[&connection].description.process_id;
        match self.is_available(connection) && !self.failures.has_repeated_errors(process_id) {
            true => self.healthy_connections.insert(connection),
            false => self.healthy_connections.remove(&connection),
        };
    }

    pub fn record_memory_shortage(&mut self, connection: ConnectionId, shortage: MemoryShortage) {
        self.memory_shortages.insert(connection, shortage);
        self.update_health(connection);
    }

    /// Forgets the memory shortages and the errors of any other run. Exclusions continue.
    pub fn follow_run(&mut self, run_id: Option<RunId>, now: Duration) {
        if std::mem::replace(&mut self.run_id, run_id) != run_id {
            self.memory_shortages.clear();
            self.failures.start_run();
            self.last_healthy_at = now;
            for connection in Vec::from_iter(self.iter_connections()) {
                self.update_health(connection);
            }
        }
    }

    pub fn is_excluded(&self, connection: ConnectionId) -> bool {
        self.get_worker(connection).is_some_and(|worker| worker.reliability.is_excluded)
    }

    /// Returns whether a connected worker takes part in the running job.
    pub fn is_available(&self, connection: ConnectionId) -> bool {
        !self.is_excluded(connection) && !self.memory_shortages.contains_key(&connection)
    }

    pub fn iter_healthy_workers(&self) -> impl Iterator<Item = (ConnectionId, &Worker)> + Clone {
        self.healthy_connections
            .iter()
            .map(|&connection| (connection, &self.by_connection[&connection]))
    }

    /// Returns the latest shortage if every worker has one.
    pub fn find_common_shortage(&self) -> Option<MemoryShortage> {
        let is_common = self.memory_shortages.len() == self.worker_count();
        self.memory_shortages.values().next_back().copied().filter(|_| is_common)
    }

    pub fn record_loss(&mut self, description: &WorkerDescription, now: Duration) {
        if self.losses.len() < MAX_LOSS_COUNT {
            let key = (description.name.clone(), description.process_id);
            self.losses.insert(key, (description.clone(), now));
        }
    }

    /// Removes the loss of this process or, as a restart gives a new process id, one of its machine.
    fn remove_loss(&mut self, description: &WorkerDescription) {
        let create_key = |process_id| (description.name.clone(), process_id);
        if self.losses.remove(&create_key(description.process_id)).is_none() {
            self.losses.extract_if(create_key(0)..=create_key(u64::MAX), |_, _| true).next();
        }
    }

    pub fn expire_records(&mut self, now: Duration) {
        self.failures.expire_records(now);
        self.losses.retain(|_, (_, lost_at)| now < *lost_at + LOSS_RETENTION);
    }

    pub fn list_losses(&self, now: Duration) -> Vec<LostWorker> {
        let describe_loss = |(description, lost_at): &(WorkerDescription, Duration)| LostWorker {
            name: description.name.clone(),
            thread_count: description.thread_count,
            elapsed_seconds: now.saturating_sub(*lost_at).as_secs_f64(),
        };
        self.losses.values().map(describe_loss).collect()
    }

    pub fn get_worker(&self, connection: ConnectionId) -> Option<&Worker> {
        self.by_connection.get(&connection)
    }

    pub fn get_worker_mut(&mut self, connection: ConnectionId) -> Option<&mut Worker> {
        self.by_connection.get_mut(&connection)
    }

    pub fn find_connection(&self, process_id: u64) -> Option<ConnectionId> {
        self.by_process_id.get(&process_id).copied()
    }

    pub fn iter_workers(&self) -> impl Iterator<Item = (ConnectionId, &Worker)> {
        self.by_connection.iter().map(|(&connection, worker)| (connection, worker))
    }

    pub fn iter_connections(&self) -> impl Iterator<Item = ConnectionId> {
        self.by_connection.keys().copied()
    }

    pub fn worker_count(&self) -> usize {
        self.by_connection.len()
    }

    pub fn thread_count(&self) -> u64 {
        self.thread_count
    }
}
