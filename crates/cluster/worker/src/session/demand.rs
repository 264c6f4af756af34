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
/// A backlog has more nodes than the worker evaluates in this time, and than twice its running ones.
const BACKLOG_DURATION: Duration = Duration::from_millis(500);
/// Without this margin on the latter, a quarter of the nodes of one-thread workers would move.
const BACKLOG_MARGIN: usize = 3;
/// Keeps the lock of the frontier short.
const MAX_BACKLOG_COUNT: usize = 1024;
/// A change of the next bound or of the backlog is reported after this many load intervals.
const BOUND_REPORT_FACTOR: u32 = 20;
/// The weight of the latest inspection in the mean count of running nodes.
const RUNNING_COUNT_WEIGHT: f64 = 0.2;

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
    /// Below the thread count where other tasks have some of the threads.
    mean_running_count: f64,
    nodes_per_second: f64,
    counted_at: Instant,
}

pub(super) fn get_bound_report_interval(pacing: &Pacing) -> Duration {
    BOUND_REPORT_FACTOR * pacing.load_interval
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
            mean_running_count: 0.0,
            nodes_per_second: 0.0,
            counted_at: now,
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

    /// `node_count` nodes were evaluated since the previous call.
    pub fn record_nodes(&mut self, node_count: u64, now: Instant) {
        let duration = now - std::mem::replace(&mut self.counted_at, now);
        self.nodes_per_second = node_count as f64 / duration.max(BACKLOG_DURATION).as_secs_f64();
    }

    pub fn measure_load(&self, frontier: &Frontier, thread_count: u32, now: Instant) -> Load {
        let queued_count = frontier.queued_count() as u32;
        let open_node_count = queued_count + frontier.running_count() as u32;
        let is_low = queued_count <= self.prefetch_target / 2 && self.is_prefetching(now);
        let get_bound = |rank: usize| Some(frontier.iter_queued_nodes().nth(rank)?.bound);
        let evaluated_count = (self.nodes_per_second * BACKLOG_DURATION.as_secs_f64()) as usize;
        let backlog_rank = evaluated_count
            .min(MAX_BACKLOG_COUNT.min(queued_count as usize / 2))
            .max((2.0 * self.mean_running_count).round() as usize + BACKLOG_MARGIN);
        let has_tree_thread = self.mean_running_count >= 0.5;
        Load {
            next_bound: get_bound(self.mean_running_count as usize / 2)
                .or(Some(f64::MAX))
                .filter(|_| has_tree_thread),
            backlog_bound: get_bound(backlog_rank).filter(|_| open_node_count > thread_count),
            backlog_count: backlog_rank as u32 + 1,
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

    pub fn record_running_count(&mut self, running_count: usize) {
        self.mean_running_count +=
            RUNNING_COUNT_WEIGHT * (running_count as f64 - self.mean_running_count);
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
            let get_bounds = |load: Load| (load.next_bound, load.backlog_bound);
            (get_bounds(load) != get_bounds(believed))
                .then(|| self.reported_at + get_bound_report_interval(pacing))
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
