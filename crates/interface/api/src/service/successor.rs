//! The successor of a retired job: a new job that takes over its request id, and starts from its solution.

use shunter_client::{ApiError, ErrorCode, ModelSummary, Upload};
use shunter_ledger::{
    BlobHash, CheckedStart, JobChange, JobId, JobRecord, JobUpgrade, Ledger, LedgerError, NewJob,
    Operation, Rules, Start, StartOutcome,
};
use shunter_model::{
    Array, DecodeError, add_optional_lists, decode_row_blocks, decode_variable_keys,
};
use shunter_reformulate::{JobModel, canonicalize_model, restore_fractional_bounds};

use super::{
    Service,
    change::StartFindings,
    detail::list_allowance_names,
    error::convert_error,
    levels::build_level_spec,
    options::merge_options,
    solver_memory::WHOLE_POOL,
    start::{parse_upload, prepare_start, run_preparation},
    status::JobMetadata,
    submit::{build_new_job, build_spec},
    submit_relations::SubmitRelations,
    upgraded_jobs::{may_have_rounded_penalty, may_have_wrong_result},
};

/// Returns what every version derives from the same files and options, whatever numbers it stores.
fn get_identity(metadata: &JobMetadata) -> impl PartialEq + use<> {
    let ModelSummary {
        is_maximization, row_count, column_count, integer_count, fixed_count, ..
    } = metadata.model;
    let options = &metadata.options;
    (
        (is_maximization, row_count, column_count, integer_count, fixed_count),
        (options.cutoff, options.count, options.relax_rows.clone(), options.change_penalty),
    )
}

/// Returns whether the job of `record` is from storage formats 2 to 4, which stored no allowances, and no owner.
pub(super) fn has_literal_model(record: &JobRecord) -> bool {
    record.relations.owner.is_none()
}

fn format_successor_note(retired_id: JobId) -> String {
    format!("this job repeats the search of job {retired_id}")
}

/// Recognizes a successor from before [`Rules::Version5`], which only its warning connects to `retired_id`.
fn is_successor(record: &JobRecord, retired_id: JobId) -> bool {
    let prefix = format_successor_note(retired_id) + ",";
    JobMetadata::decode(record)
        .is_ok_and(|metadata| metadata.warnings.iter().any(|warning| warning.starts_with(&prefix)))
}

/// Returns the last job in the chain of successors that begins with job `id`.
pub(super) fn find_last_successor(ledger: &Ledger, id: JobId) -> Result<JobId, LedgerError> {
    let mut last = &ledger.get_job(id)?.record;
    while let Some(job) = ledger.find_successor(last).or_else(|| {
        ledger.find_request_id_holder(last).filter(|job| is_successor(&job.record, last.id))
    }) {
        last = &job.record;
    }
    Ok(last.id)
}

fn canonicalize_blob(blob: Array<u8>) -> Result<Vec<u8>, DecodeError> {
    let mut model = JobModel::decode_blob(blob.clone())?;
    let (row_blocks, keys) = (decode_row_blocks(blob.clone())?, decode_variable_keys(blob)?);
    let (literal, mut logic) = (model.linear.problem.clone(), Default::default());
    let literal_sides =
        canonicalize_model(&mut model.linear, &mut logic, &Default::default(), &[], None);
    let stated = restore_fractional_bounds(&model.linear.problem, &literal, &[]);
    model.linear.problem = model.linear.problem.round_integer_rows();
    // The rows and columns of a reformulated model are not the user's.
    let constraints = match model.is_reformulated() {
        true => Vec::new(),
        false => model.list_stated_constraints(&stated, &logic),
    };
    let blob = model.encode_blob_with_blocks(&row_blocks);
    let blob = add_optional_lists(blob, &row_blocks, &literal_sides, &keys, &constraints);
    Ok(shunter_model::compress_blob(blob).to_vec())
}

impl Service {
    /// `job` comes from a submit with the request id of `retired`.
    pub(super) async fn prepare_submitted_successor(
        &self,
        retired: &JobRecord,
        job: NewJob,
    ) -> Result<Operation, ApiError> {
        let metadata: JobMetadata =
            serde_json::from_slice(&job.spec.metadata).map_err(ApiError::failed)?;
        if get_identity(&metadata) != get_identity(&JobMetadata::decode(retired)?) {
            let (request_id, job) = (job.spec.request_id, retired.id);
            return Ok(Operation::RecordResult(Err(LedgerError::RequestIdConflict {
                request_id,
                job,
            })));
        }
        self.complete_successor(retired, &metadata, &job).await.map(Operation::Submit)
    }

    /// Builds the successor from the stored model and the current options of `retired`, with `change` applied.
    /// It has a time limit and a deadline only if `change` sets them. `findings` describes `start_file`.
    pub(super) async fn build_resumed_successor(
        &self,
        retired: &JobRecord,
        change: JobChange,
        start_file: Option<Upload>,
        findings: &mut Option<StartFindings>,
    ) -> Result<NewJob, ApiError> {
        let model = self.store_successor_model(retired).await?;
        let is_same_model = model == retired.spec.model;
        let mut metadata = JobMetadata::decode(retired)?;
        let mut options = retired.spec.options;
        (options.time_limit_seconds, options.deadline_unix_ms) = (None, None);
        change.update_options(&mut options);
        metadata.options = merge_options(metadata.options, options);
        metadata.start_blob = metadata.get_start_blob(retired).filter(|_| is_same_model);
        metadata.start_match.take_if(|_| metadata.start_blob.is_none());
        let summary = &mut metadata.model;
        summary.hash = model.to_string();
        (summary.allowance_count, summary.allowance_names) =
            list_allowance_names(&*self.load_model_blob(model).await?);
        let mut job = build_new_job(model, &metadata)?;
        let SubmitRelations { predecessor, start_source, .. } =
            self.inherit_relations(retired).await?;
        (job.predecessor, job.start_source) = (predecessor, start_source);
        job.resumed_job = (self.get_rules() >= Rules::Version5).then_some(retired.id);
        if is_same_model {
            job.submission_hash = self.read_job(retired.id, |job| job.submission_hash).await?;
        }
        let is_inherited = |start: &&Start| {
            (start.outcome == StartOutcome::Pending || Some(start.blob) == metadata.start_blob)
                && self.contains_blob(start.blob)
        };
        for start in retired.starts.iter().filter(is_inherited).cloned() {
            job.starts.push(CheckedStart { start, solution: None, level_model: None });
        }
        metadata.start_blob.take_if(|blob| !self.contains_blob(*blob));
        if let Some(upload) = start_file {
            let model = self.load_model_blob(model).await?;
            let prepare = move |_: &_| {
                parse_upload(&upload, &model.linear)
                    .map(|solution| prepare_start(&model, &solution))
            };
            let start = run_preparation(prepare).await?;
            *findings = Some(StartFindings::new(&start));
            let spec = build_level_spec(&job.spec, job.spec.model, metadata.levels.is_empty());
            job.starts.push(self.check_start(&spec, start).await?);
        }
        self.complete_successor(retired, &metadata, &job).await
    }

    /// Returns `job` with `metadata`, and with the solution and the pool of `retired`.
    async fn complete_successor(
        &self,
        retired: &JobRecord,
        metadata: &JobMetadata,
        job: &NewJob,
    ) -> Result<NewJob, ApiError> {
        let inherit = |service: Self| async move {
            service.inherit_solutions(retired, metadata.clone(), job.clone()).await
        };
        let used_bytes = self.get_reservation().get_peak_bytes();
        let reserve_pool = self.extend_request_memory(WHOLE_POOL);
        Ok(self.run_stored_solution_check(used_bytes, reserve_pool, inherit).await?.0)
    }

    async fn inherit_solutions(
        &self,
        retired: &JobRecord,
        mut metadata: JobMetadata,
        mut job: NewJob,
    ) -> Result<NewJob, ApiError> {
        if let Some(values) = self.load_values(retired).await? {
            let retired_model = self.load_model(retired).await?;
            let model = self.load_model_blob(job.spec.model).await?;
            let (record, memory) = (retired.clone(), self.completion_memory.clone());
            // A solution that may be the reason for the retirement needs its completion.
            let is_exact = !has_literal_model(retired)
                && job.spec.model == retired.spec.model
                && metadata.levels.is_empty();
            let prepare = move |_: &_| {
                let is_exact = is_exact
                    && !may_have_rounded_penalty(&record, &retired_model, Some(&values))
                    && !may_have_wrong_result(
                        &record,
                        &retired_model,
                        Some(&values),
                        &memory.create_check_guard(),
                    );
                (prepare_start(&model, &retired_model.name_solution(&values)), is_exact)
            };
            let spec = build_level_spec(&job.spec, job.spec.model, metadata.levels.is_empty());
            let (start, is_exact) = run_preparation(prepare).await;
            let checked = match is_exact {
                true => self.check_stored_solution(&spec, start, retired.id).await?,
                false => self.check_start(&spec, start).await?,
            };
            job.starts.insert(0, checked);
            for start in self.prepare_level_incumbents(retired, job.spec.model).await? {
                job.starts.insert(0, self.check_start(&spec, start).await?);
            }
        }
        if retired.get_rules() >= Rules::Version5 {
            job.pool_source = self.can_copy_pool(retired.id).then_some(retired.id);
        } else if job.spec.model == retired.spec.model && self.get_rules() >= Rules::Version5 {
            job.pool = self.complete_pool(retired, &job.spec, &mut job.starts).await?.0;
        }
        metadata.start_index = job.starts.len().saturating_sub(1);
        metadata
            .warnings
            .push(format!("{}, whose bound may be wrong", format_successor_note(retired.id)));
        job.spec = build_spec(job.spec.model, &metadata)?;
        self.restore_levels(retired, &mut job).await?;
        Ok(job)
    }

    pub(super) async fn follow_successors(&self, record: JobRecord) -> Result<JobRecord, ApiError> {
        let find_id = |ledger: &Ledger| find_last_successor(ledger, record.id);
        let id = self.coordinator.read(find_id).await.map_err(convert_error)?;
        self.read_record(id.map_err(convert_error)?).await
    }

    async fn store_successor_model(&self, retired: &JobRecord) -> Result<BlobHash, ApiError> {
        // Until the cluster version has risen, the record has the verdict of the earlier version.
        let outdated = JobUpgrade::Retire { is_model_reusable: false };
        if !retired.is_resumable()
            || retired.needs_upgrade(Rules::LATEST)
                && self.judge_upgrade(retired).await? == outdated
        {
            let message = format!(
                "the stored model of job {0} may differ from that of its files, because an earlier \
                 version reformulated it or changed its numbers, or because a part of the job is \
                 lost; submit its files again with --start-job {0}",
                retired.id
            );
            return Err(ApiError::new(ErrorCode::Conflict, message));
        }
        if !has_literal_model(retired) {
            return Ok(retired.spec.model);
        }
        let blob = Array::from_owner(self.get_blob(retired.spec.model).await?);
        let blob = run_preparation(|_| canonicalize_blob(blob)).await.map_err(ApiError::failed)?;
        self.put_blob(blob.into()).await
    }
}
