//! Adds integer columns for sums of other columns to a presolved problem, so that a search can branch on them.

mod catalog;
mod common;
mod implied;
mod reduced_basis;

use rustc_hash::{FxHashMap, FxHashSet};
use shunter_model::{Problem, ProblemBuilder, SparseVector};
use shunter_presolve::{CliqueTable, Presolved, find_integral_scale, is_integer};

pub use self::catalog::append_named_sums;
pub(crate) use self::catalog::{Attribute, SumCatalog, insert_sum_columns};
pub(crate) use self::common::append_common_sums;
pub(crate) use self::reduced_basis::{append_reduced_sums, has_reduced_sums};
use crate::sources::relax_cost_totals;

/// A branch on a shorter sum is hardly stronger than one on its columns.
const MIN_TERM_COUNT: usize = 3;
/// A model with more such rows is a network, whose LP the further rows would only slow down.
const MAX_UNBOUNDED_SUM_COUNT: usize = 200;
/// Branching enumerates the values of narrower columns quickly enough.
const MIN_WIDE_RANGE: f64 = 50.0;

/// `(column, coefficient)`.
type Terms = Vec<(usize, f64)>;

struct Sum {
    terms: Terms,
    /// A row that contains exactly this multiple of `terms`, and gets the sum's column instead.
    replacement: Option<(usize, f64)>,
}

/// Appends a column `k` and a row `sum - k = 0` for each of `sums`, which have integer coefficients and
/// the original columns. A term is left out if its column is removed or continuous.
pub(crate) fn append_sum_columns(presolved: &mut Presolved, sums: &[SparseVector]) {
    if sums.is_empty() {
        return;
    }
    let Presolved { problem, postsolve, is_implied_integer, .. } = &*presolved;
    let integer_columns: FxHashMap<usize, usize> = (0..problem.column_count())
        .filter(|&column| problem.is_integer[column] || is_implied_integer[column])
        .filter_map(|column| postsolve.get_original_column(column).zip(Some(column)))
        .collect();
    let map_term = |(column, value)| Some((*integer_columns.get(&column)?, value));
    let sums = sums.iter().map(|sum| Vec::from_iter(sum.iter().filter_map(map_term)));
    let sums = sums.filter(|terms| terms.len() >= MIN_TERM_COUNT);
    append_definitions(presolved, sums.map(|terms| Sum { terms, replacement: None }).collect());
}

/// Appends a column for the sum of the unbounded integer columns of each row in which they can cancel, and
/// for each such sum that several rows imply. Wide columns count too in [`find_balance_sum`].
/// A branch on one of them can leave the LP's objective unchanged for ever, and one on the sum cannot.
pub(crate) fn append_unbounded_sums(presolved: &mut Presolved) {
    // The objective bounds a cost total, and a sum would hide its terms from the relaxation.
    let relaxation = relax_cost_totals(presolved);
    let Presolved { problem, is_implied_integer, row_blocks, cardinality_column, .. } = presolved;
    let mut wide_counts = vec![0u32; problem.row_count()];
    for column in (0..problem.column_count()).filter(|&column| is_wide(problem, column)) {
        problem.get_column(column).iter().for_each(|(row, _)| wide_counts[row] += 1);
    }
    let find_sum = |row| Some((row, find_unbounded_sum(problem, is_implied_integer, row)?));
    let is_total = |(column, _): (usize, f64)| {
        relaxation.as_ref().is_some_and(|relaxation| relaxation.is_total(column))
    };
    let rows = (0..problem.row_count())
        .filter(|&row| wide_counts[row] > 1 && !problem.get_row(row).iter().any(is_total));
    let mut row_sums = Vec::from_iter(rows.clone().filter_map(find_sum));
    let balance_sums = rows.filter_map(|row| Some((row, find_balance_sum(problem, row)?)));
    let balance_sums = Vec::from_iter(balance_sums.filter(|&(row, _)| find_sum(row).is_none()));
    if row_sums.len() + balance_sums.len() <= MAX_UNBOUNDED_SUM_COUNT {
        row_sums.extend(balance_sums);
    }
    let (rows, mut sums): (Vec<_>, Vec<_>) = row_sums.into_iter().unzip();
    for terms in implied::find_implied_sums(problem) {
        let negated = Terms::from_iter(terms.iter().map(|&(column, value)| (column, -value)));
        if sums.len() < MAX_UNBOUNDED_SUM_COUNT
            && !terms.iter().copied().any(is_total)
            && sums.iter().all(|sum| sum.terms != terms && sum.terms != negated)
        {
            sums.push(Sum { terms, replacement: None });
        }
    }
    if cardinality_column.is_none() && (1..=MAX_UNBOUNDED_SUM_COUNT).contains(&sums.len()) {
        tracing::debug!(sum_count = sums.len(), "added columns for unbounded sums");
        if !row_blocks.is_empty() {
            rows.into_iter().for_each(|row| row_blocks.push(row_blocks[row]));
            row_blocks.resize(problem.row_count() + sums.len(), None);
        }
        append_definitions(presolved, sums);
    }
}

fn is_wide(problem: &Problem, column: usize) -> bool {
    problem.is_integer[column]
        && problem.column_upper[column] - problem.column_lower[column] >= MIN_WIDE_RANGE
}

/// Returns the coprime terms of the sum, unless the rest of `row` already makes it integral.
fn find_unbounded_sum(problem: &Problem, is_implied_integer: &[bool], row: usize) -> Option<Sum> {
    let get_range = |column: usize| [problem.column_lower[column], problem.column_upper[column]];
    let is_unbounded = |&(column, _): &(usize, f64)| {
        problem.is_integer[column] && get_range(column).iter().any(|bound| bound.is_infinite())
    };
    let (terms, others): (Terms, Terms) = problem.get_row(row).iter().partition(is_unbounded);
    let can_reach = |limit: f64| {
        terms
            .iter()
            .any(|&(column, value)| get_range(column).iter().any(|bound| bound * value == limit))
    };
    if terms.len() < 2 || !can_reach(f64::INFINITY) || !can_reach(f64::NEG_INFINITY) {
        return None;
    }
    let (denominator, divisor) = find_integral_scale(terms.iter().map(|term| term.1))?;
    let scale = |value: f64| value * denominator / divisor;
    let is_multiple = |value: f64| value.is_infinite() || is_integer(scale(value));
    let is_redundant = is_multiple(problem.row_lower[row])
        && is_multiple(problem.row_upper[row])
        && others.iter().all(|&(column, value)| {
            (problem.is_integer[column] || is_implied_integer[column]) && is_multiple(value)
        });
    // With such a decimal factor, the row bounds the objective without the unbounded terms, whose duals
    // are hard to certify.
    let is_exact = (divisor * 1e5) % denominator == 0.0
        && terms.iter().all(|&(_, value)| scale(value).round() * divisor / denominator == value);
    let replacement = is_exact.then_some((row, divisor / denominator));
    let terms = terms.iter().map(|&(column, value)| (column, scale(value).round())).collect();
    (!is_redundant).then_some(Sum { terms, replacement })
}

/// Returns the sum of the wide integer columns of an equation, if they have one weight and their sum cannot
/// meet its side. A branch on one of them only moves the fraction to the next, for each of its values.
fn find_balance_sum(problem: &Problem, row: usize) -> Option<Sum> {
    problem.is_narrow_row(row).then_some(())?;
    let (terms, others): (Terms, Terms) =
        problem.get_row(row).iter().partition(|entry| is_wide(problem, entry.0));
    let weight = terms.get(1)?.1.abs();
    (terms.iter().all(|term| term.1.abs() == weight)
        && !is_integer(problem.row_upper[row] / weight)
        && others.iter().any(|term| !problem.is_integer[term.0]))
    .then(|| Sum {
        terms: terms.iter().map(|&(column, value)| (column, value.signum())).collect(),
        replacement: Some((row, weight)),
    })
}

/// Returns a builder with the columns and the objective of `problem`.
fn copy_columns(problem: &Problem) -> ProblemBuilder {
    let mut builder = ProblemBuilder::default();
    builder.objective_offset = problem.objective_offset;
    for (column, &is_integer) in problem.is_integer.iter().enumerate() {
        let (lower, upper) = (problem.column_lower[column], problem.column_upper[column]);
        builder.add_column(problem.objective[column], lower, upper, is_integer);
    }
    builder
}

/// `sums` has the columns of `presolved`.
fn append_definitions(presolved: &mut Presolved, sums: Vec<Sum>) {
    let problem = &presolved.problem;
    let (mut builder, mut replacements) = (copy_columns(problem), FxHashMap::default());
    for Sum { terms, replacement } in &sums {
        let is_nonnegative =
            |&(column, value): &(usize, f64)| value > 0.0 && problem.column_lower[column] >= 0.0;
        let lower = if terms.iter().all(is_nonnegative) { 0.0 } else { f64::NEG_INFINITY };
        let column = builder.add_column(0.0, lower, f64::INFINITY, true);
        replacements.extend(replacement.map(|(row, factor)| (row, (terms, (column, factor)))));
    }
    for row in 0..problem.row_count() {
        let mut entries = Vec::from_iter(problem.get_row(row).iter());
        if let Some(&(terms, entry)) = replacements.get(&row) {
            let columns = FxHashSet::from_iter(terms.iter().map(|term| term.0));
            entries.retain(|(column, _)| !columns.contains(column));
            entries.push(entry);
        }
        builder.add_row(problem.row_lower[row], problem.row_upper[row], entries);
    }
    for (column, Sum { terms, .. }) in (problem.column_count()..).zip(sums) {
        builder.add_row(0.0, 0.0, terms.into_iter().chain([(column, -1.0)]));
    }
    replace_problem(presolved, builder.build());
}

/// `extended` has the columns of `presolved`, followed by sum columns.
fn replace_problem(presolved: &mut Presolved, extended: Problem) {
    let Presolved { problem, cliques, is_implied_integer, .. } = presolved;
    *problem = extended;
    is_implied_integer.resize(problem.column_count(), false);
    let literals = (0..cliques.clique_count()).map(|clique| cliques.get_clique(clique).to_vec());
    *cliques = CliqueTable::new(problem.column_count(), &Vec::from_iter(literals));
}

/// Completes `values`, which lacks the sum columns of `problem`.
pub(crate) fn append_sum_values(problem: &Problem, mut values: Vec<f64>) -> Vec<f64> {
    let sum_count = problem.column_count() - values.len();
    for row in problem.row_count() - sum_count..problem.row_count() {
        let terms = problem.get_row(row).iter();
        let activity: f64 =
            terms.filter_map(|(column, value)| Some(value * values.get(column)?)).sum();
        values.push(activity - problem.row_lower[row]);
    }
    values
}
