//! Keeps the committed incumbent's vector current, and connects the task sources to their team.

use std::{sync::Arc, time::Duration};

use shunter_model::{DecodeError, decode_solution, decode_solution_difference};
use shunter_policy::{Recipient, TaskKind, get_batch_interval, get_report_interval};
use shunter_protocol::{
    SharingReport, SharingUpdate, TaskMessage, Team, ToCoordinator, VectorEncoding, VectorUpdate,
};
use shunter_task::{Message, PublishedState};
use tokio::time::Instant;

use super::Session;
use crate::Search;

/// A stale vector makes a member's moves conflict. Other searches only guide heuristics with it.
const MEMBER_REQUEST_INTERVAL: Duration = Duration::from_millis(100);
const REQUEST_INTERVAL: Duration = Duration::from_millis(500);
/// Further task messages are dropped, so that a batch fits into a frame.
const MAX_BATCH_BYTES: usize = 8 << 20;

pub(super) struct SharingState {
    /// The latest committed solution whose values have arrived.
    vector: Option<(f64, Arc<[f64]>)>,
    /// `None` while a request stands.
    request_at: Option<Instant>,
    is_member: bool,
    process_count: usize,
    status_at: Instant,
    batch: Vec<TaskMessage<Recipient>>,
    batch_byte_count: usize,
    next_batch_at: Instant,
}

impl SharingState {
    pub fn new(now: Instant) -> Self {
        Self {
            vector: None,
            request_at: Some(now),
            is_member: false,
            process_count: 1,
            status_at: now,
            batch: Vec::new(),
            batch_byte_count: 0,
            next_batch_at: now,
        }
    }

    pub fn reset_connection(&mut self, now: Instant) {
        *self = Self { vector: self.vector.take(), ..Self::new(now) };
    }

    fn get_held_objective(&self) -> Option<f64> {
        self.vector.as_ref().map(|(objective, _)| *objective)
    }

    fn decode_vector(&self, update: &VectorUpdate) -> Result<Vec<f64>, DecodeError> {
        match (&update.encoding, &self.vector) {
            (VectorEncoding::Complete(bytes), _) => decode_solution(bytes, update.column_count),
            (VectorEncoding::Differences(differences), Some((_, base))) => (differences.iter())
                .try_fold(base.to_vec(), |base, bytes| decode_solution_difference(bytes, base)),
            (VectorEncoding::Differences(_), None) => {
                Err(DecodeError("received a difference without its base".into()))
            }
        }
    }
}

impl<S: Search> Session<S> {
    pub(super) fn handle_sharing_update(&mut self, update: SharingUpdate, now: Instant) {
        match update {
            SharingUpdate::Team(team) => self.set_team(&team),
            SharingUpdate::EvaluateCertificate(_) | SharingUpdate::ReleaseCertificate(_) => {}
            SharingUpdate::Messages(messages) => {
                let Some(job) = self.search.get_job() else { return };
                for TaskMessage { kind, peer: sender_index, payload } in messages {
                    job.deliver_message(kind, Message { sender_index, payload });
                }
            }
            SharingUpdate::Vector(update) => {
                let values = self.sharing.decode_vector(&update).ok().map(Arc::from);
                self.sharing.vector = values.clone().map(|values| (update.objective, values));
                let is_member = self.sharing.is_member;
                self.sharing.request_at =
                    Some(now + if is_member { MEMBER_REQUEST_INTERVAL } else { REQUEST_INTERVAL });
                self.set_incumbent(update.objective, values);
            }
        }
    }

    pub fn get_search(&self) -> &S {
        &self.search
    }

    pub fn set_team(&mut self, team: &Team) {
        self.sharing.process_count = team.assignment.process_count;
        self.search.set_team(team);
    }

    pub fn import_root_state(&self, kind: TaskKind, state: PublishedState) {
        if let Some(job) = self.search.get_job() {
            job.set_state(kind, state);
        }
    }

    pub(super) fn queue_task_message(&mut self, message: TaskMessage<Recipient>) {
        let byte_count = self.sharing.batch_byte_count + message.payload.len();
        if self.is_connected && byte_count <= MAX_BATCH_BYTES {
            self.sharing.batch_byte_count = byte_count;
            self.sharing.batch.push(message);
        }
    }

    pub(super) fn send_sharing_reports(&mut self, now: Instant) {
        if self.get_request_time().is_some_and(|time| now >= time) {
            self.sharing.request_at = None;
            let held_objective = self.sharing.get_held_objective();
            self.send_sharing_report(SharingReport::RequestVector { held_objective });
        }
        if now >= self.sharing.status_at {
            let status = self.search.take_member_status();
            self.sharing.is_member = status.is_some();
            self.sharing.status_at = now + self.pacing.heartbeat_interval;
            if let Some(status) = status {
                self.sharing.status_at = now + get_report_interval(self.sharing.process_count);
                self.send_sharing_report(SharingReport::Status(status.into()));
            }
        }
        if !self.sharing.batch.is_empty() && now >= self.sharing.next_batch_at {
            self.sharing.next_batch_at = now + get_batch_interval(self.sharing.process_count);
            self.sharing.batch_byte_count = 0;
            let batch = std::mem::take(&mut self.sharing.batch);
            self.send_sharing_report(SharingReport::Messages(batch));
        }
    }

    pub(super) fn send_sharing_report(&mut self, report: SharingReport) {
        if self.is_connected {
            self.messages.push_back(ToCoordinator::Sharing(self.job.run_id, report));
        }
    }

    pub(super) fn poll_sharing_timeout(&self) -> Option<Instant> {
        let batch_at = (!self.sharing.batch.is_empty()).then_some(self.sharing.next_batch_at);
        [self.get_request_time(), batch_at, Some(self.sharing.status_at)]
            .into_iter()
            .flatten()
            .min()
    }

    /// A member asks in advance, which saves it a round trip for each incumbent.
    fn get_request_time(&self) -> Option<Instant> {
        let is_behind = self.job.objective != self.sharing.get_held_objective();
        self.sharing.request_at.filter(|_| is_behind || self.sharing.is_member)
    }
}
