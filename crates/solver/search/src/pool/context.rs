//! The services that a pool thread offers to the engine, job or heuristic that it runs.

use std::{
    cell::Cell,
    sync::{
        Arc,
        atomic::{AtomicBool, Ordering::Relaxed},
    },
    time::Duration,
};

use rand::SeedableRng;
use rand_xoshiro::Xoshiro256PlusPlus;
use shunter_clock::{Instant, WorkMeter};
use shunter_defects::Defect;
use shunter_engine::{Request, SearchContext, Submission};
use shunter_task::TaskKind;
use shunter_tree::{Exploration, Hint, Statistics, Subtree, SubtreeNode, TaskId};

use super::{
    Shared, State,
    schedule::{Attempt, Funding},
};
use crate::{formulation::Formulation, restriction::Restriction, sources::is_unraced};

/// A task returns its open nodes after this long at the latest, so that checkpoints stay current.
const MAX_SLICE_DURATION: Duration = Duration::from_millis(500);
/// The same in estimated microseconds, for a search that has to be reproducible.
const MAX_SLICE_WORK: f64 = 5e5;

/// The estimated microseconds to restore, complete and verify a candidate, for each original nonzero.
const COMPLETION_WORK_PER_NONZERO: f64 = 0.05;

enum SliceEnd {
    Time(Instant),
    Work(f64),
}

/// The task that a thread is searching.
pub(super) struct ActiveTask {
    pub id: TaskId,
    pub formulation: Arc<Formulation>,
    /// Whether the region contains the point of the debug mode.
    pub holds_witness: bool,
    remaining_poll_count: u64,
    /// The clock is read when `remaining_poll_count` has none of these bits.
    clock_mask: u64,
    end: SliceEnd,
}

impl ActiveTask {
    pub fn new(
        context: &ThreadContext,
        id: TaskId,
        formulation: Arc<Formulation>,
        holds_witness: bool,
    ) -> Self {
        let remaining_poll_count = formulation.get_slice_poll_count();
        let clock_mask = (remaining_poll_count / 256).next_power_of_two() - 1;
        let shared = context.shared;
        let is_reproducible = shared.thread_count == 1
            && shared.job.as_ref().is_none_or(|job| {
                job.get_assignment().cluster_thread_count == 1
                    && !is_unraced(shared.prepared.get_problem())
            });
        let end = match is_reproducible {
            true => SliceEnd::Work((context.work + MAX_SLICE_WORK).min(context.work_limit)),
            false => SliceEnd::Time(Instant::now() + MAX_SLICE_DURATION),
        };
        Self { id, formulation, holds_witness, remaining_poll_count, clock_mask, end }
    }

    #[inline]
    fn consume_poll(&mut self, work: f64) -> bool {
        self.remaining_poll_count = self.remaining_poll_count.saturating_sub(1);
        let is_over = || match self.end {
            SliceEnd::Time(deadline) => Instant::now() > deadline,
            SliceEnd::Work(limit) => work > limit,
        };
        if self.remaining_poll_count & self.clock_mask == 0 && is_over() {
            self.remaining_poll_count = 0;
        }
        self.remaining_poll_count > 0
    }
}

/// See the module documentation. As a [`SearchContext`] it uses the columns of `columns`.
pub(crate) struct ThreadContext<'a> {
    pub shared: &'a Arc<Shared>,
    pub random: Xoshiro256PlusPlus,
    /// Maps submitted solutions to the presolved columns. `None` is the identity.
    pub columns: Option<Arc<Restriction>>,
    /// Set while another engine can take the leaves that the running one gives up on.
    pub fallback_hint: Option<Hint>,
    /// What the thread's gains are credited to.
    pub kind: TaskKind,
    /// The leaves of this thread that an accurate LP refuted after the LP of the tree had admitted them.
    pub infeasible_leaf_count: usize,
    /// A heuristic seeks every improvement, even if the gap lets the tree ignore it.
    is_in_heuristic: bool,
    pub(super) long_work: Option<super::slots::LongWork>,
    pub(super) next_check_at: Cell<Instant>,
    pub(super) is_preempted: Cell<bool>,
    /// Whether a solution from this thread improved the incumbent.
    has_improved: Arc<AtomicBool>,
    pub(super) thread_index: usize,
    pub(super) task: Option<ActiveTask>,
    pub(super) statistics: Statistics,
    pub(super) work: f64,
    meter: WorkMeter,
    /// Interrupts the current task, job or heuristic.
    pub(super) work_limit: f64,
    pub(super) is_preemptible: bool,
    /// The artificial threshold of a pass. What the engine derives from it holds only in that pass.
    pub(super) pass_threshold: Option<f64>,
    /// The stop condition of the thread that runs this pool as a sub-MIP.
    pub(super) should_parent_stop: Option<&'a dyn Fn() -> bool>,
}

impl<'a> ThreadContext<'a> {
    pub fn new(
        shared: &'a Arc<Shared>,
        thread_index: usize,
        should_parent_stop: Option<&'a dyn Fn() -> bool>,
    ) -> Self {
        let seed = shared.seed.wrapping_mul(0x9e37_79b9_7f4a_7c15) ^ thread_index as u64;
        Self {
            shared,
            random: Xoshiro256PlusPlus::seed_from_u64(seed),
            columns: None,
            fallback_hint: None,
            kind: TaskKind::Tree,
            infeasible_leaf_count: 0,
            is_in_heuristic: false,
            long_work: None,
            next_check_at: Instant::now().into(),
            is_preempted: false.into(),
            has_improved: Arc::default(),
            thread_index,
            task: None,
            statistics: Statistics::default(),
            work: 0.0,
            meter: WorkMeter::start(),
            work_limit: f64::INFINITY,
            is_preemptible: false,
            pass_threshold: None,
            should_parent_stop,
        }
    }

    /// Charges `work`, in estimated microseconds, to the current task, job or heuristic.
    pub fn add_work(&mut self, work: f64) {
        self.work += work;
        self.meter.count_total((1e3 * work) as usize);
    }

    /// Returns the work charged since the current task, job or heuristic began.
    pub fn get_work(&self) -> f64 {
        self.work
    }

    /// Gives each unsolvable leaf the [`Self::fallback_hint`] instead, if there is one.
    pub fn redirect_unsolvable_leaves(&self, exploration: &mut Exploration) {
        let leaves = exploration.open_leaves.iter_mut();
        for leaf in leaves.filter(|leaf| leaf.is_unsolvable && self.fallback_hint.is_some()) {
            (leaf.hint, leaf.is_unsolvable) = (self.fallback_hint.clone(), false);
        }
    }

    /// Takes back the count of a node that the engine postponed without evaluating it.
    pub fn retract_node(&mut self) {
        self.statistics.node_count -= 1;
    }

    /// Returns the nodes recorded since the thread took its current task.
    pub fn get_node_count(&self) -> u64 {
        self.statistics.node_count
    }

    /// Returns whether the threshold is that of a pass, and so justifies no change to the pool.
    pub fn is_in_pass(&self) -> bool {
        self.pass_threshold.is_some()
    }

    /// Returns whether a job or a node waits for a thread.
    pub fn has_queued_work(&self) -> bool {
        self.shared.signals.available_work_count.load(Relaxed) > 0
    }

    /// Returns whether a job or heuristic has to end. Blocks while the pool is suspended.
    pub fn should_stop(&self) -> bool {
        let signals = &self.shared.signals;
        if signals.is_suspended.load(Relaxed) {
            let mut state = self.shared.lock_state();
            self.shared
                .wakeup
                .wait_while(&mut state, |state| state.is_suspended && !state.is_stopped);
        }
        signals.is_finished.load(Relaxed)
            || self.work > self.work_limit
            || (self.is_preemptible
                && (self.has_queued_work() || signals.has_shared_step.load(Relaxed)))
            || self.should_parent_stop.is_some_and(|should_stop| should_stop())
            || self.poll_preemption()
    }

    /// Returns [`SearchContext::submit_solution`] as a function that does not borrow this context.
    pub fn create_solution_sink(&self) -> impl Fn(&[f64]) -> Submission + Send + Sync + use<> {
        let (shared, columns) = (self.shared.clone(), self.columns.clone());
        let (has_improved, kind) = (self.has_improved.clone(), self.kind);
        let is_heuristic = self.is_in_heuristic || kind != TaskKind::Tree;
        move |values| {
            let threshold = shared.signals.improvement_threshold.load();
            let values = match &columns {
                Some(columns) => columns.expand_values(values),
                None => values.to_vec(),
            };
            let submission = match is_heuristic {
                true => shared.submit_with_timeout(values),
                false => shared.submit_presolved_solution(values),
            };
            if let Submission::Feasible { objective } = submission
                && objective <= threshold
            {
                has_improved.store(true, Relaxed);
                if threshold < f64::MAX {
                    shared.record_gain(kind, threshold - objective);
                }
            }
            submission
        }
    }

    /// Returns whether the current heuristic has improved the incumbent.
    pub fn has_improved(&self) -> bool {
        self.has_improved.load(Relaxed)
    }

    /// Runs the heuristic whose turn it is, as part of the current job. Returns whether it improved the
    /// incumbent, or `None` if no heuristic applies.
    pub fn run_next_heuristic(&mut self) -> Option<bool> {
        let attempt = self.shared.lock_state().start_attempt(Funding::Job)?;
        self.run_attempt(attempt);
        Some(self.has_improved())
    }

    pub(super) fn run_attempt(&mut self, attempt: Attempt) {
        let (columns, start_work, start) = (self.columns.take(), self.work, Instant::now());
        self.has_improved.store(false, Relaxed);
        let start_threshold = self.shared.signals.improvement_threshold.load();
        self.is_preemptible = attempt.funding == Funding::IdleThread;
        let was_in_heuristic = std::mem::replace(&mut self.is_in_heuristic, true);
        let (shared, name) = (self.shared, attempt.heuristic.get_name());
        let method_name = attempt.heuristic.get_switch().map_or(name, |switch| switch.get_name());
        let run = || attempt.heuristic.run_attempt(self, attempt.call_index);
        if !shunter_settings::run_timed(method_name, || shared.run_optional_method(name, run)) {
            shared.lock_state().heuristics.disable_heuristic(name);
        }
        self.is_in_heuristic = was_in_heuristic;
        // The floor keeps an attempt that returns at once from being repeated without limit.
        self.work = self.work.max(start_work + 50.0);
        (self.columns, self.is_preemptible) = (columns, false);
        let (work, has_improved) = (self.work - start_work, self.has_improved.load(Relaxed));
        if self.shared.settings.logs_progress {
            tracing::trace!(name, work, has_improved, elapsed = ?start.elapsed(), "heuristic");
        }
        let mut state = self.shared.lock_state();
        let gain = if has_improved { self.compute_gain(&state, start_threshold) } else { 0.0 };
        state.heuristics.finish_attempt(&attempt, work, gain);
    }

    /// Returns the fraction of the gap that the solutions have closed since `start_threshold`.
    fn compute_gain(&self, state: &State, start_threshold: f64) -> f64 {
        let threshold = self.shared.signals.improvement_threshold.load();
        let job_bound = self.shared.job.as_ref().map(|job| job.get_assignment().job_bound);
        let bound = state.root_bound.get_value().max(job_bound.unwrap_or(f64::NEG_INFINITY));
        let gap = if bound.is_finite() { (threshold - bound).max(0.0) } else { threshold.abs() };
        let gain = (start_threshold - threshold).clamp(f64::MIN_POSITIVE, f64::MAX / 2.0);
        gain / (gain + gap)
    }

    /// Returns the best known solution in the columns of this context. Presolve may have removed
    /// it, so it is a guide that can be infeasible.
    pub fn get_incumbent_values(&self) -> Option<Vec<f64>> {
        let values = self.shared.get_incumbent_values()?;
        Some(match &self.columns {
            Some(columns) => columns.restrict_values(&values),
            None => values,
        })
    }
}

impl SearchContext for ThreadContext<'_> {
    #[inline]
    fn get_threshold(&self) -> f64 {
        if self.is_in_heuristic {
            return self.shared.signals.improvement_threshold.load();
        }
        let threshold = self.shared.signals.threshold.load();
        self.pass_threshold.map_or(threshold, |pass_threshold| pass_threshold.min(threshold))
    }

    fn poll_request(&mut self) -> Request {
        let Some(task) = &mut self.task else {
            return if self.should_stop() { Request::Stop } else { Request::Continue };
        };
        if self.should_parent_stop.is_some_and(|should_stop| should_stop()) {
            return Request::Stop;
        }
        let request = self.shared.signals.get_request(self.thread_index);
        if request != Request::Continue && self.pass_threshold.is_some() {
            return Request::Stop;
        }
        if task.consume_poll(self.work) || request == Request::Stop {
            request
        } else {
            Request::Yield
        }
    }

    fn submit_solution(&mut self, values: &[f64]) -> Submission {
        let threshold = self.shared.signals.improvement_threshold.load();
        let submission = self.create_solution_sink()(values);
        // An improvement is progress in itself. Any other candidate counts against the limits of its author.
        if !matches!(submission, Submission::Feasible { objective } if objective <= threshold) {
            self.add_work(
                COMPLETION_WORK_PER_NONZERO * self.shared.original.nonzero_count() as f64,
            );
        }
        submission
    }

    fn solve_leaf_exactly(&mut self, values: &[f64]) -> bool {
        let expanded = self.columns.as_ref().map(|columns| columns.expand_values(values));
        crate::exact_leaf::solve_leaf(self, expanded.unwrap_or_else(|| values.to_vec()))
    }

    fn record_statistics(&mut self, statistics: Statistics) {
        self.statistics += statistics;
    }

    fn share_work(&mut self, mut exploration: Exploration, mut retained_index: usize) {
        self.redirect_unsolvable_leaves(&mut exploration);
        let task = self.task.as_mut().expect("only a task is asked to share");
        if shunter_defects::is_enabled(Defect::DropStolenNode) {
            (exploration, retained_index) = (close_other_leaves(&exploration, retained_index), 0);
        }
        task.formulation.export_exploration(&mut exploration);
        if let Some(witness) = self.shared.get_witness().filter(|_| task.holds_witness) {
            task.holds_witness = witness.check_exploration(&exploration) == retained_index;
        }
        self.shared.update_state(|state| {
            let cutoff = state.frontier.get_cutoff();
            // A revoked task keeps its id, for which the thread is then asked to stop.
            if let Some(id) =
                state.frontier.split_task(task.id, exploration, cutoff, retained_index)
            {
                task.id = id;
                state.threads[self.thread_index].task = Some(id);
            }
        });
    }

    fn raise_task_bound(&mut self, bound: f64) {
        let (Some(task), None) = (&self.task, self.pass_threshold) else { return };
        self.shared.update_state(|state| {
            let cutoff = state.frontier.get_cutoff();
            state.frontier.raise_task_bound(task.id, bound, cutoff);
        });
    }
}

/// Implements [`Defect::DropStolenNode`].
fn close_other_leaves(exploration: &Exploration, retained_index: usize) -> Exploration {
    let mut nodes = exploration.subtree.nodes().to_vec();
    let open_nodes = nodes.iter_mut().filter(|node| matches!(node, SubtreeNode::Open { .. }));
    for (_, node) in open_nodes.enumerate().filter(|&(index, _)| index != retained_index) {
        *node = SubtreeNode::Closed { solution_count: 0 };
    }
    Subtree::try_from(nodes).expect("the shape is unchanged").into()
}
