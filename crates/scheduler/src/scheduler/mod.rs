//! The scheduler's interface: it follows the ledger's running job, and routes events to its parts.

mod maintenance;
mod worker_events;
mod worker_failures;

use std::{collections::BTreeMap, time::Duration};

use shunter_ledger::{Action, BlobHash, Job, JobClock, Ledger, Outage, RefinementOutcome};
use shunter_protocol::{JobDescription, RunId, SingleThreadRun, ToWorker};

use crate::{
    ConnectionId, Departure, Output, SchedulerConfig, SchedulerMetrics, Time,
    blobs::BlobTracker,
    clock::RunClock,
    failures::FailureKind,
    outbox::Outbox,
    pacing::PacingController,
    presolve::PresolveTask,
    run::{Context, Run},
    sharing::{EncodedVector, Sharing},
    solutions::SolutionIntake,
    workers::Workers,
};

const MAINTENANCE_INTERVAL: Duration = Duration::from_millis(200);
/// The running time stops once no worker has sent a message for this many heartbeat intervals.
const SILENT_HEARTBEAT_COUNT: u32 = 2;

/// The soft state of the running job.
struct ActiveJob {
    description: JobDescription,
    clock: RunClock,
    presolve: PresolveTask,
    /// `None` until presolve is committed.
    run: Option<Run>,
    sharing: Sharing,
    /// The worker that repairs each starting solution.
    start_assignees: BTreeMap<BlobHash, ConnectionId>,
    /// Searches that failed without a leaf while all workers did, since the node count last rose.
    failure_count: u32,
    /// Since when no connected worker has enough memory.
    shortage_since: Option<Duration>,
    sampled_node_count: u64,
    nodes_per_second: f64,
}

/// See the crate documentation. Every method that takes a ledger requires that [`Self::advance`]
/// has seen the same state of it.
pub struct Scheduler {
    config: SchedulerConfig,
    workers: Workers,
    job: Option<ActiveJob>,
    solutions: SolutionIntake,
    blobs: BlobTracker,
    pacing: PacingController,
    outbox: Outbox,
    metrics: SchedulerMetrics,
    sampled_checkpoint_bytes: u64,
    now: Duration,
    maintained_at: Duration,
}

impl Scheduler {
    /// Creates the scheduler of a new leader. `ledger` has to reflect all earlier commits.
    pub fn new(config: SchedulerConfig, ledger: &Ledger, time: Time) -> Self {
        let mut scheduler = Self {
            config,
            workers: Workers::default(),
            job: None,
            solutions: SolutionIntake::default(),
            blobs: BlobTracker::default(),
            pacing: PacingController::new(time.monotonic),
            outbox: Outbox::default(),
            metrics: SchedulerMetrics::default(),
            sampled_checkpoint_bytes: 0,
            now: time.monotonic,
            maintained_at: time.monotonic,
        };
        if let Some(job) = ledger.get_running_job() {
            let start_unix_ms =
                job.history.points.last().map_or(time.unix_ms, |point| point.unix_ms);
            let outage = Outage { start_unix_ms, end_unix_ms: time.unix_ms.max(start_unix_ms) };
            scheduler.outbox.propose_action(Action::ReportOutage(job.record.id, outage));
            scheduler.follow_job(Some(job), true);
        }
        scheduler
    }

    /// Handles the outcomes of the oldest [`Output::Refine`] of `run_id`.
    pub fn handle_outcomes(
        &mut self,
        run_id: RunId,
        outcomes: Vec<RefinementOutcome>,
        ledger: &Ledger,
    ) {
        self.update_run(Some(run_id), ledger, |run, context| {
            run.handle_outcomes(outcomes, context)
        });
    }

    /// Handles the end of an [`Output::CommitSolution`].
    pub fn handle_solution_result(&mut self, is_feasible: bool) {
        let run_id = self.job.as_ref().map(|active| active.description.run_id);
        self.solutions.handle_result(is_feasible, run_id, &mut self.outbox);
    }

    /// Handles the end of an [`Output::EncodeVector`].
    pub fn handle_encoded_vector(&mut self, run_id: RunId, vector: EncodedVector) {
        if let Some(active) = self.job.as_mut().filter(|job| job.description.run_id == run_id) {
            active.sharing.set_vector(vector);
        }
    }

    /// Sets the time, follows the ledger, and starts whatever is possible now. Call it before and
    /// after a batch of events, and at [`Self::poll_timeout`].
    pub fn advance(&mut self, time: Time, ledger: &Ledger) {
        self.now = time.monotonic;
        self.follow_job(ledger.get_running_job(), false);
        if self.now >= self.maintained_at + MAINTENANCE_INTERVAL {
            self.run_maintenance(ledger);
        }
        if let Some(job) = ledger.get_running_job() {
            self.advance_job(job, time);
        }
        for (connection, reason) in self.outbox.take_faults() {
            self.exclude_worker(connection, FailureKind::Error, reason, ledger);
        }
        self.solutions.advance(&self.workers, self.now, &mut self.outbox);
        self.update_run(None, ledger, |run, context| run.advance(context));
        self.blobs.start_transfers(&mut self.outbox, &mut self.metrics);
    }

    pub fn poll_output(&mut self) -> Option<Output> {
        self.outbox.pop_output()
    }

    /// Returns the monotonic time at which [`Self::advance`] has to be called at the latest.
    pub fn poll_timeout(&self) -> Duration {
        let timeouts = [
            self.solutions.poll_timeout(),
            self.job.as_ref().map(|active| active.clock.poll_timeout()),
            self.job.as_ref().and_then(|active| active.sharing.poll_timeout()),
            self.get_run().map(Run::poll_timeout),
        ];
        timeouts
            .into_iter()
            .flatten()
            .fold(self.maintained_at + MAINTENANCE_INTERVAL, Duration::min)
    }

    /// Returns the clock of the running job, which the shell attaches to each proposal.
    pub fn get_job_clock(&self) -> Option<JobClock> {
        self.job.as_ref().map(|active| active.clock.reading)
    }

    pub fn worker_count(&self) -> usize {
        self.workers.worker_count()
    }

    fn get_run(&self) -> Option<&Run> {
        self.job.as_ref()?.run.as_ref()
    }

    /// Calls `update` if a tree is being searched, and `run_id` is that run or `None`.
    fn update_run(
        &mut self,
        run_id: Option<RunId>,
        ledger: &Ledger,
        update: impl FnOnce(&mut Run, &mut Context),
    ) {
        if let Some(ActiveJob { description, run: Some(run), .. }) = &mut self.job
            && run_id.is_none_or(|run_id| run_id == description.run_id)
            && let Some(job @ Job { tree: Some(tree), .. }) = ledger.get_running_job()
        {
            let mut context = Context {
                config: &self.config,
                workers: &self.workers,
                job,
                tree,
                now: self.now,
                outbox: &mut self.outbox,
                metrics: &mut self.metrics,
            };
            update(run, &mut context);
        }
    }

    /// Starts, updates or ends the soft state of the running job.
    fn follow_job(&mut self, job: Option<&Job>, is_inherited: bool) {
        let description = job.map(describe_job);
        let get_key =
            |description: &JobDescription| (description.run_id, description.presolved_blob);
        let previous_key = self.job.as_ref().map(|active| get_key(&active.description));
        if description.as_ref().map(get_key) == previous_key {
            return;
        }
        self.workers.follow_run(description.as_ref().map(|job| job.run_id), self.now);
        let previous_job = self.job.take();
        self.job = job.zip(description).map(|(job @ Job { record, .. }, description)| ActiveJob {
            clock: (previous_job.map(|previous| previous.clock))
                .filter(|clock| clock.reading.job_id == record.id)
                .unwrap_or_else(|| RunClock::new(job, self.now)),
            presolve: PresolveTask::default(),
            run: (record.presolved_blob)
                .map(|_| Run::new(description.run_id, &self.config, is_inherited, self.now)),
            description,
            sharing: Sharing::new(job, is_inherited, self.now),
            start_assignees: BTreeMap::new(),
            failure_count: 0,
            shortage_since: None,
            sampled_node_count: record.statistics.node_count,
            nodes_per_second: 0.0,
        });
        self.metrics.checkpoint_queue_depth = 0;
        self.solutions.reset_offers(job.and_then(|job| job.record.get_objective()));
        self.blobs.retain_blobs(&job.map(Job::list_blobs).unwrap_or_default());
        for connection in Vec::from_iter(self.workers.iter_connections()) {
            self.send_job(connection);
        }
    }

    fn send_job(&mut self, connection: ConnectionId) {
        let job = self.job.as_ref().filter(|_| !self.workers.is_excluded(connection));
        let description = job.map(|ActiveJob { description, .. }| {
            let single_thread_run =
                description.single_thread_run.filter(|_| self.workers.thread_count() == 1);
            // A reproducible run must not depend on the number of earlier connections.
            let offset =
                if single_thread_run.is_some() { 0 } else { u64::from(connection.0) << 32 };
            let seed = description.seed.wrapping_add(offset);
            Box::new(JobDescription { seed, single_thread_run, ..description.clone() })
        });
        self.outbox.send_message(connection, ToWorker::SetJob(description));
    }

    fn advance_job(&mut self, job: &Job, time: Time) {
        let (Some(active), record) = (&mut self.job, &job.record) else { return };
        active.description.single_thread_run = describe_single_thread_run(job);
        self.solutions.set_objective(record.get_objective());
        let silence_limit = SILENT_HEARTBEAT_COUNT * self.pacing.pacing.heartbeat_interval;
        let is_responsive = self.now <= self.workers.last_message_at + silence_limit;
        let is_working = is_responsive && self.workers.find_common_shortage().is_none();
        let thread_count = if is_working { self.workers.thread_count() } else { 0 };
        active.clock.advance_clock(record, thread_count, time);
        if active.clock.take_limit_announcement(self.now) {
            for connection in self.workers.iter_connections() {
                self.outbox.send_message(connection, ToWorker::RequestCheckpoint);
            }
        }
        if active.clock.take_tick(self.now) {
            self.outbox.propose_action(Action::Tick);
        }
        let Some(run) = &mut active.run else {
            return active.presolve.assign_task(
                record.id,
                &self.workers,
                self.now,
                &mut self.outbox,
            );
        };
        let outputs = (&mut self.outbox, &mut self.metrics);
        active.sharing.advance(
            (active.description.run_id, job),
            self.workers.worker_count(),
            &self.blobs,
            self.now,
            outputs,
        );
        for blob in record.iter_pending_starts() {
            if !active.start_assignees.contains_key(&blob)
                && let Some(connection) = run.find_searcher()
            {
                active.start_assignees.insert(blob, connection);
                self.outbox.send_message(connection, ToWorker::RepairStart(blob));
            }
        }
    }

    fn close_connection(&mut self, connection: ConnectionId, ledger: &Ledger) {
        self.handle_departure(connection, Departure::Other, ledger);
        self.outbox.push_output(Output::Close(connection));
    }
}

/// Does not check the thread count.
fn describe_single_thread_run(Job { record, tree, .. }: &Job) -> Option<SingleThreadRun> {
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
    }
}
