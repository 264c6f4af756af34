//! Hands the leadership over from a replica whose API token differs from that of a majority.
//!
//! Such a replica still votes and replicates, so a rolling restart can replace the token.

use std::collections::{BTreeMap, BTreeSet};
use std::sync::Arc;
use std::time::Duration;

use futures::future::join_all;
use shunter_transport::{Member, ReplicaId};
use tokio::time::sleep;

use crate::barrier::is_majority;
use crate::health::list_peers;
use crate::membership::hand_over;
use crate::messages::{Reply, Request};
use crate::node::Node;
use crate::peer_client::{CONTROL_TIMEOUT, PeerClient};
use crate::types::Raft;

const CHECK_INTERVAL: Duration = Duration::from_millis(500);
/// A replica that had the same token is asked again after this many checks.
const REFRESH_CHECK_COUNT: u64 = 20;

pub(crate) type TokenHash = [u8; 32];

/// Never returns. A follower asks its leader, whose token then still counts after that leader has failed.
pub(crate) async fn watch_api_tokens(node: &Arc<Node>, raft: &Raft) {
    let Some(own_hash) = &node.api_token_hash else { return std::future::pending().await };
    let mut boots = BTreeMap::<ReplicaId, (u64, TokenHash)>::new();
    for check_count in 0_u64.. {
        sleep(CHECK_INTERVAL).await;
        let own_hash = *own_hash.get_current();
        let Some(metrics) = node.get_metrics() else { continue };
        let (admissions, history_id) = (node.storage.log.get_admissions(), node.get_history_id());
        boots.retain(|id, (boot_id, _)| !admissions.is_replaced(history_id, *id, *boot_id));
        boots.insert(node.id, (node.seed, own_hash));
        let leader_id = node.leadership.borrow().leader.as_ref().map(|leader| leader.id);
        let mut peers = list_peers(node, &metrics);
        peers.retain(|peer| peer.is_reachable || Some(peer.member.id) == leader_id);
        let unknown_peers = peers.iter().filter(|peer| {
            check_count % REFRESH_CHECK_COUNT == 0
                || boots.get(&peer.member.id).is_none_or(|(_, hash)| *hash != own_hash)
        });
        let replies =
            join_all(unknown_peers.map(|peer| fetch_token_hash(node, &peer.member))).await;
        boots.extend(replies.into_iter().flatten());

        let hashes = boots.iter().map(|(id, (_, hash))| (*id, *hash)).collect();
        let voter_sets = metrics.membership_config.membership().get_joint_config();
        let majority_ids = list_majority_replicas(&hashes, voter_sets);
        let voter_ids = peers.iter().filter(|peer| peer.is_voter).map(|peer| peer.member.id);
        let successor_ids = BTreeSet::from_iter(voter_ids.filter(|id| majority_ids.contains(id)));
        if leader_id == Some(node.id)
            && node.leadership.borrow().is_leader
            && !majority_ids.contains(&node.id)
            && !successor_ids.is_empty()
        {
            tracing::warn!(
                "api.token differs from that of replicas {majority_ids:?}; handing the leadership over"
            );
            hand_over(node, raft, &successor_ids).await;
        }
    }
}

/// Returns the id of `member`, with its boot id and the hash of its token.
async fn fetch_token_hash(
    node: &Arc<Node>,
    member: &Member,
) -> Option<(ReplicaId, (u64, TokenHash))> {
    let mut client = PeerClient::new(node.clone(), member.id, member.address.clone());
    match client.call_peer(&Request::GetTokenHash, CONTROL_TIMEOUT).await.ok()? {
        Reply::TokenHash { boot_id, hash } => Some((member.id, (boot_id, hash?))),
        _ => None,
    }
}

/// Returns the replicas that share the token of a majority. At most one token has a majority, so no
/// successor hands the leadership back.
fn list_majority_replicas(
    hashes: &BTreeMap<ReplicaId, TokenHash>,
    voter_sets: &[BTreeSet<ReplicaId>],
) -> Vec<ReplicaId> {
    let list_replicas =
        |hash| Vec::from_iter(hashes.keys().copied().filter(|id| hashes[id] == hash));
    (hashes.values().copied().map(list_replicas))
        .find(|ids| voter_sets.iter().all(|voters| is_majority(ids, voters)))
        .unwrap_or_default()
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn only_a_token_of_a_majority_of_the_voters_counts() {
        let list_replicas = |tokens: &[u8]| {
            let hashes = (1..).zip(tokens.iter().map(|token| [*token; 32])).collect();
            list_majority_replicas(&hashes, &[(1..=5).collect()])
        };
        assert_eq!(list_replicas(&[7, 8, 8, 7, 8]), [2, 3, 5]);
        assert!(list_replicas(&[7, 8, 8]).is_empty());
        assert!(list_replicas(&[7, 7, 8, 8, 9, 8]).is_empty());
    }
}
