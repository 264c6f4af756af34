//! An `f64` that threads share without ordering guarantees.

use std::sync::atomic::{AtomicU64, Ordering::Relaxed};

#[derive(Debug, Default)]
pub(crate) struct AtomicFloat(AtomicU64);

impl AtomicFloat {
    pub fn new(value: f64) -> Self {
        Self(AtomicU64::new(value.to_bits()))
    }

    #[inline]
    pub fn load(&self) -> f64 {
        f64::from_bits(self.0.load(Relaxed))
    }

    /// Skips a write of the current value, which would evict the cache line from all readers.
    #[inline]
    pub fn store(&self, value: f64) {
        if self.0.load(Relaxed) != value.to_bits() {
            self.0.store(value.to_bits(), Relaxed);
        }
    }
}
