//! The structural test that decides between the dense and the sparse engine.

use shunter_model::Problem;

/// Returns whether the dense engine is expected to search `problem` faster than the sparse one.
pub fn is_suitable(problem: &Problem) -> bool {
    let has_free_column = (problem.column_lower.iter().zip(problem.column_upper.iter()))
        .any(|(lower, upper)| lower.is_infinite() && upper.is_infinite());
    let has_integer_column = problem.is_integer.contains(&true);
    let (row_count, column_count) = (problem.row_count(), problem.column_count());
    has_integer_column && !has_free_column && row_count <= 64 && column_count <= 1024
}
