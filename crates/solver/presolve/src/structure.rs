//! Recognizes the forms that the special engines need, so that presolve keeps them.

use crate::working::WorkingProblem;

/// Beyond this row count, branching on the cardinality has no advantage.
const KNAPSACK_ROW_LIMIT: usize = 100;

impl WorkingProblem<'_> {
    fn has_only_binaries(&self) -> bool {
        self.columns
            .iter()
            .zip(&self.is_column_active)
            .all(|(column, &is_active)| !is_active || column.is_binary())
    }

    /// Returns whether the problem is a binary knapsack with one or a few dense rows, and not
    /// mostly a set packing.
    pub fn is_knapsack(&self) -> bool {
        if self
            .is_row_active
            .iter()
            .filter(|&&is_active| is_active)
            .nth(KNAPSACK_ROW_LIMIT)
            .is_some()
        {
            return false;
        }
        let rows = self.list_active_rows();
        let column_count = self.is_column_active.iter().filter(|&&is_active| is_active).count();
        let nonzero_count: usize = rows.iter().map(|&row| self.rows[row].length as usize).sum();
        !rows.is_empty()
            && 2 * nonzero_count > rows.len() * column_count
            && 2 * rows.iter().filter(|&&row| self.rows[row].upper == 1.0).count() <= rows.len()
            && self.has_only_binaries()
            && rows.iter().all(|&row| {
                self.rows[row].lower.is_infinite()
                    && self.iterate_row(row).all(|entry| entry.1 > 0.0)
            })
    }

    /// Returns whether the problem is a set cover, and not mostly a vertex cover, which gains more
    /// from cliques than from its form.
    pub fn is_set_cover(&self) -> bool {
        let rows = (0..self.rows.len()).filter(|&row| self.is_row_active[row]);
        rows.clone().all(|row| {
            (self.rows[row].lower, self.rows[row].upper) == (1.0, f64::INFINITY)
                && self.iterate_row(row).all(|entry| entry.1 == 1.0)
        }) && 2 * rows.clone().filter(|&row| self.rows[row].length == 2).count() < rows.count()
            && self.has_only_binaries()
    }
}
