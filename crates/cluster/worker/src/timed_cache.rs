//! Runs the operations of a [`BlobCache`] with a timeout. The cache only saves transfers and memory, so a
//! worker whose disk stalls continues without it.

use std::{sync::Arc, time::Duration};

use shunter_transport::run_blocking;
use tokio::time::timeout;

use crate::blob_cache::BlobCache;

/// Exceeds the wait for the lock of the directory.
const BASE_TIMEOUT: Duration = Duration::from_secs(5);
const MIN_BYTES_PER_SECOND: u64 = 10 << 20;

/// Clones share their state.
#[derive(Clone)]
pub(crate) struct TimedCache {
    cache: Option<BlobCache>,
    /// Each overdue operation holds a weak reference.
    overdue_operations: Arc<()>,
}

impl TimedCache {
    pub fn new(cache: Option<BlobCache>) -> Self {
        Self { cache, overdue_operations: Arc::default() }
    }

    /// `byte_count` is the size of the blob that `operation` handles. Returns `None` without a cache, at
    /// the timeout, and while an earlier operation is overdue.
    pub async fn run_operation<T: Send + 'static>(
        &self,
        byte_count: u64,
        operation: impl FnOnce(&BlobCache) -> T + Send + 'static,
    ) -> Option<T> {
        let cache =
            self.cache.clone().filter(|_| Arc::weak_count(&self.overdue_operations) == 0)?;
        let duration = BASE_TIMEOUT + Duration::from_secs(byte_count / MIN_BYTES_PER_SECOND);
        let mut result = Box::pin(run_blocking(move || operation(&cache)));
        if let Ok(value) = timeout(duration, &mut result).await {
            return Some(value);
        }
        tracing::warn!(?duration, "the cache directory does not respond; continuing without it");
        let reference = Arc::downgrade(&self.overdue_operations);
        tokio::spawn(async move {
            result.await;
            drop(reference);
            tracing::info!("the cache directory responds again");
        });
        None
    }
}
