//! A submit whose request id already belongs to a job.

use shunter_client::{ApiError, JobOptions};
use shunter_ledger::{
    Action, BlobHash, CheckedStart, JobId, JobRecord, LedgerError, Operation, Reply,
};
use shunter_model::{Array, decode_row_blocks, expand_blob, read_compression_header};
use shunter_reformulate::JobModel;
use shunter_transport::run_blocking;

use super::{
    Service, Submission, change::StartFindings, error::convert_error, job_builder::build_job,
    start::run_preparation, status::JobMetadata, submit::build_spec,
};

/// Returns whether `options` asks for a `start_job` or a replacement that the job with `earlier_options` did not get.
fn changes_start_job(options: &JobOptions, earlier_options: &JobOptions) -> bool {
    options.start_job.is_some() && options.start_job != earlier_options.start_job
        || options.replace && !earlier_options.replace
}

/// Returns the last start of `operation`, if that is a submit for the model of `record`.
fn find_start(operation: &Operation, record: &JobRecord) -> Option<CheckedStart> {
    match operation {
        Operation::Submit(job) => {
            job.starts.last().filter(|_| job.spec.model == record.spec.model).cloned()
        }
        Operation::Resubmit { job, start } => (*job == record.id).then(|| start.clone()),
        _ => None,
    }
}

/// Returns whether both `blobs` have the same model, levels and decomposition. With `is_same_penalty`, they
/// may differ in the costs, columns and rows that implement the change penalty.
fn is_same_model(blobs: [Array<u8>; 2], is_same_penalty: bool) -> bool {
    let decode = |blob: Array<u8>| {
        let mut row_blocks = decode_row_blocks(blob.clone()).ok()?;
        // Auxiliary rows are last, and in no block.
        row_blocks.truncate(row_blocks.iter().rposition(Option::is_some).map_or(0, |row| row + 1));
        Some((JobModel::decode_blob(blob).ok()?, row_blocks))
    };
    let [Some((first, first_blocks)), Some((second, second_blocks))] = blobs.map(decode) else {
        return false;
    };
    first_blocks == second_blocks
        && first.get_levels() == second.get_levels()
        && (first.linear == second.linear
            || is_same_penalty && first.is_equal_without_change_penalty(&second))
}

impl Service {
    /// `record` is the job that has the request id of `submission`. It takes a start file that it lacks,
    /// but nothing from `start_job`, which may have improved or been deleted since.
    pub(super) async fn prepare_resubmit(
        &self,
        record: JobRecord,
        submission: Submission,
        submission_hash: BlobHash,
        findings: &mut Option<StartFindings>,
    ) -> Result<Operation, ApiError> {
        let (job, metadata) = (record.id, JobMetadata::decode(&record)?);
        let (options, start_file) = (submission.options.clone(), submission.start.clone());
        if changes_start_job(&options, &metadata.options) {
            let error = LedgerError::RequestIdConflict { request_id: record.spec.request_id, job };
            return Ok(Operation::RecordResult(Err(error)));
        }
        let has_hash = self.read_job(job, |job| job.submission_hash.is_some()).await?;
        let model = match has_hash && self.contains_blob(record.spec.model) {
            true => record.spec.model,
            false => self.rebuild_model(&record, submission).await?,
        };
        let spec = build_spec(model, &JobMetadata { options, ..metadata })?;
        let result =
            self.read_job(job, |job| job.match_submission(&spec, Some(submission_hash))).await?;
        if let Some(upload) = start_file.filter(|_| result.is_ok()) {
            let (spec, start) = self.prepare_start_file(&record, upload).await?;
            let blob = findings.insert(StartFindings::new(&start)).blob;
            if record.starts.iter().all(|earlier| earlier.blob != blob) {
                let start = self.check_start(&spec, start).await?;
                return Ok(Operation::Resubmit { job, start });
            }
        }
        Ok(Operation::RecordResult(result.map(Reply::Submitted)))
    }

    /// Returns the hash of the model of `submission`, and restores that blob if `record` has lost it.
    pub(super) async fn rebuild_model(
        &self,
        record: &JobRecord,
        mut submission: Submission,
    ) -> Result<BlobHash, ApiError> {
        let metadata = JobMetadata::decode(record)?;
        let is_same_penalty = metadata.options.change_penalty == submission.options.change_penalty;
        if !metadata.model.has_variable_keys {
            submission.variable_keys = None;
        }
        let mut job_solution = None;
        if let Some(id) = submission.parse_start_job()?.filter(|_| submission.start.is_none()) {
            let start = self.load_start_from_job(id, &mut submission).await;
            job_solution = start.ok().flatten().map(|(_, solution)| solution);
            // Without its reference the model cannot be restored, but the submit still finds its job.
            submission.options.change_penalty.take_if(|_| job_solution.is_none());
        }
        let stored_hash = record.spec.model;
        let (hash, blob) = run_preparation(move |_| {
            let mut blob = build_job(submission, job_solution)?.model_blob;
            // Storage formats up to 4 have large blobs without compression.
            let header = read_compression_header(Array::from_owner(blob.clone()));
            if header.is_some_and(|header| header.hash == stored_hash.0) {
                let expanded = expand_blob(Array::from_owner(blob)).map_err(ApiError::failed)?;
                blob = bytes::Bytes::from_owner(expanded);
            }
            Ok::<_, ApiError>((BlobHash::hash_bytes(&blob), blob))
        })
        .await?;
        // An earlier version stored other optional lists with the same model.
        if hash != record.spec.model && self.contains_blob(record.spec.model) {
            let blobs = [blob, self.get_blob(record.spec.model).await?].map(Array::from_owner);
            let is_same = run_blocking(move || is_same_model(blobs, is_same_penalty)).await;
            return Ok(if is_same { record.spec.model } else { hash });
        }
        if record.list_blobs().contains(&hash) && !self.contains_blob(hash) {
            let action = Action::ReplicateBlob(self.put_blob(blob).await?);
            self.coordinator.propose(action).await.map_err(convert_error)?;
        }
        Ok(hash)
    }

    /// A concurrent submit with the same request id may have created job `id` during the preparation of this
    /// one, and the ledger then compares only their models. Returns the start of `operation` if the job lacks
    /// it, and a conflict as for any repeated submit. Each attempt checks this, so a retry completes an earlier one.
    pub(super) fn find_dropped_start(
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
}
