//! Counts failures against workers, and decides when one also counts against its task.
//!
//! A restarted worker has a new process id. It inherits the record of an ended process with the same
//! name and thread count, so its identity needs no file. See `journal/decisions/worker-failures.md`.

use std::{
    collections::{BTreeMap, BTreeSet},
    time::Duration,
};

use shunter_ledger::JobId;
use shunter_protocol::WorkerDescription;

use crate::FailingWorker;

/// This many failures are no accident.
pub(crate) const REPEATED_FAILURE_COUNT: u32 = 3;
const MIN_EXCLUSION: Duration = Duration::from_secs(1);
const MAX_EXCLUSION: Duration = Duration::from_secs(600);
/// A worker that works for this long after its exclusion has recovered.
const RECOVERY_DURATION: Duration = Duration::from_secs(120);
const RECORD_RETENTION: Duration = Duration::from_secs(3600);
/// A task remembers this many of the workers that failed on it.
pub(crate) const MAX_FAILED_WORKER_COUNT: usize = 8;

/// Identifies a worker to one leader. From its first failure on, it survives the worker's restarts.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord)]
pub(crate) struct WorkerIdentity(pub u32);

#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub(crate) enum FailureKind {
    /// Presolve or the search failed, or gave a wrong result. The job may be the cause.
    Error,
    /// The process ended without a goodbye. Only a repetition excludes the worker.
    Crash,
    /// The worker cannot download the model.
    Transfer,
}

#[derive(Clone, Default)]
struct Failures {
    /// Since the worker last recovered.
    count: u32,
    reason: String,
    failed_at: Duration,
    exclusion: Duration,
    excluded_until: Duration,
}

struct Record {
    identity: WorkerIdentity,
    name: String,
    thread_count: u32,
    failures: Failures,
    /// Restored if the process that seemed to have crashed registers again.
    failures_before_crash: Option<Failures>,
    /// The failures of the kind [`FailureKind::Error`] in the current run of each job.
    error_counts: BTreeMap<JobId, u32>,
}

/// What the earlier failures of a worker mean for its new connection.
#[derive(Clone, Copy, Debug, Default)]
pub(crate) struct Reliability {
    pub failure_count: u32,
    pub is_excluded: bool,
}

#[derive(Default)]
pub(crate) struct FailureRecords {
    by_process_id: BTreeMap<u64, Record>,
    /// The name, thread count and process id of each record that a new process can inherit.
    ended_processes: BTreeSet<(String, u32, u64)>,
}

fn create_key(description: &WorkerDescription, process_id: u64) -> (String, u32, u64) {
    (description.name.clone(), description.thread_count, process_id)
}

impl FailureRecords {
    /// Returns what is known of a worker that has failed before. If `is_reconnection`, the process has not
    /// just started, so it inherits nothing.
    pub fn register_process(
        &mut self,
        description: &WorkerDescription,
        is_reconnection: bool,
        now: Duration,
    ) -> Option<(WorkerIdentity, Reliability)> {
        let process_id = description.process_id;
        let record = match self.by_process_id.remove(&process_id) {
            Some(mut record) => {
                self.ended_processes.remove(&create_key(description, process_id));
                record.failures = record.failures_before_crash.take().unwrap_or(record.failures);
                record
            }
            None if is_reconnection => return None,
            None => {
                let keys = create_key(description, 0)..=create_key(description, u64::MAX);
                let (.., ended_id) = self.ended_processes.extract_if(keys, |_| true).next()?;
                Record { failures_before_crash: None, ..self.by_process_id.remove(&ended_id)? }
            }
        };
        let Record { identity, failures, .. } =
            self.by_process_id.entry(process_id).or_insert(record);
        let is_excluded = now < failures.excluded_until;
        Some((*identity, Reliability { failure_count: failures.count, is_excluded }))
    }

    /// The exclusion grows only if `has_healthy_peer`, since otherwise the job is the likely cause.
    pub fn record_failure(
        &mut self,
        (identity, description): (WorkerIdentity, &WorkerDescription),
        (kind, reason): (FailureKind, String),
        (job_id, has_healthy_peer): (JobId, bool),
        now: Duration,
    ) {
        let record = self.by_process_id.entry(description.process_id).or_insert_with(|| Record {
            identity,
            name: description.name.clone(),
            thread_count: description.thread_count,
            failures: Failures::default(),
            failures_before_crash: None,
            error_counts: BTreeMap::new(),
        });
        let previous = std::mem::take(&mut record.failures);
        let has_recovered =
            record.error_counts.is_empty() && now >= previous.excluded_until + RECOVERY_DURATION;
        let (count, exclusion) = match has_recovered {
            true => (1, MIN_EXCLUSION),
            false if has_healthy_peer => (previous.count + 1, 2 * previous.exclusion),
            false => (previous.count + 1, previous.exclusion),
        };
        let exclusion = exclusion.clamp(MIN_EXCLUSION, MAX_EXCLUSION);
        let is_excluded = kind != FailureKind::Crash || count >= REPEATED_FAILURE_COUNT;
        if is_excluded {
            let (name, seconds) = (&description.name, exclusion.as_secs());
            tracing::warn!(name, reason, count, seconds, "a worker failed, and is excluded");
        }
        let excluded_until = if is_excluded { now + exclusion } else { now };
        record.failures = Failures { count, reason, failed_at: now, exclusion, excluded_until };
        record.failures_before_crash = (kind == FailureKind::Crash).then_some(previous);
        if kind == FailureKind::Error {
            *record.error_counts.entry(job_id).or_default() += 1;
        }
    }

    /// Lets the next process of this worker inherit its record.
    pub fn end_process(&mut self, description: &WorkerDescription) {
        if self.by_process_id.contains_key(&description.process_id) {
            self.ended_processes.insert(create_key(description, description.process_id));
        }
    }

    pub fn has_repeated_errors(&self, process_id: u64, job_id: JobId) -> bool {
        let count =
            self.by_process_id.get(&process_id).and_then(|record| record.error_counts.get(&job_id));
        count.is_some_and(|&count| count >= REPEATED_FAILURE_COUNT)
    }

    pub fn is_excluded(&self, process_id: u64, now: Duration) -> bool {
        self.by_process_id
            .get(&process_id)
            .is_some_and(|record| now < record.failures.excluded_until)
    }

    pub fn end_exclusion(&mut self, process_id: u64, now: Duration) {
        if let Some(Record { failures, .. }) = self.by_process_id.get_mut(&process_id) {
            failures.excluded_until = failures.excluded_until.min(now);
        }
    }

    /// Forgets the failures of a process that has just searched nodes, unless they are recent.
    pub fn record_progress(&mut self, process_id: u64, now: Duration) {
        let is_recovered = |_: &u64, record: &mut Record| {
            now >= record.failures.excluded_until + RECOVERY_DURATION
        };
        self.by_process_id.extract_if(process_id..=process_id, is_recovered).next();
    }

    /// Forgets the errors of a run that has ended. Exclusions continue.
    pub fn end_run(&mut self, job_id: JobId) {
        self.by_process_id.values_mut().for_each(|record| _ = record.error_counts.remove(&job_id));
    }

    pub fn expire_records(&mut self, now: Duration) {
        let records = &mut self.by_process_id;
        self.ended_processes.retain(|(.., id)| {
            let is_retained = now < records[id].failures.failed_at + RECORD_RETENTION;
            is_retained || records.remove(id).is_none()
        });
    }

    /// Lists the workers that are excluded, or were and have not recovered.
    pub fn iter_failing_workers(&self, now: Duration) -> impl Iterator<Item = FailingWorker> {
        let is_failing = move |Record { failures, error_counts, .. }: &&Record| {
            let is_recent = now < failures.excluded_until + RECOVERY_DURATION;
            !error_counts.is_empty()
                || now < failures.excluded_until
                || (is_recent && failures.count >= REPEATED_FAILURE_COUNT)
        };
        self.by_process_id.values().filter(is_failing).map(move |record| FailingWorker {
            name: record.name.clone(),
            thread_count: record.thread_count,
            reason: record.failures.reason.clone(),
            failure_count: record.failures.count,
            retry_seconds: Some(record.failures.excluded_until.saturating_sub(now).as_secs_f64()),
        })
    }
}

/// A worker's failure, and what the other workers say about its cause.
pub(crate) struct FailureEvidence {
    pub identity: WorkerIdentity,
    /// Other workers that could take the task: all, or more than a task remembers.
    pub alternatives: Vec<WorkerIdentity>,
    /// Whether all connected workers have failed repeatedly.
    pub is_universal: bool,
}

/// The latest workers that failed on one task.
#[derive(Clone, Default)]
pub(crate) struct FailedWorkers(Vec<WorkerIdentity>);

impl FailedWorkers {
    /// Returns whether the failure counts against the task. A repetition on one worker does not,
    /// while another has not tried.
    pub fn record_failure(&mut self, evidence: &FailureEvidence) -> bool {
        if self.contains_worker(evidence.identity) {
            return !self.has_untried_worker(evidence);
        }
        if self.is_full() {
            self.0.remove(0);
        }
        self.0.push(evidence.identity);
        true
    }

    pub fn has_untried_worker(&self, evidence: &FailureEvidence) -> bool {
        evidence.alternatives.iter().any(|&identity| !self.contains_worker(identity))
    }

    pub fn contains_worker(&self, identity: WorkerIdentity) -> bool {
        self.0.contains(&identity)
    }

    pub fn is_full(&self) -> bool {
        self.0.len() == MAX_FAILED_WORKER_COUNT
    }
}
