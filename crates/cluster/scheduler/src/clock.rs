//! The running time of a job, and the ticks that make the ledger enforce its limits.

use std::time::Duration;

use shunter_ledger::{Job, JobClock, JobRecord};

/// The scheduler advances far more often, so a longer step is a pause of the leader's process.
const MAX_STEP: Duration = Duration::from_secs(1);
const TICK_INTERVAL: Duration = Duration::from_secs(1);
/// Bounds the tick rate while a tick that is past a limit commits.
const MIN_TICK_INTERVAL: Duration = Duration::from_millis(10);
/// The clock stops this long after the last commit of a reading, so a stalled disk is a pause.
const MAX_UNCOMMITTED_SECONDS: f64 = 2.0;
/// How long before a limit the workers are asked for a last checkpoint.
const LAST_CHECKPOINT_LEAD: Duration = Duration::from_millis(100);

#[derive(Clone, Copy, Debug, Default, PartialEq, Eq)]
pub struct Time {
    /// Since any fixed instant.
    pub monotonic: Duration,
    pub unix_ms: u64,
}

pub(crate) struct RunClock {
    pub reading: JobClock,
    /// While this is set, the time also passes without a search thread.
    pub is_wait_counted: bool,
    /// The running time in the ledger, and that of `reading` when it last changed.
    last_commit: (f64, f64),
    updated_at: Duration,
    last_tick_at: Duration,
    limit_at: Option<Duration>,
    has_announced_limit: bool,
}

impl RunClock {
    pub fn new(job: &Job, now: Duration) -> Self {
        Self {
            reading: JobClock {
                job_id: job.record.id,
                running_seconds: job.record.running_seconds,
                connected_thread_seconds: job.connected_thread_seconds,
            },
            is_wait_counted: false,
            last_commit: (job.record.running_seconds, job.record.running_seconds),
            updated_at: now,
            last_tick_at: now,
            limit_at: None,
            has_announced_limit: false,
        }
    }

    pub fn advance_clock(&mut self, record: &JobRecord, thread_count: u64, time: Time) {
        let step_seconds = (time.monotonic - self.updated_at).min(MAX_STEP).as_secs_f64();
        self.updated_at = time.monotonic;
        if record.running_seconds != self.last_commit.0 {
            self.last_commit = (record.running_seconds, self.reading.running_seconds);
        }
        // A job without a search thread or without commits is paused. Only its deadline can expire.
        let is_running = (thread_count > 0 || self.is_wait_counted)
            && self.reading.running_seconds
                < self.last_commit.0.max(self.last_commit.1) + MAX_UNCOMMITTED_SECONDS;
        if is_running {
            self.reading.running_seconds += step_seconds;
        }
        self.reading.connected_thread_seconds += step_seconds * thread_count as f64;

        let options = &record.spec.options;
        let to_limit = options.time_limit_seconds.map(|limit| limit - self.reading.running_seconds);
        let to_limit = to_limit.filter(|&seconds| is_running || seconds <= 0.0);
        let to_deadline = options
            .deadline_unix_ms
            .map(|deadline| deadline.saturating_sub(time.unix_ms) as f64 / 1e3);
        let remaining_seconds = to_limit.into_iter().chain(to_deadline).reduce(f64::min);
        let remaining = remaining_seconds
            .map(|seconds| Duration::from_secs_f64(seconds.clamp(0.0, f64::from(u32::MAX))));
        self.has_announced_limit &= remaining.is_some_and(|left| left <= 2 * LAST_CHECKPOINT_LEAD);
        self.limit_at = remaining.map(|remaining| time.monotonic + remaining);
    }

    /// Returns whether a tick has to be proposed now.
    pub fn take_tick(&mut self, now: Duration) -> bool {
        let is_due = now >= self.get_tick_time();
        if is_due {
            self.last_tick_at = now;
        }
        is_due
    }

    /// Returns true once, shortly before a limit.
    pub fn take_limit_announcement(&mut self, now: Duration) -> bool {
        let is_due = self.get_announcement_time().is_some_and(|time| now >= time);
        self.has_announced_limit |= is_due;
        is_due
    }

    pub fn poll_timeout(&self) -> Duration {
        self.get_tick_time().min(self.get_announcement_time().unwrap_or(Duration::MAX))
    }

    fn get_tick_time(&self) -> Duration {
        let limit_at = self.limit_at.unwrap_or(Duration::MAX);
        limit_at.clamp(self.last_tick_at + MIN_TICK_INTERVAL, self.last_tick_at + TICK_INTERVAL)
    }

    fn get_announcement_time(&self) -> Option<Duration> {
        let limit_at = self.limit_at.filter(|_| !self.has_announced_limit)?;
        Some(limit_at.saturating_sub(LAST_CHECKPOINT_LEAD))
    }
}
