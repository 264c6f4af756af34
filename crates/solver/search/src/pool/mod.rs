//! The search threads of one process, around one [`Frontier`].

mod background;
mod context;
mod incumbent;
mod optional;
mod own_policy;
mod pass;
mod schedule;
mod shared;
mod slots;
mod sources;
mod thread;

use std::sync::Arc;

pub(crate) use context::ThreadContext;
pub(crate) use schedule::Heuristic;
pub(crate) use shared::{Activity, Shared, SharedStep, State};
use shunter_model::Problem;
use shunter_task::{Job, Solution};
use shunter_tree::CutoffRule;
pub(crate) use sources::{PoolSource, SourceTable};
pub(crate) use thread::{THREAD_STACK_BYTES, run_thread, run_thread_reporting_panic};

use crate::{Prepared, Settings};

/// The job that a [`crate::SearchPool`] works on.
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
    /// What the task sources share. Without it, only the tree is searched.
    pub job: Option<Arc<Job>>,
}

/// What became of a start solution.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum StartOutcome {
    Accepted,
    Repaired,
    Ignored,
}

/// A notification from a [`crate::SearchPool`].
#[derive(Clone, Debug)]
pub enum SearchEvent {
    /// A verified solution in the original columns, better than all before it. The event precedes
    /// every checkpoint whose cutoff depends on it.
    Solution { objective: f64, values: Arc<[f64]> },
    /// A thread found no queued node. Not repeated before the next [`crate::SearchPool::with_frontier`].
    RunningDry,
    /// The frontier has no queued or running node left.
    Drained,
    /// The root bound rose, and with it the bounds of the held leaves.
    RootBoundRaised,
    /// The bounds of all held nodes have come within the job's gap.
    GapReached,
    /// [`crate::SearchPool::is_root_solved`] has become true.
    RootSolved,
    /// Every thread has returned its open nodes since [`crate::SearchPool::request_flush`].
    Flushed,
    /// The frontier has a queued node. Sent once after [`crate::SearchPool::request_surplus`].
    SurplusAvailable,
    /// The relaxation has an improving ray, and the search for a feasible point begins.
    ImprovingRay,
    /// The relaxation has an improving ray. With `is_feasible`, a verified solution exists too.
    Unbounded { is_feasible: bool },
    /// The linear relaxation of these original rows is infeasible. The root closes next.
    Conflict { rows: Vec<usize> },
    /// `start_index` counts the earlier starts of the pool. A later repair can correct `Ignored` by a second event.
    /// `solution` is the result of the repair, better than the incumbent or not.
    StartSolutionProcessed { start_index: usize, outcome: StartOutcome, solution: Option<Solution> },
    /// The first attempt to repair this start has failed. The others can run beside those for a later start.
    StartDeferred { start_index: usize },
    /// The next solutions of a start repair belong to this start.
    StartSelected { start_index: usize },
    /// A search thread panicked. Its task stays open, and the pool has stopped.
    Failed { message: String },
}
