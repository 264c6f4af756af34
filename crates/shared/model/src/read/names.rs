//! The names of rows or columns, in index order, with lookup by name.
//!
//! One lookup per nonzero dominates the time to read a large model, and cache misses dominate the
//! lookup. So a hash slot holds a short name itself, and points directly at a longer one.

use std::hash::BuildHasher;

use shunter_parallel::map_indices;

use super::{
    error::{OUT_OF_MEMORY, ParseResult, bail},
    text::{check_name_length, decode_text},
};

/// The limit on rows and on columns; 250 times the full-size weekly model.
pub(super) const MAX_DIMENSION: usize = 100_000_000;
pub(super) const PREFETCH_BATCH_SIZE: usize = 64;
/// A smaller table stays in the cache.
const MIN_PREFETCHED_NAME_COUNT: usize = 30_000;
/// Marks a key that holds a hash and a length, instead of the bytes of its name.
const HASHED_KEY_FLAG: u64 = 1 << 63;
const KEY_LENGTH_BIT_COUNT: u32 = 13;

#[derive(Clone, Copy, Default)]
struct Slot {
    /// 0 in an empty slot.
    key: u64,
    start: u32,
    index: u32,
}

/// It probes linearly, which reads one cache line where `hashbrown` reads two (`journal/decisions/serial-path.md`).
#[derive(Default)]
pub(super) struct NameTable {
    bytes: Vec<u8>,
    ends: Vec<u32>,
    /// Empty, or a power of two of which at most half are in use.
    slots: Vec<Slot>,
    /// The seed is random, so that no file can force collisions.
    hasher: foldhash::quality::RandomState,
}

impl NameTable {
    #[inline]
    fn compute_key(&self, name: &[u8]) -> u64 {
        let length = name.len() as u64;
        match name.first_chunk::<4>().zip(name.last_chunk::<4>()) {
            None => {
                name.iter().fold(0, |key, &byte| key << 8 | u64::from(byte)) | (length + 1) << 56
            }
            Some((&first, &last)) if length < 8 || length == 8 && last[3].is_ascii_graphic() => {
                let [first, last] = [first, last].map(|bytes| u64::from(u32::from_le_bytes(bytes)));
                first | last << (8 * (length - 4)) | if length < 8 { (length + 1) << 56 } else { 0 }
            }
            _ => {
                let length = length.min((1 << KEY_LENGTH_BIT_COUNT) - 1);
                HASHED_KEY_FLAG | self.hasher.hash_one(name) << KEY_LENGTH_BIT_COUNT | length
            }
        }
    }

    /// Uses the high bits of the hash, so that growing the table writes it sequentially.
    #[inline]
    fn get_home_position(&self, key: u64) -> usize {
        ((u128::from(self.hasher.hash_one(key)) * self.slots.len() as u128) >> 64) as usize
    }

    /// Returns the position of the slot with `key` that `is_match` accepts, or else of an empty one.
    #[inline]
    fn find_position(&self, key: u64, is_match: impl Fn(Slot) -> bool) -> usize {
        let mut position = self.get_home_position(key);
        while let Some(&slot) = self.slots.get(position)
            && slot.key != 0
            && !(slot.key == key && is_match(slot))
        {
            position = (position + 1) & (self.slots.len() - 1);
        }
        position
    }

    #[inline]
    fn find_name_position(&self, key: u64, name: &[u8]) -> usize {
        self.find_position(key, |slot| {
            key < HASHED_KEY_FLAG || self.bytes[slot.start as usize..].starts_with(name)
        })
    }

    #[inline]
    fn find_index_by_key(&self, key: u64, name: &[u8]) -> Option<u32> {
        let slot = self.slots.get(self.find_name_position(key, name))?;
        (slot.key != 0).then_some(slot.index)
    }

    #[inline]
    pub fn find_index(&self, name: &[u8]) -> Option<usize> {
        self.find_index_by_key(self.compute_key(name), name).map(|index| index as usize)
    }

    /// Returns [`Self::find_index`] of each of `names`.
    pub fn find_indices(&self, names: &[&[u8]]) -> Vec<Option<u32>> {
        let mut indices = Vec::with_capacity(names.len());
        for batch in names.chunks(PREFETCH_BATCH_SIZE) {
            let keys = self.prefetch_names(batch.iter().copied());
            indices.extend(
                batch.iter().zip(keys).map(|(name, key)| self.find_index_by_key(key, name)),
            );
        }
        indices
    }

    /// Loads into the cache what a lookup of each of the first `names` reads, and returns their keys. The
    /// loops have no unpredictable branch, so their cache misses overlap, unlike those of single lookups.
    pub fn prefetch_names<'a>(
        &self,
        names: impl Iterator<Item = &'a [u8]>,
    ) -> [u64; PREFETCH_BATCH_SIZE] {
        let (mut keys, mut count) = ([0; PREFETCH_BATCH_SIZE], 0);
        for (key, name) in keys.iter_mut().zip(names) {
            (*key, count) = (self.compute_key(name), count + 1);
        }
        if self.exceeds_cache() {
            let mut starts = [0; PREFETCH_BATCH_SIZE];
            for (start, &key) in starts.iter_mut().zip(&keys[..count]) {
                *start = self.slots[self.get_home_position(key)].start
                    * u32::from(key >= HASHED_KEY_FLAG);
            }
            let bytes = starts[..count].iter().filter_map(|&start| self.bytes.get(start as usize));
            std::hint::black_box(bytes.fold(0, |bits, byte| bits ^ byte));
        }
        keys
    }

    #[inline]
    pub fn get_name(&self, index: usize) -> &[u8] {
        let start = index.checked_sub(1).map_or(0, |previous| self.ends[previous]);
        &self.bytes[start as usize..self.ends[index] as usize]
    }

    pub fn exceeds_cache(&self) -> bool {
        self.ends.len() >= MIN_PREFETCHED_NAME_COUNT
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
        if 2 * index >= self.slots.len() && self.grow_slots().is_err()
            || self.bytes.try_reserve(name.len()).is_err()
            || self.ends.try_reserve(1).is_err()
        {
            bail!("{OUT_OF_MEMORY}");
        }
        let key = self.compute_key(name);
        let position = self.find_name_position(key, name);
        if self.slots[position].key != 0 {
            return Ok(None);
        }
        self.slots[position] = Slot { key, start, index: index as u32 };
        self.bytes.extend(name);
        self.ends.push(end);
        Ok(Some(index))
    }

    #[cold]
    fn grow_slots(&mut self) -> Result<(), std::collections::TryReserveError> {
        let (mut slots, slot_count) = (Vec::new(), (2 * self.slots.len()).max(8));
        slots.try_reserve_exact(slot_count)?;
        slots.resize(slot_count, Slot::default());
        for slot in
            std::mem::replace(&mut self.slots, slots).into_iter().filter(|slot| slot.key != 0)
        {
            let position = self.find_position(slot.key, |_| false);
            self.slots[position] = slot;
        }
        Ok(())
    }

    pub fn into_strings(mut self) -> Vec<String> {
        self.slots = Vec::new();
        map_indices(self.ends.len(), |index| decode_text(self.get_name(index)))
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn names_that_differ_in_one_byte_or_in_their_length_are_distinct() {
        let mut names = Vec::from_iter((0..=10).map(|length| vec![0; length]));
        for (length, byte) in (1..=10).flat_map(|length| (1..=255).map(move |byte| (length, byte)))
        {
            for position in 0..length {
                names.push(Vec::from_iter(
                    (0..length).map(|other| if other == position { byte } else { 0 }),
                ));
            }
        }
        let mut table = NameTable::default();
        for (index, name) in names.iter().enumerate() {
            assert_eq!(table.find_index(name), None);
            assert_eq!(table.insert_name(name).ok(), Some(Some(index)));
            assert_eq!(table.insert_name(name).ok(), Some(None));
        }
        let indices = table.find_indices(&Vec::from_iter(names.iter().map(Vec::as_slice)));
        assert!(indices.into_iter().eq((0..names.len() as u32).map(Some)));
    }
}
