//! Copies the log that a plan of the recovery barrier demands, with its blobs.

use std::collections::BTreeSet;
use std::io;
use std::sync::Arc;
use std::sync::atomic::Ordering;
use std::time::Duration;

use shunter_transport::{ReplicaId, run_blocking};

use crate::barrier::{Obstacle, Plan, select_higher_vote};
use crate::blob_store::{BlobId, format_blob_id};
use crate::blob_transfer::receive_blob;
use crate::log_image::{LogImage, Record};
use crate::messages::{Reply, Request};
use crate::node::Node;
use crate::peer_client::{CONTROL_TIMEOUT, PeerClient, create_unexpected_reply_error};
use crate::peer_link::{PeerLink, TRANSFER_STEP_TIMEOUT};
use crate::released_blobs::write_tombstones;
use crate::state_machine::read_snapshot;
use crate::terms::is_overridden;
use crate::types::{LogId, Snapshot};

/// After a start of all replicas, the others need this one's answer to pass the recovery barrier.
const SPACE_TIMEOUT: Duration = Duration::from_secs(3);

#[derive(Debug, thiserror::Error)]
pub(crate) enum CopyError {
    /// The copy would replace committed entries that no override has discarded.
    #[error(transparent)]
    Conflict(Obstacle),
    #[error(transparent)]
    Transfer(#[from] io::Error),
}

/// Returns the state that `plan` demands, with all its blobs durable and pinned.
pub(crate) async fn copy_log(node: &Arc<Node>, plan: &Plan) -> Result<LogImage, CopyError> {
    let own = node.storage.log.with_image(LogImage::clone);
    let (mut image, mut connection, mut source_snapshot) = (own.clone(), None, None);
    if plan.source != node.id {
        // The source may have released a blob that the log of a forced boot lacks.
        image.pin_or_truncate(&node.storage.blobs);
        let connection = connection.insert(connect_to_peer(node, plan.source).await?);
        let is_override = plan.fenced_boot_ids.is_some();
        (image, source_snapshot) = fetch_entries(connection, image, is_override).await?;
    }
    let can_adopt = own.get_history().is_none_or(|own| plan.history.is_continuation_of(&own));
    if !can_adopt || image.history != plan.history || image.get_last_log_id() < plan.min_log_id {
        return Err(io::Error::other("a log has changed since the poll").into());
    }
    if image.history == own.history {
        if let Some(LogId { index, .. }) =
            own.get_committed_log_id().filter(|log_id| lacks_commit(&image, *log_id))
        {
            return Err(CopyError::Conflict(Obstacle::LogConflict {
                source_id: plan.source,
                index,
            }));
        }
        image.vote = select_higher_vote(image.vote, own.vote);
        image.known_member_ids.extend(&own.known_member_ids);
    }
    if let Some(snapshot) = source_snapshot {
        image.pin_stored_blobs(&node.storage.blobs);
        remove_released_blobs(node, &snapshot, own, &mut image).await?;
    }
    if let Some(boot_ids) = &plan.fenced_boot_ids {
        fetch_surviving_blobs(node, boot_ids, &mut image).await?;
    }
    if let Some(connection) = &mut connection {
        fetch_blobs(connection, node, &mut image, |_| true).await?;
    }
    image.vote = select_higher_vote(image.vote, plan.min_vote);
    Ok(image)
}

async fn connect_to_peer(node: &Arc<Node>, id: ReplicaId) -> io::Result<PeerLink> {
    let address = node.contacts.borrow()[&id].clone();
    PeerClient::new(node.clone(), id, address).open_connection().await
}

/// Removes the blobs that the committed entries through `snapshot` have released from both logs, and
/// then from the disk, which may have no other space for `copy`. `own` keeps the superseded blobs,
/// since the copy of their replacements may be interrupted.
async fn remove_released_blobs(
    node: &Node,
    snapshot: &Snapshot,
    mut own: LogImage,
    copy: &mut LogImage,
) -> io::Result<()> {
    let mut ids: BTreeSet<_> = snapshot.blobs.iter().map(|reference| reference.id).collect();
    copy.retain_blobs(snapshot.meta.last_log_id, |id| ids.contains(id));
    let (state, last_log_id) = (node.storage.state.clone(), snapshot.meta.last_log_id);
    // Rewriting a damaged log would hide the damage from the next boot.
    if own.get_history() == copy.get_history()
        && last_log_id > own.get_snapshot_log_id()
        && !node.is_damaged.load(Ordering::SeqCst)
    {
        let own_snapshot = read_snapshot(&own, &node.storage.blobs).await?;
        let own = run_blocking(move || {
            ids.extend(state.list_undeleted_blobs(own_snapshot.as_deref(), &own, &ids)?);
            own.retain_blobs(last_log_id, |id| ids.contains(id));
            io::Result::Ok(own)
        });
        node.storage.log.replace_image(own.await?);
    }
    let collection = node.storage.blobs.collect_garbage(|ids| write_tombstones(&*node.disk, ids));
    node.stop_signal.stop_on_error(collection.await)
}

/// Fetches each missing blob from any boot that the override has fenced. `image` loses its
/// references to the blobs that none of them holds, and keeps the entries.
async fn fetch_surviving_blobs(
    node: &Arc<Node>,
    boot_ids: &BTreeSet<u64>,
    image: &mut LogImage,
) -> io::Result<()> {
    let (blobs, peer_boot_ids) = (&node.storage.blobs, node.peer_boot_ids.lock().clone());
    for boot_id in boot_ids {
        let missing_ids = image.pin_stored_blobs(blobs);
        if missing_ids.is_empty() {
            break;
        }
        let (peer_id, _) = (peer_boot_ids.iter().find(|(_, other)| *other == boot_id))
            .ok_or_else(|| io::Error::other("a fenced replica has restarted"))?;
        let mut connection = connect_to_peer(node, *peer_id).await?;
        connection.send_message(&Request::FindBlobs(missing_ids), TRANSFER_STEP_TIMEOUT).await?;
        let Reply::FindBlobs(ids) = connection.receive_message(TRANSFER_STEP_TIMEOUT).await? else {
            return Err(create_unexpected_reply_error());
        };
        fetch_blobs(&mut connection, node, image, |id| ids.contains(id)).await?;
    }
    for id in image.pin_stored_blobs(blobs) {
        tracing::warn!(blob = format_blob_id(&id), "no replica has an intact copy of a blob");
    }
    image.retain_blobs(image.get_last_log_id(), |id| blobs.contains_blob(id));
    Ok(())
}

/// Returns whether `log` lacks the entry `committed` of its own history.
pub(crate) fn lacks_commit(log: &LogImage, committed: LogId) -> bool {
    !is_overridden(committed, log.get_last_log_id()) && !log.covers_log_id(committed)
}

/// Returns the peer's log, reusing the prefix that `own` has in common with it, and the
/// peer's own snapshot.
async fn fetch_entries(
    connection: &mut PeerLink,
    mut own: LogImage,
    is_override: bool,
) -> io::Result<(LogImage, Option<Snapshot>)> {
    let known_log_ids = [own.get_last_log_id(), own.committed].into_iter().flatten();
    let known_log_ids = known_log_ids.filter(|log_id| own.contains_log_id(*log_id)).collect();
    let request = Request::CopyLog { known_log_ids, is_override };
    connection.send_message(&request, CONTROL_TIMEOUT).await?;
    let Reply::CopyLog { mut image, common_log_id, entry_count } =
        connection.receive_message(TRANSFER_STEP_TIMEOUT).await?
    else {
        return Err(create_unexpected_reply_error());
    };
    let source_snapshot = image.snapshot.clone();
    if common_log_id.is_some() {
        own.apply_record(Record::TruncateAfter(common_log_id));
        (image.snapshot, image.entries) = (own.snapshot, own.entries);
    }
    for _ in 0..entry_count {
        image.append_entry(connection.receive_message(TRANSFER_STEP_TIMEOUT).await?);
    }
    Ok((*image, source_snapshot))
}

async fn fetch_blobs(
    connection: &mut PeerLink,
    node: &Node,
    image: &mut LogImage,
    is_available: impl Fn(&BlobId) -> bool,
) -> io::Result<()> {
    let blobs = &node.storage.blobs;
    for reference in image.list_blobs_mut().collect::<Vec<_>>() {
        if !blobs.pin_blob(reference) && is_available(&reference.id) {
            let request = Request::CopyBlob(reference.id);
            connection.send_message(&request, CONTROL_TIMEOUT).await?;
            *reference = receive_blob(connection, blobs, reference.id, SPACE_TIMEOUT).await?;
        }
    }
    Ok(())
}
