//! The blobs that this replica sends to workers, in the form in which they travel.

use std::{
    io,
    sync::atomic::{AtomicU64, Ordering::Relaxed},
};

use shunter_ledger::BlobHash;
use shunter_protocol::{PackedBlob, send_blob};
use shunter_transport::FrameWriter;

use crate::{Coordinator, blob_cells::BlobCells};

/// The model, the presolved model, a starting solution, and the latest root states.
const RETAINED_BLOB_COUNT: usize = 6;
/// For fewer workers, compression takes about as long as the transfers that it shortens.
const MIN_WORKER_COUNT_TO_COMPRESS: usize = 4;

#[derive(Default)]
pub(crate) struct ServedBlobs {
    blobs: BlobCells<PackedBlob, RETAINED_BLOB_COUNT>,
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

    pub(crate) async fn serve_blob(
        &self,
        hash: BlobHash,
        writer: &mut FrameWriter,
    ) -> io::Result<()> {
        let served = &self.shared.served_blobs;
        let load_blob = async || self.get_blob(hash).await.map_err(io::Error::other);
        let is_shared = self.get_summary().worker_count >= MIN_WORKER_COUNT_TO_COMPRESS;
        let blob = if is_shared || served.contains_blob(hash) {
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
