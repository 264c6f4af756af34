//! The operations that change and remove jobs.

use shunter_client::{ApiError, ErrorCode, JobOptions, JobStatus, JobUpdate, StartMatch, Upload};
use shunter_coordinator::describe_lost_blob;
use shunter_ledger::{
    BlobHash, ChangeKind, CheckedStart, JobChange, JobId, JobRecord, Ledger, Operation, Reply,
    RequestKey,
};

use super::{
    Service,
    error::convert_error,
    options::{convert_update, create_restart_change, validate_pool_levels},
    parse_job_id,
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
        let (_, _guard) =
            self.commit_request(key, self.check_job_id(id).map(Operation::Cancel)).await?;
        Ok(self.read_written_job(id).await.map_err(convert_error_after_commit)?.1)
    }

    pub async fn delete_job(&self, job_id: &str, request_id: Option<&str>) -> Result<(), ApiError> {
        let id = parse_job_id(job_id)?;
        let key = create_key(request_id, &[b"delete", job_id.as_bytes()])?;
        self.commit_request(key, self.check_job_id(id).map(Operation::Delete)).await.map(drop)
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
        self.apply_update(job_id, ChangeKind::Update, update, request_id).await
    }

    /// Continues a stopped job. An expired limit that `update` does not replace is removed.
    pub async fn resume_job(
        &self,
        job_id: &str,
        update: JobUpdate,
        request_id: Option<&str>,
    ) -> Result<JobStatus, ApiError> {
        self.apply_update(job_id, ChangeKind::Resume, update, request_id).await
    }

    /// Continues a job with the `options` and the start of a new run. A job that cannot resume takes only the start.
    pub async fn restart_job(
        &self,
        job_id: &str,
        options: &JobOptions,
        start_file: Option<Upload>,
    ) -> Result<JobStatus, ApiError> {
        let record = self.read_record(parse_job_id(job_id)?).await?;
        validate_pool_levels(options, !record.levels.is_empty())?;
        let change = create_restart_change(options, record.running_seconds);
        self.change_job(record.id, ChangeKind::Restart, change, start_file, None).await
    }

    async fn apply_update(
        &self,
        job_id: &str,
        kind: ChangeKind,
        mut update: JobUpdate,
        request_id: Option<&str>,
    ) -> Result<JobStatus, ApiError> {
        let (id, change) = (parse_job_id(job_id)?, convert_update(&update)?);
        let start_file = update.take_start_file()?;
        let fields = serde_json::to_vec(&(kind, id, &update)).map_err(ApiError::failed)?;
        let key = create_key(request_id, &[&fields, start_file.as_deref().unwrap_or_default()])?;
        let upload = start_file
            .map(|content| Upload { file_name: "start".to_owned(), content: content.into() });
        self.change_job(id, kind, change, upload, key).await
    }

    async fn change_job(
        &self,
        id: JobId,
        kind: ChangeKind,
        change: JobChange,
        start_file: Option<Upload>,
        key: Option<RequestKey>,
    ) -> Result<JobStatus, ApiError> {
        loop {
            let (mut changed_id, mut findings) = (id, None);
            let prepare_operation = async {
                // The restart by an upgrade keeps the limits, but replaces the bound and the plans.
                let mut record = match (kind, change.gap, &start_file) {
                    (ChangeKind::Update, None, None) => self.read_shown_record(id).await?,
                    _ => self.read_job(id, |job| job.record.clone()).await?,
                };
                if kind == ChangeKind::Resume && record.get_retirement().is_some() {
                    record = self.follow_successors(record).await?;
                    changed_id = record.id;
                }
                // The ledger repeats this check, but for a successor only under the latest rules.
                let operation = Operation::create_change(changed_id, kind, change);
                let authorize =
                    |ledger: &Ledger| ledger.authorize_operation(self.author, &operation);
                let verdict =
                    self.coordinator.get_replica().with_state(|state| authorize(&state.0));
                verdict.map_err(convert_error)?;
                if kind == ChangeKind::Resume && record.get_retirement().is_some() {
                    let job = self.build_resumed_successor(
                        &record,
                        change,
                        start_file.clone(),
                        &mut findings,
                    );
                    return job.await.map(Operation::Submit);
                }
                self.check_blobs_for_resume(&record, kind)?;
                let mut start = None;
                if let Some(upload) = start_file.clone() {
                    start = Some(self.check_start_file(&record, upload, &mut findings).await?);
                }
                Ok(Operation::Change { job: changed_id, kind, change, start })
            };
            let (reply, _guard) = self.commit_request(key, prepare_operation.await).await?;
            match reply {
                // A concurrent request has created the successor.
                Reply::Ignored => continue,
                Reply::Submitted(successor_id) => changed_id = successor_id,
                _ => {}
            }
            let status = self.read_changed_status(changed_id, findings).await;
            return status.map_err(convert_error_after_commit);
        }
    }

    /// Refuses to run a job that would fail for a lost blob.
    fn check_blobs_for_resume(&self, record: &JobRecord, kind: ChangeKind) -> Result<(), ApiError> {
        let is_new_run =
            record.is_resumable() || kind == ChangeKind::Restart && record.status.is_active();
        match self.find_lost_blob(record.id).filter(|_| is_new_run && kind != ChangeKind::Update) {
            Some(hash) => Err(ApiError::new(ErrorCode::Conflict, describe_lost_blob(record, hash))),
            None => Ok(()),
        }
    }

    pub(super) async fn check_start_file(
        &self,
        record: &JobRecord,
        upload: Upload,
        findings: &mut Option<StartFindings>,
    ) -> Result<CheckedStart, ApiError> {
        let (spec, prepared) = self.prepare_start_file(record, upload).await?;
        *findings = Some(StartFindings::new(&prepared));
        self.check_start(&spec, prepared).await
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
