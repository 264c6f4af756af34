//! Replaces each sum of integer columns that several rows share by one column.
//!
//! The cycles of a periodic timetable are long sums of durations along common paths. With a column for each path, the LP
//! is sparser, and a branch or a conflict on it covers all ways to divide its duration (`journal/decisions/scheduling-presolve.md`).

use std::collections::{BTreeMap, BinaryHeap};

use shunter_model::Problem;
use shunter_presolve::Presolved;

use super::{Terms, copy_columns, replace_problem};
use crate::sources::is_large;

const MIN_SHARING_ROW_COUNT: usize = 3;
/// A shorter row keeps its form, which the detection of difference rows needs.
const MIN_ROW_LENGTH: usize = 4;
/// For a smaller saving of nonzeros, the problem keeps the rows in which other methods detect their structure.
const MIN_SAVED_FRACTION: f64 = 0.33;
/// Sums of such bounds are exact.
const MAX_BOUND: f64 = 1e9;
/// In entries visited.
const WORK_LIMIT: usize = 2_000_000;

struct SumTable {
    rows: Vec<BTreeMap<usize, f64>>,
    /// By column: the rows that have or had it.
    rows_by_column: Vec<Vec<usize>>,
    /// By column: its bounds, if it can be a term of a sum.
    bounds: Vec<Option<(f64, f64)>>,
    /// The terms of each new column.
    sums: Vec<Terms>,
    work: usize,
}

impl SumTable {
    fn is_general_integer(&self, column: usize) -> bool {
        self.bounds[column].is_some_and(|(lower, upper)| upper - lower > 1.0)
    }

    /// Returns the coefficient of `other` in `row` relative to that of `column`, if it is 1 or -1.
    fn get_sign(&self, row: usize, column: usize, other: usize) -> Option<f64> {
        let (value, other_value) = (self.rows[row].get(&column)?, self.rows[row].get(&other)?);
        (value.abs() == other_value.abs() && self.bounds[other].is_some())
            .then(|| other_value / value)
    }

    /// Returns the rows that have `column` with its most frequent partner.
    fn find_sharing_rows(&mut self, column: usize) -> Vec<usize> {
        let mut rows_by_partner = BTreeMap::<(usize, bool), Vec<usize>>::new();
        for &row in &self.rows_by_column[column] {
            if self.rows[row].len() < MIN_ROW_LENGTH || !self.rows[row].contains_key(&column) {
                continue;
            }
            self.work += self.rows[row].len();
            for &other in self.rows[row].keys() {
                if other != column
                    && self.is_general_integer(other)
                    && let Some(sign) = self.get_sign(row, column, other)
                {
                    rows_by_partner.entry((other, sign > 0.0)).or_default().push(row);
                }
            }
        }
        rows_by_partner.into_values().max_by_key(Vec::len).unwrap_or_default()
    }

    /// Gives `rows` a new column for `column` and all terms that they have in common with it.
    fn extract_sum(&mut self, column: usize, rows: Vec<usize>) {
        let get_term = |&other: &usize| {
            let sign = self.get_sign(rows[0], column, other)?;
            let is_common = rows.iter().all(|&row| self.get_sign(row, column, other) == Some(sign));
            is_common.then_some((other, sign))
        };
        let terms = Terms::from_iter(self.rows[rows[0]].keys().filter_map(get_term));
        let (mut sum_lower, mut sum_upper) = (0.0, 0.0);
        for &(other, sign) in &terms {
            let (lower, upper) = self.bounds[other].expect("a term has bounds");
            sum_lower += (sign * lower).min(sign * upper);
            sum_upper += (sign * lower).max(sign * upper);
        }
        for &row in &rows {
            let value = self.rows[row][&column];
            terms.iter().for_each(|term| _ = self.rows[row].remove(&term.0));
            self.rows[row].insert(self.bounds.len(), value);
        }
        self.bounds.push(Some((sum_lower, sum_upper)));
        self.rows_by_column.push(rows);
        self.sums.push(terms);
    }

    /// Takes the pair in the most rows first. The count of a column only falls, so the queue is updated lazily.
    fn extract_sums(&mut self) {
        let columns = (0..self.bounds.len()).filter(|&column| self.is_general_integer(column));
        let mut queue = BinaryHeap::from_iter(
            columns.map(|column| (self.rows_by_column[column].len(), column)),
        );
        while let Some((count, column)) = queue.pop()
            && count >= MIN_SHARING_ROW_COUNT
            && self.work < WORK_LIMIT
        {
            let rows = self.find_sharing_rows(column);
            queue.push((rows.len(), column));
            if rows.len() >= count {
                queue.push((rows.len(), self.bounds.len()));
                self.extract_sum(column, rows);
            }
        }
    }
}

/// Appends the columns of the sums, and their definitions as the last rows.
pub(crate) fn append_common_sums(presolved: &mut Presolved) {
    let Presolved { problem, is_implied_integer, row_blocks, cardinality_column, .. } = &*presolved;
    if cardinality_column.is_none()
        && row_blocks.is_empty()
        && !is_large(problem)
        && let Some(problem) = substitute_sums(problem, is_implied_integer)
    {
        tracing::debug!(nonzero_count = problem.nonzero_count(), "added columns for common sums");
        replace_problem(presolved, problem);
    }
}

/// Returns `None` if that saves too few nonzeros.
fn substitute_sums(problem: &Problem, is_implied_integer: &[bool]) -> Option<Problem> {
    let get_bounds = |column: usize| {
        let (lower, upper) = (problem.column_lower[column], problem.column_upper[column]);
        let is_integral = problem.is_integer[column] || is_implied_integer[column];
        (is_integral && lower >= -MAX_BOUND && upper <= MAX_BOUND)
            .then(|| (lower.floor(), upper.ceil()))
    };
    let (columns, rows) = (0..problem.column_count(), 0..problem.row_count());
    let min_saved_count = (MIN_SAVED_FRACTION * problem.nonzero_count() as f64) as usize;
    let general_columns = (columns.clone())
        .filter(|&column| get_bounds(column).is_some_and(|(lower, upper)| upper - lower > 1.0));
    if general_columns.map(|column| problem.get_column(column).len()).sum::<usize>()
        <= min_saved_count
    {
        return None;
    }
    let list_rows = |column| problem.get_column(column).iter().map(|entry| entry.0).collect();
    let mut table = SumTable {
        rows: rows.map(|row| problem.get_row(row).iter().collect()).collect(),
        rows_by_column: columns.clone().map(list_rows).collect(),
        bounds: columns.clone().map(get_bounds).collect(),
        sums: Vec::new(),
        work: 0,
    };
    table.extract_sums();
    let mut builder = copy_columns(problem);
    for &(lower, upper) in table.bounds[problem.column_count()..].iter().flatten() {
        builder.add_column(0.0, lower, upper, true);
    }
    for (row, entries) in table.rows.into_iter().enumerate() {
        builder.add_row(problem.row_lower[row], problem.row_upper[row], entries);
    }
    for (column, terms) in (problem.column_count()..).zip(table.sums) {
        builder.add_row(0.0, 0.0, terms.into_iter().chain([(column, -1.0)]));
    }
    Some(builder.build())
        .filter(|new| new.nonzero_count() + min_saved_count < problem.nonzero_count())
}

#[cfg(test)]
mod tests {
    use rand::{Rng, SeedableRng, seq::IndexedRandom};
    use shunter_generate::random::enumerate_feasible_points;
    use shunter_model::ProblemBuilder;

    use super::*;
    use crate::sum_columns::append_sum_values;

    /// Each row is a multiple of a long section of one path, in which a few coefficients differ.
    fn generate_paths(seed: u64) -> Problem {
        let random = &mut rand_xoshiro::Xoshiro256PlusPlus::seed_from_u64(seed);
        let (mut builder, mut signs) = (ProblemBuilder::default(), Vec::new());
        for _ in 0..6 {
            let lower = f64::from(random.random_range(-2..2));
            builder.add_column(1.0, lower, lower + [1.0, 2.0, 2.0].choose(random).unwrap(), true);
            signs.push(*[1.0, -1.0].choose(random).unwrap());
        }
        for _ in 0..12 {
            let factor = *[1.0, -1.0, 2.5].choose(random).unwrap();
            let path = random.random_range(0..2)..random.random_range(5..=6);
            let mut get_noise = || {
                if random.random_bool(0.03) { *[-1.0, 2.0].choose(random).unwrap() } else { 1.0 }
            };
            let entries =
                Vec::from_iter(path.map(|column| (column, factor * signs[column] * get_noise())));
            builder.add_row(-6.0, random.random_range(2..9).into(), entries);
        }
        builder.build()
    }

    #[test]
    fn feasible_points_are_kept_one_to_one() {
        let mut changed_count = 0;
        for seed in 0..200 {
            let problem = generate_paths(seed);
            let Some(new) = substitute_sums(&problem, &[false; 6]) else { continue };
            changed_count += 1;
            let is_feasible = |problem: &Problem, values: &[f64]| {
                let are_bounds_met = (0..values.len()).all(|column| {
                    (problem.column_lower[column]..=problem.column_upper[column])
                        .contains(&values[column])
                });
                are_bounds_met
                    && (0..problem.row_count()).all(|row| {
                        let activity = problem.compute_activity_and_magnitude(row, values).0;
                        (problem.row_lower[row]..=problem.row_upper[row]).contains(&activity)
                    })
            };
            for point in enumerate_feasible_points(&copy_columns(&problem).build()) {
                let extended = append_sum_values(&new, point.clone());
                assert_eq!(
                    is_feasible(&new, &extended),
                    is_feasible(&problem, &point),
                    "seed={seed}"
                );
            }
        }
        assert!(changed_count > 50, "changed_count={changed_count}");
    }
}
