//! The events of a job.

use std::fmt::Display;

use jiff::Timestamp;
use shunter_client::{ApiError, EventAction, JobEvent, JobEvents};
use shunter_ledger::{self as ledger, EventKind, JobChange, Ledger, LimitChange};

use super::{Service, error::convert_error, parse_job_id, status::convert_time};

fn describe_limit<T, Text: Display>(
    name: &str,
    change: LimitChange<T>,
    convert: fn(T) -> Text,
) -> Option<String> {
    match change {
        LimitChange::Keep => None,
        LimitChange::Set(None) => Some(format!("no {name}")),
        LimitChange::Set(Some(limit)) => Some(format!("{name} {}", convert(limit))),
    }
}

fn describe_change(change: JobChange, has_start: bool) -> Option<String> {
    let parts = [
        change.gap.map(|gap| format!("gap {gap}")),
        describe_limit("time_limit", change.time_limit_seconds, f64::from),
        describe_limit("deadline", change.deadline_unix_ms, convert_time),
        describe_limit("stall_time", change.stall_limit_seconds, f64::from),
        change.priority.map(|priority| format!("priority {priority}")),
        describe_limit("max_threads", change.max_thread_count, u32::from),
        change
            .pool
            .map(|pool| format!("pool_size {}, min_distance {}", pool.size, pool.min_distance)),
        has_start.then(|| "a start".to_owned()),
    ];
    parts.into_iter().flatten().reduce(|text, part| format!("{text}, {part}"))
}

fn describe_event(event: &ledger::JobEvent) -> JobEvent {
    let (action, detail) = match event.kind {
        EventKind::Submitted => (EventAction::Submitted, None),
        EventKind::Changed { is_resumed, change, has_start } => {
            let action = if is_resumed { EventAction::Resumed } else { EventAction::Updated };
            (action, describe_change(change, has_start))
        }
        EventKind::Cancelled => (EventAction::Cancelled, None),
        EventKind::Replaced(id) => (EventAction::Replaced, Some(format!("by job {id}"))),
        EventKind::Deleted => (EventAction::Deleted, None),
    };
    JobEvent { time: convert_time(event.unix_ms), user: event.user.clone(), action, detail }
}

impl Service {
    pub async fn get_events(&self, job_id: &str) -> Result<JobEvents, ApiError> {
        let id = parse_job_id(job_id)?;
        let list_events =
            |ledger: &Ledger| Some(ledger.find_events(id)?.iter().map(describe_event).collect());
        let events = self.coordinator.read(list_events).await.map_err(convert_error)?;
        Ok(JobEvents { events: events.ok_or_else(|| ApiError::unknown_job(job_id))? })
    }

    /// Returns the time of the event `submitted`, which outlasts a deleted job.
    pub(crate) async fn find_submit_time(
        &self,
        job_id: &str,
    ) -> Result<Option<Timestamp>, ApiError> {
        let Ok(id) = parse_job_id(job_id) else { return Ok(None) };
        let find_time = |ledger: &Ledger| {
            let event = ledger.find_events(id)?.first()?;
            (event.kind == EventKind::Submitted).then(|| convert_time(event.unix_ms))
        };
        self.coordinator.read(find_time).await.map_err(convert_error)
    }
}
