//! Handles a worker's failure: it counts against the worker, and then perhaps against the job.

use shunter_ledger::{Action, BlobHash, Ledger};

use super::Scheduler;
use crate::{
    ConnectionId, Departure, Output,
    failures::{FailureEvidence, FailureKind, REPEATED_FAILURE_COUNT},
    job::JobScheduler,
};

/// Every summary repeats the reason of each failing worker.
const MAX_REASON_BYTES: usize = 512;

impl Scheduler {
    pub(super) fn handle_search_failure(
        &mut self,
        connection: ConnectionId,
        message: &str,
        ledger: &Ledger,
    ) {
        let Some(job) = self.find_worker_job(connection) else { return };
        let run_id = job.get_run_id();
        let holds_leaves = job.run.as_ref().is_some_and(|run| run.holds_leaves(connection));
        self.record_failure(
            connection,
            FailureKind::Error,
            format!("the search failed: {message}"),
        );
        let evidence = self.remove_worker(connection, Departure::Failure, ledger);
        self.outbox.push_output(Output::Close(connection));
        // Quarantine ends a job whose leaves fail. This ends one that fails without any leaf.
        if evidence.is_some_and(|evidence| evidence.is_universal && !holds_leaves) {
            self.update_current_run(run_id, ledger, |job, _| {
                job.failure_count += 1;
                if job.failure_count == REPEATED_FAILURE_COUNT {
                    let message =
                        format!("the search failed repeatedly on every worker: {message}");
                    job.outbox.propose_action(Action::Fail(run_id.job_id, message));
                }
            });
        }
    }

    pub(super) fn handle_presolve_failure(
        &mut self,
        connection: ConnectionId,
        message: String,
        ledger: &Ledger,
    ) {
        let Some(run_id) = self.find_worker_job(connection).map(JobScheduler::get_run_id) else {
            return;
        };
        let reason = format!("presolve failed: {message}");
        let evidence = self.exclude_worker(connection, FailureKind::Error, reason, ledger);
        if let Some((job, evidence)) = self.jobs.get_mut(&run_id.job_id).zip(evidence) {
            job.presolve.handle_error(message, &evidence);
        }
    }

    /// Excludes a worker that keeps failing to download the model. It can work without other blobs.
    pub(super) fn check_transfers(
        &mut self,
        connection: ConnectionId,
        hash: BlobHash,
        ledger: &Ledger,
    ) {
        if let Some((job, worker)) =
            self.find_worker_job(connection).zip(self.workers.get_worker(connection))
            && (job.description.model_blob == hash || job.description.presolved_blob == Some(hash))
            && self.blobs.take_repeated_failure(hash, connection, worker.description.cache_id)
        {
            let reason = format!("the downloads of the model, blob {hash}, failed repeatedly");
            self.exclude_worker(connection, FailureKind::Transfer, reason, ledger);
        }
    }

    /// Closes the connection without suspecting the worker's leaves. Its next one gets no job.
    pub(super) fn exclude_worker(
        &mut self,
        connection: ConnectionId,
        kind: FailureKind,
        reason: String,
        ledger: &Ledger,
    ) -> Option<FailureEvidence> {
        self.record_failure(connection, kind, reason);
        self.outbox.push_output(Output::Close(connection));
        self.remove_worker(connection, Departure::Other, ledger)
    }

    pub(super) fn record_failure(
        &mut self,
        connection: ConnectionId,
        kind: FailureKind,
        mut reason: String,
    ) {
        if let Some((job, worker)) =
            self.find_worker_job(connection).zip(self.workers.get_worker(connection))
        {
            reason.truncate(reason.floor_char_boundary(MAX_REASON_BYTES));
            let has_healthy_peer =
                job.view_workers(&self.workers).has_healthy_worker(Some(connection));
            let (job_id, identity, description) =
                (job.members.job_id, worker.identity, worker.description.clone());
            self.metrics.worker_failure_count += 1;
            self.workers.failures.record_failure(
                (identity, &description),
                (kind, reason),
                (job_id, has_healthy_peer),
                self.now,
            );
        }
    }
}
