//! The interface of one process's search: it starts the root and the task sources on a thread pool.

use std::{
    sync::{Arc, atomic::Ordering::Relaxed},
    thread::JoinHandle,
    time::Duration,
};

use parking_lot::Mutex;
use rustix::time::{ClockId, clock_gettime};
use shunter_assignment::{Assignment, Report};
use shunter_policy::MemoryUsage;
use shunter_relax::CertifiedBound;
use shunter_tree::{Frontier, Statistics};

use crate::{
    PoolConfig, SearchEvent,
    pool::{Shared, THREAD_STACK_BYTES, run_thread_reporting_panic},
    root, sources, start_solution,
};

/// Search threads with work stealing. Only [`Self::stop`] waits for a thread.
///
/// The root relaxation is solved from the start, whether or not the frontier holds a leaf.
pub struct SearchPool {
    shared: Arc<Shared>,
    threads: Vec<JoinHandle<()>>,
    root_schedule: root::RootSchedule,
    root_exchange: root::RootExchange,
    presolve_trigger: root::PresolveTrigger,
    reported_cpu_time: Mutex<Duration>,
}

impl SearchPool {
    /// Starts the threads. `on_event` runs under the pool's lock: it must not block or call the pool.
    pub fn start(
        config: PoolConfig,
        on_event: impl Fn(SearchEvent) + Send + Sync + 'static,
    ) -> Self {
        Self::start_synchronized(config, None, on_event)
    }

    /// As [`Self::start`]. With `has_pending_start`, this is the job's only thread, and its result does not depend
    /// on the timing of calls. The caller then answers [`SearchEvent::GapReached`] with [`Self::confirm_checkpoint`].
    pub fn start_synchronized(
        config: PoolConfig,
        has_pending_start: Option<bool>,
        on_event: impl Fn(SearchEvent) + Send + Sync + 'static,
    ) -> Self {
        assert!(config.thread_count > 0, "thread_count is 0");
        let shared = Shared::new(config, Box::new(on_event));
        shared.update_state(|state| state.sources = sources::create_sources(&shared, state));
        if let Some(awaits_start) = has_pending_start
            && shared.thread_count == 1
            && !sources::is_unraced(shared.prepared.get_problem())
        {
            let synchronization = &mut shared.lock_state().synchronization;
            (synchronization.is_requested, synchronization.awaits_start) = (true, awaits_start);
            synchronization.allocates_itself = true;
        }
        let spawn_thread = |index| {
            let shared = shared.clone();
            std::thread::Builder::new()
                .name(format!("search-{index}"))
                .stack_size(THREAD_STACK_BYTES)
                .spawn(move || run_thread_reporting_panic(&shared, index))
                .expect("failed to spawn a search thread")
        };
        let reported_cpu_time = read_process_cpu_time().into();
        let mut pool = Self {
            shared: shared.clone(),
            threads: Vec::new(),
            root_schedule: Default::default(),
            root_exchange: Default::default(),
            presolve_trigger: root::PresolveTrigger::new(shared.prepared.get_problem()),
            reported_cpu_time,
        };
        // If a spawn fails, dropping `pool` stops the threads that have started.
        pool.threads.extend((0..shared.thread_count).map(spawn_thread));
        pool.root_schedule.start_due_jobs(&pool.shared);
        pool
    }

    /// Returns the work since the previous call, or `None` while the search has no use for the policy.
    pub fn take_report(&self) -> Option<Report> {
        let mut state = self.shared.lock_state();
        let job =
            self.shared.job.as_ref().filter(|_| sources::are_sources_due(&self.shared, &state))?;
        let (usage, node_count) = match state.synchronization.allocates_itself {
            true => Default::default(),
            false => state.sources.as_mut()?.take_usage(),
        };
        let is_interim =
            state.formulation.as_ref().is_some_and(|formulation| formulation.is_interim);
        let cpu_time = read_process_cpu_time();
        let previous_cpu_time = std::mem::replace(&mut *self.reported_cpu_time.lock(), cpu_time);
        Some(Report {
            thread_count: self.shared.thread_count,
            usage,
            cpu_seconds: (cpu_time - previous_cpu_time).as_secs_f32(),
            reserved_seconds: std::mem::take(&mut state.sources.as_mut()?.reserved_duration)
                .as_secs_f32(),
            node_count: if is_interim { 0 } else { node_count },
            window_node_count: if is_interim { node_count } else { 0 },
            is_combiner: job.get_assignment().is_combiner,
            diver: job.get_assignment().diver,
            claims: job.get_claims(),
            is_claim_incremental: job.get_incremental_claims(),
            has_tree: state.has_final_formulation(),
        })
    }

    /// Selects how the next nodes branch. Variant 0 is the default.
    pub fn set_racing_variant(&self, variant: u32) {
        self.shared.signals.racing_variant.store(variant as usize, Relaxed);
    }

    pub fn set_assignment(&self, assignment: Assignment) {
        let mut state = self.shared.lock_state();
        state.synchronization.allocates_itself &= assignment.cluster_thread_count == 1;
        if state.synchronization.allocates_itself {
            return;
        }
        drop(state);
        self.shared.job.iter().for_each(|job| job.set_assignment(assignment));
        self.shared.scope.run_inside(|| {
            self.root_schedule.start_due_jobs(&self.shared);
            self.root_exchange.schedule_step(&self.shared, assignment.job_bound);
        });
    }

    /// Returns the inputs of a further presolve for the points up to the committed `threshold`, if one is due.
    pub fn take_due_presolve(&self, threshold: f64) -> Option<root::FurtherPresolve> {
        self.presolve_trigger.take_due_presolve(&self.shared, threshold)
    }

    /// Runs `access` under the pool's lock, then wakes threads for added leaves and interrupts the
    /// threads whose task was revoked.
    pub fn with_frontier<R>(&self, access: impl FnOnce(&mut Frontier) -> R) -> R {
        self.shared.update_state(|state| {
            state.is_dry_reported = false;
            access(&mut state.frontier)
        })
    }

    /// Prunes with a committed incumbent. `values`, in the original columns, guide the heuristics,
    /// and may follow in a later call with the same `objective`.
    pub fn set_incumbent(&self, objective: f64, values: Option<Arc<[f64]>>) {
        self.shared.set_incumbent(objective, values);
    }

    /// Replaces [`PoolConfig::max_open_node_count`] with one limit for each kind of engine.
    pub fn set_open_node_limits(&self, depth_first_limit: usize, best_first_limit: usize) {
        self.shared
            .update_state(|state| state.open_node_limits = [depth_first_limit, best_first_limit]);
    }

    /// Bounds the frontier and the running threads. `usage` is one of a periodic series.
    pub fn adapt_to_memory(&self, usage: MemoryUsage) {
        self.shared.update_state(|state| {
            let previous_count = state.memory.get_usable_thread_count();
            state.memory.handle_usage(usage, state.frontier.queued_count());
            let thread_count = state.memory.get_usable_thread_count();
            if thread_count < previous_count && previous_count == self.shared.thread_count {
                tracing::warn!(?usage, thread_count, "memory is low; running fewer threads");
            }
        });
    }

    /// For a caller that drops the pool, and then watches its threads end.
    pub fn take_thread_handles(&mut self) -> Vec<JoinHandle<()>> {
        std::mem::take(&mut self.threads)
    }

    /// Parks the threads beyond `thread_count` for the rest of the search.
    pub fn limit_threads(&self, thread_count: usize) {
        self.shared.update_state(|state| state.memory.limit_threads(thread_count));
    }

    /// Parks `thread_count` threads until a later call, for work beside the search. One thread always runs.
    pub fn reserve_threads(&self, thread_count: usize) {
        self.shared.update_state(|state| state.memory.reserved_thread_count = thread_count);
    }

    /// Makes the threads return their depth-first stacks. [`SearchEvent::Flushed`] follows.
    pub fn request_flush(&self) {
        self.shared.update_state(|state| {
            state.is_flush_requested = true;
            state.threads.iter_mut().for_each(|thread| thread.must_yield = thread.task.is_some());
        });
    }

    /// Reports the commit of the checkpoint that followed [`SearchEvent::GapReached`].
    pub fn confirm_checkpoint(&self) {
        self.shared.lock_state().synchronization.awaits_checkpoint = false;
    }

    /// Makes the threads share open nodes until one is queued.
    pub fn request_surplus(&self) {
        // A synchronized thread shares its nodes only at the end of a slice, until another worker takes one.
        self.shared.update_state(|state| {
            state.is_surplus_requested =
                !state.synchronization.is_requested || state.frontier.get_transfer_count() > 0;
        });
    }

    /// Parks or resumes all threads, with their state intact.
    pub fn set_suspended(&self, is_suspended: bool) {
        self.shared.update_state(|state| state.is_suspended = is_suspended);
    }

    /// Returns the number of threads that are not waiting.
    pub fn get_busy_thread_count(&self) -> usize {
        self.shared.lock_state().count_busy_threads()
    }

    /// Takes the place of the ledger for a pool that has none: prunes with the offer of a task source.
    pub(crate) fn confirm_offered_bound(&self) {
        if let Some(offer) = self.shared.job.as_ref().and_then(|job| job.take_offer_if(|_| true)) {
            let (claim, certificate) = offer.encode_claim();
            let bound = self.shared.prepared.evaluate_certificate(
                &certificate,
                self.shared.thread_count,
                &|| self.shared.is_finished(),
            );
            self.shared.raise_root_bound(bound.min(CertifiedBound::from_remote_bound(claim)));
        }
    }

    /// Returns whether an added leaf would be searched at once, and its subtree be released on demand.
    pub fn is_root_solved(&self) -> bool {
        self.shared.lock_state().is_root_solved()
    }

    /// Returns the work done since the previous call.
    pub fn take_statistics(&self) -> Statistics {
        self.shared.lock_state().take_statistics()
    }

    /// Returns what the methods have cost and gained since the previous call.
    pub fn take_methods(&self) -> shunter_settings::MethodStatistics {
        self.shared.scope.take_statistics()
    }

    /// Returns whether a leaf may have been closed although the presolved problem has a better point in it.
    pub fn has_unreduced_proof(&self) -> bool {
        self.shared.has_unreduced_proof.load(Relaxed)
    }

    /// Returns the branching statistics of this pool for [`Self::import_hints`], if it has any.
    pub fn export_hints(&self) -> Option<Vec<u8>> {
        crate::learning::export_hints(&self.shared)
    }

    /// Merges the branching statistics of another pool. Malformed `bytes` are ignored.
    pub fn import_hints(&self, bytes: &[u8]) {
        crate::learning::import_hints(&self.shared, bytes);
    }

    /// Verifies, completes or repairs a start solution in the background. `values` has one entry
    /// per original column, `None` for undecided. [`SearchEvent::StartSolutionProcessed`] follows.
    pub fn repair_start_solution(&self, values: Vec<Option<f64>>) {
        start_solution::enqueue_start_solution(&self.shared, values);
    }

    /// Interrupts the threads and waits until their open nodes are back in the frontier.
    pub fn stop(&mut self) {
        self.shared.update_state(|state| {
            state.is_stopped = true;
            state.frontier.keep_provisional_subtrees();
        });
        for thread in self.threads.drain(..) {
            thread.join().expect("a search thread catches its panics");
        }
    }
}

impl Drop for SearchPool {
    /// Interrupts the threads without waiting for them.
    fn drop(&mut self) {
        self.shared.update_state(|state| state.is_stopped = true);
    }
}

fn read_process_cpu_time() -> Duration {
    clock_gettime(ClockId::ProcessCPUTime).try_into().expect("a processor time is not negative")
}
