//! The search threads of one process, around one [`Frontier`].

mod context;
mod pass;
mod schedule;
mod shared;
mod thread;

use std::{sync::Arc, thread::JoinHandle};

pub(crate) use context::ThreadContext;
pub(crate) use schedule::Heuristic;
pub(crate) use shared::{Activity, Shared, SharedStep, Signals};
use shunter_model::Problem;
use shunter_relax::CertifiedBound;
use shunter_tree::{CutoffRule, Frontier, Statistics};
pub(crate) use thread::run_thread;
#[cfg(test)]
pub(crate) use thread::run_thread_reporting_panic;

use crate::{ClusterLink, Prepared, Settings, start_solution};

/// Nested sub-MIPs and the factorization of large bases need more than the default.
const THREAD_STACK_BYTES: usize = 16 << 20;

/// The job that a [`SearchPool`] works on.
#[derive(Clone)]
pub struct PoolConfig {
    pub original: Problem,
    /// The result of [`crate::prepare`] for `original`. All leaves refer to its columns.
    pub prepared: Arc<Prepared>,
    pub cutoff_rule: CutoffRule,
    pub thread_count: usize,
    pub seed: u64,
    pub settings: Settings,
    /// With more queued nodes than this, the threads search depth-first.
    pub max_open_node_count: usize,
    /// Connects the search of a large model to other processes.
    pub link: Option<Arc<ClusterLink>>,
}

/// What became of a start solution.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum StartOutcome {
    Accepted,
    Repaired,
    Ignored,
}

/// A notification from a [`SearchPool`].
#[derive(Clone, Debug)]
pub enum SearchEvent {
    /// A verified solution in the original columns, better than all before it. The event precedes
    /// every checkpoint whose cutoff depends on it.
    Solution {
        objective: f64,
        values: Arc<[f64]>,
    },
    /// A thread found no queued node. Not repeated before the next [`SearchPool::with_frontier`].
    RunningDry,
    /// The frontier has no queued or running node left.
    Drained,
    /// The root bound rose, and with it the bounds of the held leaves.
    RootBoundRaised,
    /// [`SearchPool::is_root_solved`] has become true.
    RootSolved,
    /// Every thread has returned its open nodes since [`SearchPool::request_flush`].
    Flushed,
    /// The frontier has a queued node. Sent once after [`SearchPool::request_surplus`].
    SurplusAvailable,
    /// The relaxation has an improving ray. With `is_feasible`, a verified solution exists too.
    Unbounded {
        is_feasible: bool,
    },
    /// The linear relaxation of these original rows is infeasible. The root closes next.
    Conflict {
        rows: Vec<usize>,
    },
    StartSolutionProcessed {
        outcome: StartOutcome,
    },
    /// A search thread panicked. Its task stays open, and the pool has stopped.
    Failed {
        message: String,
    },
}

/// Search threads with work stealing. Only [`Self::stop`] waits for a thread.
///
/// The root relaxation is solved from the start, whether or not the frontier holds a leaf.
pub struct SearchPool {
    shared: Arc<Shared>,
    threads: Vec<JoinHandle<()>>,
}

impl SearchPool {
    /// Starts the threads. `on_event` runs under the pool's lock: it must not block or call the pool.
    pub fn start(
        config: PoolConfig,
        on_event: impl Fn(SearchEvent) + Send + Sync + 'static,
    ) -> Self {
        assert!(config.thread_count > 0, "thread_count is 0");
        let shared = Shared::new(config, Box::new(on_event));
        let spawn_thread = |index| {
            let shared = shared.clone();
            std::thread::Builder::new()
                .name(format!("search-{index}"))
                .stack_size(THREAD_STACK_BYTES)
                .spawn(move || thread::run_thread_reporting_panic(&shared, index))
                .expect("failed to spawn a search thread")
        };
        let threads = (0..shared.thread_count).map(spawn_thread).collect();
        Self { shared, threads }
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

    pub fn set_max_open_node_count(&self, max_open_node_count: usize) {
        self.shared.update_state(|state| state.max_open_node_count = max_open_node_count);
    }

    /// Makes the threads return their depth-first stacks. [`SearchEvent::Flushed`] follows.
    pub fn request_flush(&self) {
        self.shared.update_state(|state| {
            state.is_flush_requested = true;
            state.threads.iter_mut().for_each(|thread| thread.must_yield = thread.task.is_some());
        });
    }

    /// Makes the threads share open nodes until one is queued.
    pub fn request_surplus(&self) {
        self.shared.update_state(|state| state.is_surplus_requested = true);
    }

    /// Parks or resumes all threads, with their state intact.
    pub fn set_suspended(&self, is_suspended: bool) {
        self.shared.update_state(|state| state.is_suspended = is_suspended);
    }

    /// Returns the number of threads that are not waiting.
    pub fn get_busy_thread_count(&self) -> usize {
        self.shared.lock_state().count_busy_threads()
    }

    /// Returns a bound on all feasible points, which holds whatever becomes of the incumbent.
    pub fn get_unconditional_bound(&self) -> f64 {
        let state = self.shared.lock_state();
        state.root_bound.min(state.frontier.get_cutoff().value)
    }

    /// Adopts [`Self::get_unconditional_bound`] of another pool of the same job.
    pub fn adopt_remote_bound(&self, bound: f64) {
        self.shared.raise_root_bound(CertifiedBound::from_remote_bound(bound));
    }

    /// Returns whether the root has chosen an engine for the tree.
    pub fn has_formulation(&self) -> bool {
        self.shared.lock_state().formulation.is_some()
    }

    /// Returns whether an added leaf would be searched at once, and its subtree be released on demand.
    pub fn is_root_solved(&self) -> bool {
        self.shared.lock_state().is_root_solved()
    }

    /// Returns the work done since the previous call.
    pub fn take_statistics(&self) -> Statistics {
        self.shared.lock_state().take_statistics()
    }

    /// Returns the branching statistics of this pool for [`Self::import_hints`], if it has any.
    pub fn export_hints(&self) -> Option<Vec<u8>> {
        self.shared.pseudocosts.encode()
    }

    /// Merges the branching statistics of another pool. Malformed `bytes` are ignored.
    pub fn import_hints(&self, bytes: &[u8]) {
        self.shared.pseudocosts.merge_encoded(bytes);
    }

    /// Verifies, completes or repairs a start solution in the background. `values` has one entry
    /// per original column, `None` for undecided. [`SearchEvent::StartSolutionProcessed`] follows.
    pub fn repair_start_solution(&self, values: Vec<Option<f64>>) {
        let job = move |context: &mut ThreadContext| {
            let outcome = start_solution::process_start_solution(context, &values);
            context.shared.emit_event(SearchEvent::StartSolutionProcessed { outcome });
        };
        self.shared.update_state(|state| state.jobs.push_front(Box::new(job)));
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
