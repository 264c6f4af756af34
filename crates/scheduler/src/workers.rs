//! The connected workers.

use std::{collections::BTreeMap, time::Duration};

use bytes::Bytes;
use shunter_protocol::{MemoryShortage, Pacing, RunId, WorkerDescription};

use crate::LostWorker;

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
    /// When the latest message of any worker arrived.
    pub last_message_at: Duration,
}

impl Workers {
    pub fn insert_worker(&mut self, connection: ConnectionId, worker: Worker) {
        self.thread_count += u64::from(worker.description.thread_count);
        self.last_message_at = worker.last_message_at;
        self.remove_loss(&worker.description);
        self.by_process_id.insert(worker.description.process_id, connection);
        self.by_connection.insert(connection, worker);
    }

    pub fn remove_worker(&mut self, connection: ConnectionId) -> Option<Worker> {
        let worker = self.by_connection.remove(&connection)?;
        self.memory_shortages.remove(&connection);
        self.by_process_id.remove(&worker.description.process_id);
        self.thread_count -= u64::from(worker.description.thread_count);
        Some(worker)
    }

    pub fn record_memory_shortage(&mut self, connection: ConnectionId, shortage: MemoryShortage) {
        self.memory_shortages.insert(connection, shortage);
    }

    pub fn retain_memory_shortages(&mut self, run_id: Option<RunId>) {
        self.memory_shortages.retain(|_, shortage| Some(shortage.run_id) == run_id);
    }

    pub fn has_memory_shortage(&self, connection: ConnectionId) -> bool {
        self.memory_shortages.contains_key(&connection)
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

    pub fn expire_losses(&mut self, now: Duration) {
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
