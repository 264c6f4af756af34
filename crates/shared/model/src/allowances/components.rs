//! The groups of continuous columns that rows connect.

use crate::Problem;

/// A component is identified by its first column. Integer columns, and rows of only those, have none.
pub(super) struct Components {
    by_column: Vec<Option<u32>>,
    by_row: Vec<Option<u32>>,
}

impl Components {
    pub fn find_components(problem: &Problem) -> Self {
        let mut by_column = vec![None; problem.column_count()];
        let mut by_row = vec![None; problem.row_count()];
        let mut pending_columns = Vec::new();
        for first_column in 0..problem.column_count() as u32 {
            pending_columns.push(first_column);
            while let Some(column) = pending_columns.pop().map(|column| column as usize) {
                if problem.is_integer[column] || by_column[column].is_some() {
                    continue;
                }
                by_column[column] = Some(first_column);
                for (row, _) in problem.get_column(column).iter() {
                    if by_row[row].replace(first_column).is_none() {
                        pending_columns.extend(problem.get_row(row).indices);
                    }
                }
            }
        }
        Self { by_column, by_row }
    }

    /// Returns for each column the largest result of `measure_row` in its component, or else 0.
    pub fn compute_maxima(&self, measure_row: impl Fn(usize) -> f64) -> Vec<f64> {
        let mut maxima = vec![0.0; self.by_column.len()];
        for (row, component) in self.by_row.iter().enumerate() {
            if let &Some(component) = component {
                maxima[component as usize] = measure_row(row).max(maxima[component as usize]);
            }
        }
        let get_maximum =
            |component: &Option<u32>| component.map_or(0.0, |index| maxima[index as usize]);
        self.by_column.iter().map(get_maximum).collect()
    }
}
