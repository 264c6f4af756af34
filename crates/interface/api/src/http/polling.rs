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
use reqwest::Url;
use shunter_client::{ApiError, NO_FORWARD_HEADER};
use tokio::{sync::Semaphore, time::Instant};

use super::{ErrorResponse, jobs::PollQuery, upload::QueryString};
use crate::Service;

/// All polls of a job end at the same change. This many are forwarded at a time.
static FORWARD_PERMITS: Semaphore = Semaphore::const_new(32);
/// A poll continues through an election that takes less.
const ELECTION_TIMEOUT: Duration = Duration::from_secs(2);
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
    let deadline = Instant::now() + timeout;
    let mut leader = service.wait_for_other_leader(ELECTION_TIMEOUT).await?;
    while leader.is_some() {
        service.wait_for_revision(&job_id, revision, deadline - Instant::now()).await?;
        let next_leader = service.wait_for_other_leader(ELECTION_TIMEOUT).await?;
        if std::mem::replace(&mut leader, next_leader) == leader {
            break;
        }
    }
    // If this replica lags behind `revision`, the leader waits for the rest of the time.
    let remaining_seconds = (deadline - Instant::now()).as_secs_f64();
    let mut url = Url::parse("https://leader").expect("a valid URL");
    url.set_path(request.uri().path());
    if !revision.is_empty() {
        let timeout = remaining_seconds.to_string();
        url.query_pairs_mut().extend_pairs([("revision", revision), ("timeout", &timeout)]);
    }
    *request.uri_mut() = url.as_str().parse::<Uri>().map_err(ApiError::bad_input)?;
    // Without a quorum each request waits for a timeout, which must not add up over the queue.
    let _permit = tokio::time::timeout(PERMIT_TIMEOUT, FORWARD_PERMITS.acquire()).await;
    Ok(next.run(request).await)
}
