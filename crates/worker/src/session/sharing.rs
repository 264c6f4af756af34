//! Keeps the committed incumbent's vector current, and reports to the team of a large model.

use std::{sync::Arc, time::Duration};

use shunter_model::{DecodeError, decode_solution, decode_solution_difference};
use shunter_protocol::{
    MemberStatus, SharingReport, SharingUpdate, ToCoordinator, VectorEncoding, VectorUpdate,
};
use tokio::time::Instant;

use super::Session;
use crate::Search;

/// A stale vector makes a member's moves conflict. Other searches only guide heuristics with it.
const MEMBER_REQUEST_INTERVAL: Duration = Duration::from_millis(100);
const REQUEST_INTERVAL: Duration = Duration::from_millis(500);
const STATUS_INTERVAL: Duration = Duration::from_millis(250);

pub(super) struct SharingState {
    /// The latest committed solution whose values have arrived.
    vector: Option<(f64, Arc<[f64]>)>,
    /// `None` while a request stands.
    request_at: Option<Instant>,
    reported_status: Option<MemberStatus>,
    /// `None` if the search is no member of a team.
    status_at: Option<Instant>,
}

impl SharingState {
    pub fn new(now: Instant) -> Self {
        Self { vector: None, request_at: Some(now), reported_status: None, status_at: Some(now) }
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
            SharingUpdate::Team(team) => {
                self.search.set_team(&team);
                self.sharing.status_at = self.sharing.status_at.map(|_| now);
            }
            SharingUpdate::Usage(usage) => self.search.add_usage(usage),
            SharingUpdate::Vector(update) => {
                let values = self.sharing.decode_vector(&update).ok().map(Arc::from);
                self.sharing.vector = values.clone().map(|values| (update.objective, values));
                let is_member = self.sharing.status_at.is_some();
                self.sharing.request_at =
                    Some(now + if is_member { MEMBER_REQUEST_INTERVAL } else { REQUEST_INTERVAL });
                self.set_incumbent(update.objective, values);
            }
        }
    }

    pub fn import_root_snapshot(&self, snapshot: bytes::Bytes) {
        self.search.import_root_snapshot(snapshot);
    }

    pub(super) fn send_sharing_reports(&mut self, now: Instant) {
        if self.get_request_time().is_some_and(|time| now >= time) {
            self.sharing.request_at = None;
            let held_objective = self.sharing.get_held_objective();
            self.send_sharing_report(SharingReport::RequestVector { held_objective });
        }
        if self.sharing.status_at.is_some_and(|time| now >= time) {
            let status = self.search.get_member_status();
            self.sharing.status_at = status.map(|_| now + STATUS_INTERVAL);
            if std::mem::replace(&mut self.sharing.reported_status, status) != status {
                status
                    .into_iter()
                    .for_each(|status| self.send_sharing_report(SharingReport::Status(status)));
            }
        }
    }

    pub(super) fn send_sharing_report(&mut self, report: SharingReport) {
        if self.is_connected {
            self.messages.push_back(ToCoordinator::Sharing(self.job.run_id, report));
        }
    }

    pub(super) fn poll_sharing_timeout(&self) -> Option<Instant> {
        self.get_request_time().into_iter().chain(self.sharing.status_at).min()
    }

    /// A member asks in advance, which saves it a round trip for each incumbent.
    fn get_request_time(&self) -> Option<Instant> {
        let is_behind = self.job.objective != self.sharing.get_held_objective();
        self.sharing.request_at.filter(|_| is_behind || self.sharing.reported_status.is_some())
    }
}
