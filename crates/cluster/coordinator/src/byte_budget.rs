//! Limits the memory of concurrent operations whose number follows that of the running jobs.

use std::sync::Arc;

use tokio::sync::{OwnedSemaphorePermit, Semaphore};

/// An operation below one unit never waits.
const UNIT_COUNT: usize = 256;

/// Dropping it returns the bytes to their budget.
pub(crate) type BytePermit = Option<OwnedSemaphorePermit>;

pub(crate) struct ByteBudget {
    units: Arc<Semaphore>,
    unit_bytes: usize,
}

impl ByteBudget {
    pub fn new(capacity_bytes: usize) -> Self {
        let unit_bytes = (capacity_bytes / UNIT_COUNT).max(1);
        Self { units: Arc::new(Semaphore::new(UNIT_COUNT)), unit_bytes }
    }

    /// Waits in the order of the calls. A `byte_count` above the capacity takes all of it.
    pub async fn acquire_bytes(&self, byte_count: usize) -> BytePermit {
        self.units.clone().acquire_many_owned(self.count_units(byte_count)?).await.ok()
    }

    /// Returns `None` if [`Self::acquire_bytes`] would wait.
    pub fn try_acquire_bytes(&self, byte_count: usize) -> Option<BytePermit> {
        let acquire_units = |unit_count| self.units.clone().try_acquire_many_owned(unit_count);
        self.count_units(byte_count).map(acquire_units).transpose().ok()
    }

    fn count_units(&self, byte_count: usize) -> Option<u32> {
        let unit_count = byte_count.div_ceil(self.unit_bytes).min(UNIT_COUNT);
        (byte_count >= self.unit_bytes).then_some(unit_count as u32)
    }
}
