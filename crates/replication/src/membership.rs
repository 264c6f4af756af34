//! Creating a cluster, and adding and removing replicas.

use std::collections::{BTreeMap, BTreeSet};
use std::sync::Arc;
use std::time::Duration;

use futures::future::join_all;
use openraft::errors::{ClientWriteError, RaftError};
use openraft::{ChangeMembers, EntryPayload};
use shunter_transport::{Member, ReplicaId};
use tokio::time::{sleep, timeout};

use crate::barrier::{Report, is_majority};
use crate::error::ReplicaError::{self, Rejected};
use crate::health::{PeerHealth, list_peers};
use crate::log_image::LogImage;
use crate::node::Node;
use crate::peer_client::PeerClient;
use crate::types::{Entry, Membership, Raft, Types, create_log_id};

const ELECTION_WAIT: Duration = Duration::from_secs(8);
/// A change needs a quorum of the new voters, which may lag although they answer heartbeats.
const CHANGE_TIMEOUT: Duration = Duration::from_secs(30);
const CATCH_UP_TIMEOUT: Duration = Duration::from_secs(120);
const CATCH_UP_POLL_INTERVAL: Duration = Duration::from_millis(20);
/// A joint membership that lasts this long was left behind by an interrupted change.
const JOINT_MEMBERSHIP_INTERVAL: Duration = Duration::from_secs(2);

/// Writes the first membership, after every member has confirmed that it is empty.
pub(crate) async fn bootstrap_cluster(
    node: &Arc<Node>,
    members: Vec<Member>,
) -> Result<(), ReplicaError> {
    let members: BTreeMap<_, _> = members.into_iter().map(|member| (member.id, member)).collect();
    check_empty(node.id, &node.create_report())?;
    if !members.contains_key(&node.id) {
        return Err(Rejected(format!("replica {} is not among the initial members", node.id)));
    }
    let others = members.values().filter(|member| member.id != node.id);
    let checks =
        others.map(async |member| check_empty(member.id, &poll_member(node, member).await?));
    let errors = join_all(checks).await.into_iter().filter_map(Result::err);
    if let Some(error) = errors.max_by_key(|error| *error == ReplicaError::AlreadyBootstrapped) {
        return Err(error);
    }

    let membership = Membership::new(vec![members.keys().copied().collect()], members)
        .map_err(|error| Rejected(error.to_string()))?;
    // The id does not depend on the replica, so concurrent bootstraps write the same entry.
    let entry =
        Entry { log_id: create_log_id(0, 0, 0), payload: EntryPayload::Membership(membership) };
    {
        let _exclusive = node.image_lock.lock().await;
        check_empty(node.id, &node.create_report())?;
        node.storage.log.replace_image(LogImage { entries: [entry].into(), ..Default::default() });
    }
    // The entry now spreads through the ordinary recovery barrier.
    node.contacts.send_modify(|_| {});
    wait_for_leader(node, |_| true).await.map(drop).ok_or(ReplicaError::OutcomeUnknown)
}

fn check_empty(id: ReplicaId, report: &Report) -> Result<(), ReplicaError> {
    if report.last_log_id.is_some() {
        return Err(ReplicaError::AlreadyBootstrapped);
    }
    if report.is_damaged && !report.is_forced {
        return Err(Rejected(format!(
            "the data directory of replica {id} is damaged; start with an empty one"
        )));
    }
    Ok(())
}

async fn poll_member(node: &Arc<Node>, member: &Member) -> Result<Report, ReplicaError> {
    let Member { id, address, .. } = member;
    let report = PeerClient::new(node.clone(), *id, address.clone()).fetch_report().await;
    report.map_err(|error| Rejected(format!("cannot reach replica {id} at {address}: {error}")))
}

async fn wait_for_leader(node: &Node, is_expected: impl Fn(&Member) -> bool) -> Option<Member> {
    let mut leadership = node.leadership.subscribe();
    let wait = leadership.wait_for(|view| view.leader.as_ref().is_some_and(&is_expected));
    timeout(ELECTION_WAIT, wait).await.ok()?.ok()?.leader.clone()
}

/// Adds `member` as a learner, waits until it has the log, and makes it a voter. Idempotent.
pub(crate) async fn add_member(
    node: &Arc<Node>,
    raft: &Raft,
    member: Member,
) -> Result<(), ReplicaError> {
    let (id, peers) = (member.id, get_peers(node));
    for PeerHealth { member: existing, .. } in &peers {
        let has_overlap = existing.id == id || existing.address == member.address;
        if has_overlap && *existing != member {
            return Err(Rejected(format!(
                "replica {} is already a member at {}; remove it first",
                existing.id, existing.address
            )));
        }
    }
    if !peers.iter().any(|peer| peer.member.id == id && peer.is_voter) {
        poll_member(node, &member).await?;
        let index = await_change(raft.add_learner(id, member, false)).await?.log_id.index;
        let has_caught_up =
            |peer: &PeerHealth| peer.member.id == id && peer.matched_index >= Some(index);
        let catch_up = async {
            while !get_peers(node).iter().any(has_caught_up) {
                sleep(CATCH_UP_POLL_INTERVAL).await;
            }
        };
        timeout(CATCH_UP_TIMEOUT, catch_up).await.map_err(|_| {
            Rejected(format!(
                "replica {id} is a learner but has not caught up within {CATCH_UP_TIMEOUT:?}; add \
                 it again to continue, or remove it"
            ))
        })?;
    }
    change_members(raft, ChangeMembers::AddVoterIds([id].into())).await
}

/// Removes replica `id`. Idempotent. A leader first hands over, and the caller retries there.
pub(crate) async fn remove_member(
    node: &Node,
    raft: &Raft,
    id: ReplicaId,
) -> Result<(), ReplicaError> {
    let (removed, remaining): (Vec<_>, Vec<_>) =
        get_peers(node).into_iter().partition(|peer| peer.member.id == id);
    if !removed.iter().any(|peer| peer.is_voter) {
        return change_members(raft, ChangeMembers::RemoveNodes([id].into())).await;
    }
    let select_ids = |is_selected: fn(&&PeerHealth) -> bool| {
        remaining.iter().filter(is_selected).map(|peer| peer.member.id)
    };
    let voters: BTreeSet<_> = select_ids(|peer| peer.is_voter).collect();
    let reachable: Vec<_> = select_ids(|peer| peer.is_reachable).collect();
    if !is_majority(&reachable, &voters) {
        return Err(Rejected(format!(
            "removing replica {id} would leave no quorum: of the remaining voters {voters:?}, \
             only {reachable:?} are reachable"
        )));
    }
    if id == node.id {
        return Err(ReplicaError::NotLeader { leader: hand_over(node, raft, &voters).await });
    }
    change_members(raft, ChangeMembers::RemoveVoters([id].into())).await
}

/// Finishes a change whose leader failed between its two steps. Never returns.
pub(crate) async fn complete_membership_change(node: &Node, raft: &Raft) {
    let mut previous_log_id = None;
    loop {
        sleep(JOINT_MEMBERSHIP_INTERVAL).await;
        let Some(metrics) = node.get_metrics() else { continue };
        let stored = metrics.membership_config;
        let is_unchanged =
            std::mem::replace(&mut previous_log_id, *stored.log_id()) == *stored.log_id();
        let is_leader = node.leadership.borrow().is_leader;
        let [_, new_voters] = stored.membership().get_joint_config().as_slice() else { continue };
        if !is_leader || !is_unchanged {
            continue;
        }
        if new_voters.contains(&node.id) {
            let change = change_members(raft, ChangeMembers::AddVoterIds(BTreeSet::new()));
            timeout(ELECTION_WAIT, change).await.ok();
        } else {
            hand_over(node, raft, new_voters).await;
        }
    }
}

/// Transfers the leadership to the most advanced of `candidates`. A leader never removes itself:
/// a removed replica does not campaign, so it must not be the only one with the newest entry.
async fn hand_over(node: &Node, raft: &Raft, candidates: &BTreeSet<ReplicaId>) -> Option<Member> {
    let peers = get_peers(node).into_iter().filter(|peer| candidates.contains(&peer.member.id));
    let successor = peers.max_by_key(|peer| (peer.is_reachable, peer.matched_index))?;
    raft.trigger().transfer_leader(successor.member.id).await.ok()?;
    wait_for_leader(node, |leader| leader.id != node.id).await
}

fn get_peers(node: &Node) -> Vec<PeerHealth> {
    node.get_metrics().as_ref().map_or(Vec::new(), list_peers)
}

async fn change_members(
    raft: &Raft,
    change: ChangeMembers<ReplicaId, Member>,
) -> Result<(), ReplicaError> {
    await_change(raft.change_membership(change, false)).await.map(drop)
}

/// A change has several steps, so a timeout or the loss of leadership says nothing about the
/// earlier ones.
async fn await_change<T>(
    change: impl Future<Output = Result<T, RaftError<Types, ClientWriteError<Types>>>>,
) -> Result<T, ReplicaError> {
    match timeout(CHANGE_TIMEOUT, change).await {
        Ok(Ok(response)) => Ok(response),
        Ok(Err(RaftError::APIError(ClientWriteError::ChangeMembershipError(cause)))) => {
            Err(Rejected(cause.to_string()))
        }
        _ => Err(ReplicaError::OutcomeUnknown),
    }
}
