//! Creating a cluster, and adding and removing replicas.

use std::collections::{BTreeMap, BTreeSet};
use std::sync::Arc;
use std::time::Duration;

use futures::future::join_all;
use openraft::errors::{ChangeMembershipError, ClientWriteError, RaftError};
use openraft::{ChangeMembers, EntryPayload, Precondition};
use shunter_transport::{Member, ReplicaId};
use tokio::sync::MutexGuard;
use tokio::time::{Instant, sleep, timeout};

use crate::barrier::{Report, is_majority};
use crate::elections::set_handover_deadline;
use crate::error::ReplicaError::{self, MembershipConflict, Rejected};
use crate::health::{PeerHealth, list_peers};
use crate::history::{History, HistoryId};
use crate::log_image::LogImage;
use crate::messages::Request;
use crate::node::Node;
use crate::peer_client::PeerClient;
use crate::types::{Entry, Membership, Metrics, Raft, Types, create_log_id};

const ELECTION_WAIT: Duration = Duration::from_secs(8);
/// A new cluster passes the barrier and elects a leader within this many round trips.
const BOOTSTRAP_ROUND_TRIP_COUNT: u32 = 50;
/// A replica that has handed over is the last choice as a successor for this long. It may be under removal.
const HANDOVER_COOLDOWN: Duration = Duration::from_secs(10);
/// A change needs a quorum of the new voters, which may lag although they answer heartbeats.
const CHANGE_TIMEOUT: Duration = Duration::from_secs(30);
const CATCH_UP_TIMEOUT: Duration = Duration::from_secs(120);
const CATCH_UP_POLL_INTERVAL: Duration = Duration::from_millis(20);
const LEARNER_CHECK_INTERVAL: Duration = Duration::from_millis(100);
/// A learner that answers no poll for this long is removed: the barrier would wait for it.
const LEARNER_SILENCE_TIMEOUT: Duration = Duration::from_secs(3);
const BOOTSTRAP_RETRY_DELAY: Duration = Duration::from_millis(100);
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
    // The polls report a replica that is unreachable.
    join_all(
        members
            .values()
            .filter(|member| member.id != node.id)
            .map(|member| measure_round_trip(node, member)),
    )
    .await;
    let bootstrapping = exclude_other_bootstraps(node, &members).await?;
    let membership = Membership::new(vec![members.keys().copied().collect()], members)
        .map_err(|error| Rejected(error.to_string()))?;
    let mut image = LogImage { history: History::new(HistoryId(node.seed)), ..Default::default() };
    let payload = EntryPayload::Membership(membership);
    image.append_entry(Entry { log_id: create_log_id(0, 0, 0), payload });
    {
        let _exclusive = node.image_lock.lock().await;
        check_empty(node.id, &node.create_report())?;
        node.storage.log.replace_image(image);
    }
    drop(bootstrapping);
    // The entry now spreads through the ordinary recovery barrier.
    node.contacts.send_modify(|_| {});
    let wait_timeout = ELECTION_WAIT + BOOTSTRAP_ROUND_TRIP_COUNT * node.round_trips.get_maximum();
    wait_for_leader(node, wait_timeout, |_| true)
        .await
        .map(drop)
        .ok_or(ReplicaError::OutcomeUnknown)
}

/// Connects to `member`, which records the round trip from which the polls take their timeout.
async fn measure_round_trip(node: &Arc<Node>, member: &Member) -> Result<(), ReplicaError> {
    let client = PeerClient::new(node.clone(), member.id, member.address.clone());
    client.open_connection().await.map(drop).map_err(|error| explain_unreachable(member, &error))
}

/// Returns this replica's bootstrap lock, once all other members were empty and without theirs while
/// it was held. Of two concurrent bootstraps at least one sees the other, and the lower id goes first.
async fn exclude_other_bootstraps<'a>(
    node: &'a Arc<Node>,
    members: &BTreeMap<ReplicaId, Member>,
) -> Result<MutexGuard<'a, ()>, ReplicaError> {
    let mut guard = None;
    loop {
        // An empty member may still be copying the entry of an interrupted bootstrap, hence the
        // fence. A poll comes first, so that a refused bootstrap disturbs no recovery.
        let fence = Request::Fence { overridden_history: None };
        let request = if guard.is_some() { fence } else { Request::Poll };
        let checks = members.values().filter(|member| member.id != node.id).map(async |member| {
            let report = poll_member(node, member, &request).await?;
            check_empty(member.id, &report).map(|()| report.is_bootstrapping.then_some(member.id))
        });
        let results = join_all(checks).await;
        let errors = results.iter().filter_map(|result| result.clone().err());
        if let Some(error) = errors.max_by_key(|error| *error == ReplicaError::AlreadyBootstrapped)
        {
            return Err(error);
        }
        match (results.into_iter().flatten().flatten().min(), guard.take()) {
            (None, Some(held)) => return Ok(held),
            (Some(id), held) if id < node.id || held.is_some() => {
                guard = held.filter(|_| id > node.id);
                sleep(BOOTSTRAP_RETRY_DELAY).await;
            }
            _ => guard = Some(node.bootstrap_lock.lock().await),
        }
    }
}

fn check_empty(id: ReplicaId, report: &Report) -> Result<(), ReplicaError> {
    if report.last_log_id.is_some() || report.has_passed_barrier {
        return Err(ReplicaError::AlreadyBootstrapped);
    }
    if report.is_damaged && !report.is_forced {
        return Err(Rejected(format!(
            "the data directory of replica {id} is damaged; start with an empty one"
        )));
    }
    Ok(())
}

pub(crate) async fn poll_member(
    node: &Arc<Node>,
    member: &Member,
    request: &Request,
) -> Result<Report, ReplicaError> {
    let Member { id, address, .. } = member;
    let report = PeerClient::new(node.clone(), *id, address.clone()).request_report(request).await;
    report.map_err(|error| explain_unreachable(member, &error))
}

fn explain_unreachable(Member { id, address }: &Member, error: &std::io::Error) -> ReplicaError {
    Rejected(format!("cannot reach replica {id} at {address}: {error}"))
}

async fn wait_for_leader(
    node: &Node,
    wait_timeout: Duration,
    is_expected: impl Fn(&Member) -> bool,
) -> Option<Member> {
    let mut leadership = node.leadership.subscribe();
    let wait = leadership.wait_for(|view| view.leader.as_ref().is_some_and(&is_expected));
    timeout(wait_timeout, wait).await.ok()?.ok()?.leader.clone()
}

/// Adds `member` as a learner, and waits until [`resolve_learners`] has made it a voter. Idempotent.
pub(crate) async fn add_member(
    node: &Arc<Node>,
    raft: &Raft,
    member: Member,
) -> Result<(), ReplicaError> {
    let id = member.id;
    loop {
        let metrics = wait_for_earlier_change(raft).await?;
        let peers = list_peers(node, &metrics);
        for PeerHealth { member: existing, .. } in &peers {
            let has_overlap = existing.id == id || existing.address == member.address;
            if has_overlap && *existing != member {
                return Err(MembershipConflict(format!(
                    "replica {} is already a member at {}; remove it first",
                    existing.id, existing.address
                )));
            }
        }
        match peers.iter().find(|peer| peer.member.id == id) {
            Some(peer) if peer.is_voter => {
                return change_members(raft, ChangeMembers::AddVoterIds([id].into())).await;
            }
            // `resolve_learners` decides the outcome, whatever a poll would show now.
            Some(_) => break,
            None => {}
        }
        let result = check_new_member(node, &member).await;
        if is_membership_unchanged(node, &metrics) {
            result?;
            await_change(raft.add_learner(id, member, false)).await?;
            break;
        }
    }
    timeout(CATCH_UP_TIMEOUT, wait_for_promotion(node, id)).await.map_err(|_| {
        Rejected(format!(
            "replica {id} is a learner but has not caught up within {CATCH_UP_TIMEOUT:?}; it \
             becomes a voter when it has, unless you remove it"
        ))
    })?
}

/// Checks that `member` answers, and that its disk can adopt the history of the cluster.
async fn check_new_member(node: &Arc<Node>, member: &Member) -> Result<(), ReplicaError> {
    measure_round_trip(node, member).await?;
    let (report, history) = (poll_member(node, member, &Request::Poll).await?, node.get_history());
    if !report.can_adopt(&history) {
        return Err(MembershipConflict(format!(
            "the data directory of replica {} holds history {}, and the cluster has history {}; \
             stop the replica, and start it with an empty directory",
            member.id,
            report.history.get_id(),
            history.get_id()
        )));
    }
    Ok(())
}

/// Waits until the newest membership is committed. It may come from an earlier attempt of the caller.
async fn wait_for_earlier_change(raft: &Raft) -> Result<Metrics, ReplicaError> {
    wait_for_membership(raft, |metrics| {
        metrics.membership_config.log_id() == metrics.committed_membership_config.log_id()
    })
    .await
}

async fn wait_for_membership(
    raft: &Raft,
    is_expected: impl Fn(&Metrics) -> bool + Send,
) -> Result<Metrics, ReplicaError> {
    let result = raft.wait(Some(CHANGE_TIMEOUT)).metrics(is_expected, "membership change").await;
    result.map_err(|_| ReplicaError::OutcomeUnknown)
}

/// Returns whether the newest membership is still that of `checked`. Otherwise another change has
/// overtaken the caller's poll, whose result justifies neither a change nor a refusal.
fn is_membership_unchanged(node: &Node, checked: &Metrics) -> bool {
    // Without metrics Raft has stopped, and the caller's next step fails.
    node.get_metrics().is_none_or(|metrics| {
        metrics.membership_config.log_id() == checked.membership_config.log_id()
    })
}

fn create_membership_precondition(checked: &Metrics) -> Precondition<Types> {
    Precondition::LastMembershipLogId {
        last_membership_log_id: *checked.membership_config.log_id(),
    }
}

/// Returns when a committed membership, which is not joint, has the learner `id` as a voter.
async fn wait_for_promotion(node: &Node, id: ReplicaId) -> Result<(), ReplicaError> {
    loop {
        let is_voter = node.storage.log.with_image(|image| match image.list_memberships()[..] {
            [committed] if committed.get_node(&id).is_none() => Err(Rejected(format!(
                "replica {id} stopped answering before it had the log, and is not a member; see \
                 its log, and add it again"
            ))),
            [committed] => {
                Ok(matches!(&committed.get_joint_config()[..], [ids] if ids.contains(&id)))
            }
            _ => Ok(false),
        })?;
        if is_voter {
            return Ok(());
        }
        sleep(CATCH_UP_POLL_INTERVAL).await;
    }
}

/// While this replica leads, promotes each learner that has the log and removes each that is
/// silent or not permitted, whichever leader added it and whether or not its client still waits. Never returns.
pub(crate) async fn resolve_learners(node: &Arc<Node>, raft: &Raft) {
    let mut silent_since = BTreeMap::new();
    loop {
        sleep(LEARNER_CHECK_INTERVAL).await;
        let Some(metrics) = node.get_metrics() else { continue };
        let is_leader = node.leadership.borrow().is_leader;
        let mut learners = list_peers(node, &metrics);
        learners.retain(|peer| is_leader && !peer.is_voter);
        silent_since.retain(|id, _| learners.iter().any(|peer| peer.member.id == *id));
        let membership_index = metrics.membership_config.log_id().map(|log_id| log_id.index);
        for PeerHealth { member, matched_index, .. } in learners {
            let (id, start) = (member.id, Instant::now());
            let change = match poll_member(node, &member, &Request::Poll).await {
                _ if !permits_promotion(node, &member) => {
                    tracing::warn!(
                        id,
                        "removing a learner, because the token that added it has ended"
                    );
                    Some(ChangeMembers::RemoveNodes([id].into()))
                }
                Ok(report) if !report.is_disk_stalled => {
                    silent_since.remove(&id);
                    let has_log = report.has_passed_barrier && matched_index >= membership_index;
                    has_log.then(|| ChangeMembers::AddVoterIds([id].into()))
                }
                _ => {
                    let silence = silent_since.entry(id).or_insert(start).elapsed();
                    (silence >= LEARNER_SILENCE_TIMEOUT).then(|| {
                        tracing::warn!(
                            id,
                            "removing a learner that is silent or has a stalled disk"
                        );
                        ChangeMembers::RemoveNodes([id].into())
                    })
                }
            };
            if let Some(change) = change {
                timeout(ELECTION_WAIT, change_members(raft, change)).await.ok();
            }
        }
    }
}

/// A leader has applied each command that it or an earlier leader has acknowledged.
fn permits_promotion(node: &Node, learner: &Member) -> bool {
    let hashes = node.accepted_token_hashes.as_ref().map(|hashes| hashes.get_current());
    node.storage.state.permits_promotion(
        learner,
        node.get_history_id(),
        &hashes.unwrap_or_default(),
    )
}

/// Removes replica `id`. Idempotent. A leader first hands over, and the caller retries there.
pub(crate) async fn remove_member(
    node: &Arc<Node>,
    raft: &Raft,
    id: ReplicaId,
) -> Result<(), ReplicaError> {
    let (metrics, voters) = loop {
        let metrics = wait_for_earlier_change(raft).await?;
        let membership = metrics.membership_config.membership();
        if !membership.voter_ids().any(|voter| voter == id) {
            return change_members(raft, ChangeMembers::RemoveNodes([id].into())).await;
        }
        let voter_sets = membership.get_joint_config();
        let mut voters = voter_sets.last().cloned().unwrap_or_default();
        if !voters.remove(&id) {
            // An earlier attempt committed the joint membership, so the removal cannot be refused.
            break (metrics, voters);
        }
        if voter_sets.len() > 1 {
            let log_id = *metrics.membership_config.log_id();
            wait_for_membership(raft, |next| *next.membership_config.log_id() != log_id).await?;
            continue;
        }
        let result = check_remaining_voters(node, id, &voters).await;
        if is_membership_unchanged(node, &metrics) {
            result?;
            break (metrics, voters);
        }
    };
    if id == node.id {
        return Err(ReplicaError::NotLeader { leader: hand_over(node, raft, &voters).await });
    }
    let change = ChangeMembers::RemoveVoters([id].into());
    if voters.len() % 2 == 1 {
        enter_joint_membership(raft, &metrics, voters).await?;
        return change_members(raft, change).await;
    }
    let precondition = create_membership_precondition(&metrics);
    await_change(raft.change_membership_if(change, false, [precondition])).await.map(drop)
}

/// Checks that a majority of `voters`, which remain after the removal of `removed_id`, answers.
async fn check_remaining_voters(
    node: &Arc<Node>,
    removed_id: ReplicaId,
    voters: &BTreeSet<ReplicaId>,
) -> Result<(), ReplicaError> {
    let mut peers = get_peers(node);
    peers.retain(|peer| peer.is_reachable && voters.contains(&peer.member.id));
    // The last heartbeat says nothing about a replica that has exited since.
    let reachable = list_running_voters(node, &peers).await;
    if !is_majority(&reachable, voters) {
        return Err(MembershipConflict(format!(
            "removing replica {removed_id} would leave no quorum: of the remaining voters \
             {voters:?}, only {reachable:?} are reachable"
        )));
    }
    Ok(())
}

/// Polls the voters among `peers`, and returns those that run Raft and whose disk responds.
pub(crate) async fn list_running_voters(node: &Arc<Node>, peers: &[PeerHealth]) -> Vec<ReplicaId> {
    let polls =
        peers.iter().filter(|peer| peer.is_voter).map(async |PeerHealth { member, .. }| {
            let report = match member.id == node.id {
                true => node.create_report(),
                false => poll_member(node, member, &Request::Poll).await.ok()?,
            };
            (report.has_passed_barrier && !report.is_disk_stalled).then_some(member.id)
        });
    join_all(polls).await.into_iter().flatten().collect()
}

/// Commits the joint membership of the voters in `checked` and `new_voters`, unless it is joint already.
///
/// openraft would remove one of an even number of voters in one step, which half of them can commit.
/// If that half lost its disks, the barrier would find no trace of the change, and not pause.
async fn enter_joint_membership(
    raft: &Raft,
    checked: &Metrics,
    new_voters: BTreeSet<ReplicaId>,
) -> Result<(), ReplicaError> {
    let stored = &checked.membership_config;
    let [old_voters] = &stored.membership().get_joint_config()[..] else { return Ok(()) };
    let nodes = stored.membership().nodes().map(|(id, member)| (*id, member.clone()));
    let joint = Membership::new(vec![old_voters.clone(), new_voters], BTreeMap::from_iter(nodes))
        .map_err(|error| Rejected(error.to_string()))?;
    let unchanged = create_membership_precondition(checked);
    await_change(raft.append_membership(joint, EntryPayload::Blank, [unchanged])).await.map(drop)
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
pub(crate) async fn hand_over(
    node: &Node,
    raft: &Raft,
    candidates: &BTreeSet<ReplicaId>,
) -> Option<Member> {
    let peers = get_peers(node).into_iter().filter(|peer| candidates.contains(&peer.member.id));
    let has_handed_over = |id| {
        node.handover_times.lock().get(&id).is_some_and(|time| time.elapsed() < HANDOVER_COOLDOWN)
    };
    let successor = peers.max_by_key(|peer| {
        (peer.is_reachable, !has_handed_over(peer.member.id), peer.matched_index)
    })?;
    set_handover_deadline(node, raft);
    raft.trigger().transfer_leader(successor.member.id).await.ok()?;
    wait_for_leader(node, ELECTION_WAIT, |leader| leader.id != node.id).await
}

fn get_peers(node: &Node) -> Vec<PeerHealth> {
    node.get_metrics().as_ref().map_or(Vec::new(), |metrics| list_peers(node, metrics))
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
        Ok(Err(RaftError::APIError(ClientWriteError::ChangeMembershipError(cause))))
            if !matches!(cause, ChangeMembershipError::InProgress(_)) =>
        {
            Err(Rejected(cause.to_string()))
        }
        _ => Err(ReplicaError::OutcomeUnknown),
    }
}
