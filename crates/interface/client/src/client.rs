//! One method per API operation.

use std::{sync::Arc, time::Duration};

use bytes::Bytes;
use reqwest::{
    Method, RequestBuilder,
    header::CONTENT_TYPE,
    multipart::{Form, Part},
};
use serde::de::DeserializeOwned;
use shunter_transport::{ClusterConfig, Member};
use tokio::time::{Instant, sleep};

use crate::{
    ApiError, ClusterStatus, ErrorCode, HttpTransport, JobComparison, JobConflict, JobDuals,
    JobEvents, JobHistory, JobList, JobLog, JobOptions, JobPool, JobSolution, JobStatus, JobUpdate,
    JobViolations, MAX_JSON_BYTES, MAX_UPLOAD_BYTES, NewReplica, NewToken, REQUEST_ID_HEADER, Role,
    TokenList, TokenStatus,
    failover::{LeaderRouter, build_base_url, send_request},
    generate_request_id, generate_token,
    identity::{KnownJobs, attach_identity, attach_other_identities},
};

/// Covers the options, the file names and the part headers of a submit.
const FORM_OVERHEAD_BYTES: usize = 64 << 10;
/// Covers the first election at the longest supported round trip.
const BOOTSTRAP_TIMEOUT: Duration = Duration::from_secs(120);
/// A coordinator that was started just before the call may not listen yet.
const STARTUP_TIMEOUT: Duration = Duration::from_secs(15);
const STARTUP_POLL_INTERVAL: Duration = Duration::from_millis(10);

/// A named file in a submit.
#[derive(Clone, Debug)]
pub struct Upload {
    /// Selects the format, and appears in error messages.
    pub file_name: String,
    pub content: Bytes,
}

impl Upload {
    fn build_part(&self) -> Part {
        Part::stream_with_length(self.content.clone(), self.content.len() as u64)
            .file_name(self.file_name.clone())
    }
}

/// A client of one cluster. Every call follows failovers, and fails with `no_quorum` or
/// `outcome_unknown` after less than 10 s without a leader.
///
/// A job id denotes the job that the client last submitted with it, or whose status it first got.
/// Once a restore has given that id to another job, calls with it fail with `unknown_job`.
#[derive(Clone)]
pub struct Client {
    router: Arc<LeaderRouter>,
    known_jobs: Arc<KnownJobs>,
}

impl Client {
    pub fn new(config: &ClusterConfig) -> Result<Self, ApiError> {
        let transport = HttpTransport::new(&config.get_credentials())?;
        let router = Arc::new(LeaderRouter::new(transport, config));
        Ok(Self { router, known_jobs: Arc::default() })
    }

    /// Creates a job, and returns when it is durable. `options.request_id` makes the retries safe,
    /// so it is required.
    pub async fn submit_job(
        &self,
        model: &Upload,
        options: &JobOptions,
        start: Option<&Upload>,
        fix: Option<&Upload>,
        decomposition: Option<&Upload>,
    ) -> Result<JobStatus, ApiError> {
        let request_id = (options.request_id.as_deref())
            .ok_or_else(|| ApiError::bad_input("options.request_id is missing"))?;
        let options_json = serde_json::to_string(options).map_err(ApiError::bad_input)?;
        // The server's refusal would break the connection, which looks like a lost leader.
        let uploads = [Some(model), start, fix, decomposition].into_iter().flatten();
        if uploads.map(|upload| upload.content.len()).sum::<usize>() + FORM_OVERHEAD_BYTES
            > MAX_UPLOAD_BYTES
        {
            return Err(ApiError::too_large(MAX_UPLOAD_BYTES));
        }
        let mut identities = Vec::new();
        if let Some(job_id) = &options.after {
            identities.push(self.fetch_identity(job_id).await?);
        }
        let attach_form = |request: RequestBuilder| {
            let mut form = Form::new().text("options", options_json.clone());
            for (field, upload) in [
                ("model", Some(model)),
                ("start", start),
                ("fix", fix),
                ("decomposition", decomposition),
            ] {
                if let Some(upload) = upload {
                    form = form.part(field, upload.build_part());
                }
            }
            attach_other_identities(request, &identities).multipart(form)
        };
        // The attempts have an id of their own, so that `request_id` stays usable after a refusal.
        let start_job = options.start_job.as_deref();
        let result =
            self.deliver_write(Method::POST, "/v1/jobs", start_job, None, attach_form).await;
        let body = result.map_err(|error| error.with_request_id(request_id))?;
        let job: JobStatus = decode_reply(&body, "/v1/jobs")?;
        self.known_jobs.record_job(&job.job_id, &job);
        Ok(job)
    }

    pub async fn get_job(&self, job_id: &str) -> Result<JobStatus, ApiError> {
        self.read_status(job_id, |request| request).await
    }

    /// Returns the status as soon as its `revision` differs from the given one, or after `timeout`.
    pub async fn poll_job(
        &self,
        job_id: &str,
        revision: &str,
        timeout: Duration,
    ) -> Result<JobStatus, ApiError> {
        self.read_status(job_id, |request| {
            request.query(&[("revision", revision)]).query(&[("timeout", timeout.as_secs_f64())])
        })
        .await
    }

    pub async fn list_jobs(&self) -> Result<JobList, ApiError> {
        let list: JobList = self.get_json("/v1/jobs").await?;
        self.known_jobs.record_new_jobs(&list.jobs);
        Ok(list)
    }

    /// Returns a page of the active jobs in their order, followed by the finished ones, latest first.
    pub async fn list_job_page(
        &self,
        number: Option<usize>,
        size: Option<usize>,
    ) -> Result<JobList, ApiError> {
        let attach_query = |request: RequestBuilder| {
            request.query(&[("page", number.or(Some(1))), ("page_size", size)])
        };
        let body = self.router.deliver_request(Method::GET, "/v1/jobs", attach_query).await?;
        let list: JobList = decode_reply(&body, "/v1/jobs")?;
        self.known_jobs.record_new_jobs(&list.jobs);
        Ok(list)
    }

    pub async fn get_events(&self, job_id: &str) -> Result<JobEvents, ApiError> {
        self.read_job_json(job_id, "/events").await
    }

    pub async fn get_log(&self, job_id: &str) -> Result<JobLog, ApiError> {
        self.read_job_json(job_id, "/log").await
    }

    /// Lists at most `limit` changed variables for each job.
    pub async fn compare_jobs(
        &self,
        base_id: &str,
        job_ids: &[String],
        limit: usize,
    ) -> Result<JobComparison, ApiError> {
        let identities =
            Vec::from_iter(job_ids.iter().filter_map(|id| self.known_jobs.get_identity(id)));
        let attach_query = |request: RequestBuilder| {
            attach_other_identities(request, &identities)
                .query(&[("jobs", job_ids.join(",")), ("limit", limit.to_string())])
        };
        let body = self.read_job(base_id, "/comparison", attach_query).await?;
        let comparison: JobComparison = decode_reply(&body, "/comparison")?;
        let jobs = comparison.jobs.iter().map(|entry| &entry.job);
        self.known_jobs.record_new_jobs(jobs.chain([&comparison.base]));
        Ok(comparison)
    }

    pub async fn create_token(
        &self,
        user: String,
        role: Role,
        limits: crate::TokenLimits,
    ) -> Result<TokenStatus, ApiError> {
        let token = NewToken { user, role, limits, token: Some(generate_token()) };
        let attach_body = |request: RequestBuilder| request.json(&token);
        decode_reply(
            &self.router.deliver_request(Method::POST, "/v1/tokens", attach_body).await?,
            "/v1/tokens",
        )
    }

    pub async fn get_usage(&self, query: &crate::UsageQuery) -> Result<crate::Usage, ApiError> {
        let attach_query = |request: RequestBuilder| request.query(query);
        decode_reply(
            &self.router.deliver_request(Method::GET, "/v1/usage", attach_query).await?,
            "/v1/usage",
        )
    }

    pub async fn list_tokens(&self) -> Result<TokenList, ApiError> {
        self.get_json("/v1/tokens").await
    }

    pub async fn revoke_token(&self, token_id: &str) -> Result<(), ApiError> {
        if token_id.is_empty() || !token_id.bytes().all(|byte| byte.is_ascii_hexdigit()) {
            return Err(ApiError::bad_input(
                "the token id is not hexadecimal; `shunter token list` shows the ids",
            ));
        }
        let path = format!("/v1/tokens/{token_id}");
        self.router.deliver_request(Method::DELETE, &path, |request| request).await.map(drop)
    }

    pub async fn get_solution(&self, job_id: &str) -> Result<JobSolution, ApiError> {
        let solution: JobSolution = self.read_job_json(job_id, "/solution").await?;
        self.known_jobs.record_new_jobs([&solution.job]);
        Ok(solution)
    }

    pub async fn get_conflict(&self, job_id: &str) -> Result<JobConflict, ApiError> {
        self.read_job_json(job_id, "/conflict").await
    }

    /// Without `is_relaxation`, the integer variables are fixed at the best solution.
    pub async fn get_duals(
        &self,
        job_id: &str,
        is_relaxation: bool,
        time_limit_seconds: f64,
    ) -> Result<JobDuals, ApiError> {
        let attach_query = |request: RequestBuilder| {
            request
                .query(&[("relaxation", is_relaxation)])
                .query(&[("time_limit", time_limit_seconds)])
        };
        decode_reply(&self.read_job(job_id, "/duals", attach_query).await?, "/duals")
    }

    pub async fn get_pool(&self, job_id: &str) -> Result<JobPool, ApiError> {
        self.read_job_json(job_id, "/pool").await
    }

    pub async fn get_violations(&self, job_id: &str) -> Result<JobViolations, ApiError> {
        self.read_job_json(job_id, "/violations").await
    }

    pub async fn get_history(&self, job_id: &str) -> Result<JobHistory, ApiError> {
        self.read_job_json(job_id, "/history").await
    }

    /// Returns the HTML report.
    pub async fn get_report(&self, job_id: &str) -> Result<Bytes, ApiError> {
        self.read_job(job_id, "/report", |request| request).await
    }

    /// Returns the audit export, in JSON Lines.
    pub async fn get_audit(&self, job_id: &str) -> Result<Bytes, ApiError> {
        self.read_job(job_id, "/audit", |request| request).await
    }

    pub async fn export_job(&self, job_id: &str) -> Result<Bytes, ApiError> {
        self.read_job(job_id, "/export", |request| request).await
    }

    /// Creates a job from the result of [`Self::export_job`], and returns when it is durable.
    pub async fn import_job(&self, file: Bytes, request_id: &str) -> Result<JobStatus, ApiError> {
        let (path, attach_file) =
            ("/v1/imports", |request: RequestBuilder| request.body(file.clone()));
        let body =
            self.deliver_write(Method::POST, path, None, Some(request_id), attach_file).await?;
        let job: JobStatus = decode_reply(&body, path)?;
        self.known_jobs.record_job(&job.job_id, &job);
        Ok(job)
    }

    /// Returns a client for which each job id denotes the job that has it now.
    pub fn forget_jobs(&self) -> Self {
        Self { router: self.router.clone(), known_jobs: Arc::default() }
    }

    pub async fn cancel_job(
        &self,
        job_id: &str,
        request_id: Option<&str>,
    ) -> Result<JobStatus, ApiError> {
        let path = build_job_path(job_id, "/cancel")?;
        let body = self
            .deliver_write(Method::POST, &path, Some(job_id), request_id, |request| request)
            .await?;
        decode_reply(&body, &path)
    }

    pub async fn update_job(
        &self,
        job_id: &str,
        update: &JobUpdate,
        request_id: Option<&str>,
    ) -> Result<JobStatus, ApiError> {
        self.change_job(Method::PATCH, job_id, "", update, request_id).await
    }

    pub async fn resume_job(
        &self,
        job_id: &str,
        update: &JobUpdate,
        request_id: Option<&str>,
    ) -> Result<JobStatus, ApiError> {
        let job = self.change_job(Method::POST, job_id, "/resume", update, request_id).await?;
        // The successor of a retired job has another id.
        self.known_jobs.record_job(&job.job_id, &job);
        Ok(job)
    }

    pub async fn delete_job(&self, job_id: &str, request_id: Option<&str>) -> Result<(), ApiError> {
        let path = build_job_path(job_id, "")?;
        self.deliver_write(Method::DELETE, &path, Some(job_id), request_id, |request| request)
            .await
            .map(drop)
    }

    async fn change_job(
        &self,
        method: Method,
        job_id: &str,
        suffix: &str,
        update: &JobUpdate,
        request_id: Option<&str>,
    ) -> Result<JobStatus, ApiError> {
        let path = &build_job_path(job_id, suffix)?;
        let body = Bytes::from(serde_json::to_vec(update).map_err(ApiError::bad_input)?);
        // The server's refusal would break the connection, which looks like a lost leader.
        if body.len() > MAX_JSON_BYTES {
            return Err(ApiError::too_large(MAX_JSON_BYTES));
        }
        let attach_body = |request: RequestBuilder| {
            request.header(CONTENT_TYPE, "application/json").body(body.clone())
        };
        decode_reply(
            &self.deliver_write(method, path, Some(job_id), request_id, attach_body).await?,
            path,
        )
    }

    /// Sends all attempts of a write with one request id, which is random by default, and with one
    /// identity of the job `job_id` that it refers to.
    async fn deliver_write(
        &self,
        method: Method,
        path: &str,
        job_id: Option<&str>,
        request_id: Option<&str>,
        complete_request: impl Fn(RequestBuilder) -> RequestBuilder,
    ) -> Result<Bytes, ApiError> {
        let request_id = request_id.map_or_else(generate_request_id, str::to_owned);
        let identity = match job_id {
            Some(job_id) => Some(self.fetch_identity(job_id).await?),
            None => None,
        };
        let attach_id = |request| {
            attach_identity(complete_request(request), identity.as_deref())
                .header(REQUEST_ID_HEADER, request_id.as_bytes())
        };
        let result = self.router.deliver_request(method, path, attach_id).await;
        result.map_err(|error| error.with_request_id(&request_id))
    }

    /// Without such a job, the identity is the id alone, which matches no later job. The write is
    /// still sent, since it may repeat one that has taken effect.
    async fn fetch_identity(&self, job_id: &str) -> Result<String, ApiError> {
        build_job_path(job_id, "")?;
        if self.known_jobs.get_identity(job_id).is_none()
            && let Err(error) = self.get_job(job_id).await
            && error.code != ErrorCode::UnknownJob
        {
            return Err(error);
        }
        Ok(self.known_jobs.get_identity(job_id).unwrap_or_else(|| job_id.to_owned()))
    }

    pub async fn get_cluster(&self) -> Result<ClusterStatus, ApiError> {
        self.get_json("/v1/cluster").await
    }

    /// As [`Self::get_cluster`], but the leader polls each replica for its health.
    pub async fn poll_cluster(&self) -> Result<ClusterStatus, ApiError> {
        self.get_json("/v1/cluster?poll_replicas=true").await
    }

    /// Adds a voter, and returns when it has caught up.
    pub async fn add_replica(&self, replica: &NewReplica) -> Result<(), ApiError> {
        let member = Member { id: replica.id, address: replica.address.clone() };
        self.wait_for_replica(&member, Instant::now() + STARTUP_TIMEOUT).await?;
        let request_id = generate_request_id();
        let attach_body =
            |request: RequestBuilder| request.json(replica).header(REQUEST_ID_HEADER, &request_id);
        self.router.deliver_request(Method::POST, "/v1/replicas", attach_body).await.map(drop)
    }

    pub async fn remove_replica(&self, id: u64) -> Result<(), ApiError> {
        let path = format!("/v1/replicas/{id}");
        let request_id = generate_request_id();
        let attach_id = |request: RequestBuilder| request.header(REQUEST_ID_HEADER, &request_id);
        self.router.deliver_request(Method::DELETE, &path, attach_id).await.map(drop)
    }

    /// Starts a new cluster of `members`, as soon as all of them respond.
    pub async fn bootstrap_cluster(&self, members: &[Member]) -> Result<(), ApiError> {
        let first = members.first().ok_or_else(|| ApiError::bad_input("members is empty"))?;
        let deadline = Instant::now() + STARTUP_TIMEOUT;
        for member in members {
            self.wait_for_replica(member, deadline).await?;
        }
        let url = build_base_url(first);
        let request = self.router.transport.build_request(Method::POST, &url, "/v1/bootstrap");
        send_request(request.timeout(BOOTSTRAP_TIMEOUT)).await.map(drop)
    }

    /// Returns when the process of `member` responds.
    async fn wait_for_replica(&self, member: &Member, deadline: Instant) -> Result<(), ApiError> {
        let (Member { id, address }, url) = (member, build_base_url(member));
        loop {
            let request = self.router.transport.build_request(Method::GET, &url, "/healthz");
            match send_request(request.timeout(STARTUP_TIMEOUT)).await {
                Ok(_) => return Ok(()),
                Err(error) if error.is_transient() && Instant::now() < deadline => {
                    sleep(STARTUP_POLL_INTERVAL).await;
                }
                Err(error) => {
                    return Err(ApiError::failed(format!(
                        "cannot reach replica {id} at {address} ({error}); start `shunter coordinator --id {id}` first"
                    )));
                }
            }
        }
    }

    async fn get_json<T: DeserializeOwned>(&self, path: &str) -> Result<T, ApiError> {
        decode_reply(
            &self.router.deliver_request(Method::GET, path, |request| request).await?,
            path,
        )
    }

    async fn read_status(
        &self,
        job_id: &str,
        complete_request: impl Fn(RequestBuilder) -> RequestBuilder,
    ) -> Result<JobStatus, ApiError> {
        let body = self.read_job(job_id, "", complete_request).await?;
        let job = decode_reply(&body, &build_job_path(job_id, "")?)?;
        self.known_jobs.record_job(job_id, &job);
        Ok(job)
    }

    async fn read_job_json<T: DeserializeOwned>(
        &self,
        job_id: &str,
        suffix: &str,
    ) -> Result<T, ApiError> {
        let body = self.read_job(job_id, suffix, |request| request).await?;
        decode_reply(&body, &build_job_path(job_id, suffix)?)
    }

    async fn read_job(
        &self,
        job_id: &str,
        suffix: &str,
        complete_request: impl Fn(RequestBuilder) -> RequestBuilder,
    ) -> Result<Bytes, ApiError> {
        let identity = self.known_jobs.get_identity(job_id);
        let attach = |request| attach_identity(complete_request(request), identity.as_deref());
        self.router.deliver_request(Method::GET, &build_job_path(job_id, suffix)?, attach).await
    }
}

fn decode_reply<T: DeserializeOwned>(body: &[u8], path: &str) -> Result<T, ApiError> {
    serde_json::from_slice(body).map_err(|error| {
        let message = format!(
            "cannot decode the reply to {path} ({error}); \
             use the same shunter version on the client and the coordinators"
        );
        ApiError::new(ErrorCode::VersionMismatch, message)
    })
}

/// Builds the path of a job's resource. An id with other characters would change the URL.
fn build_job_path(job_id: &str, suffix: &str) -> Result<String, ApiError> {
    if job_id.is_empty() || !job_id.bytes().all(|byte| byte.is_ascii_alphanumeric() || byte == b'-')
    {
        return Err(ApiError::unknown_job(job_id));
    }
    Ok(format!("/v1/jobs/{job_id}{suffix}"))
}
