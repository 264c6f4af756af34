//! A single-precision matrix in sliced ELLPACK format, in 4 bytes per small integer entry.
//!
//! The preconditioner acts through the step sizes, so the matrix keeps the model's coefficients,
//! which are mostly small integers and fit beside their index.

use shunter_model::SparseMatrix;

pub const LANE_COUNT: usize = 16;

/// One value for each vector of a block.
pub type Lanes = [f32; LANE_COUNT];

/// Fills the unused lanes of an [`Ordering`].
pub const NO_VECTOR: u32 = u32::MAX;

/// A longer vector is spread over all lanes, because it would pad the others of its block.
pub const LONG_VECTOR_LENGTH: usize = 96;

/// Vectors are sorted by length only within windows of this size, to keep their locality.
const SORTING_WINDOW: usize = 2048;

/// How an entry shares 32 bits: the signed value above the index.
#[derive(Clone, Copy, Debug)]
pub struct Packing {
    pub index_bit_count: u32,
}

impl Packing {
    /// `dimension` is the unpadded length of the vectors. Two partial blocks may pad it.
    pub fn new(dimension: usize) -> Self {
        Self { index_bit_count: ((dimension + 2 * LANE_COUNT).ilog2() + 1).min(31) }
    }

    fn is_packable(self, value: f64) -> bool {
        let integer = value as i32;
        f64::from(integer) == value
            && integer << self.index_bit_count >> self.index_bit_count == integer
    }
}

/// The assignment of a matrix's vectors to positions, in blocks of [`LANE_COUNT`].
#[derive(Clone, Debug)]
pub struct Ordering {
    pub blocks: Vec<[u32; LANE_COUNT]>,
    /// By vector.
    pub positions: Vec<u32>,
}

impl Ordering {
    /// `vectors` lists each vector of `matrix` once, in the preferred order.
    pub fn new(matrix: &SparseMatrix, packing: Packing, vectors: Vec<u32>) -> Self {
        let (long, mut short): (Vec<u32>, Vec<u32>) = vectors
            .into_iter()
            .partition(|&vector| matrix.get_vector(vector as usize).len() > LONG_VECTOR_LENGTH);
        for window in short.chunks_mut(SORTING_WINDOW) {
            window.sort_by_cached_key(|&vector| {
                let values = matrix.get_vector(vector as usize).values;
                (values.iter().filter(|&&value| !packing.is_packable(value)).count() << 8
                    | values.len()) as u16
            });
        }
        let pad =
            |vectors: &[u32]| std::array::from_fn(|lane| *vectors.get(lane).unwrap_or(&NO_VECTOR));
        // The long blocks are spread evenly, so that equal ranges of blocks are equal work.
        let short_count = short.len().div_ceil(LANE_COUNT);
        let long_count = long.len().div_ceil(LANE_COUNT);
        let mut short_blocks = short.chunks(LANE_COUNT).map(pad);
        let mut blocks = Vec::with_capacity(short_count + long_count);
        for (number, vectors) in long.chunks(LANE_COUNT).enumerate() {
            blocks.push(pad(vectors));
            let count = short_count * (number + 1) / long_count - short_count * number / long_count;
            blocks.extend(short_blocks.by_ref().take(count));
        }
        blocks.extend(short_blocks);
        let mut positions = vec![0; matrix.vector_count()];
        for (position, &vector) in
            blocks.as_flattened().iter().enumerate().filter(|entry| *entry.1 != NO_VECTOR)
        {
            positions[vector as usize] = position as u32;
        }
        Self { blocks, positions }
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
    /// Block `b` has the slices after `block_starts[b]`, up to `block_starts[b + 1]`: one, or one per lane.
    block_starts: Vec<u32>,
    slices: Vec<Slice>,
    packed: Vec<[i32; LANE_COUNT]>,
    general: Vec<([i32; LANE_COUNT], Lanes)>,
}

impl SlicedMatrix {
    /// Stores the vectors of `matrix` in `ordering`, with their indices mapped by `source_ordering`.
    pub fn new(
        matrix: &SparseMatrix,
        packing: Packing,
        ordering: &Ordering,
        source_ordering: &Ordering,
    ) -> Self {
        let source_length = source_ordering.blocks.len() * LANE_COUNT;
        assert!(
            source_length <= 1 << packing.index_bit_count,
            "{source_length} positions exceed the index bits"
        );
        let mut sliced = Self {
            packing,
            source_length,
            block_starts: vec![0],
            slices: vec![Slice::default()],
            packed: Vec::with_capacity(matrix.values.len() / LANE_COUNT),
            general: Vec::new(),
        };
        for block in &ordering.blocks {
            let is_long = matrix.get_vector(block[0] as usize).len() > LONG_VECTOR_LENGTH;
            for (lane, &vector) in block.iter().enumerate() {
                if vector != NO_VECTOR {
                    let entries = matrix.get_vector(vector as usize).iter();
                    let entries =
                        entries.map(|(index, value)| (source_ordering.positions[index], value));
                    let (first, stride) = if is_long { (0, 1) } else { (lane, LANE_COUNT) };
                    sliced.write_entries(entries, first, stride);
                }
                if is_long || lane + 1 == LANE_COUNT {
                    let (packed_end, general_end) =
                        (sliced.packed.len() as u32, sliced.general.len() as u32);
                    sliced.slices.push(Slice { packed_end, general_end });
                }
            }
            sliced.block_starts.push(sliced.slices.len() as u32 - 1);
        }
        sliced
    }

    /// Writes `entries` to the elements `first`, `first + stride`, ... of the unfinished slice.
    fn write_entries(
        &mut self,
        entries: impl Iterator<Item = (u32, f64)>,
        first: usize,
        stride: usize,
    ) {
        let start = self.slices[self.slices.len() - 1];
        let mut packed = start.packed_end as usize * LANE_COUNT + first;
        let mut general = start.general_end as usize * LANE_COUNT + first;
        for (index, value) in entries {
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

    pub fn get_packing(&self) -> Packing {
        self.packing
    }

    pub fn get_source_length(&self) -> usize {
        self.source_length
    }

    /// Fills `products` for the blocks from `first_block` on. `multiply_slice` returns the lane sums
    /// of packed and general entries.
    #[inline(always)]
    pub fn multiply_with(
        &self,
        first_block: usize,
        products: &mut [Lanes],
        multiply_slice: impl Fn(&[[i32; LANE_COUNT]], &[([i32; LANE_COUNT], Lanes)]) -> Lanes,
    ) {
        for (product, range) in products.iter_mut().zip(self.block_starts[first_block..].windows(2))
        {
            let slices = &self.slices[range[0] as usize..=range[1] as usize];
            for (lane, pair) in slices.windows(2).enumerate() {
                let packed = &self.packed[pair[0].packed_end as usize..pair[1].packed_end as usize];
                let general =
                    &self.general[pair[0].general_end as usize..pair[1].general_end as usize];
                let sums = multiply_slice(packed, general);
                if slices.len() == 2 {
                    *product = sums;
                } else {
                    product[lane] = sums.iter().sum();
                }
            }
        }
    }
}
