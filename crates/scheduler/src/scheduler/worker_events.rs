//! Routes the arrival, the messages and the departure of a worker to the parts of the scheduler.

use shunter_ledger::{Action, Ledger, Preparation};
use shunter_protocol::{Registration, RunId, ToCoordinator, ToWorker, WorkerDescription};

use super::Scheduler;
use crate::{
    ConnectionId, Departure,
    failures::{FailureEvidence, FailureKind},
};

/// Above the 10 bytes for each column of the largest model.
const MAX_SOLUTION_BYTES: usize = 2 << 30;

impl Scheduler {
    pub fn handle_registration(
        &mut self,
        connection: ConnectionId,
        registration: Registration,
        ledger: &Ledger,
    ) {
        let Registration {
            description,
            pacing,
            stored_blobs,
            presolving_run,
            resumption,
            memory_shortage,
        } = registration;
        if let Some(previous) = self.workers.find_connection(description.process_id) {
            self.close_connection(previous, ledger);
        }
        let WorkerDescription { thread_count, process_id, .. } = description;
        self.pacing.inherit_pacing(pacing, self.now);
        self.workers.insert_worker(
            connection,
            description.clone(),
            pacing,
            resumption.is_some(),
            self.now,
        );
        let is_excluded = self.workers.is_excluded(connection);
        for hash in stored_blobs.into_iter().filter(|_| !is_excluded) {
            self.blobs.handle_stored(hash, connection, &description, &mut self.outbox);
        }
        if let Some((active, job)) = self.job.as_mut().zip(ledger.get_running_job()) {
            active.description.objective = job.record.get_objective();
            active.description.bound = job.record.bound;
            active.presolve.withdraw_crash(process_id);
            active.run.iter_mut().for_each(|run| run.withdraw_crash(process_id));
            let mut shortage =
                memory_shortage.filter(|shortage| shortage.run_id == active.description.run_id);
            // A job with a result does not fail, so it depends on the retries of its workers.
            if active.run.is_none() && !super::maintenance::has_result(&job.record) {
                shortage = active.presolve.merge_shortage(process_id, shortage);
            }
            if let Some(shortage) = shortage {
                self.workers.record_memory_shortage(connection, shortage);
            }
            if presolving_run == Some(active.description.run_id) && !is_excluded {
                active.presolve.assignee.get_or_insert((connection, self.now));
            }
        }
        self.send_job(connection);
        if let Some(resumption) = resumption.filter(|_| !is_excluded) {
            self.update_run(Some(resumption.run_id), ledger, |run, context| {
                run.add_searcher(connection, thread_count, context.now);
                run.handle_resumption(connection, resumption, context);
            });
        }
    }

    pub fn handle_message(
        &mut self,
        connection: ConnectionId,
        message: ToCoordinator,
        ledger: &Ledger,
    ) {
        self.workers.last_message_at = self.now;
        let Some(worker) = self.workers.get_worker_mut(connection) else { return };
        self.metrics.message_count += 1;
        worker.last_message_at = self.now;
        if std::mem::replace(&mut worker.pacing, self.pacing.pacing) != self.pacing.pacing {
            self.outbox.send_message(connection, ToWorker::SetPacing(self.pacing.pacing));
        }
        // An excluded worker may have sent these before it learned that it has no job.
        if worker.reliability.is_excluded
            && !matches!(message, ToCoordinator::Heartbeat | ToCoordinator::Goodbye)
        {
            return;
        }
        let description = &worker.description;
        let thread_count = description.thread_count;
        let run_id = self.job.as_ref().map(|active| active.description.run_id);
        match message {
            ToCoordinator::Heartbeat => self.outbox.send_message(connection, ToWorker::Heartbeat),
            ToCoordinator::Load(id, load) => self.update_run(Some(id), ledger, |run, context| {
                run.add_searcher(connection, thread_count, context.now);
                run.handle_load(connection, load, context);
            }),
            ToCoordinator::Checkpoint(id, report, load) => {
                if report.batch.statistics.node_count > 0 {
                    self.workers.record_progress(connection, self.now);
                }
                self.update_run(Some(id), ledger, |run, context| {
                    run.add_searcher(connection, thread_count, context.now);
                    run.handle_checkpoint(connection, report, load, context);
                    run.relay.update_worker(connection, context.now, context.outbox);
                });
            }
            ToCoordinator::Hints(id, hints) => {
                self.update_run(Some(id), ledger, |run, _| run.relay.set_hints(connection, hints));
            }
            ToCoordinator::SolutionPart(part) => {
                worker.solution_prefix.extend_from_slice(&part);
                if worker.solution_prefix.len() > MAX_SOLUTION_BYTES {
                    self.close_connection(connection, ledger);
                }
            }
            ToCoordinator::OfferSolution { run_id: id, objective, values } => {
                let values = values.map(|last_part| worker.complete_solution(last_part));
                if Some(id) == run_id {
                    let offer = (connection, id, objective);
                    self.solutions.handle_offer(offer, values, self.now, &mut self.outbox);
                }
            }
            ToCoordinator::Sharing(id, report) => {
                if let Some(active) = self.job.as_mut().filter(|_| Some(id) == run_id) {
                    active.sharing.handle_report(
                        (connection, description),
                        report,
                        self.now,
                        (&mut self.outbox, &mut self.metrics),
                    );
                }
            }
            ToCoordinator::StartProcessed { run_id, .. } if ledger.has_switched_level(run_id) => {}
            ToCoordinator::StartProcessed { run_id: RunId { job_id: job, .. }, blob, outcome } => {
                let message = String::new();
                self.outbox.propose_action(Action::ReportStart { job, blob, outcome, message });
            }
            ToCoordinator::UnboundedRay(id) if Some(id) == run_id => {
                if ledger.get_running_job().is_some_and(|job| !job.record.has_unbounded_ray) {
                    self.outbox.propose_action(Action::ReportUnboundedRay(id.job_id));
                }
            }
            ToCoordinator::PresolveFailed { run_id: id, message } if Some(id) == run_id => {
                self.handle_presolve_failure(connection, message, ledger);
            }
            ToCoordinator::PresolveInfeasible { run_id: id, conflict } if Some(id) == run_id => {
                let preparation = Preparation::Infeasible(conflict);
                self.outbox.propose_action(Action::Prepare(id.job_id, preparation));
            }
            ToCoordinator::SearchFailed { run_id: id, message } if Some(id) == run_id => {
                self.handle_search_failure(connection, &message, ledger);
            }
            ToCoordinator::SearchFailed { .. } => self.close_connection(connection, ledger),
            ToCoordinator::LocateBlob(hash) => {
                self.blobs.handle_request(hash, connection, description);
                self.check_transfers(connection, hash, ledger);
            }
            ToCoordinator::BlobStored(hash) => {
                self.blobs.handle_stored(hash, connection, description, &mut self.outbox);
            }
            ToCoordinator::FetchDropped(hash) => {
                self.blobs.withdraw_request(hash, connection, description.cache_id);
            }
            ToCoordinator::Goodbye => {
                if let Some(worker) = self.workers.get_worker_mut(connection) {
                    worker.has_sent_goodbye = true;
                }
                self.close_connection(connection, ledger);
            }
            ToCoordinator::UnboundedRay(_)
            | ToCoordinator::PresolveFailed { .. }
            | ToCoordinator::PresolveInfeasible { .. } => {}
        }
    }

    pub fn handle_departure(
        &mut self,
        connection: ConnectionId,
        departure: Departure,
        ledger: &Ledger,
    ) {
        if departure == Departure::Crash {
            let reason = "the process crashed or was killed during a job".to_owned();
            self.record_failure(connection, FailureKind::Crash, reason);
        }
        self.remove_worker(connection, departure, ledger);
    }

    /// Passes the leaves and the roles of a worker to the others.
    pub(super) fn remove_worker(
        &mut self,
        connection: ConnectionId,
        departure: Departure,
        ledger: &Ledger,
    ) -> Option<FailureEvidence> {
        let worker = self.workers.remove_worker(connection, self.now)?;
        let evidence =
            self.workers.collect_evidence(&worker, self.config.failure_timeout, self.now);
        let description = &worker.description;
        tracing::debug!(name = description.name, ?departure, "a worker left");
        self.metrics.lost_worker_count += 1;
        if !worker.has_sent_goodbye {
            self.workers.record_loss(description, self.now);
        }
        self.blobs.remove_worker(connection, description.cache_id);
        // It had no job, so its departure says nothing about the tasks that wait for a worker.
        if worker.reliability.is_excluded {
            return None;
        }
        if let Some(active) = &mut self.job {
            active.presolve.handle_departure(connection, (departure, &evidence), &worker, self.now);
            active.sharing.remove_worker(connection, self.now);
            active.start_assignees.retain(|_, assignee| *assignee != connection);
        }
        self.update_run(None, ledger, |run, context| {
            run.remove_worker(connection, (departure, description.process_id), &evidence, context)
        });
        Some(evidence)
    }
}
