//! The scheduler's interface: it follows the ledger's running jobs, and routes events to them.

mod maintenance;
mod worker_events;
mod worker_failures;
mod worker_moves;

use std::{
    collections::{BTreeMap, BTreeSet},
    time::Duration,
};

use shunter_ledger::{Action, BlobHash, Job, JobClock, JobId, Ledger, Outage, RefinementOutcome};
use shunter_protocol::RunId;

use crate::{
    ConnectionId, Departure, Output, SchedulerConfig, SchedulerMetrics, Time,
    blobs::BlobTracker,
    failures::FailureKind,
    job::{JobContext, JobScheduler},
    outbox::Outbox,
    pacing::PacingController,
    run::Run,
    sharing::EncodedVector,
    workers::Workers,
};

const MAINTENANCE_INTERVAL: Duration = Duration::from_millis(200);

/// See the crate documentation. Every method that takes a ledger requires that [`Self::advance`]
/// has seen the same state of it.
pub struct Scheduler {
    config: SchedulerConfig,
    workers: Workers,
    jobs: BTreeMap<JobId, JobScheduler>,
    blobs: BlobTracker,
    pacing: PacingController,
    outbox: Outbox,
    metrics: SchedulerMetrics,
    sampled_checkpoint_bytes: u64,
    now: Duration,
    maintained_at: Duration,
    allocated_at: Duration,
    is_allocation_outdated: bool,
    /// The number of active jobs at the last allocation.
    queue_length: usize,
    /// The id and the epoch of each queued job whose start is proposed.
    starting_jobs: BTreeSet<(JobId, u64)>,
    /// When this leader took over running jobs, whose workers then return.
    inherited_at: Option<Duration>,
}

impl Scheduler {
    /// Creates the scheduler of a new leader. `ledger` has to reflect all earlier commits.
    pub fn new(config: SchedulerConfig, ledger: &Ledger, time: Time) -> Self {
        let (mut jobs, mut outbox, now) = (BTreeMap::new(), Outbox::default(), time.monotonic);
        for job in ledger.iter_running_jobs() {
            let start_unix_ms =
                job.history.points.last().map_or(time.unix_ms, |point| point.unix_ms);
            let outage = Outage { start_unix_ms, end_unix_ms: time.unix_ms.max(start_unix_ms) };
            outbox.propose_action(Action::ReportOutage(job.record.id, outage));
            jobs.insert(job.record.id, JobScheduler::new(job, &config, true, now));
        }
        Self {
            config,
            workers: Workers::default(),
            inherited_at: (!jobs.is_empty()).then_some(now),
            jobs,
            blobs: BlobTracker::default(),
            pacing: PacingController::new(now),
            outbox,
            metrics: SchedulerMetrics::default(),
            sampled_checkpoint_bytes: 0,
            now,
            maintained_at: now,
            allocated_at: now,
            is_allocation_outdated: false,
            queue_length: 0,
            starting_jobs: BTreeSet::new(),
        }
    }

    /// Handles the outcomes of the oldest [`Output::Refine`] of `run_id`.
    pub fn handle_outcomes(
        &mut self,
        run_id: RunId,
        outcomes: Vec<RefinementOutcome>,
        ledger: &Ledger,
    ) {
        self.update_current_run(run_id, ledger, |job, context| {
            job.update_run(context, |run, context| run.handle_outcomes(outcomes, context))
        });
    }

    /// Handles the end of an [`Output::CommitSolution`].
    pub fn handle_solution_result(&mut self, run_id: RunId, is_feasible: bool, ledger: &Ledger) {
        self.update_current_run(run_id, ledger, |job, _| job.handle_solution_result(is_feasible));
    }

    /// Handles the end of an [`Output::VerifyRefutation`]. `solution` is `None` if it is infeasible.
    pub fn handle_verification(
        &mut self,
        (run_id, suspicion, solution): (RunId, crate::Suspicion, Option<shunter_ledger::Incumbent>),
        ledger: &Ledger,
    ) {
        self.update_current_run(run_id, ledger, |job, _| {
            job.repetitions.handle_verification(run_id.job_id, suspicion, solution, &mut job.outbox)
        });
    }

    /// Handles the end of an [`Output::EncodeVector`].
    pub fn handle_encoded_vector(&mut self, run_id: RunId, vector: EncodedVector) {
        if let Some(job) =
            self.jobs.get_mut(&run_id.job_id).filter(|job| job.get_run_id() == run_id)
        {
            job.sharing.set_vector(vector);
        }
    }

    /// Sets the jobs whose level switch waits for the leader's memory. Call it before each [`Self::advance`].
    pub fn set_memory_waits(&mut self, job_ids: &BTreeSet<JobId>) {
        self.jobs.iter_mut().for_each(|(id, job)| job.set_memory_wait(job_ids.contains(id)));
    }

    /// Sets the time, follows the ledger, and starts whatever is possible now. Call it before and
    /// after a batch of events, and at [`Self::poll_timeout`].
    pub fn advance(&mut self, time: Time, ledger: &Ledger) {
        self.now = time.monotonic;
        self.follow_jobs(ledger);
        if self.now >= self.maintained_at + MAINTENANCE_INTERVAL {
            self.run_maintenance(ledger);
        }
        let faults =
            Vec::from_iter(self.jobs.values_mut().flat_map(|job| job.outbox.take_faults()));
        for (connection, reason) in faults {
            self.exclude_worker(connection, FailureKind::Error, reason, ledger);
        }
        // The time until now belongs to the workers that each job had before the moves.
        let heartbeat_interval = self.pacing.pacing.heartbeat_interval;
        self.update_jobs(ledger, |job, context| {
            job.advance_clock(time, heartbeat_interval, context)
        });
        self.move_workers(ledger);
        self.update_jobs(ledger, JobScheduler::advance);
        self.blobs.start_transfers(&mut self.outbox, &mut self.metrics);
    }

    pub fn poll_output(&mut self) -> Option<Output> {
        self.outbox.pop_output()
    }

    /// Returns the monotonic time at which [`Self::advance`] has to be called at the latest.
    pub fn poll_timeout(&self) -> Duration {
        let timeouts =
            self.jobs.values().map(JobScheduler::poll_timeout).chain(self.get_allocation_time());
        timeouts.fold(self.maintained_at + MAINTENANCE_INTERVAL, Duration::min)
    }

    /// Iterates over the clocks of the running jobs, which the shell attaches to its proposals.
    pub fn iter_job_clocks(&self) -> impl Iterator<Item = JobClock> {
        self.jobs.values().map(JobScheduler::get_clock)
    }

    pub fn worker_count(&self) -> usize {
        self.workers.worker_count()
    }

    /// Calls `update` if job `id` is running, and queues its outputs.
    fn update_job<T>(
        &mut self,
        id: JobId,
        ledger: &Ledger,
        update: impl FnOnce(&mut JobScheduler, &mut JobContext) -> T,
    ) -> Option<T> {
        let job = self.jobs.get_mut(&id)?;
        let mut context = JobContext {
            job: ledger.find_running_job(id)?,
            config: &self.config,
            workers: &self.workers,
            blobs: &self.blobs,
            metrics: &mut self.metrics,
            now: self.now,
        };
        let result = update(job, &mut context);
        job.move_outputs(&mut self.outbox);
        Some(result)
    }

    /// As [`Self::update_job`], if `run_id` is the current run of its job.
    fn update_current_run(
        &mut self,
        run_id: RunId,
        ledger: &Ledger,
        update: impl FnOnce(&mut JobScheduler, &mut JobContext),
    ) {
        self.update_job(run_id.job_id, ledger, |job, context| {
            (job.get_run_id() == run_id).then(|| update(job, context))
        });
    }

    fn update_jobs(
        &mut self,
        ledger: &Ledger,
        mut update: impl FnMut(&mut JobScheduler, &mut JobContext),
    ) {
        for job in ledger.iter_running_jobs() {
            self.update_job(job.record.id, ledger, &mut update);
        }
    }

    fn find_worker_job(&self, connection: ConnectionId) -> Option<&JobScheduler> {
        self.jobs.get(&self.workers.get_worker(connection)?.job_id?)
    }

    /// Starts, updates or ends the soft state of each job.
    fn follow_jobs(&mut self, ledger: &Ledger) {
        let ended_jobs = Vec::from_iter(
            self.jobs.extract_if(.., |&id, _| ledger.find_running_job(id).is_none()),
        );
        let mut has_changed = !ended_jobs.is_empty();
        for (id, mut job) in ended_jobs {
            if let Ok(ended_job) = ledger.get_job(id) {
                job.log_last_solution(ended_job);
            }
            job.propose_log(&mut self.outbox);
            self.workers.failures.end_run(id);
            job.members.iter_connections().for_each(|connection| self.release_worker(connection));
        }
        for job @ Job { record, .. } in ledger.iter_running_jobs() {
            match self.jobs.get(&record.id).map(|known| &known.description) {
                None => {
                    _ = self
                        .jobs
                        .insert(record.id, JobScheduler::new(job, &self.config, false, self.now))
                }
                Some(known) if known.run_id != record.get_run_id() => {
                    self.workers.failures.end_run(record.id)
                }
                Some(known) if known.presolved_blob == record.presolved_blob => continue,
                Some(_) => {}
            }
            self.update_job(record.id, ledger, JobScheduler::follow_job);
            has_changed = true;
        }
        self.is_allocation_outdated |=
            has_changed || ledger.iter_queue().len() != self.queue_length;
        if has_changed {
            let runs = self.jobs.values().filter_map(|job| job.run.as_ref());
            self.metrics.checkpoint_queue_depth =
                runs.map(Run::count_uncommitted_checkpoints).sum();
            self.blobs.retain_blobs(&self.list_blobs(ledger));
        }
    }

    /// Returns the blobs that the workers of any job may fetch.
    fn list_blobs(&self, ledger: &Ledger) -> Vec<BlobHash> {
        let announced = self.jobs.values().flat_map(|job| job.sharing.iter_announced_blobs());
        ledger.iter_running_jobs().flat_map(Job::list_blobs).chain(announced).collect()
    }

    fn close_connection(&mut self, connection: ConnectionId, ledger: &Ledger) {
        self.handle_departure(connection, Departure::Other, ledger);
        self.outbox.push_output(Output::Close(connection));
    }
}
