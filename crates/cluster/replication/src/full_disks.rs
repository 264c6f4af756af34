//! Lets a cluster whose disks have filled start again, so that a command can release blobs.
//!
//! A replica that starts on a full disk opens its reserve once a polling barrier needs it. While no
//! majority has space, the cluster accepts no workers, whose results would use up that space.

use std::io;
use std::sync::Arc;
use std::time::Duration;

use openraft::Instant as _;
use shunter_transport::{ReplicaId, run_blocking};
use tokio::time::{Instant, sleep};

use crate::barrier::is_majority;
use crate::disk::Disk;
use crate::health::compute_contact_timeout;
use crate::messages::Request;
use crate::node::Node;
use crate::peer_client::PeerClient;
use crate::types::{Metrics, Raft};

const CHECK_INTERVAL: Duration = Duration::from_millis(500);
/// A worker repeats a refused upload several times a second, and each reclamation serializes the state.
const MIN_RECLAIM_INTERVAL: Duration = Duration::from_secs(5);
/// The space that a snapshot needs beside its two copies of the state, for the rewritten log.
const SNAPSHOT_MARGIN_BYTES: u64 = 64 << 10;

impl Node {
    pub fn is_disk_full(&self) -> bool {
        self.full_disk_ids.lock().contains_key(&self.id)
    }

    pub fn record_disk_state(&self, id: ReplicaId, is_full: bool) {
        match is_full {
            true => _ = self.full_disk_ids.lock().entry(id).or_insert_with(Instant::now),
            false => _ = self.full_disk_ids.lock().remove(&id),
        };
    }

    /// Returns whether every quorum has a replica with a full disk. A leader that reaches a quorum
    /// counts only the replicas that it reaches: one that lacks the space for a blob of the log
    /// never passes the barrier, although its disk is not full.
    pub fn is_out_of_space(&self) -> bool {
        let full_ids = self.full_disk_ids.lock().clone();
        let Some(reported_at) = full_ids.values().max() else { return false };
        let Some(metrics) = self.get_metrics() else { return false };
        let membership = metrics.membership_config.membership();
        let is_quorum =
            |ids: &[_]| membership.get_joint_config().iter().all(|voters| is_majority(ids, voters));
        // Submits can use up a reserve within the contact timeout of a replica that stopped earlier.
        let max_age = reported_at.elapsed().min(compute_contact_timeout(self));
        let mut ids = list_acknowledging_ids(&metrics, max_age);
        if !is_quorum(&ids) {
            ids = membership.voter_ids().collect();
        }
        ids.retain(|id| !full_ids.contains_key(id));
        !is_quorum(&ids)
    }

    pub async fn open_reserve_if_full(&self) {
        if self.is_disk_full() {
            self.disk.update_reserve(true).await;
        }
    }
}

/// Returns this replica, and the peers that have acknowledged it as their leader within `max_age`.
fn list_acknowledging_ids(metrics: &Metrics, max_age: Duration) -> Vec<ReplicaId> {
    let peers = metrics.heartbeat.iter().flatten().filter(|(id, time)| {
        **id != metrics.id && time.is_some_and(|time| time.elapsed() < max_age)
    });
    peers.map(|(id, _)| *id).chain([metrics.id]).collect()
}

/// Keeps the reserve at its size, and notices when a full disk has space again. Never returns.
pub(crate) async fn watch_disk_space(node: &Arc<Node>, raft: &Raft) {
    let mut is_compacted = false;
    loop {
        let is_full = node.disk.is_full().await;
        node.record_filled_disk(node.id, is_full);
        if node.is_disk_full() && !is_full {
            tracing::info!("the disk has space again");
            node.record_disk_state(node.id, false);
        }
        if !node.is_disk_full()
            && let Ok(_guard) = node.reserve_lock.try_lock()
        {
            node.disk.update_reserve(false).await;
        }
        if node.is_out_of_space() {
            node.open_reserve_if_full().await;
            // The log itself may have filled the disk.
            if !is_compacted && node.leadership.borrow().leader.is_some() {
                // A snapshot that enlarges the directory must leave the space for the one after a `delete`.
                let log_bytes = node.storage.log.get_bytes_since_snapshot();
                let select_bytes = |bytes| if bytes <= log_bytes { bytes } else { 2 * bytes };
                is_compacted = !has_space_for_snapshot(node, select_bytes).await
                    || raft.trigger().snapshot().await.is_ok();
            }
        } else {
            is_compacted = false;
            // Only the leader sees which replicas answer, so it may be out of space because of this disk.
            if node.is_disk_full() {
                node.checked_blobs.shortage_signal.notify_one();
            }
        }
        // An outdated report would count as soon as another replica fails.
        poll_full_peers(node).await;
        sleep(CHECK_INTERVAL).await;
    }
}

/// Returns whether a full disk has `select_bytes` of the state's size, if necessary in place of the last
/// snapshot's second copy. A snapshot that does not fit would stop this replica.
pub(crate) async fn has_space_for_snapshot(node: &Node, select_bytes: impl Fn(u64) -> u64) -> bool {
    if !node.is_disk_full() {
        return true;
    }
    let (state, disk) = (node.storage.state.clone(), &node.disk);
    let Ok((data, _)) = run_blocking(move || state.capture_state()()).await else { return false };
    let available_bytes =
        disk.get_free_bytes().await.unwrap_or(0) + disk.get_reserved_bytes().await;
    let missing_bytes =
        (select_bytes(data.len() as u64) + SNAPSHOT_MARGIN_BYTES).saturating_sub(available_bytes);
    missing_bytes == 0 || node.storage.blobs.try_free_snapshot_copy(missing_bytes).await
}

/// Frees space whenever this replica lacks it for a blob, or its disk is full: it keeps only its state
/// and the blobs of that. Returns only with an error.
pub(crate) async fn reclaim_space_after_shortages(node: &Node, raft: &Raft) -> io::Result<()> {
    loop {
        node.checked_blobs.shortage_signal.notified().await;
        node.storage.blobs.end_optional_retentions();
        let snapshot_index = compact_log(node, raft).await?;
        // The followers fetch the entries meanwhile, which costs them less space than a snapshot.
        sleep(MIN_RECLAIM_INTERVAL).await;
        if let Some(index) = snapshot_index {
            raft.trigger().purge_log(index).await.map_err(io::Error::other)?;
        }
    }
}

/// Takes a snapshot if that frees space, and fits with the reserve. Returns the last index that it covers.
async fn compact_log(node: &Node, raft: &Raft) -> io::Result<Option<u64>> {
    let (storage, disk) = (&node.storage, &node.disk);
    let (log_bytes, index) =
        (storage.log.get_bytes_since_snapshot(), *storage.applied_index.borrow());
    let state = storage.state.clone();
    let (data, blob_ids) = run_blocking(move || state.capture_state()()).await?;
    let required_bytes = 2 * data.len() as u64 + SNAPSHOT_MARGIN_BYTES;
    let has_obsolete_blobs =
        storage.blobs.has_other_committed_blobs(&blob_ids.into_iter().collect());
    let free_bytes = disk.get_free_bytes().await.unwrap_or(0);
    // A snapshot that does not fit would stop this replica.
    if (required_bytes > log_bytes && !has_obsolete_blobs)
        || required_bytes > free_bytes + disk.get_reserved_bytes().await
    {
        return Ok(None);
    }
    let _guard = node.reserve_lock.lock().await;
    if required_bytes > free_bytes {
        disk.update_reserve(true).await;
    }
    // A snapshot in progress ignores the trigger, and can end before `index`.
    while storage.log.with_image(|image| image.get_snapshot_log_id()).map_or(0, |id| id.index)
        < index
    {
        raft.trigger().snapshot().await.map_err(io::Error::other)?;
        sleep(CHECK_INTERVAL).await;
    }
    storage.log.flush_log().await?;
    Ok(Some(index))
}

async fn poll_full_peers(node: &Arc<Node>) {
    let (contacts, full_ids) = (node.contacts.borrow().clone(), node.full_disk_ids.lock().clone());
    let is_full_voter = |id: &ReplicaId| full_ids.contains_key(id) && node.has_voter(*id);
    for (id, address) in contacts.into_iter().filter(|(id, _)| is_full_voter(id)) {
        let mut client = PeerClient::new(node.clone(), id, address);
        if let Ok(report) = client.request_report(&Request::Poll).await {
            node.record_disk_state(id, report.is_disk_full);
        }
    }
}
