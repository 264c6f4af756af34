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
        if byte_count < self.unit_bytes {
            return None;
        }
        let unit_count = byte_count.div_ceil(self.unit_bytes).min(UNIT_COUNT);
        self.units.clone().acquire_many_owned(unit_count as u32).await.ok()
    }
}
