//! The handlers for the cluster and for one replica. Their comments are the OpenAPI descriptions.

use axum::{
    Extension, Json,
    extract::{Path, State},
    http::{StatusCode, header},
    response::{Html, IntoResponse, Response},
};
use serde::Deserialize;
use shunter_client::{ApiError, ClusterStatus, NewReplica, Usage, UsageQuery};
use utoipa::IntoParams;

use super::{
    ErrorResponse, JsonResult,
    upload::{JsonBody, QueryString, RequestId},
};
use crate::Service;

const OPEN_METRICS_TYPE: &str = "application/openmetrics-text; version=1.0.0; charset=utf-8";

type EmptyResult = Result<StatusCode, ErrorResponse>;

#[derive(Deserialize, IntoParams)]
#[into_params(parameter_in = Query)]
pub struct DashboardQuery {
    /// The job to show. Default: the running one, else the latest.
    job_id: Option<String>,
    /// The page of the job list, from 1.
    page: Option<usize>,
}

#[derive(Deserialize, IntoParams)]
#[into_params(parameter_in = Query)]
pub struct ClusterQuery {
    /// Ask each replica for its health now, instead of using its last heartbeat.
    poll_replicas: Option<bool>,
}

/// Get the replicas, the workers by machine and the queue.
#[utoipa::path(get, path = "/v1/cluster", params(ClusterQuery),
    responses((status = OK, body = ClusterStatus)))]
pub async fn get_cluster(
    Extension(service): Extension<Service>,
    QueryString(query): QueryString<ClusterQuery>,
) -> JsonResult<ClusterStatus> {
    Ok(Json(match query.poll_replicas {
        Some(true) => service.poll_cluster().await?,
        _ => service.get_cluster().await?,
    }))
}

/// Get the core-hours of each user, and of the largest jobs.
#[utoipa::path(get, path = "/v1/usage", params(UsageQuery), responses((status = OK, body = Usage)))]
pub async fn get_usage(
    Extension(service): Extension<Service>,
    QueryString(query): QueryString<UsageQuery>,
) -> JsonResult<Usage> {
    Ok(Json(service.get_usage(query).await?))
}

/// Add a running coordinator as a voter. The reply comes when it has caught up.
#[utoipa::path(post, path = "/v1/replicas", params(RequestId), request_body = NewReplica,
    responses((status = NO_CONTENT)))]
pub async fn add_replica(
    Extension(service): Extension<Service>,
    RequestId(request_id): RequestId,
    JsonBody(replica): JsonBody<NewReplica>,
) -> EmptyResult {
    service.add_replica(replica, request_id.as_deref()).await?;
    Ok(StatusCode::NO_CONTENT)
}

/// Remove a replica from the membership.
#[utoipa::path(delete, path = "/v1/replicas/{id}", params(RequestId),
    responses((status = NO_CONTENT)))]
pub async fn remove_replica(
    Extension(service): Extension<Service>,
    RequestId(request_id): RequestId,
    Path(id): Path<String>,
) -> EmptyResult {
    let describe = |_| ApiError::bad_input(format!("replica id {id:?} is not an integer"));
    service.remove_replica(id.parse().map_err(describe)?, request_id.as_deref()).await?;
    Ok(StatusCode::NO_CONTENT)
}

/// Get the content of the dashboard as an HTML fragment.
#[utoipa::path(get, path = "/v1/dashboard", params(DashboardQuery),
    responses((status = OK, body = String, content_type = "text/html")))]
pub async fn get_dashboard(
    Extension(service): Extension<Service>,
    QueryString(query): QueryString<DashboardQuery>,
) -> Result<Html<String>, ErrorResponse> {
    Ok(Html(crate::pages::render_dashboard(&service, query.job_id, query.page.unwrap_or(1)).await?))
}

/// Succeed only if this replica is the leader and a quorum confirms it. Never forwarded.
#[utoipa::path(get, path = "/v1/leader", responses((status = NO_CONTENT)))]
pub async fn confirm_leader(Extension(service): Extension<Service>) -> EmptyResult {
    service.confirm_leader().await?;
    Ok(StatusCode::NO_CONTENT)
}

/// Start a new cluster of the replicas in this coordinator's `cluster.toml`. Never forwarded.
#[utoipa::path(post, path = "/v1/bootstrap", responses((status = NO_CONTENT)))]
pub async fn bootstrap_cluster(Extension(service): Extension<Service>) -> EmptyResult {
    service.bootstrap_cluster().await?;
    Ok(StatusCode::NO_CONTENT)
}

/// Get this replica's metrics in the OpenMetrics text format. Never forwarded.
#[utoipa::path(get, path = "/metrics",
    responses((status = OK, body = String, content_type = "application/openmetrics-text")))]
pub async fn get_metrics(
    Extension(service): Extension<Service>,
) -> Result<Response, ErrorResponse> {
    Ok(([(header::CONTENT_TYPE, OPEN_METRICS_TYPE)], service.encode_metrics()?).into_response())
}

/// Succeed if the process responds.
#[utoipa::path(get, path = "/healthz", security(()), responses((status = OK, body = String)))]
pub async fn check_liveness() -> &'static str {
    "ok\n"
}

/// Succeed if this replica can write, and is a voter under a leader that a quorum confirms.
#[utoipa::path(get, path = "/readyz", security(()),
    responses((status = OK, body = String), (status = SERVICE_UNAVAILABLE, body = String)))]
pub async fn check_readiness(State(service): State<Service>) -> (StatusCode, &'static str) {
    if service.is_ready().await {
        (StatusCode::OK, "ok\n")
    } else {
        (StatusCode::SERVICE_UNAVAILABLE, "not ready\n")
    }
}
