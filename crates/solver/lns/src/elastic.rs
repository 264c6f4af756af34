//! Lets a search violate the link rows at a price.
//!
//! A link row allows one decision only with another, such as a locomotive class with a licensed crew.
//! A search on either side alone keeps every link that the other side uses. A virtual switch in the row
//! lets one side drop the link, and pays the other side for giving it up.

use shunter_model::Problem;

use crate::{ClassSet, RowStructure, cutoff_rows::copy_columns};

/// One further binary column for each link row that a binary column relaxes.
pub struct VirtualSwitches {
    /// By ascending row, `(row, coefficient)`.
    entries: Vec<(usize, f64)>,
}

impl VirtualSwitches {
    /// Returns `None` if `problem` has no such row.
    pub fn new(problem: &Problem) -> Option<Self> {
        let structure = RowStructure::new(problem);
        let find_entry = |row: usize| {
            let sign = if problem.row_upper[row].is_finite() { -1.0 } else { 1.0 };
            let is_binary = |&(column, _): &(usize, f64)| {
                problem.is_integer[column]
                    && problem.column_upper[column] - problem.column_lower[column] == 1.0
            };
            let switches = problem.get_row(row).iter().filter(is_binary);
            let largest = switches.map(|(_, value)| sign * value).fold(0.0, f64::max);
            (largest > 0.0).then_some((row, sign * largest))
        };
        let rows =
            (0..problem.row_count()).filter(|&row| structure.is_in_classes(row, ClassSet::LINKS));
        let entries: Vec<_> = rows.filter_map(find_entry).collect();
        (!entries.is_empty()).then_some(Self { entries })
    }

    /// Returns `problem`, which may have further rows, with the switches as its last columns.
    pub fn extend_problem(&self, problem: &Problem, cost: f64) -> Problem {
        let mut builder = copy_columns(problem);
        let mut entries = self.entries.iter().peekable();
        for row in 0..problem.row_count() {
            let switch = entries
                .next_if(|entry| entry.0 == row)
                .map(|entry| (builder.add_column(cost, 0.0, 1.0, true), entry.1));
            builder.add_row(
                problem.row_lower[row],
                problem.row_upper[row],
                problem.get_row(row).iter().chain(switch),
            );
        }
        builder.build()
    }
}
