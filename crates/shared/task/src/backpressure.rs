//! Counts the bytes of messages until the last copy of their payload has left the process.

use std::sync::{
    Arc,
    atomic::{AtomicUsize, Ordering::Relaxed},
};

use bytes::Bytes;

/// What a queued message takes besides its payload.
const OVERHEAD_BYTES: usize = 128;

struct GuardedPayload<Guard>(Bytes, Guard);

impl<Guard> AsRef<[u8]> for GuardedPayload<Guard> {
    fn as_ref(&self) -> &[u8] {
        &self.0
    }
}

/// Returns the same bytes. `guard` is dropped with their last clone.
pub fn attach_guard(payload: Bytes, guard: impl Send + 'static) -> Bytes {
    Bytes::from_owner(GuardedPayload(payload, guard))
}

#[derive(Default)]
pub(crate) struct UnsentBytes(Arc<AtomicUsize>);

struct Reservation {
    total: Arc<AtomicUsize>,
    byte_count: usize,
}

impl Drop for Reservation {
    fn drop(&mut self) {
        self.total.fetch_sub(self.byte_count, Relaxed);
    }
}

impl UnsentBytes {
    pub fn get_count(&self) -> usize {
        self.0.load(Relaxed)
    }

    pub fn track_payload(&self, payload: Bytes) -> Bytes {
        let byte_count = payload.len() + OVERHEAD_BYTES;
        self.0.fetch_add(byte_count, Relaxed);
        attach_guard(payload, Reservation { total: self.0.clone(), byte_count })
    }
}
