//! The blobs of the running job: fetches each one once, and serves it to other workers.

use std::{collections::BTreeMap, io, sync::Arc, time::Duration};

use bytes::Bytes;
use futures::{StreamExt, stream::FuturesUnordered};
use parking_lot::Mutex;
use shunter_ledger::BlobHash;
use shunter_model::{Array, expand_blob, read_compression_header};
use shunter_protocol::{
    BlobSource, PackedBlob, Request, ToCoordinator, receive_blob_if, send_blob,
};
use shunter_transport::{Connection, Endpoint, Role, run_blocking};
use tokio::{
    sync::{Notify, OnceCell, SetOnce, mpsc, oneshot},
    time::{sleep, timeout},
};
use tokio_util::task::AbortOnDropHandle;

use crate::{
    blob_cache::{BlobCache, MIN_CACHED_BYTES, Retention},
    timed_cache::TimedCache,
};

const RETRY_DELAY: Duration = Duration::from_millis(50);
/// An unreachable source has to be replaced quickly, but a first packet in a tunnel can take seconds.
const PEER_CONNECT_TIMEOUT: Duration = Duration::from_secs(5);
/// A transfer from a peer that takes longer continues beside one from another source. The delay
/// doubles each time, since the slow end may be this one.
const FIRST_HEDGE_DELAY: Duration = Duration::from_secs(10);

struct Entry {
    blob: Arc<SetOnce<Bytes>>,
    /// What peers receive.
    packed: Arc<OnceCell<PackedBlob>>,
    /// A second mapping of it would count twice as resident memory.
    expanded: Arc<OnceCell<Bytes>>,
    /// Open while the fetch waits for the leader to name a source.
    source_sender: Option<oneshot::Sender<BlobSource>>,
    _fetch_task: Option<AbortOnDropHandle<()>>,
}

#[derive(Default)]
struct State {
    entries: BTreeMap<BlobHash, Entry>,
    leader_address: String,
    /// The boot that has admitted this worker with its current job.
    leader_boot_id: u64,
    /// A blob that is fetched only up to this length, and its length once it was refused.
    length_limit: Option<(BlobHash, u64)>,
    refused_length: Option<u64>,
}

/// Clones share their contents.
#[derive(Clone)]
pub(crate) struct BlobStore {
    state: Arc<Mutex<State>>,
    new_leader: Arc<Notify>,
    cache: TimedCache,
    endpoint: Endpoint,
    /// Messages for the leader. They are dropped while there is none.
    messages: mpsc::UnboundedSender<ToCoordinator>,
}

impl BlobStore {
    pub fn new(
        endpoint: Endpoint,
        cache: Option<BlobCache>,
        messages: mpsc::UnboundedSender<ToCoordinator>,
    ) -> Self {
        let cache = TimedCache::new(cache);
        Self { state: Arc::default(), new_leader: Arc::default(), cache, endpoint, messages }
    }

    /// Starts to fetch the blob now. The future never resolves if the blob is released first.
    pub fn get_blob(&self, hash: BlobHash) -> impl Future<Output = Bytes> + use<> {
        self.get_blob_with_retention(hash, Retention::Normal)
    }

    pub fn get_blob_with_retention(
        &self,
        hash: BlobHash,
        retention: Retention,
    ) -> impl Future<Output = Bytes> + use<> {
        let create_entry = || {
            let (store, blob) = (self.clone(), Arc::new(SetOnce::new()));
            let target = blob.clone();
            let task = tokio::spawn(async move {
                _ = target.set(store.fetch_blob(hash, retention).await);
                store.send_message(ToCoordinator::BlobStored(hash));
            });
            let _fetch_task = Some(AbortOnDropHandle::new(task));
            Entry {
                blob,
                packed: Arc::default(),
                expanded: Arc::default(),
                source_sender: None,
                _fetch_task,
            }
        };
        let blob = self.state.lock().entries.entry(hash).or_insert_with(create_entry).blob.clone();
        async move { blob.wait().await.clone() }
    }

    /// As [`Self::get_blob`], for a model that may be compressed. The length limit applies to its expansion.
    pub async fn get_expanded_blob(&self, hash: BlobHash) -> Result<Bytes, String> {
        let blob = self.get_blob(hash).await;
        let expanded = self.state.lock().entries.get(&hash).map(|entry| entry.expanded.clone());
        expanded
            .unwrap_or_default()
            .get_or_try_init(|| self.expand_model(hash, blob))
            .await
            .cloned()
    }

    async fn expand_model(&self, hash: BlobHash, blob: Bytes) -> Result<Bytes, String> {
        let Some(header) = read_compression_header(Array::from_owner(blob.clone())) else {
            return Ok(blob);
        };
        self.wait_until_allowed(hash, header.length as u64).await;
        let hash = BlobHash(header.hash);
        if let Some(blob) = self.load_cached_blob(hash, header.length as u64).await {
            return Ok(blob);
        }
        let blob = run_blocking(move || expand_blob(Array::from_owner(blob))).await;
        let blob = Bytes::from_owner(blob.map_err(|error| error.to_string())?);
        Ok(self.share_memory(hash, blob).await)
    }

    /// A longer blob never arrives. The caller polls [`Self::take_refused_length`], and releases it.
    pub fn set_length_limit(&self, hash: BlobHash, max_length: u64) {
        let mut state = self.state.lock();
        (state.length_limit, state.refused_length) = (Some((hash, max_length)), None);
    }

    pub fn take_refused_length(&self) -> Option<u64> {
        self.state.lock().refused_length.take()
    }

    /// Returns whether the limit allows `length`, and records it otherwise.
    fn check_length(&self, hash: BlobHash, length: u64) -> bool {
        let mut state = self.state.lock();
        let is_refused =
            state.length_limit.is_some_and(|limit| limit.0 == hash && length > limit.1);
        state.refused_length = state.refused_length.or(is_refused.then_some(length));
        !is_refused
    }

    /// A later limit may be higher.
    async fn wait_until_allowed(&self, hash: BlobHash, length: u64) {
        while !self.check_length(hash, length) {
            sleep(RETRY_DELAY).await;
        }
    }

    /// Adds a blob that this worker has computed.
    pub async fn insert_blob(&self, hash: BlobHash, blob: Bytes) {
        let blob =
            Arc::new(SetOnce::new_with(Some(self.cache_blob(hash, blob, Retention::Normal).await)));
        let entry = Entry {
            blob,
            packed: Arc::default(),
            expanded: Arc::default(),
            source_sender: None,
            _fetch_task: None,
        };
        self.state.lock().entries.entry(hash).or_insert(entry);
    }

    pub fn retain_blobs(&self, is_retained: impl Fn(BlobHash) -> bool) {
        let mut state = self.state.lock();
        for (hash, entry) in state.entries.extract_if(.., |&hash, _| !is_retained(hash)) {
            if !entry.blob.initialized() {
                self.send_message(ToCoordinator::FetchDropped(hash));
            }
        }
    }

    pub fn list_stored_blobs(&self) -> Vec<BlobHash> {
        let state = self.state.lock();
        state
            .entries
            .iter()
            .filter(|(_, entry)| entry.blob.initialized())
            .map(|(&hash, _)| hash)
            .collect()
    }

    /// Repeats the requests that the previous leader has not answered.
    pub fn set_leader(&self, leader_address: String, boot_id: u64) {
        let mut state = self.state.lock();
        (state.leader_address, state.leader_boot_id) = (leader_address, boot_id);
        self.new_leader.notify_waiters();
        let is_waiting =
            |entry: &Entry| entry.source_sender.as_ref().is_some_and(|sender| !sender.is_closed());
        for (&hash, _) in state.entries.iter().filter(|(_, entry)| is_waiting(entry)) {
            self.send_message(ToCoordinator::LocateBlob(hash));
        }
    }

    pub fn handle_source(&self, hash: BlobHash, source: BlobSource) {
        let mut state = self.state.lock();
        if let Some(sender) =
            state.entries.get_mut(&hash).and_then(|entry| entry.source_sender.take())
        {
            _ = sender.send(source);
        }
    }

    /// Also returns the boot id of the admission. It is read before connecting, so the task of a
    /// discarded job is aborted before it can use that of the next admission.
    pub async fn connect_to_leader(&self) -> io::Result<(Connection, u64)> {
        let (address, boot_id) = {
            let state = self.state.lock();
            (state.leader_address.clone(), state.leader_boot_id)
        };
        Ok((self.endpoint.connect(&address, Role::Coordinator).await?, boot_id))
    }

    pub async fn wait_for_new_leader(&self) {
        self.new_leader.notified().await;
    }

    pub async fn serve_blob(&self, hash: BlobHash, mut connection: Connection) -> io::Result<()> {
        let get_parts = |entry: &Entry| Some((entry.blob.get()?.clone(), entry.packed.clone()));
        let parts = self.state.lock().entries.get(&hash).and_then(get_parts);
        let (blob, packed) = parts.ok_or(io::ErrorKind::NotFound)?;
        let packed = packed.get_or_try_init(|| PackedBlob::compress_blob(hash, blob)).await?;
        send_blob(&mut connection.writer, packed).await
    }

    async fn fetch_blob(&self, hash: BlobHash, retention: Retention) -> Bytes {
        let (mut source, mut hedge_delay) = (BlobSource::Cache, FIRST_HEDGE_DELAY);
        let (mut slow_sources, mut slow_downloads) = (Vec::new(), FuturesUnordered::new());
        let blob = loop {
            let length = self.cache.run_operation(0, move |cache| cache.read_blob_length(hash));
            let length = length.await.flatten();
            if let Some(length) = length {
                self.wait_until_allowed(hash, length).await;
            }
            if let Some(blob) = self.load_cached_blob(hash, length.unwrap_or(0)).await {
                return blob;
            }
            // The leader excludes a peer only at its second failure, so it may name a slow one again.
            if let Some(index) = slow_sources.iter().position(|slow| *slow == source) {
                slow_sources.swap_remove(index);
            } else {
                let mut download = Box::pin(self.download_blob(hash, source.clone()));
                tokio::select! {
                    biased;
                    blob = wait_for_download(&mut slow_downloads) => break blob,
                    result = &mut download => match result {
                        Ok(Some(blob)) => break blob,
                        Ok(None) => {}
                        Err(error) => {
                            tracing::info!(%hash, %error, "cannot fetch a blob; asking for another source");
                            sleep(RETRY_DELAY).await;
                        }
                    },
                    () = sleep(hedge_delay), if matches!(source, BlobSource::Peer(_)) => {
                        tracing::info!(%hash, ?source, "a transfer is slow; asking for another source");
                        slow_sources.push(source);
                        slow_downloads.push(download);
                        hedge_delay *= 2;
                    }
                }
            }
            source = tokio::select! {
                biased;
                blob = wait_for_download(&mut slow_downloads) => break blob,
                source = self.locate_blob(hash) => source,
            };
        };
        drop(slow_downloads);
        self.cache_blob(hash, blob, retention).await
    }

    async fn locate_blob(&self, hash: BlobHash) -> BlobSource {
        let (sender, receiver) = oneshot::channel();
        // Under the lock, the request cannot follow its withdrawal.
        if let Some(entry) = self.state.lock().entries.get_mut(&hash) {
            entry.source_sender = Some(sender);
            self.send_message(ToCoordinator::LocateBlob(hash));
        }
        match receiver.await {
            Ok(source) => source,
            // The entry was released, which also aborts this task.
            Err(_) => std::future::pending().await,
        }
    }

    async fn download_blob(&self, hash: BlobHash, source: BlobSource) -> io::Result<Option<Bytes>> {
        let mut connection = match &source {
            BlobSource::Cache => return Ok(None),
            BlobSource::Inline(blob) => {
                return Ok((BlobHash::hash_bytes(blob) == hash).then(|| blob.clone()));
            }
            BlobSource::Leader => self.connect_to_leader().await?.0,
            BlobSource::Peer(address) => {
                timeout(PEER_CONNECT_TIMEOUT, self.endpoint.connect(address, Role::Worker))
                    .await??
            }
        };
        connection.writer.send(&Request::FetchBlob(hash)).await?;
        let mut refused_length = None;
        let accepts_length = |length| {
            refused_length = Some(length).filter(|_| !self.check_length(hash, length));
            refused_length.is_none()
        };
        let result = receive_blob_if(&mut connection.reader, accepts_length).await;
        if let Some(length) = refused_length {
            drop(connection);
            self.wait_until_allowed(hash, length).await;
        }
        let (packed, blob) = result?;
        if packed.hash != hash {
            return Ok(None);
        }
        if let Some(entry) = self.state.lock().entries.get(&hash).filter(|_| packed.is_compressed())
        {
            _ = entry.packed.set(packed);
        }
        Ok(Some(blob))
    }

    async fn load_cached_blob(&self, hash: BlobHash, length: u64) -> Option<Bytes> {
        self.cache.run_operation(length, move |cache| cache.load_blob(hash)).await?
    }

    async fn share_memory(&self, hash: BlobHash, blob: Bytes) -> Bytes {
        let copy = blob.clone();
        let share = move |cache: &BlobCache| cache.share_memory(hash, copy);
        self.cache.run_operation(blob.len() as u64, share).await.unwrap_or(blob)
    }

    /// Stores `blob` for the other workers of the cache, and returns it.
    async fn cache_blob(&self, hash: BlobHash, blob: Bytes, retention: Retention) -> Bytes {
        if blob.len() < MIN_CACHED_BYTES {
            return blob;
        }
        let blob = self.share_memory(hash, blob).await;
        let (copy, used_hashes) = (blob.clone(), self.list_stored_blobs());
        let store = move |cache: &BlobCache| cache.store_blob(hash, &copy, retention, &used_hashes);
        if let Some(Err(error)) = self.cache.run_operation(blob.len() as u64, store).await {
            tracing::warn!(%hash, %error, "cannot cache a blob");
        }
        blob
    }

    pub fn send_message(&self, message: ToCoordinator) {
        // The receiver is gone only when the worker is exiting.
        _ = self.messages.send(message);
    }
}

/// Returns the blob of the first of `downloads` that succeeds, and never if all fail. Cancel safe.
async fn wait_for_download(
    downloads: &mut FuturesUnordered<impl Future<Output = io::Result<Option<Bytes>>>>,
) -> Bytes {
    while let Some(result) = downloads.next().await {
        if let Ok(Some(blob)) = result {
            return blob;
        }
    }
    std::future::pending().await
}
