//! Keeps a leader that can write: hands over from one that cannot, and lets slow elections finish.

use std::sync::Arc;
use std::time::Duration;

use openraft::async_runtime::WatchReceiver;
use openraft::{Instant as _, ServerState};
use shunter_transport::ReplicaId;
use tokio::time::{Instant, sleep, timeout};

use crate::barrier::is_majority;
use crate::disk_monitor::STALL_TIMEOUT;
use crate::health::{CONTACT_TIMEOUT, has_heard_from_quorum, list_peers};
use crate::membership::{hand_over, list_running_voters};
use crate::node::Node;
use crate::proposals::MAX_ACKNOWLEDGEMENT_AGE;
use crate::types::Raft;

const CHECK_INTERVAL: Duration = Duration::from_millis(250);
/// A leader whose quorum answers, but for this long never in time for a write, hands over.
const SLOW_QUORUM_TIMEOUT: Duration = Duration::from_secs(5);
/// An acknowledgement this old says that the quorum is gone, not slow. It then elects by itself.
const SILENT_QUORUM_AGE: Duration = Duration::from_secs(4);
const RELEASE_DELAY: Duration = Duration::from_secs(1);
/// Twice the longest election timeout.
const RELEASE_DURATION: Duration = CONTACT_TIMEOUT.saturating_mul(2);
/// Well below the shortest election timeout.
const ELECTION_CHECK_INTERVAL: Duration = Duration::from_millis(100);
/// This many terms without a leader are ordinary split votes.
const UNDELAYED_TERM_COUNT: u32 = 2;
const MAX_ELECTION_DELAY: Duration = Duration::from_secs(128);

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
    let (mut metrics, mut slow_since) = (raft.metrics(), None);
    loop {
        timeout(CHECK_INTERVAL, metrics.changed()).await.ok();
        let (is_leader, is_slow) = {
            let metrics = metrics.borrow_watched();
            let is_slow = has_heard_from_quorum(&metrics, SILENT_QUORUM_AGE)
                && !has_heard_from_quorum(&metrics, MAX_ACKNOWLEDGEMENT_AGE);
            (metrics.state == ServerState::Leader, is_slow)
        };
        slow_since = (is_leader && is_slow).then(|| slow_since.unwrap_or_else(Instant::now));
        let impairment = if *node.disk.is_stalled.borrow() {
            Some(Impairment::StalledDisk)
        } else {
            let is_lasting = slow_since.is_some_and(|time| time.elapsed() >= SLOW_QUORUM_TIMEOUT);
            is_lasting.then_some(Impairment::SlowQuorum)
        };
        let previous = std::mem::replace(&mut *node.impairment.lock(), impairment);
        let Some(impairment) = impairment else { continue };
        if previous != Some(impairment) {
            tracing::warn!("this replica cannot write: {impairment}");
        }
        if is_leader {
            hand_over_if_dispensable(node, raft, impairment).await;
            sleep(CHECK_INTERVAL).await;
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
                let mut followers = list_peers(&metrics);
                followers.retain(|peer| peer.member.id != node.id && peer.is_voter);
                metrics.state == ServerState::Leader
                    && !has_heard_from_quorum(&metrics, CONTACT_TIMEOUT)
                    && followers.iter().any(|peer| peer.is_reachable)
            })
        };
        let start = Instant::now();
        while is_holding_follower() {
            if start.elapsed() >= RELEASE_DELAY {
                raft.runtime_config().heartbeat(false);
                sleep(RELEASE_DURATION).await;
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
    let mut others = list_peers(&metrics);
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

/// Starts no campaign while the last one awaits replies, and doubles the wait with each term that
/// ends without a leader. openraft's election timeout is fixed, but a vote needs a new connection
/// and an fsync. Never returns.
pub(crate) async fn back_off_elections(node: &Node, raft: &Raft) {
    let (mut leadership, metrics) = (node.leadership.subscribe(), raft.metrics());
    let mut term = leadership.borrow().term;
    let (mut failed_term_count, mut resume_time) = (0u32, Instant::now());
    loop {
        tokio::select! {
            biased;
            _ = leadership.changed() => {}
            () = sleep(ELECTION_CHECK_INTERVAL) => {}
        }
        let current_term = leadership.borrow_and_update().term;
        if std::mem::replace(&mut term, current_term) != current_term {
            let delay = match failed_term_count.checked_sub(UNDELAYED_TERM_COUNT) {
                Some(exponent) => Duration::from_secs(2u64.saturating_pow(exponent + 1)),
                None => Duration::ZERO,
            };
            failed_term_count += 1;
            resume_time = Instant::now() + delay.min(MAX_ELECTION_DELAY);
        }
        // An election has succeeded once an entry of its term is applied.
        let latest = metrics.borrow_watched().last_applied.map(|log_id| log_id.leader_id.term);
        if latest >= Some(term) {
            (failed_term_count, resume_time) = (0, Instant::now());
        }
        let is_campaigning = Arc::strong_count(&node.pending_votes) > 1;
        raft.runtime_config().elect(Instant::now() >= resume_time && !is_campaigning);
    }
}
