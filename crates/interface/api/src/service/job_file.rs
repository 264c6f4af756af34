//! The file of an exported job, from which any cluster continues it.
//!
//! It has [`MAGIC`], the cluster version of its writer as four bytes, and the hash of that version and the job's
//! state. Then follow the state and each of its blobs in the order of their hashes, each after its length
//! as eight bytes. Numbers are little-endian. The state has the hashes of the blobs, so every byte is checked.

use std::collections::BTreeSet;

use bytes::{Buf, Bytes};
use futures::{Stream, StreamExt, TryStreamExt, stream};
use shunter_client::{ApiError, JobStatus, generate_request_id};
use shunter_ledger::{BlobHash, ImportedJob, Job, Operation, Reply, Rules};
use shunter_replication::MAX_COMMAND_BYTES;
use shunter_transport::run_blocking;

use super::{
    Service,
    error::convert_error,
    parse_job_id,
    request::{convert_error_after_commit, create_key, hash_parts},
};
use crate::http::memory::Demand;

const MAGIC: &[u8] = b"SHUNTER JOB 1\n";
/// Leaves room for the rest of the command.
const MAX_STATE_BYTES: usize = MAX_COMMAND_BYTES - (4 << 20);

struct JobFile {
    cluster_version: u32,
    state: Bytes,
    blobs: Vec<(BlobHash, Bytes)>,
}

fn list_blobs(job: &Job) -> BTreeSet<BlobHash> {
    job.list_stored_blobs().into_iter().collect()
}

fn encode_section(content: Bytes) -> [Bytes; 2] {
    [Bytes::copy_from_slice(&(content.len() as u64).to_le_bytes()), content]
}

fn create_damage_error(cause: &str) -> ApiError {
    ApiError::bad_file(format!("the exported job is damaged: {cause}"))
}

fn take_bytes(file: &mut Bytes, length: u64) -> Result<Bytes, ApiError> {
    match length <= file.len() as u64 {
        true => Ok(file.split_to(length as usize)),
        false => Err(create_damage_error("the file is truncated")),
    }
}

fn take_section(file: &mut Bytes) -> Result<Bytes, ApiError> {
    let length = take_bytes(file, 8)?.get_u64_le();
    take_bytes(file, length)
}

fn decode_file(mut file: Bytes) -> Result<JobFile, ApiError> {
    if !file.starts_with(MAGIC) {
        return Err(ApiError::bad_file(
            "the file is not one that `shunter export` of this or an earlier version has written",
        ));
    }
    file.advance(MAGIC.len());
    let (version_bytes, hash) = (take_bytes(&mut file, 4)?, take_bytes(&mut file, 32)?);
    let (cluster_version, state) = (version_bytes.clone().get_u32_le(), take_section(&mut file)?);
    if hash_parts(&[&version_bytes, &state]).0 != *hash {
        return Err(create_damage_error("the state of the job does not have its hash"));
    }
    let latest_version = Rules::LATEST.get_cluster_version();
    if cluster_version > latest_version {
        return Err(ApiError::bad_file(format!(
            "the job was exported at cluster version {cluster_version}, and this release has {latest_version}; upgrade the cluster"
        )));
    }
    let job = Job::decode_state(&state).map_err(|error| create_damage_error(&error.to_string()))?;
    let take_blob = |hash| match take_section(&mut file)? {
        blob if BlobHash::hash_bytes(&blob) == hash => Ok((hash, blob)),
        _ => Err(create_damage_error(&format!("blob {hash} does not have its hash"))),
    };
    let blobs = list_blobs(&job).into_iter().map(take_blob).collect::<Result<_, _>>()?;
    match file.len() {
        0 => Ok(JobFile { cluster_version, state, blobs }),
        length => Err(create_damage_error(&format!("{length} bytes follow its end"))),
    }
}

fn check_state_size(state: &[u8]) -> Result<(), ApiError> {
    match state.len() {
        length if length > MAX_STATE_BYTES => Err(ApiError::bad_input(format!(
            "the open tree and the records of the job have {length} bytes; the limit is {MAX_STATE_BYTES}"
        ))),
        _ => Ok(()),
    }
}

impl Service {
    /// Returns the chunks of the file, which has the committed state of one instant.
    pub async fn export_job(
        &self,
        job_id: &str,
    ) -> Result<impl Stream<Item = Result<Bytes, ApiError>> + use<>, ApiError> {
        let job = self.read_job(parse_job_id(job_id)?, Job::clone).await?;
        let version_bytes = self.get_rules().get_cluster_version().to_le_bytes();
        let (replica, hashes) = (self.coordinator.get_replica(), list_blobs(&job));
        let blob_sizes = hashes.iter().filter_map(|hash| replica.get_blob_size(&hash.0));
        let blob_bytes = blob_sizes.max().unwrap_or(0) as usize;
        self.reserve_memory(Demand::from_required_bytes(blob_bytes)).await?;
        let state = run_blocking(move || job.encode_state()).await;
        check_state_size(&state)?;
        let header = [MAGIC, &version_bytes, &hash_parts(&[&version_bytes, &state]).0].concat();
        let coordinator = self.coordinator.clone();
        let blobs = stream::iter(hashes).then(move |hash| {
            let coordinator = coordinator.clone();
            async move { coordinator.get_replica().get_blob(hash.0).await.map_err(convert_error) }
        });
        let sections = stream::iter([Ok(state.into())]).chain(blobs);
        let chunks = sections.map_ok(|content| stream::iter(encode_section(content).map(Ok)));
        Ok(stream::iter([Ok(header.into())]).chain(chunks.try_flatten()))
    }

    /// Creates a job from `file`. The attempts with one `request_id` create one job.
    pub async fn import_job(
        &self,
        file: Bytes,
        request_id: Option<&str>,
    ) -> Result<JobStatus, ApiError> {
        let JobFile { cluster_version, state, blobs } = run_blocking(|| decode_file(file)).await?;
        check_state_size(&state)?;
        let key = create_key(request_id, &[b"import", &state])?;
        self.confirm_leader().await?;
        let required = cluster_version.max(Rules::Version6.get_cluster_version());
        let current = self.get_rules().get_cluster_version();
        if current < required {
            let error = shunter_ledger::LedgerError::ClusterVersionTooLow { required, current };
            return Err(convert_error(error));
        }
        for (_, blob) in &blobs {
            self.coordinator.put_blob(blob.clone()).await.map_err(convert_error)?;
        }
        let blobs = blobs.into_iter().map(|(hash, _)| hash).collect();
        let request_id = request_id.map_or_else(generate_request_id, str::to_owned);
        let operation = Operation::Import(ImportedJob { state, blobs, request_id });
        let (Reply::Submitted(id), _) = self.commit_request(key, Ok(operation)).await? else {
            return Err(ApiError::failed("the reply to the import names no job"));
        };
        Ok(self.read_written_job(id).await.map_err(convert_error_after_commit)?.1)
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn file_of_a_later_cluster_version_is_refused_by_name() {
        let (version_bytes, state) = (99_u32.to_le_bytes(), Bytes::from_static(b"later fields"));
        let hash = hash_parts(&[&version_bytes, &state]);
        let file = [MAGIC, &version_bytes, &hash.0, &encode_section(state).concat()].concat();
        let error = decode_file(file.into()).err().unwrap();
        assert!(error.message.contains("cluster version 99"), "{error}");
    }
}
