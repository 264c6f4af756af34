//! Gaussian elimination of a basis: singletons first, then the remaining kernel.

use super::bitmap_kernel::{BITMAP_DIMENSION_LIMIT, BitmapKernel};
use super::markowitz::MarkowitzKernel;
use super::vector_list::{Entry, VectorList};

pub const UNPIVOTED: u32 = u32::MAX;

/// A smaller entry is the remainder of a cancellation, and is not stored.
pub const NEGLIGIBLE_ENTRY: f64 = 1e-16;

/// The factors in pivot order: vector `k` of `lower_columns` and `upper_rows` belongs to pivot `k`.
#[derive(Clone, Debug, Default)]
pub struct Factors {
    /// A column with no larger entry is linearly dependent on the pivoted ones.
    pub singularity_tolerance: f64,
    /// The columns that are left after this many estimated cycles count as dependent.
    pub cycle_limit: Option<usize>,
    pub pivot_rows: Vec<u32>,
    pub pivot_columns: Vec<u32>,
    pub inverse_pivots: Vec<f64>,
    pub row_to_pivot: Vec<u32>,
    pub column_to_pivot: Vec<u32>,
    pub lower_columns: VectorList,
    pub upper_rows: VectorList,
}

impl Factors {
    fn reset(&mut self, dimension: usize) {
        self.pivot_rows.clear();
        self.pivot_columns.clear();
        self.inverse_pivots.clear();
        for map in [&mut self.row_to_pivot, &mut self.column_to_pivot] {
            map.clear();
            map.resize(dimension, UNPIVOTED);
        }
        self.lower_columns.clear();
        self.upper_rows.clear();
    }

    /// Records a pivot whose entries of L and U have been pushed.
    #[inline]
    pub fn finish_pivot(&mut self, row: usize, column: usize, value: f64) {
        self.row_to_pivot[row] = self.pivot_rows.len() as u32;
        self.column_to_pivot[column] = self.pivot_rows.len() as u32;
        self.pivot_rows.push(row as u32);
        self.pivot_columns.push(column as u32);
        self.inverse_pivots.push(1.0 / value);
        self.lower_columns.finish_vector();
        self.upper_rows.finish_vector();
    }

    pub fn list_unpivoted(&self, rows: &mut Vec<u32>, columns: &mut Vec<u32>) {
        for (list, map) in [(rows, &self.row_to_pivot), (columns, &self.column_to_pivot)] {
            list.clear();
            list.extend((0..map.len() as u32).filter(|&index| map[index as usize] == UNPIVOTED));
        }
    }

    pub fn count_unpivoted(&self) -> usize {
        self.row_to_pivot.len() - self.pivot_rows.len()
    }

    /// Pivots on a unit column in place of each dependent column. Returns `(column, row)` of each.
    fn replace_dependent_columns(&mut self) -> Vec<(usize, usize)> {
        for entry in &mut self.upper_rows.entries {
            if self.column_to_pivot[entry.index as usize] == UNPIVOTED {
                entry.value = 0.0;
            }
        }
        let (mut rows, mut columns) = (Vec::new(), Vec::new());
        self.list_unpivoted(&mut rows, &mut columns);
        let pairs: Vec<_> = columns
            .iter()
            .zip(rows)
            .map(|(&column, row)| (column as usize, row as usize))
            .collect();
        pairs.iter().for_each(|&(column, row)| self.finish_pivot(row, column, 1.0));
        pairs
    }
}

/// Reusable storage for the elimination.
#[derive(Debug, Default)]
pub struct Elimination {
    /// The input: the basis by column.
    pub columns: VectorList,
    rows: VectorList,
    counts: Vec<u32>,
    singletons: Vec<u32>,
    sparse_kernel: MarkowitzKernel,
    bitmap_kernel: BitmapKernel,
}

/// No state outlives a factorization, so a clone starts without storage.
impl Clone for Elimination {
    fn clone(&self) -> Self {
        Self::default()
    }
}

/// What an elimination found and cost.
pub struct EliminationResult {
    /// `(column, row)` for each dependent column that the unit vector of `row` replaced.
    pub replacements: Vec<(usize, usize)>,
    pub estimated_cycles: usize,
}

impl Elimination {
    /// Factorizes `self.columns`. A pivot is at least `threshold` times the largest in its column.
    /// The indices in `factors` are pivot numbers, so L and U are triangular as stored.
    pub fn factorize(&mut self, factors: &mut Factors, threshold: f64) -> EliminationResult {
        let dimension = self.columns.get_vector_count();
        factors.reset(dimension);
        self.rows.assign_transpose(&self.columns, dimension);
        self.eliminate_column_singletons(factors);
        self.eliminate_row_singletons(factors, threshold);
        let estimated_cycles = 100 * dimension
            + 20 * self.columns.entries.len()
            + self.eliminate_kernel(factors, threshold);
        let is_singular = factors.count_unpivoted() > 0;
        let replacements = if is_singular { factors.replace_dependent_columns() } else { vec![] };
        for entry in &mut factors.lower_columns.entries {
            entry.index = factors.row_to_pivot[entry.index as usize];
        }
        for entry in &mut factors.upper_rows.entries {
            entry.index = factors.column_to_pivot[entry.index as usize];
        }
        EliminationResult { replacements, estimated_cycles }
    }

    /// Returns the estimated cycle count.
    fn eliminate_kernel(&mut self, factors: &mut Factors, threshold: f64) -> usize {
        let get_pair = |entry: &Entry| (entry.index as usize, entry.value);
        if factors.count_unpivoted() <= BITMAP_DIMENSION_LIMIT {
            let get_column = |column| self.columns.get_vector(column).iter().map(get_pair);
            return self.bitmap_kernel.eliminate(get_column, factors, threshold);
        }
        let mut estimated_cycles =
            self.sparse_kernel.eliminate(&self.columns, factors, threshold, BITMAP_DIMENSION_LIMIT);
        if factors.count_unpivoted() <= BITMAP_DIMENSION_LIMIT {
            let get_column = |column| self.sparse_kernel.get_column(column).iter().map(get_pair);
            estimated_cycles += self.bitmap_kernel.eliminate(get_column, factors, threshold);
        }
        estimated_cycles
    }

    fn collect_singletons(&mut self) {
        self.singletons.clear();
        let counts = &self.counts;
        self.singletons
            .extend((0..counts.len() as u32).filter(|&index| counts[index as usize] == 1));
    }

    fn eliminate_column_singletons(&mut self, factors: &mut Factors) {
        self.counts.clear();
        let columns = 0..self.columns.get_vector_count();
        self.counts.extend(columns.map(|column| self.columns.get_vector(column).len() as u32));
        self.collect_singletons();
        // Breadth-first order keeps dependent pivots apart, which shortens stalls in the solves.
        let mut cursor = 0;
        while let Some(&column) = self.singletons.get(cursor) {
            cursor += 1;
            let mut entries = self.columns.get_vector(column as usize).iter();
            let pivot =
                entries.find(|entry| factors.row_to_pivot[entry.index as usize] == UNPIVOTED);
            let Some(pivot) =
                pivot.filter(|pivot| pivot.value.abs() > factors.singularity_tolerance)
            else {
                continue;
            };
            for entry in self.rows.get_vector(pivot.index as usize) {
                if entry.index != column {
                    factors.upper_rows.push_entry(entry.index as usize, entry.value);
                    self.counts[entry.index as usize] -= 1;
                    if self.counts[entry.index as usize] == 1 {
                        self.singletons.push(entry.index);
                    }
                }
            }
            factors.finish_pivot(pivot.index as usize, column as usize, pivot.value);
        }
    }

    fn eliminate_row_singletons(&mut self, factors: &mut Factors, threshold: f64) {
        // An unpivoted row has no entry in a column that was a singleton.
        for (row, count) in self.counts.iter_mut().enumerate() {
            let is_active = factors.row_to_pivot[row] == UNPIVOTED;
            *count = if is_active { self.rows.get_vector(row).len() as u32 } else { 0 };
        }
        self.collect_singletons();
        let mut cursor = 0;
        while let Some(&row) = self.singletons.get(cursor) {
            cursor += 1;
            let mut entries = self.rows.get_vector(row as usize).iter();
            let Some(pivot) =
                entries.find(|entry| factors.column_to_pivot[entry.index as usize] == UNPIVOTED)
            else {
                continue;
            };
            let others = self.columns.get_vector(pivot.index as usize).iter().filter(|entry| {
                entry.index != row && factors.row_to_pivot[entry.index as usize] == UNPIVOTED
            });
            // A row singleton changes no other entry, so a loose threshold suffices.
            let largest = others.clone().fold(0.0, |largest, entry| entry.value.abs().max(largest));
            if pivot.value.abs() < (1e-3 * threshold * largest).max(factors.singularity_tolerance) {
                continue;
            }
            for entry in others {
                factors.lower_columns.push_entry(entry.index as usize, entry.value / pivot.value);
                self.counts[entry.index as usize] -= 1;
                if self.counts[entry.index as usize] == 1 {
                    self.singletons.push(entry.index);
                }
            }
            factors.finish_pivot(row as usize, pivot.index as usize, pivot.value);
        }
    }
}
