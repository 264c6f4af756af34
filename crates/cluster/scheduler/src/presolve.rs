//! Assigns the presolve of a job to one worker, backs it up when it is late, and retries it elsewhere.

use std::{
    collections::{BTreeMap, BTreeSet},
    time::Duration,
};

use shunter_ledger::{Action, JobId};
use shunter_protocol::{MemoryShortage, ToWorker};

use crate::{
    ConnectionId, Departure,
    exposure::{Exposure, find_farthest_connection},
    failures::{FailedWorkers, FailureEvidence},
    members::JobWorkers,
    outbox::Outbox,
    workers::Worker,
};

/// From this many crashes on, presolve runs without its optional reductions, and only conclusive
/// crashes count.
const MINIMAL_CRASH_COUNT: u32 = 4;
const FAILED_CRASH_COUNT: u32 = 8;
/// After each of these times, a further worker presolves too. It has nothing else to do.
const BACKUP_DELAYS: [Duration; 2] = [Duration::from_secs(2), Duration::from_secs(15)];
/// Each memory shortage adds one concurrent attempt, up to this count.
const MAX_SHORTAGE_BACKUP_COUNT: usize = 16;

/// What the reported errors say about the job, as opposed to single workers.
#[derive(Default, PartialEq)]
enum ErrorStage {
    #[default]
    None,
    /// All workers, or many, have failed with the optional reductions.
    FullPresolveFails,
    /// One has also failed without them, so all try at once.
    MinimalPresolveFails,
    AllWorkersFail(String),
}

#[derive(Default)]
pub(crate) struct PresolveTask {
    /// With the time of the assignment.
    pub assignee: Option<(ConnectionId, Duration)>,
    /// The processes that were lost during presolve, and have not returned.
    crashed_processes: Vec<u64>,
    last_crashed_connection: Option<ConnectionId>,
    crashed_workers: FailedWorkers,
    backups: BTreeSet<ConnectionId>,
    /// By process id.
    memory_shortages: BTreeMap<u64, MemoryShortage>,
    required_uptime: Duration,
    /// The workers that have reported an error.
    failed_workers: FailedWorkers,
    error_stage: ErrorStage,
    has_failed_job: bool,
}

impl PresolveTask {
    pub fn handle_departure(
        &mut self,
        connection: ConnectionId,
        (departure, evidence): (Departure, &FailureEvidence),
        worker: &Worker,
        now: Duration,
    ) {
        let assignment = self.assignee.take_if(|(assignee, _)| *assignee == connection);
        let is_backup = self.backups.contains(&connection);
        match assignment {
            // The worker left while the task waited for its uptime, and the next one may do the same.
            None if departure != Departure::Crash && self.assignee.is_none() => {
                self.required_uptime = Duration::ZERO;
            }
            _ if departure != Departure::Crash => {}
            Some((_, assigned_at)) => {
                let exposure = Exposure::new(worker.joined_at, assigned_at, now);
                let is_minimal = self.count_crashes() >= MINIMAL_CRASH_COUNT;
                if is_minimal {
                    self.required_uptime = exposure.get_required_uptime();
                }
                if self.crashed_workers.record_failure(evidence)
                    && (!is_minimal || exposure.is_conclusive())
                {
                    self.crashed_processes.push(worker.description.process_id);
                }
                self.last_crashed_connection = Some(connection);
            }
            None if is_backup => {}
            // A worker crashed without the task, so the earlier crashes need no other explanation.
            None => {
                self.crashed_processes.clear();
                self.required_uptime = Duration::ZERO;
            }
        }
    }

    pub fn is_waiting_for_uptime(&self) -> bool {
        self.assignee.is_none() && !self.required_uptime.is_zero()
    }

    pub fn withdraw_crash(&mut self, process_id: u64) {
        self.crashed_processes.retain(|&crashed| crashed != process_id);
    }

    /// Returns the latest shortage of the process. It outlasts the worker's retry delay, which can be
    /// shorter than the attempts of all other workers.
    pub fn merge_shortage(
        &mut self,
        process_id: u64,
        reported: Option<MemoryShortage>,
    ) -> Option<MemoryShortage> {
        self.memory_shortages.extend(reported.map(|shortage| (process_id, shortage)));
        self.memory_shortages.get(&process_id).copied()
    }

    /// The worker that reported `message` has been removed.
    pub fn handle_error(&mut self, message: String, evidence: &FailureEvidence) {
        let workers = &mut self.failed_workers;
        workers.record_failure(evidence);
        self.error_stage = match self.error_stage {
            ErrorStage::None if workers.has_untried_worker(evidence) && !workers.is_full() => {
                return;
            }
            ErrorStage::None => ErrorStage::FullPresolveFails,
            ErrorStage::AllWorkersFail(_) => return,
            _ if evidence.is_universal => ErrorStage::AllWorkersFail(message),
            _ => ErrorStage::MinimalPresolveFails,
        };
    }

    pub fn assign_task(
        &mut self,
        job_id: JobId,
        workers: JobWorkers,
        now: Duration,
        outbox: &mut Outbox,
    ) {
        if self.has_failed_job {
            return;
        }
        let crash_count = self.count_crashes();
        match &self.error_stage {
            ErrorStage::AllWorkersFail(cause) => {
                return self.fail_job(job_id, &cause.clone(), outbox);
            }
            ErrorStage::MinimalPresolveFails => {
                for (connection, worker) in workers.iter_workers() {
                    if workers.is_available(worker) && self.backups.insert(connection) {
                        outbox.send_message(connection, ToWorker::Presolve { is_minimal: true });
                    }
                }
            }
            ErrorStage::None | ErrorStage::FullPresolveFails => {}
        }
        if let Some((assignee, assigned_at)) = self.assignee {
            let delay = self.get_backup_delay().filter(|_| crash_count <= 1);
            let is_free = |other, worker: &Worker| {
                other != assignee && !self.backups.contains(&other) && workers.is_available(worker)
            };
            if delay.is_some_and(|delay| now >= assigned_at + delay)
                && let Some(backup) = find_largest_worker(workers, is_free)
            {
                self.backups.insert(backup);
                outbox.send_message(backup, ToWorker::Presolve { is_minimal: false });
            }
            return;
        }
        if crash_count >= FAILED_CRASH_COUNT {
            return self.fail_job(job_id, &format!("{crash_count} workers crashed"), outbox);
        }
        let is_ready = |worker: &Worker| {
            now - worker.joined_at >= self.required_uptime && workers.is_available(worker)
        };
        let ready = workers.iter_workers().filter(|(_, worker)| is_ready(worker));
        let min_failure_count = ready.map(|(_, worker)| worker.reliability.failure_count).min();
        let is_eligible = |_, worker: &Worker| {
            is_ready(worker) && Some(worker.reliability.failure_count) == min_failure_count
        };
        // Every second attempt stays on the largest worker, which is least likely to run out of memory.
        let connection = match self.last_crashed_connection.filter(|_| crash_count % 2 == 1) {
            Some(crashed) => {
                let eligible =
                    workers.iter_workers().filter(|&(id, worker)| is_eligible(id, worker));
                find_farthest_connection(eligible.map(|(connection, _)| connection), crashed)
            }
            None => find_largest_worker(workers, is_eligible),
        };
        if let Some(connection) = connection {
            self.assignee = Some((connection, now));
            let is_minimal = crash_count >= MINIMAL_CRASH_COUNT;
            outbox.send_message(connection, ToWorker::Presolve { is_minimal });
        }
    }

    fn fail_job(&mut self, job_id: JobId, cause: &str, outbox: &mut Outbox) {
        self.has_failed_job = true;
        outbox.propose_action(Action::Fail(job_id, format!("presolve failed: {cause}")));
    }

    /// Each memory shortage starts a replacement and a further attempt without a delay.
    fn get_backup_delay(&self) -> Option<Duration> {
        let shortage_count = self.memory_shortages.len();
        let immediate_count = shortage_count + shortage_count.min(MAX_SHORTAGE_BACKUP_COUNT);
        match self.backups.len().checked_sub(immediate_count) {
            Some(index) => BACKUP_DELAYS.get(index).copied(),
            None => Some(Duration::ZERO),
        }
    }

    fn count_crashes(&self) -> u32 {
        self.crashed_processes.len() as u32
            + MINIMAL_CRASH_COUNT * u32::from(self.error_stage != ErrorStage::None)
    }
}

fn find_largest_worker(
    workers: JobWorkers,
    is_eligible: impl Fn(ConnectionId, &Worker) -> bool,
) -> Option<ConnectionId> {
    let eligible =
        workers.iter_workers().filter(|&(connection, worker)| is_eligible(connection, worker));
    let get_rank = |&(connection, worker): &(ConnectionId, &Worker)| {
        (worker.description.thread_count, std::cmp::Reverse(connection))
    };
    eligible.max_by_key(get_rank).map(|(connection, _)| connection)
}
