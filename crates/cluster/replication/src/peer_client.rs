//! The calling side of the connections between replicas.

use std::io;
use std::sync::Arc;
use std::time::Duration;

use openraft::errors::{RPCError, ReplicationClosed, StreamingError, Unreachable};
use openraft::network::RPCOption;
use openraft::raft::{
    AppendEntriesRequest, AppendResult, SnapshotResponse, TransferLeaderRequest,
    TransferLeaderResponse, VoteRequest, VoteResponse,
};
use openraft::{RaftNetworkFactory, RaftNetworkV2};
use parking_lot::{MappedMutexGuard, MutexGuard};
use shunter_transport::{Member, ReplicaId, Role};
use tokio::time::{Instant, sleep, timeout};

use crate::barrier::Report;
use crate::blob_transfer::send_blob;
use crate::identity::restart_replaced_boot;
use crate::log_image::LogImage;
use crate::messages::{Hello, RaftRequest, Reply, Request};
use crate::node::Node;
use crate::peer_link::PeerLink;
use crate::replica::READ_TIMEOUT;
use crate::round_trips::{CONNECT_ROUND_TRIP_COUNT, MAX_ROUND_TRIP};
use crate::rpc_timeout::ResponseTime;
use crate::types::{RaftSnapshot, Snapshot, Types, Vote};

/// For connecting, and for a request that carries no data. After it, a new connection replaces one
/// on which TCP would back off for minutes.
pub(crate) const CONTROL_TIMEOUT: Duration = Duration::from_secs(2);
const MAX_CONNECT_TIMEOUT: Duration = MAX_ROUND_TRIP.saturating_mul(CONNECT_ROUND_TRIP_COUNT);
/// An expiry costs the three round trips of a new connection. So this is as long as still replaces a
/// dead connection before the follower campaigns.
const MIN_HEARTBEAT_TIMEOUT: Duration = Duration::from_millis(700);
/// The limit of the adaptive timeout.
pub(crate) const MAX_DATA_TIMEOUT: Duration = Duration::from_secs(60);

/// A connection to one replica, opened on demand.
pub(crate) struct PeerClient {
    node: Arc<Node>,
    peer_id: ReplicaId,
    address: String,
    is_for_heartbeats: bool,
    /// Twice the duration of the last append, failed or not, so that a dead connection is given up
    /// quickly and a slow disk or link still makes progress.
    append_timeout: Duration,
    /// Taken out during a call, so that a failed or cancelled call discards it. The mutex only
    /// makes the client `Sync`.
    idle_connection: parking_lot::Mutex<Option<PeerLink>>,
}

pub(crate) fn create_unexpected_reply_error() -> io::Error {
    io::Error::other("the replica is recovering or cannot serve the request")
}

impl PeerClient {
    pub fn new(node: Arc<Node>, peer_id: ReplicaId, address: String) -> Self {
        Self {
            node,
            peer_id,
            address,
            is_for_heartbeats: false,
            append_timeout: CONTROL_TIMEOUT,
            idle_connection: Default::default(),
        }
    }

    pub fn get_address(&self) -> &str {
        &self.address
    }

    /// Returns the timeout of a poll and of its connection. Callers wait for it if the peer is silent.
    fn compute_poll_timeout(&self) -> Duration {
        let round_trip = self.node.round_trips.get_round_trip(self.peer_id);
        CONTROL_TIMEOUT.max((CONNECT_ROUND_TRIP_COUNT + 1) * round_trip)
    }

    /// Connects also over a link that is not yet known to be slow. A second attempt starts
    /// meanwhile, in case the first one was lost.
    pub async fn open_connection(&self) -> io::Result<PeerLink> {
        let connect_again = async {
            sleep(CONTROL_TIMEOUT).await;
            self.connect_once().await
        };
        tokio::select! {
            biased;
            result = timeout(MAX_CONNECT_TIMEOUT, self.connect_once()) => result?,
            result = connect_again => result,
        }
    }

    async fn connect_once(&self) -> io::Result<PeerLink> {
        let start = Instant::now();
        let mut connection =
            PeerLink::new(self.node.endpoint.connect(&self.address, Role::Coordinator).await?);
        if self.peer_id != self.node.id {
            let round_trip = start.elapsed() / CONNECT_ROUND_TRIP_COUNT;
            self.node.round_trips.record_estimate(self.peer_id, round_trip);
        }
        connection.enqueue_message(&Hello {
            sender_id: self.node.id,
            is_sender_disk_full: self.node.is_disk_full(),
            sender_version: env!("CARGO_PKG_VERSION").to_owned(),
            sender_boot_id: self.node.seed,
            sender_address: self.node.find_own_address(),
            sender_history: self.node.storage.log.with_image(LogImage::get_history),
            receiver_id: self.peer_id,
        })?;
        Ok(connection)
    }

    async fn ensure_connection(&mut self) -> Result<(), Unreachable<Types>> {
        let connection = self.take_connection().await.map_err(|error| {
            self.node.transfer_failures.clear_failures(self.peer_id);
            Unreachable::new(&error)
        })?;
        *self.idle_connection.get_mut() = Some(connection);
        Ok(())
    }

    async fn take_connection(&mut self) -> io::Result<PeerLink> {
        match self.idle_connection.get_mut().take() {
            Some(connection) => Ok(connection),
            None => self.open_connection().await,
        }
    }

    /// Sends `request` and the blobs that the peer asks for. `step_timeout` limits each wait.
    pub async fn call_peer(
        &mut self,
        request: &Request,
        step_timeout: Duration,
    ) -> io::Result<Reply> {
        let mut connection = self.take_connection().await?;
        connection.send_message(request, step_timeout).await?;
        loop {
            match connection.receive_message(step_timeout).await? {
                Reply::NeedBlob(id) => {
                    send_blob(&mut connection, &self.node.storage.blobs, id).await?;
                }
                reply => {
                    *self.idle_connection.get_mut() = Some(connection);
                    return Ok(reply);
                }
            }
        }
    }

    pub async fn fetch_report(&mut self) -> io::Result<Report> {
        self.request_report(&Request::Poll).await
    }

    /// Gives up early on a silent peer, also while connecting.
    pub async fn call_with_poll_timeout(&mut self, request: &Request) -> io::Result<Reply> {
        if self.idle_connection.get_mut().is_none() {
            let connection = timeout(self.compute_poll_timeout(), self.connect_once()).await??;
            *self.idle_connection.get_mut() = Some(connection);
        }
        self.call_peer(request, self.compute_poll_timeout()).await
    }

    /// `request` is a poll, a claim or a fence.
    pub async fn request_report(&mut self, request: &Request) -> io::Result<Report> {
        match self.call_with_poll_timeout(request).await? {
            Reply::Poll(report) => {
                self.node.peer_boot_ids.lock().insert(self.peer_id, report.boot_id);
                Ok(*report)
            }
            _ => Err(create_unexpected_reply_error()),
        }
    }

    /// Returns whether the peer would vote for this replica now.
    pub async fn request_pre_vote(&mut self) -> bool {
        if self.ensure_connection().await.is_err() {
            return false;
        }
        let last_log_id = self.node.storage.log.with_image(LogImage::get_last_log_id);
        let reply = self.call_raft(RaftRequest::CheckCandidacy(last_log_id), CONTROL_TIMEOUT);
        matches!(reply.await, Ok(Reply::CheckCandidacy(true)))
    }

    /// Returns whether the peer leads with a quorum now, and has this boot as a voter.
    pub async fn confirm_voter(&mut self) -> bool {
        let reply = self.call_raft(RaftRequest::ConfirmVoter, READ_TIMEOUT + MAX_ROUND_TRIP);
        matches!(reply.await, Ok(Reply::VoterConfirmed))
    }

    /// Returns whether the peer answers that it cannot connect to its leader.
    pub async fn is_leader_unreachable(&mut self) -> bool {
        let reply =
            self.call_raft(RaftRequest::CheckLeaderAddress, MAX_CONNECT_TIMEOUT + CONTROL_TIMEOUT);
        matches!(reply.await, Ok(Reply::CheckLeaderAddress { is_unreachable: true }))
    }

    async fn call_raft(
        &mut self,
        request: RaftRequest,
        step_timeout: Duration,
    ) -> Result<Reply, Unreachable<Types>> {
        let transfer_term = match &request {
            RaftRequest::Append(append) if !append.entries.is_empty() => {
                Some(append.vote.leader_id().term)
            }
            RaftRequest::InstallSnapshot(vote, _) => Some(vote.leader_id().term),
            _ => None,
        };
        self.ensure_connection().await?;
        let request = Request::Raft {
            request,
            admissions: self.node.storage.log.get_admissions(),
            round_trip: self.node.round_trips.get_round_trip(self.peer_id),
        };
        let result = self.call_peer(&request, step_timeout).await;
        match (transfer_term, &result) {
            (Some(term), Err(error)) => {
                self.node.transfer_failures.record_failure(self.peer_id, term, error)
            }
            (Some(_), Ok(_)) => self.node.transfer_failures.clear_failures(self.peer_id),
            (None, _) => {}
        }
        if matches!(result, Ok(Reply::Replaced)) {
            restart_replaced_boot(&self.node);
        }
        result.map_err(|error| Unreachable::new(&error))
    }

    /// Limits a request without entries by the deadline in `option`. A request with entries has the
    /// deadline of a heartbeat too, but waits for an fsync, so it gets `append_timeout` instead.
    async fn call_with_deadline(
        &mut self,
        request: RaftRequest,
        option: RPCOption,
    ) -> Result<Reply, Unreachable<Types>> {
        // Connecting comes first, because its failure says nothing about the peer's speed.
        self.ensure_connection().await?;
        let has_entries =
            matches!(&request, RaftRequest::Append(append) if !append.entries.is_empty());
        let is_heartbeat = matches!(request, RaftRequest::Append(_)) && !has_entries;
        // A vote waits for an fsync too, and each election has new clients.
        let max_timeout = match request {
            RaftRequest::Vote(_) | RaftRequest::PreVote(_) => MAX_DATA_TIMEOUT,
            _ => self.append_timeout,
        };
        let round_trip = self.node.round_trips.get_round_trip(self.peer_id);
        let min_timeout = (2 * round_trip).max(if is_heartbeat {
            MIN_HEARTBEAT_TIMEOUT
        } else {
            option.soft_ttl()
        });
        let step_timeout = match has_entries {
            true => self.append_timeout,
            false => self.lock_response_time().compute_timeout(min_timeout, max_timeout),
        };
        let start = Instant::now();
        let reply = self.call_raft(request, step_timeout).await;
        self.append_timeout = (2 * start.elapsed()).clamp(CONTROL_TIMEOUT, MAX_DATA_TIMEOUT);
        if !has_entries {
            self.lock_response_time().record_duration(start.elapsed());
        }
        if is_heartbeat && matches!(reply, Ok(Reply::Append(_))) {
            self.node.round_trips.record_sample(self.peer_id, start.elapsed());
        }
        reply
    }

    fn lock_response_time(&self) -> MappedMutexGuard<'_, ResponseTime> {
        let times = self.node.peer_response_times.lock();
        MutexGuard::map(times, |times| times.entry(self.peer_id).or_default())
    }

    async fn request_vote(
        &mut self,
        request: RaftRequest,
        option: RPCOption,
    ) -> Result<VoteResponse<Types>, RPCError<Types>> {
        // The recovery barrier does not poll a removed replica, so that one must not collect votes.
        if !self.node.is_voter() {
            return Err(Unreachable::new(&io::Error::other("this replica was removed")).into());
        }
        // A replica that cannot be reached must not delay the next campaign.
        self.ensure_connection().await?;
        let _pending = self.node.pending_votes.clone();
        match self.call_with_deadline(request, option).await? {
            Reply::Vote(response) => Ok(response),
            _ => Err(create_unavailable_error().into()),
        }
    }
}

fn create_unavailable_error() -> Unreachable<Types> {
    Unreachable::new(&create_unexpected_reply_error())
}

impl RaftNetworkV2<Types> for PeerClient {
    type SnapshotData = Snapshot;

    async fn append_entries(
        &mut self,
        request: AppendEntriesRequest<Types>,
        option: RPCOption,
    ) -> Result<AppendResult<Types>, RPCError<Types>> {
        if self.is_for_heartbeats
            && self.node.transfer_failures.is_failing(self.peer_id, request.vote.leader_id().term)
        {
            return Err(
                Unreachable::new(&io::Error::other("the replica receives no entries")).into()
            );
        }
        match self.call_with_deadline(RaftRequest::Append(request), option).await? {
            Reply::Append(result) => Ok(result.map_err(Into::into)),
            _ => Err(create_unavailable_error().into()),
        }
    }

    async fn vote(
        &mut self,
        request: VoteRequest<Types>,
        option: RPCOption,
    ) -> Result<VoteResponse<Types>, RPCError<Types>> {
        self.request_vote(RaftRequest::Vote(request), option).await
    }

    async fn pre_vote(
        &mut self,
        request: VoteRequest<Types>,
        option: RPCOption,
    ) -> Result<VoteResponse<Types>, RPCError<Types>> {
        self.request_vote(RaftRequest::PreVote(request), option).await
    }

    async fn full_snapshot(
        &mut self,
        vote: Vote,
        snapshot: RaftSnapshot,
        cancel: impl Future<Output = ReplicationClosed> + Send + 'static,
        option: RPCOption,
    ) -> Result<SnapshotResponse<Types>, StreamingError<Types>> {
        let request = RaftRequest::InstallSnapshot(vote, snapshot.snapshot.into());
        tokio::select! {
            closed = cancel => Err(closed.into()),
            reply = self.call_raft(request, option.soft_ttl()) => match reply? {
                Reply::InstallSnapshot(response) => Ok(response),
                _ => Err(create_unavailable_error().into()),
            },
        }
    }

    async fn transfer_leader(
        &mut self,
        request: TransferLeaderRequest<Types>,
        option: RPCOption,
    ) -> Result<TransferLeaderResponse<Types>, RPCError<Types>> {
        match self.call_with_deadline(RaftRequest::TransferLeader(request), option).await? {
            Reply::TransferLeader(response) => Ok(response),
            _ => Err(create_unavailable_error().into()),
        }
    }
}

pub(crate) struct PeerClientFactory(pub Arc<Node>);

impl RaftNetworkFactory<Types> for PeerClientFactory {
    type Network = PeerClient;

    async fn new_client(&mut self, peer_id: ReplicaId, member: &Member) -> PeerClient {
        PeerClient::new(self.0.clone(), peer_id, member.address.clone())
    }

    async fn new_heartbeat_client(&mut self, peer_id: ReplicaId, member: &Member) -> PeerClient {
        PeerClient { is_for_heartbeats: true, ..self.new_client(peer_id, member).await }
    }
}
