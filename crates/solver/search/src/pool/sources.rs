//! The task sources of a pool, their share of its threads, and what they have gained.

use std::{sync::Arc, time::Duration};

use shunter_assignment::{ByKind, Share, TaskKind, Usage};
use shunter_clock::Instant;
use shunter_model::Problem;
use shunter_policy::{Slot, ThreadAllocator};
use shunter_task::Job;

use super::{Activity, State, ThreadContext};
use crate::sources::{is_large, is_unraced};

/// The demands of the sources are polled at most this often, and after each of their tasks.
const DEMAND_INTERVAL: Duration = Duration::from_millis(5);
/// The highest claims of the simplex root of a small model, and of a large one.
const ROOT_SHARES: [f32; 2] = [0.75, 0.25];

/// A [`shunter_task::TaskSource`] that can see the state of the pool.
pub(crate) trait PoolSource: Send + Sync {
    fn get_demand(&self, state: &State) -> usize;

    fn run_task(&self, context: &mut ThreadContext);
}

pub(crate) struct SourceTable {
    pub allocator: ThreadAllocator,
    /// See [`shunter_assignment::Report::reserved_seconds`].
    pub reserved_duration: Duration,
    /// See [`crate::sources::is_unraced`].
    pub is_unraced: bool,
    is_large: bool,
    sources: ByKind<Option<Arc<dyn PoolSource>>>,
    job: Arc<Job>,
    demands: ByKind<usize>,
    shares: ByKind<Share>,
    next_poll_at: Duration,
    usage: ByKind<Usage>,
    node_count: u64,
    started_at: Instant,
}

impl SourceTable {
    pub fn new(
        job: Arc<Job>,
        sources: ByKind<Option<Arc<dyn PoolSource>>>,
        problem: &Problem,
    ) -> Self {
        Self {
            allocator: ThreadAllocator::new(job.thread_count),
            reserved_duration: Duration::ZERO,
            is_unraced: is_unraced(problem),
            is_large: is_large(problem),
            sources,
            job,
            demands: ByKind::default(),
            shares: ByKind::default(),
            next_poll_at: Duration::ZERO,
            usage: ByKind::default(),
            node_count: 0,
            started_at: Instant::now(),
        }
    }

    /// A root is serial.
    fn claim_root_thread(&mut self) {
        self.shares[TaskKind::Tree].claim =
            ROOT_SHARES[usize::from(self.is_large)].min(1.0 / self.job.thread_count as f32);
    }

    pub fn restart_clock(&mut self) {
        self.started_at = Instant::now();
    }

    pub fn get_age(&self) -> Duration {
        self.started_at.elapsed()
    }

    pub fn get_job_age(&self) -> Duration {
        Duration::from_secs_f32(self.job.get_assignment().job_age_seconds)
    }

    pub fn get_source(&self, kind: TaskKind) -> Arc<dyn PoolSource> {
        self.sources[kind].clone().expect("only a source has a demand")
    }

    pub fn finish_task(&mut self, thread_index: usize, kind: TaskKind) {
        self.allocator.advance_time(self.started_at.elapsed());
        self.allocator.finish_task(thread_index);
        if kind != TaskKind::Tree {
            self.next_poll_at = Duration::ZERO;
        }
    }

    pub fn record_gain(&mut self, kind: TaskKind, gain: f64) {
        self.usage[kind].gain += gain;
    }

    pub fn record_bound(&mut self, kind: TaskKind, bound: f64) {
        self.usage[kind].bound = self.usage[kind].bound.max(bound);
    }

    pub fn record_nodes(&mut self, node_count: u64) {
        self.node_count += node_count;
    }

    /// Returns the usage and the node count since the previous call.
    pub fn take_usage(&mut self) -> (ByKind<Usage>, u64) {
        self.allocator.advance_time(self.started_at.elapsed());
        let seconds = self.allocator.take_thread_seconds();
        let usage = std::mem::take(&mut self.usage)
            .map(|kind, usage| Usage { thread_seconds: seconds[kind] as f32, ..usage });
        let describe_kinds = || {
            let describe = |(kind, share): (TaskKind, &Share)| {
                let Share { reserved, claim, weight, .. } = share;
                format!("{kind:?} {:.2} s ({reserved:.2}, {claim:.2}, {weight:.3})", seconds[kind])
            };
            let kinds = self
                .shares
                .iter()
                .filter(|(kind, _)| seconds[*kind] > 0.0 || self.demands[*kind] > 0);
            kinds.map(describe).collect::<Vec<_>>().join(", ")
        };
        tracing::debug!(target: "shunter_search::allocation", node_count = self.node_count, "{}", describe_kinds());
        (usage, std::mem::take(&mut self.node_count))
    }
}

impl State {
    /// Brings the allocator up to date. Returns `None` for a pool without sources.
    pub(super) fn update_allocator(&mut self) -> Option<&mut ThreadAllocator> {
        let table = self.sources.as_ref()?;
        let now = table.started_at.elapsed();
        let get_demand =
            |kind| table.sources[kind].as_ref().map_or(0, |source| source.get_demand(self));
        let demands = (now >= table.next_poll_at).then(|| ByKind::from_fn(get_demand));
        let can_tree_grow = self.formulation.is_some()
            && self.frontier.queued_count() + self.frontier.running_count() > 0;
        let has_tree_work =
            can_tree_grow || (self.has_idle_heuristic() && self.interrupted_job_count == 0);
        let job_count = self.jobs.len() + self.interrupted_job_count;
        let table = self.sources.as_mut()?;
        if let Some(demands) = demands {
            (table.demands, table.next_poll_at) = (demands, now + DEMAND_INTERVAL);
            table.shares = table.job.get_shares();
        }
        table.demands[TaskKind::Tree] = match has_tree_work {
            true => usize::MAX,
            false => table.allocator.get_task_count(TaskKind::Tree) + job_count,
        };
        table.shares[TaskKind::Tree].claim = 0.0;
        if !can_tree_grow {
            table.claim_root_thread();
        }
        table.allocator.advance_time(now);
        table.allocator.set_usable_thread_count(self.memory.get_usable_thread_count());
        table.allocator.set_demands(table.demands, table.shares);
        Some(&mut table.allocator)
    }

    /// Gives thread `thread_index` to a source, unless it is the turn of the tree, among the slots that are `is_allowed`.
    pub(super) fn take_source_slot(
        &mut self,
        thread_index: usize,
        is_allowed: impl Fn(Slot) -> bool,
    ) -> Option<Slot> {
        if self.is_suspended || self.is_root_closed() || self.is_parked(thread_index) {
            return None;
        }
        let allocator = self.update_allocator()?;
        let slot = allocator.choose_slot(is_allowed);
        let slot = slot.filter(|&slot| slot != Slot::Task(TaskKind::Tree))?;
        allocator.occupy_slot(thread_index, slot);
        Some(slot)
    }

    pub(super) fn start_tree_work(&mut self, thread_index: usize, activity: Activity) {
        self.set_activity(thread_index, activity);
        if let Some(table) = &mut self.sources {
            table.allocator.occupy_slot(thread_index, Slot::Task(TaskKind::Tree));
        }
    }
}
