//! The thread time that each user's jobs have had, by day. It outlasts the jobs.

use std::collections::BTreeMap;

use serde::{Deserialize, Serialize};

use crate::{JobClock, Ledger, Rules};

pub const DAY_MS: u64 = 24 * 3600 * 1000;

/// Thread seconds by user, and by the days since the Unix epoch.
#[derive(Clone, Default, Serialize, Deserialize)]
pub struct Usage(BTreeMap<String, BTreeMap<u64, f64>>);

impl Usage {
    pub fn is_empty(&self) -> bool {
        self.0.is_empty()
    }

    /// Iterates over the users with their thread seconds from the day of `unix_ms` on.
    pub fn iter_totals(&self, unix_ms: u64) -> impl Iterator<Item = (&str, f64)> {
        self.0.iter().map(move |(user, days)| {
            (&**user, days.range(unix_ms / DAY_MS..).map(|(_, seconds)| seconds).sum())
        })
    }

    fn add_thread_seconds(&mut self, user: &str, seconds: f64, unix_ms: u64) {
        if seconds > 0.0 {
            let days = self.0.entry(user.to_owned()).or_default();
            *days.entry(unix_ms / DAY_MS).or_default() += seconds;
        }
    }
}

impl Ledger {
    /// Sets the clock of a running job, and charges its owner for the increase.
    pub(crate) fn advance_job_clock(&mut self, clock: JobClock, unix_ms: u64) {
        let Ok(job) = self.get_running_job_mut(clock.job_id) else { return };
        let previous_seconds = job.connected_thread_seconds;
        job.advance_clock(clock);
        if self.get_rules() >= Rules::Version6 {
            let job = &self.jobs[&clock.job_id];
            let seconds = job.connected_thread_seconds - previous_seconds;
            self.usage.add_thread_seconds(job.record.get_user(), seconds, unix_ms);
        }
    }

    /// Charges the time from before [`Rules::Version6`] to the last day of each job.
    pub(crate) fn charge_earlier_jobs(&mut self, unix_ms: u64) {
        for job in self.jobs.values() {
            let unix_ms = job.record.finished_unix_ms.unwrap_or(unix_ms);
            self.usage.add_thread_seconds(
                job.record.get_user(),
                job.connected_thread_seconds,
                unix_ms,
            );
        }
    }
}
