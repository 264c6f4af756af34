//! The results of recent requests, refusals included, so that each takes effect at most once.

use std::collections::{BTreeMap, VecDeque};

use serde::{Deserialize, Serialize};

use crate::{
    command::{LedgerError, Reply, RequestKey},
    record::{BlobHash, JobRecord},
};

/// A result is forgotten when it is this old, and this many later ones exist. The count protects
/// against a clock that jumps.
const RETENTION_MS: u64 = 7 * 24 * 3600 * 1000;
const MIN_RETAINED_COUNT: usize = 10_000;

#[derive(Clone, Default, Serialize, Deserialize)]
pub(crate) struct RequestLog {
    /// The content hash and the result, by the hash of the id.
    results: BTreeMap<BlobHash, (BlobHash, Result<Reply, LedgerError>)>,
    /// The time and the hash of the id, in the order of the log.
    order: VecDeque<(u64, BlobHash)>,
    /// The jobs that were deleted since the oldest request, whose replies include a status.
    #[serde(skip)]
    pub deleted_jobs: VecDeque<DeletedJob>,
}

#[derive(Clone, Serialize, Deserialize)]
pub(crate) struct DeletedJob {
    pub deleted_unix_ms: u64,
    pub record: JobRecord,
    /// The serde form of `record` lacks it.
    pub rule_version: u8,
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
        unix_ms: u64,
    ) {
        self.results.insert(key.id_hash, (key.content_hash, result));
        self.order.push_back((unix_ms, key.id_hash));
        while self.order.len() > MIN_RETAINED_COUNT
            && let Some((_, id_hash)) = (self.order).pop_front_if(|(recorded_ms, _)| {
                unix_ms.saturating_sub(*recorded_ms) > RETENTION_MS
            })
        {
            self.results.remove(&id_hash);
        }
        let oldest_ms = self.order.front().map_or(unix_ms, |&(recorded_ms, _)| recorded_ms);
        while self.deleted_jobs.pop_front_if(|job| job.deleted_unix_ms < oldest_ms).is_some() {}
    }

    /// Keeps `record` without the values of its solution.
    pub fn record_deletion(&mut self, mut record: JobRecord, unix_ms: u64) {
        // The clock may have stepped back since a request for the job.
        let deleted_unix_ms =
            self.order.iter().map(|&(recorded_ms, _)| recorded_ms).fold(unix_ms, u64::max);
        record.incumbent.iter_mut().for_each(|solution| solution.difference = Default::default());
        let rule_version = record.rule_version;
        self.deleted_jobs.push_back(DeletedJob { deleted_unix_ms, record, rule_version });
    }
}
