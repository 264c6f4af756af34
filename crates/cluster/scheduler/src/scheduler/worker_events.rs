//! Routes the arrival, the messages and the departure of a worker to the parts of the scheduler.

use shunter_ledger::{Action, Ledger};
use shunter_protocol::{JobShare, Registration, ToCoordinator, ToWorker, WorkerDescription};

use super::Scheduler;
use crate::{
    ConnectionId, Departure, Output,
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
            job,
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
        self.is_allocation_outdated = true;
        let is_excluded = self
            .workers
            .get_worker(connection)
            .is_some_and(|worker| worker.reliability.is_excluded);
        for hash in stored_blobs.into_iter().filter(|_| !is_excluded) {
            self.blobs.handle_stored(hash, connection, &description, &mut self.outbox);
        }
        self.update_jobs(ledger, |job, context| {
            job.handle_registration(process_id, memory_shortage, context)
        });
        // The worker keeps its job until the next allocation.
        let Some(JobShare { run_id, thread_limit }) =
            job.filter(|job| !is_excluded && self.jobs.contains_key(&job.run_id.job_id))
        else {
            return;
        };
        self.assign_worker(connection, run_id.job_id, thread_limit.unwrap_or(thread_count), ledger);
        self.update_current_run(run_id, ledger, |job, context| {
            if presolving_run == Some(run_id) {
                job.presolve.assignee.get_or_insert((connection, context.now));
            }
            if let Some(resumption) = resumption {
                job.handle_resumption(connection, resumption, context);
            }
        });
    }

    pub fn handle_message(
        &mut self,
        connection: ConnectionId,
        mut message: ToCoordinator,
        ledger: &Ledger,
    ) {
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
        let run_id = worker.job_id.and_then(|id| self.jobs.get_mut(&id)).map(|job| {
            job.members.last_message_at = self.now;
            job.get_run_id()
        });
        if let ToCoordinator::OfferSolution { values: Some(values), .. }
        | ToCoordinator::StartProcessed { solution: Some((_, values)), .. } = &mut message
        {
            *values = worker.complete_solution(std::mem::take(values));
        }
        let description = &worker.description;
        match message {
            ToCoordinator::Heartbeat => self.outbox.send_message(connection, ToWorker::Heartbeat),
            ToCoordinator::Load(id, _)
            | ToCoordinator::Checkpoint(id, ..)
            | ToCoordinator::Hints(id, _)
            | ToCoordinator::Log(id, ..)
            | ToCoordinator::Methods(id, _)
            | ToCoordinator::OfferSolution { run_id: id, .. }
            | ToCoordinator::Sharing(id, _)
            | ToCoordinator::UnboundedRay(id)
            | ToCoordinator::PresolveInfeasible { run_id: id, .. } => {
                if matches!(&message, ToCoordinator::Checkpoint(_, report, _) if report.batch.statistics.node_count > 0)
                {
                    let process_id = description.process_id;
                    self.workers.failures.record_progress(process_id, self.now);
                }
                self.update_current_run(id, ledger, |job, context| {
                    if let ToCoordinator::OfferSolution { values: Some(_), method, start, .. } =
                        &message
                        && method == shunter_assignment::START_REPAIR_METHOD
                    {
                        job.record_repaired_start(connection, *start, &context.job.record);
                    }
                    job.handle_message(connection, message, context)
                });
            }
            ToCoordinator::ReformulationEnded(model) => {
                if let Some(job) = run_id.and_then(|id| self.jobs.get_mut(&id.job_id)) {
                    job.reformulation.handle_end(model);
                }
            }
            ToCoordinator::JobLeft => self.handle_job_left(connection, ledger),
            ToCoordinator::SolutionPart(part) => {
                worker.solution_prefix.extend_from_slice(&part);
                if worker.solution_prefix.len() > MAX_SOLUTION_BYTES {
                    self.close_connection(connection, ledger);
                }
            }
            ToCoordinator::StartProcessed { run_id, .. } if ledger.has_switched_level(run_id) => {}
            ToCoordinator::StartProcessed { run_id, blob, outcome, solution: Some(solution) } => {
                self.outbox.push_output(Output::CommitStart { run_id, blob, outcome, solution });
            }
            ToCoordinator::StartProcessed { run_id, blob, outcome, solution: None } => {
                let (job, message) = (run_id.job_id, String::new());
                let action = Action::ReportStart { job, blob, outcome, message };
                self.outbox.push_output(Output::Propose(Some(run_id), action));
            }
            ToCoordinator::PresolveFailed { run_id: id, message } if Some(id) == run_id => {
                self.handle_presolve_failure(connection, message, ledger);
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
            ToCoordinator::PresolveFailed { .. } => {}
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

    /// Returns what the departure means for the job of the worker, if it had one.
    pub(super) fn remove_worker(
        &mut self,
        connection: ConnectionId,
        departure: Departure,
        ledger: &Ledger,
    ) -> Option<FailureEvidence> {
        let worker = self.workers.remove_worker(connection)?;
        self.is_allocation_outdated = true;
        for job in self.jobs.values_mut() {
            if job.view_workers(&self.workers).is_healthy(&worker) {
                job.members.last_healthy_at = self.now;
            }
        }
        let description = &worker.description;
        tracing::debug!(name = description.name, ?departure, "a worker left");
        self.metrics.lost_worker_count += 1;
        if !worker.has_sent_goodbye {
            self.workers.record_loss(description, self.now);
        }
        self.blobs.remove_worker(connection, description.cache_id);
        self.update_job(worker.job_id?, ledger, |job, context| {
            job.remove_worker((connection, &worker), departure, context)
        })
    }
}
