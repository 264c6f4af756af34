//! A few recently used values by blob hash. Concurrent callers compute each value once.

use std::{collections::VecDeque, sync::Arc};

use parking_lot::Mutex;
use shunter_ledger::BlobHash;
use tokio::sync::OnceCell;

struct Entry<Value> {
    hash: BlobHash,
    byte_count: usize,
    cell: Arc<OnceCell<Value>>,
}

pub(crate) struct BlobCells<Value, const CAPACITY: usize> {
    /// Most recently used first.
    entries: Mutex<VecDeque<Entry<Value>>>,
    /// Applies to all entries but the first.
    max_bytes: usize,
}

impl<Value, const CAPACITY: usize> BlobCells<Value, CAPACITY> {
    pub fn new(max_bytes: usize) -> Self {
        Self { entries: Mutex::default(), max_bytes }
    }

    /// `byte_count` bounds the size of the value.
    pub fn get_cell(&self, hash: BlobHash, byte_count: usize) -> Arc<OnceCell<Value>> {
        let (mut entries, mut room_bytes) = (self.entries.lock(), self.max_bytes);
        let index = entries.iter().position(|entry| entry.hash == hash);
        let entry = index.and_then(|index| entries.remove(index));
        entries.retain(|other| {
            room_bytes.checked_sub(other.byte_count).map(|rest| room_bytes = rest).is_some()
        });
        entries.push_front(entry.unwrap_or(Entry { hash, byte_count, cell: Arc::default() }));
        entries.truncate(CAPACITY);
        entries[0].cell.clone()
    }

    pub fn clear_cells(&self) {
        self.entries.lock().clear();
    }

    pub fn contains_value(&self, hash: BlobHash) -> bool {
        self.entries.lock().iter().any(|entry| entry.hash == hash && entry.cell.initialized())
    }
}
