//! Copies the log that a plan of the recovery barrier demands, with its blobs.

use std::io;
use std::sync::Arc;

use crate::barrier::{FORCED_TERM_INCREMENT, Obstacle, Plan, select_higher_vote};
use crate::blob_transfer::receive_blob;
use crate::log_image::{LogImage, Record};
use crate::messages::{Reply, Request};
use crate::node::Node;
use crate::peer_client::{CONTROL_TIMEOUT, PeerClient, create_unexpected_reply_error};
use crate::peer_link::{PeerLink, TRANSFER_STEP_TIMEOUT};
use crate::types::LogId;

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
    let (mut image, mut connection) = (own.clone(), None);
    if plan.source != node.id {
        let address = node.contacts.borrow()[&plan.source].clone();
        let client = PeerClient::new(node.clone(), plan.source, address);
        image = fetch_entries(connection.insert(client.open_connection().await?), image).await?;
    }
    let can_adopt = own.get_history().is_none_or(|own| plan.history.is_continuation_of(&own));
    if !can_adopt || image.history != plan.history || image.get_last_log_id() < plan.min_log_id {
        return Err(io::Error::other("a log has changed since the poll").into());
    }
    if image.history == own.history {
        if let Some(LogId { index, .. }) = find_missing_commit(&own, &image) {
            return Err(CopyError::Conflict(Obstacle::LogConflict {
                source_id: plan.source,
                index,
            }));
        }
        image.vote = select_higher_vote(image.vote, own.vote);
        image.known_member_ids.extend(&own.known_member_ids);
    }
    if let Some(connection) = &mut connection {
        fetch_blobs(connection, node, &mut image).await?;
    }
    image.vote = select_higher_vote(image.vote, plan.min_vote);
    Ok(image)
}

/// Returns the last committed entry of `own` if `copy`, a log of the same history, lacks it.
fn find_missing_commit(own: &LogImage, copy: &LogImage) -> Option<LogId> {
    // An override under format 2 or 3 shows only in the terms.
    let count_overrides = |log_id: LogId| log_id.leader_id.term / FORCED_TERM_INCREMENT;
    let committed = own.get_committed_log_id()?;
    let is_overridden =
        copy.get_last_log_id().map(count_overrides) > Some(count_overrides(committed));
    (!is_overridden && !copy.covers_log_id(committed)).then_some(committed)
}

/// Returns the peer's log, reusing the prefix that `own` has in common with it.
async fn fetch_entries(connection: &mut PeerLink, mut own: LogImage) -> io::Result<LogImage> {
    let known_log_ids = [own.get_last_log_id(), own.committed].into_iter().flatten();
    let known_log_ids = known_log_ids.filter(|log_id| own.contains_log_id(*log_id)).collect();
    let request = Request::CopyLog { known_log_ids };
    connection.send_message(&request, CONTROL_TIMEOUT).await?;
    let Reply::CopyLog { mut image, common_log_id, entry_count } =
        connection.receive_message(TRANSFER_STEP_TIMEOUT).await?
    else {
        return Err(create_unexpected_reply_error());
    };
    if common_log_id.is_some() {
        own.apply_record(Record::TruncateAfter(common_log_id));
        (image.snapshot, image.entries) = (own.snapshot, own.entries);
    }
    for _ in 0..entry_count {
        image.append_entry(connection.receive_message(TRANSFER_STEP_TIMEOUT).await?);
    }
    Ok(*image)
}

async fn fetch_blobs(
    connection: &mut PeerLink,
    node: &Node,
    image: &mut LogImage,
) -> io::Result<()> {
    let blobs = &node.storage.blobs;
    for reference in image.list_blobs_mut().collect::<Vec<_>>() {
        if !blobs.pin_blob(reference) {
            let request = Request::CopyBlob(reference.id);
            connection.send_message(&request, CONTROL_TIMEOUT).await?;
            *reference = receive_blob(connection, blobs, reference.id).await?;
        }
    }
    Ok(())
}
