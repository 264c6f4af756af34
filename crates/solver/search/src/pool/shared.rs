//! The state that the threads of a pool share, behind one lock, and its lock-free mirror.

use std::{
    collections::VecDeque,
    sync::{
        Arc, OnceLock, Weak,
        atomic::{AtomicBool, AtomicU8, AtomicUsize, Ordering::Relaxed},
    },
    time::Instant,
};

use parking_lot::{Condvar, Mutex, MutexGuard};
use shunter_engine::Request;
use shunter_model::Problem;
use shunter_policy::MemoryController;
use shunter_presolve::ObjectiveIntervals;
use shunter_relax::CertifiedBound;
use shunter_settings::Scope;
use shunter_task::{Solution, TaskKind};
use shunter_tree::{Cutoff, CutoffRule, Frontier, GuardedBound, Statistics, TaskId};

use super::{
    PoolConfig, SearchEvent, SourceTable, ThreadContext,
    background::SubmissionQueue,
    own_policy::OwnPolicy,
    pass::PassSchedule,
    schedule::{Attempt, Funding, HeuristicSchedule, Incumbent},
};
use crate::{
    Prepared, Settings, Witness, atomic_float::AtomicFloat, exact_leaf::MixedComponentProof,
    formulation::Formulation, general::KernelSchedule, heuristics::NeighbourhoodSizes,
    learning::ConflictLog, proof_roots::ProofRoots, pseudocosts::Pseudocosts,
    reproducibility::Synchronization, root::SimplexRootState,
};

/// Work that runs once on some thread, ahead of all tasks.
pub(crate) type Job = Box<dyn FnOnce(&mut ThreadContext) + Send>;

/// A step of one thread's task in which threads without a node can take part.
pub(crate) trait SharedStep: Send + Sync {
    fn has_unclaimed_work(&self) -> bool;

    /// Works until nothing is left to claim, or [`ThreadContext::has_queued_work`].
    fn run_part(&self, context: &mut ThreadContext);
}

/// What a thread's time is accounted to.
#[derive(Clone, Copy, PartialEq, Eq)]
pub(crate) enum Activity {
    Waiting,
    Search,
    /// A task of a source that raises the bound.
    Bounding,
    Heuristics,
}

pub(crate) struct ThreadState {
    pub task: Option<TaskId>,
    pub must_yield: bool,
    pub(super) activity: Activity,
    accounted_until: Instant,
}

pub(crate) struct State {
    pub frontier: Frontier,
    pub jobs: VecDeque<Job>,
    pub shared_steps: Vec<Arc<dyn SharedStep>>,
    /// `None` until the root is processed. No task starts before that.
    pub formulation: Option<Arc<Formulation>>,
    pub simplex_root: SimplexRootState,
    pub heuristics: HeuristicSchedule,
    pub passes: PassSchedule,
    pub sources: Option<SourceTable>,
    pub(super) own_policy: Option<OwnPolicy>,
    /// The jobs whose threads serve a source for the moment.
    pub interrupted_job_count: usize,
    /// Those of them that have lent their core, by the kind that has it.
    pub(super) lending_job_counts: shunter_assignment::ByKind<usize>,
    pub threads: Vec<ThreadState>,
    pub cutoff_rule: CutoffRule,
    /// Of the original problem, if `cutoff_rule` has no lattice.
    objective_intervals: Option<ObjectiveIntervals>,
    /// The job's objective limit. That of a sub-MIP is only a threshold, unless it keeps every point.
    pub(super) objective_limit: Option<f64>,
    pub incumbent_objective: Option<f64>,
    /// The best solution that has values, in the original columns.
    pub best_solution: Option<Solution>,
    /// No feasible point lies below both this bound and the cutoff. It leaves the process only in refinements.
    pub root_bound: GuardedBound,
    pub statistics: Statistics,
    /// Follows from the next two fields.
    pub max_open_node_count: usize,
    /// For a depth-first and for a best-first engine.
    pub open_node_limits: [usize; 2],
    pub memory: MemoryController,
    /// The threads that wait, or do something only until a node is queued.
    pub idle_count: usize,
    pub is_dry_reported: bool,
    pub is_flush_requested: bool,
    pub is_surplus_requested: bool,
    pub is_suspended: bool,
    pub is_stopped: bool,
    pub synchronization: Synchronization,
    was_drained: bool,
    was_gap_reached: bool,
    was_root_solved: bool,
}

impl State {
    /// Returns the cutoff that `gap` and an incumbent with `objective` justify.
    pub(super) fn compute_cutoff(&self, gap: f64, objective: Option<f64>) -> Cutoff {
        let cutoff = CutoffRule { gap, ..self.cutoff_rule }.get_cutoff(objective);
        let limit = self.objective_limit;
        self.objective_intervals
            .map_or(cutoff, |intervals| intervals.lower_threshold(cutoff, limit))
    }

    /// Returns the cutoff of a job without a gap.
    fn get_exact_cutoff(&self) -> Cutoff {
        self.compute_cutoff(0.0, self.incumbent_objective)
    }

    /// Only a depth-first search prunes by the gap. A best-first one ends before it reaches most nodes
    /// that the gap would prune, and the others hold the small improvements that add up to reaching it
    /// (`journal/decisions/gap-target.md`).
    fn apply_cutoff_rule(&mut self) {
        let is_depth_first = self.formulation.as_ref().is_some_and(|formulation| {
            !formulation.is_best_first || self.frontier.queued_count() >= self.max_open_node_count
        });
        // The ledger prunes by the gap at each checkpoint, which a reproducible search has to anticipate.
        self.frontier.tighten_cutoff(match is_depth_first || self.synchronization.is_requested {
            true => self.compute_cutoff(self.cutoff_rule.gap, self.incumbent_objective),
            false => self.get_exact_cutoff(),
        });
    }

    /// Returns whether a thread without a node would find a heuristic to run.
    pub(super) fn has_idle_heuristic(&self) -> bool {
        let has_solution = self.best_solution.is_some();
        has_solution == self.incumbent_objective.is_some()
            && self.heuristics.has_applicable_heuristic(has_solution)
    }

    /// Returns whether a lack of memory keeps the thread from all work but jobs.
    pub fn is_parked(&self, thread_index: usize) -> bool {
        thread_index >= self.memory.get_usable_thread_count()
    }

    pub fn is_root_closed(&self) -> bool {
        self.frontier.get_cutoff().prunes(self.root_bound.get_value())
    }

    pub fn has_final_formulation(&self) -> bool {
        self.formulation.as_ref().is_some_and(|formulation| !formulation.is_interim)
    }

    pub fn is_root_solved(&self) -> bool {
        self.is_root_closed() || (self.formulation.is_some() && !self.frontier.is_provisional())
    }

    pub fn start_attempt(&mut self, funding: Funding) -> Option<Attempt> {
        let incumbent = match (&self.best_solution, self.incumbent_objective) {
            (Some(_), _) => Incumbent::Vector,
            (None, Some(_)) => Incumbent::ObjectiveOnly,
            (None, None) => Incumbent::None,
        };
        if self.is_root_closed() {
            return None;
        }
        self.heuristics.start_attempt(incumbent, funding)
    }

    pub fn set_activity(&mut self, thread_index: usize, activity: Activity) {
        let (thread, now) = (&mut self.threads[thread_index], Instant::now());
        let elapsed = (now - std::mem::replace(&mut thread.accounted_until, now)).as_secs_f64();
        let Statistics { thread_seconds: seconds, task_seconds, .. } = &mut self.statistics;
        *task_seconds += f64::from(thread.activity == Activity::Bounding) * elapsed;
        *match std::mem::replace(&mut thread.activity, activity) {
            Activity::Waiting => &mut seconds.waiting,
            Activity::Search | Activity::Bounding => &mut seconds.search,
            Activity::Heuristics => &mut seconds.heuristics,
        } += elapsed;
    }

    pub fn count_busy_threads(&self) -> usize {
        self.threads.iter().filter(|thread| thread.activity != Activity::Waiting).count()
    }

    pub fn take_statistics(&mut self) -> Statistics {
        for index in 0..self.threads.len() {
            self.set_activity(index, self.threads[index].activity);
        }
        std::mem::take(&mut self.statistics)
    }
}

/// Returns the approximate size of a simplex solver or a dive, the largest states of one thread. The
/// constant covers sub-MIPs and learned conflicts.
fn estimate_thread_bytes(problem: &Problem) -> usize {
    24_000_000 + 40 * problem.nonzero_count() + 150 * (problem.row_count() + problem.column_count())
}

/// The part of [`State`] that engines read at each node.
pub(crate) struct Signals {
    pub threshold: AtomicFloat,
    /// The highest objective that improves the incumbent, whatever the gap.
    pub improvement_threshold: AtomicFloat,
    pub has_sources: AtomicBool,
    /// Not 0 only while this process races the root.
    pub racing_variant: AtomicUsize,
    /// The simplex iterations that strong branching at the top of a tree may still spend.
    pub top_probing_credit: AtomicFloat,
    /// The mean pivots of a node LP in the thread that solved one last.
    pub node_iteration_count: AtomicFloat,
    /// The lowest bound of a queued node, or infinity if the frontier is too full for a switch.
    pub queued_bound: AtomicFloat,
    /// The queued jobs, and the queued nodes once tasks can start.
    pub available_work_count: AtomicUsize,
    pub has_shared_step: AtomicBool,
    pub idle_count: AtomicUsize,
    /// The pool is stopped, the root bound leaves nothing to search, or the parent of this sub-MIP is finished.
    pub is_finished: AtomicBool,
    /// Whether the primal tolerance of the simplex method has weakened the bound of a node.
    pub needs_accurate_lp: AtomicBool,
    /// Whether the rational solve of a node gave no result, so that no other node tries it.
    pub has_rational_node_failed: AtomicBool,
    sub_mips: Mutex<Vec<Weak<Signals>>>,
    pub is_suspended: AtomicBool,
    requests: Box<[AtomicU8]>,
}

impl Signals {
    /// Makes `sub_mip` finish with this pool. Presolve and the exact solvers poll only that flag.
    pub fn add_sub_mip(&self, sub_mip: &Arc<Self>) {
        let mut sub_mips = self.sub_mips.lock();
        sub_mips.retain(|other| other.strong_count() > 0);
        sub_mips.push(Arc::downgrade(sub_mip));
        if self.is_finished.load(Relaxed) {
            sub_mip.set_finished();
        }
    }

    fn set_finished(&self) {
        if !self.is_finished.swap(true, Relaxed) {
            self.sub_mips
                .lock()
                .iter()
                .filter_map(Weak::upgrade)
                .for_each(|other| other.set_finished());
        }
    }

    #[inline]
    pub fn get_request(&self, thread_index: usize) -> Request {
        const REQUESTS: [Request; 4] =
            [Request::Continue, Request::Share, Request::Yield, Request::Stop];
        REQUESTS[usize::from(self.requests[thread_index].load(Relaxed) & 3)]
    }
}

pub(crate) struct Shared {
    pub original: Problem,
    pub prepared: Arc<Prepared>,
    pub settings: Settings,
    /// That of the thread that created the pool.
    pub scope: Scope,
    pub seed: u64,
    pub thread_count: usize,
    pub pseudocosts: Arc<Pseudocosts>,
    pub conflicts: ConflictLog,
    pub neighbourhood_sizes: NeighbourhoodSizes,
    pub proof_roots: ProofRoots,
    pub kernels: KernelSchedule,
    pub calibration: Mutex<crate::general::Calibration>,
    pub cut_memory: crate::general::CutMemory,
    pub signals: Arc<Signals>,
    pub wakeup: Condvar,
    pub reservation_changed: Condvar,
    pub job: Option<Arc<shunter_task::Job>>,
    /// The result of the search without dual reductions, which runs at most once.
    pub is_model_exhausted: OnceLock<bool>,
    /// Set before a leaf is closed by a search without presolve.
    pub has_unreduced_proof: AtomicBool,
    /// Whether the objective limit has refused a point that the cutoff admits.
    pub(super) has_refused_tie: AtomicBool,
    pub mixed_component_proof: Mutex<MixedComponentProof>,
    pub starts: Mutex<crate::start_solution::PendingStarts>,
    pub(super) submissions: Mutex<SubmissionQueue>,
    state: Mutex<State>,
    on_event: Box<dyn Fn(SearchEvent) + Send + Sync>,
}

impl Shared {
    pub fn new(config: PoolConfig, on_event: Box<dyn Fn(SearchEvent) + Send + Sync>) -> Arc<Self> {
        let create_thread = |_| ThreadState {
            task: None,
            must_yield: false,
            activity: Activity::Waiting,
            accounted_until: Instant::now(),
        };
        let state = State {
            frontier: Frontier::default(),
            jobs: VecDeque::new(),
            sources: None,
            own_policy: None,
            interrupted_job_count: 0,
            lending_job_counts: Default::default(),
            shared_steps: Vec::new(),
            formulation: None,
            simplex_root: SimplexRootState::default(),
            passes: PassSchedule::default(),
            heuristics: HeuristicSchedule::new(config.settings.heuristic_share),
            threads: (0..config.thread_count).map(create_thread).collect(),
            cutoff_rule: config.cutoff_rule,
            objective_intervals: (config.cutoff_rule.lattice.is_none()
                && !config.cutoff_rule.is_counting)
                .then(|| ObjectiveIntervals::find_intervals(&config.original))
                .flatten(),
            objective_limit: (config.cutoff_rule.objective_limit)
                .filter(|_| !config.settings.has_parent || config.settings.keeps_every_point),
            incumbent_objective: None,
            best_solution: None,
            root_bound: f64::NEG_INFINITY.into(),
            statistics: Statistics::default(),
            max_open_node_count: config.max_open_node_count,
            open_node_limits: [config.max_open_node_count; 2],
            memory: MemoryController::new(
                config.thread_count,
                estimate_thread_bytes(config.prepared.get_problem()),
            ),
            idle_count: 0,
            is_dry_reported: false,
            is_flush_requested: false,
            is_surplus_requested: false,
            is_suspended: false,
            is_stopped: false,
            synchronization: Synchronization::default(),
            was_drained: true,
            was_gap_reached: false,
            was_root_solved: false,
        };
        let signals = Signals {
            threshold: AtomicFloat::new(f64::MAX),
            improvement_threshold: AtomicFloat::new(f64::MAX),
            has_sources: AtomicBool::new(false),
            racing_variant: AtomicUsize::new(0),
            top_probing_credit: AtomicFloat::new(0.0),
            node_iteration_count: AtomicFloat::new(25.0),
            queued_bound: AtomicFloat::new(f64::INFINITY),
            available_work_count: AtomicUsize::new(0),
            has_shared_step: AtomicBool::new(false),
            idle_count: AtomicUsize::new(0),
            is_finished: AtomicBool::new(false),
            needs_accurate_lp: AtomicBool::new(false),
            has_rational_node_failed: AtomicBool::new(false),
            sub_mips: Mutex::default(),
            is_suspended: AtomicBool::new(false),
            requests: (0..config.thread_count).map(|_| AtomicU8::new(0)).collect(),
        };
        let shared = Arc::new(Self {
            original: config.original,
            pseudocosts: Arc::new(Pseudocosts::new(config.prepared.get_problem().column_count())),
            conflicts: ConflictLog::default(),
            prepared: config.prepared,
            settings: config.settings,
            scope: Scope::get_current(),
            seed: config.seed,
            thread_count: config.thread_count,
            neighbourhood_sizes: NeighbourhoodSizes::default(),
            proof_roots: ProofRoots::default(),
            kernels: KernelSchedule::default(),
            calibration: Mutex::default(),
            cut_memory: Default::default(),
            signals: Arc::new(signals),
            wakeup: Condvar::new(),
            reservation_changed: Condvar::new(),
            job: config.job,
            is_model_exhausted: OnceLock::new(),
            has_unreduced_proof: AtomicBool::new(false),
            has_refused_tie: AtomicBool::new(false),
            mixed_component_proof: Mutex::default(),
            starts: Mutex::default(),
            submissions: Mutex::default(),
            state: Mutex::new(state),
            on_event,
        });
        shared.publish_state(&mut shared.lock_state());
        shared
    }

    /// A caller that changes the state calls [`Self::publish_state`] before it unlocks.
    pub fn lock_state(&self) -> MutexGuard<'_, State> {
        self.state.lock()
    }

    pub fn update_state<R>(&self, update: impl FnOnce(&mut State) -> R) -> R {
        let mut state = self.lock_state();
        let result = update(&mut state);
        self.publish_state(&mut state);
        self.wait_if_result_is_final(&mut state);
        result
    }

    /// Returns the point of the debug mode, unless the cutoff has excluded it.
    pub fn get_witness(&self) -> Option<&Witness> {
        self.settings.witness.as_ref()?.filter_by_threshold(self.signals.threshold.load())
    }

    pub fn emit_event(&self, event: SearchEvent) {
        (self.on_event)(event);
    }

    /// Derives the signals and events from `state`, and wakes the threads that have work.
    pub fn publish_state(&self, state: &mut State) {
        state.was_drained &= state.frontier.queued_count() == 0;
        let is_best_first =
            state.formulation.as_ref().is_some_and(|formulation| formulation.is_best_first);
        state.max_open_node_count = state.open_node_limits[usize::from(is_best_first)]
            .min(state.memory.get_max_open_node_count());
        state.apply_cutoff_rule();
        if state.frontier.raise_bounds(state.cutoff_rule.round_bound(state.root_bound.get_value()))
        {
            self.emit_event(SearchEvent::RootBoundRaised);
        }
        self.emit_frontier_events(state);
        let (signals, queued_count) = (&self.signals, state.frontier.queued_count());
        signals.threshold.store(state.frontier.get_cutoff().threshold);
        signals.improvement_threshold.store(state.get_exact_cutoff().threshold);
        signals.has_sources.store(state.sources.is_some(), Relaxed);
        let is_full = queued_count >= state.max_open_node_count;
        signals.queued_bound.store(if is_full {
            f64::INFINITY
        } else {
            state.frontier.get_queued_bound()
        });
        if state.is_stopped || state.is_root_closed() {
            signals.set_finished();
        }
        let was_suspended = signals.is_suspended.swap(state.is_suspended, Relaxed);
        let task_count = if state.formulation.is_some() { queued_count } else { 0 };
        let work_count = task_count + state.jobs.len();
        signals.available_work_count.store(work_count, Relaxed);
        signals.idle_count.store(state.idle_count.saturating_sub(work_count), Relaxed);
        state.shared_steps.retain(|step| step.has_unclaimed_work());
        let has_shared_step = !state.shared_steps.is_empty();
        let had_shared_step = signals.has_shared_step.swap(has_shared_step, Relaxed);
        self.publish_requests(state);
        if state.is_stopped
            || was_suspended != state.is_suspended
            || (has_shared_step && !had_shared_step)
        {
            self.wakeup.notify_all();
        } else if !state.is_suspended {
            for _ in 0..work_count.min(state.idle_count) {
                self.wakeup.notify_one();
            }
        }
    }

    fn emit_frontier_events(&self, state: &mut State) {
        let queued_count = state.frontier.queued_count();
        let is_drained = queued_count + state.frontier.running_count() == 0;
        if !std::mem::replace(&mut state.was_drained, is_drained) && is_drained {
            self.emit_event(SearchEvent::Drained);
        }
        let is_gap_reached = state.cutoff_rule.gap > 0.0 && !is_drained && {
            let cutoff = state.cutoff_rule.get_cutoff(state.incumbent_objective);
            cutoff.prunes(state.frontier.get_lowest_bound())
        };
        if !std::mem::replace(&mut state.was_gap_reached, is_gap_reached) && is_gap_reached {
            self.emit_event(SearchEvent::GapReached);
        }
        if state.is_root_solved() && !std::mem::replace(&mut state.was_root_solved, true) {
            self.emit_event(SearchEvent::RootSolved);
        }
        if state.is_surplus_requested && state.frontier.releasable_count() > state.idle_count {
            state.is_surplus_requested = false;
            self.emit_event(SearchEvent::SurplusAvailable);
        }
        if state.is_flush_requested && !state.threads.iter().any(|thread| thread.must_yield) {
            state.is_flush_requested = false;
            self.emit_event(SearchEvent::Flushed);
        }
    }

    fn publish_requests(&self, state: &State) {
        let demand = state.idle_count + usize::from(state.is_surplus_requested);
        let is_work_short = demand > state.frontier.queued_count();
        // A closed root interrupts every LP, so a task would never reach the end of its slice.
        let is_over = state.is_stopped || state.is_root_closed();
        for (thread, signal) in state.threads.iter().zip(&self.signals.requests) {
            let Some(task) = thread.task else { continue };
            let request = if is_over || !state.frontier.is_running(task) {
                Request::Stop
            } else if thread.must_yield || state.is_suspended {
                Request::Yield
            } else if is_work_short {
                Request::Share
            } else {
                Request::Continue
            } as u8;
            if signal.load(Relaxed) != request {
                signal.store(request, Relaxed);
            }
        }
    }

    /// Credits `kind` with `gain`, in objective units.
    pub fn record_gain(&self, kind: TaskKind, gain: f64) {
        self.lock_state().sources.iter_mut().for_each(|sources| sources.record_gain(kind, gain));
    }

    /// Records that no feasible point lies below both `bound` and the current cutoff.
    pub fn raise_root_bound(&self, bound: CertifiedBound) {
        let bound = bound.get_value();
        if let Some(witness) = self.get_witness() {
            witness.check_bound(bound, "the root");
        }
        self.update_state(|state| {
            state.root_bound.raise_value(bound);
            self.job.iter().for_each(|job| job.record_bound(bound));
        });
    }
}

#[cfg(test)]
mod tests {
    use super::*;
    use crate::root::testing::{create_pool, generate_rail};

    #[test]
    fn stop_reaches_nested_and_later_sub_mips() {
        let problem = generate_rail(1);
        let [parent, child, grandchild, late_child] =
            [(); 4].map(|()| create_pool(&problem, 0, |_| Settings::default(), None));
        parent.signals.add_sub_mip(&child.signals);
        child.signals.add_sub_mip(&grandchild.signals);
        assert!(!grandchild.signals.is_finished.load(Relaxed));
        parent.update_state(|state| state.is_stopped = true);
        parent.signals.add_sub_mip(&late_child.signals);
        for pool in [child, grandchild, late_child] {
            pool.update_state(|_| {});
            assert!(pool.signals.is_finished.load(Relaxed));
        }
    }
}
