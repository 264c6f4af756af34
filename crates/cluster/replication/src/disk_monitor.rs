//! Detects a disk whose operations do not return, and times its syncs. Heartbeats need no disk, so Raft
//! sees neither.

use std::collections::BTreeSet;
use std::io;
use std::sync::Arc;
use std::sync::atomic::{AtomicU64, Ordering};
use std::time::Duration;

use bytes::Bytes;
use futures::future::BoxFuture;
use parking_lot::Mutex;
use tokio::sync::watch;
use tokio::time::{Instant, sleep};

use crate::disk::{AppendMode, Disk};

const CHECK_INTERVAL: Duration = Duration::from_millis(500);
/// Checks are counted instead of time, so that a paused process does not blame its disk.
const STALL_CHECK_COUNT: u32 = 20;
pub(crate) const STALL_TIMEOUT: Duration = CHECK_INTERVAL.saturating_mul(STALL_CHECK_COUNT);
/// The duration of a larger write measures the bandwidth.
const MAX_TIMED_BYTES: usize = 1 << 20;

/// The durations of the latest small, synced writes.
pub(crate) type SyncTimes = [Duration; 3];

pub(crate) struct MonitoredDisk {
    disk: Arc<dyn Disk>,
    operation_count: AtomicU64,
    /// The numbers of the operations in progress.
    pending: Mutex<BTreeSet<u64>>,
    pub sync_times: Mutex<SyncTimes>,
    /// One operation has been in progress for [`STALL_TIMEOUT`].
    pub is_stalled: watch::Sender<bool>,
}

struct PendingOperation<'a>(&'a MonitoredDisk, u64);

impl Drop for PendingOperation<'_> {
    fn drop(&mut self) {
        self.0.pending.lock().remove(&self.1);
    }
}

impl MonitoredDisk {
    pub fn new(disk: Arc<dyn Disk>) -> Self {
        let (operation_count, pending, sync_times, is_stalled) = Default::default();
        Self { disk, operation_count, pending, sync_times, is_stalled }
    }

    /// Keeps `is_stalled` current. Never returns.
    pub async fn detect_stalls(&self) {
        let (mut previous_oldest, mut check_count) = (None, 0);
        loop {
            sleep(CHECK_INTERVAL).await;
            let oldest = self.pending.lock().first().copied();
            let is_same = std::mem::replace(&mut previous_oldest, oldest) == oldest;
            check_count = if is_same && oldest.is_some() { check_count + 1 } else { 0 };
            let is_stalled = check_count >= STALL_CHECK_COUNT;
            self.is_stalled
                .send_if_modified(|old| std::mem::replace(old, is_stalled) != is_stalled);
        }
    }

    fn track_operation<'a, T: 'a>(&'a self, operation: BoxFuture<'a, T>) -> BoxFuture<'a, T> {
        let number = self.operation_count.fetch_add(1, Ordering::Relaxed);
        self.pending.lock().insert(number);
        let pending = PendingOperation(self, number);
        Box::pin(async move {
            let _pending = pending;
            operation.await
        })
    }
}

impl Disk for MonitoredDisk {
    fn list_files(&self) -> BoxFuture<'_, io::Result<Vec<String>>> {
        self.track_operation(self.disk.list_files())
    }

    fn read_file(&self, name: &str) -> BoxFuture<'_, io::Result<Bytes>> {
        self.track_operation(self.disk.read_file(name))
    }

    fn append_to_file(
        &self,
        name: &str,
        data: Bytes,
        mode: AppendMode,
    ) -> BoxFuture<'_, io::Result<()>> {
        let is_timed = mode.is_synced && data.len() <= MAX_TIMED_BYTES;
        let operation = self.track_operation(self.disk.append_to_file(name, data, mode));
        Box::pin(async move {
            let start = Instant::now();
            operation.await?;
            if is_timed {
                let mut times = self.sync_times.lock();
                times.rotate_right(1);
                times[0] = start.elapsed();
            }
            Ok(())
        })
    }

    fn rename_file(&self, old_name: &str, new_name: &str) -> BoxFuture<'_, io::Result<()>> {
        self.track_operation(self.disk.rename_file(old_name, new_name))
    }

    fn remove_file(&self, name: &str) -> BoxFuture<'_, io::Result<()>> {
        self.track_operation(self.disk.remove_file(name))
    }

    fn update_reserve(&self, is_open: bool) -> BoxFuture<'_, ()> {
        self.track_operation(self.disk.update_reserve(is_open))
    }

    fn set_snapshot_bytes(&self, byte_count: u64) {
        self.disk.set_snapshot_bytes(byte_count);
    }

    fn is_full(&self) -> BoxFuture<'_, bool> {
        self.track_operation(self.disk.is_full())
    }

    fn get_reserved_bytes(&self) -> BoxFuture<'_, u64> {
        self.track_operation(self.disk.get_reserved_bytes())
    }

    fn get_free_bytes(&self) -> BoxFuture<'_, Option<u64>> {
        self.track_operation(self.disk.get_free_bytes())
    }
}
