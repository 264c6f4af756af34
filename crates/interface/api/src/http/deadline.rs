//! Keeps a request within its time on the leader, also if the links between the replicas are slow.

use std::time::Duration;

use shunter_client::{ApiError, ErrorCode};
use shunter_replication::run_in_request_scope;
use tokio::time::{Instant, timeout_at};

/// An entry waits for the previous append and for its own. The transfer of a start takes two more.
const COMMIT_ROUND_TRIP_COUNT: u32 = 4;

tokio::task_local! {
    static DEADLINE: Option<Instant>;
}

/// Runs the `handler` of one request. A long operation has no `deadline`.
pub(super) async fn run_handler<T>(
    deadline: Option<Instant>,
    handler: impl Future<Output = T>,
) -> T {
    DEADLINE.scope(deadline, run_in_request_scope(handler)).await
}

/// Waits for `lock`, which earlier writes hold, while a commit can still meet the request's deadline.
pub(crate) async fn acquire_before_deadline<T>(
    lock: impl Future<Output = T>,
    round_trip: Duration,
) -> Result<T, ApiError> {
    let Ok(Some(deadline)) = DEADLINE.try_with(Clone::clone) else { return Ok(lock.await) };
    timeout_at(deadline - COMMIT_ROUND_TRIP_COUNT * round_trip, lock).await.map_err(|_| {
        let message = "earlier changes still wait for the quorum, so this one was not proposed";
        ApiError::new(ErrorCode::NoQuorum, message)
    })
}
