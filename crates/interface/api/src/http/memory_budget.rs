//! The memory that all requests of this process hold together.
//!
//! Small requests have their own pool, so that they do not wait for a large one. A request that waits for the
//! large pool holds none of it, unless it has a growth lock. Uploads and queries have one each, since an upload
//! keeps its lock for the whole transfer. If both holders wait, the query fails, so the upload can finish.

use parking_lot::Mutex;
use shunter_client::{ApiError, ErrorCode};
use tokio::sync::{self, MutexGuard, Notify};

static TOTALS: Mutex<[usize; 2]> = Mutex::new([0; 2]);
static RELEASES: Notify = Notify::const_new();
/// By [`RequestKind`].
static GROWTH_LOCKS: [sync::Mutex<()>; 2] = [const { sync::Mutex::const_new(()) }; 2];
/// Locked while an upload holds part of the large pool, and waits for more.
static BLOCKED_UPLOAD_LOCK: sync::Mutex<()> = sync::Mutex::const_new(());

#[derive(Clone, Copy, Default, PartialEq)]
pub enum RequestKind {
    /// It may have a body, so the client determines its duration.
    #[default]
    Upload,
    /// It has no body and changes nothing, so the client can repeat it.
    Query,
}

#[derive(Clone, Copy)]
pub enum Pool {
    Small,
    Large,
}

/// What one request holds. Dropping it releases that.
#[derive(Default)]
pub struct Allocation {
    kind: RequestKind,
    /// By [`Pool`]. At most one is positive.
    byte_counts: Mutex<[usize; 2]>,
    growth_guard: sync::Mutex<Option<MutexGuard<'static, ()>>>,
}

impl Allocation {
    pub fn new(kind: RequestKind) -> Self {
        Self { kind, byte_counts: Mutex::default(), growth_guard: sync::Mutex::default() }
    }

    pub fn is_large(&self) -> bool {
        self.get_large_bytes() > 0
    }

    pub fn get_large_bytes(&self) -> usize {
        self.byte_counts.lock()[Pool::Large as usize]
    }

    /// Returns what the other requests hold of the large pool.
    pub fn get_other_large_bytes(&self) -> usize {
        let totals = TOTALS.lock();
        totals[Pool::Large as usize] - self.get_large_bytes()
    }

    /// Holds `byte_count` of `pool` in place of the present bytes, if that pool then has at most `capacity`.
    pub fn try_resize(&self, pool: Pool, byte_count: usize, capacity: usize) -> bool {
        let (mut totals, mut held) = (TOTALS.lock(), self.byte_counts.lock());
        let other_bytes = totals[pool as usize] - held[pool as usize];
        if other_bytes.saturating_add(byte_count) > capacity {
            return false;
        }
        let was_large = held[Pool::Large as usize] > 0;
        *totals = [totals[0] - held[0], totals[1] - held[1]];
        *held = [0; 2];
        held[pool as usize] = byte_count;
        totals[pool as usize] += byte_count;
        if was_large {
            RELEASES.notify_waiters();
        }
        true
    }

    /// Waits until the large pool has room for `byte_count`, which must be at most `capacity`. If the request
    /// `can_grow` later, it first waits for the other such requests of its kind.
    pub async fn resize_large(
        &self,
        byte_count: usize,
        capacity: usize,
        can_grow: bool,
    ) -> Result<(), ApiError> {
        let mut guard = self.growth_guard.lock().await;
        if can_grow && guard.is_none() {
            *guard = Some(GROWTH_LOCKS[self.kind as usize].lock().await);
        }
        let mut blocked_guard = None;
        loop {
            let release = RELEASES.notified();
            if self.try_resize(Pool::Large, byte_count, capacity) {
                break;
            }
            match self.kind {
                _ if !self.is_large() => {}
                RequestKind::Upload if blocked_guard.is_none() => {
                    blocked_guard = Some(BLOCKED_UPLOAD_LOCK.lock().await);
                    RELEASES.notify_waiters();
                }
                RequestKind::Query if BLOCKED_UPLOAD_LOCK.try_lock().is_err() => {
                    let message = "an upload needs the memory of this request; try again";
                    return Err(ApiError::new(ErrorCode::NoQuorum, message));
                }
                _ => {}
            }
            release.await;
        }
        guard.take_if(|_| !can_grow);
        Ok(())
    }

    /// Ends the growth of the request, and releases what it holds beyond `byte_count`.
    pub fn shrink_to(&self, byte_count: usize) {
        let pool = if self.is_large() { Pool::Large } else { Pool::Small };
        let byte_count = byte_count.min(self.byte_counts.lock()[pool as usize]);
        self.try_resize(pool, byte_count, usize::MAX);
        if let Ok(mut guard) = self.growth_guard.try_lock() {
            *guard = None;
        }
    }
}

impl Drop for Allocation {
    fn drop(&mut self) {
        self.shrink_to(0);
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[tokio::test]
    async fn query_runs_beside_an_upload_and_fails_if_both_wait() {
        // The pool is global, so this exceeds what other tests hold.
        let (unit_bytes, capacity) = (usize::MAX / 16, usize::MAX / 2);
        let [upload, query] = [RequestKind::Upload, RequestKind::Query].map(Allocation::new);
        upload.resize_large(3 * unit_bytes, capacity, true).await.unwrap();
        query.resize_large(3 * unit_bytes, capacity, true).await.unwrap();
        let (query_result, upload_result) = tokio::join!(
            async move { query.resize_large(6 * unit_bytes, capacity, true).await },
            upload.resize_large(6 * unit_bytes, capacity, true)
        );
        assert_eq!(query_result.unwrap_err().code, ErrorCode::NoQuorum);
        upload_result.unwrap();
    }
}
