//! The uncovered rows and free columns of a node, as compact bit matrices.

use crate::{
    CoverProblem,
    bits::{BitMatrix, WORD_BITS, clear_bit, fill_bits, has_bit, visit_bits},
    kernels::Kernels,
};

/// The `f32` vectors are padded with zeros to a multiple of 64 elements.
#[derive(Clone, Default)]
pub struct Subproblem {
    /// For each row, its columns.
    pub rows: BitMatrix,
    /// For each column, its rows.
    pub columns: BitMatrix,
    pub row_sizes: Vec<f32>,
    pub column_sizes: Vec<f32>,
    pub row_count: usize,
    /// The index of each column in the problem.
    pub column_ids: Vec<u32>,
    /// Rounded down.
    pub costs: Vec<f32>,
    pub multipliers: Vec<f32>,
    /// An estimate of the relaxation's primal solution.
    pub values: Vec<f32>,
    pub fixings: Fixings,
}

/// The fixings on top of a [`Subproblem`] that the next extraction applies.
#[derive(Default)]
pub struct Fixings {
    pub uncovered_rows: Vec<u64>,
    pub free_columns: Vec<u64>,
    /// The ids of all columns that are fixed to 1, also by ancestors.
    pub chosen_ids: Vec<u32>,
}

impl Clone for Fixings {
    fn clone(&self) -> Self {
        let mut fixings = Self::default();
        fixings.clone_from(self);
        fixings
    }

    /// Reuses the allocations.
    fn clone_from(&mut self, source: &Self) {
        self.uncovered_rows.clone_from(&source.uncovered_rows);
        self.free_columns.clone_from(&source.free_columns);
        self.chosen_ids.clone_from(&source.chosen_ids);
    }
}

impl Fixings {
    pub fn fix_to_zero(&mut self, column: usize) {
        clear_bit(&mut self.free_columns, column);
    }

    pub fn fix_to_one(&mut self, column: usize, columns: &BitMatrix, column_ids: &[u32]) {
        clear_bit(&mut self.free_columns, column);
        self.chosen_ids.push(column_ids[column]);
        for (uncovered, covered) in self.uncovered_rows.iter_mut().zip(columns.get_vector(column)) {
            *uncovered &= !covered;
        }
    }
}

fn pad_vector(vector: &mut Vec<f32>) {
    vector.resize(vector.len().next_multiple_of(WORD_BITS), 0.0);
}

fn select_elements<T: Copy>(source: &[T], mask: &[u64], target: &mut Vec<T>) {
    target.clear();
    visit_bits(mask, |index| target.push(source[index]));
}

impl Subproblem {
    /// Returns all rows with the columns `column_ids`, which have to ascend and to cover each row.
    pub fn build_root(cover: &CoverProblem, column_ids: Vec<u32>) -> Self {
        let row_count = cover.problem.row_count();
        let list_columns = || column_ids.iter().map(|&id| cover.get_rows(id as usize));
        let get_cost = |&id: &u32| match cover.problem.objective[id as usize] {
            cost if f64::from(cost as f32) > cost => (cost as f32).next_down(),
            cost => cost as f32,
        };
        let costs: Vec<_> = column_ids.iter().map(get_cost).collect();
        let mut rows = vec![Vec::new(); row_count];
        let mut multipliers = vec![f32::MAX; row_count];
        for (column, column_rows) in list_columns().enumerate() {
            for row in column_rows.iter().map(|&row| row as usize) {
                rows[row].push(column as u32);
                multipliers[row] = multipliers[row].min(costs[column] / column_rows.len() as f32);
            }
        }
        let mut root = Self {
            rows: BitMatrix::from_vectors(rows.iter().map(Vec::as_slice), column_ids.len()),
            columns: BitMatrix::from_vectors(list_columns(), row_count),
            row_sizes: rows.iter().map(|columns| columns.len() as f32).collect(),
            column_sizes: list_columns().map(|rows| rows.len() as f32).collect(),
            row_count,
            costs,
            multipliers,
            values: vec![0.0; column_ids.len()],
            column_ids,
            fixings: Fixings::default(),
        };
        root.finish_vectors();
        root
    }

    pub fn column_count(&self) -> usize {
        self.column_ids.len()
    }

    /// Makes `self` what is left of `source` under `fixings`.
    pub fn extract_from(&mut self, source: &Self, fixings: &Fixings, kernels: Kernels) {
        let (rows, columns) = (&fixings.uncovered_rows[..], &fixings.free_columns[..]);
        kernels.extract_submatrix(
            &source.rows,
            (rows, columns),
            &mut self.rows,
            &mut self.row_sizes,
        );
        let column_sizes = &mut self.column_sizes;
        kernels.extract_submatrix(
            &source.columns,
            (columns, rows),
            &mut self.columns,
            column_sizes,
        );
        self.row_count = self.row_sizes.len();
        select_elements(&source.column_ids, columns, &mut self.column_ids);
        select_elements(&source.costs, columns, &mut self.costs);
        select_elements(&source.values, columns, &mut self.values);
        select_elements(&source.multipliers, rows, &mut self.multipliers);
        self.fixings.chosen_ids.clone_from(&fixings.chosen_ids);
        self.finish_vectors();
    }

    /// Fixes to 1 each column that is alone in a row. Returns `None` if a row has no column, and
    /// otherwise whether it fixed one.
    pub fn propagate_rows(&mut self) -> Option<bool> {
        let mut has_fixed = false;
        for row in 0..self.row_count {
            if self.row_sizes[row] == 0.0 {
                return None;
            }
            if self.row_sizes[row] == 1.0 && has_bit(&self.fixings.uncovered_rows, row) {
                visit_bits(self.rows.get_vector(row), |column| {
                    self.fixings.fix_to_one(column, &self.columns, &self.column_ids);
                });
                has_fixed = true;
            }
        }
        Some(has_fixed)
    }

    /// Applies `self.fixings`, with `spare` as working memory.
    pub fn apply_fixings(&mut self, spare: &mut Self, kernels: Kernels) {
        spare.extract_from(self, &self.fixings, kernels);
        std::mem::swap(self, spare);
    }

    fn finish_vectors(&mut self) {
        fill_bits(&mut self.fixings.uncovered_rows, self.row_count);
        fill_bits(&mut self.fixings.free_columns, self.column_ids.len());
        let Self { row_sizes, column_sizes, costs, multipliers, values, .. } = self;
        [row_sizes, column_sizes, costs, multipliers, values].into_iter().for_each(pad_vector);
    }
}
