//! Finds the index of a leaf by its id.
//!
//! A large tree misses the cache on every access, so the tables use linear probing: an access
//! touches one cache line, whose address is known early enough to prefetch it.

use prefetch_index::prefetch_index;
use shunter_tree::LeafId;

use super::{LeafNode, slab::Slab};

/// A table that grows moves all its entries during one commit, so each holds a small share.
const TABLE_COUNT: usize = 256;
const MIN_TABLE_LENGTH: usize = 4;
const STAGED_COUNT: usize = 16;

/// Part of an id. An id is a hash, so its bytes are uniform.
#[derive(Clone, Copy, PartialEq, Eq)]
struct Key {
    table: u8,
    /// Stored in the table, so that neither growth nor a failed comparison reads the leaf.
    fingerprint: u32,
}

impl From<LeafId> for Key {
    fn from(LeafId([first, second, third, fourth, table, ..]): LeafId) -> Self {
        Self { table, fingerprint: u32::from_le_bytes([first, second, third, fourth]) }
    }
}

#[derive(Clone, Copy, PartialEq, Eq)]
struct Entry {
    fingerprint: u32,
    leaf_index: u32,
}

impl Entry {
    const EMPTY: Self = Self { fingerprint: 0, leaf_index: u32::MAX };
}

pub(super) struct IdIndex {
    tables: Box<[Table; TABLE_COUNT]>,
    /// A ring of the newest entries with their tables. They wait here for their prefetch.
    staged: [(u8, Entry); STAGED_COUNT],
    oldest_staged: usize,
}

impl IdIndex {
    pub fn new(leaves: &Slab<LeafNode>) -> Self {
        let length = (2 * leaves.value_count() / TABLE_COUNT).next_power_of_two();
        let mut index = Self {
            tables: Box::new(std::array::from_fn(|_| Table::new(length.max(MIN_TABLE_LENGTH)))),
            staged: [(0, Entry::EMPTY); STAGED_COUNT],
            oldest_staged: 0,
        };
        leaves.iter_values().for_each(|(leaf_index, leaf)| index.insert_leaf(leaf.id, leaf_index));
        index
    }

    pub fn prefetch_entry(&self, id: LeafId) {
        let key = Key::from(id);
        let table = &self.tables[usize::from(key.table)];
        prefetch_index(&table.entries, table.get_home(key.fingerprint));
    }

    pub fn find_leaf(&self, id: LeafId, leaves: &Slab<LeafNode>) -> Option<u32> {
        self.find_candidate(id, |leaf_index| leaves.get_value(leaf_index).id == id)
    }

    /// Returns the first leaf that has the fingerprint of `id` and satisfies `is_match`.
    pub fn find_candidate(&self, id: LeafId, is_match: impl Fn(u32) -> bool) -> Option<u32> {
        let Key { table, fingerprint } = id.into();
        let is_match =
            |entry: Entry| entry.fingerprint == fingerprint && is_match(entry.leaf_index);
        let table = &self.tables[usize::from(table)];
        let entry = match table.find_position(fingerprint, is_match) {
            Ok(position) => table.entries[position],
            Err(_) => {
                self.staged.iter().find(|&&(_, entry)| entry != Entry::EMPTY && is_match(entry))?.1
            }
        };
        Some(entry.leaf_index)
    }

    pub fn insert_leaf(&mut self, id: LeafId, leaf_index: u32) {
        self.prefetch_entry(id);
        let Key { table, fingerprint } = id.into();
        let newest = (table, Entry { fingerprint, leaf_index });
        let (table, entry) = std::mem::replace(&mut self.staged[self.oldest_staged], newest);
        self.oldest_staged = (self.oldest_staged + 1) % STAGED_COUNT;
        if entry != Entry::EMPTY {
            self.tables[usize::from(table)].insert_entry(entry);
        }
    }

    pub fn remove_leaf(&mut self, id: LeafId, leaf_index: u32) {
        let key = Key::from(id);
        let table = &mut self.tables[usize::from(key.table)];
        match table.find_position(key.fingerprint, |entry| entry.leaf_index == leaf_index) {
            Ok(position) => table.remove_entry(position),
            Err(_) => {
                let staged =
                    self.staged.iter_mut().find(|(_, entry)| entry.leaf_index == leaf_index);
                staged.expect("each leaf is indexed").1 = Entry::EMPTY;
            }
        }
    }
}

/// At most half full. No empty entry lies between an entry and its home.
struct Table {
    /// The length is a power of two.
    entries: Vec<Entry>,
    entry_count: usize,
}

impl Table {
    fn new(length: usize) -> Self {
        Self { entries: vec![Entry::EMPTY; length], entry_count: 0 }
    }

    fn get_home(&self, fingerprint: u32) -> usize {
        self.wrap_position(fingerprint as usize)
    }

    fn wrap_position(&self, position: usize) -> usize {
        position & (self.entries.len() - 1)
    }

    /// Returns the position of the first match, or else that of the first empty entry.
    fn find_position(
        &self,
        fingerprint: u32,
        is_match: impl Fn(Entry) -> bool,
    ) -> Result<usize, usize> {
        let mut position = self.get_home(fingerprint);
        loop {
            match self.entries[position] {
                Entry::EMPTY => return Err(position),
                entry if is_match(entry) => return Ok(position),
                _ => position = self.wrap_position(position + 1),
            }
        }
    }

    fn insert_entry(&mut self, entry: Entry) {
        if 2 * self.entry_count >= self.entries.len() {
            self.grow_table();
        }
        let (Ok(position) | Err(position)) = self.find_position(entry.fingerprint, |_| false);
        self.entries[position] = entry;
        self.entry_count += 1;
    }

    /// Moves later entries back into the hole, where their homes allow it.
    fn remove_entry(&mut self, mut hole: usize) {
        let mut position = self.wrap_position(hole + 1);
        while self.entries[position] != Entry::EMPTY {
            let entry = self.entries[position];
            let get_distance = |start: usize| self.wrap_position(position.wrapping_sub(start));
            if get_distance(self.get_home(entry.fingerprint)) >= get_distance(hole) {
                self.entries[hole] = entry;
                hole = position;
            }
            position = self.wrap_position(position + 1);
        }
        self.entries[hole] = Entry::EMPTY;
        self.entry_count -= 1;
    }

    #[cold]
    fn grow_table(&mut self) {
        let old_table = std::mem::replace(self, Self::new(2 * self.entries.len()));
        let entries = old_table.entries.into_iter().filter(|&entry| entry != Entry::EMPTY);
        entries.for_each(|entry| self.insert_entry(entry));
    }
}
