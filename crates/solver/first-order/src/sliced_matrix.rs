//! A single-precision matrix in sliced ELLPACK format, in 4 bytes per small integer entry.
//!
//! The preconditioner acts through the step sizes, so the matrix keeps the model's coefficients,
//! which are mostly small integers and fit beside their index.

use shunter_model::SparseMatrix;

use crate::evaluation::fill_values;
use crate::executor::Executor;

pub const LANE_COUNT: usize = 16;

/// The blocks of one [`SlicedMatrix`], which is one task.
pub const PART_SIZE: usize = 64;

/// One value for each vector of a block.
pub type Lanes = [f32; LANE_COUNT];

/// Fills the unused lanes of an [`Ordering`], and is the position of a vector that it omits.
pub const NO_VECTOR: u32 = u32::MAX;

/// A longer vector is spread over all lanes, because it would pad the others of its block.
pub const LONG_VECTOR_LENGTH: usize = 96;

/// A source of up to this length is not worth prefetching.
const MAX_CACHED_SOURCE_LENGTH: usize = 1 << 15;

/// The vectors of a part leave one block free, so that long and short ones need not share a block.
const PART_VECTOR_COUNT: usize = (PART_SIZE - 1) * LANE_COUNT;

/// How an entry shares 32 bits: the signed value above the index.
#[derive(Clone, Copy, Debug)]
pub struct Packing {
    pub index_bit_count: u32,
}

impl Packing {
    /// For indices into an [`Ordering`] of `vector_count` vectors.
    pub fn new(vector_count: usize) -> Self {
        let position_count = vector_count.div_ceil(PART_VECTOR_COUNT) * PART_SIZE * LANE_COUNT;
        Self { index_bit_count: (position_count.max(1).ilog2() + 1).min(31) }
    }

    fn is_packable(self, value: f64) -> bool {
        let integer = value as i32;
        f64::from(integer) == value
            && integer << self.index_bit_count >> self.index_bit_count == integer
    }
}

/// The assignment of some of a matrix's vectors to positions, in blocks of [`LANE_COUNT`].
#[derive(Clone, Debug, Default)]
pub struct Ordering {
    pub blocks: Vec<[u32; LANE_COUNT]>,
    /// By vector.
    pub positions: Vec<u32>,
    /// By part: the leading blocks, which hold its long vectors.
    long_block_counts: Vec<usize>,
}

impl Ordering {
    /// Keeps `vectors` in their order, except that those of one part are sorted by length. `is_used`
    /// flags the same vectors, and `is_source_used` the indices whose entries count.
    pub fn new(
        executor: &Executor,
        matrix: &SparseMatrix,
        packing: Packing,
        vectors: &[u32],
        (is_used, is_source_used): (&[bool], &[bool]),
    ) -> Self {
        // In the order of the matrix, because any other would miss the cache for each vector.
        let mut lengths = vec![0u32; matrix.vector_count()];
        fill_values(executor, &mut lengths, |vector| {
            if !is_used[vector] {
                return 0;
            }
            let (mut length, mut general_count) = (0, 0);
            for (index, value) in matrix.get_vector(vector).iter() {
                length += u32::from(is_source_used[index]);
                general_count += u32::from(is_source_used[index] & !packing.is_packable(value));
            }
            let is_short = length as usize <= LONG_VECTOR_LENGTH;
            if is_short { 1 << 16 | general_count << 8 | length } else { 0 }
        });
        let parts = executor.map(vectors.chunks(PART_VECTOR_COUNT), |vectors| {
            let get_key =
                |&vector: &u32| u64::from(lengths[vector as usize]) << 32 | u64::from(vector);
            let mut keys: Vec<u64> = vectors.iter().map(get_key).collect();
            keys.sort_unstable();
            let (long, short) = keys.split_at(keys.partition_point(|key| key >> 32 == 0));
            let pad = |keys: &[u64]| {
                std::array::from_fn(|lane| keys.get(lane).map_or(NO_VECTOR, |&key| key as u32))
            };
            let blocks = long.chunks(LANE_COUNT).chain(short.chunks(LANE_COUNT)).map(pad);
            (blocks.collect::<Vec<_>>(), long.len().div_ceil(LANE_COUNT))
        });
        let mut ordering =
            Self { positions: vec![NO_VECTOR; matrix.vector_count()], ..Self::default() };
        for (index, (blocks, long_block_count)) in parts.into_iter().enumerate() {
            ordering.blocks.resize(index * PART_SIZE, [NO_VECTOR; LANE_COUNT]);
            ordering.blocks.extend(blocks);
            ordering.long_block_counts.push(long_block_count);
        }
        for (position, &vector) in (0..).zip(ordering.blocks.as_flattened()) {
            if vector != NO_VECTOR {
                ordering.positions[vector as usize] = position;
            }
        }
        ordering
    }
}

/// The entries of one block of short vectors, or of one long vector.
#[derive(Clone, Copy, Debug, Default)]
pub struct Slice {
    pub packed_end: u32,
    pub general_end: u32,
}

/// Invariant: every stored index is below `source_length`. Padding entries are 0 at index 0.
#[derive(Clone, Debug)]
pub struct SlicedMatrix {
    packing: Packing,
    source_length: usize,
    /// The blocks of the source that the entries refer to, unless the source is small.
    source_blocks: Vec<u32>,
    /// The leading blocks, which have one slice per lane. The others have one slice.
    long_block_count: usize,
    /// Starts with an empty slice.
    slices: Vec<Slice>,
    packed: Vec<[i32; LANE_COUNT]>,
    general: Vec<([i32; LANE_COUNT], Lanes)>,
}

impl SlicedMatrix {
    /// Stores the vectors in `ordering`, with their indices mapped or omitted by `source_ordering`.
    /// Returns one matrix for each part.
    pub fn build_parts(
        executor: &Executor,
        matrix: &SparseMatrix,
        packing: Packing,
        ordering: &Ordering,
        source_ordering: &Ordering,
    ) -> Vec<Self> {
        let source_length = source_ordering.blocks.len() * LANE_COUNT;
        assert!(
            source_length <= 1 << packing.index_bit_count,
            "{source_length} positions exceed the index bits"
        );
        let parts = ordering.blocks.chunks(PART_SIZE).zip(&ordering.long_block_counts);
        executor.map(parts, |(blocks, &long_block_count)| {
            let (slices, packed, general) = (vec![Slice::default()], Vec::new(), Vec::new());
            let mut part = Self {
                packing,
                source_length,
                source_blocks: Vec::new(),
                long_block_count,
                slices,
                packed,
                general,
            };
            let mut entries = Vec::new();
            touch_vectors(matrix, blocks.as_flattened());
            for (index, &vector) in blocks.as_flattened().iter().enumerate() {
                let (lane, is_long) = (index % LANE_COUNT, index / LANE_COUNT < long_block_count);
                if vector != NO_VECTOR {
                    let count = map_entries(matrix, vector, source_ordering, &mut entries);
                    let (first, stride) = if is_long { (0, 1) } else { (lane, LANE_COUNT) };
                    part.write_entries(&entries[..count], first, stride);
                }
                if is_long || lane + 1 == LANE_COUNT {
                    let (packed_end, general_end) =
                        (part.packed.len() as u32, part.general.len() as u32);
                    part.slices.push(Slice { packed_end, general_end });
                }
            }
            if source_length > MAX_CACHED_SOURCE_LENGTH {
                part.source_blocks = part.list_source_blocks();
            }
            part
        })
    }

    fn list_source_blocks(&self) -> Vec<u32> {
        let mut is_listed = vec![false; self.source_length / LANE_COUNT];
        let index_mask = (1u32 << self.packing.index_bit_count) - 1;
        let entries = self.packed.iter().chain(self.general.iter().map(|entries| &entries.0));
        let blocks =
            entries.flatten().map(|&entry| (entry as u32 & index_mask) / LANE_COUNT as u32);
        blocks.for_each(|block| is_listed[block as usize] = true);
        (0..).zip(is_listed).filter_map(|(block, flag)| flag.then_some(block)).collect()
    }

    pub fn get_source_blocks(&self) -> &[u32] {
        &self.source_blocks
    }

    /// Writes `entries` to the elements `first`, `first + stride`, ... of the unfinished slice.
    fn write_entries(&mut self, entries: &[(u32, f64)], first: usize, stride: usize) {
        let start = self.slices[self.slices.len() - 1];
        let mut packed = start.packed_end as usize * LANE_COUNT + first;
        let mut general = start.general_end as usize * LANE_COUNT + first;
        for &(index, value) in entries {
            assert!((index as usize) < self.source_length, "position {index} is out of range");
            if self.packing.is_packable(value) {
                if packed / LANE_COUNT == self.packed.len() {
                    self.packed.push(Default::default());
                }
                self.packed.as_flattened_mut()[packed] =
                    (value as i32) << self.packing.index_bit_count | index as i32;
                packed += stride;
            } else {
                if general / LANE_COUNT == self.general.len() {
                    self.general.push(Default::default());
                }
                let (indices, values) = &mut self.general[general / LANE_COUNT];
                (indices[general % LANE_COUNT], values[general % LANE_COUNT]) =
                    (index as i32, value as f32);
                general += stride;
            }
        }
    }

    /// Returns the time of a product and the update of its vectors, in gathers.
    pub fn estimate_work(&self) -> usize {
        self.packed.len() + self.general.len() + 2 * self.slices.len()
    }

    pub fn get_packing(&self) -> Packing {
        self.packing
    }

    pub fn get_source_length(&self) -> usize {
        self.source_length
    }

    /// Fills one product for each block. `multiply_slice` returns the lane sums of packed and general
    /// entries.
    #[inline(always)]
    pub fn multiply_with(
        &self,
        products: &mut [Lanes],
        multiply_slice: impl Fn(&[[i32; LANE_COUNT]], &[([i32; LANE_COUNT], Lanes)]) -> Lanes,
    ) {
        let long_count = self.long_block_count * LANE_COUNT;
        for (index, pair) in self.slices.windows(2).enumerate() {
            let packed = &self.packed[pair[0].packed_end as usize..pair[1].packed_end as usize];
            let general = &self.general[pair[0].general_end as usize..pair[1].general_end as usize];
            let sums = multiply_slice(packed, general);
            match index.checked_sub(long_count) {
                Some(block) => products[self.long_block_count + block] = sums,
                None => products.as_flattened_mut()[index] = sums.iter().sum(),
            }
        }
    }
}

/// Loads the ends of `vectors` into the cache. These loads do not depend on each other, so their misses
/// overlap.
fn touch_vectors(matrix: &SparseMatrix, vectors: &[u32]) {
    let (starts, indices, values) = (&*matrix.starts, &*matrix.indices, &*matrix.values);
    let ends =
        vectors.iter().filter_map(|&vector| starts.get(vector as usize..vector as usize + 2));
    let entries = ends.flat_map(|ends| [ends[0] as usize, (ends[1] as usize).wrapping_sub(1)]);
    let read_entry = |entry: usize| Some(u64::from(*indices.get(entry)?) ^ values[entry].to_bits());
    std::hint::black_box(entries.filter_map(read_entry).fold(0, |sum, bits| sum ^ bits));
}

/// Writes the `(position, value)` of the entries that `source_ordering` keeps to the front of `entries`,
/// and returns their count. It has no branch per entry, because the omitted ones are unpredictable.
fn map_entries(
    matrix: &SparseMatrix,
    vector: u32,
    source_ordering: &Ordering,
    entries: &mut Vec<(u32, f64)>,
) -> usize {
    let (vector, mut count) = (matrix.get_vector(vector as usize), 0);
    entries.resize(entries.len().max(vector.len()), (0, 0.0));
    for (index, value) in vector.iter() {
        entries[count] = (source_ordering.positions[index], value);
        count += usize::from(source_ordering.positions[index] != NO_VECTOR);
    }
    count
}
