//! The connected workers.

use std::{collections::BTreeMap, time::Duration};

use shunter_protocol::{Pacing, WorkerDescription};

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
}

#[derive(Default)]
pub(crate) struct Workers {
    by_connection: BTreeMap<ConnectionId, Worker>,
    by_process_id: BTreeMap<u64, ConnectionId>,
    thread_count: u64,
}

impl Workers {
    pub fn insert_worker(&mut self, connection: ConnectionId, worker: Worker) {
        self.thread_count += u64::from(worker.description.thread_count);
        self.by_process_id.insert(worker.description.process_id, connection);
        self.by_connection.insert(connection, worker);
    }

    pub fn remove_worker(&mut self, connection: ConnectionId) -> Option<Worker> {
        let worker = self.by_connection.remove(&connection)?;
        self.by_process_id.remove(&worker.description.process_id);
        self.thread_count -= u64::from(worker.description.thread_count);
        Some(worker)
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
