//! A follower waits for a long poll's change in its own ledger, and only then asks the leader.
//!
//! A forwarded wait would hold one of the leader's connections for each client of the cluster.

use std::time::Duration;

use axum::{
    extract::{Path, Request, State},
    http::Uri,
    middleware::Next,
    response::Response,
};
use shunter_client::{ApiError, NO_FORWARD_HEADER};
use tokio::sync::Semaphore;

use super::{ErrorResponse, jobs::PollQuery, upload::QueryString};
use crate::Service;

/// All polls of a job end at the same change. This many are forwarded at a time.
static FORWARD_PERMITS: Semaphore = Semaphore::const_new(32);
const PERMIT_TIMEOUT: Duration = Duration::from_secs(1);

pub async fn wait_on_follower(
    State(service): State<Service>,
    Path(job_id): Path<String>,
    QueryString(query): QueryString<PollQuery>,
    mut request: Request,
    next: Next,
) -> Result<Response, ErrorResponse> {
    if !request.method().is_safe()
        || request.headers().contains_key(NO_FORWARD_HEADER)
        || service.is_leader()
    {
        return Ok(next.run(request).await);
    }
    let (revision, timeout) = query.validate_poll()?;
    service.wait_for_revision(&job_id, revision, timeout).await?;
    *request.uri_mut() = request.uri().path().parse::<Uri>().map_err(ApiError::bad_input)?;
    // Without a quorum each request waits for a timeout, which must not add up over the queue.
    let _permit = tokio::time::timeout(PERMIT_TIMEOUT, FORWARD_PERMITS.acquire()).await;
    Ok(next.run(request).await)
}
