//! Measures the memory of this process, and decides when a job does not fit into its limit.

use std::time::Duration;

use serde::{Deserialize, Serialize};
use shunter_ledger::{BlobHash, JobId};
use shunter_policy::MemoryUsage;
use shunter_protocol::{JobDescription, MemoryShortage, RunId};
use tokio::time::Instant;

use crate::ResidentMemory;

const CHECK_INTERVAL: Duration = Duration::from_millis(250);
/// A job may stay above these multiples of the limit for these times. Parked threads and the threads
/// of the previous job need some of that time to free their memory.
const EXCESS_TIMEOUTS: [(f64, Duration); 2] =
    [(1.0, Duration::from_secs(5)), (1.5, Duration::from_secs(1))];
/// The excess may have come from one task or one role, so the worker returns to the job after a delay,
/// which doubles with each shortage of that job.
const FIRST_RETRY_DELAY: Duration = Duration::from_secs(30);
const MAX_RETRY_DELAY: Duration = Duration::from_secs(960);
/// The memory for loading and presolving a model, and for loading a presolved one, in multiples of the
/// model's blob (`journal/bugs/presolve_exceeds_memory_limit.md`).
const MODEL_FACTORS: [u64; 2] = [6, 3];
/// The resident memory of a worker without a model.
const IDLE_BYTES: u64 = 20 << 20;
/// What the threads may allocate between two checks, within these fractions of the limit.
const RESERVE_BYTES: f64 = 36e6;
const RESERVE_FRACTIONS: (f64, f64) = (0.02, 0.2);
/// The time for which the previous search may still hold memory.
const RELEASE_DELAY: Duration = Duration::from_secs(1);

/// Enforces a memory limit. It has no clock and measures nothing.
pub(crate) struct MemoryGuard {
    pub limit_bytes: u64,
    pub check_at: Instant,
    thread_count: usize,
    /// The one of [`MODEL_FACTORS`] that applies to the current job.
    model_factor: u64,
    /// For each of [`EXCESS_TIMEOUTS`].
    excess_since: [Option<Instant>; 2],
    searching_since: Option<Instant>,
    /// With the time of the retry.
    shortage: Option<(MemoryShortage, Instant)>,
    restriction: Option<JobRestriction>,
    has_attempt: bool,
    /// The job of the previous process, if its failure was not conclusive.
    suspected_job_id: Option<JobId>,
    /// The `job_hash` of the job with the latest excess.
    pub restricted_job_hash: Option<BlobHash>,
}

/// What the worker has learned from the excesses of one job.
#[derive(Clone, Copy, Debug, Serialize, Deserialize)]
struct JobRestriction {
    job_id: JobId,
    thread_count: usize,
    retry_delay: Duration,
}

/// What the next process of a worker has to know if this one runs out of memory.
#[derive(Clone, Copy, Debug, Serialize, Deserialize)]
pub struct RunAttempt {
    pub(crate) history_id: u64,
    pub(crate) run_id: RunId,
    job_hash: BlobHash,
    is_presolved: bool,
    thread_count: usize,
    /// Whether a failure counts against the job. An earlier attempt may hold the memory, since its threads cannot
    /// end without an allocation. So a job gets one more attempt in a new process.
    is_conclusive: bool,
    restriction: JobRestriction,
}

impl MemoryGuard {
    pub fn new(limit_bytes: u64, thread_count: usize, now: Instant) -> Self {
        let (excess_since, shortage, restriction) = Default::default();
        Self {
            limit_bytes,
            check_at: now,
            thread_count,
            model_factor: MODEL_FACTORS[0],
            excess_since,
            searching_since: None,
            shortage,
            restriction,
            has_attempt: false,
            suspected_job_id: None,
            restricted_job_hash: None,
        }
    }

    /// Forgets the excesses of another job that had `job_id` before a restore. Returns whether that
    /// ends a shortage.
    pub fn forget_replaced_job(&mut self, job_id: JobId, job_hash: BlobHash) -> bool {
        self.restricted_job_hash != Some(job_hash)
            && self.restriction.take_if(|restriction| restriction.job_id == job_id).is_some()
            && self.shortage.take().is_some()
    }

    pub fn begin_attempt(&mut self, history_id: u64, job: &JobDescription) -> RunAttempt {
        let restriction = self.get_restriction(job.run_id.job_id);
        let is_first = !std::mem::replace(&mut self.has_attempt, true);
        RunAttempt {
            history_id,
            run_id: job.run_id,
            job_hash: job.job_hash,
            is_presolved: job.presolved_blob.is_some(),
            thread_count: job.limit_thread_count(restriction.thread_count),
            is_conclusive: is_first || self.suspected_job_id == Some(job.run_id.job_id),
            restriction,
        }
    }

    pub fn handle_failed_attempt(&mut self, attempt: RunAttempt, now: Instant) {
        self.restricted_job_hash = Some(attempt.job_hash);
        let restriction = self.restriction.insert(attempt.restriction);
        if attempt.is_conclusive {
            restriction.thread_count = attempt.thread_count;
            let run = (attempt.run_id, attempt.is_presolved);
            self.handle_excess(self.limit_bytes.saturating_add(1), run, now);
        } else {
            self.suspected_job_id = Some(attempt.run_id.job_id);
        }
    }

    pub fn clear_shortage(&mut self) {
        self.shortage = None;
    }

    pub fn get_shortage(&self) -> Option<MemoryShortage> {
        self.shortage.map(|(shortage, _)| shortage)
    }

    pub fn get_thread_count(&self, job_id: JobId) -> usize {
        self.get_restriction(job_id).thread_count
    }

    fn get_restriction(&self, job_id: JobId) -> JobRestriction {
        let (thread_count, retry_delay) = (self.thread_count, FIRST_RETRY_DELAY);
        (self.restriction.filter(|restriction| restriction.job_id == job_id))
            .unwrap_or(JobRestriction { job_id, thread_count, retry_delay })
    }

    pub fn schedule_check(&mut self, now: Instant) {
        self.check_at = now + CHECK_INTERVAL;
    }

    /// Returns the length of the largest model blob that fits. Loading and presolve cannot be interrupted
    /// before their peak, so a measurement would come too late.
    pub fn plan_loading(&mut self, is_presolved: bool) -> u64 {
        self.model_factor = MODEL_FACTORS[usize::from(is_presolved)];
        self.limit_bytes.saturating_sub(IDLE_BYTES) / self.model_factor
    }

    pub fn get_model_factor(&self) -> u64 {
        self.model_factor
    }

    pub fn refuse_model(&mut self, run_id: RunId, blob_length: u64, now: Instant) {
        self.record_shortage(run_id, IDLE_BYTES + self.model_factor * blob_length, now);
    }

    fn record_shortage(&mut self, run_id: RunId, resident_bytes: u64, now: Instant) {
        let restriction = self.restriction.insert(self.get_restriction(run_id.job_id));
        let shortage = MemoryShortage { run_id, resident_bytes, limit_bytes: self.limit_bytes };
        self.shortage = Some((shortage, now + restriction.retry_delay));
        restriction.retry_delay = MAX_RETRY_DELAY.min(2 * restriction.retry_delay);
    }

    /// Returns whether the worker has to restart its search with half of its threads, before it reaches the
    /// limit. Parking them would keep the state of the tasks that only several threads run.
    pub fn protect_reserve(
        &mut self,
        resident_bytes: u64,
        run: Option<(RunId, bool)>,
        now: Instant,
    ) -> bool {
        let since = self.searching_since.take().unwrap_or(now);
        let Some((RunId { job_id, .. }, true)) = run else { return false };
        let (limit, (low, high)) = (self.limit_bytes as f64, RESERVE_FRACTIONS);
        // A process that survives far above its limit is not about to be killed for it.
        let is_at_limit =
            (limit - resident_bytes as f64).abs() < RESERVE_BYTES.clamp(low * limit, high * limit);
        if !is_at_limit || now < since + RELEASE_DELAY || self.get_thread_count(job_id) == 1 {
            self.searching_since = Some(since);
            return false;
        }
        self.restriction.insert(self.get_restriction(job_id)).thread_count /= 2;
        self.excess_since = Default::default();
        true
    }

    /// `run` is the worker's run, and whether its search has started. Returns whether the worker has
    /// to discard it and register again: with half of its threads, with a shortage, or after one.
    pub fn handle_usage(
        &mut self,
        resident_bytes: u64,
        run: Option<(RunId, bool)>,
        now: Instant,
    ) -> bool {
        let mut excess_since = std::mem::take(&mut self.excess_since);
        let Some((run_id, is_searching)) = run else {
            return self.shortage.take_if(|(_, retry_at)| now >= *retry_at).is_some();
        };
        self.shortage = None;
        let (limit_bytes, mut is_overdue) = (self.limit_bytes, false);
        for ((factor, timeout), since) in EXCESS_TIMEOUTS.into_iter().zip(&mut excess_since) {
            let is_above = resident_bytes as f64 > factor * limit_bytes as f64;
            *since = is_above.then(|| since.unwrap_or(now));
            is_overdue |= since.is_some_and(|since| now >= since + timeout);
        }
        if !is_overdue {
            self.excess_since = excess_since;
            return false;
        }
        self.handle_excess(resident_bytes, (run_id, is_searching), now);
        true
    }

    fn handle_excess(
        &mut self,
        resident_bytes: u64,
        (run_id, is_searching): (RunId, bool),
        now: Instant,
    ) {
        let restriction = self.restriction.insert(self.get_restriction(run_id.job_id));
        if is_searching && restriction.thread_count > 1 {
            restriction.thread_count /= 2;
        } else {
            self.record_shortage(run_id, resident_bytes, now);
        }
    }
}

pub(crate) fn measure_resident_bytes() -> Option<u64> {
    ResidentMemory::open().ok()?.measure_bytes()
}

/// Lowers `limit_bytes` to what the machine and the cgroup have left, which it may share with other workers.
///
/// Thousands of workers on one machine call this several times a second, for which `sysinfo` reads too many files.
pub(crate) fn measure_memory(limit_bytes: Option<u64>) -> Option<MemoryUsage> {
    let (resident_bytes, text) =
        (measure_resident_bytes()?, std::fs::read_to_string("/proc/meminfo").ok()?);
    let available_kib: u64 =
        text.split_once("MemAvailable:")?.1.split_whitespace().next()?.parse().ok()?;
    let free_bytes =
        (available_kib << 10).min(crate::cgroup::measure_free_bytes().unwrap_or(u64::MAX));
    let limit_bytes = limit_bytes.unwrap_or(u64::MAX).min(resident_bytes + free_bytes);
    Some(MemoryUsage { resident_bytes, limit_bytes })
}

#[cfg(test)]
mod tests {
    use super::*;

    /// Returns the second, the threads and whether there is a shortage, for each new registration of a
    /// worker with 4 threads and a limit of 100 bytes.
    fn list_changes(get_resident_bytes: impl Fn(u64, usize) -> u64) -> Vec<(u64, usize, bool)> {
        let (start, run_id) = (Instant::now(), RunId { job_id: JobId(1), epoch: 1 });
        let (mut guard, mut changes) = (MemoryGuard::new(100, 4, start), Vec::new());
        for seconds in 0..100 {
            let run = guard.get_shortage().is_none().then_some((run_id, true));
            let resident_bytes = get_resident_bytes(seconds, guard.get_thread_count(JobId(1)));
            if guard.handle_usage(resident_bytes, run, start + Duration::from_secs(seconds)) {
                let thread_count = guard.get_thread_count(JobId(1));
                changes.push((seconds, thread_count, guard.get_shortage().is_some()));
            }
        }
        assert_eq!(guard.get_thread_count(JobId(2)), 4);
        changes
    }

    #[test]
    fn threads_are_halved_just_below_the_limit_down_to_one() {
        let (start, run_id) = (Instant::now(), RunId { job_id: JobId(1), epoch: 1 });
        let mut guard = MemoryGuard::new(1000 << 20, 4, start);
        let restarts = (0..20).filter(|&seconds| {
            let (mib, now) =
                (if seconds < 5 { 950 } else { 980 }, start + Duration::from_secs(seconds));
            guard.protect_reserve(mib << 20, Some((run_id, true)), now)
        });
        assert_eq!(Vec::from_iter(restarts), [5, 7]);
        assert!(guard.get_thread_count(JobId(1)) == 1 && guard.get_shortage().is_none());
    }

    #[test]
    fn only_a_lasting_excess_halves_the_threads() {
        assert!(list_changes(|seconds, _| if seconds % 5 == 0 { 100 } else { 140 }).is_empty());
        assert_eq!(list_changes(|_, thread_count| 30 * thread_count as u64), [(5, 2, false)]);
    }

    #[test]
    fn excess_of_one_thread_is_a_shortage_whose_retries_become_rarer() {
        let changes = list_changes(|_, _| 200);
        assert_eq!(changes[..3], [(1, 2, false), (3, 1, false), (5, 1, true)]);
        assert_eq!(changes[3..], [(35, 1, false), (37, 1, true), (97, 1, false), (99, 1, true)]);
    }
}
