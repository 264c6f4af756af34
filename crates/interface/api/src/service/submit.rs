//! The operations that create jobs.

use shunter_client::{ApiError, ErrorCode, JobStatus, generate_request_id};
use shunter_ledger::{
    BlobHash, JobId, JobRecord, JobSpec, Ledger, NewJob, Operation, Reply, Rules,
};
use shunter_model::{Array, VariableKeys, decode_variable_keys, read_compression_header};
use shunter_transport::run_blocking;

use super::{
    Service,
    change::StartFindings,
    error::convert_error,
    job_builder::{BuiltJob, build_job},
    levels::{LevelSummary, build_level_spec},
    options::{convert_options, list_ignored_options, validate_pool_levels},
    request::{convert_error_after_commit, create_key},
    start::{POSITIONAL_NAMES_WARNING, run_preparation},
    status::{JobMetadata, get_sense},
    submission::{Submission, get_content, validate_options},
    submit_relations::SubmitRelations,
    variable_keys::KeyedSolution,
};

/// What a new job does with the solution of its `start_job`.
#[derive(Clone, Copy, PartialEq)]
enum StoredSolution {
    /// Solves its continuous columns again, which can make it worse.
    UseAsStart,
    /// Never reports a worse solution, if this one is valid.
    Keep,
}

/// Keeps a new model expanded until its job has had time to start, which decodes it in this process.
fn retain_expansion(model_blob: bytes::Bytes) {
    const RETENTION: std::time::Duration = std::time::Duration::from_millis(500);
    if read_compression_header(Array::from_owner(model_blob.clone())).is_some() {
        tokio::spawn(async move {
            tokio::time::sleep(RETENTION).await;
            drop(model_blob);
        });
    }
}

impl Service {
    /// Creates a job, or finds the one with the same `options.request_id`. It is durable on return.
    /// All submits with one `attempt_id` get the same outcome, also if that is a refusal.
    pub async fn submit_job(
        &self,
        submission: Submission,
        attempt_id: Option<&str>,
    ) -> Result<JobStatus, ApiError> {
        let Submission { options, start, .. } = &submission;
        if start.is_some() && options.start_job.is_some() && options.change_penalty.is_none() {
            return Err(ApiError::bad_input("give start or start_job, not both"));
        }
        self.create_job(submission, attempt_id, StoredSolution::UseAsStart).await
    }

    /// Creates a job in place of `job_id`. It starts from that job's solution and from its own start.
    pub async fn replace_job(
        &self,
        job_id: &str,
        mut submission: Submission,
    ) -> Result<JobStatus, ApiError> {
        submission.set_replaced_job(job_id);
        self.create_job(submission, None, StoredSolution::UseAsStart).await
    }

    /// As [`Self::replace_job`], but a valid solution keeps what it gains
    /// from the feasibility tolerance. `submission` must have the model files of `job_id`.
    pub async fn replace_job_keeping_solution(
        &self,
        job_id: &str,
        mut submission: Submission,
    ) -> Result<JobStatus, ApiError> {
        submission.set_replaced_job(job_id);
        self.create_job(submission, None, StoredSolution::Keep).await
    }

    pub(super) fn find_own_job_id(&self, ledger: &Ledger, request_id: &str) -> Option<JobId> {
        Some(ledger.find_user_job(ledger.find_user(self.author)?, request_id)?.record.id)
    }

    async fn create_job(
        &self,
        submission: Submission,
        attempt_id: Option<&str>,
        stored_solution: StoredSolution,
    ) -> Result<JobStatus, ApiError> {
        validate_options(&submission.options)?;
        let (files_hash, mut submission) =
            run_blocking(move || (submission.hash_model_files(), submission)).await;
        let options = serde_json::to_vec(&submission.options).map_err(ApiError::failed)?;
        let key =
            create_key(attempt_id, &[&files_hash.0, &options, get_content(&submission.start)])?;
        let request_id =
            submission.options.request_id.get_or_insert_with(generate_request_id).clone();
        let (options, has_start_file) = (submission.options.clone(), submission.start.is_some());
        let submit = async {
            let submission_hash = submission.hash_model_inputs(files_hash)?;
            // The replaced job must not improve between the read of its solution and its stop.
            let _exclusive = match submission.parse_start_job()?.filter(|_| options.replace) {
                Some(id) => {
                    self.confirm_leader().await?;
                    // A submit that the ledger will refuse must not delay the job of another user.
                    let result = self.coordinator.get_replica().with_state(|state| {
                        state.0.authorize_operation(self.author, &Operation::Cancel(id))
                    });
                    match result {
                        Ok(_) => Some(self.coordinator.get_solution_lock(id).write_owned().await),
                        Err(_) => None,
                    }
                }
                None => None,
            };
            loop {
                let retry = submission.options.replace.then(|| submission.clone());
                let mut findings = None;
                let operation = self
                    .prepare_submit(submission, submission_hash, stored_solution, &mut findings)
                    .await;
                let file_operation = operation.as_ref().ok().filter(|_| has_start_file).cloned();
                match (self.commit_request(key, operation).await?, retry) {
                    ((Reply::Submitted(id), mut _guard), _) => {
                        if let Some(start) =
                            self.find_dropped_start(id, &options, file_operation)?
                        {
                            drop(_guard);
                            let operation = Ok(Operation::Resubmit { job: id, start });
                            let result = self.commit_request(None, operation).await;
                            _guard = result.map_err(convert_error_after_commit)?.1;
                        }
                        let status = self.read_changed_status(id, findings).await;
                        return status.map_err(convert_error_after_commit);
                    }
                    ((Reply::Ignored, _), Some(retry)) => submission = retry,
                    _ => {
                        return Err(ApiError::failed(
                            "the ledger did not reply to a submit with a job id",
                        ));
                    }
                }
            }
        };
        let mut job = submit.await.map_err(|error| error.with_request_id(&request_id))?;
        if job.model.nonzero_count >= shunter_coordinator::MIN_TRIVIAL_NONZERO_COUNT {
            let (coordinator, id) = (self.coordinator.clone(), super::parse_job_id(&job.job_id)?);
            tokio::spawn(async move { coordinator.try_early_trivial_solution(id).await });
        }
        let ignored_names = list_ignored_options(&options, &job.options).join(", ");
        if !ignored_names.is_empty() {
            job.warnings.push(format!(
                "the request id belongs to job {}, which keeps its own gap and options, and differs in: \
                 {ignored_names}; `shunter update` or `shunter resume` changes the gap, the limits and the priority",
                job.job_id
            ));
        }
        Ok(job)
    }

    /// Sets `findings`, since after a repeated or concurrent submit the start may not be the job's latest.
    async fn prepare_submit(
        &self,
        mut submission: Submission,
        submission_hash: BlobHash,
        stored_solution: StoredSolution,
        findings: &mut Option<StartFindings>,
    ) -> Result<Operation, ApiError> {
        let request_id = submission.options.request_id.as_deref().unwrap_or_default();
        let find_id = |ledger: &Ledger| self.find_own_job_id(ledger, request_id);
        let mut retired = None;
        if let Some(id) = self.coordinator.read(find_id).await.map_err(convert_error)? {
            let record = self.read_job(id, |job| job.record.clone()).await?;
            let record = self.retire_if_snapped(record, &submission).await?;
            if record.get_retirement().is_none() {
                return self.prepare_resubmit(record, submission, submission_hash, findings).await;
            }
            retired = Some(record);
        }
        let relations = self.resolve_relations(&mut submission, retired.as_ref()).await?;
        let job = self
            .prepare_new_job(submission, submission_hash, relations, stored_solution, findings)
            .await?;
        match retired {
            Some(retired) => self.prepare_submitted_successor(&retired, job).await,
            None => Ok(Operation::Submit(job)),
        }
    }

    async fn prepare_new_job(
        &self,
        submission: Submission,
        submission_hash: BlobHash,
        relations: SubmitRelations,
        stored_solution: StoredSolution,
        findings: &mut Option<StartFindings>,
    ) -> Result<NewJob, ApiError> {
        let options = submission.options.clone();
        let SubmitRelations { predecessor, start_source, replaced_job, start_record, job_solution } =
            relations;
        let start_objective = start_record.as_ref().and_then(JobRecord::get_best_objective);
        let kept_job = start_record.as_ref().map(|record| record.id);
        let kept_job = kept_job.filter(|_| stored_solution == StoredSolution::Keep);
        let BuiltJob { model_blob, mut summary, mut starts, mut warnings, levels } =
            run_preparation(|_| build_job(submission, job_solution)).await?;
        validate_pool_levels(&options, !levels.is_empty())?;
        if kept_job.is_some() {
            // That job has the same model files, so its names denote the same columns.
            starts[0].warnings.retain(|warning| !warning.ends_with(POSITIONAL_NAMES_WARNING));
        }
        warnings.extend(starts.iter().flat_map(|start| start.warnings.clone()));
        *findings = starts.last().map(StartFindings::new);
        let model = self.put_blob(model_blob.clone()).await?;
        retain_expansion(model_blob);
        summary.hash = model.to_string();
        let level_starts = match start_record.as_ref().filter(|_| kept_job.is_some()) {
            Some(record) => self.prepare_level_incumbents(record, model).await?,
            None => Vec::new(),
        };
        let metadata = JobMetadata {
            model: summary,
            options: options.clone(),
            start_match: findings.as_ref().map(|findings| findings.name_match.clone()),
            start_blob: findings.as_ref().map(|findings| findings.blob),
            start_index: (level_starts.len() + starts.len()).saturating_sub(1),
            warnings,
            levels,
        };
        let mut job = build_new_job(model, &metadata)?;
        (job.submission_hash, job.replaced_job) = (Some(submission_hash), replaced_job);
        (job.predecessor, job.start_source) = (predecessor, start_source);
        job.pool_source = kept_job.filter(|&id| self.can_copy_pool(id));
        let spec = build_level_spec(&job.spec, model, metadata.levels.is_empty());
        for start in level_starts {
            job.starts.push(self.check_start(&spec, start).await?);
        }
        let mut starts = starts.into_iter();
        if let Some(id) = kept_job
            && let Some(start) = starts.next()
        {
            let checked = self.check_stored_solution(&spec, start, id).await?;
            job.starts.push(checked);
        }
        for start in starts {
            let checked = self.check_start(&spec, start).await?;
            job.starts.push(checked);
        }
        if let Some(record) = start_record.as_ref().filter(|_| kept_job.is_some()) {
            self.restore_levels(record, &mut job).await?;
        }
        // The solution lock covers neither the commits of another leader nor those of abandoned requests.
        let replaced_record =
            start_record.filter(|record| options.replace && record.has_plan_order());
        let replaced_plan_key = replaced_record.and_then(|record| record.get_plan_key());
        Ok(NewJob { replaced_objective: start_objective, replaced_plan_key, ..job })
    }

    pub(super) fn can_copy_pool(&self, id: JobId) -> bool {
        let list_blobs = |ledger: &Ledger| {
            let pool = ledger.get_job(id).map_or(&[][..], |job| &job.pool);
            Vec::from_iter(pool.iter().flat_map(|solution| solution.list_blobs()))
        };
        let blobs = self.coordinator.get_replica().with_state(|state| list_blobs(&state.0));
        self.get_rules() >= Rules::Version5
            && blobs.into_iter().all(|hash| self.contains_blob(hash))
    }

    pub(super) async fn load_variable_keys(
        &self,
        record: &JobRecord,
    ) -> Result<VariableKeys, ApiError> {
        self.load_model_keys(record.spec.model).await
    }

    async fn load_model_keys(&self, model: BlobHash) -> Result<VariableKeys, ApiError> {
        let blob = Array::from_owner(self.get_blob(model).await?);
        run_blocking(move || decode_variable_keys(blob)).await.map_err(ApiError::failed)
    }

    pub(super) async fn load_keyed_solution(
        &self,
        id: JobId,
        needs_keys: bool,
    ) -> Result<(JobRecord, KeyedSolution), ApiError> {
        let (record, model, values) = self.load_solution(id).await?;
        let solution = self.name_values((record.spec.model, model), values, needs_keys).await?;
        Ok((record, solution))
    }

    /// `values` is a solution of the model with `hash`.
    pub(super) async fn name_values(
        &self,
        (hash, model): (BlobHash, std::sync::Arc<shunter_reformulate::JobModel>),
        values: Vec<f64>,
        needs_keys: bool,
    ) -> Result<KeyedSolution, ApiError> {
        let keys = if needs_keys { self.load_model_keys(hash).await? } else { Vec::new() };
        let name_solution = move || {
            KeyedSolution::new(model.name_solution(&values), &model.linear.column_names, &keys)
        };
        Ok(run_blocking(name_solution).await)
    }

    /// Returns the record and the solution of job `id`. A replacement must run even without one.
    pub(super) async fn load_start_from_job(
        &self,
        id: JobId,
        submission: &mut Submission,
    ) -> Result<Option<(JobRecord, KeyedSolution)>, ApiError> {
        match self.load_keyed_solution(id, submission.variable_keys.is_some()).await {
            Ok(start) => Ok(Some(start)),
            Err(error)
                if error.code == ErrorCode::NoSolution && submission.options.after.is_some() =>
            {
                Ok(None)
            }
            Err(error) if error.code == ErrorCode::NoSolution => {
                submission
                    .model
                    .warnings
                    .push(format!("start: job {id} has no solution to start from"));
                Ok(None)
            }
            Err(error) => Err(error),
        }
    }
}

/// Derives every field of a job that follows from its model and its options. It has no starts and no relations.
pub(super) fn build_new_job(model: BlobHash, metadata: &JobMetadata) -> Result<NewJob, ApiError> {
    let level_bounds = metadata.levels.iter().map(LevelSummary::get_trivial_bound).collect();
    Ok(NewJob { level_bounds, ..NewJob::from_spec(build_spec(model, metadata)?) })
}

pub(super) fn build_spec(model: BlobHash, metadata: &JobMetadata) -> Result<JobSpec, ApiError> {
    let (options, sense) = (&metadata.options, get_sense(&metadata.model));
    Ok(JobSpec {
        request_id: options.request_id.clone().unwrap_or_default(),
        name: options.name.clone().unwrap_or_default(),
        model,
        options: convert_options(options, sense),
        // A later version may have deleted a setting of a stored job.
        settings: (!options.settings.is_empty())
            .then(|| super::options::encode_settings(options).unwrap_or_default()),
        metadata: serde_json::to_vec(metadata).map_err(ApiError::failed)?.into(),
    })
}
