//! The product of a dense row vector with many columns.
//!
//! That product is bound by memory traffic, and most rows have few distinct values. So an entry is a
//! two-byte code for a pair of a row and a value, and each pair is multiplied only once
//! (`journal/decisions/sparse-simplex.md`).

use std::{cell::RefCell, collections::hash_map::Entry};

use rustc_hash::FxHashMap;
use shunter_model::SparseMatrix;

/// Columns are priced in blocks of this many, which share one loop and so one branch misprediction.
pub const BLOCK_WIDTH: usize = 8;

/// Fills the unused lanes of a block.
pub const NO_VARIABLE: u32 = u32::MAX;

const CODE_COUNT: usize = 1 << u16::BITS;
/// With more rows, too few codes are left for the values.
const MAX_CODED_ROW_COUNT: usize = 50_000;
/// A row gets this many codes, and one more for each two entries that repeat a code.
const INITIAL_CODE_CREDIT: u16 = 6;

thread_local! {
    /// The product of each code. A `u16` indexes it without a bounds check.
    static PRODUCTS: RefCell<Box<[f64; CODE_COUNT]>> =
        RefCell::new(vec![0.0; CODE_COUNT].try_into().expect("one product per code"));
}

/// Up to the row count, a code is a row with the value 1. The later codes are in `pairs`.
#[derive(Clone, Debug, Default)]
struct Dictionary {
    pairs: Vec<(u32, f64)>,
    codes: FxHashMap<(u32, u64), u16>,
    /// By row: twice the codes that it may still get.
    credits: Vec<u16>,
}

impl Dictionary {
    #[inline]
    fn assign_code(&mut self, row: usize, value: f64) -> Option<u16> {
        if value == 1.0 {
            return Some(row as u16);
        }
        let next_code = self.credits.len() + 1 + self.pairs.len();
        let credit = &mut self.credits[row];
        match self.codes.entry((row as u32, value.to_bits())) {
            Entry::Occupied(entry) => {
                *credit = credit.saturating_add(1);
                Some(*entry.get())
            }
            Entry::Vacant(entry) => {
                *credit = credit.checked_sub(2).filter(|_| next_code < CODE_COUNT)?;
                self.pairs.push((row as u32, value));
                Some(*entry.insert(next_code as u16))
            }
        }
    }
}

/// The ends of a block in each kind of entries.
#[derive(Clone, Copy, Debug, Default)]
struct Block {
    code_end: u32,
    unit_end: u32,
    general_end: u32,
}

/// Columns in sliced ELLPACK format. Padding entries name the row after the last, where every
/// `WorkVector` is 0.
#[derive(Clone, Debug, Default)]
pub struct BlockedColumns {
    blocks: Vec<Block>,
    dictionary: Dictionary,
    codes: Vec<[u16; BLOCK_WIDTH]>,
    /// The entries equal to 1, if there are too many rows for codes.
    unit_rows: Vec<[u32; BLOCK_WIDTH]>,
    general_entries: Vec<([u32; BLOCK_WIDTH], [f64; BLOCK_WIDTH])>,
}

/// Returns the element at `cursor`, which is `padding` if it is new, and advances `cursor`.
#[inline]
fn take_slice<'a, T>(slices: &'a mut Vec<T>, cursor: &mut usize, padding: T) -> &'a mut T {
    if *cursor == slices.len() {
        slices.push(padding);
    }
    *cursor += 1;
    &mut slices[*cursor - 1]
}

impl BlockedColumns {
    pub fn clear(&mut self) {
        self.blocks.clear();
        self.dictionary.pairs.clear();
        self.dictionary.codes.clear();
        self.dictionary.credits.clear();
        self.codes.clear();
        self.unit_rows.clear();
        self.general_entries.clear();
    }

    pub fn get_block_count(&self) -> usize {
        self.blocks.len()
    }

    /// Returns the estimated cycle count of pricing every block.
    pub fn estimate_cycles(&self) -> usize {
        5 * self.codes.len()
            + self.dictionary.pairs.len()
            + 6 * self.unit_rows.len()
            + 9 * self.general_entries.len()
            + 8 * self.blocks.len()
    }

    /// Returns a key that sorts columns of equal shape together, which minimizes padding.
    pub fn get_shape_key(matrix: &SparseMatrix, column: usize) -> u32 {
        let values = matrix.get_vector(column).values;
        let unit_count = values.iter().filter(|&&value| value == 1.0).count();
        (values.len().min(0xffff) << 16 | unit_count.min(0xffff)) as u32
    }

    /// Appends a block of at most [`BLOCK_WIDTH`] `columns`.
    pub fn push_block(&mut self, matrix: &SparseMatrix, columns: &[u32], row_count: usize) {
        let uses_codes = row_count <= MAX_CODED_ROW_COUNT;
        if uses_codes {
            self.dictionary.credits.resize(row_count, 2 * INITIAL_CODE_CREDIT);
        }
        let padding = [row_count as u32; BLOCK_WIDTH];
        let starts = (self.codes.len(), self.unit_rows.len(), self.general_entries.len());
        for (lane, &column) in columns.iter().enumerate() {
            let (mut coded, mut unit, mut general) = starts;
            for (row, value) in matrix.get_vector(column as usize).iter() {
                if uses_codes && let Some(code) = self.dictionary.assign_code(row, value) {
                    let padding = [row_count as u16; BLOCK_WIDTH];
                    take_slice(&mut self.codes, &mut coded, padding)[lane] = code;
                } else if value == 1.0 {
                    take_slice(&mut self.unit_rows, &mut unit, padding)[lane] = row as u32;
                } else {
                    let padding = (padding, [0.0; BLOCK_WIDTH]);
                    let (rows, values) =
                        take_slice(&mut self.general_entries, &mut general, padding);
                    (rows[lane], values[lane]) = (row as u32, value);
                }
            }
        }
        self.blocks.push(Block {
            code_end: self.codes.len() as u32,
            unit_end: self.unit_rows.len() as u32,
            general_end: self.general_entries.len() as u32,
        });
    }

    /// Writes the product of `vector` with each column, from `first_block` on, to `products`.
    pub fn multiply(&self, vector: &[f64], first_block: usize, products: &mut [f64]) {
        let start = first_block.checked_sub(1).map_or(Block::default(), |block| self.blocks[block]);
        let (blocks, pairs) = (&self.blocks[first_block..], &self.dictionary.pairs);
        let first_pair_code = self.dictionary.credits.len() + 1;
        let multiply_pair = |&(row, value): &(u32, f64)| value * vector[row as usize];
        let entry_count = BLOCK_WIDTH * (self.codes.len() - start.code_end as usize);
        if 4 * entry_count < first_pair_code / 4 + pairs.len() + 1 {
            let get_product = |code: u16| match usize::from(code).checked_sub(first_pair_code) {
                Some(index) => multiply_pair(&pairs[index]),
                None => vector[usize::from(code)],
            };
            return self.multiply_blocks((start, blocks), vector, get_product, products);
        }
        PRODUCTS.with_borrow_mut(|table| {
            let (rows, others) = table.split_at_mut(first_pair_code);
            rows.copy_from_slice(&vector[..first_pair_code]);
            others.iter_mut().zip(pairs).for_each(|(product, pair)| *product = multiply_pair(pair));
            let table: &[f64; CODE_COUNT] = table;
            self.multiply_blocks(
                (start, blocks),
                vector,
                |code| table[usize::from(code)],
                products,
            );
        });
    }

    #[inline(always)]
    fn multiply_blocks(
        &self,
        (mut start, blocks): (Block, &[Block]),
        vector: &[f64],
        get_product: impl Fn(u16) -> f64,
        products: &mut [f64],
    ) {
        for (block, product) in blocks.iter().zip(products.as_chunks_mut::<BLOCK_WIDTH>().0) {
            let mut sums = [0.0; BLOCK_WIDTH];
            for codes in &self.codes[start.code_end as usize..block.code_end as usize] {
                (0..BLOCK_WIDTH).for_each(|lane| sums[lane] += get_product(codes[lane]));
            }
            for rows in &self.unit_rows[start.unit_end as usize..block.unit_end as usize] {
                (0..BLOCK_WIDTH).for_each(|lane| sums[lane] += vector[rows[lane] as usize]);
            }
            let general = start.general_end as usize..block.general_end as usize;
            for (rows, values) in &self.general_entries[general] {
                for lane in 0..BLOCK_WIDTH {
                    sums[lane] += values[lane] * vector[rows[lane] as usize];
                }
            }
            (*product, start) = (sums, *block);
        }
    }
}

#[cfg(test)]
mod tests {
    use rand::{Rng, SeedableRng};
    use shunter_model::ProblemBuilder;

    use super::*;

    /// The cases have repeated values, exhaust the credits and the codes, and have too many rows.
    #[test]
    fn products_equal_the_dot_products_for_each_kind_of_entry() {
        let mut random = rand_xoshiro::Xoshiro256PlusPlus::seed_from_u64(1);
        for (row_count, value_count) in [(30, 3), (30, 999), (MAX_CODED_ROW_COUNT, 9), (70_000, 2)]
        {
            let (mut builder, column_count) = (ProblemBuilder::default(), 203);
            (0..column_count).for_each(|_| _ = builder.add_column(0.0, 0.0, 1.0, false));
            for _ in 0..row_count {
                let stride = random.random_range(1..=1 + row_count.min(150));
                let columns = (random.random_range(0..stride)..column_count).step_by(stride);
                let mut draw_value = || f64::from(random.random_range(1..=value_count));
                builder.add_row(
                    0.0,
                    1.0,
                    Vec::from_iter(columns.map(|column| (column, draw_value()))),
                );
            }
            let (matrix, mut blocked) = (builder.build().columns, BlockedColumns::default());
            for block in Vec::from_iter(0..column_count as u32).chunks(BLOCK_WIDTH) {
                blocked.push_block(&matrix, block, row_count);
            }
            let draw_multiplier = |_| f64::from(random.random_range(-9..9));
            let vector = Vec::from_iter((0..row_count).map(draw_multiplier).chain([0.0]));
            for first_block in [0, blocked.get_block_count() - 1] {
                let mut products = vec![0.0; column_count + BLOCK_WIDTH];
                blocked.multiply(&vector, first_block, &mut products);
                for (column, product) in (first_block * BLOCK_WIDTH..column_count).zip(products) {
                    let terms = matrix.get_vector(column).iter();
                    let expected: f64 = terms.map(|(row, value)| value * vector[row]).sum();
                    assert_eq!(product, expected, "row_count={row_count} column={column}");
                }
            }
        }
    }
}
