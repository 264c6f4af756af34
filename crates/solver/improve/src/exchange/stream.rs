//! The changes of the combiner's point, which reach the other processes long before their commit.
//!
//! The other processes mirror that point exactly: they apply numbered updates in order, and request the whole
//! point after a gap. An incumbent cannot serve as their base, because it lies between two updates and the
//! verifier changes its continuous values (`journal/decisions/merging-at-scale.md`).

use std::{
    collections::{BTreeMap, BTreeSet},
    sync::Arc,
    time::Duration,
};

use serde::{Deserialize, Serialize};
use shunter_clock::Instant;
use shunter_lns::WorkingPoint;
use shunter_model::Problem;
use shunter_task::{Job, Recipient, TaskKind};

use crate::message::{ImproveMessage, PackedPoint};

/// Each update costs each process a few passes over the columns, or about 1.5% of this thread time.
const THREAD_SECONDS_PER_COLUMN: f64 = 8e-7;
const MIN_INTERVAL: Duration = Duration::from_millis(10);
const MAX_UPDATE_COUNT: usize = 1024;
/// From a gap in the updates to the first request for the whole point, and to each further one.
const REQUEST_DELAYS: [Duration; 2] = [Duration::from_millis(100), Duration::from_secs(1)];
/// More requests are answered by one broadcast.
const MAX_DIRECT_ANSWER_COUNT: usize = 4;
/// For the whole points at all recipients together.
const WHOLE_BYTES_PER_SECOND: f64 = 32e6;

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

#[derive(Serialize, Deserialize)]
pub(crate) struct StreamMessage {
    stream_id: u64,
    /// The number of updates up to the point that `content` leads to.
    sequence: u64,
    content: StreamContent,
}

#[derive(Serialize, Deserialize)]
enum StreamContent {
    Whole(PackedPoint),
    Changes(PointUpdate),
}

/// The side of the combiner.
pub(super) struct StreamSender {
    stream_id: u64,
    sequence: u64,
    sent: SentPoint,
    /// The indices of the processes that wait for the whole point. `None` until its first broadcast.
    requester_indices: Option<BTreeSet<usize>>,
    next_whole_at: Instant,
}

impl StreamSender {
    pub fn new(stream_id: u64, now: Instant) -> Self {
        let sent = SentPoint::default();
        Self { stream_id, sequence: 0, sent, requester_indices: None, next_whole_at: now }
    }

    pub fn record_request(&mut self, process_index: usize) {
        self.requester_indices.iter_mut().for_each(|indices| _ = indices.insert(process_index));
    }

    pub fn send_point(&mut self, job: &Job, point: Arc<WorkingPoint>, now: Instant) {
        if let Some(update) = self.sent.take_update(job, point, now) {
            self.sequence += 1;
            self.create_message(StreamContent::Changes(update)).send_to(job, Recipient::Others);
        }
        let is_due = self.requester_indices.as_ref().is_none_or(|indices| !indices.is_empty())
            && now >= self.next_whole_at
            && !job.is_congested(TaskKind::Improve);
        let Some((point, _)) = self.sent.0.as_ref().filter(|_| is_due) else { return };
        let packed = PackedPoint::new(point.get_values());
        let (recipients, process_count) = match self.requester_indices.replace(BTreeSet::new()) {
            Some(indices) if indices.len() <= MAX_DIRECT_ANSWER_COUNT => {
                (Vec::from_iter(indices.iter().copied().map(Recipient::Process)), indices.len())
            }
            _ => (vec![Recipient::Others], job.get_assignment().process_count),
        };
        let seconds = (packed.get_byte_count() * process_count) as f64 / WHOLE_BYTES_PER_SECOND;
        self.next_whole_at = now + Duration::from_secs_f64(seconds);
        self.create_message(StreamContent::Whole(packed)).send_to_all(job, recipients);
    }

    fn create_message(&self, content: StreamContent) -> ImproveMessage {
        let Self { stream_id, sequence, .. } = *self;
        ImproveMessage::Stream(StreamMessage { stream_id, sequence, content })
    }
}

/// The combiner's point after `sequence` updates. Its values are unverified.
pub(super) struct Mirror {
    sequence: u64,
    pub objective: f64,
    pub values: Vec<f64>,
}

/// The side of the other processes.
#[derive(Default)]
pub(super) struct StreamReceiver {
    stream_id: u64,
    pub mirror: Option<Mirror>,
    /// Whether `mirror` has changed since the lineage last continued from it.
    pub is_changed: bool,
    /// By sequence number, the updates that follow a gap.
    pending_updates: BTreeMap<u64, PointUpdate>,
    request_at: Option<Instant>,
}

impl StreamReceiver {
    pub fn receive_message(&mut self, problem: &Problem, message: StreamMessage) {
        let StreamMessage { stream_id, sequence, content } = message;
        if stream_id != self.stream_id {
            *self = Self { stream_id, request_at: self.request_at, ..Self::default() };
        }
        match content {
            _ if self.mirror.as_ref().is_some_and(|mirror| sequence <= mirror.sequence) => return,
            StreamContent::Changes(update) => _ = self.pending_updates.insert(sequence, update),
            StreamContent::Whole(packed) => {
                let Some(point) = packed.unpack_point(problem) else { return };
                let (objective, values) = (point.get_objective(), point.get_values().to_vec());
                (self.mirror, self.is_changed) =
                    (Some(Mirror { sequence, objective, values }), true);
                self.pending_updates.retain(|&other, _| other > sequence);
            }
        }
        while let Some(mirror) = &mut self.mirror
            && let Some(update) = self.pending_updates.remove(&mirror.sequence.wrapping_add(1))
        {
            (mirror.sequence, mirror.objective) =
                (mirror.sequence.wrapping_add(1), update.objective);
            self.is_changed = true;
            if update.apply_changes(&mut mirror.values).is_none() {
                self.mirror = None;
            }
        }
        if self.pending_updates.len() > MAX_UPDATE_COUNT {
            self.pending_updates.pop_first();
        }
    }

    pub fn request_missing_point(&mut self, job: &Job, now: Instant) {
        if self.pending_updates.is_empty() {
            self.request_at = None;
        } else if now >= *self.request_at.get_or_insert(now + REQUEST_DELAYS[0]) {
            self.request_at = Some(now + REQUEST_DELAYS[1]);
            let process_index = job.get_assignment().process_index;
            tracing::debug!(
                pending_count = self.pending_updates.len(),
                "requesting the combiner's point"
            );
            ImproveMessage::PointRequest { process_index }.send_to(job, Recipient::Combiner);
        }
    }
}
