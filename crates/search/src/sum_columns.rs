//! Adds integer columns for sums of other columns to a presolved problem, so that a search can branch on them.

use rustc_hash::FxHashMap;
use shunter_model::{Problem, ProblemBuilder, SparseVector};
use shunter_presolve::{CliqueTable, Presolved};

/// A branch on a shorter sum is hardly stronger than one on its columns.
const MIN_TERM_COUNT: usize = 3;

/// Appends a column `k` and a row `sum - k = 0` for each of `sums`, which have integer coefficients and
/// the original columns. A term is left out if its column is removed or continuous.
pub(crate) fn append_sum_columns(presolved: &mut Presolved, sums: &[SparseVector]) {
    if sums.is_empty() {
        return;
    }
    let Presolved { problem, postsolve, cliques, is_implied_integer, .. } = presolved;
    let (mut builder, mut integer_columns) = (ProblemBuilder::default(), FxHashMap::default());
    builder.objective_offset = problem.objective_offset;
    for (column, &is_integer) in problem.is_integer.iter().enumerate() {
        let (lower, upper) = (problem.column_lower[column], problem.column_upper[column]);
        builder.add_column(problem.objective[column], lower, upper, is_integer);
        if is_integer || is_implied_integer[column] {
            integer_columns.extend(postsolve.get_original_column(column).zip(Some(column)));
        }
    }
    for row in 0..problem.row_count() {
        builder.add_row(
            problem.row_lower[row],
            problem.row_upper[row],
            problem.get_row(row).iter(),
        );
    }
    for sum in sums {
        let map_term = |(column, value)| Some((*integer_columns.get(&column)?, value));
        let mut terms = Vec::from_iter(sum.iter().filter_map(map_term));
        if terms.len() >= MIN_TERM_COUNT {
            let is_nonnegative = |&(column, value): &(usize, f64)| {
                value > 0.0 && problem.column_lower[column] >= 0.0
            };
            let lower = if terms.iter().all(is_nonnegative) { 0.0 } else { f64::NEG_INFINITY };
            terms.push((builder.add_column(0.0, lower, f64::INFINITY, true), -1.0));
            builder.add_row(0.0, 0.0, terms);
        }
    }
    *problem = builder.build();
    is_implied_integer.resize(problem.column_count(), false);
    let literals = (0..cliques.clique_count()).map(|clique| cliques.get_clique(clique).to_vec());
    *cliques = CliqueTable::new(problem.column_count(), &Vec::from_iter(literals));
}

/// Completes `values`, which lacks the sum columns of `problem`.
pub(crate) fn append_sum_values(problem: &Problem, mut values: Vec<f64>) -> Vec<f64> {
    let sum_count = problem.column_count() - values.len();
    for row in problem.row_count() - sum_count..problem.row_count() {
        let terms = problem.get_row(row).iter();
        values.push(terms.filter_map(|(column, value)| Some(value * values.get(column)?)).sum());
    }
    values
}
