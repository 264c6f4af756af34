//! The cuts in the LP of a node, which its descendants inherit.

use std::sync::{
    Arc,
    atomic::{AtomicUsize, Ordering::Relaxed},
};

use shunter_cuts::Cut;
use shunter_model::{Problem, SparseVector};
use shunter_relax::Simplex;
use shunter_tree::Branch;

use crate::general::SumLayout;

/// A row in the columns of a root. It names a sum by its id.
pub(crate) struct CutRow {
    lower: f64,
    upper: f64,
    columns: Box<[u32]>,
    values: Box<[f64]>,
    /// The bytes of all local cuts. `None` for a cut of the root.
    total_bytes: Option<Arc<AtomicUsize>>,
}

impl CutRow {
    pub fn from_root_row(problem: &Problem, row: usize) -> Self {
        let SparseVector { indices, values } = problem.get_row(row);
        Self {
            lower: problem.row_lower[row],
            upper: problem.row_upper[row],
            columns: indices.into(),
            values: values.into(),
            total_bytes: None,
        }
    }

    /// `cut` is in the columns of `layout`, and holds only in one subtree.
    pub fn from_local_cut(cut: Cut, layout: &SumLayout, total_bytes: &Arc<AtomicUsize>) -> Self {
        let row = Self {
            lower: f64::NEG_INFINITY,
            upper: cut.upper,
            columns: cut.indices.iter().map(|&column| layout.export_column(column)).collect(),
            values: cut.values.into(),
            total_bytes: Some(total_bytes.clone()),
        };
        total_bytes.fetch_add(row.count_bytes(), Relaxed);
        row
    }

    fn count_bytes(&self) -> usize {
        size_of::<Self>() + size_of_val(&*self.columns) + size_of_val(&*self.values)
    }

    pub fn count_entries(&self) -> usize {
        self.columns.len()
    }

    pub fn is_local(&self) -> bool {
        self.total_bytes.is_some()
    }

    fn get_sum_ids(&self) -> &[u32] {
        &self.columns[self.columns.partition_point(|&column| column < Branch::FIRST_SUM_COLUMN)..]
    }

    /// Returns the distance by which `values` violate the row, or `None` if `layout` lacks one of its sums.
    pub fn compute_efficacy(&self, values: &[f64], layout: &SumLayout) -> Option<f64> {
        let (mut activity, mut squared_norm) = (0.0, 0.0);
        for (&column, &value) in self.columns.iter().zip(&self.values) {
            activity += value * values[layout.import_column(column)? as usize];
            squared_norm += value * value;
        }
        Some((activity - self.upper).max(self.lower - activity) / f64::sqrt(squared_norm))
    }
}

impl Drop for CutRow {
    fn drop(&mut self) {
        self.total_bytes.as_ref().inspect(|total| _ = total.fetch_sub(self.count_bytes(), Relaxed));
    }
}

/// Valid for the points of interest in one subtree.
#[derive(Default)]
pub(crate) struct CutList {
    /// The rows of the LP after those of the model and the sums.
    pub rows: Vec<Arc<CutRow>>,
    /// The local cuts that most recently left the LP, the latest first.
    pub retired_rows: Vec<Arc<CutRow>>,
}

impl CutList {
    /// Iterates over the sums that the LP needs for `rows`.
    pub fn iter_sum_ids(&self) -> impl Iterator<Item = u32> {
        self.rows.iter().flat_map(|row| row.get_sum_ids()).copied()
    }
}

/// Removes the rows of `lp` with `is_removed[row]`, and appends `rows`, whose sums `layout` has.
pub(super) fn replace_lp_rows(
    lp: &mut Simplex,
    is_removed: &[bool],
    rows: &[Arc<CutRow>],
    layout: &SumLayout,
) {
    let import_column = |&column| layout.import_column(column).expect("a cut requires its sums");
    let columns: Vec<Vec<u32>> =
        rows.iter().map(|row| row.columns.iter().map(import_column).collect()).collect();
    let rows = (rows.iter().zip(&columns)).map(|(row, indices)| {
        (row.lower, row.upper, SparseVector { indices, values: &row.values })
    });
    lp.replace_rows(is_removed, &Vec::from_iter(rows));
}
