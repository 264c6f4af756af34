//! The operations that create jobs.

use std::{sync::Arc, time::Duration};

use bytes::Bytes;
use shunter_client::{
    ApiError, ErrorCode, JobOptions, JobStatus, ModelSummary, Upload, generate_request_id,
};
use shunter_ledger::{
    self as ledger, Action, BlobHash, CheckedStart, JobId, JobRecord, JobSpec, Ledger, LedgerError,
    NewJob, Operation, Reply,
};
use shunter_model::{
    Array, EXACT_INTEGER_LIMIT, Model, NamedSolution, ParsedModel, add_optional_lists,
    decode_variable_keys,
};
use shunter_reformulate::{
    ChangePenalty, JobModel, Options, reformulate_until_stopped, reformulate_version_0_model,
};
use shunter_transport::run_blocking;
use tokio_util::sync::CancellationToken;

use super::{
    Service,
    change::{StartFindings, convert_deadline, validate_limits},
    error::convert_error,
    parse_job_id,
    request::{
        MAX_LABEL_BYTES, convert_error_after_commit, create_key, hash_parts, validate_label,
        validate_request_id,
    },
    solution::START_CHECK_TIMEOUT,
    start::{
        POSITIONAL_NAMES_WARNING, PreparedStart, apply_fixings, list_changed_bounds, parse_upload,
        prepare_start, run_preparation,
    },
    status::{JobMetadata, get_sense},
    variable_keys::{KeyedSolution, parse_variable_keys},
};

/// The longest row name, and a penalty.
const MAX_PATTERN_BYTES: usize = 4200;

/// Everything that defines a new job.
#[derive(Clone)]
pub struct Submission {
    pub model: ParsedModel,
    pub options: JobOptions,
    pub start: Option<Upload>,
    pub fix: Option<Upload>,
    pub decomposition: Option<Upload>,
    pub variable_keys: Option<Upload>,
}

/// What a new job does with the solution of its `start_job`.
#[derive(Clone, Copy, PartialEq)]
enum StoredSolution {
    /// Solves its continuous columns again, which can make it worse.
    UseAsStart,
    /// Never reports a worse solution, if this one is valid. That needs its default penalty too.
    Keep,
}

/// A submission after matching and encoding.
struct PreparedJob {
    model_blob: Bytes,
    metadata: JobMetadata,
    starts: Vec<PreparedStart>,
    /// The time for relaxing rows, whose default penalty takes LP solves.
    penalty_seconds: Option<f64>,
}

impl Submission {
    /// Hashes the files that define the job's model, apart from the start.
    fn hash_model_files(&mut self) -> BlobHash {
        // The name may come from the file name, which is no part of the model's identity.
        let name = std::mem::take(&mut self.model.model.name);
        let (model, logic) = (self.model.model.encode_blob(), format!("{:?}", self.model.logic));
        self.model.model.name = name;
        let (fix, decomposition) = (get_content(&self.fix), get_content(&self.decomposition));
        hash_parts(&[&model, logic.as_bytes(), fix, decomposition])
    }

    fn set_replaced_job(&mut self, job_id: &str) {
        let options = &mut self.options;
        (options.request_id, options.start_job) = (None, Some(job_id.to_owned()));
        options.replace = true;
    }

    /// Returns whether the reference of the change penalty is the solution of `start_job`.
    fn has_job_as_reference(&self) -> bool {
        self.options.change_penalty.is_some()
            && self.start.is_none()
            && self.options.start_job.is_some()
    }
}

fn get_limits(options: &JobOptions) -> (f64, Option<f64>, Option<u64>) {
    (options.gap, options.time_limit, options.deadline.map(convert_deadline))
}

/// Returns whether `options` asks for a `start_job` or a replacement that the job with `earlier_options` did not get.
fn changes_start_job(options: &JobOptions, earlier_options: &JobOptions) -> bool {
    options.start_job.is_some() && options.start_job != earlier_options.start_job
        || options.replace && !earlier_options.replace
}

/// Returns the last start of `operation`, if that is a submit for the model of `record`.
fn find_start(operation: &Operation, record: &JobRecord) -> Option<CheckedStart> {
    match operation {
        Operation::Submit(job) | Operation::Replace { job, .. } => {
            job.starts.last().filter(|_| job.spec.model == record.spec.model).cloned()
        }
        Operation::Resubmit { job, start } => (*job == record.id).then(|| start.clone()),
        Operation::WithPreparation { operation, .. } => find_start(operation, record),
        _ => None,
    }
}

fn get_content(upload: &Option<Upload>) -> &[u8] {
    upload.as_ref().map_or(&[], |upload| &upload.content)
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

    /// As [`Self::replace_job`], but the default penalty stays, and a valid solution keeps what it gains
    /// from the feasibility tolerance. `submission` must have the model files of `job_id`.
    pub async fn replace_job_keeping_solution(
        &self,
        job_id: &str,
        mut submission: Submission,
    ) -> Result<JobStatus, ApiError> {
        submission.set_replaced_job(job_id);
        self.create_job(submission, None, StoredSolution::Keep).await
    }

    async fn create_job(
        &self,
        mut submission: Submission,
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
            // The replaced job must not improve between the read of its solution and its stop.
            let JobOptions { start_job, replace, .. } = &submission.options;
            let _exclusive = match start_job.as_deref().filter(|_| *replace).map(parse_job_id) {
                Some(Ok(id)) => {
                    self.confirm_leader().await?;
                    Some(self.coordinator.get_solution_lock(id).write_owned().await)
                }
                _ => None,
            };
            loop {
                let retry = submission.options.replace.then(|| submission.clone());
                let mut findings = None;
                let operation = self
                    .prepare_submit(submission, files_hash, stored_solution, &mut findings)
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
        if get_limits(&job.options) != get_limits(&options) {
            job.warnings.push(format!(
                "the request id belongs to job {}, which keeps its own gap, time limit and deadline; \
                 `shunter update` or `shunter resume` changes them",
                job.job_id
            ));
        }
        Ok(job)
    }

    /// A concurrent submit with the same request id may have created job `id` during the preparation of this
    /// one, and the ledger then compares only their models. Returns the start of `operation` if the job lacks
    /// it, and a conflict as for any repeated submit. Each attempt checks this, so a retry completes an earlier one.
    fn find_dropped_start(
        &self,
        id: JobId,
        options: &JobOptions,
        operation: Option<Operation>,
    ) -> Result<Option<CheckedStart>, ApiError> {
        let replica = self.coordinator.get_replica();
        let Ok(record) =
            replica.with_state(|state| state.0.get_job(id).map(|job| job.record.clone()))
        else {
            return Ok(None);
        };
        if changes_start_job(options, &JobMetadata::decode(&record)?.options) {
            let request_id = record.spec.request_id;
            return Err(convert_error(LedgerError::RequestIdConflict { request_id, job: id }));
        }
        let start = operation.and_then(|operation| find_start(&operation, &record));
        Ok(start
            .filter(|checked| record.starts.iter().all(|start| start.blob != checked.start.blob)))
    }

    /// Sets `findings`, since after a repeated or concurrent submit the start may not be the job's latest.
    async fn prepare_submit(
        &self,
        mut submission: Submission,
        files_hash: BlobHash,
        stored_solution: StoredSolution,
        findings: &mut Option<StartFindings>,
    ) -> Result<Operation, ApiError> {
        let options = submission.options.clone();
        let start_job = options.start_job.as_deref().map(parse_job_id).transpose()?;
        let penalties =
            serde_json::to_vec(&(start_job, options.change_penalty, &options.relax_rows));
        let penalties = penalties.map_err(ApiError::failed)?;
        let submission_hash =
            submission.has_job_as_reference().then(|| hash_parts(&[&files_hash.0, &penalties]));
        // A retry does not read `start_job`, which may have improved or been deleted since.
        let request_id = options.request_id.as_deref().unwrap_or_default();
        let find_job = |ledger: &Ledger| {
            let job = ledger.find_job_by_request_id(request_id)?;
            // An earlier version stored no `submission_hash`, so its model has to be built again.
            Some((job.record.clone(), submission_hash.is_none() || job.submission_hash.is_some()))
        };
        let (earlier_job, is_comparable) =
            self.coordinator.read(find_job).await.map_err(convert_error)?.unzip();
        let needs_start_job = is_comparable != Some(true);
        let (start_objective, mut job_solution) = match start_job.filter(|_| needs_start_job) {
            Some(id) => self.load_start_from_job(id, &mut submission).await?.unzip(),
            None => (None, None),
        };
        let is_matched_by_hash = !needs_start_job && submission_hash.is_some();
        if is_matched_by_hash {
            // A lost model can be built again while `start_job` has the same solution.
            if let Some((job, id)) = earlier_job.as_ref().zip(start_job)
                && !self.contains_blob(job.spec.model)
                && let Ok(start) = self.load_start_from_job(id, &mut submission).await
            {
                job_solution = start.map(|(_, solution)| solution);
            }
            submission.options.change_penalty.take_if(|_| job_solution.is_none());
        }
        if let Some(job) = &earlier_job
            && !JobMetadata::decode(job)?.model.has_variable_keys
        {
            submission.variable_keys = None;
        }
        let version_0_model = earlier_job.as_ref().and_then(JobRecord::get_version_0_model);
        let is_version_0 = version_0_model.is_some();
        let replaced_id = start_job.filter(|_| stored_solution == StoredSolution::Keep);
        let earlier_model = match &earlier_job {
            Some(job)
                if is_version_0
                    || !options.relax_rows.is_empty()
                        && JobMetadata::decode(job)?.options.relax_rows == options.relax_rows =>
            {
                let hash = version_0_model.unwrap_or(job.spec.model);
                match self.contains_blob(hash) {
                    true => Some(self.load_model_blob(hash).await?),
                    false => None,
                }
            }
            _ => match replaced_id.filter(|_| !options.relax_rows.is_empty()) {
                Some(id) => Some(self.load_model(&self.read_record(id).await?).await?),
                None => None,
            },
        };
        let prepare = move |cancellation: &_| {
            prepare_job(
                submission,
                job_solution,
                earlier_model,
                is_version_0,
                stored_solution,
                cancellation,
            )
        };
        let mut prepared = run_preparation(prepare).await?;
        if is_matched_by_hash {
            prepared.starts.clear();
        }
        *findings =
            prepared.starts.last().zip(prepared.metadata.start_blob).map(|(start, blob)| {
                StartFindings {
                    blob,
                    name_match: start.name_match.clone(),
                    warnings: start.warnings.clone(),
                }
            });
        if let Some(record) = earlier_job {
            return self.prepare_resubmit(record, prepared, submission_hash).await;
        }
        let PreparedJob { model_blob, mut metadata, starts, penalty_seconds } = prepared;
        let model = self.put_blob(model_blob).await?;
        metadata.model.hash = model.to_string();
        let mut job = NewJob::from_spec(build_spec(model, &metadata)?);
        (job.submission_hash, job.replaced_job) =
            (submission_hash, start_job.filter(|_| options.replace));
        let mut starts = starts.into_iter();
        if let Some(id) = replaced_id.filter(|_| start_objective.is_some())
            && let Some(start) = starts.next()
        {
            let (checked, warning) = self.check_stored_solution(&job.spec, start, id).await?;
            job.starts.push(checked);
            metadata.warnings.extend(warning);
            job.spec = build_spec(model, &metadata)?;
        }
        for start in starts {
            let checked = self.check_start(&job.spec, start, START_CHECK_TIMEOUT).await?;
            job.starts.push(checked);
        }
        // The solution lock covers neither the commits of another leader nor those of abandoned requests.
        let operation = match options.replace {
            true => Operation::Replace { job, replaced_objective: start_objective },
            false => Operation::Submit(job),
        };
        Ok(match penalty_seconds {
            Some(running_seconds) => {
                Operation::WithPreparation { operation: operation.into(), running_seconds }
            }
            None => operation,
        })
    }

    /// `record` is the job that has the request id of `prepared`.
    async fn prepare_resubmit(
        &self,
        record: JobRecord,
        prepared: PreparedJob,
        submission_hash: Option<BlobHash>,
    ) -> Result<Operation, ApiError> {
        let PreparedJob { model_blob, metadata, mut starts, .. } = prepared;
        let (model, model_blob) =
            run_blocking(|| (BlobHash::hash_bytes(&model_blob), model_blob)).await;
        if model == record.spec.model && !self.contains_blob(model) {
            let action = Action::ReplicateBlob(self.put_blob(model_blob).await?);
            self.coordinator.propose(action).await.map_err(convert_error)?;
        } else {
            drop(model_blob);
        }
        let (spec, job) = (build_spec(model, &metadata)?, record.id);
        let (options, earlier_options) = (&metadata.options, JobMetadata::decode(&record)?.options);
        if changes_start_job(options, &earlier_options) {
            let error = LedgerError::RequestIdConflict { request_id: spec.request_id, job };
            return Ok(Operation::RecordResult(Err(error)));
        }
        let result = self.read_job(job, |job| job.match_submission(&spec, submission_hash)).await?;
        let is_start_new =
            record.starts.iter().all(|start| Some(start.blob) != metadata.start_blob);
        Ok(match starts.pop().filter(|_| is_start_new && result.is_ok()) {
            Some(start) => Operation::Resubmit {
                job,
                start: self.check_start(&record.spec, start, START_CHECK_TIMEOUT).await?,
            },
            None => Operation::RecordResult(result.map(Reply::Submitted)),
        })
    }

    /// Returns the objective and the solution of job `id`. A replacement must run even without one.
    async fn load_start_from_job(
        &self,
        id: JobId,
        submission: &mut Submission,
    ) -> Result<Option<(f64, KeyedSolution)>, ApiError> {
        match self.load_solution(id).await {
            Ok((record, model, values)) => {
                let mut keys = Vec::new();
                if submission.variable_keys.is_some() {
                    let blob = Array::from_owner(self.get_blob(record.spec.model).await?);
                    let decoded = run_blocking(move || decode_variable_keys(blob)).await;
                    keys = decoded.map_err(ApiError::failed)?;
                }
                let name_solution = move || {
                    KeyedSolution::new(
                        model.name_solution(&values),
                        &model.linear.column_names,
                        &keys,
                    )
                };
                let solution = run_blocking(name_solution).await;
                Ok(record.get_objective().map(|objective| (objective, solution)))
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

/// With `earlier_model`, the blob is for a comparison with that stored model. `is_version_0` refers to its rules.
fn prepare_job(
    submission: Submission,
    job_solution: Option<KeyedSolution>,
    earlier_model: Option<Arc<JobModel>>,
    is_version_0: bool,
    stored_solution: StoredSolution,
    cancellation: &CancellationToken,
) -> Result<PreparedJob, ApiError> {
    let ParsedModel { mut model, mut logic, mut warnings } = submission.model;
    if is_version_0 {
        // An upgrade rounds the other sides, but cannot recover those of a linearized constraint.
        model.problem.clone().snap_integer_parts(&mut logic);
    } else {
        model.problem.snap_integer_parts(&mut logic);
    }
    let unfixed_problem = model.problem.clone();
    let (fixed_count, fix_warnings) = match &submission.fix {
        Some(fix) => apply_fixings(&mut model, fix)?,
        None => (0, Vec::new()),
    };
    let mut unfixed_bounds = list_changed_bounds(unfixed_problem, &model.problem);
    warnings.extend(fix_warnings);
    if submission.options.count {
        check_countable(&model)?;
    }
    let file_solution =
        submission.start.as_ref().map(|start| parse_upload(start, &model)).transpose()?;
    let keys = parse_variable_keys(get_content(&submission.variable_keys), &model.column_names)?;
    let job_solution =
        job_solution.map(|solution| solution.rename_variables(&model.column_names, &keys));
    let reference = file_solution.as_ref().or(job_solution.as_ref());
    let options =
        build_reformulation_options(&submission.options, &model, reference, earlier_model)?;
    // The name may come from the file name, which is no part of the model's identity.
    let name = std::mem::take(&mut model.name);
    let summary = ModelSummary {
        name: name[..name.floor_char_boundary(MAX_LABEL_BYTES)].to_owned(),
        hash: String::new(),
        is_maximization: model.sense == shunter_model::Sense::Maximize,
        row_count: model.problem.row_count(),
        column_count: model.problem.column_count(),
        integer_count: model.problem.is_integer.iter().filter(|&&is_integer| is_integer).count(),
        nonzero_count: model.problem.nonzero_count(),
        fixed_count,
        has_variable_keys: !keys.is_empty(),
    };
    let parse_blocks = |upload: Upload| {
        shunter_model::parse_decomposition(&*upload.content, &upload.file_name, &model)
            .map_err(ApiError::bad_file)
    };
    let mut row_blocks = submission.decomposition.map(parse_blocks).transpose()?;
    let started_at = tokio::time::Instant::now();
    let mut model = match is_version_0 {
        true => reformulate_version_0_model(model, &logic, &options),
        false => {
            reformulate_until_stopped(model, &logic, &options, &|| cancellation.is_cancelled())
        }
    }
    .map_err(ApiError::bad_input)?;
    let penalty_seconds =
        (!options.relaxed_rows.is_empty()).then(|| started_at.elapsed().as_secs_f64());
    if !is_version_0 {
        model.linear.problem = model.linear.problem.normalize_integer_parts();
        check_integer_magnitudes(&model.linear)?;
    }
    if let Some(stored) = options
        .earlier_model
        .as_deref()
        .filter(|stored| is_version_0 && model.is_equal_up_to_rounding(stored))
    {
        model = stored.clone();
    }
    row_blocks.iter_mut().for_each(|blocks| blocks.resize(model.linear.problem.row_count(), None));
    let ignores_margins = !is_version_0
        && shunter_search::has_only_fixed_margins(&model.linear.problem, &unfixed_bounds);
    model.linear.problem.ignores_margins = ignores_margins;
    let solutions = job_solution.iter().chain(&file_solution);
    let has_fixing = |column| unfixed_bounds.binary_search_by_key(&column, |entry| entry.0).is_ok();
    let mut starts =
        Vec::from_iter(solutions.map(|solution| prepare_start(&model, solution, has_fixing)));
    if stored_solution == StoredSolution::Keep && job_solution.is_some() {
        // `job_solution` belongs to the same model files, so its names denote the same columns.
        starts[0].warnings.retain(|warning| !warning.ends_with(POSITIONAL_NAMES_WARNING));
    }
    starts.dedup_by(|later, earlier| later.blob == earlier.blob);
    warnings.extend(starts.iter().flat_map(|start| start.warnings.clone()));
    let metadata = JobMetadata {
        model: summary,
        options: submission.options,
        start_match: starts.last().map(|start| start.name_match.clone()),
        start_blob: starts.last().map(|start| BlobHash::hash_bytes(&start.blob)),
        start_index: starts.len().saturating_sub(1),
        warnings,
    };
    // Workers need these bounds only to ignore margins, and to decide the rule for amplified violations.
    if is_version_0
        || fixed_count > 0
            && !ignores_margins
            && !shunter_search::amplifies_tolerance(&model.linear.problem)
    {
        unfixed_bounds.clear();
    }
    let row_blocks = row_blocks.unwrap_or_default();
    let model_blob = model.encode_blob_with_blocks(&row_blocks);
    Ok(PreparedJob {
        penalty_seconds,
        model_blob: add_optional_lists(model_blob, &row_blocks, &unfixed_bounds, &keys).into(),
        metadata,
        starts,
    })
}

fn build_reformulation_options(
    options: &JobOptions,
    model: &Model,
    reference: Option<&NamedSolution>,
    earlier_model: Option<Arc<JobModel>>,
) -> Result<Options, ApiError> {
    let create_penalty = |penalty| -> Result<_, ApiError> {
        let message = "change_penalty needs start, or a start_job that has a solution";
        let reference = reference.ok_or_else(|| ApiError::bad_input(message))?;
        Ok(ChangePenalty { penalty, reference: model.match_solution(reference).values })
    };
    let patterns = options.relax_rows.iter().map(|text| text.parse());
    Ok(Options {
        relaxed_rows: patterns.collect::<Result<_, _>>().map_err(ApiError::bad_input)?,
        change_penalty: options.change_penalty.map(create_penalty).transpose()?,
        is_counting: options.count,
        solve_mip: Some(shunter_search::solve_small_problem),
        time_limit: options.time_limit.map(Duration::from_secs_f64),
        earlier_model,
    })
}

fn build_spec(model: BlobHash, metadata: &JobMetadata) -> Result<JobSpec, ApiError> {
    let (options, sense) = (&metadata.options, get_sense(&metadata.model));
    Ok(JobSpec {
        request_id: options.request_id.clone().unwrap_or_default(),
        name: options.name.clone().unwrap_or_default(),
        model,
        options: ledger::JobOptions {
            gap: options.gap,
            time_limit_seconds: options.time_limit,
            deadline_unix_ms: options.deadline.map(convert_deadline),
            objective_limit: options.cutoff.map(|cutoff| sense.convert_objective(cutoff)),
            is_counting: options.count,
            is_audited: options.audit,
            seed: options.seed,
        },
        metadata: serde_json::to_vec(metadata).map_err(ApiError::failed)?.into(),
    })
}

fn validate_options(options: &JobOptions) -> Result<(), ApiError> {
    validate_limits(Some(options.gap), options.time_limit)?;
    options.name.iter().try_for_each(|name| validate_label("name", name))?;
    options.request_id.iter().try_for_each(|request_id| validate_request_id(request_id))?;
    let mut pattern_lengths = options.relax_rows.iter().map(String::len);
    if let Some(length) = pattern_lengths.find(|&length| length > MAX_PATTERN_BYTES) {
        return Err(ApiError::bad_input(format!(
            "a relax_rows pattern has {length} bytes; the limit is {MAX_PATTERN_BYTES}"
        )));
    }
    if options.replace && options.start_job.is_none() {
        return Err(ApiError::bad_input("replace needs start_job, the job to stop"));
    }
    Ok(())
}

/// Refuses an integer column that is not fixed, and that a bound or a singleton row keeps beyond 2^53.
fn check_integer_magnitudes(model: &Model) -> Result<(), ApiError> {
    let problem = &model.problem;
    let get_bounds = |column: usize| (problem.column_lower[column], problem.column_upper[column]);
    let implied_bounds = (0..problem.row_count()).filter_map(|row| {
        let entries = problem.get_row(row);
        let (column, value) = entries.iter().next().filter(|_| entries.len() == 1)?;
        let (first, second) = (problem.row_lower[row] / value, problem.row_upper[row] / value);
        Some((column, (first.min(second), first.max(second))))
    });
    let is_out_of_range = |&(column, (lower, upper)): &(usize, (f64, f64))| {
        problem.is_integer[column]
            && problem.column_lower[column] < problem.column_upper[column]
            // Contradicting bounds make the model infeasible.
            && lower <= problem.column_upper[column]
            && upper >= problem.column_lower[column]
            && lower.max(-upper) >= EXACT_INTEGER_LIMIT
    };
    let bounds = (0..problem.column_count()).map(|column| (column, get_bounds(column)));
    match bounds.chain(implied_bounds).find(is_out_of_range) {
        Some((column, _)) => Err(ApiError::bad_input(format!(
            "integer variable {} needs a magnitude of at least 2^53 (9e15), where floating point does \
             not represent every integer; rescale it or make it continuous",
            model.column_names[column]
        ))),
        None => Ok(()),
    }
}

/// Allows fixed continuous columns, such as the constants that PuLP and Pyomo write.
fn check_countable(model: &Model) -> Result<(), ApiError> {
    let problem = &model.problem;
    let is_continuous = |&column: &usize| {
        !problem.is_integer[column] && problem.column_lower[column] != problem.column_upper[column]
    };
    if let Some(column) = (0..problem.column_count()).find(is_continuous) {
        let name = &model.column_names[column];
        let message =
            format!("count needs a pure integer model, but variable {name} is continuous");
        return Err(ApiError::bad_input(message));
    }
    Ok(())
}
