//! The successor of a retired job: a new job that takes over its request id, and starts from its solution.

use shunter_client::{ApiError, ErrorCode, JobUpdate, ModelSummary, Upload};
use shunter_ledger::{BlobHash, JobRecord, Ledger, LedgerError, NewJob, Operation};
use shunter_model::{
    Array, DecodeError, add_optional_lists, decode_row_blocks, decode_variable_keys,
};
use shunter_reformulate::{JobModel, canonicalize_model, restore_fractional_bounds};

use super::{
    Service,
    error::convert_error,
    levels::build_level_spec,
    start::{prepare_start, run_preparation},
    status::JobMetadata,
    submit::build_spec,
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

fn canonicalize_blob(blob: Array<u8>) -> Result<Vec<u8>, DecodeError> {
    let mut model = JobModel::decode_blob(blob.clone())?;
    let (row_blocks, keys) = (decode_row_blocks(blob.clone())?, decode_variable_keys(blob)?);
    let (literal, mut logic) = (model.linear.problem.clone(), Default::default());
    let literal_sides = canonicalize_model(&mut model.linear, &mut logic, &Default::default(), &[]);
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
        mut job: NewJob,
    ) -> Result<Operation, ApiError> {
        let mut metadata: JobMetadata =
            serde_json::from_slice(&job.spec.metadata).map_err(ApiError::failed)?;
        if get_identity(&metadata) != get_identity(&JobMetadata::decode(retired)?) {
            let (request_id, job) = (job.spec.request_id, retired.id);
            return Ok(Operation::RecordResult(Err(LedgerError::RequestIdConflict {
                request_id,
                job,
            })));
        }
        if let Some(values) = self.load_values(retired).await? {
            let retired_model = self.load_model(retired).await?;
            let model = self.load_model_blob(job.spec.model).await?;
            let prepare = move |_: &_| prepare_start(&model, &retired_model.name_solution(&values));
            let spec = build_level_spec(&job.spec, job.spec.model, metadata.levels.is_empty());
            job.starts.insert(0, self.check_start(&spec, run_preparation(prepare).await).await?);
            metadata.start_index = job.starts.len() - 1;
        }
        metadata.warnings.push(format!(
            "this job repeats the search of job {}, whose results of an earlier version may be wrong",
            retired.id
        ));
        Ok(Operation::Submit(NewJob { spec: build_spec(job.spec.model, &metadata)?, ..job }))
    }

    /// The successor has the stored model and the gap of `retired`, and only the limits of `update`.
    pub(super) async fn prepare_resumed_successor(
        &self,
        retired: &JobRecord,
        update: &JobUpdate,
        start_file: Option<Upload>,
    ) -> Result<Operation, ApiError> {
        let model = self.store_successor_model(retired).await?;
        let mut metadata = JobMetadata::decode(retired)?;
        (metadata.start_match, metadata.start_blob) = (None, None);
        metadata.model.hash = model.to_string();
        metadata.options.gap = update.gap.unwrap_or(retired.spec.options.gap);
        (metadata.options.time_limit, metadata.options.deadline) =
            (update.time_limit, update.deadline);
        let mut job = NewJob::from_spec(build_spec(model, &metadata)?);
        if let Some(upload) = start_file {
            let record = JobRecord { spec: job.spec.clone(), ..retired.clone() };
            let (spec, start) = self.prepare_start_file(&record, upload).await?;
            job.starts.push(self.check_start(&spec, start).await?);
        }
        self.prepare_submitted_successor(retired, job).await
    }

    /// Returns the record of the successor of `record`, if it has one, and otherwise `record`.
    pub(super) async fn follow_successor(&self, record: JobRecord) -> Result<JobRecord, ApiError> {
        let find_record = |ledger: &Ledger| {
            Some(ledger.find_job_by_request_id(&record.spec.request_id)?.record.clone())
        };
        Ok(self.coordinator.read(find_record).await.map_err(convert_error)?.unwrap_or(record))
    }

    async fn store_successor_model(&self, retired: &JobRecord) -> Result<BlobHash, ApiError> {
        if !retired.is_resumable() {
            let message = format!(
                "job {0} has its logical constraints, penalties or fixings as an earlier version \
                 stored them; submit its files again with --start-job {0}",
                retired.id
            );
            return Err(ApiError::new(ErrorCode::Conflict, message));
        }
        let blob = Array::from_owner(self.get_blob(retired.spec.model).await?);
        let blob = run_preparation(|_| canonicalize_blob(blob)).await.map_err(ApiError::failed)?;
        self.put_blob(blob.into()).await
    }
}
