//! The entries of the replicated log, and their replies.

use serde::{Deserialize, Serialize};
use shunter_assignment::TaskKind;
use shunter_tree::{LeafId, ObjectiveLattice, Refinement, Statistics};

use crate::{
    AuditArchive, BlobHash, CheckedStart, ConversionVerdict, Incumbent, JobId, JobStatus,
    LevelSwitch, LogLine, Operation, Outage, Request, Rollback, RootPart, RunId, StartOutcome,
    WorkerId,
};

#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
#[serde(deny_unknown_fields)]
pub struct Command {
    /// The leader's wall clock. It dates events and enforces deadlines; no proof depends on it.
    pub unix_ms: u64,
    /// Of the running jobs that the command concerns.
    pub clocks: Vec<JobClock>,
    /// The run whose search `action` refers to. The command is refused if the job has switched its
    /// objective level since. A root state or a certificate is ignored if the presolved model has changed.
    #[serde(default)]
    pub run_id: Option<RunId>,
    /// The random id of the leader's term, until a command with it has applied. A separate entry could be
    /// lost alone, and the command would then count as one of an earlier term.
    #[serde(default, skip_serializing_if = "Option::is_none")]
    pub term_id: Option<u64>,
    pub action: Action,
}

/// The totals of a running job on the leader's monotonic clock.
#[derive(Clone, Copy, Debug, PartialEq, Serialize, Deserialize)]
#[serde(deny_unknown_fields)]
pub struct JobClock {
    pub job_id: JobId,
    pub running_seconds: f64,
    /// The running time of all threads that were connected.
    pub connected_thread_seconds: f64,
}

#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
#[serde(deny_unknown_fields)]
pub enum Action {
    /// Only advances the clocks, which enforces time limits and deadlines.
    Tick,
    /// The result of presolve. The first one wins.
    Prepare(JobId, Preparation),
    CommitSolution(JobId, Incumbent),
    Refine(JobId, Vec<RefinementBatch>),
    /// Marks open leaves as unsolvable. They keep limiting the bound.
    Quarantine(JobId, Vec<LeafId>),
    /// The relaxation has an improving ray, so the model is infeasible or unbounded.
    ReportUnboundedRay(JobId),
    ReportStart {
        job: JobId,
        blob: BlobHash,
        outcome: StartOutcome,
        message: String,
    },
    ReportOutage(JobId, Outage),
    Fail(JobId, String),
    CommitRoot(JobId, TaskKind, RootPart),
    /// Raises the bound of the job. The leaves keep their own bounds, unless it prunes them all.
    RaiseBound(JobId, crate::ConfirmedBound),
    /// Replaces the tree of `tree_epoch` with one open leaf that keeps its bound.
    RestartTree {
        job: JobId,
        tree_epoch: u64,
    },
    /// Begins a new run on an equivalent model. It also takes the place of `Prepare`.
    ReplaceModel(JobId, crate::ModelReplacement),
    /// A client's write.
    Request(Box<Request>),
    /// Applies only to the audit log of the tree of `tree_epoch`.
    ArchiveAudit {
        job: JobId,
        tree_epoch: u64,
        archive: AuditArchive,
    },
    JudgeConvertedJob(JobId, ConversionVerdict),
    UpgradeJob(JobId, crate::JobUpgrade),
    /// The files of a job have shown that an earlier version stored another model for them.
    RetireJob(JobId),
    /// Precedes the entry of a learner, so that each leader knows the token that added it.
    RecordReplicaAddition(crate::ReplicaAddition),
    /// To a version that changes no rule.
    RaiseClusterVersion(u32),
    /// Raises the cluster version to that of the rules. A binary without them cannot decode this
    /// command, so it stops instead of applying the later ones differently.
    AdoptRules(crate::Rules),
    /// Changes no job. It copies a blob that an override had found on no replica to all of them.
    ReplicateBlob(BlobHash),
    /// Only stored logs have it. [`Command::term_id`] has replaced it.
    BeginTerm(u64),
    /// Changes no job. The coordinators pause while they run in the history of the rollback.
    RecordRollback(Rollback),
    SwitchLevel(JobId, LevelSwitch),
    /// A solution of the running guide, with the objective of its level.
    CommitGuidedSolution(JobId, Incumbent),
    /// As `CommitSolution`, for a plan whose values improve other levels by more than an exact point does.
    CommitSolutionWithCompletions(JobId, Incumbent, Vec<(usize, Incumbent)>),
    /// Runs a queued job beside the first one.
    StartJob(JobId),
    /// Ends the wait of a job for its predecessor, and gives it the present solution of its start source.
    ReleaseJob(JobId, Option<Box<CheckedStart>>),
    /// As `ReleaseJob`, and replaces the metadata of the job with one that describes that start, or its absence.
    ReleaseJobWithMetadata(JobId, Option<Box<CheckedStart>>, bytes::Bytes),
    AppendLog(JobId, Vec<LogLine>),
    /// Adds to [`crate::Job::methods`].
    RecordMethods(JobId, shunter_settings::MethodStatistics),
    AddPooledSolution(JobId, Incumbent),
    /// A worker has closed a leaf wrongly. The job keeps the better solution, fails and claims nothing.
    RefuteLeaf {
        job: JobId,
        solution: Option<Incumbent>,
        message: String,
    },
}

/// New limits for a job.
#[derive(Clone, Copy, Debug, Default, PartialEq, Serialize, Deserialize)]
#[serde(deny_unknown_fields)]
pub struct JobChange {
    /// `None` keeps the present value.
    pub gap: Option<f64>,
    /// The limit covers the running time of all runs of the job.
    pub time_limit_seconds: LimitChange<f64>,
    pub deadline_unix_ms: LimitChange<u64>,
    #[serde(default, skip_serializing_if = "Option::is_none")]
    pub priority: Option<i32>,
    #[serde(default)]
    pub max_thread_count: LimitChange<u32>,
    #[serde(default)]
    pub stall_limit_seconds: LimitChange<f64>,
    /// `None` keeps the present value.
    #[serde(default, skip_serializing_if = "Option::is_none")]
    pub pool: Option<crate::PoolOptions>,
}

impl JobChange {
    pub fn update_options(self, options: &mut crate::JobOptions) {
        let Self {
            gap,
            time_limit_seconds,
            deadline_unix_ms,
            priority,
            max_thread_count,
            stall_limit_seconds,
            pool,
        } = self;
        options.gap = gap.filter(|&gap| gap != options.gap).unwrap_or(options.gap);
        time_limit_seconds.update_limit(&mut options.time_limit_seconds);
        deadline_unix_ms.update_limit(&mut options.deadline_unix_ms);
        max_thread_count.update_limit(&mut options.max_thread_count);
        stall_limit_seconds.update_limit(&mut options.stall_limit_seconds);
        options.priority = priority.unwrap_or(options.priority);
        options.pool = pool.or(options.pool);
    }
}

#[derive(Clone, Copy, Debug, Default, PartialEq, Serialize, Deserialize)]
pub enum LimitChange<T> {
    #[default]
    Keep,
    /// `None` removes the limit.
    Set(Option<T>),
}

impl<T> LimitChange<T> {
    fn update_limit(self, limit: &mut Option<T>) {
        if let Self::Set(new_limit) = self {
            *limit = new_limit;
        }
    }
}

#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
#[serde(deny_unknown_fields)]
pub enum Preparation {
    Presolved { blob: BlobHash, lattice: Option<ObjectiveLattice> },
    Infeasible(Conflict),
}

/// Why a model is infeasible.
#[derive(Clone, Debug, Default, PartialEq, Serialize, Deserialize)]
#[serde(deny_unknown_fields)]
pub struct Conflict {
    /// A sentence for the user, which names the first rows.
    pub message: String,
    /// The indices of rows that have no common solution, if known.
    pub rows: Vec<usize>,
}

/// One checkpoint of one worker.
#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
#[serde(deny_unknown_fields)]
pub struct RefinementBatch {
    pub worker: WorkerId,
    /// Consecutive from 0 for each worker and job.
    pub sequence: u64,
    pub refinements: Vec<Refinement>,
    pub statistics: Statistics,
}

#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
pub enum RefinementOutcome {
    /// The sequence number is consumed, and each refinement not listed here is applied.
    Applied {
        /// These leaves were not open: another commit consumed or pruned them.
        superseded: Vec<LeafId>,
        /// These leaves stay open, because no committed solution justifies the cutoff.
        rejected: Vec<LeafId>,
    },
    AlreadyApplied,
    /// An earlier batch of this worker is missing.
    NotYetApplicable {
        expected_sequence: u64,
    },
}

#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
pub enum Reply {
    Done,
    Submitted(JobId),
    /// A presolve result, solution, root state or restart was not taken: there is an earlier or a better one.
    Ignored,
    /// One outcome for each batch.
    Refined(Vec<RefinementOutcome>),
}

/// A refused command changes no job, apart from its clocks.
#[derive(Clone, Debug, PartialEq, Serialize, Deserialize, thiserror::Error)]
pub enum LedgerError {
    #[error("job {0} does not exist")]
    UnknownJob(JobId),
    #[error("job {0} has status {1:?}, which does not allow this operation")]
    InvalidStatus(JobId, JobStatus),
    #[error("job {0} has no open subproblem left, so it cannot be resumed")]
    NothingToResume(JobId),
    #[error(
        "job {job} has already pruned subproblems with a gap above {gap}; \
         submit a new job with --start-job {job} to reach that gap"
    )]
    GapAlreadyPruned { job: JobId, gap: f64 },
    #[error("request id {request_id:?} belongs to job {job}, which has another model or options")]
    RequestIdConflict { request_id: String, job: JobId },
    #[error(
        "the request id belongs to an earlier, different request; use a new id for each request"
    )]
    RequestIdReused,
    #[error(
        "job {job} has already run for {running_seconds:.1} s, and the time limit of \
         {limit_seconds} s covers all of its runs; give a larger limit, or none"
    )]
    TimeLimitExpired { job: JobId, limit_seconds: f64, running_seconds: f64 },
    #[error(
        "a feasible solution has refuted the bound of job {0}, so it cannot be resumed; \
         submit a new job with --start-job {0}"
    )]
    BoundRefuted(JobId),
    #[error("job {0} has switched to another objective level")]
    LevelSwitched(JobId),
    #[error("job {0} of an earlier version does not change; `shunter resume` starts a successor")]
    ConvertedJob(JobId),
    #[error(
        "this operation needs cluster version {required}, and the cluster has {current}; upgrade all coordinators and workers"
    )]
    ClusterVersionTooLow { required: u32, current: u32 },
    #[error(
        "the API token is unknown or revoked; an admin creates one with `shunter token create`"
    )]
    InvalidToken,
    #[error("the role of the API token does not allow this operation")]
    InsufficientRole,
    #[error("job {job} was not submitted by {user}; only its owner or an admin can change it")]
    NotOwner { job: JobId, user: String },
    #[error("priority is {priority}; the API token allows at most {max_priority}")]
    PriorityTooHigh { priority: i32, max_priority: i32 },
    #[error("the state of the imported job does not decode")]
    InvalidImport,
    #[error("this token has been created before; use a new random one")]
    TokenExists,
    #[error("the cluster has reached its limit of {0} tokens")]
    TooManyTokens(usize),
    /// The leader's refusal of a request. `code` is opaque to the ledger.
    #[error("{message}")]
    Refused { code: String, message: String },
}

impl Command {
    pub fn is_deletion(&self) -> bool {
        matches!(&self.action, Action::Request(request) if matches!(request.operation, Operation::Delete(_)))
    }

    /// Returns the blobs that a replica has to hold before it acknowledges this command.
    pub fn list_blobs(&self) -> Vec<BlobHash> {
        match &self.action {
            Action::Request(request) => request.operation.list_blobs(),
            Action::Prepare(_, Preparation::Presolved { blob, .. }) => vec![*blob],
            Action::ReplaceModel(_, replacement) => vec![replacement.blob],
            Action::CommitSolution(_, incumbent) => incumbent.list_blobs(),
            Action::CommitSolutionWithCompletions(_, solution, completions) => {
                let plans = completions.iter().map(|entry| &entry.1).chain([solution]);
                plans.flat_map(Incumbent::list_blobs).collect()
            }
            Action::RaiseBound(_, bound) => Vec::from_iter(bound.certificate),
            Action::CommitRoot(_, _, part) => vec![part.blob],
            Action::ArchiveAudit { archive, .. } => vec![archive.blob],
            Action::CommitGuidedSolution(_, solution)
            | Action::AddPooledSolution(_, solution)
            | Action::RefuteLeaf { solution: Some(solution), .. } => solution.list_blobs(),
            Action::SwitchLevel(_, switch) => switch.list_blobs(),
            Action::ReleaseJob(_, Some(start))
            | Action::ReleaseJobWithMetadata(_, Some(start), _) => start.list_blobs(),
            Action::UpgradeJob(_, upgrade) => upgrade.list_blobs(),
            Action::ReplicateBlob(hash) => vec![*hash],
            _ => Vec::new(),
        }
    }
}
