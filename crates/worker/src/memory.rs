//! Measures the memory of this process, and decides when a job does not fit into its limit.

use std::time::Duration;

use shunter_ledger::{BlobHash, JobId};
use shunter_policy::MemoryUsage;
use shunter_protocol::{MemoryShortage, RunId};
use sysinfo::{MemoryRefreshKind, ProcessRefreshKind, ProcessesToUpdate, System};
use tokio::time::Instant;

const CHECK_INTERVAL: Duration = Duration::from_millis(250);
/// A job may stay above these multiples of the limit for these times. Parked threads and the threads
/// of the previous job need some of that time to free their memory.
const EXCESS_TIMEOUTS: [(f64, Duration); 2] =
    [(1.0, Duration::from_secs(5)), (1.5, Duration::from_secs(1))];
/// The excess may have come from one task or one role, so the worker returns to the job after a delay,
/// which doubles with each shortage of that job.
const FIRST_RETRY_DELAY: Duration = Duration::from_secs(30);
const MAX_RETRY_DELAY: Duration = Duration::from_secs(960);

/// Enforces a memory limit. It has no clock and measures nothing.
pub(crate) struct MemoryGuard {
    pub limit_bytes: u64,
    pub check_at: Instant,
    thread_count: usize,
    /// For each of [`EXCESS_TIMEOUTS`].
    excess_since: [Option<Instant>; 2],
    /// With the time of the retry.
    shortage: Option<(MemoryShortage, Instant)>,
    restriction: Option<JobRestriction>,
    /// The `job_hash` of the job with the latest excess.
    pub restricted_job_hash: Option<BlobHash>,
}

/// What the worker has learned from the excesses of one job.
#[derive(Clone, Copy)]
struct JobRestriction {
    job_id: JobId,
    thread_count: usize,
    retry_delay: Duration,
}

impl MemoryGuard {
    pub fn new(limit_bytes: u64, thread_count: usize, now: Instant) -> Self {
        let (excess_since, shortage, restriction) = Default::default();
        Self {
            limit_bytes,
            check_at: now,
            thread_count,
            excess_since,
            shortage,
            restriction,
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

    /// `run` is the worker's run, and whether its search has started. Returns whether the worker has
    /// to discard it and register again: with half of its threads, with a shortage, or after one.
    pub fn handle_usage(
        &mut self,
        resident_bytes: u64,
        run: Option<(RunId, bool)>,
        now: Instant,
    ) -> bool {
        self.check_at = now + CHECK_INTERVAL;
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
        let restriction = self.restriction.insert(self.get_restriction(run_id.job_id));
        if is_searching && restriction.thread_count > 1 {
            restriction.thread_count /= 2;
        } else {
            let shortage = MemoryShortage { run_id, resident_bytes, limit_bytes };
            self.shortage = Some((shortage, now + restriction.retry_delay));
            restriction.retry_delay = MAX_RETRY_DELAY.min(2 * restriction.retry_delay);
        }
        true
    }
}

/// Lowers `limit_bytes` to what the machine has left, which it may share with other workers.
pub(crate) fn measure_memory(limit_bytes: Option<u64>) -> Option<MemoryUsage> {
    let (mut system, pid) = (System::new().ok()?, sysinfo::get_current_pid().ok()?);
    system.refresh_memory_specifics(MemoryRefreshKind::nothing().with_ram());
    let details = ProcessRefreshKind::nothing().without_tasks().with_memory();
    system.refresh_processes_specifics(ProcessesToUpdate::Some(&[pid]), false, details);
    let resident_bytes = system.process(pid)?.memory();
    let limit_bytes =
        limit_bytes.unwrap_or(u64::MAX).min(resident_bytes + system.available_memory());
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
