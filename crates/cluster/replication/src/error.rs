//! The errors of a replica, and the latch that stops it after a disk error.

use std::sync::{Arc, OnceLock};

use shunter_transport::Member;
use tokio_util::sync::CancellationToken;

/// Every variant except `OutcomeUnknown` guarantees that the request had no effect.
#[derive(Clone, Debug, PartialEq, Eq, thiserror::Error)]
pub enum ReplicaError {
    #[error("this replica is not the leader")]
    NotLeader { leader: Option<Member> },
    #[error("the leader cannot reach a quorum of replicas")]
    NoQuorum,
    #[error("leadership was lost after the proposal, which may still commit")]
    OutcomeUnknown,
    #[error("the cluster is already bootstrapped")]
    AlreadyBootstrapped,
    /// The state of the cluster does not allow a membership change.
    #[error("{0}")]
    MembershipConflict(String),
    #[error("{0}")]
    Rejected(String),
    #[error("the replica has stopped: {0}")]
    Stopped(String),
}

/// Stops every task of a replica, and keeps the first cause.
#[derive(Clone, Default)]
pub(crate) struct StopSignal {
    pub token: CancellationToken,
    cause: Arc<OnceLock<String>>,
}

impl StopSignal {
    pub fn stop(&self, cause: String) {
        self.cause.get_or_init(|| cause);
        self.token.cancel();
    }

    /// Stops the replica if `result` is an error. A failed fsync cannot be retried: the kernel may
    /// have dropped the dirty pages.
    pub fn stop_on_error<T>(&self, result: std::io::Result<T>) -> std::io::Result<T> {
        result.inspect_err(|error| {
            tracing::error!(%error, "storage failure; this replica stops");
            self.stop(format!("storage failure: {error}"));
        })
    }

    pub fn get_error(&self) -> Option<ReplicaError> {
        self.cause.get().cloned().map(ReplicaError::Stopped)
    }
}
