//! The arrival, the messages and the departure of a worker of one job.

use shunter_ledger::{Action, Preparation};
use shunter_protocol::{
    JobDescription, MemoryShortage, Resumption, SharingReport, ToCoordinator, ToWorker,
};

use super::{
    JobContext, JobScheduler, describe_job, maintenance::has_result, repetitions::submit_refutation,
};
use crate::{
    ConnectionId, Departure,
    failures::FailureEvidence,
    workers::{Worker, WorkerState},
};

impl JobScheduler {
    /// Handles the registration of any worker, with the latest shortage that it had in any job.
    pub fn handle_registration(
        &mut self,
        process_id: u64,
        reported: Option<MemoryShortage>,
        context: &JobContext,
    ) {
        self.presolve.withdraw_crash(process_id);
        self.run.iter_mut().for_each(|run| run.withdraw_crash(process_id));
        let mut shortage = reported.filter(|shortage| shortage.run_id == self.get_run_id());
        // A job with a result does not fail, so it depends on the retries of its workers.
        if self.run.is_none() && !has_result(&context.job.record) {
            shortage = self.presolve.merge_shortage(process_id, shortage);
        }
        if shortage.is_some() || reported.is_none() {
            self.members.set_shortage(process_id, shortage);
        }
    }

    pub fn add_worker(
        &mut self,
        connection: ConnectionId,
        thread_count: u32,
        context: &JobContext,
    ) {
        let Some(worker) = context.workers.get_worker(connection) else { return };
        self.members.last_message_at = self.members.last_message_at.max(worker.last_message_at);
        self.members.insert_member(connection, thread_count);
        self.send_job(connection, context);
    }

    pub(super) fn send_job(&mut self, connection: ConnectionId, context: &JobContext) {
        let worker = context.workers.get_worker(connection);
        let Some(worker) = worker.filter(|worker| worker.state != WorkerState::Leaving) else {
            return;
        };
        let description = describe_job(context.job);
        let single_thread_run =
            description.single_thread_run.filter(|_| context.workers.thread_count() == 1);
        // A reproducible run must not depend on the number of earlier connections.
        let offset = if single_thread_run.is_some() { 0 } else { u64::from(connection.0) << 32 };
        let seed = description.seed.wrapping_add(offset);
        let thread_limit = (self.members.get_member_thread_count(connection))
            .filter(|&count| count < worker.description.thread_count);
        let description = JobDescription { seed, single_thread_run, thread_limit, ..description };
        self.outbox.send_message(connection, ToWorker::SetJob(Some(Box::new(description))));
    }

    pub fn handle_resumption(
        &mut self,
        connection: ConnectionId,
        resumption: Resumption,
        context: &mut JobContext,
    ) {
        let Some(thread_count) = self.members.get_member_thread_count(connection) else { return };
        self.update_run(context, |run, context| {
            run.add_searcher(connection, thread_count, context.now);
            run.handle_resumption(connection, resumption, context);
        });
    }

    /// Handles a message that refers to the current run.
    pub fn handle_message(
        &mut self,
        connection: ConnectionId,
        message: ToCoordinator,
        context: &mut JobContext,
    ) {
        let Some(Worker { description, .. }) = context.workers.get_worker(connection) else {
            return;
        };
        let is_guest_reply = matches!(
            message,
            ToCoordinator::Sharing(
                _,
                SharingReport::EvaluatedBound(_) | SharingReport::EvaluationDeclined
            )
        );
        let thread_count = self.members.get_member_thread_count(connection);
        let Some(thread_count) = thread_count.or(is_guest_reply.then_some(0)) else { return };
        // A worker whose other job has ended retries this one without a new registration.
        if matches!(message, ToCoordinator::Load(..) | ToCoordinator::Checkpoint(..)) {
            self.members.set_shortage(description.process_id, None);
        }
        match message {
            ToCoordinator::Load(_, load) => self.update_run(context, |run, context| {
                run.add_searcher(connection, thread_count.max(load.thread_count), context.now);
                run.handle_load(connection, load, context);
            }),
            ToCoordinator::Checkpoint(_, report, load) => {
                self.repetitions.handle_checkpoint(
                    connection,
                    &report.batch,
                    context,
                    &mut self.outbox,
                );
                self.update_run(context, |run, context| {
                    run.add_searcher(connection, thread_count.max(load.thread_count), context.now);
                    run.handle_checkpoint(connection, report, load, context);
                    run.relay.update_worker(connection, context.now, context.outbox);
                })
            }
            ToCoordinator::Methods(_, methods)
                if context.job.record.get_rules() >= shunter_ledger::Rules::Version6 =>
            {
                self.log.pending_methods.add_statistics(&methods)
            }
            ToCoordinator::Log(_, text, value) => {
                let get_rank = |id| {
                    self.members
                        .get_member_thread_count(id)
                        .map(|_| self.sharing.count_roles(id).min(1))
                };
                self.log.add_worker_line(connection, (text, value), get_rank);
            }
            ToCoordinator::Hints(_, hints) => {
                self.update_run(context, |run, _| run.relay.set_hints(connection, hints));
            }
            ToCoordinator::OfferSolution { run_id, objective, values, method, .. } => {
                let offer = (connection, run_id, objective);
                let values =
                    values.map(|values| (values, format!("{method} on {}", description.name)));
                self.solutions.handle_offer(offer, values, context.now, &mut self.outbox);
            }
            ToCoordinator::Sharing(_, SharingReport::RepeatedLeaf(result)) => {
                self.repetitions.handle_result(connection, result, context, &mut self.outbox)
            }
            ToCoordinator::Sharing(run_id, SharingReport::RetainedRefutation(refutation)) => {
                submit_refutation(run_id, (None, connection), *refutation, &mut self.outbox)
            }
            ToCoordinator::Sharing(_, report) => self.sharing.handle_report(
                (connection, description),
                report,
                context.now,
                (&mut self.outbox, context.metrics),
            ),
            ToCoordinator::UnboundedRay(run_id) if !context.job.record.has_unbounded_ray => {
                self.outbox.propose_action(Action::ReportUnboundedRay(run_id.job_id));
            }
            ToCoordinator::PresolveInfeasible { run_id, conflict } => {
                let preparation = Preparation::Infeasible(conflict);
                self.outbox.propose_action(Action::Prepare(run_id.job_id, preparation));
            }
            _ => {}
        }
    }

    pub fn handle_solution_result(&mut self, is_feasible: bool) {
        if let Some(offer) = self.solutions.find_committed_offer().filter(|_| is_feasible) {
            self.log.add_solution(offer);
        }
        self.solutions.handle_result(is_feasible, &mut self.outbox);
    }

    /// Passes the leaves and the roles of a worker to the others.
    pub fn remove_worker(
        &mut self,
        (connection, worker): (ConnectionId, &Worker),
        departure: Departure,
        context: &mut JobContext,
    ) -> FailureEvidence {
        let now = context.now;
        self.members.remove_member(connection);
        let evidence = self.view_workers(context.workers).collect_evidence(
            worker,
            context.config.failure_timeout,
            now,
        );
        self.presolve.handle_departure(connection, (departure, &evidence), worker, now);
        self.reformulation.remove_worker(connection);
        self.sharing.remove_worker(connection, now);
        self.repetitions.remove_worker(connection, now);
        self.starts.remove_worker(connection);
        self.update_run(context, |run, context| {
            run.remove_worker(
                connection,
                (departure, worker.description.process_id),
                &evidence,
                context,
            )
        });
        evidence
    }
}
