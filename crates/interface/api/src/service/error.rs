//! Translation of the coordinator's errors to the codes and remedies of the API.

use shunter_client::{ApiError, ErrorCode, build_base_url};
use shunter_coordinator::CoordinatorError;
use shunter_ledger::LedgerError;
use shunter_replication::ReplicaError;

use super::status::convert_state;

pub fn convert_error(error: impl Into<CoordinatorError>) -> ApiError {
    match error.into() {
        CoordinatorError::Replica(error) => convert_replica_error(error),
        CoordinatorError::Ledger(error) => convert_ledger_error(error),
        error @ CoordinatorError::RolledBack(_) => ApiError::new(ErrorCode::NoQuorum, error),
        error => ApiError::failed(error),
    }
}

fn convert_replica_error(error: ReplicaError) -> ApiError {
    match &error {
        ReplicaError::NotLeader { leader: Some(leader) } => ApiError {
            leader_url: Some(build_base_url(leader)),
            ..ApiError::new(ErrorCode::NotLeader, format!("replica {} is the leader", leader.id))
        },
        ReplicaError::NotLeader { leader: None } => {
            ApiError::new(ErrorCode::NoQuorum, "this replica knows no leader")
        }
        ReplicaError::NoQuorum | ReplicaError::Stopped(_) => {
            ApiError::new(ErrorCode::NoQuorum, error)
        }
        ReplicaError::OutcomeUnknown => ApiError::new(ErrorCode::OutcomeUnknown, error),
        ReplicaError::AlreadyBootstrapped => {
            let message = format!("{error}; a restarted cluster needs no second bootstrap");
            ApiError::new(ErrorCode::Conflict, message)
        }
        ReplicaError::MembershipConflict(_) => ApiError::new(ErrorCode::Conflict, error),
        ReplicaError::Rejected(_) => ApiError::failed(error),
    }
}

fn convert_ledger_error(error: LedgerError) -> ApiError {
    match error {
        LedgerError::UnknownJob(id) => ApiError::unknown_job(&id.to_string()),
        LedgerError::InvalidStatus(id, status) => {
            let remedy = match status.is_active() {
                true => format!("stop it first with `shunter cancel {id}`"),
                false => format!("`shunter resume {id}` continues a stopped job with new limits"),
            };
            let message = format!("job {id} has the status {}; {remedy}", convert_state(status));
            ApiError::new(ErrorCode::Conflict, message)
        }
        LedgerError::InvalidToken => ApiError::new(ErrorCode::Unauthorized, error),
        LedgerError::InsufficientRole
        | LedgerError::NotOwner { .. }
        | LedgerError::PriorityTooHigh { .. } => ApiError::new(ErrorCode::Forbidden, error),
        LedgerError::TimeLimitExpired { .. } => ApiError::bad_input(error),
        LedgerError::Refused { code, message } => {
            ApiError::new(serde_plain::from_str(&code).unwrap_or(ErrorCode::Failed), message)
        }
        error => ApiError::new(ErrorCode::Conflict, error),
    }
}
