//! Refuses a large blob that fits on no majority of the disks, before an entry refers to it.
//!
//! The followers would stop at that entry, and could not pass the recovery barrier without copying
//! it. The check only prevents a proposal, so safety does not depend on its result.

use std::collections::{BTreeMap, BTreeSet};
use std::sync::Arc;
use std::time::Duration;

use bytes::Bytes;
use futures::StreamExt;
use futures::stream::FuturesUnordered;
use parking_lot::Mutex;
use shunter_transport::Member;
use tokio::time::Instant;

use crate::barrier::is_majority;
use crate::blob_store::{BlobId, BlobReference, BlobStore, compute_hash};
use crate::disk::Disk;
use crate::error::ReplicaError;
use crate::messages::{Reply, Request};
use crate::node::Node;
use crate::peer_client::PeerClient;
use crate::replica::{confirm_leadership, convert_disk_error};
use crate::request_scope::add_space_guard;

/// A smaller blob fits into the reserve that a full disk releases.
const MIN_CHECKED_BYTES: u64 = 256 << 10;
/// A worker repeats a refused upload, which then causes no further write.
const REFUSED_BLOB_RETENTION: Duration = Duration::from_secs(10);
/// Outside a request scope, the writer of a blob proposes it at once or never.
const UNSCOPED_GUARD_DURATION: Duration = Duration::from_secs(1);
/// Over slow links the checks can outlast an attempt of a request, so the next attempt reuses their result.
const CONFIRMATION_LIFETIME: Duration = Duration::from_secs(15);
/// A result is reused only if the peers had this much more space, for the log and for small blobs.
const REUSE_MARGIN_BYTES: u64 = 64 << 20;
/// No blob has this hash. A query lists it with the size [`REUSE_MARGIN_BYTES`].
const MARGIN_BLOB_ID: BlobId = [0; 32];

/// The blobs that this boot has checked. A peer needs space for all of them that it lacks.
#[derive(Default)]
pub(crate) struct CheckedBlobs {
    blobs: Mutex<BTreeMap<BlobId, CheckedBlob>>,
    /// Held from the query of the local free space until the blob is written and has its guard.
    write_lock: tokio::sync::Mutex<()>,
    last_confirmation: Mutex<Option<SpaceConfirmation>>,
    /// Notified when this replica lacks the space for a blob or for its reserve.
    pub shortage_signal: tokio::sync::Notify,
}

/// A majority had the space for all of `blob_ids`, and [`REUSE_MARGIN_BYTES`] more.
struct SpaceConfirmation {
    confirmed_at: Instant,
    blob_ids: BTreeSet<BlobId>,
    /// [`BlobStore::get_written_bytes`] before the query.
    written_bytes: u64,
}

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
        self.blobs.lock().entry(id).or_insert(blob).guard.clone()
    }

    fn has_recent_confirmation(&self, ids: &BTreeSet<BlobId>, written_bytes: u64) -> bool {
        self.last_confirmation.lock().as_ref().is_some_and(|confirmation| {
            confirmation.confirmed_at.elapsed() < CONFIRMATION_LIFETIME
                && ids.is_subset(&confirmation.blob_ids)
                // The other half is for the log and its part of the reserve.
                && written_bytes < confirmation.written_bytes + REUSE_MARGIN_BYTES / 2
        })
    }

    /// Returns the sizes of the blobs that the log refers to, or that still await their proposal.
    fn list_required_blobs(&self, store: &BlobStore) -> Vec<(BlobId, u64)> {
        let mut blobs = self.blobs.lock();
        blobs.retain(|id, blob| Arc::strong_count(&blob.guard.0) > 1 || store.is_pinned(id));
        blobs.iter().map(|(id, blob)| (*id, blob.byte_count)).collect()
    }
}

/// Stores `data` on this replica. Fails if it fits on no majority of the voters.
pub(crate) async fn write_checked_blob(
    node: &Arc<Node>,
    data: Bytes,
) -> Result<(BlobReference, Option<SpaceGuard>), ReplicaError> {
    let (store, byte_count) = (&node.storage.blobs, data.len() as u64);
    let convert_error = |error| convert_disk_error(node, error);
    // A standalone replica has no operator to wait for, so its full disk must end the solve.
    if byte_count < MIN_CHECKED_BYTES
        || node.is_standalone
        || node.disk.get_free_bytes().await.is_none()
    {
        return Ok((store.write_blob(data).await.map_err(convert_error)?, None));
    }
    let exclusive = node.checked_blobs.write_lock.lock().await;
    if node.disk.get_free_bytes().await.is_some_and(|free_bytes| free_bytes < byte_count) {
        // The write would stop this replica, which is useful only if the others can continue.
        let id = compute_hash(data.clone()).await;
        let missing_bytes = compute_missing_bytes(node, &[(id, byte_count)]).await;
        if missing_bytes > 0 {
            drop(exclusive);
            let guard = node.checked_blobs.create_guard(id, byte_count);
            check_majority_space(node, id, byte_count, missing_bytes).await?;
            return Ok((store.write_blob(data).await.map_err(convert_error)?, Some(guard)));
        }
    }
    let reference = store.write_blob(data).await.map_err(convert_error)?;
    let guard = node.checked_blobs.create_guard(reference.id, byte_count);
    drop(exclusive);
    check_majority_space(node, reference.id, byte_count, 0).await?;
    Ok((reference, Some(guard)))
}

/// Fails if a voter lacks the space for the guarded blob `id`, and no majority confirms that space.
async fn check_majority_space(
    node: &Arc<Node>,
    id: BlobId,
    byte_count: u64,
    own_missing_bytes: u64,
) -> Result<(), ReplicaError> {
    let Some(metrics) = node.get_metrics() else { return Ok(()) };
    let membership = metrics.membership_config.membership();
    let mut required_blobs = node.checked_blobs.list_required_blobs(&node.storage.blobs);
    let required_ids = required_blobs.iter().map(|(id, _)| *id).collect();
    let written_bytes = node.storage.blobs.get_written_bytes();
    if own_missing_bytes == 0
        && node.checked_blobs.has_recent_confirmation(&required_ids, written_bytes)
    {
        return Ok(());
    }
    required_blobs.push((MARGIN_BLOB_ID, REUSE_MARGIN_BYTES));
    let request = Request::CheckSpace(required_blobs);
    let query_peers = |confirmed_ids: &[_]| -> FuturesUnordered<_> {
        let peer_ids =
            membership.voter_ids().filter(|id| *id != node.id && !confirmed_ids.contains(id));
        (peer_ids.filter_map(|id| membership.get_node(&id)))
            .map(|member| async { (member.id, fetch_missing_bytes(node, member, &request).await) })
            .collect()
    };
    let (mut confirmed_ids, mut shortages) = match own_missing_bytes {
        0 => (vec![node.id], BTreeMap::new()),
        bytes => (Vec::new(), BTreeMap::from([(node.id, bytes)])),
    };
    let (mut replies, mut is_repeated) = (query_peers(&confirmed_ids), false);
    let mut has_margin = true;
    while !membership.get_joint_config().iter().all(|voters| is_majority(&confirmed_ids, voters)) {
        match replies.next().await {
            Some((peer_id, Some(bytes))) if bytes <= REUSE_MARGIN_BYTES => {
                confirmed_ids.push(peer_id);
                has_margin &= bytes == 0;
            }
            Some((peer_id, Some(bytes))) => {
                _ = shortages.insert(peer_id, bytes - REUSE_MARGIN_BYTES)
            }
            Some((_, None)) => {}
            // A voter that serves Raft but not this query must not prevent every proposal.
            None if shortages.is_empty() && is_repeated => return Ok(()),
            None if shortages.is_empty() => {
                Box::pin(confirm_leadership(node)).await?;
                (replies, is_repeated) = (query_peers(&confirmed_ids), true);
            }
            None => {
                node.storage.blobs.retain_blob(&id, REFUSED_BLOB_RETENTION, true);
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
    *node.checked_blobs.last_confirmation.lock() = has_margin.then(|| SpaceConfirmation {
        confirmed_at: Instant::now(),
        blob_ids: required_ids,
        written_bytes,
    });
    Ok(())
}

async fn fetch_missing_bytes(node: &Arc<Node>, member: &Member, request: &Request) -> Option<u64> {
    let mut client = PeerClient::new(node.clone(), member.id, member.address.clone());
    match client.call_with_poll_timeout(request).await.ok()? {
        Reply::CheckSpace { missing_bytes } => Some(missing_bytes),
        _ => None,
    }
}

/// Returns how much more free space this replica needs to hold `blobs`, given with their sizes.
/// Notifies `shortage_signal` if that exceeds the margin of the query.
pub(crate) async fn compute_missing_bytes(node: &Node, blobs: &[(BlobId, u64)]) -> u64 {
    let store = &node.storage.blobs;
    // The leader has written its copy before it asks.
    let copy_count = node.disk_replica_count.saturating_sub(1).max(1);
    let count_bytes = |(id, byte_count): &(BlobId, u64)| match *id {
        MARGIN_BLOB_ID => *byte_count,
        _ => copy_count.saturating_mul(store.count_unwritten_bytes(id, *byte_count)),
    };
    let required_bytes = blobs.iter().map(count_bytes).fold(0, u64::saturating_add);
    let missing_bytes =
        required_bytes.saturating_sub(node.disk.get_free_bytes().await.unwrap_or(u64::MAX));
    let margin = blobs.iter().find(|(id, _)| *id == MARGIN_BLOB_ID);
    if missing_bytes > margin.map_or(0, |(_, byte_count)| *byte_count) {
        node.checked_blobs.shortage_signal.notify_one();
    }
    missing_bytes
}
