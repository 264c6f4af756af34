//! Values in chunks that a clone shares until one side writes to them.
//!
//! A snapshot clones the ledger under its lock, so that clone must not copy millions of nodes.
//! Free entries are reused in order of address, so the nodes of one refinement share cache lines.

use std::num::NonZero;

use prefetch_index::prefetch_index;
// Unlike `std::sync::Arc`, it tests for a unique owner without an atomic read-modify-write.
use triomphe::Arc;

const CHUNK_LENGTH: usize = 256;
const WORD_BITS: usize = u64::BITS as usize;
/// The slab grows, instead of starting another pass, while less than one in this many entries is free.
const MAX_ENTRIES_PER_FREE_ENTRY: usize = 4;
/// Leaves one bit of an index for a tag, and the highest values for sentinels.
const MAX_CAPACITY: usize = (1 << 31) - CHUNK_LENGTH;

#[derive(Clone)]
pub(super) struct Slab<T> {
    chunks: Vec<Arc<[T; CHUNK_LENGTH]>>,
    /// One bit for each entry.
    occupied_words: Vec<u64>,
    /// The word at which the search for a free entry continues.
    cursor: usize,
    value_count: usize,
}

impl<T: Copy> Slab<T> {
    pub fn new() -> Self {
        Self { chunks: Vec::new(), occupied_words: Vec::new(), cursor: 0, value_count: 0 }
    }

    pub fn value_count(&self) -> usize {
        self.value_count
    }

    pub fn capacity(&self) -> usize {
        self.chunks.len() * CHUNK_LENGTH
    }

    pub fn get_value(&self, index: u32) -> &T {
        &self.chunks[index as usize / CHUNK_LENGTH][index as usize % CHUNK_LENGTH]
    }

    pub fn prefetch_value(&self, index: u32) {
        prefetch_index(
            self.chunks[index as usize / CHUNK_LENGTH].as_slice(),
            index as usize % CHUNK_LENGTH,
        );
    }

    #[inline(always)]
    pub fn get_value_mut(&mut self, index: u32) -> &mut T {
        let chunk = &mut self.chunks[index as usize / CHUNK_LENGTH];
        if !chunk.is_unique() {
            copy_chunk(chunk);
        }
        &mut Arc::get_mut(chunk).expect("the chunk is unique")[index as usize % CHUNK_LENGTH]
    }

    #[inline(always)]
    pub fn insert_value(&mut self, value: T) -> u32 {
        let word = loop {
            match self.occupied_words.get_mut(self.cursor) {
                Some(&mut u64::MAX) => self.cursor += 1,
                Some(word) => break word,
                None => self.restart_or_grow(value),
            }
        };
        let bit = word.trailing_ones();
        *word |= 1 << bit;
        let index = (self.cursor * WORD_BITS) as u32 + bit;
        *self.get_value_mut(index) = value;
        self.value_count += 1;
        index
    }

    pub fn remove_value(&mut self, index: u32) {
        self.occupied_words[index as usize / WORD_BITS] &= !(1 << (index as usize % WORD_BITS));
        self.value_count -= 1;
    }

    pub fn iter_values(&self) -> impl Iterator<Item = (u32, &T)> {
        (0..self.word_count()).flat_map(|word_index| self.iter_word(word_index))
    }

    pub fn word_count(&self) -> usize {
        self.occupied_words.len()
    }

    /// Iterates over the values of one word of the occupancy bitmap.
    pub fn iter_word(&self, word_index: usize) -> impl Iterator<Item = (u32, &T)> {
        let mut word = self.occupied_words[word_index];
        std::iter::from_fn(move || {
            let index = (word_index * WORD_BITS) as u32 + NonZero::new(word)?.trailing_zeros();
            word &= word - 1;
            Some((index, self.get_value(index)))
        })
    }

    #[cold]
    fn restart_or_grow(&mut self, filler: T) {
        if (self.capacity() - self.value_count) * MAX_ENTRIES_PER_FREE_ENTRY > self.capacity() {
            self.cursor = 0;
        } else {
            assert!(self.capacity() < MAX_CAPACITY, "node count exceeds {MAX_CAPACITY}");
            self.chunks.push(Arc::new([filler; CHUNK_LENGTH]));
            self.occupied_words.extend([0; CHUNK_LENGTH / WORD_BITS]);
        }
    }
}

/// Out of line, because its stack frame holds a whole chunk.
#[cold]
#[inline(never)]
fn copy_chunk<T: Copy>(chunk: &mut Arc<[T; CHUNK_LENGTH]>) {
    *chunk = Arc::new(**chunk);
}
