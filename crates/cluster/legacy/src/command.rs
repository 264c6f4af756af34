//! The entries of the replicated log, and their replies.

use serde::{Deserialize, Serialize};

use crate::{
    audit_log::AuditArchive,
    cutoff::ObjectiveLattice,
    history::Outage,
    inheritance::JobUpgrade,
    record::{BlobHash, Incumbent, JobId, JobSpec, JobStatus, StartOutcome, Statistics, WorkerId},
    root_state::{RootPart, TaskKind},
    starts::CheckedStart,
    subtree::{LeafId, Refinement},
};

#[derive(Clone, Deserialize)]
pub struct Command {
    /// The leader's wall clock. It dates events and enforces deadlines; no proof depends on it.
    pub(crate) unix_ms: u64,
    pub(crate) clock: Option<JobClock>,
    pub(crate) action: Action,
}

/// The totals of the running job on the leader's monotonic clock.
#[derive(Clone, Copy, Deserialize)]
pub struct JobClock {
    pub job_id: JobId,
    pub running_seconds: f64,
    /// The running time of all threads that were connected.
    pub connected_thread_seconds: f64,
}

/// The first five variants are the writes of formats 2 and 3. Their jobs have rule version 0.
#[derive(Clone, Deserialize)]
pub enum Action {
    /// With `replaced_job`, stops that job and puts this one at the front of the queue.
    Submit {
        spec: JobSpec,
        starts: Vec<BlobHash>,
        replaced_job: Option<JobId>,
    },
    Cancel(JobId),
    Update(JobId, JobChange),
    Resume(JobId, JobChange),
    Delete(JobId),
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
    /// Raises every open leaf to a certified bound on all feasible points, which assumes no cutoff.
    RaiseBound(JobId, f64),
    /// Replaces the tree of `tree_epoch` with one open leaf that keeps its bound.
    RestartTree {
        job: JobId,
        tree_epoch: u64,
    },
    /// As [`Self::CommitSolution`], unless the solution undercuts the bound.
    CommitInexactSolution(JobId, Incumbent),
    Request(Box<Request>),
    /// Applies only to the audit log of the tree of `tree_epoch`.
    ArchiveAudit {
        job: JobId,
        tree_epoch: u64,
        archive: AuditArchive,
    },
    /// From this entry on, no job of rule version 0 ends with a proof before its upgrade.
    MarkInheritedJobs,
    /// Returns such a job to its state before presolve. It keeps its solution, and withdraws its bound and count.
    DiscardInheritedSearch(JobId),
    UpgradeJob(JobId, JobUpgrade),
    /// Changes no job. It copies a blob that an override had found on no replica to all of them.
    ReplicateBlob {
        _hash: BlobHash,
    },
}

/// New limits for a job, and a starting solution to add. `None` keeps the present value.
#[derive(Clone, Copy, Default, Deserialize)]
pub struct JobChange {
    pub gap: Option<f64>,
    /// `Some(None)` removes the limit. The limit covers the running time of all runs of the job.
    pub time_limit_seconds: Option<Option<f64>>,
    pub deadline_unix_ms: Option<Option<u64>>,
    pub start: Option<BlobHash>,
}

#[derive(Clone, Deserialize)]
pub enum Preparation {
    Presolved { blob: BlobHash, lattice: Option<ObjectiveLattice> },
    Infeasible { message: String },
}

/// One checkpoint of one worker.
#[derive(Clone, Deserialize)]
pub struct RefinementBatch {
    pub worker: WorkerId,
    /// Consecutive from 0 for each worker and job.
    pub sequence: u64,
    pub refinements: Vec<Refinement>,
    pub statistics: Statistics,
}

/// The variants that the result of a request can have.
#[derive(Clone, Serialize, Deserialize)]
pub enum Reply {
    Done,
    Submitted(JobId),
    Ignored,
    BelowBound(f64),
}

#[derive(Clone, Serialize, Deserialize)]
pub enum LedgerError {
    UnknownJob(JobId),
    InvalidStatus(JobId, JobStatus),
    NothingToResume(JobId),
    GapAlreadyPruned {
        job: JobId,
        gap: f64,
    },
    RequestIdConflict {
        request_id: String,
        job: JobId,
    },
    RequestIdReused,
    TimeLimitExpired {
        job: JobId,
        limit_seconds: f64,
        running_seconds: f64,
    },
    BoundRefuted(JobId),
    /// The leader's refusal of a request. `code` is opaque to the ledger.
    Refused {
        code: String,
        message: String,
    },
}

impl Command {
    pub fn decode_bytes(bytes: &[u8]) -> std::io::Result<Self> {
        crate::decode_payload(bytes)
    }
}

#[derive(Clone, Deserialize)]
pub struct Request {
    /// Of the requests with one key, only the first is applied, and the others get its result.
    pub key: Option<RequestKey>,
    pub operation: Operation,
}

#[derive(Clone, Copy, Deserialize)]
pub struct RequestKey {
    pub id_hash: BlobHash,
    /// Tells another attempt of a request from another request with the same id.
    pub content_hash: BlobHash,
}

impl RequestKey {
    /// The `content_hash` of an attempt that was refused before it was read. It matches any other.
    pub const UNREAD_CONTENT: BlobHash = [0; 32];
}

#[derive(Clone, Deserialize)]
pub enum Operation {
    Submit(NewJob),
    Change {
        job: JobId,
        kind: ChangeKind,
        change: JobChange,
        start: Option<CheckedStart>,
    },
    Cancel(JobId),
    Delete(JobId),
    /// Changes no job. The leader has found this result itself, and later attempts must get it too.
    RecordResult(Result<Reply, LedgerError>),
    /// As `Submit`, if `job.replaced_job` still has `replaced_objective`. Otherwise the reply is
    /// [`Reply::Ignored`], which is not recorded as the request's result.
    Replace {
        job: NewJob,
        replaced_objective: Option<f64>,
    },
    /// Repeats the submit of `job` with a new start. A stopped job takes it without resuming.
    Resubmit {
        job: JobId,
        start: CheckedStart,
    },
    /// As `operation`. A job that it creates begins with this running time.
    WithPreparation {
        operation: Box<Operation>,
        running_seconds: f64,
    },
}

#[derive(Clone, Deserialize)]
pub struct NewJob {
    pub spec: JobSpec,
    pub rule_version: u8,
    pub submission_hash: Option<BlobHash>,
    pub starts: Vec<CheckedStart>,
    /// Stops that job, and puts this one at the front of the queue.
    pub replaced_job: Option<JobId>,
}

#[derive(Clone, Copy, PartialEq, Eq, Deserialize)]
pub enum ChangeKind {
    /// For an active job.
    Update,
    /// Queues a stopped job again. An expired limit that the change does not replace is removed.
    Resume,
    /// As `Resume`, with the limits as given. A job that cannot resume only takes the start.
    Restart,
}
