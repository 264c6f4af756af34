//! The structural tests that decide between the dense and the sparse engine.
//!
//! The limits come from the comparison in journal/decisions/dense-selection.md.

use shunter_model::Problem;

use crate::{enumeration::ENUMERATION_ROW_LIMIT, simd::LANE_COUNT};

/// Returns the vectors of the first tableau, which a pivot takes about a nanosecond each to update.
fn count_blocks(problem: &Problem) -> usize {
    problem.row_count().div_ceil(LANE_COUNT).max(1) * problem.column_count()
}

/// Returns whether the dense engine can search `problem` at a higher node rate than the sparse one.
/// Its tree may still be far larger, because it has no cuts, propagation or strong branching.
pub fn is_applicable(problem: &Problem) -> bool {
    let has_free_column = (problem.column_lower.iter().zip(problem.column_upper.iter()))
        .any(|(lower, upper)| lower.is_infinite() && upper.is_infinite());
    problem.is_integer.contains(&true)
        && !has_free_column
        && problem.row_count() <= 400
        && count_blocks(problem) <= 6000
}

/// Returns whether the dense engine is expected to finish first on `problem`, given the same rows.
pub fn is_suitable(problem: &Problem) -> bool {
    is_applicable(problem) && problem.row_count() <= 100 && count_blocks(problem) <= 2048
}

/// Returns whether the dense engine on `problem` as it is, is expected to finish before any engine
/// with cuts. Cuts from dense rows are dense and weak, and a few binaries are soon enumerated.
pub fn is_suitable_without_cuts(problem: &Problem) -> bool {
    let density =
        problem.nonzero_count() as f64 / (problem.row_count() * problem.column_count()) as f64;
    let is_binary = |column: usize| {
        problem.is_integer[column]
            && problem.column_upper[column] - problem.column_lower[column] <= 1.0
    };
    let has_few_binaries =
        problem.column_count() <= 64 && (0..problem.column_count()).all(is_binary);
    is_applicable(problem) && (density >= 0.13 || has_few_binaries)
}

/// Returns the estimated microseconds of one node of `problem`.
pub fn estimate_node_microseconds(problem: &Problem) -> f64 {
    if problem.row_count() <= ENUMERATION_ROW_LIMIT && problem.column_count() > 20 {
        // Every second node is an enumeration.
        return 8.0;
    }
    // Fixing removes most columns of a wide problem, and the pivots grow with the rows.
    let (row_count, column_count) = (problem.row_count() as f64, problem.column_count() as f64);
    0.4 + 6e-5 * row_count.powf(1.4) * column_count.min(8.0 * row_count)
}
