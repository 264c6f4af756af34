//! The thread time that the jobs have had, and the threads that they could use.

use std::collections::BTreeMap;

use shunter_client::{
    ApiError, DEFAULT_USAGE_JOB_COUNT, JobUsage, MAX_USAGE_JOB_COUNT, Usage, UsageQuery, UserUsage,
};
use shunter_coordinator::ClusterSummary;
use shunter_ledger::{DAY_MS, Job, Ledger, LedgerError, Rules};

use super::{Service, error::convert_error, status::convert_state};

const SECONDS_PER_HOUR: f64 = 3600.0;

impl Service {
    pub async fn get_usage(&self, query: UsageQuery) -> Result<Usage, ApiError> {
        let limit = query.limit.unwrap_or(DEFAULT_USAGE_JOB_COUNT);
        if limit > MAX_USAGE_JOB_COUNT {
            let message = format!("limit is {limit}; expected at most {MAX_USAGE_JOB_COUNT}");
            return Err(ApiError::bad_input(message));
        }
        let since_ms = query.since.map_or(0, |date| {
            let days = date.duration_since(jiff::civil::date(1970, 1, 1)).as_hours() / 24;
            days.max(0) as u64 * DAY_MS
        });
        let read_usage = |ledger: &Ledger| {
            let (required, current) =
                (Rules::Version6.get_cluster_version(), ledger.get_cluster_version());
            if current < required {
                return Err(LedgerError::ClusterVersionTooLow { required, current });
            }
            Ok(build_usage(ledger, query.user.as_deref(), since_ms, limit))
        };
        self.coordinator.read(read_usage).await.map_err(convert_error)?.map_err(convert_error)
    }
}

fn build_usage(ledger: &Ledger, user: Option<&str>, since_ms: u64, limit: usize) -> Usage {
    let is_selected = |name: &str| user.is_none_or(|user| user == name);
    let totals = ledger.usage.iter_totals(since_ms);
    let mut users =
        Vec::from_iter(totals.filter(|&(name, seconds)| is_selected(name) && seconds > 0.0).map(
            |(name, seconds)| UserUsage {
                user: name.to_owned(),
                core_hours: seconds / SECONDS_PER_HOUR,
            },
        ));
    users.sort_by(|a, b| b.core_hours.total_cmp(&a.core_hours));
    let mut jobs = Vec::from_iter(ledger.iter_jobs().filter(|Job { record, .. }| {
        is_selected(record.get_user())
            && record.finished_unix_ms.is_none_or(|time| time >= since_ms)
    }));
    jobs.sort_by(|a, b| b.connected_thread_seconds.total_cmp(&a.connected_thread_seconds));
    let describe_job = |job @ Job { record, .. }: &Job| JobUsage {
        job_id: record.id.to_string(),
        name: Some(record.spec.name.clone()).filter(|name| !name.is_empty()),
        user: record.get_user().to_owned(),
        status: convert_state(record.status),
        core_hours: job.connected_thread_seconds / SECONDS_PER_HOUR,
    };
    Usage { users, jobs: jobs.into_iter().take(limit).map(describe_job).collect() }
}

/// Returns the threads that the active jobs could use. A job without a worker asks for one thread, and
/// any other for at most twice what it has, so that the cluster grows only while the new threads gain.
pub fn count_requested_threads(ledger: &Ledger, summary: &ClusterSummary) -> u64 {
    let (mut total, mut user_totals) = (0, BTreeMap::<&str, u64>::new());
    let records = ledger.iter_queue().map(|job| &job.record);
    for record in records.filter(|record| record.is_running() || record.is_ready()) {
        let live = summary.find_job(record.id);
        let count =
            live.map_or(1, |live| live.claimed_thread_count.min(2 * live.thread_count).max(1));
        let mut count = count.min(record.spec.options.max_thread_count.map_or(u64::MAX, u64::from));
        if let Some(quota) = record.relations.thread_quota {
            let user_total = user_totals.entry(record.get_user()).or_default();
            count = count.min(u64::from(quota).saturating_sub(*user_total));
            *user_total += count;
        }
        total += count;
    }
    total
}
