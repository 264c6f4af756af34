//! The blobs that this replica sends to workers, in the form in which they travel.

use std::{
    io,
    sync::{
        Arc, Weak,
        atomic::{AtomicU64, Ordering::Relaxed},
    },
    time::Duration,
};

use parking_lot::Mutex;
use shunter_ledger::BlobHash;
use shunter_protocol::{PackedBlob, receive_blob, send_blob};
use shunter_transport::{Connection, FrameWriter};
use tokio::time::timeout;

use crate::{Coordinator, blob_cells::BlobCells};

/// The model, the presolved model, a starting solution, and the latest root states.
const RETAINED_BLOB_COUNT: usize = 6;
/// For fewer workers, compression takes about as long as the transfers that it shortens.
const MIN_WORKER_COUNT_TO_COMPRESS: usize = 4;
/// Replicas keep a blob that no entry names for longer than this. Its sender then repeats the upload.
const MAX_HOLD_DURATION: Duration = Duration::from_secs(120);

#[derive(Default)]
pub(crate) struct ServedBlobs {
    blobs: BlobCells<PackedBlob, RETAINED_BLOB_COUNT>,
    /// See [`Coordinator::hold_blob`].
    held_blobs: Mutex<Vec<Weak<PackedBlob>>>,
    sent_byte_count: AtomicU64,
}

impl ServedBlobs {
    /// Saves compressing `blob` again.
    pub fn insert_blob(&self, blob: PackedBlob) {
        // An occupied cell holds the same blob.
        _ = self.blobs.get_cell(blob.hash).set(blob);
    }

    pub fn clear_blobs(&self) {
        self.blobs.clear_cells();
    }

    pub fn contains_blob(&self, hash: BlobHash) -> bool {
        self.blobs.contains_value(hash)
    }
}

impl Coordinator {
    /// Returns the bytes of all blobs that this replica has sent to workers since its start.
    pub fn get_sent_blob_bytes(&self) -> u64 {
        self.shared.served_blobs.sent_byte_count.load(Relaxed)
    }

    /// Receives a blob, and serves it from memory while `connection` is open.
    pub(crate) async fn hold_blob(
        &self,
        mut connection: Connection,
        is_durable: bool,
    ) -> io::Result<()> {
        let (packed, blob) = receive_blob(&mut connection.reader).await?;
        if let Some(blob) = is_durable.then_some(blob) {
            self.put_blob(blob).await.map_err(io::Error::other)?;
        }
        let (packed, held_blobs) = (Arc::new(packed), &self.shared.served_blobs.held_blobs);
        held_blobs.lock().retain(|blob| blob.strong_count() > 0);
        held_blobs.lock().push(Arc::downgrade(&packed));
        connection.writer.send(&()).await?;
        _ = timeout(MAX_HOLD_DURATION, connection.reader.receive_payload()).await;
        Ok(())
    }

    pub(crate) async fn serve_blob(
        &self,
        hash: BlobHash,
        writer: &mut FrameWriter,
    ) -> io::Result<()> {
        let served = &self.shared.served_blobs;
        let load_blob = async || self.get_blob(hash).await.map_err(io::Error::other);
        let is_shared = self.get_summary().worker_count >= MIN_WORKER_COUNT_TO_COMPRESS;
        let held = served
            .held_blobs
            .lock()
            .iter()
            .filter_map(Weak::upgrade)
            .find(|blob| blob.hash == hash);
        let blob = if let Some(blob) = held {
            Arc::unwrap_or_clone(blob)
        } else if is_shared || served.contains_blob(hash) {
            let compress = async || PackedBlob::compress_blob(hash, load_blob().await?).await;
            served.blobs.get_cell(hash).get_or_try_init(compress).await?.clone()
        } else {
            PackedBlob::from_plain(hash, load_blob().await?)
        };
        send_blob(writer, &blob).await?;
        served.sent_byte_count.fetch_add(blob.payload_length() as u64, Relaxed);
        tracing::info!(%hash, bytes = blob.payload_length(), "sent a blob");
        Ok(())
    }
}
