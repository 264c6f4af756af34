//! The scheduler of one running job: its clock, its presolve, its tree and what its workers share.

mod demand;
mod log;
mod maintenance;
pub(crate) mod repetitions;
mod starts;
mod worker_events;

use std::time::Duration;

use shunter_assignment::TaskKind;
use shunter_ledger::{Action, BlobHash, Job, JobClock, Search};
use shunter_protocol::{JobDescription, RunId, SingleThreadRun, ToWorker};

use crate::{
    Output, SchedulerConfig, SchedulerMetrics, Time,
    blobs::BlobTracker,
    clock::RunClock,
    members::{JobWorkers, Members},
    outbox::Outbox,
    presolve::PresolveTask,
    reformulation::ReformulationTask,
    run::{Context, Run},
    sharing::Sharing,
    solutions::SolutionIntake,
    workers::Workers,
};

/// The running time stops once no worker has sent a message for this many heartbeat intervals.
const SILENT_HEARTBEAT_COUNT: u32 = 2;

/// The job in the ledger, and what all jobs share.
pub(crate) struct JobContext<'a> {
    pub job: &'a Job,
    pub config: &'a SchedulerConfig,
    pub workers: &'a Workers,
    pub blobs: &'a BlobTracker,
    pub metrics: &'a mut SchedulerMetrics,
    pub now: Duration,
}

pub(crate) struct JobScheduler {
    pub description: JobDescription,
    pub members: Members,
    clock: RunClock,
    demand: demand::Demand,
    pub presolve: PresolveTask,
    pub reformulation: ReformulationTask,
    /// `None` until presolve is committed.
    pub run: Option<Run>,
    pub sharing: Sharing,
    pub repetitions: repetitions::Repetitions,
    pub solutions: SolutionIntake,
    pub outbox: Outbox,
    pub log: log::JobLog,
    starts: starts::StartAssignments,
    /// Searches that failed without a leaf while all workers did, since the node count last rose.
    pub failure_count: u32,
    /// Since when no connected worker has enough memory.
    shortage_since: Option<Duration>,
    sampled_node_count: u64,
    nodes_per_second: f64,
}

impl JobScheduler {
    /// With `is_inherited`, the workers of the previous leader may return with their state.
    pub fn new(
        job @ Job { record, .. }: &Job,
        config: &SchedulerConfig,
        is_inherited: bool,
        now: Duration,
    ) -> Self {
        let (description, mut outbox) = (describe_job(job), Outbox::default());
        outbox.run_id = Some(description.run_id);
        Self {
            members: Members::new(record.id, now),
            clock: RunClock::new(job, now),
            demand: demand::Demand::new(record.running_seconds),
            presolve: PresolveTask::default(),
            reformulation: ReformulationTask::default(),
            run: record
                .presolved_blob
                .map(|_| Run::new(description.run_id, config, is_inherited, now)),
            description,
            sharing: Sharing::new(job, is_inherited, now),
            repetitions: Default::default(),
            solutions: SolutionIntake::new(record.get_objective()),
            outbox,
            log: log::JobLog::default(),
            starts: Default::default(),
            failure_count: 0,
            shortage_since: None,
            sampled_node_count: record.statistics.node_count,
            nodes_per_second: 0.0,
        }
    }

    pub fn get_run_id(&self) -> RunId {
        self.description.run_id
    }

    pub fn get_clock(&self) -> JobClock {
        self.clock.reading
    }

    pub fn view_workers<'a>(&'a self, all: &'a Workers) -> JobWorkers<'a> {
        JobWorkers { all, members: &self.members }
    }

    /// Starts afresh with the same workers if the job has a new run or has committed its presolve.
    pub fn follow_job(&mut self, context: &mut JobContext) {
        let (job, record) = (context.job, &context.job.record);
        let is_new_run = record.get_run_id() != self.get_run_id();
        if is_new_run {
            self.members.begin_run(context.now);
        }
        if is_new_run || record.presolved_blob != self.description.presolved_blob {
            self.log_last_solution(job);
            let previous =
                std::mem::replace(self, Self::new(job, context.config, false, context.now));
            (self.members, self.clock, self.log) = (previous.members, previous.clock, previous.log);
            self.reformulation = previous.reformulation;
            self.log.set_time(self.clock.reading.running_seconds, job);
            self.log.record_model(job, previous.description.run_id);
            for connection in Vec::from_iter(self.members.iter_connections()) {
                self.send_job(connection, context);
            }
        }
    }

    /// Call this before the run's state is dropped. The commit of a solution can end the run, and the
    /// result of that commit then arrives too late.
    pub fn log_last_solution(&mut self, job: &Job) {
        let objective = self.log.get_search_objective(job);
        if let Some(offer) =
            objective.and_then(|value| self.solutions.match_committing_offer(value))
        {
            self.log.add_solution(offer);
        }
    }

    pub fn advance(&mut self, context: &mut JobContext) {
        self.solutions.set_objective(context.job.record.get_objective());
        self.assign_tasks(context);
        self.solutions.advance(&self.members, context.now, &mut self.outbox);
        self.update_run(context, |run, context| run.advance(context));
    }

    pub fn move_outputs(&mut self, target: &mut Outbox) {
        while let Some(output) = self.outbox.pop_output() {
            match output {
                Output::Send(_, ToWorker::EvaluateAsGuest(_) | ToWorker::ReleaseGuest(..)) => {}
                // A guest, or a worker that has left, would apply the message to its own job.
                Output::Send(connection, _)
                    if self.members.get_member_thread_count(connection).is_none() =>
                {
                    continue;
                }
                Output::Propose(..) | Output::Refine(..) => self.propose_log(target),
                _ => {}
            }
            target.push_output(output);
        }
    }

    pub fn propose_log(&mut self, target: &mut Outbox) {
        self.log
            .take_action(self.members.job_id)
            .into_iter()
            .chain(self.log.take_methods(self.members.job_id))
            .for_each(|action| target.propose_action(action));
    }

    pub fn poll_timeout(&self) -> Duration {
        let timeouts = [
            self.solutions.poll_timeout(),
            self.sharing.poll_timeout(),
            self.run.as_ref().map(Run::poll_timeout),
        ];
        timeouts.into_iter().flatten().fold(self.clock.poll_timeout(), Duration::min)
    }

    /// Calls `update` if a tree is being searched.
    pub fn update_run(
        &mut self,
        context: &mut JobContext,
        update: impl FnOnce(&mut Run, &mut Context),
    ) {
        if let Some((run, tree)) = self.run.as_mut().zip(context.job.search.tree.as_ref()) {
            let mut context = Context {
                config: context.config,
                workers: JobWorkers { all: context.workers, members: &self.members },
                job: context.job,
                tree,
                now: context.now,
                outbox: &mut self.outbox,
                metrics: context.metrics,
            };
            update(run, &mut context);
        }
    }

    pub fn advance_clock(
        &mut self,
        time: Time,
        heartbeat_interval: Duration,
        context: &JobContext,
    ) {
        let is_responsive = context.now
            <= self.members.last_message_at + SILENT_HEARTBEAT_COUNT * heartbeat_interval;
        let is_working =
            is_responsive && self.view_workers(context.workers).find_common_shortage().is_none();
        let thread_count = if is_working { self.members.thread_count() } else { 0 };
        self.clock.advance_clock(&context.job.record, thread_count, time);
        self.log.set_time(self.clock.reading.running_seconds, context.job);
        if self.clock.take_limit_announcement(context.now) {
            for connection in self.members.iter_connections() {
                self.outbox.send_message(connection, ToWorker::RequestCheckpoint);
            }
        }
        if self.clock.take_tick(context.now) {
            self.outbox.propose_action(Action::Tick);
        }
    }

    /// Assigns the work outside the tree.
    fn assign_tasks(&mut self, context: &mut JobContext) {
        let (job, now) = (context.job, context.now);
        let workers = JobWorkers { all: context.workers, members: &self.members };
        let presolving_worker = self.presolve.assignee.map(|(connection, _)| connection);
        self.reformulation.assign_task(&job.record, workers, presolving_worker, &mut self.outbox);
        let Some(run) = &self.run else {
            // One thread has to be reproducible, and a count cannot move to another model.
            let awaits_reformulation = self.reformulation.is_assigned()
                && (self.members.thread_count() == 1 || job.record.spec.options.is_counting);
            if !awaits_reformulation {
                self.presolve.assign_task(job.record.id, workers, now, &mut self.outbox);
            }
            return;
        };
        self.sharing.advance(
            (self.description.run_id, job),
            (context.workers, self.members.worker_count()),
            context.blobs,
            now,
            (&mut self.outbox, context.metrics),
        );
        let relax_combiner = self.sharing.get_combiner(TaskKind::Relax);
        let find_worker = |assignees: &[_]| run.find_start_worker(assignees, relax_combiner);
        self.starts.assign_starts(
            job.record.iter_pending_starts(),
            find_worker,
            now,
            &mut self.outbox,
        );
    }
}

/// Does not check the thread count.
fn describe_single_thread_run(
    Job { record, search: Search { tree, .. }, .. }: &Job,
) -> Option<SingleThreadRun> {
    let has_pending_start = record.iter_pending_starts().next().is_some();
    let is_at_root = tree.as_ref().is_some_and(|tree| tree.is_open(tree.root_id()));
    is_at_root.then_some(SingleThreadRun { has_pending_start })
}

pub(crate) fn describe_job(job @ Job { record, .. }: &Job) -> JobDescription {
    let submission = [&record.submitted_unix_ms.to_le_bytes(), record.spec.request_id.as_bytes()];
    JobDescription {
        run_id: record.get_run_id(),
        job_hash: BlobHash::hash_bytes(&submission.concat()),
        model_blob: record.get_search_model(),
        presolved_blob: record.presolved_blob,
        cutoff_rule: record.get_cutoff_rule(),
        objective: record.get_objective(),
        bound: record.bound,
        seed: record.spec.options.seed,
        single_thread_run: describe_single_thread_run(job),
        thread_limit: None,
        has_plan_order: record.has_plan_order(),
        is_reformulated: record.is_reformulated(),
        settings: record.spec.settings.clone().unwrap_or_default(),
        is_audited: record.spec.options.is_audited,
    }
}
