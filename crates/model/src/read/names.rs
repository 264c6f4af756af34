//! The names of rows or columns, in index order, with lookup by name.
//!
//! One lookup per nonzero dominates the time to read a large model, and cache misses dominate the
//! lookup. So names are packed in one buffer, and a hash slot points directly at its name.

use std::{hash::BuildHasher, ops::Range};

use hashbrown::{HashTable, hash_table::Entry};

use super::{
    error::{OUT_OF_MEMORY, ParseResult, bail},
    text::{check_name_length, decode_text},
};

/// The limit on rows and on columns; 250 times the full-size weekly model.
pub(super) const MAX_DIMENSION: usize = 100_000_000;
pub(super) const PREFETCH_BATCH_SIZE: usize = 64;
/// A smaller table stays in the cache.
const MIN_PREFETCHED_NAME_COUNT: usize = 100_000;

#[derive(Clone, Copy)]
struct Slot {
    start: u32,
    end: u32,
    index: u32,
}

impl Slot {
    fn get_range(self) -> Range<usize> {
        self.start as usize..self.end as usize
    }
}

#[derive(Default)]
pub(super) struct NameTable {
    bytes: Vec<u8>,
    ends: Vec<u32>,
    slots: HashTable<Slot>,
    /// The seed is random, so that no file can force collisions.
    hasher: foldhash::fast::RandomState,
}

impl NameTable {
    #[inline]
    pub fn find_index(&self, name: &[u8]) -> Option<usize> {
        let is_match = |slot: &Slot| self.bytes[slot.get_range()] == *name;
        self.slots.find(self.hasher.hash_one(name), is_match).map(|slot| slot.index as usize)
    }

    /// Loads into the cache what a lookup of each of the first `names` reads. The loops have no
    /// unpredictable branch, so their cache misses overlap, unlike those of single lookups.
    pub fn prefetch_names<'a>(&self, names: impl Iterator<Item = &'a [u8]>) {
        if self.ends.len() < MIN_PREFETCHED_NAME_COUNT {
            return;
        }
        let (mut hashes, mut count) = ([0; PREFETCH_BATCH_SIZE], 0);
        for (hash, name) in hashes.iter_mut().zip(names) {
            (*hash, count) = (self.hasher.hash_one(name), count + 1);
        }
        let mut starts = [0; PREFETCH_BATCH_SIZE];
        for (start, &hash) in starts.iter_mut().zip(&hashes[..count]) {
            *start = self.slots.find(hash, |_| true).map_or(0, |slot| slot.start as usize);
        }
        std::hint::black_box(starts.map(|start| self.bytes.get(start).copied()));
    }

    #[inline]
    pub fn get_name(&self, index: usize) -> &[u8] {
        let start = index.checked_sub(1).map_or(0, |previous| self.ends[previous]);
        &self.bytes[start as usize..self.ends[index] as usize]
    }

    pub fn count_bytes(&self) -> usize {
        self.bytes.len()
    }

    pub fn count_names(&self) -> usize {
        self.ends.len()
    }

    /// Appends `name` and returns its index, or `None` if it is already present.
    pub fn insert_name(&mut self, name: &[u8]) -> ParseResult<Option<usize>> {
        check_name_length(name)?;
        let (start, index) = (self.bytes.len() as u32, self.ends.len());
        let Ok(end) = u32::try_from(self.bytes.len() + name.len()) else {
            bail!("the row or column names exceed the limit of 4 GiB");
        };
        if index == MAX_DIMENSION {
            bail!("the row or column count exceeds the limit of {MAX_DIMENSION}");
        }
        let hash_slot = |slot: &Slot| self.hasher.hash_one(&self.bytes[slot.get_range()]);
        if self.slots.try_reserve(1, hash_slot).is_err()
            || self.bytes.try_reserve(name.len()).is_err()
            || self.ends.try_reserve(1).is_err()
        {
            bail!("{OUT_OF_MEMORY}");
        }
        let Entry::Vacant(entry) = self.slots.entry(
            self.hasher.hash_one(name),
            |slot| self.bytes[slot.get_range()] == *name,
            |slot| self.hasher.hash_one(&self.bytes[slot.get_range()]),
        ) else {
            return Ok(None);
        };
        entry.insert(Slot { start, end, index: index as u32 });
        self.bytes.extend(name);
        self.ends.push(end);
        Ok(Some(index))
    }

    pub fn into_strings(self) -> Vec<String> {
        (0..self.ends.len()).map(|index| decode_text(self.get_name(index))).collect()
    }
}
