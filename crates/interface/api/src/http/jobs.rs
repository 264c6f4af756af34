//! The handlers under `/v1/jobs`. Their comments are the OpenAPI descriptions.

use std::{num::NonZeroUsize, time::Duration};

use axum::{
    Extension, Json,
    body::Body,
    extract::{Path, Request},
    http::{StatusCode, header},
    response::{IntoResponse, Response},
};
use serde::Deserialize;
use shunter_client::{
    ApiError, DEFAULT_DUALS_SECONDS, JobComparison, JobConflict, JobDuals, JobEvents, JobHistory,
    JobList, JobLog, JobPool, JobSolution, JobStatus, JobUpdate, JobViolations, MAX_POLL_TIMEOUT,
};
use utoipa::IntoParams;

use super::{
    ErrorResponse, JsonResult,
    upload::{QueryString, RequestId, SubmitForm, receive_submission, receive_update},
};
use crate::{Service, service::JobPart, sized_buffer::SizedJson};

type SizedResult<T> = Result<SizedJson<T>, ErrorResponse>;

const MAX_POLL_TIMEOUT_SECONDS: f64 = MAX_POLL_TIMEOUT.as_secs_f64();

const DEFAULT_PAGE_SIZE: usize = 50;
const DEFAULT_CHANGE_LIMIT: usize = 100;

#[derive(Deserialize, IntoParams)]
#[into_params(parameter_in = Query)]
pub struct DualsQuery {
    /// Relax the integer variables, instead of fixing them at the best solution.
    #[serde(default)]
    relaxation: bool,
    /// In seconds: at most 240. Default: 20.
    time_limit: Option<f64>,
}

#[derive(Deserialize, IntoParams)]
#[into_params(parameter_in = Query)]
pub struct PageQuery {
    /// From 1.
    #[param(value_type = Option<usize>)]
    page: Option<NonZeroUsize>,
    /// Default: 50.
    #[param(value_type = Option<usize>)]
    page_size: Option<NonZeroUsize>,
}

#[derive(Deserialize, IntoParams)]
#[into_params(parameter_in = Query)]
pub struct ComparisonQuery {
    /// Up to 100 job ids, separated by commas.
    jobs: String,
    /// The changed variables to list for each job. Default: 100.
    limit: Option<usize>,
}

#[derive(Deserialize, IntoParams)]
#[into_params(parameter_in = Query)]
pub struct PollQuery {
    /// Wait while the job has this `revision`.
    revision: Option<String>,
    /// The longest wait in seconds: at most 60, which is the default.
    timeout: Option<f64>,
}

impl PollQuery {
    /// Returns the revision and the timeout.
    pub fn validate_poll(&self) -> Result<(&str, Duration), ApiError> {
        let seconds = self.timeout.unwrap_or(MAX_POLL_TIMEOUT_SECONDS);
        if !(0.0..=MAX_POLL_TIMEOUT_SECONDS).contains(&seconds) {
            let message = format!("timeout is {seconds}; expected 0 to {MAX_POLL_TIMEOUT_SECONDS}");
            return Err(ApiError::bad_input(message));
        }
        Ok((self.revision.as_deref().unwrap_or_default(), Duration::from_secs_f64(seconds)))
    }
}

/// Create a job. The reply comes when the job is durable.
#[utoipa::path(post, path = "/v1/jobs", params(RequestId),
    request_body(content = SubmitForm, content_type = "multipart/form-data"),
    responses((status = OK, body = JobStatus)))]
pub async fn submit_job(
    Extension(service): Extension<Service>,
    RequestId(request_id): RequestId,
    request: Request,
) -> JsonResult<JobStatus> {
    let memory = service.get_reservation();
    let submission = receive_submission(request, &memory).await;
    if let Some(job_id) = submission.as_ref().ok().and_then(|item| item.options.start_job.as_ref())
    {
        _ = memory.add_demand(service.estimate_job_demand(job_id, JobPart::Names).await).await;
    }
    if let Err(refusal) = memory.check_room_for_job().and_then(|()| memory.check_limit()) {
        service.refuse_unread_request(request_id.as_deref(), refusal).await?;
    }
    let result = service.submit_job(submission?, request_id.as_deref()).await;
    // The service names the option `request_id`, which it generates if the request has none.
    Ok(Json(result.map_err(|error| match &request_id {
        Some(request_id) => error.with_request_id(request_id),
        None => error,
    })?))
}

/// List all jobs, oldest first. Pages have the active jobs in their order, then the others, latest first.
#[utoipa::path(get, path = "/v1/jobs", params(PageQuery), responses((status = OK, body = JobList)))]
pub async fn list_jobs(
    Extension(service): Extension<Service>,
    QueryString(query): QueryString<PageQuery>,
) -> Result<Response, ErrorResponse> {
    if query.page.or(query.page_size).is_none() {
        let body = Body::from_stream(service.stream_job_list().await?);
        return Ok(([(header::CONTENT_TYPE, "application/json")], body).into_response());
    }
    let size = query.page_size.map_or(DEFAULT_PAGE_SIZE, usize::from);
    let (jobs, page) = service.list_job_page(query.page.map_or(1, usize::from), size).await?;
    Ok(SizedJson(JobList { jobs, page: Some(page) }).into_response())
}

/// Get who submitted, changed, cancelled, replaced or deleted a job, and when.
#[utoipa::path(get, path = "/v1/jobs/{job_id}/events", responses((status = OK, body = JobEvents)))]
pub async fn get_events(
    Extension(service): Extension<Service>,
    Path(job_id): Path<String>,
) -> JsonResult<JobEvents> {
    Ok(Json(service.get_events(&job_id).await?))
}

/// Get the solver's log: presolve, the root, cuts, and the source of each solution.
#[utoipa::path(get, path = "/v1/jobs/{job_id}/log", responses((status = OK, body = JobLog)))]
pub async fn get_log(
    Extension(service): Extension<Service>,
    Path(job_id): Path<String>,
) -> JsonResult<JobLog> {
    Ok(Json(service.get_log(&job_id).await?))
}

/// Compare the objectives, bounds and solutions of other jobs with those of this one.
#[utoipa::path(get, path = "/v1/jobs/{job_id}/comparison", params(ComparisonQuery),
    responses((status = OK, body = JobComparison)))]
pub async fn compare_jobs(
    Extension(service): Extension<Service>,
    Path(job_id): Path<String>,
    QueryString(query): QueryString<ComparisonQuery>,
) -> SizedResult<JobComparison> {
    let (job_ids, limit) =
        (Vec::from_iter(query.jobs.split(',')), query.limit.unwrap_or(DEFAULT_CHANGE_LIMIT));
    Ok(SizedJson(service.compare_jobs(&job_id, &job_ids, limit).await?))
}

/// Get the status of a job, or wait for it to change.
#[utoipa::path(get, path = "/v1/jobs/{job_id}", params(PollQuery),
    responses((status = OK, body = JobStatus)))]
pub async fn get_job(
    Extension(service): Extension<Service>,
    Path(job_id): Path<String>,
    QueryString(query): QueryString<PollQuery>,
) -> JsonResult<JobStatus> {
    let (revision, timeout) = query.validate_poll()?;
    Ok(Json(service.poll_job(&job_id, revision, timeout).await?))
}

/// Receives the body of an update or a resume, and reserves the memory of that change.
async fn admit_update(
    service: &Service,
    job_id: &str,
    request_id: Option<&str>,
    request: Request,
    is_resume: bool,
) -> Result<JobUpdate, ApiError> {
    let memory = service.get_reservation();
    let update = receive_update(request, &memory).await;
    let has_start =
        update.as_ref().is_ok_and(|item| item.start.is_some() || item.start_base64.is_some());
    let part = if has_start { JobPart::Names } else { JobPart::Status };
    let mut demand = service.estimate_job_demand(job_id, part).await;
    if is_resume {
        let successor = service.estimate_job_demand(job_id, JobPart::Successor).await;
        demand.required_bytes = demand.required_bytes.max(successor.required_bytes);
        demand.peak_bytes = demand.peak_bytes.max(successor.peak_bytes);
    }
    if let Err(refusal) = memory.add_last_demand(demand).await {
        service.refuse_unread_request(request_id, refusal).await?;
    }
    update
}

/// Change the gap or the limits of a queued or running job, or add a solution.
#[utoipa::path(patch, path = "/v1/jobs/{job_id}", params(RequestId), request_body = JobUpdate,
    responses((status = OK, body = JobStatus)))]
pub async fn update_job(
    Extension(service): Extension<Service>,
    RequestId(request_id): RequestId,
    Path(job_id): Path<String>,
    request: Request,
) -> JsonResult<JobStatus> {
    let request_id = request_id.as_deref();
    let update = admit_update(&service, &job_id, request_id, request, false).await?;
    Ok(Json(service.update_job(&job_id, update, request_id).await?))
}

/// Remove a job that is not queued or running, with its solution.
#[utoipa::path(delete, path = "/v1/jobs/{job_id}", params(RequestId),
    responses((status = NO_CONTENT)))]
pub async fn delete_job(
    Extension(service): Extension<Service>,
    RequestId(request_id): RequestId,
    Path(job_id): Path<String>,
) -> Result<StatusCode, ErrorResponse> {
    service.delete_job(&job_id, request_id.as_deref()).await?;
    Ok(StatusCode::NO_CONTENT)
}

/// Stop a job. It keeps its solution and stays resumable.
#[utoipa::path(post, path = "/v1/jobs/{job_id}/cancel", params(RequestId),
    responses((status = OK, body = JobStatus)))]
pub async fn cancel_job(
    Extension(service): Extension<Service>,
    RequestId(request_id): RequestId,
    Path(job_id): Path<String>,
) -> JsonResult<JobStatus> {
    Ok(Json(service.cancel_job(&job_id, request_id.as_deref()).await?))
}

/// Continue a stopped job. A limit that has expired and is not replaced is removed.
#[utoipa::path(post, path = "/v1/jobs/{job_id}/resume", params(RequestId), request_body = JobUpdate,
    responses((status = OK, body = JobStatus)))]
pub async fn resume_job(
    Extension(service): Extension<Service>,
    RequestId(request_id): RequestId,
    Path(job_id): Path<String>,
    request: Request,
) -> JsonResult<JobStatus> {
    let request_id = request_id.as_deref();
    let update = admit_update(&service, &job_id, request_id, request, true).await?;
    Ok(Json(service.resume_job(&job_id, update, request_id).await?))
}

/// Get the best solution so far, with the status at the same instant.
#[utoipa::path(get, path = "/v1/jobs/{job_id}/solution", responses((status = OK, body = JobSolution)))]
pub async fn get_solution(
    Extension(service): Extension<Service>,
    Path(job_id): Path<String>,
) -> SizedResult<JobSolution> {
    Ok(SizedJson(service.get_solution(&job_id).await?))
}

/// Get the best solution so far as a MIPLIB solution file.
#[utoipa::path(get, path = "/v1/jobs/{job_id}/solution.sol", responses((status = OK, body = String)))]
pub async fn get_solution_file(
    Extension(service): Extension<Service>,
    Path(job_id): Path<String>,
) -> Result<String, ErrorResponse> {
    Ok(service.get_solution(&job_id).await?.text)
}

/// Get all rows of the conflict of an infeasible job.
#[utoipa::path(get, path = "/v1/jobs/{job_id}/conflict", responses((status = OK, body = JobConflict)))]
pub async fn get_conflict(
    Extension(service): Extension<Service>,
    Path(job_id): Path<String>,
) -> SizedResult<JobConflict> {
    Ok(SizedJson(service.get_conflict(&job_id).await?))
}

/// Compute the duals and the reduced costs of the fixed model or of the relaxation.
#[utoipa::path(get, path = "/v1/jobs/{job_id}/duals", params(DualsQuery), responses((status = OK, body = JobDuals)))]
pub async fn get_duals(
    Extension(service): Extension<Service>,
    Path(job_id): Path<String>,
    QueryString(query): QueryString<DualsQuery>,
) -> SizedResult<JobDuals> {
    let seconds = query.time_limit.unwrap_or(DEFAULT_DUALS_SECONDS);
    Ok(SizedJson(service.get_duals(&job_id, query.relaxation, seconds).await?))
}

/// Get the different solutions of a job that has the option `pool_size`.
#[utoipa::path(get, path = "/v1/jobs/{job_id}/pool", responses((status = OK, body = JobPool)))]
pub async fn get_pool(
    Extension(service): Extension<Service>,
    Path(job_id): Path<String>,
) -> SizedResult<JobPool> {
    Ok(SizedJson(service.get_pool(&job_id).await?))
}

/// Get all relaxed rows that the best solution so far violates.
#[utoipa::path(get, path = "/v1/jobs/{job_id}/violations", responses((status = OK, body = JobViolations)))]
pub async fn get_violations(
    Extension(service): Extension<Service>,
    Path(job_id): Path<String>,
) -> SizedResult<JobViolations> {
    Ok(SizedJson(service.get_violations(&job_id).await?))
}

/// Get the objective, the bound and the utilization over time.
#[utoipa::path(get, path = "/v1/jobs/{job_id}/history", responses((status = OK, body = JobHistory)))]
pub async fn get_history(
    Extension(service): Extension<Service>,
    Path(job_id): Path<String>,
) -> JsonResult<JobHistory> {
    Ok(Json(service.get_history(&job_id).await?.1))
}

/// Download a self-contained HTML record of the job.
#[utoipa::path(get, path = "/v1/jobs/{job_id}/report",
    responses((status = OK, body = String, content_type = "text/html")))]
pub async fn get_report(
    Extension(service): Extension<Service>,
    Path(job_id): Path<String>,
) -> Result<Response, ErrorResponse> {
    let html = crate::pages::render_report(&service, &job_id).await?;
    Ok(([(header::CONTENT_DISPOSITION, "attachment")], axum::response::Html(html)).into_response())
}

/// Export the committed refinements of a job that has the `audit` option, in JSON Lines.
#[utoipa::path(get, path = "/v1/jobs/{job_id}/audit",
    responses((status = OK, body = String, content_type = "application/jsonl")))]
pub async fn get_audit(
    Extension(service): Extension<Service>,
    Path(job_id): Path<String>,
) -> Result<Response, ErrorResponse> {
    let export = Body::from_stream(service.export_audit(&job_id).await?);
    Ok(([(header::CONTENT_TYPE, "application/jsonl")], export).into_response())
}

/// Export a job with its model, solutions, bound, root state and open tree.
#[utoipa::path(get, path = "/v1/jobs/{job_id}/export",
    responses((status = OK, body = String, content_type = "application/octet-stream")))]
pub async fn export_job(
    Extension(service): Extension<Service>,
    Path(job_id): Path<String>,
) -> Result<Response, ErrorResponse> {
    let file = Body::from_stream(service.export_job(&job_id).await?);
    Ok(([(header::CONTENT_TYPE, "application/octet-stream")], file).into_response())
}

/// Create a job that continues an exported one. The reply comes when the job is durable.
#[utoipa::path(post, path = "/v1/imports", params(RequestId),
    request_body(content = String, content_type = "application/octet-stream"),
    responses((status = OK, body = JobStatus)))]
pub async fn import_job(
    Extension(service): Extension<Service>,
    RequestId(request_id): RequestId,
    request: Request,
) -> JsonResult<JobStatus> {
    let memory = service.get_reservation();
    let file =
        super::upload::receive_body(request, shunter_client::MAX_UPLOAD_BYTES, &memory).await?;
    memory.check_room_for_job()?;
    Ok(Json(service.import_job(file, request_id.as_deref()).await?))
}
