//! The results of recent requests, refusals included, so that each takes effect at most once.

use std::collections::{BTreeMap, VecDeque};

use serde::{Deserialize, Serialize};

use crate::{Author, BlobHash, JobId, JobRecord, Ledger, LedgerError, Reply, RequestKey, Rules};

/// A result is forgotten when it is this old, and this many later ones exist. The count protects
/// against a clock that jumps.
const RETENTION_MS: u64 = 7 * 24 * 3600 * 1000;
const MIN_RETAINED_COUNT: usize = 10_000;
/// From [`Rules::Version5`] on, one result adds at most this to the age of the others, so that a
/// wrong clock cannot end their retention.
const MAX_AGE_STEP_MS: u64 = 6 * 3600 * 1000;
/// Under those rules, the retention is longer by this many steps.
const TOLERATED_JUMP_COUNT: u64 = 12;

#[derive(Clone, Default, Serialize, Deserialize)]
#[serde(deny_unknown_fields)]
pub(crate) struct RequestLog {
    /// The content hash and the result, by the hash of the id.
    results: BTreeMap<BlobHash, (BlobHash, Result<Reply, LedgerError>)>,
    /// The time and the hash of the id, in the order of the log.
    order: VecDeque<(u64, BlobHash)>,
    /// The jobs that were deleted since the oldest request, whose replies include a status.
    deleted_jobs: VecDeque<DeletedJob>,
    /// The wall clock of the last result. The other times lag behind it; see [`MAX_AGE_STEP_MS`].
    #[serde(default, skip_serializing_if = "Option::is_none")]
    last_unix_ms: Option<u64>,
}

#[derive(Clone, Serialize, Deserialize)]
#[serde(deny_unknown_fields)]
struct DeletedJob {
    deleted_unix_ms: u64,
    record: JobRecord,
}

impl Ledger {
    /// Returns the result of the first attempt of the request `key` by the user of `author`.
    pub fn find_request_result(
        &self,
        key: RequestKey,
        author: Option<Author>,
    ) -> Option<Result<Reply, LedgerError>> {
        let Some((user, user_key)) = self.create_user_key(key, author) else {
            return self.requests.find_result(key);
        };
        // The first attempt may be from before the rules changed. Its user is known only from a refusal.
        let is_foreign = |result: &Result<_, _>| matches!(result, Err(LedgerError::NotOwner { user: other, .. }) if other != user);
        let find_earlier = || self.requests.find_result(key).filter(|result| !is_foreign(result));
        self.requests.find_result(user_key).or_else(find_earlier)
    }

    pub(crate) fn record_request_result(
        &mut self,
        (key, author): (RequestKey, Option<Author>),
        result: Result<Reply, LedgerError>,
        unix_ms: u64,
    ) {
        let key = self.create_user_key(key, author).map_or(key, |(_, user_key)| user_key);
        self.requests.record_result(key, result, unix_ms, self.get_rules());
    }

    /// Returns `None` while all users share the request ids.
    fn create_user_key(
        &self,
        key: RequestKey,
        author: Option<Author>,
    ) -> Option<(&str, RequestKey)> {
        let user = self.find_user(author.filter(|_| self.get_rules() >= Rules::Version5)?)?;
        // No request id has this prefix, which is not UTF-8.
        let id_hash =
            BlobHash::hash_bytes(&[&[0xff][..], &key.id_hash.0, user.as_bytes()].concat());
        Some((user, RequestKey { id_hash, ..key }))
    }
}

impl RequestLog {
    pub fn find_result(&self, key: RequestKey) -> Option<Result<Reply, LedgerError>> {
        let (content_hash, result) = self.results.get(&key.id_hash)?;
        let is_unread = [*content_hash, key.content_hash].contains(&RequestKey::UNREAD_CONTENT);
        Some(match is_unread || *content_hash == key.content_hash {
            true => result.clone(),
            false => Err(LedgerError::RequestIdReused),
        })
    }

    pub fn record_result(
        &mut self,
        key: RequestKey,
        result: Result<Reply, LedgerError>,
        wall_unix_ms: u64,
        rules: Rules,
    ) {
        let (mut unix_ms, mut retention_ms) = (wall_unix_ms, RETENTION_MS);
        if rules >= Rules::Version5 {
            self.last_unix_ms = self.last_unix_ms.or(self.order.back().map(|&(time, _)| time));
            unix_ms = self.convert_time(wall_unix_ms);
            self.last_unix_ms = Some(wall_unix_ms);
            retention_ms += TOLERATED_JUMP_COUNT * MAX_AGE_STEP_MS;
        }
        self.results.insert(key.id_hash, (key.content_hash, result));
        self.order.push_back((unix_ms, key.id_hash));
        while self.order.len() > MIN_RETAINED_COUNT
            && let Some((_, id_hash)) = (self.order).pop_front_if(|(recorded_ms, _)| {
                unix_ms.saturating_sub(*recorded_ms) > retention_ms
            })
        {
            self.results.remove(&id_hash);
        }
        let oldest_ms = self.order.front().map_or(unix_ms, |&(recorded_ms, _)| recorded_ms);
        while self.deleted_jobs.pop_front_if(|job| job.deleted_unix_ms < oldest_ms).is_some() {}
    }

    /// Returns the time that `order` stores for a result at `unix_ms`.
    fn convert_time(&self, unix_ms: u64) -> u64 {
        match self.order.back().zip(self.last_unix_ms) {
            Some((&(stored_ms, _), wall_ms)) => {
                stored_ms + unix_ms.saturating_sub(wall_ms).min(MAX_AGE_STEP_MS)
            }
            None => unix_ms,
        }
    }

    /// Keeps `record` without the values of its solution.
    pub fn record_deletion(&mut self, mut record: JobRecord, unix_ms: u64) {
        let unix_ms = self.convert_time(unix_ms);
        // The clock may have stepped back since a request for the job.
        let deleted_unix_ms =
            self.order.iter().map(|&(recorded_ms, _)| recorded_ms).fold(unix_ms, u64::max);
        let solutions = record.incumbent.iter_mut().chain(record.levels.iter_incumbents_mut());
        record.relations.retained_plan = None;
        solutions.for_each(|solution| solution.difference = Default::default());
        self.deleted_jobs.push_back(DeletedJob { deleted_unix_ms, record });
    }

    pub fn find_deleted_record(&self, id: JobId) -> Option<JobRecord> {
        let job = self.deleted_jobs.iter().find(|job| job.record.id == id)?;
        Some(job.record.clone())
    }
}
