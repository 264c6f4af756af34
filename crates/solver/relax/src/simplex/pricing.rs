//! The pivot row, and its computation from the rows of the working set.

use shunter_model::SparseVector;

use crate::work_vector::WorkVector;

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
