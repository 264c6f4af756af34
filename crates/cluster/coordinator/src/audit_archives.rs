//! Moves the refinements of audited jobs from the ledger's memory to blobs.

use std::time::Duration;

use shunter_ledger::{Action, Job, JobStatus, RunId, Search};
use shunter_transport::run_blocking;
use tokio::time::sleep;

use crate::{Coordinator, CoordinatorError};

const ARCHIVE_INTERVAL: Duration = Duration::from_millis(500);

pub(crate) async fn archive_audit_logs(coordinator: Coordinator) {
    loop {
        sleep(ARCHIVE_INTERVAL).await;
        if let Err(error) = archive_due_refinements(&coordinator).await {
            tracing::debug!(%error, "cannot archive an audit log; retrying");
        }
    }
}

async fn archive_due_refinements(coordinator: &Coordinator) -> Result<(), CoordinatorError> {
    if !coordinator.get_replica().watch_leadership().borrow().is_leader {
        return Ok(());
    }
    let due_logs = coordinator.read_local(|ledger| {
        Vec::from_iter(ledger.iter_jobs().filter_map(
            |Job { record, search: Search { root, audit_log, .. }, .. }| {
                let is_growing = record.status == JobStatus::Running;
                let is_due = audit_log.is_archive_due(is_growing);
                is_due
                    .then(|| (record.get_run_id(), root.tree_epoch, is_growing, audit_log.clone()))
            },
        ))
    });
    for (run_id @ RunId { job_id: job, .. }, tree_epoch, is_growing, mut log) in due_logs {
        // The clone does not grow, so the loop ends while the job goes on.
        while log.is_archive_due(is_growing) {
            let (archive, bytes);
            (archive, bytes, log) = run_blocking(move || {
                let (archive, bytes) = log.encode_archive();
                log.commit_archive(archive);
                (archive, bytes, log)
            })
            .await;
            coordinator.put_blob(bytes.into()).await?;
            coordinator
                .propose_in_run(Some(run_id), Action::ArchiveAudit { job, tree_epoch, archive })
                .await?;
            let archived_count = log.refinement_count() - log.iter_refinements().count();
            tracing::debug!(job = job.0, archived_count, "archived refinements");
        }
    }
    Ok(())
}
