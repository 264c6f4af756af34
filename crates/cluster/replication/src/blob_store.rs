//! Immutable files addressed by their BLAKE3 hash.
//!
//! Every entry and snapshot in memory pins the blobs that it refers to, so garbage collection
//! needs no list of roots and cannot race with a proposal.

use std::collections::{BTreeMap, BTreeSet};
use std::io;
use std::sync::Arc;
use std::sync::atomic::{AtomicU64, Ordering};
use std::time::Duration;

use bytes::Bytes;
use parking_lot::Mutex;
use rustix::io::Errno;
use serde::{Deserialize, Serialize};
use shunter_transport::run_blocking;
use tokio::time::Instant;

use crate::disk::{AppendMode, Disk, TEMPORARY_PREFIX};
use crate::error::StopSignal;

/// The BLAKE3 hash of a blob.
pub type BlobId = [u8; 32];

const BLOB_PREFIX: &str = "blob-";
/// A second copy of the snapshot's state, without which no job on this disk can be read.
const SNAPSHOT_COPY_FILE_NAME: &str = "snapshot-copy";
/// Hashing this much takes less time than a handoff to another thread.
const MAX_INLINE_HASH_BYTES: usize = 64 << 10;
const SPACE_POLL_INTERVAL: Duration = Duration::from_millis(200);
/// A large blob is synced in parts. One large fsync would stall the log's on the same device.
const SYNC_INTERVAL_BYTES: usize = 16 << 20;

#[derive(Clone, Debug, Serialize, Deserialize)]
pub(crate) struct BlobReference {
    pub id: BlobId,
    /// While any clone of this exists, the blob stays. `None` until [`BlobStore::pin_blob`].
    #[serde(skip)]
    pin: Option<Arc<()>>,
}

impl BlobReference {
    pub fn new(id: BlobId) -> Self {
        Self { id, pin: None }
    }
}

struct StoredBlob {
    byte_count: u64,
    pin: Arc<()>,
    /// The blob stays until then without a pin, so that its writer can propose it.
    retained_until: Instant,
    /// Whether a proposal depends on that retention. Otherwise a shortage of space ends it.
    is_awaited: bool,
    /// Whether a committed entry or snapshot has referred to the blob.
    is_committed: bool,
}

impl StoredBlob {
    fn new(byte_count: u64) -> Self {
        Self {
            byte_count,
            pin: Arc::default(),
            retained_until: Instant::now(),
            is_awaited: false,
            is_committed: false,
        }
    }
}

pub(crate) struct BlobStore {
    disk: Arc<dyn Disk>,
    stop_signal: StopSignal,
    /// The blobs that are durable and were verified in this boot.
    index: Mutex<BTreeMap<BlobId, StoredBlob>>,
    /// Writers hold this shared while they publish a name, and the collector exclusively.
    names_lock: tokio::sync::RwLock<()>,
    /// The hash and the size of [`SNAPSHOT_COPY_FILE_NAME`]. Held while that file is written.
    snapshot_copy: tokio::sync::Mutex<Option<(BlobId, u64)>>,
    /// The blob of which only that file is intact, until [`Self::repair_snapshot`].
    damaged_snapshot_id: Option<BlobId>,
    temporary_file_count: AtomicU64,
    /// The blob and the written bytes of each open [`BlobWriter`], by its file name.
    partial_blobs: Mutex<BTreeMap<String, (BlobId, u64)>>,
    written_bytes: AtomicU64,
}

pub(crate) fn format_blob_id(id: &BlobId) -> String {
    blake3::Hash::from_bytes(*id).to_string()
}

fn get_file_name(id: &BlobId) -> String {
    format!("{BLOB_PREFIX}{}", format_blob_id(id))
}

/// Returns whether `name`, after [`TEMPORARY_PREFIX`], names the file of a [`BlobWriter`].
pub(crate) fn is_partial_blob(name: &str) -> bool {
    name.strip_prefix(BLOB_PREFIX).is_some_and(|number| number.parse::<u64>().is_ok())
}

pub(crate) fn parse_file_name(name: &str, prefix: &str) -> Option<BlobId> {
    Some(blake3::Hash::from_hex(name.strip_prefix(prefix)?).ok()?.into())
}

pub(crate) async fn compute_hash(data: Bytes) -> BlobId {
    if data.len() <= MAX_INLINE_HASH_BYTES {
        return blake3::hash(&data).into();
    }
    run_blocking(move || blake3::hash(&data).into()).await
}

impl BlobStore {
    /// Indexes the intact blobs among `file_names`. Changes nothing on the disk.
    pub async fn open(
        disk: Arc<dyn Disk>,
        file_names: &[String],
        snapshot_id: Option<BlobId>,
        stop_signal: StopSignal,
    ) -> io::Result<Self> {
        let mut index = BTreeMap::new();
        for name in file_names {
            let Some(id) = parse_file_name(name, BLOB_PREFIX) else { continue };
            let data = match disk.read_file(name).await {
                Err(error) if error.kind() == io::Error::from(Errno::IO).kind() => {
                    tracing::warn!(%error, "ignoring an unreadable blob");
                    continue;
                }
                result => result?,
            };
            let byte_count = data.len() as u64;
            if snapshot_id == Some(id) {
                disk.set_snapshot_bytes(byte_count);
            }
            if compute_hash(data).await == id {
                index.insert(id, StoredBlob::new(byte_count));
            } else {
                tracing::warn!(name, "ignoring a blob whose contents do not match its hash");
            }
        }
        let mut snapshot_copy = None;
        if file_names.iter().any(|name| name == SNAPSHOT_COPY_FILE_NAME)
            && let Ok(data) = disk.read_file(SNAPSHOT_COPY_FILE_NAME).await
        {
            snapshot_copy = Some((compute_hash(data.clone()).await, data.len() as u64));
        }
        let snapshot_copy_id = snapshot_copy.map(|(id, _)| id);
        if let Some((_, byte_count)) = snapshot_copy.filter(|_| snapshot_copy_id == snapshot_id) {
            disk.set_snapshot_bytes(byte_count);
        }
        let damaged_snapshot_id =
            snapshot_id.filter(|id| snapshot_copy_id == Some(*id) && !index.contains_key(id));
        let damaged_snapshot = snapshot_copy.filter(|_| damaged_snapshot_id.is_some());
        index.extend(damaged_snapshot.map(|(id, byte_count)| (id, StoredBlob::new(byte_count))));
        Ok(Self {
            disk,
            stop_signal,
            index: Mutex::new(index),
            names_lock: Default::default(),
            snapshot_copy: snapshot_copy.into(),
            damaged_snapshot_id,
            temporary_file_count: AtomicU64::new(0),
            partial_blobs: Default::default(),
            written_bytes: AtomicU64::new(0),
        })
    }

    /// Replaces a damaged or missing blob of the snapshot's state with its copy.
    pub async fn repair_snapshot(&mut self) -> io::Result<()> {
        let Some(id) = self.damaged_snapshot_id.take() else { return Ok(()) };
        tracing::warn!("replacing the damaged snapshot with the file `{SNAPSHOT_COPY_FILE_NAME}`");
        *self.snapshot_copy.get_mut() = None;
        self.disk.rename_file(SNAPSHOT_COPY_FILE_NAME, &get_file_name(&id)).await
    }

    /// Stores a second copy of `data`, the snapshot's state with the hash `id`. No acknowledgement
    /// depends on that copy, so a disk without space for it does not stop the replica, and it takes nothing from the reserve.
    pub async fn write_snapshot_copy(&self, id: BlobId, data: Bytes) {
        let (mut copy, byte_count) = (self.snapshot_copy.lock().await, data.len() as u64);
        self.disk.set_snapshot_bytes(byte_count);
        if *copy == Some((id, byte_count)) {
            return;
        }
        *copy = None;
        self.disk.remove_file(SNAPSHOT_COPY_FILE_NAME).await.ok();
        if self.disk.get_free_bytes().await.is_some_and(|free_bytes| free_bytes < byte_count) {
            return tracing::warn!("the disk lacks the space for a second copy of the snapshot");
        }
        for (index, chunk) in data.chunks(SYNC_INTERVAL_BYTES).enumerate() {
            let (chunk, mode) =
                (data.slice_ref(chunk), AppendMode { is_new: index == 0, is_synced: true });
            if let Err(error) = self.disk.append_to_file(SNAPSHOT_COPY_FILE_NAME, chunk, mode).await
            {
                tracing::warn!(%error, "the snapshot has no second copy");
                self.disk.remove_file(SNAPSHOT_COPY_FILE_NAME).await.ok();
                return;
            }
        }
        *copy = Some((id, byte_count));
    }

    /// Removes the second copy of the snapshot's state, if that frees `byte_count`. Returns whether it has.
    pub async fn try_free_snapshot_copy(&self, byte_count: u64) -> bool {
        let mut copy = self.snapshot_copy.lock().await;
        copy.take_if(|(_, copy_bytes)| *copy_bytes >= byte_count).is_some()
            && self.disk.remove_file(SNAPSHOT_COPY_FILE_NAME).await.is_ok()
    }

    pub fn contains_blob(&self, id: &BlobId) -> bool {
        self.index.lock().contains_key(id)
    }

    pub fn get_blob_size(&self, id: &BlobId) -> Option<u64> {
        self.index.lock().get(id).map(|blob| blob.byte_count)
    }

    /// Returns how many of the `byte_count` bytes of the blob `id` are not yet on the disk.
    pub fn count_unwritten_bytes(&self, id: &BlobId, byte_count: u64) -> u64 {
        let partial_bytes = (self.partial_blobs.lock().values())
            .filter_map(|(partial_id, bytes)| (partial_id == id).then_some(*bytes))
            .max();
        match self.contains_blob(id) {
            true => 0,
            false => byte_count.saturating_sub(partial_bytes.unwrap_or(0)),
        }
    }

    pub fn is_pinned(&self, id: &BlobId) -> bool {
        self.index.lock().get(id).is_some_and(|blob| Arc::strong_count(&blob.pin) > 1)
    }

    /// Pins the blob of `reference`. Returns false if this replica does not hold it.
    pub fn pin_blob(&self, reference: &mut BlobReference) -> bool {
        reference.pin = self.index.lock().get(&reference.id).map(|blob| blob.pin.clone());
        reference.pin.is_some()
    }

    /// Keeps the blob `id` for `duration`, pinned or not. Unless it `is_awaited`, only while the disk has space.
    pub fn retain_blob(&self, id: &BlobId, duration: Duration, is_awaited: bool) {
        if let Some(blob) = self.index.lock().get_mut(id) {
            blob.retained_until = blob.retained_until.max(Instant::now() + duration);
            blob.is_awaited |= is_awaited;
        }
    }

    pub fn mark_blobs_committed(&self, references: &[BlobReference]) {
        for reference in references {
            if let Some(blob) = self.index.lock().get_mut(&reference.id) {
                (blob.is_awaited, blob.is_committed) = (false, true);
            }
        }
    }

    /// Ends the retentions that no proposal depends on. Pins still keep their blobs.
    pub fn end_optional_retentions(&self) {
        let now = Instant::now();
        for blob in self.index.lock().values_mut().filter(|blob| !blob.is_awaited) {
            blob.retained_until = now;
        }
    }

    pub fn has_other_committed_blobs(&self, ids: &BTreeSet<BlobId>) -> bool {
        self.index.lock().iter().any(|(id, blob)| blob.is_committed && !ids.contains(id))
    }

    /// Returns the total size of the blobs written in this boot.
    pub fn get_written_bytes(&self) -> u64 {
        self.written_bytes.load(Ordering::Relaxed)
    }

    /// Returns the verified contents of a blob. A corrupt one stops the replica, whose next boot
    /// copies it from a peer.
    pub async fn read_blob(&self, id: BlobId) -> io::Result<Bytes> {
        let mut reference = BlobReference::new(id);
        let name = match self.damaged_snapshot_id == Some(id) {
            true => SNAPSHOT_COPY_FILE_NAME.to_owned(),
            false => get_file_name(&id),
        };
        if !self.pin_blob(&mut reference) {
            return Err(io::Error::new(io::ErrorKind::NotFound, format!("{name} does not exist")));
        }
        let read_verified = async {
            let data = self.disk.read_file(&name).await?;
            if compute_hash(data.clone()).await != id {
                return Err(io::Error::other(format!("{name} does not match its hash")));
            }
            Ok(data)
        };
        self.stop_signal.stop_on_error(read_verified.await)
    }

    /// Stores `data` durably and returns a pinned reference.
    pub async fn write_blob(self: &Arc<Self>, mut data: Bytes) -> io::Result<BlobReference> {
        let mut reference = BlobReference::new(compute_hash(data.clone()).await);
        if self.pin_blob(&mut reference) {
            let name = get_file_name(&reference.id);
            let (stored, expected) = (self.disk.read_file(&name).await, data.clone());
            if run_blocking(move || stored.is_ok_and(|stored| stored == expected)).await {
                return Ok(reference);
            }
            tracing::warn!(name, "replacing a damaged blob with the same upload");
        }
        let mut writer = self.create_writer(reference.id);
        while data.len() > SYNC_INTERVAL_BYTES {
            writer.write_chunk(data.split_to(SYNC_INTERVAL_BYTES)).await?;
        }
        writer.finish_blob(data, reference.id).await
    }

    pub fn create_writer(self: &Arc<Self>, id: BlobId) -> BlobWriter {
        let number = self.temporary_file_count.fetch_add(1, Ordering::Relaxed);
        let name = format!("{TEMPORARY_PREFIX}{BLOB_PREFIX}{number}");
        self.partial_blobs.lock().insert(name.clone(), (id, 0));
        BlobWriter { store: self.clone(), name, has_file: false, unsynced_bytes: 0 }
    }

    /// Removes the blobs that are neither pinned nor retained. The log on the disk may still refer
    /// to them, so `save_release` gets their ids first, and must make their release durable.
    pub async fn collect_garbage<F: Future<Output = io::Result<()>>>(
        &self,
        save_release: impl FnOnce(Vec<BlobId>) -> F,
    ) -> io::Result<()> {
        let _exclusive = self.names_lock.write().await;
        let now = Instant::now();
        let is_garbage = |_: &BlobId, blob: &mut StoredBlob| {
            Arc::strong_count(&blob.pin) == 1 && blob.retained_until <= now
        };
        let garbage: Vec<_> =
            self.index.lock().extract_if(.., is_garbage).map(|(id, _)| id).collect();
        if !garbage.is_empty() {
            save_release(garbage.clone()).await?;
        }
        for id in garbage {
            self.stop_signal.stop_on_error(self.disk.remove_file(&get_file_name(&id)).await)?;
        }
        Ok(())
    }
}

/// Writes one blob in chunks. Dropping it before the end removes the partial file.
pub(crate) struct BlobWriter {
    store: Arc<BlobStore>,
    name: String,
    has_file: bool,
    unsynced_bytes: usize,
}

impl BlobWriter {
    /// Stops the replica unless `byte_count` bytes fit within `timeout`. An attempt to write
    /// them would fill the disk for a moment, which can stop the other replicas on it.
    pub async fn wait_for_space(&self, byte_count: u64, timeout: Duration) -> io::Result<()> {
        let (disk, deadline) = (&self.store.disk, Instant::now() + timeout);
        while let Some(free_bytes) = disk.get_free_bytes().await
            && byte_count > free_bytes
            && byte_count - free_bytes > disk.get_reserved_bytes().await
        {
            if Instant::now() >= deadline {
                let message = format!("a file of {byte_count} bytes: {}", Errno::NOSPC);
                let error = io::Error::new(io::ErrorKind::StorageFull, message);
                return self.store.stop_signal.stop_on_error(Err(error));
            }
            tokio::time::sleep(SPACE_POLL_INTERVAL).await;
        }
        Ok(())
    }

    pub async fn write_chunk(&mut self, chunk: Bytes) -> io::Result<()> {
        self.unsynced_bytes += chunk.len();
        self.append_chunk(chunk, self.unsynced_bytes >= SYNC_INTERVAL_BYTES).await
    }

    /// Writes `last_chunk` and publishes the blob. The caller has verified that `id` is its hash.
    pub async fn finish_blob(mut self, last_chunk: Bytes, id: BlobId) -> io::Result<BlobReference> {
        self.append_chunk(last_chunk, true).await?;
        let store = self.store.clone();
        let _shared = store.names_lock.read().await;
        let renamed = store.disk.rename_file(&self.name, &get_file_name(&id)).await;
        store.stop_signal.stop_on_error(renamed)?;
        self.has_file = false;
        let byte_count = store.partial_blobs.lock()[&self.name].1;
        let pin = store.index.lock().entry(id).or_insert(StoredBlob::new(byte_count)).pin.clone();
        Ok(BlobReference { id, pin: Some(pin) })
    }

    async fn append_chunk(&mut self, chunk: Bytes, is_synced: bool) -> io::Result<()> {
        let is_new = !std::mem::replace(&mut self.has_file, true);
        if is_synced {
            self.unsynced_bytes = 0;
        }
        let byte_count = chunk.len() as u64;
        self.store.written_bytes.fetch_add(byte_count, Ordering::Relaxed);
        let append =
            self.store.disk.append_to_file(&self.name, chunk, AppendMode { is_new, is_synced });
        self.store.stop_signal.stop_on_error(append.await)?;
        if let Some((_, bytes)) = self.store.partial_blobs.lock().get_mut(&self.name) {
            *bytes += byte_count;
        }
        Ok(())
    }
}

impl Drop for BlobWriter {
    fn drop(&mut self) {
        self.store.partial_blobs.lock().remove(&self.name);
        if let (true, Ok(runtime)) = (self.has_file, tokio::runtime::Handle::try_current()) {
            let (disk, name) = (self.store.disk.clone(), std::mem::take(&mut self.name));
            // If this fails, the next boot removes the file.
            runtime.spawn(async move { disk.remove_file(&name).await });
        }
    }
}
