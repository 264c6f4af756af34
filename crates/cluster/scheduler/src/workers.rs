//! The connected workers.

use std::{collections::BTreeMap, time::Duration};

use bytes::Bytes;
use shunter_ledger::JobId;
use shunter_protocol::{Pacing, WorkerDescription};

use crate::{
    LostWorker,
    failures::{FailureRecords, Reliability, WorkerIdentity},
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

#[derive(Clone, Copy, Debug, PartialEq)]
pub(crate) enum WorkerState {
    /// It has no job, and has not been told so, since it may get the next one at once.
    Released,
    Idle,
    Assigned {
        since: Duration,
    },
    /// It commits its frontier, and gets no job before it answers with `JobLeft`.
    Leaving,
}

pub(crate) struct Worker {
    pub job_id: Option<JobId>,
    pub state: WorkerState,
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
    pub failures: FailureRecords,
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
        let is_reconnection = has_search
            || self.losses.contains_key(&(description.name.clone(), description.process_id));
        let (identity, reliability) =
            (self.failures.register_process(&description, is_reconnection, now))
                .unwrap_or((WorkerIdentity(connection.0), Reliability::default()));
        self.thread_count += u64::from(description.thread_count);
        self.remove_loss(&description);
        self.by_process_id.insert(description.process_id, connection);
        let worker = Worker {
            job_id: None,
            state: WorkerState::Released,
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
    }

    pub fn remove_worker(&mut self, connection: ConnectionId) -> Option<Worker> {
        let worker = self.by_connection.remove(&connection)?;
        self.by_process_id.remove(&worker.description.process_id);
        self.failures.end_process(&worker.description);
        self.thread_count -= u64::from(worker.description.thread_count);
        Some(worker)
    }

    /// Ends the exclusions that have expired, or all with `is_forced`. Returns their workers, which
    /// have to register again.
    pub fn end_exclusions(&mut self, is_forced: bool, now: Duration) -> Vec<ConnectionId> {
        let mut connections = Vec::new();
        for (&connection, worker) in &mut self.by_connection {
            let process_id = worker.description.process_id;
            if worker.reliability.is_excluded
                && (is_forced || !self.failures.is_excluded(process_id, now))
            {
                self.failures.end_exclusion(process_id, now);
                // Its departure is no loss.
                worker.has_sent_goodbye = true;
                connections.push(connection);
            }
        }
        connections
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

    pub fn worker_count(&self) -> usize {
        self.by_connection.len()
    }

    pub fn thread_count(&self) -> u64 {
        self.thread_count
    }
}
