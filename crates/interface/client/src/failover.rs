//! Leader discovery and retries.
//!
//! Uploads and long polls have long timeouts, so the client also probes the leader while a request
//! is in flight.

use std::{
    collections::BTreeMap,
    error::Error,
    io,
    path::PathBuf,
    pin::pin,
    sync::{
        Arc,
        atomic::{AtomicBool, Ordering::Relaxed},
    },
    time::Duration,
};

use bytes::Bytes;
use futures::{StreamExt, stream::FuturesUnordered};
use http_body_util::BodyExt;
use parking_lot::Mutex;
use reqwest::{Body, Method, RequestBuilder, header::HeaderMap};
use shunter_transport::{ClusterConfig, Credentials, Member, Reloading, run_blocking};
use tokio::time::{Instant, sleep, timeout};

use crate::{
    ApiError, COMMIT_MARK_HEADER, ErrorCode, MEMBERS_HEADER, NO_FORWARD_HEADER, USER_TOKEN_PREFIX,
    commit_marks::MarkStore,
    deadline::Deadline,
    format_error_chain, send_with_timeout,
    timeouts::{MAX_SHORT_BODY_BYTES, report_progress},
};

/// Time without a confirmed leader after which a call fails. Users are promised 10 s.
const QUORUM_TIMEOUT: Duration = Duration::from_secs(8);
/// Only ends a request to a leader that still answers its probes, so it allows for a busy one.
const REQUEST_TIMEOUT: Duration = Duration::from_secs(30);
const PROBE_TIMEOUT: Duration = Duration::from_secs(3);
/// Below the connect timeout, so that a slow handshake does not count as a refusal.
const SILENT_PROBE_DELAY: Duration = Duration::from_millis(2500);
const PROBE_RETRY_INTERVAL: Duration = Duration::from_millis(100);
/// Interval of the probes that accompany a slow request.
const LIVENESS_INTERVAL: Duration = Duration::from_millis(750);
/// Time without a leader after which a search adds the latest members, and reads `cluster.toml` again.
const RELOAD_DELAY: Duration = Duration::from_secs(1);
/// Later attempts do not extend the deadline, so that every call ends.
const MAX_EXTENDING_ATTEMPT_COUNT: usize = 5;
/// A search for the leader that the deadline ends sooner says nothing about the quorum.
const MIN_SEARCH_DURATION: Duration = Duration::from_secs(1);

/// Sends requests to single replicas, over TLS and with the token.
#[derive(Clone)]
pub struct HttpTransport(Reloading<HttpClients>);

struct HttpClients {
    http: reqwest::Client,
    /// Leaves the open connections of `http` to the probes, since an upload delays each round trip.
    upload_http: reqwest::Client,
    token: String,
}

impl HttpClients {
    fn new(credentials: &Credentials) -> Result<Self, ApiError> {
        let token = credentials.read_api_token()?;
        let create_client = || {
            reqwest::Client::builder()
                .tls_backend_preconfigured(credentials.create_api_client_config()?)
                .no_proxy()
                .redirect(reqwest::redirect::Policy::none())
                .connect_timeout(PROBE_TIMEOUT)
                .build()
                .map_err(|error| ApiError::failed(format_error_chain(&error)))
        };
        Ok(Self { http: create_client()?, upload_http: create_client()?, token })
    }
}

impl HttpTransport {
    pub fn new(credentials: &Credentials) -> Result<Self, ApiError> {
        Reloading::new(credentials, HttpClients::new).map(Self)
    }

    /// Moves a request with a large body to its own connection, and reports its progress.
    fn watch_upload(
        &self,
        request: RequestBuilder,
        on_progress: impl Fn() + Send + 'static,
    ) -> Result<RequestBuilder, ApiError> {
        let (mut client, request) = request.build_split();
        let mut request = request.map_err(convert_transport_error)?;
        let is_large = |body: &mut Body| {
            body.as_bytes().is_none_or(|bytes| bytes.len() as u64 > MAX_SHORT_BODY_BYTES)
        };
        if let Some(body) = request.body_mut().take_if(is_large) {
            *request.body_mut() = Some(report_progress(body, on_progress));
            client = self.0.get_current().upload_http.clone();
        }
        Ok(RequestBuilder::from_parts(client, request))
    }

    /// Starts a request that the replica at `base_url` must answer itself.
    pub fn build_request(&self, method: Method, base_url: &str, path: &str) -> RequestBuilder {
        let clients = self.0.get_current();
        (clients.http)
            .request(method, format!("{base_url}{path}"))
            .bearer_auth(&clients.token)
            .header(NO_FORWARD_HEADER, "1")
    }

    fn get_token(&self) -> String {
        self.0.get_current().token.clone()
    }

    fn build_probe(&self, base_url: &str) -> RequestBuilder {
        self.build_request(Method::GET, base_url, "/v1/leader").timeout(PROBE_TIMEOUT)
    }

    /// Succeeds if the replica at `base_url` is the leader and a quorum confirms it.
    pub async fn probe_leader(&self, base_url: &str) -> Result<(), ApiError> {
        send_request(self.build_probe(base_url)).await.map(drop)
    }

    /// Returns when the replica at `base_url` fails a probe. The connection and the request of a
    /// probe take three times `round_trip`, besides the leader's read.
    pub async fn wait_for_leader_loss(&self, base_url: &str, round_trip: Duration) {
        loop {
            sleep(LIVENESS_INTERVAL).await;
            let probe = self.build_request(Method::GET, base_url, "/v1/leader");
            if send_request(probe.timeout(PROBE_TIMEOUT + 3 * round_trip)).await.is_err() {
                return;
            }
        }
    }
}

pub fn build_base_url(member: &Member) -> String {
    format!("https://{}", member.address)
}

/// Classifies a transport failure by whether the server may have received the request.
pub(crate) fn convert_transport_error(error: reqwest::Error) -> ApiError {
    if is_certificate_error(&error) {
        let cause = format_error_chain(&error.without_url());
        let remedy =
            "use the cluster.toml and credentials/ that the coordinators were started with";
        return ApiError::bad_input(format!("{cause}; {remedy}"));
    }
    let code = match () {
        () if error.is_builder() => ErrorCode::BadInput,
        () if error.is_connect() => ErrorCode::NoQuorum,
        () => ErrorCode::OutcomeUnknown,
    };
    ApiError::new(code, format_error_chain(&error.without_url()))
}

fn is_certificate_error(error: &(dyn Error + 'static)) -> bool {
    // `io::Error::source` skips the error that it wraps.
    let wrapped = error.downcast_ref::<io::Error>().and_then(io::Error::get_ref);
    matches!(error.downcast_ref(), Some(rustls::Error::InvalidCertificate(_)))
        || wrapped.map(|error| error as _).or(error.source()).is_some_and(is_certificate_error)
}

/// Sends `request` once, and returns the body of a successful response.
pub(crate) async fn send_request(request: RequestBuilder) -> Result<Bytes, ApiError> {
    send_and_report_headers(request, |_| ()).await
}

async fn send_and_report_headers(
    request: RequestBuilder,
    on_headers: impl FnOnce(&HeaderMap),
) -> Result<Bytes, ApiError> {
    // A streamed body cannot be cloned, and has an unknown size.
    let body_bytes = (request.try_clone().and_then(|request| request.build().ok()))
        .map(|request| request.body().and_then(Body::as_bytes).map_or(0, <[u8]>::len) as u64);
    let response = send_with_timeout(request, body_bytes, REQUEST_TIMEOUT).await?;
    on_headers(response.headers());
    let status = response.status();
    let body = (response.into_body().collect().await)
        .map_err(|error| {
            let message = format!("the reply is incomplete: {}", format_error_chain(&*error));
            ApiError::new(ErrorCode::OutcomeUnknown, message)
        })?
        .to_bytes();
    if status.is_success() {
        return Ok(body);
    }
    Err(serde_json::from_slice(&body).unwrap_or_else(|_| {
        ApiError::failed(format!("HTTP status {status}: {}", String::from_utf8_lossy(&body)))
    }))
}

/// Routes requests to the current leader of a cluster.
pub(crate) struct LeaderRouter {
    pub transport: HttpTransport,
    /// The configured replicas, and those that a response or `cluster_file` has named since.
    base_urls: Mutex<Vec<String>>,
    /// From the latest response. Only a fallback, since `cluster_file` may prescribe other routes.
    member_urls: Mutex<Vec<String>>,
    cluster_file: PathBuf,
    last_leader_url: Mutex<Option<String>>,
    marks: Arc<MarkStore>,
}

impl LeaderRouter {
    pub fn new(transport: HttpTransport, config: &ClusterConfig) -> Self {
        Self {
            transport,
            base_urls: Mutex::new(config.replicas.iter().map(build_base_url).collect()),
            member_urls: Mutex::default(),
            cluster_file: config.get_path().to_owned(),
            last_leader_url: Mutex::new(None),
            marks: Arc::new(MarkStore::new(config.cluster_id)),
        }
    }

    fn add_base_url(&self, url: String) {
        let mut base_urls = self.base_urls.lock();
        if !base_urls.contains(&url) {
            base_urls.push(url);
        }
    }

    /// A file that has become unreadable adds no replica.
    async fn reload_replicas(&self) {
        let member_urls = self.member_urls.lock().clone();
        member_urls.into_iter().for_each(|url| self.add_base_url(url));
        let path = self.cluster_file.clone();
        if let Ok(config) = run_blocking(move || ClusterConfig::load(&path)).await {
            config.replicas.iter().for_each(|member| self.add_base_url(build_base_url(member)));
        }
    }

    /// Sends a request until a leader answers it. The request must be safe to repeat.
    pub async fn deliver_request(
        &self,
        method: Method,
        path: &str,
        complete_request: impl Fn(RequestBuilder) -> RequestBuilder,
    ) -> Result<Bytes, ApiError> {
        let is_write = method != Method::GET;
        let deadline = Deadline::new(QUORUM_TIMEOUT);
        let mut has_unknown_attempt = false;
        // A write goes only to a leader that was just confirmed. Sent to a paused or cut-off one,
        // it would turn a certain `no_quorum` into `outcome_unknown`.
        let mut known_url = self.last_leader_url.lock().take().filter(|_| !is_write);
        let (mut attempt_count, mut first_error) = (0, None::<ApiError>);
        let mut failure = "quorum was lost after the change was proposed".to_owned();
        let error = loop {
            let has_used_attempts = attempt_count > MAX_EXTENDING_ATTEMPT_COUNT
                && deadline.read_remaining_time() < MIN_SEARCH_DURATION;
            let leader_url = match known_url.take() {
                Some(url) => url,
                None => match self.find_leader(&deadline).await {
                    Ok(url) => url,
                    Err(error) => match first_error {
                        Some(cause) if has_used_attempts && error.is_transient() => {
                            failure = format!(
                                "a leader with a quorum did not complete the request in {attempt_count} attempts ({cause})"
                            );
                            break ApiError::new(ErrorCode::NoQuorum, &failure);
                        }
                        _ => break error,
                    },
                },
            };
            attempt_count += 1;
            let token = self.transport.get_token();
            let request = self.transport.build_request(method.clone(), &leader_url, path);
            let may_extend = attempt_count <= MAX_EXTENDING_ATTEMPT_COUNT;
            let attempt = complete_request(request);
            let has_reply = AtomicBool::new(false);
            let exchange = (attempt, &has_reply);
            match self.send_while_leader(exchange, &leader_url, &deadline, may_extend).await {
                Err(error) if error.is_out_of_space => break error,
                Err(error) if error.is_transient() => {
                    has_unknown_attempt |= is_write && error.code == ErrorCode::OutcomeUnknown;
                    first_error.get_or_insert(error);
                    sleep(PROBE_RETRY_INTERVAL).await;
                }
                // A rotation has replaced the token during the attempt.
                Err(error)
                    if error.code == ErrorCode::Unauthorized
                        && token != self.transport.get_token() => {}
                // Neither is the result that the cluster stores for all attempts.
                Err(error) if error.code == ErrorCode::Unauthorized || !has_reply.load(Relaxed) => {
                    break error;
                }
                result => {
                    *self.last_leader_url.lock() = Some(leader_url);
                    return result;
                }
            }
        };
        if has_unknown_attempt {
            let message = match error.is_transient() {
                true => format!(
                    "{failure}, so it may still commit; repeat the command when the cluster is available"
                ),
                false => {
                    format!("the change may have committed, and its retry was refused ({error})")
                }
            };
            return Err(ApiError::new(ErrorCode::OutcomeUnknown, message));
        }
        Err(error)
    }

    /// Sends `request`, and abandons it if its server stops being the leader or `deadline` passes.
    /// Sets `has_reply` if the result comes from that server.
    async fn send_while_leader(
        &self,
        (request, has_reply): (RequestBuilder, &AtomicBool),
        leader_url: &str,
        deadline: &Deadline,
        may_extend_deadline: bool,
    ) -> Result<Bytes, ApiError> {
        let upload_deadline = Arc::new(Deadline::new(Duration::ZERO));
        let request = self.transport.watch_upload(request, {
            let upload_deadline = upload_deadline.clone();
            move || upload_deadline.reset_timeout(QUORUM_TIMEOUT)
        })?;
        let leader_loss = async {
            loop {
                sleep(LIVENESS_INTERVAL).await;
                let Some(confirmed_url) = self.confirm_leader(leader_url).await else { break };
                if may_extend_deadline {
                    deadline.reset_timeout(QUORUM_TIMEOUT);
                }
                if confirmed_url != leader_url {
                    break;
                }
            }
        };
        let expiry = async {
            while !deadline
                .read_remaining_time()
                .max(upload_deadline.read_remaining_time())
                .is_zero()
            {
                sleep(PROBE_RETRY_INTERVAL).await;
            }
        };
        let abandoned = || Err(ApiError::new(ErrorCode::OutcomeUnknown, "the leader was lost"));
        tokio::select! {
            result = self.exchange_headers(request, has_reply) => result,
            () = leader_loss => abandoned(),
            () = expiry => abandoned(),
        }
    }

    /// Sends `request` with the commit marks, and keeps the members and the mark of its response.
    async fn exchange_headers(
        &self,
        request: RequestBuilder,
        has_reply: &AtomicBool,
    ) -> Result<Bytes, ApiError> {
        let (marks, mut new_mark) = (self.marks.clone(), None);
        let sent_marks = run_blocking(move || marks.load_marks()).await;
        let request = request.header(COMMIT_MARK_HEADER, sent_marks.join(","));
        let result = send_and_report_headers(request, |headers| {
            has_reply.store(true, Relaxed);
            let get_header =
                |name| headers.get(name)?.to_str().ok().filter(|text| !text.is_empty());
            if let Some(members) = get_header(MEMBERS_HEADER) {
                *self.member_urls.lock() =
                    members.split(',').map(|address| format!("https://{address}")).collect();
            }
            new_mark = get_header(COMMIT_MARK_HEADER).map(String::from);
        })
        .await;
        if let Some(mark) = new_mark {
            let marks = self.marks.clone();
            run_blocking(move || marks.save_mark(&mark, &sent_marks)).await;
        }
        result
    }

    /// Returns the URL of the current leader, or `None` if the replica at `leader_url` refuses.
    /// A silent probe may only be queued behind an upload, so it stays pending during the search.
    async fn confirm_leader(&self, leader_url: &str) -> Option<String> {
        let mut probe =
            pin!(send_request(self.transport.build_request(Method::GET, leader_url, "/v1/leader")));
        if let Ok(result) = timeout(SILENT_PROBE_DELAY, &mut probe).await {
            return result.ok().map(|_| leader_url.to_owned());
        }
        let deadline = Deadline::new(REQUEST_TIMEOUT);
        tokio::select! {
            Ok(_) = probe => Some(leader_url.to_owned()),
            result = self.find_leader(&deadline) => result.ok(),
        }
    }

    /// A rollback may have lost the token, so a refused probe is repeated with the commit marks.
    async fn probe_leader(&self, url: &str) -> Result<(), ApiError> {
        match self.transport.probe_leader(url).await {
            Err(error) if self.is_user_token_refusal(&error) => {
                let marks = self.marks.clone();
                let marks = run_blocking(move || marks.load_marks()).await.join(",");
                let probe = self.transport.build_probe(url).header(COMMIT_MARK_HEADER, marks);
                send_request(probe).await.map(drop)
            }
            result => result,
        }
    }

    /// Only a leader refuses a user's token, and only after a read with a quorum.
    fn is_user_token_refusal(&self, error: &ApiError) -> bool {
        error.code == ErrorCode::Unauthorized
            && self.transport.get_token().starts_with(USER_TOKEN_PREFIX)
    }

    /// Probes all replicas concurrently, so that an unresponsive one delays nothing.
    async fn find_leader(&self, deadline: &Deadline) -> Result<String, ApiError> {
        let probe_after = async |url: String, delay: Duration| {
            if !delay.is_zero() {
                sleep(delay).await;
            }
            let result = self.probe_leader(&url).await;
            (url, result)
        };
        let base_urls = self.base_urls.lock().clone();
        let mut causes: BTreeMap<_, _> =
            base_urls.iter().map(|url| (url.clone(), "no response".to_owned())).collect();
        let mut probes: FuturesUnordered<_> =
            base_urls.into_iter().map(|url| probe_after(url, Duration::ZERO)).collect();
        let mut refusal_count = 0;
        let mut reload_at = Some(Instant::now() + RELOAD_DELAY);
        while !deadline.has_expired()
            && let Some(Some((url, result))) = deadline.run_future(probes.next()).await
        {
            let error = match result {
                Ok(()) => return Ok(url),
                Err(error) if error.is_transient() => error,
                // One address may have passed to another cluster. All of them is a wrong setup.
                Err(error) if error.code == ErrorCode::BadInput && !probes.is_empty() => {
                    causes.insert(url, error.message);
                    continue;
                }
                Err(error) if self.is_user_token_refusal(&error) => return Err(error),
                // One replica may have an outdated token. If a majority refuses, the client has.
                Err(error)
                    if error.code == ErrorCode::Unauthorized
                        && 2 * (refusal_count + 1) <= causes.len() =>
                {
                    refusal_count += 1;
                    causes.insert(url, error.message);
                    continue;
                }
                Err(error) => return Err(error),
            };
            error.leader_url.into_iter().for_each(|url| self.add_base_url(url));
            if reload_at.take_if(|time| Instant::now() >= *time).is_some() {
                deadline.run_future(self.reload_replicas()).await;
            }
            for new_url in self.base_urls.lock().iter() {
                causes.entry(new_url.clone()).or_insert_with(|| {
                    probes.push(probe_after(new_url.clone(), Duration::ZERO));
                    "no response".to_owned()
                });
            }
            causes.insert(url.clone(), error.message);
            probes.push(probe_after(url, PROBE_RETRY_INTERVAL));
        }
        let causes: String =
            causes.iter().map(|(url, cause)| format!("\n  {url}: {cause}")).collect();
        if refusal_count > 0 && self.member_urls.lock().is_empty() {
            let message = format!("no leader has accepted the token{causes}");
            return Err(ApiError::new(ErrorCode::Unauthorized, message));
        }
        let message = format!(
            "no quorum: no coordinator with a majority answered within {} s; start or reconnect \
             the missing coordinators (a new cluster needs `shunter bootstrap` once){causes}",
            QUORUM_TIMEOUT.as_secs()
        );
        Err(ApiError::new(ErrorCode::NoQuorum, message))
    }
}
