//! Commits a client's write, at most once for each request id.

use std::time::Duration;

use shunter_client::{ApiError, ErrorCode, JobStatus};
use shunter_ledger::{
    Action, BlobHash, ConversionVerdict, JobId, JobRecord, Ledger, LedgerError, Operation, Reply,
    Request, RequestKey, Rules,
};
use tokio::{
    sync::MutexGuard,
    time::{Instant, sleep},
};

use super::{FULL_DISKS_MESSAGE, Service, describe_job, error::convert_error};
use crate::http::deadline::acquire_before_deadline;

pub const MAX_LABEL_BYTES: usize = 256;
/// The ledger stores this much of the message of a refusal.
const MAX_REFUSAL_BYTES: usize = 4096;
/// While the disks are full, the log may grow this far before only requests that free space commit.
const MAX_FULL_DISK_LOG_BYTES: u64 = 16 << 10;
/// That limit for the result of a repeated submit, which gives its client the existing job.
const MAX_FULL_DISK_RESUBMIT_LOG_BYTES: u64 = 64 << 10;
const COMPACTION_TIMEOUT: Duration = Duration::from_secs(2);

pub fn validate_label(option: &str, label: &str) -> Result<(), ApiError> {
    let length = label.len();
    if length > MAX_LABEL_BYTES {
        let message = format!("{option} has {length} bytes; the limit is {MAX_LABEL_BYTES}");
        return Err(ApiError::bad_input(message));
    }
    Ok(())
}

pub fn validate_request_id(request_id: &str) -> Result<(), ApiError> {
    if request_id.is_empty() {
        return Err(ApiError::bad_input("request_id is empty; omit it, or give a unique text"));
    }
    validate_label("request_id", request_id)
}

/// Hashes `parts` so that their boundaries count.
pub fn hash_parts(parts: &[&[u8]]) -> BlobHash {
    combine_hashes(parts.iter().map(|part| BlobHash::hash_bytes(part)))
}

pub fn combine_hashes(hashes: impl Iterator<Item = BlobHash>) -> BlobHash {
    BlobHash::hash_bytes(&Vec::from_iter(hashes.flat_map(|hash| hash.0)))
}

/// `content` must be the same for all attempts of a request.
pub fn create_key(
    request_id: Option<&str>,
    content: &[&[u8]],
) -> Result<Option<RequestKey>, ApiError> {
    let Some(request_id) = request_id else { return Ok(None) };
    validate_request_id(request_id)?;
    let id_hash = BlobHash::hash_bytes(request_id.as_bytes());
    Ok(Some(RequestKey { id_hash, content_hash: hash_parts(content) }))
}

/// Reports the loss of the quorum after a commit.
pub fn convert_error_after_commit(error: ApiError) -> ApiError {
    match error.is_transient() {
        true => ApiError::new(ErrorCode::OutcomeUnknown, "quorum was lost after the change"),
        false => error,
    }
}

/// Returns the existing job, if `operation` is a repeated submit that does not change it.
fn get_matched_job(operation: &Operation) -> Option<JobId> {
    match operation {
        Operation::RecordResult(Ok(Reply::Submitted(id))) => Some(*id),
        _ => None,
    }
}

impl Service {
    /// Returns the job for the reply to a committed write. If the job has been deleted since the
    /// write's first attempt, that is its last state.
    pub(super) async fn read_written_job(
        &self,
        id: JobId,
    ) -> Result<(JobRecord, JobStatus), ApiError> {
        let read_status = async {
            let record = self.read_shown_record(id).await?;
            self.build_status(&record).await.map(|job| (record, job))
        };
        match read_status.await {
            Err(error) if error.code == ErrorCode::UnknownJob => {
                let find_record = |ledger: &Ledger| ledger.find_deleted_record(id);
                let record = self.coordinator.read(find_record).await.map_err(convert_error)?;
                let mut record = record.ok_or(error)?;
                // A job that an earlier version has deleted cannot be checked.
                record.apply_verdict(ConversionVerdict::Retire { is_model_reusable: false });
                let mut job = JobStatus { is_resumable: false, ..describe_job(&record)? };
                job.warnings.push(format!("job {id} has been deleted since this request"));
                Ok((record, job))
            }
            result => result,
        }
    }

    /// Commits `refusal` for a request that this coordinator cannot read. Another one may have
    /// committed a request with `request_id`, which may or may not be an attempt of this one.
    pub(crate) async fn refuse_unread_request(
        &self,
        request_id: Option<&str>,
        refusal: ApiError,
    ) -> Result<(), ApiError> {
        let Some(key) = create_key(request_id, &[])? else { return Err(refusal) };
        let key = RequestKey { content_hash: RequestKey::UNREAD_CONTENT, ..key };
        drop(self.commit_request(Some(key), Err(refusal)).await?);
        let message = "a request with this id has taken effect, but this coordinator lacks the \
                       memory to compare it with this request";
        Err(ApiError::new(ErrorCode::OutcomeUnknown, message))
    }

    /// Commits `operation`, and returns the result of the first attempt with this `key`. No other
    /// write commits while the guard lives, so a status that is read under it is the result of this one.
    ///
    /// A refusal is committed too. It may depend on the state of a job, so another attempt may have
    /// passed before it, or could pass after it.
    pub(super) async fn commit_request(
        &self,
        key: Option<RequestKey>,
        operation: Result<Operation, ApiError>,
    ) -> Result<(Reply, MutexGuard<'_, ()>), ApiError> {
        let operation = match operation {
            Err(error) if key.is_some() && !error.is_transient() => {
                let ApiError { code, mut message, .. } = error;
                message.truncate(message.floor_char_boundary(MAX_REFUSAL_BYTES));
                let code = serde_plain::to_string(&code).map_err(ApiError::failed)?;
                Operation::RecordResult(Err(LedgerError::Refused { code, message }))
            }
            operation => operation?,
        };
        // A leader that is already cut off proposes nothing. Without a quorum this waits for a
        // timeout, which must not add up over the queue of the lock.
        self.confirm_leader().await?;
        if get_matched_job(&operation).is_some() {
            self.wait_for_compaction(key, &operation).await;
        }
        let _shared = match operation {
            Operation::Change { job, start: Some(_), .. } | Operation::Resubmit { job, .. } => {
                Some(self.coordinator.get_solution_lock(job).read_owned().await)
            }
            _ => None,
        };
        let guard = acquire_before_deadline(self.change_lock.lock(), self.get_round_trip()).await?;
        self.check_cluster_token()?;
        if self.lacks_space_for(key, &operation) {
            return Ok((self.find_committed_reply(key, &operation).await?, guard));
        }
        // Under the earlier rules, an author could turn a result that the leader has found into a refusal.
        let has_author =
            !matches!(operation, Operation::RecordResult(_)) || self.get_rules() >= Rules::Version5;
        let author = has_author.then_some(self.author);
        let action = Action::Request(Box::new(Request { key, operation, author }));
        Ok((self.coordinator.propose(action).await.map_err(convert_error)?, guard))
    }

    /// Disks that have just filled get a snapshot, after which the log has room for `operation`.
    async fn wait_for_compaction(&self, key: Option<RequestKey>, operation: &Operation) {
        let is_recorded = || {
            key.is_none_or(|key| {
                self.coordinator.get_replica().with_state(|state| {
                    state.0.find_request_result(key, Some(self.author)).is_some()
                })
            })
        };
        let deadline = Instant::now() + COMPACTION_TIMEOUT;
        while self.lacks_space_for(key, operation) && !is_recorded() && Instant::now() < deadline {
            sleep(COMPACTION_TIMEOUT / 40).await;
        }
    }

    /// Returns whether the entry of `operation` would use the reserve that `delete` needs.
    fn lacks_space_for(&self, key: Option<RequestKey>, operation: &Operation) -> bool {
        let replica = self.coordinator.get_replica();
        let may_free_space = |ledger: &Ledger| {
            let is_active = |id: &JobId| Some(ledger.get_job(*id).ok()?.record.status.is_active());
            let has_effect = match operation {
                Operation::Cancel(id) => is_active(id) == Some(true),
                Operation::Delete(id) => is_active(id) == Some(false),
                Operation::RevokeToken(hash) => ledger.tokens.find_valid_token(*hash).is_some(),
                // The result of a membership change, which can replace a full disk.
                Operation::RecordResult(result) => matches!(result, Ok(Reply::Done)),
                _ => false,
            };
            // The ledger gives a repeated request its first result, and applies nothing.
            has_effect
                && key
                    .is_none_or(|key| ledger.find_request_result(key, Some(self.author)).is_none())
                && ledger.authorize_operation(self.author, operation).is_ok()
        };
        let is_unrecorded = |key| {
            replica
                .with_state(|state| state.0.find_request_result(key, Some(self.author)).is_none())
        };
        let max_log_bytes = match get_matched_job(operation) {
            Some(_) if key.is_some_and(is_unrecorded) => MAX_FULL_DISK_RESUBMIT_LOG_BYTES,
            _ => MAX_FULL_DISK_LOG_BYTES,
        };
        replica.is_out_of_space()
            && replica.get_health().log_bytes > max_log_bytes
            && !replica.with_state(|state| may_free_space(&state.0))
    }

    /// Returns the result of an earlier attempt with `key`, or the job that a submit without a `key` has matched.
    /// Neither needs an entry. Otherwise the error is `no_quorum`, which leaves the outcome of the other attempts open.
    async fn find_committed_reply(
        &self,
        key: Option<RequestKey>,
        operation: &Operation,
    ) -> Result<Reply, ApiError> {
        let find_result = |ledger: &Ledger| ledger.find_request_result(key?, Some(self.author));
        let existing_job =
            get_matched_job(operation).filter(|_| key.is_none()).map(|id| Ok(Reply::Submitted(id)));
        match self.coordinator.read(find_result).await.map_err(convert_error)?.or(existing_job) {
            Some(result) => result.map_err(convert_error),
            None => {
                let message =
                    format!("{FULL_DISKS_MESSAGE} (an active job needs `shunter cancel` first)");
                Err(ApiError {
                    is_out_of_space: true,
                    ..ApiError::new(ErrorCode::NoQuorum, message)
                })
            }
        }
    }
}
