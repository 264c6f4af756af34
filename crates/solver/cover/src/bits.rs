//! Bit sets and bit matrices, in words of 64 bits.

pub const WORD_BITS: usize = 64;

/// A matrix of bit vectors, each `stride` words long.
#[derive(Clone, Debug, Default, PartialEq)]
pub struct BitMatrix {
    pub words: Vec<u64>,
    pub stride: usize,
}

impl BitMatrix {
    pub fn from_vectors<'a>(vectors: impl Iterator<Item = &'a [u32]>, bit_count: usize) -> Self {
        let mut matrix = Self { words: Vec::new(), stride: bit_count.div_ceil(WORD_BITS) };
        for indices in vectors {
            let start = matrix.words.len();
            matrix.words.resize(start + matrix.stride, 0);
            for &index in indices {
                matrix.words[start + index as usize / WORD_BITS] |= 1 << (index % 64);
            }
        }
        matrix
    }

    #[inline]
    pub fn get_vector(&self, index: usize) -> &[u64] {
        &self.words[index * self.stride..][..self.stride]
    }
}

/// Makes `words` the set `0..bit_count`.
#[inline]
pub fn fill_bits(words: &mut Vec<u64>, bit_count: usize) {
    words.clear();
    words.resize(bit_count / WORD_BITS, u64::MAX);
    if !bit_count.is_multiple_of(WORD_BITS) {
        words.push((1 << (bit_count % WORD_BITS)) - 1);
    }
}

#[inline]
pub fn has_bit(words: &[u64], index: usize) -> bool {
    words[index / WORD_BITS] >> (index % WORD_BITS) & 1 == 1
}

#[inline]
pub fn clear_bit(words: &mut [u64], index: usize) {
    words[index / WORD_BITS] &= !(1 << (index % WORD_BITS));
}

#[inline]
pub fn count_bits(words: &[u64]) -> usize {
    words.iter().map(|word| word.count_ones() as usize).sum()
}

/// Calls `visit` with the index of each set bit, in ascending order.
#[inline(always)]
pub fn visit_bits(words: &[u64], mut visit: impl FnMut(usize)) {
    for (word_index, mut word) in words.iter().copied().enumerate() {
        while word != 0 {
            visit(word_index * WORD_BITS + word.trailing_zeros() as usize);
            word &= word - 1;
        }
    }
}
