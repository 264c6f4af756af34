//! Follows a job to its end, and keeps the solution file current.

use std::time::Duration;

use serde_json::json;
use shunter_api::Service;
use shunter_client::{
    ApiError, Client, ErrorCode, JobConflict, JobSolution, JobStatus, JobViolations,
    generate_request_id,
};
use shunter_transport::run_blocking;

use crate::{
    arguments::ResultArguments,
    file_commands::write_file,
    output::{Output, quote_path},
    progress::SolverLog,
    row_files::write_row_files,
};

/// The refresh interval of the live line. An improvement or the end of the job ends a poll at once.
const POLL_TIMEOUT: Duration = Duration::from_millis(500);

/// A cluster, or the service that is embedded in this process.
pub trait JobSource {
    async fn poll_status(&self, job_id: &str, revision: &str) -> Result<JobStatus, ApiError>;
    async fn fetch_solution(&self, job_id: &str) -> Result<JobSolution, ApiError>;
    async fn fetch_conflict(&self, job_id: &str) -> Result<JobConflict, ApiError>;
    async fn fetch_violations(&self, job_id: &str) -> Result<JobViolations, ApiError>;
    async fn request_cancellation(
        &self,
        job_id: &str,
        request_id: &str,
    ) -> Result<JobStatus, ApiError>;
}

impl JobSource for Client {
    async fn poll_status(&self, job_id: &str, revision: &str) -> Result<JobStatus, ApiError> {
        self.poll_job(job_id, revision, POLL_TIMEOUT).await
    }

    async fn fetch_solution(&self, job_id: &str) -> Result<JobSolution, ApiError> {
        self.get_solution(job_id).await
    }

    async fn fetch_conflict(&self, job_id: &str) -> Result<JobConflict, ApiError> {
        self.get_conflict(job_id).await
    }

    async fn fetch_violations(&self, job_id: &str) -> Result<JobViolations, ApiError> {
        self.get_violations(job_id).await
    }

    async fn request_cancellation(
        &self,
        job_id: &str,
        request_id: &str,
    ) -> Result<JobStatus, ApiError> {
        self.cancel_job(job_id, Some(request_id)).await
    }
}

impl JobSource for Service {
    async fn poll_status(&self, job_id: &str, revision: &str) -> Result<JobStatus, ApiError> {
        let mut job = self.poll_job(job_id, revision, POLL_TIMEOUT).await?;
        // After a pause of this process its worker reconnects, and no other one could join.
        job.waiting_reason.take_if(|_| job.worker_count == 0);
        Ok(job)
    }

    async fn fetch_solution(&self, job_id: &str) -> Result<JobSolution, ApiError> {
        self.get_solution(job_id).await
    }

    async fn fetch_conflict(&self, job_id: &str) -> Result<JobConflict, ApiError> {
        self.get_conflict(job_id).await
    }

    async fn fetch_violations(&self, job_id: &str) -> Result<JobViolations, ApiError> {
        self.get_violations(job_id).await
    }

    async fn request_cancellation(
        &self,
        job_id: &str,
        request_id: &str,
    ) -> Result<JobStatus, ApiError> {
        self.cancel_job(job_id, Some(request_id)).await
    }
}

pub struct JobWatcher<'a> {
    job_id: String,
    result: &'a ResultArguments,
    output: Output,
    log: Option<SolverLog>,
    /// The latest status. The solution file holds the solution with its objective.
    pub last_status: Option<JobStatus>,
    has_reported_outage: bool,
    /// It changes only after a reply, so that a delayed attempt does not cancel the job again.
    cancel_request_id: String,
}

impl<'a> JobWatcher<'a> {
    pub fn new(job_id: &str, result: &'a ResultArguments, output: Output) -> Self {
        let job_id = job_id.to_owned();
        Self {
            job_id,
            result,
            output,
            log: None,
            last_status: None,
            has_reported_outage: false,
            cancel_request_id: generate_request_id(),
        }
    }

    /// Returns the final status. Cancel safe.
    pub async fn wait_for_end(&mut self, source: &impl JobSource) -> Result<JobStatus, ApiError> {
        loop {
            match self.refresh_status(source).await {
                Ok(job) if job.status.is_finished() => {
                    self.log = None;
                    return Ok(job);
                }
                Ok(_) => {}
                Err(error) if error.is_transient() => {
                    match &mut self.log {
                        Some(log) => log.record_quorum_loss(),
                        None if self.has_reported_outage => {}
                        None => self.output.print_progress(&format!("Waiting: {error}")),
                    }
                    self.has_reported_outage = true;
                    tokio::time::sleep(Duration::from_millis(10)).await;
                }
                Err(error) => return Err(error),
            }
        }
    }

    async fn refresh_status(&mut self, source: &impl JobSource) -> Result<JobStatus, ApiError> {
        let last_status = self.last_status.as_ref();
        let revision = last_status.map_or("", |job| &job.revision);
        let mut job = source.poll_status(&self.job_id, revision).await?;
        self.check_solution_kept(&job)?;
        // At a gap of 0, a job ends by itself.
        if let Some(limit) = self.result.absolute_gap.filter(|&limit| limit > 0.0)
            && let Some((objective, bound)) = job.objective.zip(job.bound)
            && (objective - bound).abs() <= limit
            && !job.status.is_finished()
        {
            job = source.request_cancellation(&self.job_id, &self.cancel_request_id).await?;
            self.cancel_request_id = generate_request_id();
        }
        let mut text = None;
        if (self.result.solution.is_some() || self.result.json_lines)
            && job.has_solution()
            && last_status.is_none_or(|last| job.has_other_solution(last))
        {
            let solution = source.fetch_solution(&self.job_id).await?;
            self.check_solution_kept(&solution.job)?;
            (job, text) = (solution.job, self.result.json_lines.then(|| solution.text.clone()));
            if let Some(path) = self.result.solution.clone() {
                // The embedded coordinator shares this thread, and must not wait for the disk.
                run_blocking(move || write_file(&path, solution.text.as_bytes())).await?;
            }
        }
        if self.result.json_lines {
            let (output, line) = (self.output, json!({ "job": job, "text": text }));
            run_blocking(move || output.print_result(&line, "")).await?;
        }
        self.log.get_or_insert_with(|| SolverLog::start(&job, self.output)).record_status(&job);
        self.last_status = Some(job.clone());
        if job.status.is_finished() {
            write_row_files(source, &job, self.result).await?;
        }
        Ok(job)
    }

    /// Fails if the solution file is better than the solution of `job`, which takes a restore.
    fn check_solution_kept(&self, job: &JobStatus) -> Result<(), ApiError> {
        let Some((path, saved)) = self.result.solution.as_ref().zip(self.last_status.as_ref())
        else {
            return Ok(());
        };
        if !job.has_worse_solution(saved) {
            return Ok(());
        }
        let saved = saved.objective.or_else(|| saved.levels[0].objective).unwrap_or_default();
        let (job_id, path) = (&job.job_id, quote_path(path));
        let command = if job.status.is_finished() { "resume" } else { "update" };
        let message = format!(
            "job {job_id} no longer has the solution with objective {saved}, so the cluster was \
             restored from an earlier state; {path} keeps that solution, and \
             `shunter {command} {job_id} --start {path}` returns it to the job"
        );
        Err(ApiError::new(ErrorCode::Conflict, message))
    }
}
