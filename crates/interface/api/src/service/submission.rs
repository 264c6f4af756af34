//! The files and options of a submit, their validation, and the hash that identifies their model.

use shunter_client::{ApiError, JobOptions, Upload};
use shunter_ledger::{BlobHash, JobId};
use shunter_model::{Logic, MAX_FEASIBILITY_TOLERANCE, ParsedModel};

use super::{
    options::validate_limits,
    parse_job_id,
    request::{combine_hashes, hash_parts, validate_label, validate_request_id},
};

const MAX_POOL_SIZE: u32 = 100;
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

impl Submission {
    /// Hashes the files that define the job's model, apart from the start.
    pub(super) fn hash_model_files(&self) -> BlobHash {
        // The name may come from the file name, which is no part of the model's identity.
        let model_hash = BlobHash(self.model.model.hash_without_name());
        // Jobs store the hash, so this text must not change. The model already has the auxiliary columns.
        let Logic { indicators, sets, semicontinuous, auxiliary_columns: _ } = &self.model.logic;
        let logic = format!(
            "Logic {{ indicators: {indicators:?}, sets: {sets:?}, semicontinuous: {semicontinuous:?} }}"
        );
        let (fix, decomposition) = (get_content(&self.fix), get_content(&self.decomposition));
        let levels = serde_json::to_vec(&self.model.levels).expect("plain data");
        let mut parts = vec![logic.as_bytes(), fix, decomposition];
        parts.extend((!self.model.levels.is_empty()).then_some(&levels[..]));
        let terms = Vec::from_iter(self.model.levels.iter().map(|level| &level.tolerance_terms));
        let encoded_terms = serde_json::to_vec(&terms).expect("plain data");
        parts.extend(terms.iter().any(|terms| !terms.is_empty()).then_some(&encoded_terms[..]));
        combine_hashes([model_hash].into_iter().chain(parts.into_iter().map(BlobHash::hash_bytes)))
    }

    /// Extends `files_hash` by the other inputs of the job's model. Jobs store the result, so a new
    /// option must leave it unchanged at its default value.
    pub(super) fn hash_model_inputs(&self, files_hash: BlobHash) -> Result<BlobHash, ApiError> {
        let JobOptions { change_penalty, relax_rows, feasibility_tolerance, .. } = &self.options;
        let reference_file = self.start.as_ref().filter(|_| change_penalty.is_some());
        let reference_job =
            self.parse_start_job()?.filter(|_| change_penalty.is_some() && self.start.is_none());
        let penalties = serde_json::to_vec(&(reference_job, change_penalty, relax_rows));
        let penalties = penalties.map_err(ApiError::failed)?;
        let mut parts = vec![&files_hash.0[..], &penalties];
        parts.extend(reference_file.map(|upload| &upload.content[..]));
        let tolerance =
            feasibility_tolerance.map(|value| format!("feasibility_tolerance={value:e}"));
        parts.extend(tolerance.as_ref().map(String::as_bytes));
        Ok(hash_parts(&parts))
    }

    pub(super) fn parse_start_job(&self) -> Result<Option<JobId>, ApiError> {
        self.options.start_job.as_deref().map(parse_job_id).transpose()
    }

    pub(super) fn set_replaced_job(&mut self, job_id: &str) {
        let options = &mut self.options;
        (options.request_id, options.start_job) = (None, Some(job_id.to_owned()));
        options.replace = true;
    }
}

pub(super) fn get_content(upload: &Option<Upload>) -> &[u8] {
    upload.as_ref().map_or(&[], |upload| &upload.content)
}

pub(super) fn validate_options(options: &JobOptions) -> Result<(), ApiError> {
    validate_limits(
        Some(options.gap),
        [options.time_limit, options.stall_time],
        options.max_threads,
    )?;
    super::options::encode_settings(options)?;
    options.name.iter().try_for_each(|name| validate_label("name", name))?;
    options.request_id.iter().try_for_each(|request_id| validate_request_id(request_id))?;
    let mut pattern_lengths = options.relax_rows.iter().map(String::len);
    if let Some(length) = pattern_lengths.find(|&length| length > MAX_PATTERN_BYTES) {
        return Err(ApiError::bad_input(format!(
            "a relax_rows pattern has {length} bytes; the limit is {MAX_PATTERN_BYTES}"
        )));
    }
    if let Some(value) = options
        .feasibility_tolerance
        .filter(|value| !(0.0..=MAX_FEASIBILITY_TOLERANCE).contains(value))
    {
        return Err(ApiError::bad_input(format!(
            "feasibility_tolerance is {value}; expected 0 to {MAX_FEASIBILITY_TOLERANCE}"
        )));
    }
    if options.after.is_some() && options.replace {
        return Err(ApiError::bad_input("give after or replace, not both"));
    }
    if options.after.is_some() && options.start_job.is_some() && options.change_penalty.is_some() {
        return Err(ApiError::bad_input(
            "change_penalty needs its plan at the submit, and after reads start_job later; wait for that job, or give start",
        ));
    }
    if let Some(size) = options.pool_size.filter(|size| !(1..=MAX_POOL_SIZE).contains(size)) {
        return Err(ApiError::bad_input(format!(
            "pool_size is {size}; expected 1 to {MAX_POOL_SIZE}"
        )));
    }
    if let Some(distance) =
        options.min_distance.filter(|&distance| distance == 0 || options.pool_size.is_none())
    {
        return Err(ApiError::bad_input(format!(
            "min_distance is {distance}; expected at least 1, and a pool_size"
        )));
    }
    if options.replace && options.start_job.is_none() {
        return Err(ApiError::bad_input("replace needs start_job, the job to stop"));
    }
    Ok(())
}
