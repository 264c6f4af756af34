//! Which process has which task. It has no I/O, and time is a parameter.
//!
//! A process index can pass to another process at any time. Reports correct the leases, so that costs
//! only time.

use std::time::Duration;

use rustc_hash::FxHashMap;

use shunter_clock::Instant;

use crate::protocol::{ContentHash, Report};

/// A task that a report omits this long after its latest confirmation is lost.
const DELIVERY_TIMEOUT: Duration = Duration::from_millis(1500);
/// A busy process reports more often than this.
const PROCESS_TIMEOUT: Duration = Duration::from_secs(4);
/// A task gets a backup after this many time limits, plus [`PROCESS_TIMEOUT`].
const LATE_FACTOR: f64 = 2.5;
/// A result still counts this long after its task got a backup.
const RETENTION: Duration = Duration::from_secs(30);

struct Lease<Purpose> {
    purpose: Purpose,
    process_index: usize,
    confirmed_at: Instant,
    due_at: Instant,
    is_expired: bool,
}

struct Process {
    thread_count: usize,
    task_count: usize,
    reported_at: Instant,
}

pub(crate) struct Slot {
    pub process_index: usize,
    /// The earlier tasks per thread of the process. From 1 on, the task is queued.
    pub load: f64,
}

pub(crate) struct Dispatcher<Purpose> {
    leases: FxHashMap<ContentHash, Lease<Purpose>>,
    processes: FxHashMap<usize, Process>,
}

impl<Purpose> Dispatcher<Purpose> {
    pub fn new() -> Self {
        Self { leases: FxHashMap::default(), processes: FxHashMap::default() }
    }

    pub fn handle_report(&mut self, process_index: usize, report: &Report, now: Instant) {
        let (thread_count, task_count) = (report.thread_count, report.task_ids.len());
        self.processes
            .insert(process_index, Process { thread_count, task_count, reported_at: now });
        for id in &report.task_ids {
            if let Some(lease) = self.leases.get_mut(id) {
                (lease.process_index, lease.confirmed_at) = (process_index, now);
            }
        }
    }

    pub fn add_lease(
        &mut self,
        id: ContentHash,
        purpose: Purpose,
        process_index: usize,
        time_limit_seconds: f64,
        now: Instant,
    ) {
        let due_at =
            now + PROCESS_TIMEOUT + Duration::from_secs_f64(LATE_FACTOR * time_limit_seconds);
        self.leases.insert(
            id,
            Lease { purpose, process_index, confirmed_at: now, due_at, is_expired: false },
        );
    }

    /// Returns the purpose of task `id` and whether it had expired, but only once.
    pub fn take_lease(&mut self, id: ContentHash) -> Option<(Purpose, bool)> {
        self.leases.remove(&id).map(|lease| (lease.purpose, lease.is_expired))
    }

    /// Iterates over the tasks that are expected to give a result.
    pub fn iter_purposes(&self) -> impl Iterator<Item = &Purpose> {
        self.leases.values().filter(|lease| !lease.is_expired).map(|lease| &lease.purpose)
    }

    /// Calls `on_expired` once for each task that is lost or late.
    pub fn expire_leases(&mut self, now: Instant, mut on_expired: impl FnMut(&Purpose)) {
        self.processes.retain(|_, process| now < process.reported_at + PROCESS_TIMEOUT);
        self.leases.retain(|_, lease| {
            let process = self.processes.get(&lease.process_index);
            let is_lost = process
                .is_none_or(|process| process.reported_at > lease.confirmed_at + DELIVERY_TIMEOUT);
            if (is_lost || now > lease.due_at) && !std::mem::replace(&mut lease.is_expired, true) {
                on_expired(&lease.purpose);
            }
            now < lease.due_at + RETENTION
        });
    }

    /// Forgets the tasks for which `is_obsolete` holds, and returns their ids by process.
    pub fn cancel_leases(
        &mut self,
        is_obsolete: impl Fn(&Purpose) -> bool,
    ) -> FxHashMap<usize, Vec<ContentHash>> {
        let mut ids = FxHashMap::<_, Vec<_>>::default();
        for (id, lease) in self.leases.extract_if(|_, lease| is_obsolete(&lease.purpose)) {
            ids.entry(lease.process_index).or_default().push(id);
        }
        ids
    }

    /// Returns a process for each further task, the free threads first. A process queues some tasks,
    /// which hides the latency and lets its share of the threads grow.
    pub fn list_slots(&self) -> Vec<Slot> {
        let mut lease_counts = FxHashMap::<usize, usize>::default();
        for lease in self.leases.values().filter(|lease| !lease.is_expired) {
            *lease_counts.entry(lease.process_index).or_default() += 1;
        }
        let mut slots = Vec::new();
        for (&process_index, &Process { thread_count, task_count, .. }) in &self.processes {
            let task_count = task_count.max(lease_counts.get(&process_index).copied().unwrap_or(0));
            let create_slot =
                |index| Slot { process_index, load: index as f64 / thread_count.max(1) as f64 };
            slots.extend((task_count..=thread_count.max(1) * 3 / 2).map(create_slot));
        }
        slots.sort_by(|left, right| left.load.total_cmp(&right.load));
        slots
    }
}
