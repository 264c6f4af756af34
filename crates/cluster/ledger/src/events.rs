//! Who submitted, changed, stopped or deleted each job. The events of a job outlast it.

use std::collections::{BTreeMap, VecDeque};

use serde::{Deserialize, Serialize};

use crate::{ChangeKind, JobChange, JobId, Ledger, Operation};

/// Of a job with more events, the first and the latest ones are kept.
const MAX_EVENT_COUNT: usize = 1000;
const MAX_DELETED_JOB_COUNT: usize = 10_000;

#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
#[serde(deny_unknown_fields)]
pub struct JobEvent {
    pub unix_ms: u64,
    pub user: String,
    pub kind: EventKind,
}

#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
#[serde(deny_unknown_fields)]
pub enum EventKind {
    Submitted,
    Changed { is_resumed: bool, change: JobChange, has_start: bool },
    Cancelled,
    Replaced(JobId),
    Deleted,
}

#[derive(Clone, Default, Serialize, Deserialize)]
#[serde(deny_unknown_fields)]
pub(crate) struct EventLog {
    events: BTreeMap<JobId, Vec<JobEvent>>,
    /// In the order of their deletion.
    deleted_ids: VecDeque<JobId>,
}

impl EventLog {
    pub fn record_event(&mut self, id: JobId, event: JobEvent) {
        self.deleted_ids.extend((event.kind == EventKind::Deleted).then_some(id));
        let events = self.events.entry(id).or_default();
        if events.len() == MAX_EVENT_COUNT {
            events.remove(1);
        }
        events.push(event);
        let excess_count = self.deleted_ids.len().saturating_sub(MAX_DELETED_JOB_COUNT);
        for id in self.deleted_ids.drain(..excess_count) {
            self.events.remove(&id);
        }
    }
}

impl Ledger {
    /// Returns the events of job `id`, oldest first, or `None` if nothing is known of that job.
    pub fn find_events(&self, id: JobId) -> Option<&[JobEvent]> {
        let events = self.events.events.get(&id).map(Vec::as_slice);
        events.or(self.jobs.contains_key(&id).then_some(&[]))
    }

    /// Returns the events of `operation`, if it is applied next and succeeds.
    pub(crate) fn predict_events(
        &self,
        user: &str,
        operation: &Operation,
    ) -> Vec<(JobId, EventKind)> {
        let is_active = |id| self.get_job(id).is_ok_and(|job| job.record.status.is_active());
        match *operation {
            Operation::Submit(ref job) if self.find_repeated_job(user, job).is_none() => {
                let id = JobId(self.submitted_count + 1);
                let retired_id =
                    self.find_retired_id(user, job).filter(|&id| Some(id) != job.replaced_job);
                let replaced_ids = job.replaced_job.into_iter().chain(retired_id);
                replaced_ids
                    .map(|replaced_id| (replaced_id, EventKind::Replaced(id)))
                    .chain([(id, EventKind::Submitted)])
                    .collect()
            }
            Operation::Change { job, kind, change, ref start } => {
                let is_resumed = kind != ChangeKind::Update && !is_active(job);
                vec![(job, EventKind::Changed { is_resumed, change, has_start: start.is_some() })]
            }
            Operation::Resubmit { job, .. } => {
                vec![(
                    job,
                    EventKind::Changed {
                        is_resumed: false,
                        change: JobChange::default(),
                        has_start: true,
                    },
                )]
            }
            Operation::Import(_) => vec![(JobId(self.submitted_count + 1), EventKind::Submitted)],
            Operation::Cancel(id) if is_active(id) => vec![(id, EventKind::Cancelled)],
            Operation::Delete(id) => vec![(id, EventKind::Deleted)],
            _ => Vec::new(),
        }
    }
}
