//! The product of a row vector with the columns of the working set.

use shunter_model::{SparseMatrix, SparseVector};

use crate::work_vector::WorkVector;

/// Columns are priced in blocks of this many, which share one loop and so one branch misprediction.
pub const BLOCK_WIDTH: usize = 8;

/// Fills the unused lanes of a block.
pub const NO_VARIABLE: u32 = u32::MAX;

#[derive(Clone, Copy, Debug, Default)]
struct Block {
    unit_end: u32,
    general_end: u32,
}

/// Columns in sliced ELLPACK format. Entries equal to 1 store no value. Padding entries name the
/// row after the last, where every [`WorkVector`] is 0.
#[derive(Clone, Debug, Default)]
pub struct BlockedColumns {
    blocks: Vec<Block>,
    unit_rows: Vec<[u32; BLOCK_WIDTH]>,
    general_entries: Vec<([u32; BLOCK_WIDTH], [f64; BLOCK_WIDTH])>,
}

impl BlockedColumns {
    pub fn clear(&mut self) {
        self.blocks.clear();
        self.unit_rows.clear();
        self.general_entries.clear();
    }

    pub fn get_block_count(&self) -> usize {
        self.blocks.len()
    }

    /// Returns the estimated cycle count of pricing every block.
    pub fn estimate_cycles(&self) -> usize {
        6 * self.unit_rows.len() + 9 * self.general_entries.len() + 8 * self.blocks.len()
    }

    /// Returns a key that sorts columns of equal shape together, which minimizes padding.
    pub fn get_shape_key(matrix: &SparseMatrix, column: usize) -> u32 {
        let values = matrix.get_vector(column).values;
        let unit_count = values.iter().filter(|&&value| value == 1.0).count();
        ((values.len() - unit_count).min(0xffff) << 16 | unit_count.min(0xffff)) as u32
    }

    /// Appends a block of at most [`BLOCK_WIDTH`] `columns`.
    pub fn push_block(&mut self, matrix: &SparseMatrix, columns: &[u32], row_count: usize) {
        let padding = [row_count as u32; BLOCK_WIDTH];
        let starts = (self.unit_rows.len(), self.general_entries.len());
        for (lane, &column) in columns.iter().enumerate() {
            let (mut unit, mut general) = starts;
            for (row, value) in matrix.get_vector(column as usize).iter() {
                if value == 1.0 {
                    if unit == self.unit_rows.len() {
                        self.unit_rows.push(padding);
                    }
                    self.unit_rows[unit][lane] = row as u32;
                    unit += 1;
                } else {
                    if general == self.general_entries.len() {
                        self.general_entries.push((padding, [0.0; BLOCK_WIDTH]));
                    }
                    let (rows, values) = &mut self.general_entries[general];
                    (rows[lane], values[lane]) = (row as u32, value);
                    general += 1;
                }
            }
        }
        let (unit_end, general_end) = (self.unit_rows.len(), self.general_entries.len());
        self.blocks.push(Block { unit_end: unit_end as u32, general_end: general_end as u32 });
    }

    /// Writes the product of `vector` with each column, from `first_block` on, to `products`.
    pub fn multiply(&self, vector: &[f64], first_block: usize, products: &mut [f64]) {
        let mut start =
            first_block.checked_sub(1).map_or(Block::default(), |block| self.blocks[block]);
        let products = products.as_chunks_mut::<BLOCK_WIDTH>().0;
        for (block, product) in self.blocks[first_block..].iter().zip(products) {
            let mut sums = [0.0; BLOCK_WIDTH];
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

#[derive(Clone, Copy, Debug, Default)]
#[repr(C, packed(4))]
pub struct RowEntry {
    value: f64,
    slot: u32,
}

/// The columns of a working set by row.
#[derive(Debug, Default)]
pub struct RowEntries {
    starts: Vec<u32>,
    entries: Vec<RowEntry>,
}

impl RowEntries {
    /// `columns` are `(slot, entries)`.
    pub fn from_columns<'a>(
        columns: impl Iterator<Item = (usize, SparseVector<'a>)> + Clone,
        row_count: usize,
    ) -> Self {
        let mut starts = vec![0; row_count + 2];
        for (_, column) in columns.clone() {
            column.indices.iter().for_each(|&row| starts[row as usize + 2] += 1);
        }
        (2..starts.len()).for_each(|index| starts[index] += starts[index - 1]);
        let mut entries = vec![RowEntry::default(); starts[row_count + 1] as usize];
        for (slot, column) in columns {
            for (row, value) in column.iter() {
                entries[starts[row + 1] as usize] = RowEntry { value, slot: slot as u32 };
                starts[row + 1] += 1;
            }
        }
        Self { starts, entries }
    }

    #[inline]
    pub fn get_row(&self, row: usize) -> &[RowEntry] {
        &self.entries[self.starts[row] as usize..self.starts[row + 1] as usize]
    }
}

/// A row of the tableau by slot. `entries` lists its nonzeros only if `is_listed`.
#[derive(Clone, Debug, Default)]
pub struct PivotRow {
    pub entries: WorkVector,
    pub is_listed: bool,
}

impl PivotRow {
    /// Sets the row to 0.
    pub fn clear(&mut self) {
        if self.is_listed {
            self.entries.clear();
        } else {
            self.entries.values.fill(0.0);
            self.entries.count = 0;
        }
    }

    pub fn list_nonzeros(&mut self) {
        if !std::mem::replace(&mut self.is_listed, true) {
            self.entries.list_nonzeros(self.entries.values.len() - 1);
        }
    }

    /// Adds `multipliers * rows` to a cleared row, without listing the nonzeros.
    pub fn accumulate_unlisted(&mut self, rows: &RowEntries, multipliers: &WorkVector) {
        let values = self.entries.values.as_mut_slice();
        for (row, multiplier) in multipliers.iter() {
            values[row] = multiplier;
            for entry in rows.get_row(row) {
                values[entry.slot as usize] += multiplier * entry.value;
            }
        }
        self.is_listed = false;
    }

    /// Adds `multipliers * rows` to a cleared row.
    pub fn accumulate_listed(&mut self, rows: &RowEntries, multipliers: &WorkVector) {
        for (row, multiplier) in multipliers.iter() {
            self.entries.push(row, multiplier);
            for entry in rows.get_row(row) {
                self.entries.add(entry.slot as usize, multiplier * entry.value);
            }
        }
        self.is_listed = true;
    }
}
