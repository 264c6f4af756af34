//! The blobs that this replica exchanges with workers, in the form in which they travel.

use std::{
    io,
    sync::{
        Arc, Weak,
        atomic::{AtomicU64, Ordering::Relaxed},
    },
    time::Duration,
};

use bytes::Bytes;
use parking_lot::Mutex;
use shunter_ledger::BlobHash;
use shunter_protocol::{BlobHeader, CHUNK_TIMEOUT, PackedBlob, send_blob};
use shunter_transport::{Connection, FrameReader, FrameWriter};
use tokio::{
    sync::OnceCell,
    time::{Instant, timeout, timeout_at},
};

use crate::{
    Coordinator,
    blob_cells::BlobCells,
    transfer_budget::{TransferBudget, TransferPermit},
};

/// The model, the presolved model, a starting solution, and the latest root states.
const RETAINED_BLOB_COUNT: usize = 6;
/// For fewer workers, compression takes about as long as the transfers that it shortens.
const MIN_WORKER_COUNT_TO_COMPRESS: usize = 4;
/// Replicas keep a blob that no entry names for longer than this. Its sender then repeats the upload.
const MAX_HOLD_DURATION: Duration = Duration::from_secs(120);
/// A worker repeats a transfer that has been silent for [`CHUNK_TIMEOUT`], so a longer wait for memory is useless.
const BUDGET_TIMEOUT: Duration = CHUNK_TIMEOUT.saturating_sub(Duration::from_secs(2));

/// The concurrent downloads of one blob share this.
type Download = OnceCell<(PackedBlob, TransferPermit)>;
/// The hash, and whether the blob is compressed.
type DownloadKey = (BlobHash, bool);

pub(crate) struct ServedBlobs {
    blobs: BlobCells<PackedBlob, RETAINED_BLOB_COUNT>,
    /// See [`Coordinator::hold_blob`].
    held_blobs: Mutex<Vec<Weak<PackedBlob>>>,
    downloads: Mutex<Vec<(DownloadKey, Weak<Download>)>>,
    transfer_budget: TransferBudget,
    sent_byte_count: AtomicU64,
}

impl ServedBlobs {
    pub fn new(cache_bytes: usize, transfer_bytes: usize) -> Self {
        let (held_blobs, downloads, sent_byte_count) = Default::default();
        let (blobs, transfer_budget) =
            (BlobCells::new(cache_bytes), TransferBudget::new(transfer_bytes));
        Self { blobs, held_blobs, downloads, transfer_budget, sent_byte_count }
    }

    /// Receives the blob of a worker. The permit accounts for its memory.
    pub async fn receive_blob(
        &self,
        reader: &mut FrameReader,
    ) -> io::Result<(PackedBlob, Bytes, TransferPermit)> {
        let header = BlobHeader::receive_header(reader).await?;
        let permit = self.transfer_budget.acquire_bytes(header.estimate_memory_bytes());
        let permit = timeout(BUDGET_TIMEOUT, permit).await?;
        let (packed, blob) =
            self.transfer_budget.run_transfer(&permit, header.receive_contents(reader)).await?;
        Ok((packed, blob, permit))
    }

    fn join_download(&self, key: DownloadKey) -> Arc<Download> {
        let mut downloads = self.downloads.lock();
        downloads.retain(|(_, download)| download.strong_count() > 0);
        let existing = downloads.iter().find(|(other_key, _)| *other_key == key);
        existing.and_then(|(_, download)| download.upgrade()).unwrap_or_else(|| {
            let download = Arc::default();
            downloads.push((key, Arc::downgrade(&download)));
            download
        })
    }

    /// Saves compressing `blob` again.
    pub fn insert_blob(&self, blob: PackedBlob) {
        // An occupied cell holds the same blob.
        _ = self.blobs.get_cell(blob.hash, blob.payload_length()).set(blob);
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
        let (packed, blob, permit) =
            self.shared.served_blobs.receive_blob(&mut connection.reader).await?;
        if let Some(blob) = is_durable.then_some(blob) {
            self.put_blob(blob).await.map_err(io::Error::other)?;
        }
        // The workers that confirm this blob need the budget for their downloads.
        drop(permit);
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
        let is_compressed = is_shared || served.contains_blob(hash);
        let (byte_count, deadline) = (self.get_blob_size(hash), Instant::now() + BUDGET_TIMEOUT);
        let prepare_download = async || {
            if let Some(blob) = held {
                return Ok((
                    Arc::unwrap_or_clone(blob),
                    served.transfer_budget.acquire_bytes(0).await,
                ));
            }
            let copy_count = 1 + usize::from(is_compressed);
            let permit = served.transfer_budget.acquire_bytes(copy_count * byte_count);
            let permit = timeout_at(deadline, permit).await?;
            let compress = async || PackedBlob::compress_blob(hash, load_blob().await?).await;
            let blob = match is_compressed {
                true => {
                    served.blobs.get_cell(hash, byte_count).get_or_try_init(compress).await?.clone()
                }
                false => PackedBlob::from_plain(hash, load_blob().await?),
            };
            io::Result::Ok((blob, permit))
        };
        let download = served.join_download((hash, is_compressed));
        let (blob, permit) = download.get_or_try_init(prepare_download).await?;
        served.transfer_budget.run_transfer(permit, send_blob(writer, blob)).await?;
        served.sent_byte_count.fetch_add(blob.payload_length() as u64, Relaxed);
        tracing::info!(%hash, bytes = blob.payload_length(), "sent a blob");
        Ok(())
    }
}
