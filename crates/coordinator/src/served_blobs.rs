//! The blobs that this replica sends to workers, in the form in which they travel.

use std::{
    collections::VecDeque,
    io,
    sync::{
        Arc,
        atomic::{AtomicU64, Ordering::Relaxed},
    },
};

use parking_lot::Mutex;
use shunter_ledger::BlobHash;
use shunter_protocol::{PackedBlob, send_blob};
use shunter_transport::FrameWriter;
use tokio::sync::OnceCell;

use crate::Coordinator;

/// The model, the presolved model, a starting solution, and the latest root snapshots.
const RETAINED_BLOB_COUNT: usize = 6;
/// For fewer workers, compression takes about as long as the transfers that it shortens.
const MIN_WORKER_COUNT_TO_COMPRESS: usize = 4;

#[derive(Default)]
pub(crate) struct ServedBlobs {
    /// Most recently used first. A hint exists nowhere else on this replica.
    blobs: Mutex<VecDeque<(BlobHash, Arc<OnceCell<PackedBlob>>)>>,
    sent_byte_count: AtomicU64,
}

impl ServedBlobs {
    pub fn insert_hint(&self, hint: PackedBlob) {
        // An occupied cell holds the same blob.
        _ = self.get_cell(hint.hash).set(hint);
    }

    pub fn contains_blob(&self, hash: BlobHash) -> bool {
        self.blobs.lock().iter().any(|(other, cell)| *other == hash && cell.initialized())
    }

    fn get_cell(&self, hash: BlobHash) -> Arc<OnceCell<PackedBlob>> {
        let mut blobs = self.blobs.lock();
        let index = blobs.iter().position(|(other, _)| *other == hash);
        let entry = index.and_then(|index| blobs.remove(index));
        blobs.push_front(entry.unwrap_or_else(|| (hash, Arc::default())));
        blobs.truncate(RETAINED_BLOB_COUNT);
        blobs[0].1.clone()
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
            served.get_cell(hash).get_or_try_init(compress).await?.clone()
        } else {
            PackedBlob::from_plain(hash, load_blob().await?)
        };
        send_blob(writer, &blob).await?;
        served.sent_byte_count.fetch_add(blob.payload_length() as u64, Relaxed);
        tracing::info!(%hash, bytes = blob.payload_length(), "sent a blob");
        Ok(())
    }
}
