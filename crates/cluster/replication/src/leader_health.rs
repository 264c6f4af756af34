//! Keeps a leader that can write: hands over from one that cannot, and lets slow elections finish.

use std::sync::Arc;
use std::time::Duration;

use futures::future::join_all;
use openraft::async_runtime::WatchReceiver;
use openraft::{Instant as _, ServerState};
use shunter_transport::ReplicaId;
use tokio::time::{Instant, sleep, timeout};

use crate::barrier::is_majority;
use crate::disk_monitor::STALL_TIMEOUT;
use crate::health::{compute_contact_timeout, has_heard_from_quorum, list_peers};
use crate::membership::{hand_over, list_running_voters, poll_member};
use crate::messages::Request;
use crate::node::Node;
use crate::proposals::MAX_ACKNOWLEDGEMENT_AGE;
use crate::types::Raft;

const CHECK_INTERVAL: Duration = Duration::from_millis(250);
const SLOW_QUORUM_AGE: Duration = Duration::from_millis(700);
/// A leader hands over once its quorum has answered only slowly for this long.
const SLOW_QUORUM_TIMEOUT: Duration = Duration::from_secs(5);
/// An acknowledgement this old says that the quorum is gone, not slow. It then elects by itself.
const SILENT_QUORUM_AGE: Duration = Duration::from_secs(4);
const RELEASE_DELAY: Duration = Duration::from_secs(1);
const SYNC_CHECK_INTERVAL: Duration = Duration::from_secs(1);
/// A faster disk costs less than a handover.
const MIN_SLOW_SYNC_TIME: Duration = Duration::from_millis(500);
const SLOW_SYNC_FACTOR: u32 = 8;

/// Why a replica cannot write although it runs Raft.
#[derive(Clone, Copy, Debug, PartialEq, Eq, thiserror::Error)]
pub(crate) enum Impairment {
    #[error("an operation on the data directory has not returned for {STALL_TIMEOUT:?}")]
    StalledDisk,
    #[error("a quorum takes over {MAX_ACKNOWLEDGEMENT_AGE:?} to answer, which allows no write")]
    SlowQuorum,
}

/// Publishes the impairment of this replica, and hands over while it leads with one. Never returns.
pub(crate) async fn watch_impairments(node: &Arc<Node>, raft: &Raft) {
    let (mut metrics, mut fast_term) = (raft.metrics(), None);
    let (mut slow_since, mut too_slow_since) = (None, None);
    loop {
        timeout(CHECK_INTERVAL, metrics.changed()).await.ok();
        let (is_leader, has_become_slow, is_too_slow) = {
            let metrics = metrics.borrow_watched();
            let is_leader = metrics.state == ServerState::Leader;
            let has_exceeded = |max_age, since: &mut Option<Instant>| {
                let is_slow = has_heard_from_quorum(&metrics, SILENT_QUORUM_AGE)
                    && !has_heard_from_quorum(&metrics, max_age);
                *since = (is_leader && is_slow).then(|| since.unwrap_or_else(Instant::now));
                since.is_some_and(|time| time.elapsed() >= SLOW_QUORUM_TIMEOUT)
            };
            if has_heard_from_quorum(&metrics, SLOW_QUORUM_AGE) {
                fast_term = Some(metrics.current_term);
            }
            // A leader that won its election over slow links has no faster successor.
            let has_become_slow = has_exceeded(SLOW_QUORUM_AGE, &mut slow_since)
                && fast_term == Some(metrics.current_term);
            (is_leader, has_become_slow, has_exceeded(MAX_ACKNOWLEDGEMENT_AGE, &mut too_slow_since))
        };
        let impairment = match *node.disk.is_stalled.borrow() {
            true => Some(Impairment::StalledDisk),
            false => is_too_slow.then_some(Impairment::SlowQuorum),
        };
        let previous = std::mem::replace(&mut *node.impairment.lock(), impairment);
        if let Some(impairment) = impairment.filter(|_| impairment != previous) {
            tracing::warn!("this replica cannot write: {impairment}");
        }
        let cause = impairment.or(has_become_slow.then_some(Impairment::SlowQuorum));
        if let Some(cause) = cause.filter(|_| is_leader) {
            hand_over_if_dispensable(node, raft, cause).await;
            sleep(CHECK_INTERVAL).await;
        }
    }
}

/// Hands over while this replica leads, and each of its latest syncs was much slower than all those of
/// a quorum. The leader stores each blob before the others, so its disk delays them all. Never returns.
pub(crate) async fn watch_sync_times(node: &Arc<Node>, raft: &Raft) {
    loop {
        sleep(SYNC_CHECK_INTERVAL).await;
        let own_time = node.disk.sync_times.lock().iter().copied().min().unwrap_or_default();
        if own_time < MIN_SLOW_SYNC_TIME || !node.leadership.borrow().is_leader {
            continue;
        }
        let Some(metrics) = node.get_metrics() else { continue };
        let mut voters = list_peers(node, &metrics);
        voters.retain(|peer| peer.is_voter && peer.is_reachable && peer.member.id != node.id);
        let polls = voters.iter().map(async |peer| {
            let report = poll_member(node, &peer.member, &Request::Poll).await.ok()?;
            let is_fast = |time: &Duration| SLOW_SYNC_FACTOR * *time <= own_time;
            (!report.is_disk_stalled && report.sync_times.iter().all(is_fast))
                .then_some(peer.member.id)
        });
        let ids = Vec::from_iter(join_all(polls).await.into_iter().flatten());
        let voter_sets = metrics.membership_config.membership().get_joint_config();
        if voter_sets.iter().all(|voters| is_majority(&ids, voters)) {
            tracing::warn!(
                "a sync takes {own_time:?}, and replicas {ids:?} are much faster; handing the leadership over"
            );
            hand_over(node, raft, &ids.into_iter().collect()).await;
        }
    }
}

/// While this replica leads without a quorum but still reaches a follower, it suspends its heartbeats
/// in intervals. They would keep that follower from voting with the others. Never returns.
///
/// openraft's `quorum_loss_probe_interval` would do so as soon as the lease expires, which a slow
/// link or a brief delay causes too.
pub(crate) async fn release_followers(node: &Node, raft: &Raft) {
    loop {
        sleep(CHECK_INTERVAL).await;
        let is_holding_follower = || {
            node.get_metrics().is_some_and(|metrics| {
                let mut followers = list_peers(node, &metrics);
                followers.retain(|peer| peer.member.id != node.id && peer.is_voter);
                metrics.state == ServerState::Leader
                    && !has_heard_from_quorum(&metrics, compute_contact_timeout(node))
                    && followers.iter().any(|peer| peer.is_reachable)
            })
        };
        let start = Instant::now();
        while is_holding_follower() {
            if start.elapsed() >= RELEASE_DELAY {
                raft.runtime_config().heartbeat(false);
                sleep(2 * compute_contact_timeout(node)).await;
                raft.runtime_config().heartbeat(true);
                break;
            }
            sleep(CHECK_INTERVAL).await;
        }
    }
}

/// Hands over if the other replicas form a quorum. Otherwise the next leader would need this one.
async fn hand_over_if_dispensable(node: &Arc<Node>, raft: &Raft, impairment: Impairment) {
    let Some(metrics) = node.get_metrics() else { return };
    let mut others = list_peers(node, &metrics);
    others.retain(|peer| peer.member.id != node.id);
    let has_answered = |id: &ReplicaId| {
        let time = metrics.heartbeat.as_ref().and_then(|times| *times.get(id)?);
        time.is_some_and(|time| time.elapsed() < SILENT_QUORUM_AGE)
    };
    let ids = match impairment {
        Impairment::StalledDisk => list_running_voters(node, &others).await,
        // A poll needs a new connection, which may time out on this link.
        Impairment::SlowQuorum => {
            let voters = others.iter().filter(|peer| peer.is_voter);
            voters.map(|peer| peer.member.id).filter(has_answered).collect()
        }
    };
    let voter_sets = metrics.membership_config.membership().get_joint_config();
    if voter_sets.iter().all(|voters| is_majority(&ids, voters)) {
        tracing::warn!("handing the leadership over");
        hand_over(node, raft, &ids.into_iter().collect()).await;
    }
}
