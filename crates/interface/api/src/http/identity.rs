//! The headers with which a client follows its job and the replicas through restores and replacements.

use std::collections::BTreeSet;

use axum::{
    Extension,
    extract::{Request, State},
    http::{HeaderMap, HeaderValue},
    middleware::Next,
    response::Response,
};
use jiff::Timestamp;
use shunter_client::{
    ApiError, COMMIT_MARK_HEADER, ErrorCode, JOB_IDENTITY_HEADER, MEMBERS_HEADER,
    OTHER_JOB_IDENTITIES_HEADER, format_job_identity,
};
use shunter_transport::Reloading;

use super::ErrorResponse;
use crate::Service;

/// Refuses a request for a job whose id now belongs to another one. The handler answers for a job
/// that does not exist, because the request may repeat the one that deleted it.
///
/// Within one history a job keeps its id, so only an unknown id can pass to another job during the request.
pub async fn check_job_identity(
    State(service): State<Service>,
    mut request: Request,
    next: Next,
) -> Result<Response, ErrorResponse> {
    let values = [JOB_IDENTITY_HEADER, OTHER_JOB_IDENTITIES_HEADER]
        .map(|name| request.headers().get(name).map_or(&[][..], HeaderValue::as_bytes));
    let text = String::from_utf8_lossy(&values.join(&b',')).into_owned();
    let unknown_ids = check_identities(&service, &text).await?;
    if unknown_ids.is_empty() {
        return Ok(next.run(request).await);
    }
    if let Some(service) = request.extensions_mut().get_mut::<Service>() {
        *service = service.clone().with_unknown_ids(&unknown_ids);
    }
    let is_read = request.method().is_safe();
    let response = next.run(request).await;
    if is_read {
        check_identities(&service, &text).await?;
        if response.status().is_success() {
            check_submit_times(&service, &text).await?;
        }
    }
    Ok(response)
}

/// Returns the ids in `identities` that no job has.
async fn check_identities<'a>(
    service: &Service,
    identities: &'a str,
) -> Result<Vec<&'a str>, ApiError> {
    let mut unknown_ids = Vec::new();
    for expected in BTreeSet::from_iter(identities.split(',').map(str::trim)) {
        let Some(job_id) = expected.split_whitespace().next() else { continue };
        match service.describe_committed_job(job_id).await {
            Ok(job) if format_job_identity(&job) != expected => {
                return Err(create_reissued_id_error(job_id, job.submitted_at));
            }
            Ok(_) => {}
            Err(error) if error.code == ErrorCode::UnknownJob => unknown_ids.push(job_id),
            Err(error) => return Err(error),
        }
    }
    Ok(unknown_ids)
}

/// A deleted job still has events, and only the time of its submit identifies it.
async fn check_submit_times(service: &Service, identities: &str) -> Result<(), ApiError> {
    for identity in BTreeSet::from_iter(identities.split(',').map(str::trim)) {
        let mut fields = identity.split_whitespace();
        if let (Some(job_id), Some(expected)) = (fields.next(), fields.next())
            && let Some(submitted_at) = service.find_submit_time(job_id).await?
            && submitted_at.to_string() != expected
        {
            return Err(create_reissued_id_error(job_id, submitted_at));
        }
    }
    Ok(())
}

fn create_reissued_id_error(job_id: &str, submitted_at: Timestamp) -> ApiError {
    let message = format!(
        "job {job_id} is not the job that this client knows by that id, but one that was submitted \
         at {submitted_at}; a restore loses the jobs after its backup, and issues their ids again"
    );
    ApiError::new(ErrorCode::UnknownJob, message)
}

pub fn list_commit_marks(headers: &HeaderMap) -> impl Iterator<Item = &str> {
    let marks = headers.get(COMMIT_MARK_HEADER).and_then(|value| value.to_str().ok());
    marks.unwrap_or_default().split(',').map(str::trim)
}

/// Refuses a request that shows a rollback. A successful reply gets a mark that covers its content.
pub async fn exchange_commit_marks(
    State(service): State<Service>,
    Extension(cluster_tokens): Extension<Reloading<Vec<String>>>,
    request: Request,
    next: Next,
) -> Result<Response, ErrorResponse> {
    for mark in list_commit_marks(request.headers()) {
        service.check_commit_mark(mark).await?;
    }
    let mut response = next.run(request).await;
    if response.status().is_success()
        && let Some(mark) = service.create_commit_mark(&cluster_tokens.get_current()[0])
        && let Ok(mark) = HeaderValue::try_from(mark)
    {
        response.headers_mut().insert(COMMIT_MARK_HEADER, mark);
    }
    Ok(response)
}

pub async fn add_members(State(service): State<Service>, mut response: Response) -> Response {
    if let Ok(value) = HeaderValue::try_from(service.list_member_addresses().join(",")) {
        response.headers_mut().insert(MEMBERS_HEADER, value);
    }
    response
}
