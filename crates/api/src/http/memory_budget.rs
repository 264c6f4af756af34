//! The memory that all requests of this process hold together.
//!
//! Small requests have their own pool, so that they do not wait for a large one. A request that waits for the
//! large pool holds none of it, unless it has the growth lock. So every holder can finish.

use parking_lot::Mutex;
use tokio::sync::{self, MutexGuard, Notify};

static TOTALS: Mutex<[usize; 2]> = Mutex::new([0; 2]);
static RELEASES: Notify = Notify::const_new();
static GROWTH_LOCK: sync::Mutex<()> = sync::Mutex::const_new(());

#[derive(Clone, Copy)]
pub enum Pool {
    Small,
    Large,
}

/// What one request holds. Dropping it releases that.
#[derive(Default)]
pub struct Allocation {
    /// By [`Pool`]. At most one is positive.
    byte_counts: Mutex<[usize; 2]>,
    growth_guard: sync::Mutex<Option<MutexGuard<'static, ()>>>,
}

impl Allocation {
    pub fn is_large(&self) -> bool {
        self.byte_counts.lock()[Pool::Large as usize] > 0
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
    /// `can_grow` later, it first waits for the other such requests.
    pub async fn resize_large(&self, byte_count: usize, capacity: usize, can_grow: bool) {
        let mut guard = self.growth_guard.lock().await;
        if can_grow && guard.is_none() {
            *guard = Some(GROWTH_LOCK.lock().await);
        }
        loop {
            let release = RELEASES.notified();
            if self.try_resize(Pool::Large, byte_count, capacity) {
                break;
            }
            release.await;
        }
        guard.take_if(|_| !can_grow);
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
