//! The changes of the combiner's point, which reach the other processes long before their commit.
//!
//! An update has absolute values, so the updates since any incumbent of the combiner rebuild its point. After a lost
//! or reordered one, that point may be infeasible or worse until the next incumbent, and is then ignored.

use std::{collections::VecDeque, sync::Arc, time::Duration};

use serde::{Deserialize, Serialize};
use shunter_clock::Instant;
use shunter_lns::WorkingPoint;
use shunter_task::{Job, Recipient, Solution, TaskKind};

use super::is_better;
use crate::message::ImproveMessage;

/// Each update costs each process a few passes over the columns, or about 1.5% of this thread time.
const THREAD_SECONDS_PER_COLUMN: f64 = 8e-7;
const MIN_INTERVAL: Duration = Duration::from_millis(10);
const MAX_UPDATE_COUNT: usize = 1024;

#[derive(Serialize, Deserialize)]
pub(crate) struct PointUpdate {
    objective: f64,
    values: Vec<(u32, f64)>,
}

impl PointUpdate {
    /// Returns `None`, after a part of the changes, if the update is malformed.
    pub fn apply_changes(&self, values: &mut [f64]) -> Option<()> {
        for &(column, value) in &self.values {
            *values.get_mut(column as usize).filter(|_| value.is_finite())? = value;
        }
        Some(())
    }
}

/// The latest point that a process has sent, and when.
#[derive(Default)]
pub(crate) struct SentPoint(Option<(Arc<WorkingPoint>, Instant)>);

impl SentPoint {
    pub fn new(point: Arc<WorkingPoint>, now: Instant) -> Self {
        Self(Some((point, now)))
    }

    /// Returns the changes that lead to `point`, if there are any and it is time to send them.
    pub fn take_update(
        &mut self,
        job: &Job,
        point: Arc<WorkingPoint>,
        now: Instant,
    ) -> Option<PointUpdate> {
        let (previous, sent_at) = self.0.get_or_insert_with(|| (point.clone(), now));
        let assignment = job.get_assignment();
        let mean_thread_count = (assignment.cluster_thread_count / assignment.process_count).max(1);
        let seconds =
            THREAD_SECONDS_PER_COLUMN * (point.get_values().len() / mean_thread_count) as f64;
        let interval = MIN_INTERVAL.max(Duration::from_secs_f64(seconds));
        if now < *sent_at + interval
            || previous.get_version() == point.get_version()
            || job.is_congested(TaskKind::Improve)
        {
            return None;
        }
        let entries = (0..).zip(point.get_values().iter().copied());
        let values = entries
            .filter(|&(column, value)| value != previous.get_values()[column as usize])
            .collect();
        let update = PointUpdate { objective: point.get_objective(), values };
        (*previous, *sent_at) = (point, now);
        Some(update)
    }
}

#[derive(Default)]
pub(super) struct PointStream {
    /// In the combiner.
    sent: SentPoint,
    /// Elsewhere: the updates that are better than the incumbent.
    updates: VecDeque<PointUpdate>,
    is_changed: bool,
}

impl PointStream {
    pub fn send_update(&mut self, job: &Job, point: Arc<WorkingPoint>, now: Instant) {
        if let Some(update) = self.sent.take_update(job, point, now) {
            ImproveMessage::Update(update).send_to(job, Recipient::Others);
        }
    }

    pub fn receive_update(&mut self, update: PointUpdate) {
        (self.sent, self.is_changed) = (SentPoint::default(), true);
        self.updates.push_back(update);
        self.updates.drain(..self.updates.len().saturating_sub(MAX_UPDATE_COUNT));
    }

    /// Returns the unverified values of the combiner's point, if that is ahead of `incumbent`, and one of the two
    /// is new.
    pub fn take_values(
        &mut self,
        incumbent: &Solution,
        is_incumbent_new: bool,
    ) -> Option<Vec<f64>> {
        self.updates.retain(|update| is_better(update.objective, incumbent.objective));
        if !(std::mem::take(&mut self.is_changed) || is_incumbent_new) || self.updates.is_empty() {
            return None;
        }
        let mut values = incumbent.values.to_vec();
        self.updates.iter().try_for_each(|update| update.apply_changes(&mut values))?;
        Some(values)
    }
}
