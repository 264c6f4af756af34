//! The structural invariants of a [`Problem`].

use crate::{Problem, SparseMatrix};

impl Problem {
    /// Checks lengths, indices and numbers, and that `rows` is the transpose of `columns`.
    /// Crossed bounds are valid: they make the problem infeasible.
    pub fn validate(&self) -> Result<(), String> {
        let (column_count, row_count) = (self.column_count(), self.row_count());
        if self.is_integer.len() != column_count {
            return Err(format!("is_integer does not have column_count={column_count} elements"));
        }
        if !self.objective.iter().chain([&self.objective_offset]).all(|cost| cost.is_finite()) {
            return Err("the objective has a value that is not finite".into());
        }
        validate_bounds("column", &self.column_lower, &self.column_upper, column_count)?;
        validate_bounds("row", &self.row_lower, &self.row_upper, row_count)?;
        validate_matrix("columns", &self.columns, column_count, row_count)?;
        validate_matrix("rows", &self.rows, row_count, column_count)?;
        if !is_transpose(&self.columns, &self.rows) {
            return Err("rows is not the transpose of columns".into());
        }
        Ok(())
    }
}

fn validate_bounds(kind: &str, lower: &[f64], upper: &[f64], count: usize) -> Result<(), String> {
    if lower.len() != count || upper.len() != count {
        return Err(format!("the {kind} bounds do not have {count} elements"));
    }
    match (0..count).find(|&i| !(lower[i] < f64::INFINITY && upper[i] > f64::NEG_INFINITY)) {
        Some(i) => Err(format!("{kind} {i} has bounds [{}, {}]", lower[i], upper[i])),
        None => Ok(()),
    }
}

fn validate_matrix(
    name: &str,
    matrix: &SparseMatrix,
    vector_count: usize,
    dimension: usize,
) -> Result<(), String> {
    let has_valid_starts = matrix.starts.len() == vector_count + 1
        && matrix.starts[0] == 0
        && matrix.starts.is_sorted()
        && matrix.starts[vector_count] as usize == matrix.indices.len()
        && matrix.indices.len() == matrix.values.len();
    if !has_valid_starts {
        return Err(format!("{name}.starts does not partition the entries"));
    }
    for vector in 0..vector_count {
        let indices = matrix.get_vector(vector).indices;
        if !indices.is_sorted_by(|a, b| a < b)
            || indices.last().is_some_and(|&index| index as usize >= dimension)
        {
            return Err(format!("{name}[{vector}] has an unordered or out-of-range index"));
        }
    }
    match matrix.values.iter().find(|value| !value.is_finite() || **value == 0.0) {
        Some(value) => Err(format!("{name} has the coefficient {value}")),
        None => Ok(()),
    }
}

fn is_transpose(columns: &SparseMatrix, rows: &SparseMatrix) -> bool {
    let mut cursors = rows.starts.to_vec();
    columns.values.len() == rows.values.len()
        && (0..columns.vector_count()).all(|column| {
            columns.get_vector(column).iter().all(|(row, value)| {
                let position = cursors[row];
                cursors[row] += 1;
                position < rows.starts[row + 1]
                    && rows.indices[position as usize] as usize == column
                    && rows.values[position as usize] == value
            })
        })
}
