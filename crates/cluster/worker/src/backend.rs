//! What a worker needs from a solver. Real and emulated searches both implement it.

use std::sync::{Arc, atomic::AtomicBool};

use bytes::Bytes;
use shunter_ledger::{Conflict, StartOutcome};
use shunter_protocol::{MemberStatus, Repetition, RepetitionResult, SingleThreadRun, Team};
use shunter_settings::{MethodStatistics, Scope};
use shunter_task::{Job, JobEvent};
use shunter_tree::{Branch, Cutoff, CutoffRule, Decision, Frontier, ObjectiveLattice, Statistics};

pub type EventSender = tokio::sync::mpsc::UnboundedSender<SearchEvent>;
/// Returns the bound that a certificate proves. It can take a pass over the model.
pub type CertificateEvaluator = Box<dyn FnOnce(&[u8]) -> f64 + Send>;
/// The same for a job that the worker does not search. It returns soon after the flag is set.
pub type GuestEvaluator = Arc<dyn Fn(&[u8], &AtomicBool) -> f64 + Send + Sync>;
/// Searches a closed leaf again. It returns soon after the flag is set.
pub type LeafRepeater = Box<dyn FnOnce(&Repetition, &AtomicBool) -> RepetitionResult + Send>;
/// Presolves the searched model again. It returns soon after the flag is set.
pub type ModelBuilder = Box<dyn FnOnce(&AtomicBool) -> Option<PresolvedModel> + Send>;

#[derive(Clone, Debug)]
pub enum SearchEvent {
    /// A verified solution in the original columns. It precedes every cutoff that depends on it.
    Solution {
        objective: f64,
        values: Arc<[f64]>,
    },
    /// Data of a task source for other processes. No cutoff depends on it.
    Task(JobEvent),
    /// The frontier has no node left, or has the surplus or the flush that was requested.
    FrontierChanged,
    /// A thread found no node. It is sent at most once between two accesses to the frontier.
    RunningDry,
    RootBoundRaised,
    /// The bounds of all held nodes have come within the job's gap, or will with the next solution.
    GapReached,
    UnboundedRay,
    /// Names the rows that make the problem infeasible. It precedes the closing of the root.
    Conflict(Conflict),
    /// `start_index` counts the earlier calls of `repair_start`. A second event can correct `Ignored`.
    /// `solution` is the result of the repair, better than the incumbent or not.
    StartProcessed {
        start_index: usize,
        outcome: StartOutcome,
        solution: Option<shunter_task::Solution>,
    },
    /// The repair of the start with this index goes on, but no longer delays the next start.
    StartDeferred(usize),
    /// The next solutions of a start repair belong to the start with this index.
    StartSelected(usize),
    /// The search has stopped, and its frontier is not to be trusted.
    Failed(String),
}

#[derive(Clone, Debug)]
pub struct PresolvedModel {
    pub blob: Bytes,
    pub lattice: Option<ObjectiveLattice>,
}

#[derive(Clone, Debug)]
pub enum PreparedJob {
    Presolved(PresolvedModel),
    Infeasible(Conflict),
}

#[derive(Clone, Debug)]
pub struct ReformulationSetup {
    pub is_counting: bool,
    pub is_audited: bool,
    pub thread_count: usize,
    pub memory_limit_bytes: Option<u64>,
    pub scope: Scope,
}

#[derive(Clone, Debug)]
pub struct SearchSetup {
    pub model: Bytes,
    pub presolved: Bytes,
    pub cutoff_rule: CutoffRule,
    pub thread_count: usize,
    pub memory_limit_bytes: Option<u64>,
    pub seed: u64,
    pub single_thread_run: Option<SingleThreadRun>,
    pub is_audited: bool,
    pub scope: Scope,
    pub events: EventSender,
}

/// Errors are messages for the user.
pub trait SearchBackend: Clone + Send + Sync + 'static {
    type Search: Search;

    /// Presolves `model`. Once `stop` is set, it returns a valid, less reduced result soon.
    fn prepare_job(
        &self,
        model: Bytes,
        is_counting: bool,
        scope: Scope,
        stop: Arc<AtomicBool>,
    ) -> impl Future<Output = Result<PreparedJob, String>> + Send;

    /// Returns an equivalent of `model` that is easier to solve, if there is one. It returns soon after `stop` is set.
    fn reformulate_model(
        &self,
        model: Bytes,
        setup: ReformulationSetup,
        stop: Arc<AtomicBool>,
    ) -> impl Future<Output = Result<Option<PresolvedModel>, String>> + Send;

    fn start_search(
        &self,
        setup: SearchSetup,
    ) -> impl Future<Output = Result<Self::Search, String>> + Send;

    /// Returns the encoded result of a linear program of the leader, on the calling thread. Returns `None` after
    /// `stop`, at the memory limit, or if this backend solves none.
    fn solve_program(
        &self,
        _program: Bytes,
        _memory_limit_bytes: Option<u64>,
        _stop: Arc<AtomicBool>,
    ) -> Option<Bytes> {
        None
    }

    /// Decodes a job on the calling thread. Returns `None` if this backend cannot evaluate its certificates.
    fn create_guest_evaluator(&self, _model: Bytes, _presolved: Bytes) -> Option<GuestEvaluator> {
        None
    }
}

/// Threads around one [`Frontier`]. No method waits for a thread, and dropping it stops them.
pub trait Search: Send + 'static {
    /// Afterwards, threads take up added leaves and abandon revoked ones.
    fn with_frontier<R>(&self, access: impl FnOnce(&mut Frontier) -> R) -> R;

    /// Returns whether the threads can take up a leaf at once. [`SearchEvent::FrontierChanged`]
    /// announces it.
    fn is_root_solved(&self) -> bool;

    /// Prunes with a committed solution. Its `values` may follow in a later call.
    fn set_incumbent(&self, objective: f64, values: Option<Arc<[f64]>>);

    /// Selects how the next nodes branch. Variant 0 is the default.
    fn set_racing_variant(&self, variant: u32);

    /// The kind of engine selects one of the limits. Beyond it, the search is depth-first.
    fn set_open_node_limits(&self, depth_first_limit: usize, best_first_limit: usize);

    /// Makes the threads return their depth-first stacks to the frontier.
    fn request_flush(&self);

    /// Reports the commit of the checkpoint that followed [`SearchEvent::GapReached`].
    fn confirm_checkpoint(&self) {}

    /// Makes the threads share open nodes until one is queued.
    fn request_surplus(&self);

    /// A thread returns its stack to the frontier before it is suspended.
    fn set_suspended(&self, is_suspended: bool);

    /// Returns the work done since the previous call.
    fn take_statistics(&self) -> Statistics;

    /// Returns what the methods have cost and gained since the previous call.
    fn take_methods(&self) -> MethodStatistics {
        MethodStatistics::default()
    }

    /// See [`Statistics::has_unreduced_proof`]. It holds for all changes of the frontier so far.
    fn has_unreduced_proof(&self) -> bool {
        false
    }

    /// Fits the frontier and the threads to the memory limit, as [`Self::take_statistics`] also does.
    fn adapt_to_memory(&self) {}

    /// Parks the threads beyond `thread_count` for the rest of the search.
    fn limit_threads(&self, _thread_count: usize) {}

    /// Parks `thread_count` threads, until a later call, for work beside the search. One thread always runs.
    fn reserve_threads(&self, _thread_count: usize) {}

    /// Returns the work for `thread_count` threads, if this search knows that many columns are fixed in all points
    /// that the committed `cutoff` admits.
    fn take_due_presolve(&self, _cutoff: Cutoff, _thread_count: usize) -> Option<ModelBuilder> {
        None
    }

    fn export_hints(&self) -> Option<Vec<u8>>;

    fn import_hints(&self, hints: &[u8]);

    /// Returns the work since the previous call, or `None` while no task runs outside the tree.
    fn take_member_status(&self) -> Option<MemberStatus> {
        None
    }

    fn set_team(&self, _team: &Team) {}

    fn create_certificate_evaluator(&self) -> CertificateEvaluator;

    /// Returns `None` if this search cannot repeat a leaf now.
    fn create_leaf_repeater(&self) -> Option<LeafRepeater> {
        None
    }

    /// Returns what receives the messages and root states of other processes.
    fn get_job(&self) -> Option<&Job> {
        None
    }

    /// Tries an encoded solution, in which NaN is undecided. [`SearchEvent::StartProcessed`] follows.
    fn repair_start(&self, start: &[u8]);

    /// Returns a branch that divides the region of `path`, without solving anything.
    fn choose_split(&self, path: &[Decision]) -> Option<Branch>;
}
