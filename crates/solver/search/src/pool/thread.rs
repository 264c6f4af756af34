//! The loop of one pool thread: jobs first, then sources, nodes and heuristics by their shares.

use std::{
    any::Any,
    panic::{AssertUnwindSafe, catch_unwind},
    sync::{Arc, atomic::Ordering::Relaxed},
    time::Duration,
};

use parking_lot::MutexGuard;
use rand::seq::IndexedRandom;
use shunter_assignment::TaskKind;
use shunter_clock::Instant;
use shunter_policy::Slot;
use shunter_settings::run_timed;
use shunter_tree::{Cutoff, Exploration, Selection, Subtree, Task, TaskId};

use super::{
    SearchEvent, Shared, ThreadContext,
    context::ActiveTask,
    pass::PassEngine,
    schedule::{Attempt, Funding},
    shared::{Activity, Job, SharedStep, State},
    slots::{CHECK_INTERVAL, LongWork},
};
use crate::{
    formulation::{Formulation, TaskEngine},
    sources::is_unraced,
};

/// Nested sub-MIPs and the factorization of large bases need more than the default.
pub(crate) const THREAD_STACK_BYTES: usize = 16 << 20;
/// A stolen node arrives within microseconds, which is less than the latency of a wakeup.
const SPIN_DURATION: Duration = Duration::from_micros(100);
/// A thread that has found no node for this long runs heuristics.
const IDLE_HEURISTIC_DELAY: Duration = Duration::from_millis(2);
/// The estimated microseconds for loading one decision of a task. The limits of sub-MIPs omit it.
const DECISION_WORK: f64 = 0.02;
/// With fewer threads, one that is kept for the nodes would be too large a share.
const MIN_URGENT_NODE_THREAD_COUNT: usize = 3;

enum Work {
    Job(Job),
    Task(Task, Arc<Formulation>),
    Pass(Task, Arc<Formulation>, Cutoff),
    Heuristic(Attempt),
    SharedStep(Arc<dyn SharedStep>),
    Source(Slot),
}

struct PoolThread<'a> {
    context: ThreadContext<'a>,
    engine: Option<(Arc<Formulation>, Box<dyn TaskEngine>)>,
    pass_engine: Option<PassEngine>,
    /// Whether this thread is included in [`State::idle_count`].
    is_idle: bool,
    was_idle_heuristic: bool,
    /// With a limit, the thread runs a sub-MIP and returns rather than waiting for work.
    work_limit: Option<f64>,
    total_work: f64,
}

/// Runs thread `index` until the pool stops, and turns a panic into [`SearchEvent::Failed`].
pub(crate) fn run_thread_reporting_panic(shared: &Arc<Shared>, index: usize) {
    stop_factorizations_with_pool(shared);
    shared.wait_for_inputs();
    let run = || PoolThread::new(ThreadContext::new(shared, index, None), None).run_loop();
    if let Err(payload) = shared.scope.run_inside(|| catch_unwind(AssertUnwindSafe(run))) {
        report_panic(shared, &*payload);
    }
}

/// Applies to the calling thread, which has to end with the pool.
pub(super) fn stop_factorizations_with_pool(shared: &Shared) {
    let signals = shared.signals.clone();
    shunter_relax::set_factorization_stop(move || signals.is_finished.load(Relaxed));
}

pub(super) fn report_panic(shared: &Shared, payload: &(dyn Any + Send)) {
    let message = (payload.downcast_ref::<String>().map(String::as_str))
        .or_else(|| payload.downcast_ref::<&str>().copied())
        .unwrap_or("a search thread panicked");
    shared.update_state(|state| state.is_stopped = true);
    shared.emit_event(SearchEvent::Failed { message: message.to_owned() });
}

/// Runs a one-thread pool on the calling thread until its frontier is empty, it has spent
/// `work_limit`, or `should_stop` holds. Returns the work spent.
pub(crate) fn run_thread(
    shared: &Arc<Shared>,
    work_limit: f64,
    should_stop: &dyn Fn() -> bool,
) -> f64 {
    PoolThread::new(ThreadContext::new(shared, 0, Some(should_stop)), Some(work_limit)).run_loop()
}

impl ThreadContext<'_> {
    /// Adds the work of a running job to the next checkpoint, which may be the last one.
    pub fn flush_statistics(&mut self) {
        self.shared.lock_state().statistics += std::mem::take(&mut self.statistics);
    }
}

impl<'a> PoolThread<'a> {
    fn new(context: ThreadContext<'a>, work_limit: Option<f64>) -> Self {
        Self {
            context,
            engine: None,
            pass_engine: None,
            is_idle: false,
            was_idle_heuristic: false,
            work_limit,
            total_work: 0.0,
        }
    }

    fn run_loop(mut self) -> f64 {
        let shared = self.context.shared;
        let mut state = shared.lock_state();
        while let Some(work) = self.acquire_work(&mut state) {
            shared.publish_state(&mut state);
            shared.wait_if_result_is_final(&mut state);
            shared.poll_own_policy(&mut state);
            drop(state);
            self.context.columns = None;
            self.was_idle_heuristic = self.is_idle && matches!(work, Work::Heuristic(_));
            state = match work {
                Work::Source(slot) => self.run_job(|context| context.serve_slot(slot)),
                Work::Job(job) => {
                    self.context.long_work = Some(LongWork::Job { started_at: Instant::now() });
                    run_timed("tree.root", || self.run_job(job))
                }
                Work::SharedStep(step) => run_timed("tree.shared_steps", || {
                    self.run_job(move |context| step.run_part(context))
                }),
                Work::Task(task, formulation) => {
                    run_timed("tree.nodes", || self.run_task(task, formulation))
                }
                Work::Pass(task, formulation, cutoff) => {
                    run_timed("tree.passes", || self.run_pass(task, formulation, cutoff))
                }
                Work::Heuristic(attempt) => self.run_heuristic(attempt),
            };
            self.context.long_work = None;
            if let Some(sources) = &mut state.sources {
                sources.finish_task(self.context.thread_index, TaskKind::Tree);
                sources.record_nodes(self.context.statistics.node_count);
            }
            self.total_work += std::mem::take(&mut self.context.work);
            state.statistics += std::mem::take(&mut self.context.statistics);
        }
        state.set_activity(self.context.thread_index, Activity::Waiting);
        shared.publish_state(&mut state);
        if shared.settings.logs_progress {
            tracing::trace!(work = self.total_work, "thread ended");
        }
        self.total_work
    }

    fn acquire_work(&mut self, state: &mut MutexGuard<'a, State>) -> Option<Work> {
        let shared = self.context.shared;
        if let Some(work_limit) = self.work_limit {
            // A sub-MIP finishes the step that passes its limit.
            if !shared.settings.has_parent {
                self.context.work_limit = work_limit - self.total_work;
            }
            let is_over = self.total_work > work_limit || self.context.should_stop();
            return if is_over { None } else { self.take_work(state) };
        }
        let (mut has_spun, mut has_waited) = (self.was_idle_heuristic, self.was_idle_heuristic);
        while !state.is_stopped {
            if state.is_parked(self.context.thread_index) && state.jobs.is_empty() {
                self.park_thread(state);
                continue;
            }
            if let Some(work) = self.take_work(state) {
                state.idle_count -= usize::from(std::mem::take(&mut self.is_idle));
                return Some(work);
            }
            self.become_idle(state);
            if !state.is_suspended
                && let Some(step) = state.shared_steps.choose(&mut self.context.random).cloned()
            {
                state.start_tree_work(self.context.thread_index, Activity::Search);
                return Some(Work::SharedStep(step));
            } else if !std::mem::replace(&mut has_spun, true) {
                MutexGuard::unlocked(state, || spin_for_work(shared));
            } else if state.is_suspended {
                shared.wakeup.wait(state);
            } else if has_waited
                && state.interrupted_job_count == 0
                && let Some(work) = self.take_heuristic(state, Funding::IdleThread)
            {
                return Some(work);
            } else if has_waited
                && let Some(slot) = state.take_source_slot(self.context.thread_index, |slot| {
                    slot != Slot::Task(TaskKind::Tree)
                })
            {
                state.idle_count -= usize::from(std::mem::take(&mut self.is_idle));
                return Some(Work::Source(slot));
            } else {
                let timeout = IDLE_HEURISTIC_DELAY * if has_waited { 10 } else { 1 };
                has_waited |= shared.wakeup.wait_for(state, timeout).timed_out();
            }
        }
        None
    }

    /// Frees the engines of this thread, and waits for one interval.
    fn park_thread(&mut self, state: &mut MutexGuard<'a, State>) {
        let shared = self.context.shared;
        state.idle_count -= usize::from(std::mem::take(&mut self.is_idle));
        state.set_activity(self.context.thread_index, Activity::Waiting);
        shared.publish_state(state);
        MutexGuard::unlocked(state, || {
            (self.engine, self.pass_engine) = (None, None);
            std::thread::sleep(CHECK_INTERVAL);
        });
    }

    fn become_idle(&mut self, state: &mut State) {
        state.set_activity(self.context.thread_index, Activity::Waiting);
        if !std::mem::replace(&mut self.is_idle, true) {
            state.idle_count += 1;
            let is_dry = state.frontier.queued_count() == 0;
            if is_dry && !std::mem::replace(&mut state.is_dry_reported, true) {
                self.context.shared.emit_event(SearchEvent::RunningDry);
            }
        }
        self.context.shared.publish_state(state);
    }

    fn take_work(&mut self, state: &mut State) -> Option<Work> {
        let (shared, index) = (self.context.shared, self.context.thread_index);
        if state.is_suspended {
            return None;
        }
        state.jobs.extend(state.heuristics.take_root_leaf_jobs(&state.frontier));
        if !state.is_parked(index) && is_node_urgent(shared, state) {
            return self.take_node(state);
        }
        if let Some(job) = state.jobs.pop_front() {
            state.start_tree_work(index, Activity::Search);
            return Some(Work::Job(job));
        }
        if state.heuristics.has_urgent_heuristic(shared.thread_count)
            && let Some(work) = self.take_heuristic(state, Funding::Job)
        {
            return Some(work);
        }
        if let Some(slot) = state.take_source_slot(index, |_| true) {
            return Some(Work::Source(slot));
        }
        state.formulation.as_ref()?;
        let queued_count = state.frontier.queued_count();
        // The first node has precedence, because all other nodes wait for it.
        let has_started =
            state.frontier.running_count() > 0 || (queued_count > 0 && shared.thread_count == 1);
        if has_started
            && state.heuristics.is_due(shared.thread_count)
            && let Some(work) = self.take_heuristic(state, Funding::Credit)
        {
            return Some(work);
        }
        self.take_node(state)
    }

    fn take_node(&mut self, state: &mut State) -> Option<Work> {
        let (shared, index) = (self.context.shared, self.context.thread_index);
        let (formulation, queued_count) =
            (state.formulation.clone()?, state.frontier.queued_count());
        let is_full = queued_count >= state.max_open_node_count;
        let pass_cutoff = ((is_full || queued_count > shared.thread_count)
            && !state.cutoff_rule.is_counting
            && shared.settings.uses_passes)
            .then(|| {
                state.passes.start_pass(&state.frontier, &state.cutoff_rule, shared.thread_count)
            })
            .flatten();
        let is_depth_first = (is_full && pass_cutoff.is_none()) || state.cutoff_rule.is_counting;
        let selection = if is_depth_first { Selection::Newest } else { Selection::BestBound };
        let task = state.frontier.take_task(selection)?;
        state.threads[index].task = Some(task.id);
        state.start_tree_work(index, Activity::Search);
        Some(match pass_cutoff {
            Some(cutoff) => Work::Pass(task, formulation, cutoff),
            None => Work::Task(task, formulation),
        })
    }

    fn take_heuristic(&mut self, state: &mut State, funding: Funding) -> Option<Work> {
        let attempt = state.start_attempt(funding)?;
        state.start_tree_work(self.context.thread_index, Activity::Heuristics);
        Some(Work::Heuristic(attempt))
    }

    fn run_job(&mut self, job: impl FnOnce(&mut ThreadContext)) -> MutexGuard<'a, State> {
        job(&mut self.context);
        self.context.shared.lock_state()
    }

    fn run_heuristic(&mut self, attempt: Attempt) -> MutexGuard<'a, State> {
        self.context.long_work = Some(LongWork::Heuristic { started_at: Instant::now() });
        self.context.run_attempt(attempt);
        self.context.shared.lock_state()
    }

    fn run_task(&mut self, task: Task, formulation: Arc<Formulation>) -> MutexGuard<'a, State> {
        let context = &mut self.context;
        if !context.shared.settings.has_parent {
            self.total_work += DECISION_WORK * task.path.len() as f64;
        }
        self.engine.take_if(|(current, _)| !Arc::ptr_eq(current, &formulation));
        let (_, engine) = (self.engine)
            .get_or_insert_with(|| (formulation.clone(), formulation.create_engine(context)));
        let (id, mut exploration) = explore_slice(context, &formulation, &mut **engine, &task);
        let mut state = self.lock_after_task();
        // In both cases the engine may have given up on a leaf only because it was interrupted.
        if state.is_root_closed() {
            exploration = Subtree::closed(0).into();
        } else if state.is_stopped {
            exploration.open_leaves.iter_mut().for_each(|leaf| leaf.is_unsolvable = false);
        }
        let thread_count = self.context.shared.thread_count;
        let is_full = state.frontier.queued_count() + thread_count >= state.max_open_node_count;
        let is_proof_predicted = state.heuristics.is_proof_predicted();
        state.passes.record_search_work(
            self.context.work,
            thread_count,
            is_full,
            formulation.is_best_first,
            is_proof_predicted,
        );
        let cutoff = state.frontier.get_cutoff();
        state.frontier.complete_task(id, exploration, cutoff);
        state
    }

    fn run_pass(
        &mut self,
        task: Task,
        formulation: Arc<Formulation>,
        cutoff: Cutoff,
    ) -> MutexGuard<'a, State> {
        let context = &mut self.context;
        self.pass_engine
            .take_if(|pass| pass.cutoff != cutoff || !Arc::ptr_eq(&pass.formulation, &formulation));
        let create_engine =
            || PassEngine { engine: formulation.create_engine(context), formulation, cutoff };
        let engine = self.pass_engine.get_or_insert_with(create_engine);
        let work_limit = context.shared.lock_state().passes.get_work_limit();
        let bound = engine.run_pass(context, &task, work_limit);
        if let Some(witness) =
            context.shared.get_witness().filter(|witness| witness.is_on_path(&task.path))
        {
            witness.check_bound(bound, "a pass");
        }
        let mut state = self.lock_after_task();
        state.passes.finish_pass(self.context.work);
        state.frontier.return_task(task.id, bound, task.hint);
        state
    }

    fn lock_after_task(&self) -> MutexGuard<'a, State> {
        let mut state = self.context.shared.lock_state();
        let State { heuristics, frontier, .. } = &mut *state;
        heuristics.record_search_work(self.context.work, frontier);
        let thread = &mut state.threads[self.context.thread_index];
        (thread.task, thread.must_yield) = (None, false);
        state
    }
}

/// Returns whether a queued node precedes all other work. The bound of the job waits for the best node of each
/// process, and a small tree for each of its levels, so a node must not wait for the end of a cut loop or for
/// the tree's next turn. The tree of a large model gains too little for that.
fn is_node_urgent(shared: &Shared, state: &State) -> bool {
    let (queued_count, running_count) =
        (state.frontier.queued_count(), state.frontier.running_count());
    let thread_count = state.memory.get_usable_thread_count();
    let divisor = if queued_count + running_count <= 2 * thread_count { 2 } else { 4 };
    thread_count >= MIN_URGENT_NODE_THREAD_COUNT
        && queued_count > 0
        && running_count < thread_count.div_ceil(divisor)
        && state.has_final_formulation()
        && !state.frontier.is_provisional()
        && !is_unraced(shared.prepared.get_problem())
}

/// Searches `task` for one time slice. Returns the result with the id of the task that it replaces,
/// which is a descendant of `task` if the thread shared work.
pub(super) fn explore_slice(
    context: &mut ThreadContext,
    formulation: &Arc<Formulation>,
    engine: &mut dyn TaskEngine,
    task: &Task,
) -> (TaskId, Exploration) {
    context.columns = formulation.get_columns();
    let holds_witness = !context.is_in_pass()
        && context.shared.get_witness().is_some_and(|witness| witness.is_on_path(&task.path));
    context.task = Some(ActiveTask::new(context, task.id, formulation.clone(), holds_witness));
    let mut exploration = match formulation.import_task(task) {
        Ok((path, hint)) => engine.explore_task(context, &path, hint),
        Err(_) => Subtree::closed(0).into(),
    };
    formulation.export_exploration(&mut exploration);
    let ActiveTask { id, holds_witness, .. } = context.task.take().expect("the task is active");
    if let Some(witness) = context.shared.get_witness().filter(|_| holds_witness) {
        witness.check_exploration(&exploration);
    }
    (id, exploration)
}

fn spin_for_work(shared: &Shared) {
    let start = Instant::now();
    let signals = &shared.signals;
    while signals.available_work_count.load(Relaxed) == 0
        && !signals.has_shared_step.load(Relaxed)
        && start.elapsed() < SPIN_DURATION
    {
        std::hint::spin_loop();
    }
}
