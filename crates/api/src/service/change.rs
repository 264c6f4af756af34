//! The operations that change and remove jobs.

use jiff::Timestamp;
use shunter_client::{ApiError, JobStatus, JobUpdate, StartMatch, Upload};
use shunter_ledger::{BlobHash, ChangeKind, JobChange, JobId, LimitChange, Operation, Reply};

use super::{
    Service, parse_job_id,
    request::{convert_error_after_commit, create_key},
    start::PreparedStart,
    status::describe_start,
};

/// What only the reply to a change says about its start.
pub(super) struct StartFindings {
    pub blob: BlobHash,
    pub name_match: StartMatch,
    pub warnings: Vec<String>,
}

impl StartFindings {
    pub fn new(start: &PreparedStart) -> Self {
        let (name_match, warnings) = (start.name_match.clone(), start.warnings.clone());
        Self { blob: BlobHash::hash_bytes(&start.blob), name_match, warnings }
    }
}

impl Service {
    pub async fn cancel_job(
        &self,
        job_id: &str,
        request_id: Option<&str>,
    ) -> Result<JobStatus, ApiError> {
        let id = parse_job_id(job_id)?;
        let key = create_key(request_id, &[b"cancel", job_id.as_bytes()])?;
        let (_, _guard) = self.commit_request(key, Ok(Operation::Cancel(id))).await?;
        Ok(self.read_written_job(id).await.map_err(convert_error_after_commit)?.1)
    }

    pub async fn delete_job(&self, job_id: &str, request_id: Option<&str>) -> Result<(), ApiError> {
        let id = parse_job_id(job_id)?;
        let key = create_key(request_id, &[b"delete", job_id.as_bytes()])?;
        self.commit_request(key, Ok(Operation::Delete(id))).await.map(drop)
    }

    pub async fn update_job(
        &self,
        job_id: &str,
        update: JobUpdate,
        request_id: Option<&str>,
    ) -> Result<JobStatus, ApiError> {
        if update == JobUpdate::default() {
            return Err(ApiError::bad_input(
                "nothing to update; give a gap, a limit, a priority or a start",
            ));
        }
        self.change_job(job_id, ChangeKind::Update, update, request_id).await
    }

    /// Continues a stopped job. An expired limit that `update` does not replace is removed.
    pub async fn resume_job(
        &self,
        job_id: &str,
        update: JobUpdate,
        request_id: Option<&str>,
    ) -> Result<JobStatus, ApiError> {
        self.change_job(job_id, ChangeKind::Resume, update, request_id).await
    }

    /// As [`Self::resume_job`], with `update` applied as given. A job that cannot resume takes the start.
    pub async fn restart_job(
        &self,
        job_id: &str,
        update: JobUpdate,
    ) -> Result<JobStatus, ApiError> {
        self.change_job(job_id, ChangeKind::Restart, update, None).await
    }

    async fn change_job(
        &self,
        job_id: &str,
        kind: ChangeKind,
        mut update: JobUpdate,
        request_id: Option<&str>,
    ) -> Result<JobStatus, ApiError> {
        let mut id = parse_job_id(job_id)?;
        validate_limits(update.gap, [update.time_limit, update.stall_time], update.max_threads)?;
        let change = JobChange {
            gap: update.gap,
            stall_limit_seconds: merge_limit(update.stall_time, update.remove_stall_time)?,
            priority: update.priority,
            max_thread_count: merge_limit(update.max_threads, update.remove_max_threads)?,
            time_limit_seconds: merge_limit(update.time_limit, update.remove_time_limit)?,
            deadline_unix_ms: merge_limit(
                update.deadline.map(convert_deadline),
                update.remove_deadline,
            )?,
        };
        let start_file = update.take_start_file()?;
        let fields = serde_json::to_vec(&(kind, id, &update)).map_err(ApiError::failed)?;
        let key = create_key(request_id, &[&fields, start_file.as_deref().unwrap_or_default()])?;
        let mut findings = None;
        let prepare_operation = async {
            let upload = start_file
                .map(|content| Upload { file_name: "start".to_owned(), content: content.into() });
            let mut record = self.read_record(id).await?;
            if kind == ChangeKind::Resume && record.get_retirement().is_some() {
                record = self.follow_successor(record).await?;
                if record.id == id {
                    return self.prepare_resumed_successor(&record, &update, upload).await;
                }
                id = record.id;
            }
            let mut start = None;
            if let Some(upload) = upload {
                let (spec, prepared) = self.prepare_start_file(&record, upload).await?;
                findings = Some(StartFindings::new(&prepared));
                start = Some(self.check_start(&spec, prepared).await?);
            }
            Ok(Operation::Change { job: id, kind, change, start })
        };
        let (reply, _guard) = self.commit_request(key, prepare_operation.await).await?;
        if let Reply::Submitted(successor_id) = reply {
            id = successor_id;
        }
        self.read_changed_status(id, findings).await.map_err(convert_error_after_commit)
    }

    /// The status describes the start of the change, which after a retry may not be the latest.
    pub(super) async fn read_changed_status(
        &self,
        id: JobId,
        findings: Option<StartFindings>,
    ) -> Result<JobStatus, ApiError> {
        let (record, mut job) = self.read_written_job(id).await?;
        if let Some(StartFindings { blob, name_match, warnings }) = findings
            && let Some(start) = record.starts.iter().find(|start| start.blob == blob)
        {
            job.start = Some(describe_start(&record, start, Some(name_match)));
            job.warnings.retain(|warning| !warnings.contains(warning));
            job.warnings.extend(warnings);
        }
        Ok(job)
    }
}

pub fn convert_deadline(deadline: Timestamp) -> u64 {
    deadline.as_millisecond().max(0) as u64
}

fn merge_limit<T>(new_limit: Option<T>, is_removed: bool) -> Result<LimitChange<T>, ApiError> {
    match (new_limit, is_removed) {
        (Some(_), true) => Err(ApiError::bad_input("an update cannot both set and remove a limit")),
        (None, false) => Ok(LimitChange::Keep),
        (new_limit, _) => Ok(LimitChange::Set(new_limit)),
    }
}

pub fn validate_limits(
    gap: Option<f64>,
    [time_limit, stall_time]: [Option<f64>; 2],
    max_threads: Option<u32>,
) -> Result<(), ApiError> {
    if max_threads == Some(0) {
        return Err(ApiError::bad_input("max_threads is 0; expected at least 1"));
    }
    for (option, value) in [("gap", gap), ("time_limit", time_limit), ("stall_time", stall_time)] {
        if let Some(value) = value.filter(|value| !(0.0..=1e15).contains(value)) {
            return Err(ApiError::bad_input(format!("{option} is {value}; expected 0 to 1e15")));
        }
    }
    Ok(())
}
