//! How long a request may go without progress.
//!
//! The probes of the leader use other connections, so only these timeouts end a request whose own
//! connection has become silent.

use std::{sync::Arc, time::Duration};

use bytes::Bytes;
use futures::{TryStreamExt, stream};
use http_body_util::BodyDataStream;
use reqwest::{Body, Method, RequestBuilder, Url};
use tokio::{sync::Notify, time::timeout};
use tower_http::timeout::TimeoutBody;

use crate::{ApiError, ErrorCode, failover::convert_transport_error};

/// The longest pause inside the body of a request or a response.
pub const BODY_STALL_TIMEOUT: Duration = Duration::from_secs(30);
/// The longest wait of a long poll, and its default.
pub const MAX_POLL_TIMEOUT: Duration = Duration::from_secs(60);
/// Covers the parsing and replication of the largest model, the encoding of an audit export, and
/// the 120 s in which a new replica has to catch up.
const LONG_OPERATION_TIME: Duration = Duration::from_secs(300);
/// A request with a larger body gets `LONG_OPERATION_TIME`.
pub const MAX_SHORT_BODY_BYTES: u64 = 1 << 20;
/// Progress is counted in chunks of this size.
const CHUNK_BYTES: usize = 64 << 10;

/// Sends `request`, whose body has at most `body_bytes` if that is known. Fails if the server takes
/// `base_timeout` longer than its operation can, counted from the last chunk that it accepted.
pub async fn send_with_timeout(
    request: RequestBuilder,
    body_bytes: Option<u64>,
    base_timeout: Duration,
) -> Result<http::Response<TimeoutBody<Body>>, ApiError> {
    let (client, request) = request.build_split();
    let mut request = request.map_err(convert_transport_error)?;
    let is_large = body_bytes.is_none_or(|bytes| bytes > MAX_SHORT_BODY_BYTES);
    let limit = base_timeout + get_operation_time(request.method(), request.url(), is_large);
    let progress = Arc::new(Notify::new());
    if let Some(body) = request.body_mut().take_if(|_| is_large) {
        let progress = progress.clone();
        *request.body_mut() = Some(report_progress(body, move || progress.notify_one()));
    }
    let stall = async { while timeout(limit, progress.notified()).await.is_ok() {} };
    let response = tokio::select! {
        result = client.execute(request) => result.map_err(convert_transport_error)?,
        () = stall => {
            return Err(ApiError::new(ErrorCode::OutcomeUnknown, format!("no reply in {limit:?}")));
        }
    };
    Ok(http::Response::from(response).map(|body| TimeoutBody::new(BODY_STALL_TIMEOUT, body)))
}

/// Returns how long a healthy leader may wait or work before it replies.
fn get_operation_time(method: &Method, url: &Url, has_large_body: bool) -> Duration {
    let find_parameter =
        |name| url.query_pairs().find_map(|(key, value)| (key == name).then_some(value));
    // The preparation of a model does not depend on the size of its file alone.
    let is_submit = method == Method::POST && url.path() == "/v1/jobs";
    if has_large_body
        || is_submit
        || ["/audit", "/comparison", "/duals", "/pool"].iter().any(|end| url.path().ends_with(end))
        || url.path().starts_with("/v1/replicas")
        || url.path() == "/v1/bootstrap"
    {
        LONG_OPERATION_TIME
    } else if find_parameter("revision").is_some() {
        find_parameter("timeout")
            .and_then(|seconds| Duration::try_from_secs_f64(seconds.parse().ok()?).ok())
            .map_or(MAX_POLL_TIMEOUT, |requested| requested.min(MAX_POLL_TIMEOUT))
    } else {
        Duration::ZERO
    }
}

/// Calls `on_progress` whenever the connection takes another chunk of `body`.
pub(crate) fn report_progress(body: Body, on_progress: impl Fn() + Send + 'static) -> Body {
    let split_frame = |mut frame: Bytes| {
        stream::iter(std::iter::from_fn(move || {
            let length = frame.len().min(CHUNK_BYTES);
            (length > 0).then(|| Ok::<_, reqwest::Error>(frame.split_to(length)))
        }))
    };
    let chunks = BodyDataStream::new(body).map_ok(split_frame).try_flatten();
    Body::wrap_stream(chunks.inspect_ok(move |_| on_progress()))
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn small_submit_is_a_long_operation() {
        let url = Url::parse("https://localhost/v1/jobs").unwrap();
        assert_eq!(get_operation_time(&Method::POST, &url, false), LONG_OPERATION_TIME);
        assert_eq!(get_operation_time(&Method::GET, &url, false), Duration::ZERO);
    }
}
