//! A source of tasks, and the services of the thread that runs one.

use bytes::Bytes;
use rand_xoshiro::Xoshiro256PlusPlus;
use serde::{Deserialize, Serialize};
use shunter_clock::Instant;
use shunter_engine::Submission;
use shunter_model::{Problem, SparseVector};
use shunter_relax::CertifiedBound;
use shunter_tree::{LeafId, Subtree};

use crate::{BoundOffer, Solution};

/// The tasks of one [`crate::TaskKind`] in one process.
pub trait TaskSource: Send + Sync {
    /// Returns how many tasks can usefully run now, the running ones included. The pool polls it under
    /// its lock, so it must not wait for a task. It may call the getters of [`crate::Job`].
    fn get_demand(&self) -> usize;

    /// Runs one task, and returns soon after [`TaskContext::should_stop`]. Threads change kinds
    /// between tasks. A task never waits for work: it returns, and the demand falls.
    fn run_task(&self, context: &mut dyn TaskContext);
}

/// See [`TaskContext::spawn_background`].
pub type BackgroundLoop = Box<dyn FnOnce(&mut dyn TaskContext) + Send>;

/// The services of the thread that runs a task.
pub trait TaskContext {
    /// Returns whether the job has ended or the task is preempted. Blocks while the job is suspended.
    fn should_stop(&self) -> bool;

    fn get_random(&mut self) -> &mut Xoshiro256PlusPlus;

    /// Returns the highest objective that improves the incumbent and meets the job's cutoff, or `f64::MAX`.
    fn get_improvement_threshold(&self) -> f64 {
        f64::MAX
    }

    /// Verifies a point, and makes it the incumbent if it is better. This takes a pass over the model.
    fn submit_solution(&mut self, values: &[f64]) -> Submission;

    /// Offers a bound on all feasible points. It counts once its certificate has been evaluated again.
    fn offer_bound(&self, offer: BoundOffer);

    /// Credits the kind of this task with progress, in objective units, that has not yet reached the
    /// incumbent or the bound. What does reach them is credited automatically.
    fn record_gain(&self, gain: f64);

    /// Solves `sub_mip` on this thread.
    fn solve_sub_mip(&mut self, sub_mip: &SubMip) -> SubMipResult;

    /// Asks for `thread_count` cores, this thread's included, on which the task may run threads of its
    /// own until it ends or calls this again. Returns how many it has now, at least 1. The pool frees
    /// the others up to the kind's share, so a later call may return more.
    fn reserve_threads(&self, thread_count: usize) -> usize;

    /// Runs `work` on a thread of its own, which the allocation of the pool cannot delay. It is for light work
    /// that other processes wait for, and has to return soon after the job ends. Returns false, without
    /// running it, if this context has no threads to offer.
    fn spawn_background(&self, _work: BackgroundLoop) -> bool {
        false
    }

    /// Searches the original rows for a proof that the relaxation is infeasible. With one, the job ends
    /// and names those rows. A `bound` above every attainable objective is such a proof too.
    fn report_conflict(&self, _bound: CertifiedBound) {}
}

/// What a sub-MIP is tuned for.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum SubMipEffort {
    /// As `Solutions`, with one round of cuts, few heuristics and a depth-first search.
    Quick,
    /// Fast presolve, few cuts and little strong branching.
    Solutions,
    /// The settings of a whole job.
    Proof,
}

/// The search tree of a sub-MIP. Its branches refer to the columns of the sub-MIP's own presolve.
#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
pub struct SubMipTree {
    /// The hash of the presolved problem. A sub-MIP with another one starts from its root.
    pub root_id: LeafId,
    pub subtree: Subtree,
    /// The lower bound of the leaves that the latest search has closed.
    pub cutoff: f64,
    /// Encoded. They save a continued search most of its strong branching.
    pub pseudocosts: Bytes,
}

/// See [`SubMip::should_cancel`].
pub type CancelCondition<'a> = &'a dyn Fn(&dyn TaskContext) -> bool;

/// A problem, and the column bounds within which it is to be solved.
#[derive(Clone, Copy)]
pub struct SubMip<'a> {
    pub problem: &'a Problem,
    pub lower: &'a [f64],
    pub upper: &'a [f64],
    /// Only solutions up to this objective are of interest.
    pub threshold: f64,
    /// In estimated microseconds.
    pub work_limit: f64,
    /// A feasible point. With one, the sub-MIP runs neighbourhood searches of its own around it.
    pub start: Option<&'a [f64]>,
    /// Also ends a root that runs past `work_limit`, at the cost of reproducibility.
    pub deadline: Option<Instant>,
    /// An earlier deadline, which applies once the search has found a solution.
    pub solved_deadline: Option<Instant>,
    pub effort: SubMipEffort,
    /// Continues a [`SubMipEffort::Proof`] of the same problem and bounds in the open leaves of this
    /// tree. The result then holds for those leaves only.
    pub tree: Option<&'a SubMipTree>,
    /// Whether a [`SubMipEffort::Proof`] spends as much on its engine and its branching as a job does.
    pub is_whole_search: bool,
    /// Sums of columns with integer coefficients, on which the search may branch.
    pub sums: &'a [SparseVector<'a>],
    /// Polled during the search, with the context of the calling task.
    pub should_cancel: Option<CancelCondition<'a>>,
}

impl<'a> SubMip<'a> {
    /// Describes a search for any solution within the bounds of `problem`.
    pub fn new(problem: &'a Problem, work_limit: f64) -> Self {
        Self {
            problem,
            lower: &problem.column_lower,
            upper: &problem.column_upper,
            threshold: f64::MAX,
            work_limit,
            start: None,
            deadline: None,
            solved_deadline: None,
            effort: SubMipEffort::Solutions,
            tree: None,
            is_whole_search: false,
            sums: &[],
            should_cancel: None,
        }
    }
}

pub struct SubMipResult {
    /// The last few improvements, in the columns of the sub-MIP, with the best one last. The start is
    /// not among them.
    pub solutions: Vec<Solution>,
    /// Holds for every feasible point within the bounds, whatever the threshold and the start were.
    pub bound: CertifiedBound,
    /// Whether no point up to the threshold is better than the best solution or the start.
    pub is_exhausted: bool,
    /// Only for [`SubMipEffort::Proof`].
    pub tree: Option<SubMipTree>,
}
