//! Markowitz elimination of a small kernel, with dense values and one bitmap per row and column.
//!
//! An update finds its entry by address and its fill-in by a bitwise OR, so the searches and linked
//! lists of the sparse kernel, and their branch mispredictions, disappear.

use super::elimination::{Factors, NEGLIGIBLE_ENTRY};
use crate::kernels::vectorized;

const WORD_COUNT: usize = 8;

/// The largest kernel: one cache line per bitmap.
pub const BITMAP_DIMENSION_LIMIT: usize = 64 * WORD_COUNT;

/// The key of a row or column that is no pivot candidate.
const RETIRED: u32 = u32::MAX;

#[derive(Clone, Copy, Debug, Default)]
#[repr(align(64))]
struct Bitmap([u64; WORD_COUNT]);

impl Bitmap {
    #[inline(always)]
    fn toggle(&mut self, index: usize) {
        self.0[index / 64 % WORD_COUNT] ^= 1 << (index % 64);
    }

    /// Sets `self` to its union with `other`, without `excluded`. Returns the count of set bits.
    #[inline(always)]
    fn merge(&mut self, other: &Self, excluded: &Self) -> u32 {
        let mut count = 0;
        for word in 0..WORD_COUNT {
            self.0[word] = (self.0[word] | other.0[word]) & !excluded.0[word];
            count += self.0[word].count_ones();
        }
        count
    }

    /// Calls `visit` on each set bit, in one loop.
    #[inline(always)]
    fn visit_bits(mut self, mut visit: impl FnMut(usize)) {
        let mut nonzero_words = 0u32;
        for word in 0..WORD_COUNT {
            nonzero_words |= u32::from(self.0[word] != 0) << word;
        }
        while nonzero_words != 0 {
            let word = nonzero_words.trailing_zeros() as usize % WORD_COUNT;
            let bits = self.0[word];
            self.0[word] = bits & (bits - 1);
            nonzero_words &= nonzero_words - u32::from(bits & (bits - 1) == 0);
            visit(word * 64 + bits.trailing_zeros() as usize);
        }
    }
}

/// The rows or the columns of the kernel.
#[derive(Clone, Debug, Default)]
struct Lines {
    patterns: Vec<Bitmap>,
    /// The entry count above the index, so that one integer minimum finds the shortest line.
    keys: Vec<u32>,
    /// The index in the basis.
    originals: Vec<u32>,
}

impl Lines {
    fn reset(&mut self) {
        self.patterns.clear();
        self.patterns.resize(self.originals.len(), Bitmap::default());
        self.keys.clear();
        self.keys.extend(0..self.originals.len() as u32);
        self.keys.resize(self.originals.len().next_multiple_of(64), RETIRED);
    }

    #[inline(always)]
    fn find_shortest(&self) -> Option<usize> {
        let mut smallest = RETIRED;
        for &key in &self.keys {
            smallest = smallest.min(key);
        }
        (smallest != RETIRED).then_some(smallest as u16 as usize)
    }

    #[inline(always)]
    fn get_count(&self, index: usize) -> u32 {
        self.keys[index] >> 16
    }

    #[inline(always)]
    fn remove_entry(&mut self, line: usize, index: usize) {
        self.patterns[line].toggle(index);
        self.keys[line] -= 1 << 16;
    }

    /// Adds the fill-in of a pivot to each of `lines`, and removes `pivot_index` from them.
    #[inline(always)]
    fn add_fill(&mut self, lines: &[(usize, f64)], pivot_pattern: Bitmap, pivot_index: usize) {
        let mut excluded = Bitmap::default();
        excluded.toggle(pivot_index);
        for &(index, _) in lines {
            let count = self.patterns[index].merge(&pivot_pattern, &excluded);
            self.keys[index] = count << 16 | index as u32;
        }
    }
}

#[derive(Debug, Default)]
pub struct BitmapKernel {
    singularity_tolerance: f64,
    rows: Lines,
    columns: Lines,
    /// By column. All zero between eliminations.
    values: Vec<f64>,
    /// The position of each basis row in the kernel.
    row_positions: Vec<u32>,
    lower_column: Vec<(usize, f64)>,
    upper_row: Vec<(usize, f64)>,
}

vectorized! {
    fn eliminate_all(kernel: &mut BitmapKernel, factors: &mut Factors, threshold: f64) -> usize {
        let mut estimated_cycles = 0;
        kernel.singularity_tolerance = factors.singularity_tolerance;
        while let Some(column) = kernel.columns.find_shortest() {
            match kernel.select_pivot(column, threshold) {
                Some((row, column)) => kernel.eliminate_pivot(row, column, factors),
                None => kernel.discard_column(column),
            }
            let (lower_count, upper_count) = (kernel.lower_column.len(), kernel.upper_row.len());
            estimated_cycles += 300 + 30 * (lower_count + upper_count) + 2 * lower_count * upper_count;
        }
        estimated_cycles
    }
}

impl BitmapKernel {
    /// Eliminates the unpivoted part of the basis, whose entries `get_column` returns as
    /// `(row, value)`. Returns the estimated cycle count.
    pub fn eliminate<Entries: Iterator<Item = (usize, f64)>>(
        &mut self,
        get_column: impl Fn(usize) -> Entries,
        factors: &mut Factors,
        threshold: f64,
    ) -> usize {
        factors.list_unpivoted(&mut self.rows.originals, &mut self.columns.originals);
        let dimension = self.rows.originals.len();
        self.rows.reset();
        self.columns.reset();
        self.values.resize(self.values.len().max(dimension * dimension), 0.0);
        self.row_positions.clear();
        self.row_positions.resize(factors.row_to_pivot.len(), RETIRED);
        for (position, &row) in self.rows.originals.iter().enumerate() {
            self.row_positions[row as usize] = position as u32;
        }
        for column in 0..dimension {
            for (row, value) in get_column(self.columns.originals[column] as usize) {
                let row = self.row_positions[row] as usize;
                if row < dimension {
                    self.values[column * dimension + row] = value;
                    self.columns.patterns[column].toggle(row);
                    self.rows.patterns[row].toggle(column);
                    self.columns.keys[column] += 1 << 16;
                    self.rows.keys[row] += 1 << 16;
                }
            }
        }
        eliminate_all(self, factors, threshold)
    }

    #[inline(always)]
    fn get_values(&self, column: usize) -> &[f64] {
        let dimension = self.rows.originals.len();
        &self.values[column * dimension..][..dimension]
    }

    #[inline(always)]
    fn compute_smallest_pivot(&self, column: usize, threshold: f64) -> f64 {
        let (values, mut largest) = (self.get_values(column), 0);
        self.columns.patterns[column]
            .visit_bits(|row| largest = largest.max(values[row].abs().to_bits()));
        (threshold * f64::from_bits(largest)).max(self.singularity_tolerance)
    }

    /// Returns the better of the best pivots in the shortest column and in the shortest row, or
    /// `None` if that column is dependent.
    #[inline(always)]
    fn select_pivot(&self, column: usize, threshold: f64) -> Option<(usize, usize)> {
        let (values, smallest_pivot) =
            (self.get_values(column), self.compute_smallest_pivot(column, threshold));
        let mut best_key = RETIRED;
        self.columns.patterns[column].visit_bits(|row| {
            let unstable_mask = u32::from(values[row].abs() < smallest_pivot).wrapping_neg();
            best_key = best_key.min(self.rows.keys[row] | unstable_mask);
        });
        let row = (best_key != RETIRED).then_some(best_key as u16 as usize)?;
        let get_merit =
            |row, column| (self.rows.get_count(row) - 1) * (self.columns.get_count(column) - 1);
        if get_merit(row, column) <= 1 {
            return Some((row, column));
        }
        let shortest_row = self.rows.find_shortest()?;
        let mut best_key = RETIRED;
        self.rows.patterns[shortest_row]
            .visit_bits(|other| best_key = best_key.min(self.columns.keys[other]));
        let other = best_key as u16 as usize;
        let is_better = best_key != RETIRED
            && get_merit(shortest_row, other) < get_merit(row, column)
            && self.get_values(other)[shortest_row].abs()
                >= self.compute_smallest_pivot(other, threshold);
        Some(if is_better { (shortest_row, other) } else { (row, column) })
    }

    #[cold]
    fn discard_column(&mut self, column: usize) {
        let dimension = self.rows.originals.len();
        self.columns.keys[column] = RETIRED;
        self.columns.patterns[column].visit_bits(|row| {
            self.values[column * dimension + row] = 0.0;
            self.rows.remove_entry(row, column);
        });
    }

    #[inline(always)]
    fn eliminate_pivot(&mut self, row: usize, column: usize, factors: &mut Factors) {
        let dimension = self.rows.originals.len();
        let (column_pattern, row_pattern) =
            (self.columns.patterns[column], self.rows.patterns[row]);
        let pivot = std::mem::take(&mut self.values[column * dimension + row]);
        let inverse_pivot = 1.0 / pivot;
        // Entries that cancelled, which is frequent in 0/1 matrices, leave the pattern here and
        // cause no fill-in. The pivot itself, now 0, is one of them.
        self.lower_column.clear();
        column_pattern.visit_bits(
            #[inline(always)]
            |other| {
                let multiplier =
                    std::mem::take(&mut self.values[column * dimension + other]) * inverse_pivot;
                if multiplier.abs() > NEGLIGIBLE_ENTRY {
                    self.lower_column.push((other, multiplier));
                    factors
                        .lower_columns
                        .push_entry(self.rows.originals[other] as usize, multiplier);
                } else {
                    self.columns.patterns[column].toggle(other);
                    self.rows.remove_entry(other, column);
                }
            },
        );
        self.upper_row.clear();
        row_pattern.visit_bits(
            #[inline(always)]
            |other| {
                let value = std::mem::take(&mut self.values[other * dimension + row]);
                if value.abs() > NEGLIGIBLE_ENTRY {
                    self.upper_row.push((other, value));
                    factors.upper_rows.push_entry(self.columns.originals[other] as usize, value);
                } else if other != column {
                    self.rows.patterns[row].toggle(other);
                    self.columns.remove_entry(other, row);
                }
            },
        );
        for &(other, value) in &self.upper_row {
            let values = &mut self.values[other * dimension..][..dimension];
            for &(target, multiplier) in &self.lower_column {
                values[target] -= value * multiplier;
            }
        }
        let (column_pattern, row_pattern) =
            (self.columns.patterns[column], self.rows.patterns[row]);
        self.rows.add_fill(&self.lower_column, row_pattern, column);
        self.columns.add_fill(&self.upper_row, column_pattern, row);
        (self.rows.keys[row], self.columns.keys[column]) = (RETIRED, RETIRED);
        factors.finish_pivot(
            self.rows.originals[row] as usize,
            self.columns.originals[column] as usize,
            pivot,
        );
    }
}
