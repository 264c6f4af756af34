//! Refuses a large blob that fits on no majority of the disks, before an entry refers to it.
//!
//! The followers would stop at that entry, and could not pass the recovery barrier without copying
//! it. The check only prevents a proposal, so safety does not depend on its result.

use std::collections::BTreeMap;
use std::sync::Arc;
use std::time::Duration;

use futures::StreamExt;
use futures::stream::FuturesUnordered;
use parking_lot::Mutex;
use shunter_transport::Member;

use crate::barrier::is_majority;
use crate::blob_store::{BlobId, BlobStore};
use crate::disk::Disk;
use crate::error::ReplicaError;
use crate::messages::{Reply, Request};
use crate::node::Node;
use crate::peer_client::PeerClient;
use crate::replica::confirm_leadership;
use crate::request_scope::add_space_guard;

/// A smaller blob fits into the reserve that a full disk releases.
const MIN_CHECKED_BYTES: u64 = 256 << 10;
/// A worker repeats a refused upload, which then causes no further write.
const REFUSED_BLOB_RETENTION: Duration = Duration::from_secs(10);
/// Outside a request scope, the writer of a blob proposes it at once or never.
const UNSCOPED_GUARD_DURATION: Duration = Duration::from_secs(1);

/// The blobs that this boot has checked. A peer needs space for all of them that it lacks.
#[derive(Default)]
pub(crate) struct CheckedBlobs(Mutex<BTreeMap<BlobId, CheckedBlob>>);

struct CheckedBlob {
    byte_count: u64,
    guard: SpaceGuard,
}

/// While a clone of this exists, the checks of other blobs count its blob as about to be proposed.
#[derive(Clone, Default)]
pub(crate) struct SpaceGuard(Arc<()>);

impl SpaceGuard {
    /// Keeps this guard until the current request ends, or else for [`UNSCOPED_GUARD_DURATION`].
    pub fn retain_until_proposal(self, node: &Arc<Node>) {
        if !add_space_guard(self.clone()) {
            node.spawn_task(async move {
                tokio::time::sleep(UNSCOPED_GUARD_DURATION).await;
                drop(self);
            });
        }
    }
}

impl CheckedBlobs {
    fn create_guard(&self, id: BlobId, byte_count: u64) -> SpaceGuard {
        let blob = CheckedBlob { byte_count, guard: SpaceGuard::default() };
        self.0.lock().entry(id).or_insert(blob).guard.clone()
    }

    /// Returns the sizes of the blobs that the log refers to, or that still await their proposal.
    fn list_required_blobs(&self, store: &BlobStore) -> Vec<(BlobId, u64)> {
        let mut blobs = self.0.lock();
        blobs.retain(|id, blob| Arc::strong_count(&blob.guard.0) > 1 || store.is_pinned(id));
        blobs.iter().map(|(id, blob)| (*id, blob.byte_count)).collect()
    }
}

/// Fails if a voter lacks the space for the stored blob `id`, and no majority confirms that space.
pub(crate) async fn check_majority_space(
    node: &Arc<Node>,
    id: BlobId,
    byte_count: u64,
) -> Result<Option<SpaceGuard>, ReplicaError> {
    if byte_count < MIN_CHECKED_BYTES || node.disk.get_free_bytes().await.is_none() {
        return Ok(None);
    }
    let Some(metrics) = node.get_metrics() else { return Ok(None) };
    let membership = metrics.membership_config.membership();
    let guard = node.checked_blobs.create_guard(id, byte_count);
    let request = Request::CheckSpace(node.checked_blobs.list_required_blobs(&node.storage.blobs));
    let query_peers = |confirmed_ids: &[_]| -> FuturesUnordered<_> {
        let peer_ids = membership.voter_ids().filter(|id| !confirmed_ids.contains(id));
        (peer_ids.filter_map(|id| membership.get_node(&id)))
            .map(|member| async { (member.id, fetch_missing_bytes(node, member, &request).await) })
            .collect()
    };
    let (mut confirmed_ids, mut shortages) = (vec![node.id], BTreeMap::new());
    let (mut replies, mut is_repeated) = (query_peers(&confirmed_ids), false);
    while !membership.get_joint_config().iter().all(|voters| is_majority(&confirmed_ids, voters)) {
        match replies.next().await {
            Some((peer_id, Some(0))) => confirmed_ids.push(peer_id),
            Some((peer_id, Some(bytes))) => _ = shortages.insert(peer_id, bytes),
            Some((_, None)) => {}
            // A voter that serves Raft but not this query must not prevent every proposal.
            None if shortages.is_empty() && is_repeated => break,
            None if shortages.is_empty() => {
                Box::pin(confirm_leadership(node)).await?;
                (replies, is_repeated) = (query_peers(&confirmed_ids), true);
            }
            None => {
                node.storage.blobs.retain_blob(&id, REFUSED_BLOB_RETENTION);
                let causes =
                    shortages.iter().map(|(id, bytes)| format!("replica {id} lacks {bytes} bytes"));
                let message = format!(
                    "the disks of the coordinators are too full for a file of {byte_count} bytes \
                     ({}); free space on them, or remove jobs with `shunter delete`",
                    Vec::from_iter(causes).join(", ")
                );
                tracing::warn!("{message}");
                return Err(ReplicaError::Rejected(message));
            }
        }
    }
    Ok(Some(guard))
}

async fn fetch_missing_bytes(node: &Arc<Node>, member: &Member, request: &Request) -> Option<u64> {
    let mut client = PeerClient::new(node.clone(), member.id, member.address.clone());
    match client.call_with_poll_timeout(request).await.ok()? {
        Reply::CheckSpace { missing_bytes } => Some(missing_bytes),
        _ => None,
    }
}

/// Returns how much more free space this replica needs to hold `blobs`, given with their sizes.
pub(crate) async fn compute_missing_bytes(node: &Node, blobs: &[(BlobId, u64)]) -> u64 {
    let store = &node.storage.blobs;
    let required_bytes: u64 =
        blobs.iter().map(|(id, byte_count)| store.count_unwritten_bytes(id, *byte_count)).sum();
    required_bytes.saturating_sub(node.disk.get_free_bytes().await.unwrap_or(u64::MAX))
}
