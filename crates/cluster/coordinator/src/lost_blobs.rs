//! Fails a running job that needs a blob which an override found on no replica.

use std::time::Duration;

use shunter_ledger::{Action, BlobHash, JobRecord, Ledger};
use tokio::time::sleep;

use crate::Coordinator;

const CHECK_INTERVAL: Duration = Duration::from_secs(1);

/// Returns the cause and the remedy, for the job of `record` that lacks the blob `hash`.
pub fn describe_lost_blob(record: &JobRecord, hash: BlobHash) -> String {
    let advice = if hash == record.spec.model {
        "submit the same model again, which makes this job's solution readable"
    } else {
        "solve the model as a new job, with this job's solution as --start"
    };
    format!("no replica has an intact copy of blob-{hash}; {advice}")
}

pub(crate) async fn fail_jobs_with_lost_blobs(coordinator: Coordinator) {
    let find_lost_blob = |ledger: &Ledger| {
        let replica = coordinator.get_replica();
        ledger.iter_running_jobs().find_map(|job| {
            let hash = job.list_blobs().into_iter().find(|hash| !replica.contains_blob(&hash.0))?;
            Some((job.record.id, describe_lost_blob(&job.record, hash)))
        })
    };
    loop {
        sleep(CHECK_INTERVAL).await;
        // A stale ledger may refer to a blob that a later entry has released.
        if coordinator.read_local(find_lost_blob).is_some()
            && let Ok(Some((job_id, message))) = coordinator.read(find_lost_blob).await
        {
            // After an error, the next check repeats the proposal.
            coordinator.propose(Action::Fail(job_id, message)).await.ok();
        }
    }
}
