//! The error type of the API, the client and the command line.

use serde::{Deserialize, Serialize};
use shunter_transport::ConfigError;
use utoipa::ToSchema;

/// The machine-readable kind of an error.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize, ToSchema)]
#[serde(rename_all = "snake_case")]
pub enum ErrorCode {
    /// An option, a path or a request is invalid.
    BadInput,
    /// A model or solution file is malformed, or uses an unsupported feature.
    BadFile,
    /// An upload exceeds a size limit.
    TooLarge,
    /// The token is missing or wrong.
    Unauthorized,
    /// The token's role or user may not do this.
    Forbidden,
    /// The two sides use different format versions.
    VersionMismatch,
    UnknownJob,
    /// The state of the job or the cluster does not allow the operation.
    Conflict,
    /// The job has no solution.
    NoSolution,
    /// This replica is not the leader, and did not forward the request. Nothing was changed.
    NotLeader,
    /// No leader with a quorum answered. Nothing was changed.
    NoQuorum,
    /// Quorum was lost after the change was proposed. It may still commit.
    OutcomeUnknown,
    /// Any other failure.
    Failed,
}

/// The body of every error response, and the output of a failed command with `--json`.
#[derive(Clone, Debug, PartialEq, Serialize, Deserialize, ToSchema, thiserror::Error)]
#[error("{message}")]
pub struct ApiError {
    #[serde(rename = "error")]
    pub code: ErrorCode,
    /// The cause and the remedy.
    pub message: String,
    /// With `outcome_unknown` from a write to a job: the id that makes a retry safe.
    #[serde(default, skip_serializing_if = "Option::is_none")]
    pub request_id: Option<String>,
    /// With `not_leader`: the base URL of the leader, if it is known.
    #[serde(default, skip_serializing_if = "Option::is_none")]
    pub leader_url: Option<String>,
    /// With `no_quorum`: a majority of the disks is full, so a retry fails until space is freed.
    #[serde(default, skip_serializing_if = "std::ops::Not::not")]
    pub is_out_of_space: bool,
}

impl ApiError {
    pub fn new(code: ErrorCode, message: impl ToString) -> Self {
        Self {
            code,
            message: message.to_string(),
            request_id: None,
            leader_url: None,
            is_out_of_space: false,
        }
    }

    pub fn bad_input(message: impl ToString) -> Self {
        Self::new(ErrorCode::BadInput, message)
    }

    pub fn bad_file(message: impl ToString) -> Self {
        Self::new(ErrorCode::BadFile, message)
    }

    pub fn failed(message: impl ToString) -> Self {
        Self::new(ErrorCode::Failed, message)
    }

    pub fn too_large(limit_bytes: usize) -> Self {
        let limit_mib = limit_bytes >> 20;
        let message = format!("the request exceeds {limit_mib} MiB; compress its files with gzip");
        Self::new(ErrorCode::TooLarge, message)
    }

    pub fn unknown_job(job_id: &str) -> Self {
        let message = format!("there is no job {job_id:?}; `shunter jobs` lists the job ids");
        Self::new(ErrorCode::UnknownJob, message)
    }

    /// Returns whether the same request may succeed later or at another replica.
    pub fn is_transient(&self) -> bool {
        matches!(self.code, ErrorCode::NotLeader | ErrorCode::NoQuorum | ErrorCode::OutcomeUnknown)
    }

    /// Names the write whose outcome is unknown. Other errors are returned unchanged.
    pub fn with_request_id(mut self, request_id: &str) -> Self {
        if self.code == ErrorCode::OutcomeUnknown {
            let cause = self.message.split("; repeat ").next().unwrap_or_default();
            self.message = format!(
                "{cause}; repeat it with the request id {request_id}, and it takes effect exactly once"
            );
            self.request_id = Some(request_id.to_owned());
        }
        self
    }
}

impl From<ConfigError> for ApiError {
    fn from(error: ConfigError) -> Self {
        Self::bad_input(format!(
            "{error} (`shunter init` and `shunter up` write cluster.toml, and credentials/ beside it)"
        ))
    }
}

/// Formats `error` with its sources, which hold the cause of an HTTP failure.
pub fn format_error_chain(error: &dyn std::error::Error) -> String {
    let messages = std::iter::successors(Some(error), |error| error.source());
    messages.map(ToString::to_string).collect::<Vec<_>>().join(": ")
}
