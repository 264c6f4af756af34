//! The feasibility problem of some rows.

use std::collections::HashMap;

use crate::{Problem, ProblemBuilder};

impl Problem {
    /// Returns `rows`, in that order, with only their columns, within `lower..=upper` and without an
    /// objective.
    pub fn extract_subsystem(&self, rows: &[usize], lower: &[f64], upper: &[f64]) -> Self {
        let (mut builder, mut columns) = (ProblemBuilder::default(), HashMap::new());
        for &row in rows {
            let add_entry = |(column, value): (usize, f64)| {
                let add_column = || {
                    builder.add_column(0.0, lower[column], upper[column], self.is_integer[column])
                };
                (*columns.entry(column).or_insert_with(add_column), value)
            };
            let entries: Vec<_> = self.get_row(row).iter().map(add_entry).collect();
            builder.add_row(self.row_lower[row], self.row_upper[row], entries);
        }
        builder.build()
    }
}
