//! The structural invariants of a [`Problem`].

use std::{hash::BuildHasher, ops::Range};

use shunter_parallel::{get_thread_count, map_items, split_by_nonzeros};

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
        // Sums of hashes need sequential reads only, unlike a comparison of the entries.
        let hasher = foldhash::quality::FixedState::default();
        let hash_entry = |row: usize, column: usize, value: f64| {
            hasher.hash_one(((row as u64) << 32 | column as u64, value.to_bits()))
        };
        let hash_transposed = |column, row, value| hash_entry(row, column, value);
        if validate_matrix("columns", &self.columns, column_count, row_count, hash_transposed)?
            != validate_matrix("rows", &self.rows, row_count, column_count, hash_entry)?
        {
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

/// Returns the sum of `hash_entry(vector, index, value)` over the entries.
fn validate_matrix(
    name: &str,
    matrix: &SparseMatrix,
    vector_count: usize,
    dimension: usize,
    hash_entry: impl Fn(usize, usize, f64) -> u64 + Sync,
) -> Result<u64, String> {
    let has_valid_starts = matrix.starts.len() == vector_count + 1
        && matrix.starts[0] == 0
        && matrix.starts.is_sorted()
        && matrix.starts[vector_count] as usize == matrix.indices.len()
        && matrix.indices.len() == matrix.values.len();
    if !has_valid_starts {
        return Err(format!("{name}.starts does not partition the entries"));
    }
    let validate_vectors = |vectors: Range<usize>| {
        let mut checksum = 0u64;
        for vector in vectors {
            let mut min_index = 0;
            for (index, value) in matrix.get_vector(vector).iter() {
                if !(min_index..dimension).contains(&index) {
                    return Err(format!("{name}[{vector}] has an unordered or out-of-range index"));
                } else if !value.is_finite() || value == 0.0 {
                    return Err(format!("{name} has the coefficient {value}"));
                }
                min_index = index + 1;
                checksum = checksum.wrapping_add(hash_entry(vector, index, value));
            }
        }
        Ok(checksum)
    };
    let parts = map_items(split_by_nonzeros(&matrix.starts, get_thread_count()), validate_vectors);
    parts.into_iter().try_fold(0, |sum, checksum| Ok(checksum?.wrapping_add(sum)))
}
