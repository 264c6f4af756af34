//! The tasks of [`TaskKind::Relax`]: rounds of the cut loop on the combiner, and the decoding of its
//! states on the other processes.

use std::{
    cell::Cell,
    sync::{
        Arc,
        atomic::{AtomicBool, Ordering::Relaxed},
        mpsc::{self, RecvTimeoutError},
    },
    time::{Duration, Instant},
};

use parking_lot::Mutex;
use shunter_first_order::RunStatus;
use shunter_presolve::Presolved;
use shunter_task::{Job, PublishedState, TaskContext, TaskKind, TaskSource};

use crate::{FirstOrderRoot, RootSnapshot};

/// The first-order solver gains nothing from a thread with fewer matrix entries.
const NONZEROS_PER_THREAD: usize = 60_000;
/// At full size, 32 threads are slower than 12 (`journal/first-order.md`).
const MAX_THREAD_COUNT: usize = 12;
/// The interval between two published states doubles within this range. A fault repeats one interval.
const MIN_PUBLICATION_INTERVAL: Duration = Duration::from_secs(1);
const MAX_PUBLICATION_INTERVAL: Duration = Duration::from_secs(8);
/// The share of its thread time that a process may spend on decoding states.
const DECODING_SHARE: f64 = 0.02;
const STOP_POLL_INTERVAL: Duration = Duration::from_millis(20);
const THREAD_POLL_INTERVAL: Duration = Duration::from_millis(100);

/// See the module documentation.
pub struct RelaxSource {
    job: Arc<Job>,
    presolved: Arc<Presolved>,
    /// Locked by the running task.
    state: Mutex<SourceState>,
}

struct SourceState {
    /// Kept after the loss of the role, until another process has published a state as good.
    root: Option<FirstOrderRoot>,
    /// The version of the latest state that was read.
    known_version: Option<u64>,
    next_decoding_at: Instant,
    next_publication_at: Instant,
    publication_interval: Duration,
    diverging_round_count: usize,
}

impl RelaxSource {
    pub fn new(job: Arc<Job>, presolved: Arc<Presolved>) -> Self {
        let state = SourceState {
            root: None,
            known_version: None,
            next_decoding_at: Instant::now(),
            next_publication_at: Instant::now(),
            publication_interval: MIN_PUBLICATION_INTERVAL,
            diverging_round_count: 0,
        };
        Self { job, presolved, state: Mutex::new(state) }
    }

    fn is_combiner(&self) -> bool {
        self.job.get_assignment().is_combiner[TaskKind::Relax]
    }

    fn get_unread_state(&self, state: &SourceState) -> Option<PublishedState> {
        let published = self.job.get_state(TaskKind::Relax);
        published.filter(|published| Some(published.version) > state.known_version)
    }

    fn is_finished(&self, root: &FirstOrderRoot) -> bool {
        root.is_separation_due()
            && (root.has_stalled() || root.schedule.is_overtaken_by(self.job.get_bound()))
    }

    /// Continues from the published state, if there is one.
    fn load_root(&self, context: &dyn TaskContext) -> FirstOrderRoot {
        let published = self.job.get_state(TaskKind::Relax);
        let Some(snapshot) = published.and_then(|state| RootSnapshot::from_bytes(&state.payload))
        else {
            return FirstOrderRoot::new(&self.presolved);
        };
        let root = FirstOrderRoot::from_snapshot(&self.presolved, snapshot);
        context.raise_bound(root.get_bound());
        self.job.set_relaxation(root.export_relaxation().into());
        root
    }

    fn reserve_threads(&self, context: &dyn TaskContext) -> usize {
        let useful_count = 1 + self.presolved.problem.nonzero_count() / NONZEROS_PER_THREAD;
        context.reserve_threads(useful_count.min(MAX_THREAD_COUNT))
    }

    /// Runs to the end of a round, unless the task is preempted or the role moves.
    fn run_round(
        &self,
        context: &dyn TaskContext,
        root: &mut FirstOrderRoot,
        state: &mut SourceState,
    ) {
        let should_stop = || context.should_stop() || !self.is_combiner();
        if root.is_separation_due() {
            let (thread_count, started_at) = (self.reserve_threads(context), Instant::now());
            run_with_stop_flag(
                || should_stop() || started_at.elapsed() > MAX_PUBLICATION_INTERVAL / 2,
                |is_stopped| root.update_cuts(thread_count, &|| is_stopped.load(Relaxed)),
            );
        }
        let mut status = RunStatus::Interrupted;
        while status == RunStatus::Interrupted && !should_stop() {
            let (thread_count, polled_at) =
                (self.reserve_threads(context), Cell::new(Instant::now()));
            let should_pause = || {
                if polled_at.get().elapsed() < THREAD_POLL_INTERVAL {
                    return false;
                }
                polled_at.set(Instant::now());
                polled_at.get() >= state.next_publication_at
                    || self.reserve_threads(context) != thread_count
            };
            status = root.run_iterations(
                thread_count,
                &|| should_stop() || should_pause(),
                &mut |bound| context.raise_bound(bound),
            );
            if status != RunStatus::Interrupted {
                self.finish_round(context, root, state, thread_count);
            }
            self.job.set_relaxation(root.export_relaxation().into());
            self.publish_state_if_due(root, state);
        }
    }

    fn finish_round(
        &self,
        context: &dyn TaskContext,
        root: &FirstOrderRoot,
        state: &mut SourceState,
        thread_count: usize,
    ) {
        let (round, bound) = (root.get_round_count(), root.get_bound().get_value());
        let cut_count = root.cuts.len();
        tracing::debug!(round, thread_count, bound, cut_count, "first-order round");
        if root.get_solver().is_diverging() {
            state.diverging_round_count += 1;
            if state.diverging_round_count.is_power_of_two() || root.has_stalled() {
                context.report_conflict();
            }
            context.raise_bound(root.get_bound());
        }
    }

    fn publish_state_if_due(&self, root: &FirstOrderRoot, state: &mut SourceState) {
        let is_due = Instant::now() >= state.next_publication_at || self.is_finished(root);
        if is_due && self.is_combiner() {
            let (bound, payload) =
                (root.get_bound().get_value(), root.export_snapshot().to_bytes());
            self.job.publish_state(TaskKind::Relax, bound, payload);
            state.publication_interval =
                MAX_PUBLICATION_INTERVAL.min(2 * state.publication_interval);
            state.next_publication_at = Instant::now() + state.publication_interval;
        }
    }

    fn decode_state(&self, published: &PublishedState, state: &mut SourceState) {
        let started_at = Instant::now();
        if let Some(snapshot) = RootSnapshot::from_bytes(&published.payload) {
            self.job.set_relaxation(snapshot.build_relaxation(&self.presolved.problem).into());
        }
        state.next_decoding_at = started_at
            + started_at.elapsed().div_f64(DECODING_SHARE * self.job.thread_count as f64);
    }
}

impl TaskSource for RelaxSource {
    fn get_demand(&self) -> usize {
        let Some(state) = self.state.try_lock() else { return 1 };
        let has_unread_state = self.get_unread_state(&state).is_some();
        usize::from(if self.is_combiner() {
            has_unread_state || state.root.as_ref().is_none_or(|root| !self.is_finished(root))
        } else {
            has_unread_state && Instant::now() >= state.next_decoding_at
        })
    }

    fn run_task(&self, context: &mut dyn TaskContext) {
        let Some(mut state) = self.state.try_lock() else { return };
        let unread = self.get_unread_state(&state);
        if let Some(published) = &unread {
            state.known_version = Some(published.version);
            state.root.take_if(|root| published.bound >= root.get_bound().get_value());
        }
        if self.is_combiner() {
            let mut root = state.root.take().unwrap_or_else(|| {
                let root = self.load_root(context);
                state.next_publication_at = Instant::now() + state.publication_interval;
                root
            });
            if !self.is_finished(&root) {
                self.run_round(context, &mut root, &mut state);
            }
            state.root = Some(root);
        } else if let Some(published) = unread.filter(|_| state.root.is_none()) {
            self.decode_state(&published, &mut state);
        }
    }
}

/// Runs `work` on another thread, because only the calling one may call `should_stop`.
fn run_with_stop_flag(should_stop: impl Fn() -> bool, work: impl FnOnce(&AtomicBool) + Send) {
    let (is_stopped, (sender, receiver)) = (AtomicBool::new(false), mpsc::channel::<()>());
    std::thread::scope(|scope| {
        scope.spawn(|| {
            let _sender = sender;
            work(&is_stopped);
        });
        while receiver.recv_timeout(STOP_POLL_INTERVAL) == Err(RecvTimeoutError::Timeout) {
            is_stopped.fetch_or(should_stop(), Relaxed);
        }
    });
}
