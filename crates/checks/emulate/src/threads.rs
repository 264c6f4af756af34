//! The emulated threads of one worker, around a real frontier.
//!
//! A thread knows in advance when its time slice ends. The state is brought up to date only when it
//! is accessed or a slice ends, so the cost does not depend on the node rate.

use std::{
    cmp::Reverse,
    sync::{Arc, atomic::Ordering::Relaxed},
    time::Duration,
};

use shunter_tree::{Cutoff, CutoffRule, Frontier, Selection, Statistics, Subtree, TaskId};
use shunter_worker::{EventSender, SearchEvent};
use tokio::time::Instant;

use crate::{Monitor, Region, SyntheticTree, fixings::Fixings, walk::Walk};

/// A real search thread also returns its stack at this interval.
const TIME_SLICE: Duration = Duration::from_millis(250);
const GATE_POLL_INTERVAL: Duration = Duration::from_millis(10);

struct Slice {
    task: TaskId,
    region: Region,
    cutoff: Cutoff,
    /// In the time of a machine of speed 1.
    budget: Duration,
    started_at: Instant,
    ends_at: Instant,
    is_interrupted: bool,
}

pub(crate) struct Threads {
    pub frontier: Frontier,
    pub fixings: Fixings,
    pub tree: Arc<SyntheticTree>,
    pub events: EventSender,
    pub open_node_limit: usize,
    pub is_suspended: bool,
    pub is_flush_requested: bool,
    pub is_surplus_requested: bool,
    pub is_dry_reported: bool,
    pub statistics: Statistics,
    /// The starts that the search has got.
    pub start_count: usize,
    /// No task starts before the root is solved.
    pub root_ends_at: Instant,
    monitor: Arc<Monitor>,
    pub cutoff_rule: CutoffRule,
    thread_count: usize,
    speed: f64,
    objective: Option<f64>,
    /// One for each busy thread, in descending order of their end.
    slices: Vec<Slice>,
    reported_busy_count: usize,
    /// All workers share the counter of the monitor, so it is updated once for many slices.
    unreported_node_count: u64,
    was_drained: bool,
    /// The time that the state describes.
    now: Instant,
}

impl Threads {
    pub fn new(
        tree: Arc<SyntheticTree>,
        setup: shunter_worker::SearchSetup,
        speed: f64,
        monitor: Arc<Monitor>,
    ) -> Self {
        let now = Instant::now();
        let mut frontier = Frontier::default();
        frontier.tighten_cutoff(setup.cutoff_rule.get_cutoff(None));
        Self {
            frontier,
            fixings: Fixings::NONE,
            root_ends_at: now + tree.get_root_time(0).div_f64(speed),
            tree,
            events: setup.events,
            open_node_limit: usize::MAX,
            is_suspended: false,
            is_flush_requested: false,
            is_surplus_requested: false,
            is_dry_reported: false,
            start_count: 0,
            statistics: Statistics::default(),
            monitor,
            cutoff_rule: setup.cutoff_rule,
            thread_count: setup.thread_count,
            speed,
            objective: None,
            slices: Vec::new(),
            reported_busy_count: 0,
            unreported_node_count: 0,
            was_drained: true,
            now,
        }
    }

    /// Gives an unfinished root the duration of `racing_variant`, as a seed does in a real search.
    pub fn set_root_time(&mut self, racing_variant: u32) {
        if self.root_ends_at > self.now {
            self.root_ends_at =
                self.now + self.tree.get_root_time(racing_variant).div_f64(self.speed);
        }
    }

    pub fn get_next_event_time(&self) -> Option<Instant> {
        let root_end = Some(self.root_ends_at).filter(|&time| time > self.now);
        self.slices.last().map(|slice| slice.ends_at).into_iter().chain(root_end).min()
    }

    /// Replays the events up to `time`, in order.
    pub fn advance_to(&mut self, time: Instant) {
        while let Some(event_time) = self.get_next_event_time().filter(|&next| next <= time) {
            if self.now < event_time && event_time == self.root_ends_at {
                self.send_event(SearchEvent::FrontierChanged);
            }
            self.account_time(event_time);
            if let Some(slice) = self.slices.pop_if(|slice| slice.ends_at == event_time) {
                self.finish_slice(slice);
            }
            self.schedule_threads();
        }
        self.account_time(time);
        if self.unreported_node_count > 0 {
            self.monitor
                .node_count
                .fetch_add(std::mem::take(&mut self.unreported_node_count), Relaxed);
        }
    }

    pub fn stop_revoked_slices(&mut self) {
        self.slices.retain(|slice| self.frontier.is_running(slice.task));
    }

    /// Reacts to a change of the frontier or of a request.
    pub fn schedule_threads(&mut self) {
        self.was_drained &= self.frontier.queued_count() == 0;
        let can_search = !self.is_suspended && self.now >= self.root_ends_at;
        while can_search && self.slices.len() < self.thread_count && self.start_slice() {}
        let has_idle_thread = self.slices.len() < self.thread_count;
        let is_queue_empty = self.frontier.queued_count() == 0;
        if self.is_suspended || (is_queue_empty && (has_idle_thread || self.is_surplus_requested)) {
            self.interrupt_slices();
        }

        let is_drained = is_queue_empty && self.slices.is_empty();
        let has_drained = !std::mem::replace(&mut self.was_drained, is_drained) && is_drained;
        let has_surplus = !is_queue_empty && std::mem::take(&mut self.is_surplus_requested);
        let is_flushed =
            self.is_flush_requested && !self.slices.iter().any(|slice| slice.is_interrupted);
        self.is_flush_requested &= !is_flushed;
        if has_drained || has_surplus || is_flushed {
            self.send_event(SearchEvent::FrontierChanged);
        }
        let has_lost_task = self.slices.len() < self.reported_busy_count;
        if has_lost_task && is_queue_empty && !std::mem::replace(&mut self.is_dry_reported, true) {
            self.send_event(SearchEvent::RunningDry);
        }
        self.report_busy_count(self.slices.len());
    }

    /// Makes each slice end with its current node.
    pub fn interrupt_slices(&mut self) {
        for index in 0..self.slices.len() {
            let slice = &mut self.slices[index];
            if !std::mem::replace(&mut slice.is_interrupted, true) {
                slice.budget = slice.budget.min((self.now - slice.started_at).mul_f64(self.speed));
                self.slices[index].ends_at = self.find_end_time(&self.slices[index]).max(self.now);
            }
        }
        self.slices.sort_by_key(|slice| Reverse(slice.ends_at));
    }

    pub fn set_objective(&mut self, objective: f64) -> bool {
        let is_better = self.objective.is_none_or(|known| objective < known);
        if is_better {
            self.monitor.record_improvement(self.objective.replace(objective), objective);
            self.frontier.tighten_cutoff(self.cutoff_rule.get_cutoff(Some(objective)));
        }
        is_better
    }

    pub fn record_solution(&mut self, point: u64, objective: f64) {
        if self.cutoff_rule.admits_objective(objective) && self.set_objective(objective) {
            let values = self.tree.iter_values(point, objective).collect();
            self.send_event(SearchEvent::Solution { objective, values });
        }
    }

    fn start_slice(&mut self) -> bool {
        let queued_count = self.frontier.queued_count();
        let is_depth_first = queued_count >= self.open_node_limit || self.cutoff_rule.is_counting;
        let selection = if is_depth_first { Selection::Newest } else { Selection::BestBound };
        let Some((task, hint)) = self.frontier.start_task(selection) else { return false };
        let region = hint.and_then(|hint| hint.downcast_ref().copied());
        self.monitor.cold_start_count.fetch_add(u64::from(region.is_none()), Relaxed);
        let mut slice = Slice {
            task,
            region: region
                .unwrap_or_else(|| self.tree.get_region(&self.frontier.collect_path(task))),
            cutoff: self.frontier.get_cutoff(),
            budget: TIME_SLICE.mul_f64(self.speed),
            started_at: self.now,
            ends_at: self.now,
            is_interrupted: false,
        };
        slice.ends_at = self.find_end_time(&slice);
        self.insert_slice(slice);
        true
    }

    fn insert_slice(&mut self, slice: Slice) {
        let index = self.slices.partition_point(|other| other.ends_at > slice.ends_at);
        self.slices.insert(index, slice);
    }

    fn finish_slice(&mut self, mut slice: Slice) {
        if self.fixings.excludes_region(&self.tree, slice.region) {
            let cutoff = self.frontier.get_cutoff();
            self.frontier.complete_task(slice.task, Subtree::closed(0).into(), cutoff);
            return;
        }
        let gated_region = self.tree.get_gated_region();
        if slice.region == gated_region {
            (slice.budget, slice.is_interrupted) = (Duration::ZERO, true);
            if self.monitor.get_node_count() < 2 * gated_region.start {
                slice.ends_at = self.now + GATE_POLL_INTERVAL;
                return self.insert_slice(slice);
            }
        }
        let walk = self.walk_slice(&self.tree, &slice);
        if walk.has_crashed {
            self.is_suspended = true;
            return self.send_event(SearchEvent::Failed("the emulated search crashed".into()));
        }
        self.statistics.node_count += walk.node_count;
        self.unreported_node_count += walk.node_count;
        let (best_point, exploration) = (walk.best_point, walk.into_exploration());
        best_point.inspect(|&(point, objective)| self.record_solution(point, objective));
        self.frontier.complete_task(slice.task, exploration, slice.cutoff);
    }

    fn find_end_time(&self, slice: &Slice) -> Instant {
        if slice.region == self.tree.get_gated_region() {
            return self.now + GATE_POLL_INTERVAL;
        }
        slice.started_at + self.walk_slice(&self.tree, slice).elapsed.div_f64(self.speed)
    }

    fn walk_slice<'a>(&self, tree: &'a SyntheticTree, slice: &Slice) -> Walk<'a> {
        Walk::search_region(
            tree,
            slice.region,
            slice.budget,
            slice.cutoff,
            self.cutoff_rule.is_counting,
        )
    }

    fn account_time(&mut self, time: Instant) {
        let busy_count = if self.now < self.root_ends_at { 1 } else { self.slices.len() };
        let seconds = (time - self.now).as_secs_f64();
        self.now = self.now.max(time);
        self.statistics.thread_seconds.search += seconds * busy_count as f64;
        self.statistics.thread_seconds.waiting += seconds * (self.thread_count - busy_count) as f64;
    }

    fn report_busy_count(&mut self, busy_count: usize) {
        let change =
            busy_count as i64 - std::mem::replace(&mut self.reported_busy_count, busy_count) as i64;
        if change != 0 {
            self.monitor.busy_thread_count.fetch_add(change, Relaxed);
        }
    }

    pub fn send_event(&self, event: SearchEvent) {
        // A closed channel means that the session has ended.
        _ = self.events.send(event);
    }
}

impl Drop for Threads {
    fn drop(&mut self) {
        self.report_busy_count(0);
    }
}
