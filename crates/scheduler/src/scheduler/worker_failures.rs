//! Handles a worker's failure: it counts against the worker, and then perhaps against the job.

use shunter_ledger::{Action, BlobHash, Ledger};

use super::Scheduler;
use crate::{
    ConnectionId, Departure, Output,
    failures::{FailureEvidence, FailureKind, REPEATED_FAILURE_COUNT},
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
        let holds_leaves = self.get_run().is_some_and(|run| run.holds_leaves(connection));
        self.record_failure(
            connection,
            FailureKind::Error,
            format!("the search failed: {message}"),
        );
        let evidence = self.remove_worker(connection, Departure::Failure, ledger);
        self.outbox.push_output(Output::Close(connection));
        // Quarantine ends a job whose leaves fail. This ends one that fails without any leaf.
        if let Some(active) = &mut self.job
            && evidence.is_some_and(|evidence| evidence.is_universal && !holds_leaves)
        {
            active.failure_count += 1;
            if active.failure_count == REPEATED_FAILURE_COUNT {
                let message = format!("the search failed repeatedly on every worker: {message}");
                self.outbox.propose_action(Action::Fail(active.description.run_id.job_id, message));
            }
        }
    }

    pub(super) fn handle_presolve_failure(
        &mut self,
        connection: ConnectionId,
        message: String,
        ledger: &Ledger,
    ) {
        let reason = format!("presolve failed: {message}");
        let evidence = self.exclude_worker(connection, FailureKind::Error, reason, ledger);
        if let Some((active, evidence)) = self.job.as_mut().zip(evidence) {
            active.presolve.handle_error(message, &evidence);
        }
    }

    /// Excludes a worker that keeps failing to download the model. It can work without other blobs.
    pub(super) fn check_transfers(
        &mut self,
        connection: ConnectionId,
        hash: BlobHash,
        ledger: &Ledger,
    ) {
        if let Some((active, worker)) = self.job.as_ref().zip(self.workers.get_worker(connection))
            && (active.description.model_blob == hash
                || active.description.presolved_blob == Some(hash))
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
        let worker = self.workers.get_worker(connection);
        if self.job.is_some() && worker.is_some_and(|worker| !worker.reliability.is_excluded) {
            reason.truncate(reason.floor_char_boundary(MAX_REASON_BYTES));
            self.metrics.worker_failure_count += 1;
            self.workers.record_failure(connection, (kind, reason), self.now);
        }
    }
}
