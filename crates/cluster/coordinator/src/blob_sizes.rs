//! The expanded lengths of blobs, from which the memory of their models is estimated.

use parking_lot::Mutex;
use rustc_hash::FxHashMap;
use shunter_ledger::BlobHash;
use shunter_model::{Array, read_compression_header};

use crate::Coordinator;

const MAX_CACHED_SIZE_COUNT: usize = 1024;

#[derive(Default)]
pub(crate) struct BlobSizes {
    lengths: Mutex<FxHashMap<BlobHash, usize>>,
    read_lock: tokio::sync::Mutex<()>,
}

impl Coordinator {
    /// Returns the expanded length of a blob that this replica holds. Reads one blob at a time, and none twice.
    pub async fn measure_blob(&self, hash: BlobHash) -> Option<usize> {
        let BlobSizes { lengths, read_lock } = &self.shared.blob_sizes;
        let find_length = || lengths.lock().get(&hash).copied();
        if let Some(length) = find_length() {
            return Some(length);
        }
        let _guard = read_lock.lock().await;
        if find_length().is_some() || !self.get_replica().contains_blob(&hash.0) {
            return find_length();
        }
        let blob = Array::from_owner(self.get_blob(hash).await.ok()?);
        let length =
            read_compression_header(blob.clone()).map_or(blob.len(), |header| header.length);
        let mut lengths = lengths.lock();
        if lengths.len() >= MAX_CACHED_SIZE_COUNT {
            lengths.clear();
        }
        lengths.insert(hash, length);
        Some(length)
    }
}
