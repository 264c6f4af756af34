//! Sends a blob over a connection: its length, then chunks.
//!
//! Heartbeats use connections of their own, so a transfer does not delay them.

use std::io;
use std::sync::Arc;
use std::time::Duration;

use crate::blob_store::{BlobId, BlobReference, BlobStore, format_blob_id};
use crate::peer_link::{PeerLink, TRANSFER_STEP_TIMEOUT};

const CHUNK_BYTES: usize = 1 << 20;

pub(crate) async fn send_blob(
    connection: &mut PeerLink,
    store: &BlobStore,
    id: BlobId,
) -> io::Result<()> {
    let mut data = store.read_blob(id).await?;
    connection.enqueue_message(&(data.len() as u64))?;
    // An empty blob has one empty chunk.
    loop {
        let chunk = data.split_to(data.len().min(CHUNK_BYTES));
        connection.send_message(&chunk, TRANSFER_STEP_TIMEOUT).await?;
        if data.is_empty() {
            return Ok(());
        }
    }
}

/// Receives the blob `id`, stores it durably and returns a pinned reference.
pub(crate) async fn receive_blob(
    connection: &mut PeerLink,
    store: &Arc<BlobStore>,
    id: BlobId,
    space_timeout: Duration,
) -> io::Result<BlobReference> {
    let length: u64 = connection.receive_message(TRANSFER_STEP_TIMEOUT).await?;
    let (mut writer, mut hasher) = (store.create_writer(id), blake3::Hasher::new());
    connection.report_during(writer.wait_for_space(length, space_timeout)).await?;
    let chunk = loop {
        let chunk: bytes::Bytes = connection.receive_message(TRANSFER_STEP_TIMEOUT).await?;
        if hasher.update(&chunk).count() >= length {
            break chunk;
        }
        connection.report_during(writer.write_chunk(chunk)).await?;
    };
    if hasher.finalize() != id {
        let message = format!("received data does not match blob {}", format_blob_id(&id));
        return Err(io::Error::new(io::ErrorKind::InvalidData, message));
    }
    connection.report_during(writer.finish_blob(chunk, id)).await
}
