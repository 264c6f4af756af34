//! The state of one job as bytes, and the new job that continues it, on this cluster or another.

use bytes::Bytes;
use serde::{Deserialize, Serialize};

use crate::{BlobHash, Job, JobId, JobRelations, JobStatus, Ledger, LedgerError};

#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
#[serde(deny_unknown_fields)]
pub struct ImportedJob {
    /// From [`Job::encode_state`].
    pub state: Bytes,
    /// Those that `state` refers to.
    pub blobs: Vec<BlobHash>,
    pub request_id: String,
}

impl Job {
    /// Returns the job as a snapshot has it.
    pub fn encode_state(&self) -> Vec<u8> {
        shunter_encoding::encode_stored(self).expect("plain data")
    }

    pub fn decode_state(bytes: &[u8]) -> std::io::Result<Self> {
        shunter_encoding::decode_stored(bytes)
    }

    /// Its open leaves keep their ids, which still denote the same regions.
    fn change_identity(&mut self, id: JobId, request_id: &str) {
        self.search.imported_root_id = self.get_root_id();
        (self.record.id, self.record.spec.request_id) = (id, request_id.to_owned());
        // The other jobs that it names are not those of this ledger.
        let JobRelations { owner, thread_quota, .. } = std::mem::take(&mut self.record.relations);
        self.record.relations = JobRelations { owner, thread_quota, ..JobRelations::default() };
        self.suspended_levels.values_mut().for_each(|level| level.change_identity(id, request_id));
    }
}

impl Ledger {
    /// An active job joins the queue, and a stopped one stays stopped.
    pub(crate) fn import_job(&mut self, imported: ImportedJob) -> Result<JobId, LedgerError> {
        let mut job = Job::decode_state(&imported.state).map_err(|_| LedgerError::InvalidImport)?;
        self.submitted_count += 1;
        let (id, is_active) = (JobId(self.submitted_count), job.record.status.is_active());
        job.change_identity(id, &imported.request_id);
        if is_active {
            job.record.status = JobStatus::Queued;
        }
        self.assign_request_id(&job.record, None);
        self.jobs.insert(id, job);
        if is_active {
            self.enqueue_job(id);
        }
        Ok(id)
    }
}
