//! Connects the task sources to their team: statuses, task messages and the incumbent's vector.

use std::{collections::VecDeque, time::Duration};

use bytes::Bytes;
use shunter_assignment::{Recipient, TaskKind, get_batch_interval, get_report_interval};
use shunter_protocol::{
    PeerId, PeerMessage, PeerTraffic, SharingReport, SharingUpdate, TaskMessage, Team,
    ToCoordinator, VectorUpdate,
};
use shunter_task::{Job, Message, PublishedState};
use tokio::time::Instant;

use super::{
    Session,
    routing::{Hop, Router},
    vectors::{VectorReplica, VectorSource},
};
use crate::{Search, peers::LinkEvent};

/// A stale vector makes a member's moves conflict. Other searches only guide heuristics with it.
const MEMBER_REQUEST_INTERVAL: Duration = Duration::from_millis(100);
const REQUEST_INTERVAL: Duration = Duration::from_millis(500);
/// A batch for the leader ends with the message that reaches this size.
const BATCH_BYTES: usize = 1 << 20;

pub(super) struct SharingState {
    vectors: VectorReplica,
    /// `None` until the leader of this connection has sent a topology.
    router: Option<Router>,
    is_member: bool,
    process_count: usize,
    status_at: Instant,
    /// The messages of this process that wait for `router`.
    unrouted_messages: Vec<(TaskKind, Recipient, Bytes)>,
    peer_messages: VecDeque<(PeerId, PeerMessage)>,
    relay_queue: VecDeque<TaskMessage>,
    is_batch_unacknowledged: bool,
    next_batch_at: Instant,
    /// Since the last status.
    traffic: PeerTraffic,
}

impl SharingState {
    pub fn new(now: Instant) -> Self {
        Self {
            vectors: VectorReplica::new(now),
            router: None,
            is_member: false,
            process_count: 1,
            status_at: now,
            unrouted_messages: Vec::new(),
            peer_messages: VecDeque::new(),
            relay_queue: VecDeque::new(),
            is_batch_unacknowledged: false,
            next_batch_at: now,
            traffic: PeerTraffic::default(),
        }
    }

    /// Discards the queued messages, because a new connection has other process indices.
    pub fn reset_connection(&mut self, now: Instant) {
        self.vectors = std::mem::replace(self, Self::new(now)).vectors;
        self.vectors.reset_requests(now);
    }

    fn apply_vector_update(&mut self, update: VectorUpdate, now: Instant) {
        let interval = if self.is_member { MEMBER_REQUEST_INTERVAL } else { REQUEST_INTERVAL };
        self.vectors.apply_update(update, now + interval);
    }
}

impl<S: Search> Session<S> {
    pub(super) fn handle_sharing_update(&mut self, update: SharingUpdate, now: Instant) {
        match update {
            SharingUpdate::Team(team) => self.set_team(&team),
            SharingUpdate::Topology(topology) => {
                self.sharing.router.get_or_insert_default().set_topology(*topology)
            }
            SharingUpdate::EvaluateCertificate(_)
            | SharingUpdate::ReleaseCertificate(_)
            | SharingUpdate::RepeatLeaf(_) => {}
            SharingUpdate::RetainRefutation(refutation) => self.findings.set_refutation(refutation),
            SharingUpdate::Messages(messages) => {
                messages.iter().for_each(|message| self.deliver_message(message))
            }
            SharingUpdate::BatchRelayed => self.sharing.is_batch_unacknowledged = false,
            SharingUpdate::Vector(update) => self.sharing.apply_vector_update(update, now),
        }
    }

    pub fn handle_link_event(&mut self, peer: PeerId, event: LinkEvent, now: Instant) {
        let Some(router) = &mut self.sharing.router else { return };
        match event {
            LinkEvent::Opened => router.set_link_state(peer, true),
            LinkEvent::Closed { is_timeout } => {
                router.set_link_state(peer, false);
                if is_timeout {
                    self.send_sharing_report(SharingReport::LinkFailed(peer));
                }
            }
            LinkEvent::Unsent(message) => self.sharing.relay_queue.push_back(message),
            LinkEvent::Received(PeerMessage::Task(mut message)) => {
                message.sender_index = message.sender_index.or(router.get_process_index(peer));
                message.hop_count = message.hop_count.saturating_add(1);
                if message.sender_index.is_some() {
                    self.forward_message(&message);
                }
            }
            LinkEvent::Received(PeerMessage::RequestVector { held_objective }) => {
                self.sharing.vectors.add_peer_request(peer, held_objective)
            }
            // The requests of the head set the pace.
            LinkEvent::Received(PeerMessage::Vector(update)) => {
                self.sharing.vectors.apply_update(update, now)
            }
            LinkEvent::Received(PeerMessage::Heartbeat) => {}
        }
    }

    pub fn poll_peer_message(&mut self) -> Option<(PeerId, PeerMessage)> {
        self.sharing.peer_messages.pop_front()
    }

    pub fn get_search(&self) -> &S {
        &self.search
    }

    pub fn set_team(&mut self, team: &Team) {
        self.sharing.process_count = team.assignment.process_count;
        self.search.set_team(team);
        for (kind, recipient, payload) in std::mem::take(&mut self.sharing.unrouted_messages) {
            self.send_task_message(kind, recipient, payload);
        }
    }

    pub fn import_root_state(&self, kind: TaskKind, state: PublishedState) {
        if let Some(job) = self.search.get_job() {
            job.set_state(kind, state);
        }
    }

    pub(super) fn send_task_message(
        &mut self,
        kind: TaskKind,
        recipient: Recipient,
        payload: Bytes,
    ) {
        let Some(Router { topology, .. }) = &self.sharing.router else {
            return self.sharing.unrouted_messages.push((kind, recipient, payload));
        };
        let recipients = match (recipient, topology.combiner_indices[kind]) {
            // The role has been assigned, and waits for its root state.
            (Recipient::Combiner, Some(sender_index)) if sender_index == topology.process_index => {
                let message = TaskMessage::new(kind, 0..0, payload);
                return self
                    .deliver_message(&TaskMessage { sender_index: Some(sender_index), ..message });
            }
            (Recipient::Process(index), _) | (Recipient::Combiner, Some(index)) => index..index + 1,
            (Recipient::Combiner, None) => return,
            (Recipient::Others, _) => 0..self.sharing.process_count,
        };
        self.forward_message(&TaskMessage::new(kind, recipients, payload));
    }

    fn forward_message(&mut self, message: &TaskMessage) {
        let Some(router) = &self.sharing.router else { return };
        for (hop, recipients) in router.route_message(message) {
            let message = TaskMessage { recipients, ..message.clone() };
            match hop {
                Hop::Local => self.deliver_message(&message),
                Hop::Leader => self.sharing.relay_queue.push_back(message),
                Hop::Peer(peer) => {
                    self.sharing.traffic.task_bytes += message.count_bytes() as u64;
                    self.sharing.peer_messages.push_back((peer, PeerMessage::Task(message)));
                }
            }
        }
    }

    /// The payload is copied, so that an unread message does not occupy the window of its link.
    fn deliver_message(&self, message: &TaskMessage) {
        if let Some((job, sender_index)) = self.search.get_job().zip(message.sender_index) {
            let payload = Bytes::copy_from_slice(&message.payload);
            job.deliver_message(message.kind, Message { sender_index, payload });
        }
    }

    pub(super) fn send_sharing_reports(&mut self, now: Instant) {
        self.exchange_vectors(now);
        if now >= self.sharing.status_at {
            self.send_status(now);
        }
        if self.get_batch_time().is_some_and(|time| now >= time) {
            self.sharing.next_batch_at = now + get_batch_interval(self.sharing.process_count);
            self.sharing.is_batch_unacknowledged = true;
            let (mut batch, mut byte_count) = (Vec::new(), 0);
            while byte_count < BATCH_BYTES
                && let Some(message) = self.sharing.relay_queue.pop_front()
            {
                byte_count += message.count_bytes();
                batch.push(message);
            }
            self.send_sharing_report(SharingReport::Messages(batch));
        }
    }

    fn send_status(&mut self, now: Instant) {
        let status = self.search.take_member_status();
        self.sharing.is_member = status.is_some();
        self.sharing.status_at = now + self.pacing.heartbeat_interval;
        let Some(mut status) = status else { return };
        status.report.thread_count = status.report.thread_count.min(self.thread_count as usize);
        self.sharing.status_at = now + get_report_interval(self.sharing.process_count);
        self.send_sharing_report(SharingReport::Status(status.into()));
        let traffic = PeerTraffic {
            dropped_message_count: self.search.get_job().map_or(0, Job::take_dropped_message_count),
            ..std::mem::take(&mut self.sharing.traffic)
        };
        if traffic != PeerTraffic::default() {
            self.send_sharing_report(SharingReport::Traffic(traffic));
        }
    }

    fn exchange_vectors(&mut self, now: Instant) {
        if let Some((objective, values)) = self.sharing.vectors.take_vector(self.job.objective) {
            self.set_incumbent(objective, Some(values));
        }
        let (is_behind, needs_vector) = (self.is_vector_behind(), self.needs_vector());
        let SharingState { vectors, router, peer_messages, traffic, .. } = &mut self.sharing;
        vectors.answer_peer_requests(|peer, update| {
            traffic.vector_bytes += update.encoding.count_bytes() as u64;
            peer_messages.push_back((peer, PeerMessage::Vector(update)));
        });
        let (head, held_objective) =
            (router.as_ref().and_then(Router::find_own_head), vectors.get_held_objective());
        match needs_vector.then(|| vectors.start_request(head, is_behind, now)).flatten() {
            Some(VectorSource::Head(peer)) => {
                peer_messages.push_back((peer, PeerMessage::RequestVector { held_objective }))
            }
            Some(VectorSource::Leader) => {
                self.send_sharing_report(SharingReport::RequestVector { held_objective })
            }
            None => {}
        }
    }

    pub(super) fn send_sharing_report(&mut self, report: SharingReport) {
        if self.is_connected {
            self.messages.push_back(ToCoordinator::Sharing(self.job.run_id, report));
        }
    }

    pub(super) fn poll_sharing_timeout(&self) -> Option<Instant> {
        let request_at = self.sharing.vectors.get_request_time().filter(|_| self.needs_vector());
        [request_at, self.get_batch_time(), Some(self.sharing.status_at)]
            .into_iter()
            .flatten()
            .min()
    }

    fn get_batch_time(&self) -> Option<Instant> {
        let SharingState { relay_queue, is_batch_unacknowledged, next_batch_at, .. } =
            &self.sharing;
        (!relay_queue.is_empty() && !is_batch_unacknowledged).then_some(*next_batch_at)
    }

    fn is_vector_behind(&self) -> bool {
        let held_objective = self.sharing.vectors.get_held_objective().unwrap_or(f64::INFINITY);
        self.job.objective.is_some_and(|committed| committed < held_objective)
    }

    /// A member asks in advance, which saves it a round trip for each incumbent. A request cannot be
    /// withdrawn, so one that preceded the link would make the leader send the first vector to every worker.
    fn needs_vector(&self) -> bool {
        self.sharing.router.iter().any(|router| !router.is_waiting_for_head())
            || self.is_vector_behind()
    }
}
