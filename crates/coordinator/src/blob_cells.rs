//! A few recently used values by blob hash. Concurrent callers compute each value once.

use std::{collections::VecDeque, sync::Arc};

use parking_lot::Mutex;
use shunter_ledger::BlobHash;
use tokio::sync::OnceCell;

/// Most recently used first.
pub(crate) struct BlobCells<Value, const CAPACITY: usize>(
    Mutex<VecDeque<(BlobHash, Arc<OnceCell<Value>>)>>,
);

impl<Value, const CAPACITY: usize> Default for BlobCells<Value, CAPACITY> {
    fn default() -> Self {
        Self(Mutex::default())
    }
}

impl<Value, const CAPACITY: usize> BlobCells<Value, CAPACITY> {
    pub fn get_cell(&self, hash: BlobHash) -> Arc<OnceCell<Value>> {
        let mut cells = self.0.lock();
        let index = cells.iter().position(|(other, _)| *other == hash);
        let entry = index.and_then(|index| cells.remove(index));
        cells.push_front(entry.unwrap_or_else(|| (hash, Arc::default())));
        cells.truncate(CAPACITY);
        cells[0].1.clone()
    }

    pub fn clear_cells(&self) {
        self.0.lock().clear();
    }

    pub fn contains_value(&self, hash: BlobHash) -> bool {
        self.0.lock().iter().any(|(other, cell)| *other == hash && cell.initialized())
    }
}
