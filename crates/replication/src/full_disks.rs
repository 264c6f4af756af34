//! Lets a cluster whose disks have filled start again, so that a command can release blobs.
//!
//! A replica that starts on a full disk gives up its reserve once a polling barrier needs it. While no
//! majority has space, the cluster accepts no workers, whose results would use up that space.

use std::sync::Arc;
use std::time::Duration;

use shunter_transport::ReplicaId;
use tokio::time::sleep;

use crate::barrier::is_majority;
use crate::disk::Disk;
use crate::messages::Request;
use crate::node::Node;
use crate::peer_client::PeerClient;
use crate::types::Raft;

const CHECK_INTERVAL: Duration = Duration::from_millis(500);

impl Node {
    pub fn is_disk_full(&self) -> bool {
        self.full_disk_ids.lock().contains(&self.id)
    }

    pub fn record_disk_state(&self, id: ReplicaId, is_full: bool) {
        match is_full {
            true => self.full_disk_ids.lock().insert(id),
            false => self.full_disk_ids.lock().remove(&id),
        };
    }

    /// Returns whether every quorum has a replica with a full disk.
    pub fn is_out_of_space(&self) -> bool {
        let full_ids = self.full_disk_ids.lock().clone();
        !full_ids.is_empty()
            && self.get_metrics().is_some_and(|metrics| {
                let voter_sets = metrics.membership_config.membership().get_joint_config();
                !voter_sets
                    .iter()
                    .all(|voters| is_majority(&Vec::from_iter(voters - &full_ids), voters))
            })
    }

    pub async fn release_reserve_if_full(&self) {
        if self.is_disk_full() {
            self.disk.update_reserve(true).await;
        }
    }
}

/// Keeps the reserve at its size, and notices when a full disk has space again. Never returns.
pub(crate) async fn watch_disk_space(node: &Arc<Node>, raft: &Raft) {
    let mut is_compacted = false;
    loop {
        if node.is_disk_full() && !node.disk.is_full().await {
            tracing::info!("the disk has space again");
            node.record_disk_state(node.id, false);
        }
        if !node.is_disk_full() {
            node.disk.update_reserve(false).await;
        }
        if node.is_out_of_space() {
            node.release_reserve_if_full().await;
            // The log itself may have filled the disk.
            if !is_compacted && node.leadership.borrow().leader.is_some() {
                is_compacted = raft.trigger().snapshot().await.is_ok();
            }
            poll_full_peers(node).await;
        }
        sleep(CHECK_INTERVAL).await;
    }
}

async fn poll_full_peers(node: &Arc<Node>) {
    let (contacts, full_ids) = (node.contacts.borrow().clone(), node.full_disk_ids.lock().clone());
    for (id, address) in contacts.into_iter().filter(|(id, _)| full_ids.contains(id)) {
        let mut client = PeerClient::new(node.clone(), id, address);
        if let Ok(report) = client.request_report(&Request::Poll).await {
            node.record_disk_state(id, report.is_disk_full);
        }
    }
}
