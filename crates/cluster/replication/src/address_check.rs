//! Hands over from a leader that accepts no connections, as behind a firewall without its rule.
//!
//! Raft uses only connections that the leader opens, so it keeps its quorum. Workers, clients and
//! recovering replicas all need its member address.

use std::io::ErrorKind::{BrokenPipe, ConnectionReset, UnexpectedEof};
use std::sync::Arc;
use std::sync::atomic::Ordering;
use std::time::Duration;

use futures::future::join_all;
use shunter_transport::ReplicaId;
use tokio::time::sleep;

use crate::barrier::is_majority;
use crate::health::list_peers;
use crate::membership::hand_over;
use crate::node::Node;
use crate::peer_client::PeerClient;
use crate::types::{Metrics, Raft};

const CHECK_INTERVAL: Duration = Duration::from_secs(3);
const MAX_FAILURE_COUNT: u32 = 2;

/// While this replica leads and no node connects to it, asks the voters to try. Never returns.
pub(crate) async fn watch_own_address(node: &Arc<Node>, raft: &Raft) {
    let (mut failure_count, has_connection) = (0, &node.has_accepted_connection);
    loop {
        sleep(CHECK_INTERVAL).await;
        let Some(metrics) = node.get_metrics() else { continue };
        let mut ids = Vec::new();
        if !has_connection.swap(false, Ordering::Relaxed) && node.leadership.borrow().is_leader {
            ids = list_blocked_voters(node, &metrics).await;
        }
        let voter_sets = metrics.membership_config.membership().get_joint_config();
        let is_blocked = voter_sets.iter().all(|voters| is_majority(&ids, voters));
        failure_count = if is_blocked && !ids.is_empty() { failure_count + 1 } else { 0 };
        if failure_count >= MAX_FAILURE_COUNT {
            tracing::warn!(?ids, "handing the leadership over: replicas cannot connect to it");
            hand_over(node, raft, &ids.into_iter().collect()).await;
        }
    }
}

/// Returns the voters that accept a new connection, but cannot open one to this replica.
async fn list_blocked_voters(node: &Arc<Node>, metrics: &Metrics) -> Vec<ReplicaId> {
    let mut voters = list_peers(node, metrics);
    voters.retain(|peer| peer.is_voter && peer.member.id != node.id);
    let checks = voters.into_iter().map(async |peer| {
        let mut client = PeerClient::new(node.clone(), peer.member.id, peer.member.address);
        client.is_leader_unreachable().await.then_some(peer.member.id)
    });
    join_all(checks).await.into_iter().flatten().collect()
}

/// Returns whether a connection to this follower's leader fails. A leader at its limit of open files
/// accepts it and closes it, which does not count: its successor would have the same workers.
pub(crate) async fn is_leader_unreachable(node: &Arc<Node>) -> bool {
    let Some(leader) = node.leadership.borrow().leader.clone() else { return false };
    let result = PeerClient::new(node.clone(), leader.id, leader.address).open_connection().await;
    result.is_err_and(|error| !matches!(error.kind(), BrokenPipe | ConnectionReset | UnexpectedEof))
}
