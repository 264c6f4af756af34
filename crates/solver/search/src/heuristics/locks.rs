//! Counts the rows that stand against rounding a column.

use shunter_construct::count_locks;
use shunter_model::Problem;
use shunter_tree::Side;

/// The number of rows that a move of each column can violate, by [`Side`].
pub(super) struct Locks(Vec<[u32; 2]>);

impl Locks {
    pub fn new(problem: &Problem) -> Self {
        Self((0..problem.column_count()).map(|column| count_locks(problem, column)).collect())
    }

    pub fn get_counts(&self, column: usize) -> [u32; 2] {
        self.0[column]
    }

    /// Returns a side to which `column` can move without violating any row.
    pub fn get_free_side(&self, column: usize) -> Option<Side> {
        Side::BOTH.into_iter().find(|&side| self.0[column][side as usize] == 0)
    }
}
