//! Counts the rows that stand against rounding a column.

use shunter_model::Problem;
use shunter_tree::Side;

/// The number of rows that a move of each column can violate, by [`Side`].
pub(super) struct Locks(Vec<[u32; 2]>);

impl Locks {
    pub fn new(problem: &Problem) -> Self {
        let count_locks = |column| {
            let mut locks = [0; 2];
            for (row, value) in problem.get_column(column).iter() {
                locks[usize::from(value < 0.0)] += u32::from(problem.row_lower[row].is_finite());
                locks[usize::from(value > 0.0)] += u32::from(problem.row_upper[row].is_finite());
            }
            locks
        };
        Self((0..problem.column_count()).map(count_locks).collect())
    }

    pub fn get_counts(&self, column: usize) -> [u32; 2] {
        self.0[column]
    }

    /// Returns a side to which `column` can move without violating any row.
    pub fn get_free_side(&self, column: usize) -> Option<Side> {
        Side::BOTH.into_iter().find(|&side| self.0[column][side as usize] == 0)
    }
}
