//! What a replica publishes about itself. None of it is linearizable.

use std::time::Duration;

use openraft::{Instant, ServerState};
use serde::{Deserialize, Serialize};
use shunter_transport::{Member, ReplicaId};

use crate::barrier::Obstacle;
use crate::elections::{ELECTION_DELAY_MS, compute_lease};
use crate::node::Node;
use crate::types::Metrics;

/// Returns the time without contact after which a leader or a peer counts as gone: 1.5 s on fast
/// links. It equals the longest election timeout, after which another leader may exist.
pub(crate) fn compute_contact_timeout(node: &Node) -> Duration {
    compute_lease(node.round_trips.get_maximum()) + Duration::from_millis(ELECTION_DELAY_MS.end)
}

/// This replica's view of who leads.
#[derive(Clone, Debug, Default, PartialEq, Eq)]
pub struct Leadership {
    pub term: u64,
    /// This replica leads, has applied every earlier term, and recently heard from a quorum.
    pub is_leader: bool,
    /// The leader, if it was heard from recently.
    pub leader: Option<Member>,
    /// The voters and the replicas being added. Empty during recovery.
    pub members: Vec<Member>,
}

#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
#[serde(rename_all = "snake_case")]
pub enum Phase {
    NotBootstrapped,
    Recovering,
    Learner,
    Follower,
    Candidate,
    Leader,
    Stopped,
}

/// A member as this replica sees it. Only the leader knows the progress of the others.
#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
pub struct PeerHealth {
    pub member: Member,
    pub is_voter: bool,
    /// It answered the leader recently, so it is up and past the recovery barrier.
    pub is_reachable: bool,
    pub is_disk_full: bool,
    pub matched_index: Option<u64>,
    /// The software version, once the member has connected to this replica.
    pub version: Option<String>,
}

#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
pub struct Health {
    pub id: ReplicaId,
    pub phase: Phase,
    /// What a recovering replica waits for, why a running one cannot write or follow the leader,
    /// or why a stopped one stopped.
    pub reason: Option<String>,
    pub term: u64,
    pub leader_id: Option<ReplicaId>,
    pub last_log_index: Option<u64>,
    pub applied_index: u64,
    pub snapshot_index: Option<u64>,
    pub log_bytes: u64,
    /// All members, this replica included.
    pub peers: Vec<PeerHealth>,
}

fn is_recent(node: &Node, time: Option<impl std::ops::Deref<Target: Instant>>) -> bool {
    time.is_some_and(|time| time.elapsed() < compute_contact_timeout(node))
}

pub(crate) fn has_heard_from_quorum(metrics: &Metrics, max_age: Duration) -> bool {
    metrics.last_quorum_acked.is_some_and(|time| time.elapsed() < max_age)
        || metrics.membership_config.membership().voter_ids().eq([metrics.id])
}

/// A leader with a stalled disk refuses requests, unless it is the only voter and can just wait.
pub(crate) fn derive_leadership(node: &Node, metrics: &Metrics) -> Leadership {
    let is_disk_stalled = *node.disk.is_stalled.borrow();
    let membership = metrics.membership_config.membership();
    let has_applied_own_entry =
        metrics.last_applied.is_some_and(|log_id| log_id.leader_id == *metrics.vote.leader_id());
    let has_quorum = has_heard_from_quorum(metrics, compute_contact_timeout(node));
    let can_write = has_quorum && (!is_disk_stalled || membership.voter_ids().count() == 1);
    let is_leader = metrics.state == ServerState::Leader && has_applied_own_entry && can_write;
    let leader_id = metrics.current_leader.filter(|id| {
        if *id == metrics.id { is_leader } else { is_recent(node, metrics.last_leader_contact) }
    });
    Leadership {
        term: metrics.current_term,
        is_leader,
        leader: leader_id.and_then(|id| membership.get_node(&id).cloned()),
        members: membership.nodes().map(|(_, member)| member.clone()).collect(),
    }
}

pub(crate) fn list_peers(node: &Node, metrics: &Metrics) -> Vec<PeerHealth> {
    let membership = metrics.membership_config.membership();
    let describe_peer = |(id, member): (&ReplicaId, &Member)| {
        let last_contact = metrics.heartbeat.as_ref().and_then(|times| *times.get(id)?);
        let matched = metrics.replication.as_ref().and_then(|log_ids| *log_ids.get(id)?);
        PeerHealth {
            member: member.clone(),
            is_voter: membership.voter_ids().any(|voter| voter == *id),
            is_reachable: *id == metrics.id || is_recent(node, last_contact),
            is_disk_full: node.full_disk_ids.lock().contains_key(id)
                || node.filled_disk_ids.lock().contains(id),
            version: node.peer_versions.lock().get(id).cloned(),
            matched_index: matched.map(|log_id| log_id.index),
        }
    };
    membership.nodes().map(describe_peer).collect()
}

pub(crate) fn derive_health(node: &Node) -> Health {
    let (metrics, obstacle) = (node.get_metrics(), node.obstacle.lock().clone());
    let stop_error = node.stop_signal.get_error();
    let (last_log_id, snapshot_log_id) =
        node.storage.log.with_image(|image| (image.get_last_log_id(), image.get_snapshot_log_id()));
    let phase = match metrics.as_ref().map(|metrics| metrics.state) {
        _ if stop_error.is_some() => Phase::Stopped,
        None if obstacle == Some(Obstacle::NotBootstrapped) => Phase::NotBootstrapped,
        None => Phase::Recovering,
        Some(ServerState::Learner) => Phase::Learner,
        Some(ServerState::Follower) => Phase::Follower,
        Some(ServerState::Candidate) => Phase::Candidate,
        Some(ServerState::Leader) => Phase::Leader,
        Some(_) => Phase::Stopped,
    };
    let leadership = node.leadership.borrow().clone();
    let impairment = *node.impairment.lock();
    let mut peers = metrics.as_ref().map_or(Vec::new(), |metrics| list_peers(node, metrics));
    if let Some(own) = peers.iter_mut().find(|peer| peer.member.id == node.id) {
        own.is_reachable = impairment.is_none();
    }
    Health {
        id: node.id,
        phase,
        reason: (stop_error.map(|error| error.to_string()))
            .or(obstacle.map(|obstacle| obstacle.to_string()))
            .or(impairment.map(|impairment| impairment.to_string())),
        term: leadership.term,
        leader_id: leadership.leader.map(|leader| leader.id),
        last_log_index: last_log_id.map(|log_id| log_id.index),
        applied_index: *node.storage.applied_index.borrow(),
        snapshot_index: snapshot_log_id.map(|log_id| log_id.index),
        log_bytes: node.storage.log.get_bytes_since_snapshot(),
        peers,
    }
}
