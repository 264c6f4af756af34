//! Finds the disks that have filled while their replicas ran.
//!
//! Such a replica stops at its next write. It uses its reserve only after a start (`full_disks.rs`).

use std::collections::BTreeMap;
use std::sync::Arc;
use std::time::Duration;

use futures::future::join_all;
use shunter_transport::ReplicaId;
use tokio::time::sleep;

use crate::disk::Disk;
use crate::health::{PeerHealth, list_peers};
use crate::messages::Request;
use crate::node::Node;
use crate::peer_client::PeerClient;

const POLL_INTERVAL: Duration = Duration::from_secs(2);

impl Node {
    pub fn record_filled_disk(&self, id: ReplicaId, is_full: bool) {
        match is_full {
            true => self.filled_disk_ids.lock().insert(id),
            false => self.filled_disk_ids.lock().remove(&id),
        };
    }
}

/// Never returns.
pub(crate) async fn watch_peer_disks(node: &Arc<Node>) {
    let mut clients = BTreeMap::<_, PeerClient>::new();
    loop {
        sleep(POLL_INTERVAL).await;
        let is_leader = node.leadership.borrow().is_leader;
        let has_free_bytes = is_leader && node.disk.get_free_bytes().await.is_some();
        let metrics = node.get_metrics().filter(|_| has_free_bytes);
        let peers = metrics.map_or(Vec::new(), |metrics| list_peers(node, &metrics));
        let peers = peers.into_iter().filter(|peer| peer.is_reachable && peer.member.id != node.id);
        let reuse_client = |peer: PeerHealth| {
            let key = (peer.member.id, peer.member.address);
            let client = clients.remove(&key);
            (key.clone(), client.unwrap_or_else(|| PeerClient::new(node.clone(), key.0, key.1)))
        };
        clients = peers.map(reuse_client).collect();
        let mut polls = Vec::new();
        for ((id, _), client) in &mut clients {
            polls.push(async { Some((*id, client.request_report(&Request::Poll).await.ok()?)) });
        }
        let reports = BTreeMap::from_iter(join_all(polls).await.into_iter().flatten());
        node.filled_disk_ids.lock().retain(|id| *id == node.id || reports.contains_key(id));
        reports
            .iter()
            .for_each(|(id, report)| node.record_filled_disk(*id, report.has_disk_filled));
    }
}
