//! How many leaves the worker asks for, and when it tells the leader.

use std::time::Duration;

use shunter_protocol::{Load, Pacing};
use shunter_tree::{Frontier, Leaf};
use tokio::time::Instant;

/// Leaves that end sooner than this do not cover their round trip, so the worker prefetches more.
const SHORT_ASSIGNMENT: Duration = Duration::from_millis(20);
/// Leaves that last longer than this make a round trip negligible.
const LONG_ASSIGNMENT: Duration = Duration::from_millis(500);
const MAX_PREFETCH_COUNT: u32 = 1024;

pub(super) struct DemandTracker {
    pub assignment_count: u32,
    /// When the worker last received leaves while it had none.
    pub started_at: Instant,
    assigned_at: Instant,
    assigned_count: u32,
    assigned_depth: u32,
    /// The queue length that the worker tries to keep.
    prefetch_target: u32,
    /// What the leader believes. `None` before the first report on a connection.
    believed: Option<Load>,
    reported_at: Instant,
}

impl DemandTracker {
    pub fn new(now: Instant) -> Self {
        Self {
            assignment_count: 0,
            started_at: now,
            assigned_at: now,
            assigned_count: 0,
            assigned_depth: 0,
            prefetch_target: 0,
            believed: None,
            reported_at: now,
        }
    }

    pub fn reset_connection(&mut self) {
        (self.assignment_count, self.believed) = (0, None);
    }

    pub fn record_assignment(&mut self, leaves: &[Leaf], was_empty: bool, now: Instant) {
        let duration = now - self.assigned_at;
        if was_empty && duration < SHORT_ASSIGNMENT && self.assignment_count > 0 {
            // The target grows only as far as the pool has been able to serve it.
            self.prefetch_target = (2 * self.assigned_count).min(MAX_PREFETCH_COUNT);
        } else if duration > LONG_ASSIGNMENT {
            self.prefetch_target /= 4;
        }
        if was_empty {
            self.started_at = now;
        }
        self.assignment_count += 1;
        (self.assigned_at, self.reported_at, self.assigned_count) = (now, now, leaves.len() as u32);
        self.assigned_depth = leaves.iter().map(|leaf| leaf.path.len() as u32).min().unwrap_or(0);
        // The leader assumes that an assignment meets the demand.
        let is_root_solved = self.believed.is_some_and(|load| load.is_root_solved);
        self.believed = Some(Load { open_node_count: 1, is_root_solved, ..Load::default() });
    }

    pub fn measure_load(&self, frontier: &Frontier, thread_count: u32, now: Instant) -> Load {
        let queued_count = frontier.queued_count() as u32;
        let open_node_count = queued_count + frontier.running_count() as u32;
        let is_low = queued_count <= self.prefetch_target / 2 && self.is_prefetching(now);
        Load {
            assignment_count: self.assignment_count,
            finished_release_serial: 0,
            is_root_solved: false,
            open_node_count,
            thread_count,
            idle_thread_count: thread_count.saturating_sub(open_node_count),
            prefetch_count: if is_low { self.prefetch_target - queued_count } else { 0 },
            lowest_bound: frontier.get_lowest_bound(),
            lowest_depth: self.assigned_depth,
        }
    }

    pub fn record_report(&mut self, load: Load, now: Instant) {
        (self.believed, self.reported_at) = (Some(load), now);
    }

    /// Returns when to report `load`, if the leader's belief is wrong in a way that matters.
    pub fn get_report_time(&self, load: Load, is_racing: bool, pacing: &Pacing) -> Option<Instant> {
        let Some(believed) = self.believed else { return Some(self.reported_at) };
        let has_branched =
            |load: Load| is_racing && load.is_root_solved && load.open_node_count > 1;
        let get_state =
            |load: Load| (load.open_node_count == 0, load.is_root_solved, has_branched(load));
        let needs_leaves =
            |load: Load| !is_racing && load.idle_thread_count + load.prefetch_count > 0;
        let has_raised_race_bound = has_branched(load) && load.lowest_bound > believed.lowest_bound;
        if get_state(load) != get_state(believed) {
            Some(self.reported_at)
        } else if needs_leaves(load) != needs_leaves(believed) || has_raised_race_bound {
            Some(self.reported_at + pacing.load_interval)
        } else {
            None
        }
    }

    /// Returns whether the demand can change without an event from the search.
    pub fn needs_polling(&self, load: Load, now: Instant) -> bool {
        load.is_root_solved
            && load.open_node_count > 0
            && (load.idle_thread_count > 0 || self.is_prefetching(now))
    }

    fn is_prefetching(&self, now: Instant) -> bool {
        self.prefetch_target > 0 && now < self.assigned_at + LONG_ASSIGNMENT
    }
}
