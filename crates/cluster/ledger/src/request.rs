//! The writes of clients. Each is one log entry, together with its starts.

use serde::{Deserialize, Serialize};
use shunter_tree::Tolerances;

use crate::{Author, BlobHash, CheckedStart, JobChange, JobId, JobSpec, LedgerError, Reply, Role};

#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
#[serde(deny_unknown_fields)]
pub struct Request {
    /// Of the requests of one user with one key, only the first is applied, and the others get its result.
    pub key: Option<RequestKey>,
    pub operation: Operation,
    /// Without one, the request is not authorized by the ledger, and has no event.
    #[serde(default, skip_serializing_if = "Option::is_none")]
    pub author: Option<Author>,
}

#[derive(Clone, Copy, Debug, PartialEq, Serialize, Deserialize)]
#[serde(deny_unknown_fields)]
pub struct RequestKey {
    pub id_hash: BlobHash,
    /// Tells another attempt of a request from another request with the same id.
    pub content_hash: BlobHash,
}

impl RequestKey {
    /// The `content_hash` of an attempt that was refused before it was read. It matches any other.
    pub const UNREAD_CONTENT: BlobHash = BlobHash([0; 32]);
}

#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
#[serde(deny_unknown_fields)]
#[allow(clippy::large_enum_variant, reason = "an action boxes its request")]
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
    /// Repeats the submit of `job` with a new start. A stopped job takes it without resuming.
    Resubmit {
        job: JobId,
        start: CheckedStart,
    },
    CreateToken {
        hash: BlobHash,
        user: String,
        role: Role,
        history_id: u64,
        #[serde(default, skip_serializing_if = "crate::TokenLimits::is_empty")]
        limits: crate::TokenLimits,
    },
    RevokeToken(BlobHash),
    Import(crate::ImportedJob),
}

#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
#[serde(deny_unknown_fields)]
pub struct NewJob {
    pub spec: JobSpec,
    pub tolerances: Tolerances,
    /// See [`crate::Job::submission_hash`].
    pub submission_hash: Option<BlobHash>,
    pub starts: Vec<CheckedStart>,
    /// Begin the later levels of a job that repeats an earlier one. They follow `starts`.
    #[serde(default, skip_serializing_if = "Vec::is_empty")]
    pub switches: Vec<crate::LevelSwitch>,
    /// Stops that job, and puts this one at the front of the queue.
    pub replaced_job: Option<JobId>,
    /// If `replaced_job` has another objective by now, the reply is [`Reply::Ignored`], which is not
    /// recorded as the request's result.
    pub replaced_objective: Option<f64>,
    /// As `replaced_objective`, for the [`crate::JobRecord::get_plan_key`] of a job with levels.
    #[serde(default, skip_serializing_if = "Option::is_none")]
    pub replaced_plan_key: Option<BlobHash>,
    /// The [`crate::Level::trivial_bound`] of each objective level, if there are several.
    #[serde(default)]
    pub level_bounds: Vec<f64>,
    /// See [`crate::JobRelations`].
    #[serde(default, skip_serializing_if = "Option::is_none")]
    pub predecessor: Option<JobId>,
    #[serde(default, skip_serializing_if = "Option::is_none")]
    pub start_source: Option<crate::StartSource>,
    /// The retired job whose `resume` creates this one, which gets its owner. If that job has a successor by now,
    /// the reply is [`Reply::Ignored`].
    #[serde(default, skip_serializing_if = "Option::is_none")]
    pub resumed_job: Option<JobId>,
    /// The job whose pool this one continues.
    #[serde(default, skip_serializing_if = "Option::is_none")]
    pub pool_source: Option<JobId>,
    /// Replaces `pool_source` for a pool whose solutions needed a completion.
    #[serde(default, skip_serializing_if = "Vec::is_empty")]
    pub pool: Vec<crate::Incumbent>,
}

#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub enum ChangeKind {
    /// For an active job.
    Update,
    /// Queues a stopped job again. An expired limit that the change does not replace is removed.
    Resume,
    /// As `Resume`, with the limits as given. A job that cannot resume only takes the start.
    Restart,
}

impl NewJob {
    /// Returns a job without starts.
    pub fn from_spec(spec: JobSpec) -> Self {
        Self {
            spec,
            tolerances: Tolerances::DEFAULT,
            submission_hash: None,
            starts: Vec::new(),
            switches: Vec::new(),
            replaced_job: None,
            replaced_objective: None,
            replaced_plan_key: None,
            level_bounds: Vec::new(),
            predecessor: None,
            start_source: None,
            resumed_job: None,
            pool_source: None,
            pool: Vec::new(),
        }
    }
}

impl Operation {
    /// Returns a change without a start.
    pub fn create_change(job: JobId, kind: ChangeKind, change: JobChange) -> Self {
        Self::Change { job, kind, change, start: None }
    }

    pub(crate) fn list_blobs(&self) -> Vec<BlobHash> {
        match self {
            Self::Submit(NewJob { spec, starts, switches, pool, .. }) => {
                let level_blobs = switches.iter().flat_map(crate::LevelSwitch::list_blobs);
                starts
                    .iter()
                    .flat_map(CheckedStart::list_blobs)
                    .chain([spec.model])
                    .chain(level_blobs)
                    .chain(pool.iter().flat_map(crate::Incumbent::list_blobs))
                    .collect()
            }
            Self::Change { start, .. } => start.iter().flat_map(CheckedStart::list_blobs).collect(),
            Self::Import(job) => job.blobs.clone(),
            Self::Resubmit { start, .. } => start.list_blobs(),
            Self::Cancel(_)
            | Self::Delete(_)
            | Self::RecordResult(_)
            | Self::CreateToken { .. }
            | Self::RevokeToken(_) => Vec::new(),
        }
    }
}

impl From<Operation> for crate::Action {
    fn from(operation: Operation) -> Self {
        Self::Request(Box::new(Request { key: None, operation, author: None }))
    }
}
