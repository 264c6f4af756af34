//! Builds the problem in which new rows and columns replace a block.

use serde::{Deserialize, Serialize};
use serde_json::{Value, json};
use shunter_model::{Problem, ProblemBuilder};

pub(crate) struct NewColumn {
    pub cost: f64,
    pub lower: f64,
    pub upper: f64,
    pub is_integer: bool,

    /// The coefficients in rows of the old problem. Those in removed rows are ignored.
    pub entries: Vec<(u32, f64)>,
}

impl NewColumn {
    /// Returns an integer column with the lower bound 0.
    pub fn create_integer(cost: f64, upper: f64, entries: Vec<(u32, f64)>) -> Self {
        Self { cost, lower: 0.0, upper, is_integer: true, entries }
    }
}

/// `entries` has distinct columns. The index of new column `i` is `i` plus the column count of the old problem.
pub(crate) struct NewRow {
    pub lower: f64,
    pub upper: f64,
    pub entries: Vec<(u32, f64)>,
}

/// The new problem has the kept rows and columns in their order, and then the new ones.
pub(crate) struct Rewrite<'a> {
    problem: &'a Problem,
    pub is_row_removed: Vec<bool>,
    pub is_column_removed: Vec<bool>,
    pub columns: Vec<NewColumn>,
    pub rows: Vec<NewRow>,
}

/// The columns of the old problem that begin the new one.
#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
pub(crate) struct KeptColumns {
    pub columns: Vec<u32>,
    old_column_count: usize,
}

impl KeptColumns {
    /// Returns a point of the old problem whose removed columns are 0.
    pub fn scatter_values(&self, new_values: &[f64]) -> Vec<f64> {
        let mut values = vec![0.0; self.old_column_count];
        self.columns
            .iter()
            .zip(new_values)
            .for_each(|(&column, &value)| values[column as usize] = value);
        values
    }

    pub fn gather_values(&self, old_values: &[f64]) -> Vec<f64> {
        Vec::from_iter(self.columns.iter().map(|&column| old_values[column as usize]))
    }
}

impl<'a> Rewrite<'a> {
    pub fn new(problem: &'a Problem) -> Self {
        Self {
            problem,
            is_row_removed: vec![false; problem.row_count()],
            is_column_removed: vec![false; problem.column_count()],
            columns: Vec::new(),
            rows: Vec::new(),
        }
    }

    /// Returns the index by which a [`NewRow`] refers to the next new column.
    pub fn get_next_column(&self) -> u32 {
        (self.problem.column_count() + self.columns.len()) as u32
    }

    /// Returns the audit record of a step, whose checker for `method` reads `details`.
    pub fn create_proof(&self, method: &str, details: Value) -> Value {
        let list_removed =
            |flags: &[bool]| Vec::from_iter((0..flags.len()).filter(|&index| flags[index]));
        json!({
            "method": method,
            "removed_rows": list_removed(&self.is_row_removed),
            "removed_columns": list_removed(&self.is_column_removed),
            "details": details,
        })
    }

    pub fn build_problem(&self) -> (Problem, KeptColumns) {
        let (problem, mut builder) = (self.problem, ProblemBuilder::default());
        builder.objective_offset = problem.objective_offset;
        let old_column_count = problem.column_count();
        let (mut kept_columns, mut new_indices) = (Vec::new(), vec![None; old_column_count]);
        for column in (0..old_column_count).filter(|&column| !self.is_column_removed[column]) {
            kept_columns.push(column as u32);
            let (lower, upper) = (problem.column_lower[column], problem.column_upper[column]);
            new_indices[column] = Some(builder.add_column(
                problem.objective[column],
                lower,
                upper,
                problem.is_integer[column],
            ));
        }
        let mut added_entries = vec![Vec::new(); problem.row_count()];
        for column in &self.columns {
            let index =
                builder.add_column(column.cost, column.lower, column.upper, column.is_integer);
            new_indices.push(Some(index));
            column
                .entries
                .iter()
                .for_each(|&(row, value)| added_entries[row as usize].push((index, value)));
        }
        for (row, added) in
            added_entries.into_iter().enumerate().filter(|(row, _)| !self.is_row_removed[*row])
        {
            let kept = problem
                .get_row(row)
                .iter()
                .filter_map(|(column, value)| Some((new_indices[column]?, value)));
            builder.add_row(problem.row_lower[row], problem.row_upper[row], kept.chain(added));
        }
        for row in &self.rows {
            let entries = row.entries.iter().map(|&(column, value)| {
                (new_indices[column as usize].expect("a new row has no removed column"), value)
            });
            builder.add_row(row.lower, row.upper, entries);
        }
        (builder.build(), KeptColumns { columns: kept_columns, old_column_count })
    }
}
