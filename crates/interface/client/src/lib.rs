//! The JSON types of the HTTP API, and a client that follows failovers.
//!
//! Invariants:
//! - `no_quorum` means that no attempt of the call has changed, or will change, anything. If an
//!   attempt of a write may have reached a leader, the error is `outcome_unknown`.
//! - A call ends less than 10 s after the last confirmation of a leader, and no request waits on a
//!   silent connection without a timeout.

mod client;
mod cluster;
mod commit_marks;
mod comparison;
mod deadline;
mod duals;
mod error;
mod events;
mod failover;
mod format;
mod identity;
mod job;
mod levels;
mod plan;
mod timeouts;
mod tokens;
mod usage;

pub use client::{Client, Upload};
pub use cluster::{
    ClusterStatus, FailingWorker, MachineStatus, NewReplica, ReplicaStatus, WorkerLoss,
};
pub use comparison::{ChangedVariable, ComparedJob, JobComparison, Verdict};
pub use duals::{DEFAULT_DUALS_SECONDS, JobDuals, MAX_DUALS_SECONDS, NamedValue};
pub use error::{ApiError, ErrorCode, format_error_chain};
pub use events::{EventAction, JobEvent, JobEvents, JobLog, LogLine};
pub use failover::{HttpTransport, build_base_url};
pub use format::{format_count, format_duration, format_gap, format_objective};
pub use identity::format_job_identity;
pub use job::{
    EarlierResult, JobHistory, JobList, JobOptions, JobSolution, JobState, JobStatus, JobUpdate,
    MethodStatus, ModelSummary, Outage, PagePosition, ProgressPoint, StartMatch, StartOutcome,
    StartReport, UtilizationPoint,
};
pub use levels::{LevelStatus, RESTART_WARNING};
pub use plan::{
    JobConflict, JobPool, JobViolations, PlanSummary, PooledSolution, RowGroup, VariableBounds,
    ViolatedRow,
};
pub use timeouts::{BODY_STALL_TIMEOUT, MAX_POLL_TIMEOUT, MAX_SHORT_BODY_BYTES, send_with_timeout};
pub use tokens::{
    CurrentToken, NewToken, Role, TokenLimits, TokenList, TokenStatus, USER_TOKEN_PREFIX,
    generate_token,
};
pub use usage::{
    DEFAULT_USAGE_JOB_COUNT, JobUsage, MAX_USAGE_JOB_COUNT, Usage, UsageQuery, UserUsage,
};

/// The limit on the body of a submit: over ten times the MPS file of a full-size weekly model.
pub const MAX_UPLOAD_BYTES: usize = 2 << 30;
/// The limit for a JSON body, which may hold a solution file.
pub const MAX_JSON_BYTES: usize = 256 << 20;

/// With this request header, a follower answers `not_leader` instead of forwarding the request.
pub const NO_FORWARD_HEADER: &str = "shunter-no-forward";

/// The attempts of a write with one value of this header take effect at most once, and get one outcome.
pub const REQUEST_ID_HEADER: &str = "shunter-request-id";

/// A request with this header is refused if the job id in its first word belongs to a job with
/// another [`format_job_identity`].
pub const JOB_IDENTITY_HEADER: &str = "shunter-job-identity";

/// As [`JOB_IDENTITY_HEADER`], for the further jobs of a request, separated by commas.
pub const OTHER_JOB_IDENTITIES_HEADER: &str = "shunter-other-job-identities";

/// A reply has the mark of the latest commit. A request returns earlier ones, separated by commas.
pub const COMMIT_MARK_HEADER: &str = "shunter-commit-mark";

/// This response header lists the addresses of all replicas, separated by commas.
pub const MEMBERS_HEADER: &str = "shunter-members";

pub fn generate_request_id() -> String {
    format!("{:032x}", rand::random::<u128>())
}
