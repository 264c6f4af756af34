//! Forwarding to the leader, and the response headers.

use std::time::Duration;

use axum::{
    Json,
    body::Body,
    extract::{RawPathParams, Request, State, rejection::RawPathParamsRejection},
    http::{HeaderMap, HeaderValue, StatusCode, header},
    middleware::Next,
    response::{IntoResponse, Response},
};
use shunter_client::{
    ApiError, BODY_STALL_TIMEOUT, COMMIT_MARK_HEADER, ErrorCode, HttpTransport,
    JOB_IDENTITY_HEADER, MAX_JSON_BYTES, MAX_SHORT_BODY_BYTES, MAX_UPLOAD_BYTES, NO_FORWARD_HEADER,
    OTHER_JOB_IDENTITIES_HEADER, REQUEST_ID_HEADER, build_base_url, send_with_timeout,
};
use tokio::time::Instant;
use tower_http::timeout::TimeoutBody;

use super::{access::copy_authorization, deadline::run_handler};
use crate::Service;

/// Marks a follower's request. Its client counts against that follower's connection limit.
pub const FORWARDED_HEADER: &str = "shunter-forwarded";
/// Covers an election, so that a plain HTTP client does not see a failover.
pub const LEADER_TIMEOUT: Duration = Duration::from_secs(2);
/// For a request that does not wait by design. With [`LEADER_TIMEOUT`], it stays below the promised
/// 10 s.
const FORWARD_TIMEOUT: Duration = Duration::from_secs(7);
/// The dashboard fails over to replicas whose addresses it learns after the page has loaded.
const CONTENT_SECURITY_POLICY: &str = "default-src 'self'; connect-src 'self' https:; img-src data:; base-uri 'none'; form-action 'none'; frame-ancestors 'none'";

/// An [`ApiError`] as an HTTP response.
pub struct ErrorResponse(pub ApiError);

impl From<ApiError> for ErrorResponse {
    fn from(error: ApiError) -> Self {
        Self(error)
    }
}

impl IntoResponse for ErrorResponse {
    fn into_response(self) -> Response {
        let status = match self.0.code {
            ErrorCode::BadInput | ErrorCode::BadFile => StatusCode::BAD_REQUEST,
            ErrorCode::TooLarge => StatusCode::PAYLOAD_TOO_LARGE,
            ErrorCode::Unauthorized => {
                return (
                    StatusCode::UNAUTHORIZED,
                    [(header::WWW_AUTHENTICATE, "Bearer")],
                    Json(self.0),
                )
                    .into_response();
            }
            ErrorCode::Forbidden => StatusCode::FORBIDDEN,
            ErrorCode::UnknownJob | ErrorCode::NoSolution | ErrorCode::VersionMismatch => {
                StatusCode::NOT_FOUND
            }
            ErrorCode::Conflict => StatusCode::CONFLICT,
            ErrorCode::NotLeader | ErrorCode::NoQuorum => StatusCode::SERVICE_UNAVAILABLE,
            ErrorCode::OutcomeUnknown => StatusCode::GATEWAY_TIMEOUT,
            ErrorCode::Failed => StatusCode::INTERNAL_SERVER_ERROR,
        };
        (status, Json(self.0)).into_response()
    }
}

/// Lets any replica answer, so that browsers and scripts need no leader discovery. The hint that
/// selects the leader is not trusted: each handler confirms leadership with a quorum.
pub async fn forward_to_leader(
    State((service, transport)): State<(Service, HttpTransport)>,
    request: Request,
    next: Next,
) -> Result<Response, ErrorResponse> {
    let is_short = request.uri().path().starts_with("/v1/jobs/")
        && get_body_bytes(request.headers()).is_some_and(|bytes| bytes <= MAX_SHORT_BODY_BYTES);
    let deadline = is_short.then(|| Instant::now() + LEADER_TIMEOUT + FORWARD_TIMEOUT);
    if request.headers().contains_key(NO_FORWARD_HEADER) {
        return Ok(run_handler(deadline, next.run(request)).await);
    }
    let Some(leader) = service.wait_for_other_leader(LEADER_TIMEOUT).await? else {
        return Ok(run_handler(deadline, next.run(request)).await);
    };
    let (head, body) = request.into_parts();
    let body_bytes = get_body_bytes(&head.headers);
    let is_submit = matches!(head.uri.path(), "/v1/jobs" | "/v1/imports");
    let limit_bytes = if is_submit { MAX_UPLOAD_BYTES } else { MAX_JSON_BYTES };
    if body_bytes.is_some_and(|bytes| bytes > limit_bytes as u64) {
        return Err(ApiError::too_large(limit_bytes).into());
    }
    let leader_url = build_base_url(&leader);
    let path = head.uri.path_and_query().map_or("/", |path| path.as_str());
    let mut forwarded = transport
        .build_request(head.method.clone(), &leader_url, path)
        .header(FORWARDED_HEADER, "1")
        .headers(copy_authorization(&head.headers));
    if !head.method.is_safe() {
        forwarded = forwarded.body(reqwest::Body::wrap_stream(body.into_data_stream()));
    }
    for name in [
        header::CONTENT_TYPE.as_str(),
        REQUEST_ID_HEADER,
        JOB_IDENTITY_HEADER,
        OTHER_JOB_IDENTITIES_HEADER,
        COMMIT_MARK_HEADER,
    ] {
        if let Some(value) = head.headers.get(name) {
            forwarded = forwarded.header(name, value);
        }
    }
    let result = tokio::select! {
        result = send_with_timeout(forwarded, body_bytes, FORWARD_TIMEOUT) => result,
        () = transport.wait_for_leader_loss(&leader_url, service.get_round_trip()) => {
            Err(ApiError::new(ErrorCode::OutcomeUnknown, "it has no quorum or does not respond"))
        }
    };
    let response = result.map_err(|error| {
        let code = if head.method.is_safe() { ErrorCode::NoQuorum } else { error.code };
        ApiError::new(code, format!("lost the leader at {leader_url}, try again: {error}"))
    })?;
    Ok(response.map(Body::new))
}

/// Returns the size of an HTTP/1 request's body, or `None` if it is chunked. The body itself has no
/// size hint after [`limit_body_stall`].
pub fn get_body_bytes(headers: &HeaderMap) -> Option<u64> {
    if headers.contains_key(header::TRANSFER_ENCODING) {
        return None;
    }
    headers.get(header::CONTENT_LENGTH).map_or(Some(0), |value| value.to_str().ok()?.parse().ok())
}

/// The extractors of the handlers would refuse an id that is not UTF-8 with a plain text.
pub async fn check_path_text(
    parameters: Result<RawPathParams, RawPathParamsRejection>,
    request: Request,
    next: Next,
) -> Result<Response, ErrorResponse> {
    match parameters {
        Err(RawPathParamsRejection::InvalidUtf8InPathParam(error)) => {
            Err(ApiError::bad_input(error).into())
        }
        _ => Ok(next.run(request).await),
    }
}

/// Ends a request whose body stalls, so that it releases its connection and its upload permit.
pub async fn limit_body_stall(request: Request) -> Request {
    request.map(|body| Body::new(TimeoutBody::new(BODY_STALL_TIMEOUT, body)))
}

pub async fn add_security_headers(mut response: Response) -> Response {
    for (name, value) in [
        (header::CACHE_CONTROL, "no-store"),
        (header::CONTENT_SECURITY_POLICY, CONTENT_SECURITY_POLICY),
        (header::X_CONTENT_TYPE_OPTIONS, "nosniff"),
    ] {
        response.headers_mut().insert(name, HeaderValue::from_static(value));
    }
    response
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn only_a_chunked_body_has_an_unknown_size() {
        let create_headers =
            |name, value| HeaderMap::from_iter([(name, HeaderValue::from_static(value))]);
        assert_eq!(get_body_bytes(&HeaderMap::new()), Some(0));
        assert_eq!(get_body_bytes(&create_headers(header::CONTENT_LENGTH, "12")), Some(12));
        assert_eq!(get_body_bytes(&create_headers(header::TRANSFER_ENCODING, "chunked")), None);
    }
}
