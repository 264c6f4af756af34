//! Sparse elimination of the kernel with Markowitz pivot selection and threshold pivoting.

use super::elimination::{Factors, NEGLIGIBLE_ENTRY, UNPIVOTED};
use super::interruption::is_factorization_stopped;
use super::vector_list::{Entry, VectorList};

/// The pivot search ends after this many rows and columns, once it has a candidate.
const SEARCH_LIMIT: usize = 4;

const OPERATION_CYCLES: usize = 6;

const NONE: u32 = u32::MAX;

/// Doubly linked lists of rows or columns, one list per entry count.
#[derive(Clone, Debug, Default)]
struct CountLists {
    /// Nodes `0..dimension` are the members, and node `dimension + count` heads a list.
    next: Vec<u32>,
    previous: Vec<u32>,
    dimension: usize,
}

impl CountLists {
    fn reset(&mut self, dimension: usize) {
        self.dimension = dimension;
        self.next.clear();
        self.next.resize(2 * dimension + 1, NONE);
        self.previous.resize(dimension, NONE);
    }

    fn insert(&mut self, member: usize, count: usize) {
        let head = self.dimension + count;
        let first = std::mem::replace(&mut self.next[head], member as u32);
        (self.next[member], self.previous[member]) = (first, head as u32);
        if first != NONE {
            self.previous[first as usize] = member as u32;
        }
    }

    fn remove(&mut self, member: usize) {
        let (previous, next) = (self.previous[member], self.next[member]);
        self.next[previous as usize] = next;
        if next != NONE {
            self.previous[next as usize] = previous;
        }
    }

    fn iter(&self, count: usize) -> impl Iterator<Item = usize> + '_ {
        let get_next = |node: &usize| Some(self.next[*node]).filter(|&next| next != NONE);
        std::iter::successors(Some(self.dimension + count), move |node| {
            get_next(node).map(|next| next as usize)
        })
        .skip(1)
    }
}

/// The active submatrix: values by column, and the pattern by row.
#[derive(Clone, Debug, Default)]
pub struct MarkowitzKernel {
    columns: Vec<Vec<Entry>>,
    rows: Vec<Vec<u32>>,
    column_maxima: Vec<f64>,
    column_lists: CountLists,
    row_lists: CountLists,
    /// The current column of L by row, and 0 elsewhere.
    multipliers: Vec<f64>,
    /// The last update that found an existing entry in each row.
    visit_stamps: Vec<usize>,
    stamp: usize,
    /// The rows in which the last search found no stable pivot.
    unstable_rows: Vec<usize>,
    operation_count: usize,
}

impl MarkowitzKernel {
    /// Pivots on the unpivoted part of `columns` until `remaining_count` columns, or only dependent
    /// ones, are left. Returns the estimated cycle count.
    pub fn eliminate(
        &mut self,
        columns: &VectorList,
        factors: &mut Factors,
        threshold: f64,
        remaining_count: usize,
    ) -> usize {
        self.load(columns, factors);
        while factors.count_unpivoted() > remaining_count
            && !is_factorization_stopped()
            && factors
                .cycle_limit
                .is_none_or(|limit| OPERATION_CYCLES * self.operation_count <= limit)
        {
            let Some((row, column)) = self.find_pivot(factors, threshold) else {
                break;
            };
            // No search visits list 0, and a row returns from it when its entries change.
            for unstable_row in self.unstable_rows.drain(..).filter(|&other| other != row) {
                self.row_lists.remove(unstable_row);
                self.row_lists.insert(unstable_row, 0);
            }
            self.eliminate_pivot(row, column, factors);
        }
        OPERATION_CYCLES * self.operation_count
    }

    /// Returns the active entries of an unpivoted column.
    pub fn get_column(&self, column: usize) -> &[Entry] {
        &self.columns[column]
    }

    fn load(&mut self, columns: &VectorList, factors: &Factors) {
        let dimension = columns.get_vector_count();
        self.columns.resize_with(dimension, Vec::new);
        self.rows.resize_with(dimension, Vec::new);
        self.rows.iter_mut().for_each(Vec::clear);
        self.column_maxima.resize(dimension, 0.0);
        self.multipliers.resize(dimension, 0.0);
        self.visit_stamps.resize(dimension, 0);
        self.column_lists.reset(dimension);
        self.row_lists.reset(dimension);
        self.operation_count = 0;
        for column in (0..dimension).filter(|&column| factors.column_to_pivot[column] == UNPIVOTED)
        {
            self.columns[column].clear();
            for entry in columns.get_vector(column) {
                if factors.row_to_pivot[entry.index as usize] == UNPIVOTED {
                    self.columns[column].push(*entry);
                    self.rows[entry.index as usize].push(column as u32);
                }
            }
            self.insert_column(column, factors);
        }
        for row in (0..dimension).filter(|&row| factors.row_to_pivot[row] == UNPIVOTED) {
            self.row_lists.insert(row, self.rows[row].len());
        }
    }

    fn insert_column(&mut self, column: usize, factors: &Factors) {
        let entries = &self.columns[column];
        let magnitudes = entries.iter().map(|entry| entry.value.abs());
        self.column_maxima[column] = magnitudes.fold(0.0, |a, b| if b > a { b } else { a });
        if self.column_maxima[column] < factors.singularity_tolerance {
            for entry in self.columns[column].drain(..) {
                remove_from_pattern(&mut self.rows[entry.index as usize], column);
            }
        }
        self.column_lists.insert(column, self.columns[column].len());
    }

    fn find_pivot(&mut self, factors: &Factors, threshold: f64) -> Option<(usize, usize)> {
        self.unstable_rows.clear();
        let is_stable = |entry: &Entry, column: usize| {
            entry.value.abs()
                >= (threshold * self.column_maxima[column]).max(factors.singularity_tolerance)
        };
        let (mut best, mut best_merit, mut search_count) = (None, usize::MAX, 0);
        for count in 1..=factors.count_unpivoted() {
            for column in self.column_lists.iter(count) {
                for entry in &self.columns[column] {
                    let merit = (count - 1) * (self.rows[entry.index as usize].len() - 1);
                    if merit < best_merit && is_stable(entry, column) {
                        (best, best_merit) = (Some((entry.index as usize, column)), merit);
                    }
                }
                search_count += 1;
                if best_merit <= (count - 1).pow(2)
                    || (best.is_some() && search_count >= SEARCH_LIMIT)
                {
                    return best;
                }
            }
            for row in self.row_lists.iter(count) {
                for &column in &self.rows[row] {
                    let entries = &self.columns[column as usize];
                    let merit = (count - 1) * (entries.len() - 1);
                    if merit < best_merit
                        && is_stable(&entries[find_entry(entries, row)], column as usize)
                    {
                        (best, best_merit) = (Some((row, column as usize)), merit);
                    }
                }
                if best.is_none() {
                    self.unstable_rows.push(row);
                    continue;
                }
                search_count += 1;
                if best_merit <= count * (count - 1)
                    || (best.is_some() && search_count >= SEARCH_LIMIT)
                {
                    return best;
                }
            }
        }
        best
    }

    fn take_entry(&mut self, row: usize, column: usize) -> f64 {
        self.column_lists.remove(column);
        let entries = &mut self.columns[column];
        entries.swap_remove(find_entry(entries, row)).value
    }

    fn eliminate_pivot(&mut self, row: usize, column: usize, factors: &mut Factors) {
        let pivot = self.take_entry(row, column);
        self.row_lists.remove(row);
        let lower_start = factors.lower_columns.entries.len();
        for entry in &self.columns[column] {
            let other_row = entry.index as usize;
            self.row_lists.remove(other_row);
            remove_from_pattern(&mut self.rows[other_row], column);
            if entry.value.abs() > NEGLIGIBLE_ENTRY {
                self.multipliers[other_row] = entry.value / pivot;
                factors.lower_columns.push_entry(other_row, entry.value / pivot);
            }
        }
        for position in 0..self.rows[row].len() {
            let other_column = self.rows[row][position] as usize;
            if other_column != column {
                let value = self.take_entry(row, other_column);
                if value.abs() > NEGLIGIBLE_ENTRY {
                    factors.upper_rows.push_entry(other_column, value);
                    self.update_column(
                        other_column,
                        value,
                        &factors.lower_columns.entries[lower_start..],
                    );
                }
                self.insert_column(other_column, factors);
            }
        }
        for entry in &self.columns[column] {
            self.multipliers[entry.index as usize] = 0.0;
            self.row_lists.insert(entry.index as usize, self.rows[entry.index as usize].len());
        }
        self.operation_count += 50;
        factors.finish_pivot(row, column, pivot);
    }

    /// Subtracts `factor` times `lower_column`, which is also scattered in `multipliers`.
    fn update_column(&mut self, column: usize, factor: f64, lower_column: &[Entry]) {
        self.stamp += 1;
        let entries = &mut self.columns[column];
        let mut has_cancelled = false;
        for entry in entries.iter_mut() {
            entry.value -= factor * self.multipliers[entry.index as usize];
            self.visit_stamps[entry.index as usize] = self.stamp;
            has_cancelled |= entry.value.abs() <= NEGLIGIBLE_ENTRY;
        }
        for entry in lower_column {
            if self.visit_stamps[entry.index as usize] != self.stamp {
                entries.push(Entry { value: -factor * entry.value, ..*entry });
                self.rows[entry.index as usize].push(column as u32);
            }
        }
        if has_cancelled {
            for entry in entries.extract_if(.., |entry| entry.value.abs() <= NEGLIGIBLE_ENTRY) {
                remove_from_pattern(&mut self.rows[entry.index as usize], column);
            }
        }
        self.operation_count += 20 + entries.len() + lower_column.len();
    }
}

fn remove_from_pattern(pattern: &mut Vec<u32>, column: usize) {
    // Without an early exit, the test of a chunk is vectorized.
    let lacks_column = |chunk: &&[u32; 16]| {
        chunk.iter().fold(true, |lacks, &other| lacks & (other != column as u32))
    };
    let start = 16 * pattern.as_chunks().0.iter().take_while(lacks_column).count();
    let offset = pattern[start..].iter().position(|&other| other as usize == column);
    pattern.swap_remove(start + offset.expect("the row pattern mirrors the columns"));
}

fn find_entry(entries: &[Entry], row: usize) -> usize {
    let position = entries.iter().position(|entry| entry.index as usize == row);
    position.expect("the row pattern mirrors the columns")
}
