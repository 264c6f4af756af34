//! Sends a blob over a connection: its length, then raw chunks.
//!
//! Heartbeats use connections of their own, so a transfer does not delay them.

use std::io;
use std::sync::Arc;
use std::time::Duration;

use shunter_transport::Connection;
use tokio::time::timeout;

use crate::blob_store::{BlobId, BlobReference, BlobStore, format_blob_id};

const CHUNK_BYTES: usize = 1 << 20;
/// Applies to each step of a transfer, so the total time is not limited.
pub(crate) const TRANSFER_STEP_TIMEOUT: Duration = Duration::from_secs(15);

pub(crate) async fn send_blob(
    connection: &mut Connection,
    store: &BlobStore,
    id: BlobId,
) -> io::Result<()> {
    let data = store.read_blob(id).await?;
    connection.writer.enqueue(&(data.len() as u64))?;
    for chunk in data.chunks(CHUNK_BYTES) {
        connection.writer.enqueue_payload(chunk)?;
        timeout(TRANSFER_STEP_TIMEOUT, connection.writer.flush()).await??;
    }
    timeout(TRANSFER_STEP_TIMEOUT, connection.writer.flush()).await?
}

/// Receives the blob `id`, stores it durably and returns a pinned reference.
pub(crate) async fn receive_blob(
    connection: &mut Connection,
    store: &Arc<BlobStore>,
    id: BlobId,
) -> io::Result<BlobReference> {
    let length: u64 = timeout(TRANSFER_STEP_TIMEOUT, connection.reader.receive()).await??;
    let (mut writer, mut hasher) = (store.create_writer(), blake3::Hasher::new());
    let mut chunk = bytes::Bytes::new();
    while hasher.count() < length {
        if !chunk.is_empty() {
            writer.write_chunk(chunk).await?;
        }
        chunk = timeout(TRANSFER_STEP_TIMEOUT, connection.reader.receive_payload()).await??;
        hasher.update(&chunk);
    }
    if hasher.finalize() != id {
        let message = format!("received data does not match blob {}", format_blob_id(&id));
        return Err(io::Error::new(io::ErrorKind::InvalidData, message));
    }
    writer.finish_blob(chunk, id).await
}
