//! Moves workers to the jobs that the allocation gives them, and starts the queued jobs that get one.

use std::{collections::BTreeMap, time::Duration};

use shunter_ledger::{Action, JobId, JobRecord, Ledger};
use shunter_protocol::ToWorker;

use super::Scheduler;
use crate::{
    ConnectionId, Departure,
    allocation::{JobDemand, Quota, Share, WorkerSupply, allocate_workers},
    job::JobScheduler,
    workers::{Worker, WorkerState},
};

/// A move discards a loaded model and an unfinished root, so short jobs of one priority finish first.
const MIN_ASSIGNMENT_DURATION: Duration = Duration::from_secs(5);
/// An allocation visits all workers, so the next one waits a millisecond for each this many.
const WORKERS_PER_MILLISECOND: usize = 64;
/// After a failover, a job lacks its workers only because they have not registered yet.
const FAILOVER_DELAY: Duration = Duration::from_secs(1);
/// Jobs that no worker is eligible for must not keep the later ones from being candidates.
const SPARE_CANDIDATE_COUNT: usize = 64;

/// Returns the first jobs of `records`, and the first ones with a deadline. No other job can get a worker.
/// Neither can those beyond one for each thread of their user's quota.
fn select_candidates<'a>(
    records: impl Iterator<Item = &'a JobRecord>,
    worker_count: usize,
) -> Vec<&'a JobRecord> {
    let max_count = worker_count + SPARE_CANDIDATE_COUNT;
    let (mut deadline_count, mut user_counts) = (0, BTreeMap::<_, usize>::new());
    let has_deadline = |record: &JobRecord| record.spec.options.deadline_unix_ms.is_some();
    let records = records.filter(|record| {
        record.relations.thread_quota.is_none_or(|quota| {
            let count = user_counts.entry((record.get_user(), has_deadline(record))).or_default();
            *count += 1;
            *count <= quota as usize
        })
    });
    let candidates = records.enumerate().filter(|(index, record)| {
        deadline_count += usize::from(has_deadline(record));
        *index < max_count || (has_deadline(record) && deadline_count <= max_count)
    });
    candidates.map(|(_, record)| record).collect()
}

impl Scheduler {
    pub(super) fn get_allocation_time(&self) -> Option<Duration> {
        let interval =
            Duration::from_millis((self.worker_count() / WORKERS_PER_MILLISECOND) as u64);
        self.is_allocation_outdated.then_some(self.allocated_at + interval)
    }

    pub(super) fn move_workers(&mut self, ledger: &Ledger) {
        if self.get_allocation_time().is_none_or(|time| self.now < time) {
            return;
        }
        (self.allocated_at, self.is_allocation_outdated) = (self.now, false);
        self.queue_length = ledger.iter_queue().len();
        let records =
            ledger.iter_queue().map(|job| &job.record).take_while(|record| !record.is_unchecked());
        let records = records.filter(|record| record.is_running() || record.is_ready());
        let records = select_candidates(records, self.worker_count());
        let failover_delay = FAILOVER_DELAY + self.pacing.pacing.get_reconnection_spread();
        let can_preempt = self.inherited_at.is_none_or(|time| self.now >= time + failover_delay);
        let proposed_jobs = std::mem::take(&mut self.starting_jobs);
        for (connection, share) in self.list_changed_shares(&records) {
            let target = share.map(|share| (records[share.job_index], share.thread_count));
            if let Some((record, _)) = target.filter(|(record, _)| record.is_ready())
                && self.starting_jobs.insert((record.id, record.epoch))
                && !proposed_jobs.contains(&(record.id, record.epoch))
            {
                self.outbox.propose_action(Action::StartJob(record.id));
            }
            let worker = self.workers.get_worker_mut(connection).expect("it has a share");
            match (worker.state, target) {
                (WorkerState::Assigned { .. }, _) if can_preempt => {
                    worker.state = WorkerState::Leaving;
                    self.outbox.send_message(connection, ToWorker::LeaveJob);
                }
                // The workers that have yet to register may already fill the job's thread limit.
                (WorkerState::Released | WorkerState::Idle, Some((record, thread_count)))
                    if record.is_running()
                        && (can_preempt
                            || record
                                .spec
                                .options
                                .max_thread_count
                                .or(record.relations.thread_quota)
                                .is_none()) =>
                {
                    self.assign_worker(connection, record.id, thread_count, ledger);
                }
                (WorkerState::Released, _) => {
                    worker.state = WorkerState::Idle;
                    self.outbox.send_message(connection, ToWorker::SetJob(None));
                }
                _ => {}
            }
        }
    }

    /// Returns the new share of each worker that does not keep one, in the order of `records`.
    fn list_changed_shares(&self, records: &[&JobRecord]) -> Vec<(ConnectionId, Option<Share>)> {
        let indices = BTreeMap::from_iter(records.iter().map(|record| record.id).zip(0..));
        let mut user_indices = BTreeMap::new();
        let demands = Vec::from_iter(records.iter().enumerate().map(|(index, record)| {
            let quota = record.relations.thread_quota.map(|count| Quota {
                user_index: *user_indices.entry(record.get_user()).or_insert(index),
                thread_count: count.into(),
            });
            self.describe_demand(record, quota)
        }));
        let workers = Vec::from_iter(self.workers.iter_workers());
        let supplies =
            Vec::from_iter(workers.iter().map(|&worker| self.describe_supply(worker, &indices)));
        let views = Vec::from_iter(records.iter().map(|record| {
            let view = self.jobs.get(&record.id)?.view_workers(&self.workers);
            Some((view, view.has_healthy_worker(None)))
        }));
        let is_eligible =
            |job_index: usize, index: usize| match (views[job_index], workers[index].1) {
                // A worker retries the only job after each exclusion or shortage.
                (_, worker)
                    if records.len() == 1
                        && demands[0].max_thread_count == u64::MAX
                        && demands[0].quota.is_none() =>
                {
                    !worker.reliability.is_excluded
                }
                (Some((view, true)), worker) => view.is_healthy(worker),
                // The job fails only when the errors continue.
                (Some((view, false)), worker) => view.is_available(worker),
                (None, worker) => !worker.reliability.is_excluded,
            };
        let shares = allocate_workers(&demands, &supplies, is_eligible).into_iter().enumerate();
        let changes =
            shares.filter(|&(index, share)| share.is_none() || share != supplies[index].share);
        let mut changes = Vec::from_iter(changes.map(|(index, share)| (workers[index].0, share)));
        changes.sort_by_key(|(_, share)| share.map(|share| share.job_index));
        changes
    }

    fn describe_demand(&self, record: &JobRecord, quota: Option<Quota>) -> JobDemand {
        let options = &record.spec.options;
        JobDemand {
            priority: options.priority,
            quota,
            has_deadline: options.deadline_unix_ms.is_some(),
            useful_thread_count: self
                .jobs
                .get(&record.id)
                .map_or(1, JobScheduler::estimate_useful_threads),
            max_thread_count: match self.jobs.get(&record.id) {
                Some(job) if job.is_switch_overdue() => 0,
                _ => options.max_thread_count.map_or(u64::MAX, u64::from),
            },
        }
    }

    fn describe_supply(
        &self,
        (connection, worker): (ConnectionId, &Worker),
        job_indices: &BTreeMap<JobId, usize>,
    ) -> WorkerSupply {
        let thread_count = worker.description.thread_count;
        let (Some(id), WorkerState::Assigned { since }) = (worker.job_id, worker.state) else {
            let move_cost = u32::from(worker.state == WorkerState::Leaving)
                + 2 * worker.reliability.failure_count;
            return WorkerSupply { thread_count, share: None, is_recent: false, move_cost };
        };
        let job = &self.jobs[&id];
        WorkerSupply {
            thread_count,
            share: (job_indices.get(&id).zip(job.members.get_member_thread_count(connection)))
                .map(|(&job_index, thread_count)| Share { job_index, thread_count }),
            is_recent: self.now < since + MIN_ASSIGNMENT_DURATION,
            move_cost: job.get_move_cost(connection),
        }
    }

    /// Adds a worker without a job to the running job `id`.
    pub(super) fn assign_worker(
        &mut self,
        connection: ConnectionId,
        id: JobId,
        thread_count: u32,
        ledger: &Ledger,
    ) {
        let Some(worker) = self.workers.get_worker_mut(connection) else { return };
        (worker.job_id, worker.state) = (Some(id), WorkerState::Assigned { since: self.now });
        for (_, other) in self.jobs.iter_mut().filter(|(other_id, _)| **other_id != id) {
            other.members.schedule_shortage_retry(worker.description.process_id, self.now);
        }
        self.update_job(id, ledger, |job, context| {
            job.add_worker(connection, thread_count, context)
        });
    }

    /// Frees a worker whose job has ended.
    pub(super) fn release_worker(&mut self, connection: ConnectionId) {
        let Some(worker) = self.workers.get_worker_mut(connection) else { return };
        worker.job_id = None;
        match worker.state {
            // It would wait for the acknowledgement of its last checkpoint.
            WorkerState::Leaving => self.outbox.send_message(connection, ToWorker::SetJob(None)),
            _ => worker.state = WorkerState::Released,
        }
    }

    pub(super) fn handle_job_left(&mut self, connection: ConnectionId, ledger: &Ledger) {
        let Some(worker) = self.workers.get_worker_mut(connection) else { return };
        (worker.state, self.is_allocation_outdated) = (WorkerState::Released, true);
        if let Some(id) = worker.job_id.take() {
            self.metrics.preemption_count += 1;
            self.update_job(id, ledger, |job, context| {
                let worker = context.workers.get_worker(connection).expect("it is connected");
                job.remove_worker((connection, worker), Departure::Other, context)
            });
        }
    }
}
