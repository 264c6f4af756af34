//! The operations that create and change jobs.

use bytes::Bytes;
use jiff::Timestamp;
use shunter_client::{ApiError, ErrorCode, JobOptions, JobStatus, JobUpdate, ModelSummary, Upload};
use shunter_ledger::{self as ledger, Action, BlobHash, JobChange, JobId, JobSpec, Reply};
use shunter_model::{Model, NamedSolution, ParsedModel};
use shunter_reformulate::{ChangePenalty, Options, reformulate_model};
use shunter_transport::run_blocking;

use super::{
    Service, parse_job_id,
    start::{PreparedStart, apply_fixings, parse_upload, prepare_start},
    status::{JobMetadata, get_sense},
};

const MAX_LABEL_BYTES: usize = 256;

/// Everything that defines a new job.
#[derive(Clone)]
pub struct Submission {
    pub model: ParsedModel,
    pub options: JobOptions,
    pub start: Option<Upload>,
    pub fix: Option<Upload>,
    pub decomposition: Option<Upload>,
}

/// A submission after matching and encoding.
struct PreparedJob {
    model_blob: Bytes,
    metadata: JobMetadata,
    start: Option<PreparedStart>,
}

impl Service {
    /// Creates a job, or finds the one with the same request id. It is durable on return.
    pub async fn submit_job(&self, mut submission: Submission) -> Result<JobStatus, ApiError> {
        let generate_request_id = || format!("{:032x}", rand::random::<u128>());
        let request_id =
            submission.options.request_id.get_or_insert_with(generate_request_id).clone();
        validate_options(&submission.options, &submission.model.model)?;
        let start_job = submission.options.start_job.as_deref().map(parse_job_id).transpose()?;
        let replaced_job = start_job.filter(|_| submission.options.replace);
        let start_solution = match (start_job, &submission.start) {
            (Some(_), Some(_)) if submission.options.change_penalty.is_none() => {
                return Err(ApiError::bad_input("give start or start_job, not both"));
            }
            (Some(id), _) => self.load_start_from_job(id, &mut submission).await?,
            (None, _) => None,
        };
        let PreparedJob { model_blob, mut metadata, start } =
            run_blocking(move || prepare_job(submission, start_solution)).await?;
        let model = self.put_blob(model_blob).await?;
        metadata.model.hash = model.to_string();
        let start_blob = self.put_start(start.as_ref()).await?;
        let spec = build_spec(model, &metadata)?;
        let (starts, rule_version) = (Vec::from_iter(start_blob), ledger::RULE_VERSION);
        let action = Action::CreateJob { spec, starts, replaced_job, rule_version };
        let submit = async {
            let (Reply::Submitted(id), _guard) = self.propose_change(action).await? else {
                return Err(ApiError::failed("the ledger did not reply to a submit with a job id"));
            };
            self.complete_change(id, start.zip(start_blob)).await
        };
        submit.await.map_err(|error| error.with_request_id(&request_id))
    }

    pub async fn cancel_job(&self, job_id: &str) -> Result<JobStatus, ApiError> {
        let id = parse_job_id(job_id)?;
        let (_, _guard) = self.propose_change(Action::Cancel(id)).await?;
        self.complete_change(id, None).await
    }

    pub async fn delete_job(&self, job_id: &str) -> Result<(), ApiError> {
        self.propose_change(Action::Delete(parse_job_id(job_id)?)).await.map(drop)
    }

    pub async fn update_job(&self, job_id: &str, update: JobUpdate) -> Result<JobStatus, ApiError> {
        if update == JobUpdate::default() {
            return Err(ApiError::bad_input("nothing to update; give a gap, a limit or a start"));
        }
        self.change_job(parse_job_id(job_id)?, update, Action::Update).await
    }

    /// Continues a stopped job. An expired limit that `update` does not replace is removed.
    pub async fn resume_job(
        &self,
        job_id: &str,
        mut update: JobUpdate,
    ) -> Result<JobStatus, ApiError> {
        let job = self.get_job(job_id).await?;
        let elapsed_seconds = job.elapsed_seconds;
        let is_used_up = |limit: &f64| job.is_resumable && *limit <= elapsed_seconds;
        if let Some(limit) = update.time_limit.filter(is_used_up) {
            return Err(ApiError::bad_input(format!(
                "job {job_id} has already run for {elapsed_seconds:.1} s, and the time limit of \
                 {limit} s covers all of its runs; give a larger limit, or none"
            )));
        }
        update.remove_time_limit |=
            update.time_limit.is_none() && job.options.time_limit.as_ref().is_some_and(is_used_up);
        update.remove_deadline |= update.deadline.is_none()
            && job.options.deadline.is_some_and(|deadline| deadline <= Timestamp::now());
        self.change_job(parse_job_id(job_id)?, update, Action::Resume).await
    }

    /// As [`Self::resume_job`], with `update` applied as given.
    pub async fn restart_job(
        &self,
        job_id: &str,
        update: JobUpdate,
    ) -> Result<JobStatus, ApiError> {
        self.change_job(parse_job_id(job_id)?, update, Action::Resume).await
    }

    async fn change_job(
        &self,
        id: JobId,
        update: JobUpdate,
        create_action: fn(JobId, JobChange) -> Action,
    ) -> Result<JobStatus, ApiError> {
        validate_limits(update.gap, update.time_limit)?;
        let mut change = JobChange {
            gap: update.gap,
            time_limit_seconds: merge_limit(update.time_limit, update.remove_time_limit)?,
            deadline_unix_ms: merge_limit(
                update.deadline.map(convert_deadline),
                update.remove_deadline,
            )?,
            start: None,
        };
        let mut start = None;
        if let Some(text) = update.start {
            let model = self.load_model(&self.read_record(id).await?).await?;
            let upload = Upload { file_name: "start".to_owned(), content: text.into() };
            let prepare =
                move || parse_upload(&upload).and_then(|named| prepare_start(&model, &named));
            start = Some(run_blocking(prepare).await?);
        }
        change.start = self.put_start(start.as_ref()).await?;
        let report = start.as_ref().map(|start| (start.name_match.clone(), start.warnings.clone()));
        let (_, _guard) = self.propose_change(create_action(id, change)).await?;
        let mut job = self.complete_change(id, start.zip(change.start)).await?;
        if let (Some((name_match, warnings)), Some(start)) = (report, &mut job.start) {
            start.name_match = Some(name_match);
            job.warnings.extend(warnings);
        }
        Ok(job)
    }

    /// Returns the status after a committed change. A feasible start is committed first, so that
    /// the reply already includes it, with or without workers.
    async fn complete_change(
        &self,
        id: JobId,
        start: Option<(PreparedStart, BlobHash)>,
    ) -> Result<JobStatus, ApiError> {
        if let Some((PreparedStart { feasible_values: Some(values), problem, .. }, blob)) = start {
            // On a failure the start stays pending, and a worker takes it up.
            if let Err(error) = self.accept_start(id, blob, values, problem).await {
                tracing::debug!(job_id = %id, %error, "cannot commit a feasible start");
            }
        }
        self.read_status(id).await.map_err(|error| match error.is_transient() {
            true => ApiError::new(ErrorCode::OutcomeUnknown, "quorum was lost after the change"),
            false => error,
        })
    }

    async fn put_start(&self, start: Option<&PreparedStart>) -> Result<Option<BlobHash>, ApiError> {
        let Some(start) = start else { return Ok(None) };
        Ok(Some(self.put_blob(start.blob.clone()).await?))
    }

    /// Returns the best solution of job `id`. A replacement must run even if there is none yet.
    async fn load_start_from_job(
        &self,
        id: JobId,
        submission: &mut Submission,
    ) -> Result<Option<NamedSolution>, ApiError> {
        match self.load_solution(id).await {
            Ok((_, model, values)) => {
                Ok(Some(run_blocking(move || model.name_solution(&values)).await))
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

fn prepare_job(
    submission: Submission,
    job_solution: Option<NamedSolution>,
) -> Result<PreparedJob, ApiError> {
    let ParsedModel { mut model, mut logic, mut warnings } = submission.model;
    model.problem.snap_integer_parts(&mut logic);
    let (fixed_count, fix_warnings) = match &submission.fix {
        Some(fix) => apply_fixings(&mut model, fix)?,
        None => (0, Vec::new()),
    };
    warnings.extend(fix_warnings);
    let file_solution = submission.start.as_ref().map(parse_upload).transpose()?;
    let reference = file_solution.as_ref().or(job_solution.as_ref());
    let options = build_reformulation_options(&submission.options, &model, reference)?;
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
    };
    let parse_blocks = |upload: Upload| {
        shunter_model::parse_decomposition(&*upload.content, &upload.file_name, &model)
            .map_err(ApiError::bad_file)
    };
    let mut row_blocks = submission.decomposition.map(parse_blocks).transpose()?;
    let mut model = reformulate_model(model, &logic, &options).map_err(ApiError::bad_input)?;
    model.linear.problem = model.linear.problem.normalize_integer_parts();
    row_blocks.iter_mut().for_each(|blocks| blocks.resize(model.linear.problem.row_count(), None));
    let start = job_solution.or(file_solution);
    let start = start.map(|solution| prepare_start(&model, &solution)).transpose()?;
    warnings.extend(start.iter().flat_map(|start| start.warnings.clone()));
    let start_match = start.as_ref().map(|start| start.name_match.clone());
    let metadata =
        JobMetadata { model: summary, options: submission.options, start_match, warnings };
    Ok(PreparedJob {
        model_blob: model.encode_blob_with_blocks(&row_blocks.unwrap_or_default()).into(),
        metadata,
        start,
    })
}

fn build_reformulation_options(
    options: &JobOptions,
    model: &Model,
    reference: Option<&NamedSolution>,
) -> Result<Options, ApiError> {
    let create_penalty = |penalty| {
        let message = "change_penalty needs start, or a start_job that has a solution";
        let reference = reference.ok_or_else(|| ApiError::bad_input(message))?;
        let matched = model.match_solution(reference).map_err(ApiError::bad_file);
        matched.map(|matched| ChangePenalty { penalty, reference: matched.values })
    };
    let patterns = options.relax_rows.iter().map(|text| text.parse());
    Ok(Options {
        relaxed_rows: patterns.collect::<Result<_, _>>().map_err(ApiError::bad_input)?,
        change_penalty: options.change_penalty.map(create_penalty).transpose()?,
        is_counting: options.count,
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

fn convert_deadline(deadline: Timestamp) -> u64 {
    deadline.as_millisecond().max(0) as u64
}

/// Returns `None` to keep a limit, and `Some(None)` to remove it.
fn merge_limit<T>(new_limit: Option<T>, is_removed: bool) -> Result<Option<Option<T>>, ApiError> {
    match (new_limit, is_removed) {
        (Some(_), true) => Err(ApiError::bad_input("an update cannot both set and remove a limit")),
        (None, false) => Ok(None),
        (new_limit, _) => Ok(Some(new_limit)),
    }
}

fn validate_limits(gap: Option<f64>, time_limit: Option<f64>) -> Result<(), ApiError> {
    for (option, value) in [("gap", gap), ("time_limit", time_limit)] {
        if let Some(value) = value.filter(|value| !(0.0..=1e15).contains(value)) {
            return Err(ApiError::bad_input(format!("{option} is {value}; expected 0 to 1e15")));
        }
    }
    Ok(())
}

fn validate_options(options: &JobOptions, model: &Model) -> Result<(), ApiError> {
    validate_limits(Some(options.gap), options.time_limit)?;
    for (option, label) in [("name", &options.name), ("request_id", &options.request_id)] {
        if let Some(length) =
            label.as_ref().map(String::len).filter(|&length| length > MAX_LABEL_BYTES)
        {
            let message = format!("{option} has {length} bytes; the limit is {MAX_LABEL_BYTES}");
            return Err(ApiError::bad_input(message));
        }
    }
    if options.request_id.as_deref() == Some("") {
        return Err(ApiError::bad_input("request_id is empty; omit it, or give a unique text"));
    }
    if options.replace && options.start_job.is_none() {
        return Err(ApiError::bad_input("replace needs start_job, the job to stop"));
    }
    let continuous_column = model.problem.is_integer.iter().position(|is_integer| !is_integer);
    if let Some(column) = continuous_column.filter(|_| options.count) {
        let name = &model.column_names[column];
        let message =
            format!("count needs a pure integer model, but variable {name} is continuous");
        return Err(ApiError::bad_input(message));
    }
    Ok(())
}
