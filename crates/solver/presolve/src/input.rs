//! Builds the working problem from the input.

use std::sync::atomic::AtomicBool;

use shunter_model::{Problem, order_by_clusters};
use shunter_parallel::{get_thread_count, map_indices, map_items, run_both, split_by_nonzeros};
use shunter_propagate::get_representation_error;

use crate::{
    Literal, Mode, Options,
    activity::is_integer,
    number::{Number, SplitSum},
    pair_cover::PairCover,
    working::{Column, Conflict, Outcome, Row, WorkingProblem},
};

/// A smaller problem fits into the cache in any order (`journal/decisions/presolve.md`).
const MIN_REORDERED_NONZERO_COUNT: usize = 500_000;

impl<'a> WorkingProblem<'a> {
    /// Copies the columns with `lower != upper` and the rows that contain one. If that adds too much rounding
    /// error, it also copies the columns that are fixed at a nonzero value.
    pub fn new(
        problem: &Problem,
        lower: &[f64],
        upper: &[f64],
        options: &Options,
        stop: &'a AtomicBool,
    ) -> Outcome<Self> {
        let working = Self::copy_problem(problem, (lower, upper), options, stop, |_| false)?;
        if working.initial_values.is_empty() || working.has_acceptable_input_error(problem) {
            return Ok(working);
        }
        drop(working);
        let is_retained = |column: usize| {
            lower[column] != 0.0 && options.mode.may_retain_fixed_column(problem.is_integer[column])
        };
        Self::copy_problem(problem, (lower, upper), options, stop, is_retained)
    }

    /// Omits the fixed columns for which `is_retained` is false.
    fn copy_problem(
        problem: &Problem,
        (lower, upper): (&[f64], &[f64]),
        &Options { mode, assumes_large_problem, .. }: &Options,
        stop: &'a AtomicBool,
        is_retained: impl Fn(usize) -> bool,
    ) -> Outcome<Self> {
        let mut objective_offset = SplitSum::default();
        objective_offset.add_term(problem.objective_offset.into());
        let mut offset_representation_error = get_representation_error(problem.objective_offset);
        let mut fixed_activities = vec![Number::default(); problem.row_count()];
        let mut fixed_columns = Vec::new();
        let (mut original_columns, mut initial_values) = (Vec::new(), Vec::new());
        let create_cover = || match mode {
            Mode::Fast => PairCover::default(),
            _ if assumes_large_problem => {
                PairCover::with_min_pair_count(problem, (lower, upper), 0)
            }
            _ => PairCover::new(problem, (lower, upper)),
        };
        let ((column_order, row_order), cover) =
            run_both(|| choose_order(problem, mode), create_cover);
        for column in column_order.into_iter().map(|column| column as usize) {
            if !is_fixed(problem, column, lower[column], upper[column]) || is_retained(column) {
                original_columns.push(column as u32);
                continue;
            }
            fixed_columns.push(column as u32);
            if lower[column] != 0.0 {
                initial_values.push((column as u32, lower[column]));
                objective_offset.add_term(Number::from(lower[column]) * problem.objective[column]);
                offset_representation_error +=
                    lower[column].abs() * get_representation_error(problem.objective[column]);
                for (row, value) in problem.get_column(column).iter() {
                    fixed_activities[row] =
                        fixed_activities[row] + Number::from(value) * lower[column];
                }
            }
        }
        let row_lengths = count_row_entries(problem, &original_columns, &fixed_columns);
        let mut working_rows = vec![u32::MAX; problem.row_count()];
        let (mut rows, mut original_rows) = (Vec::new(), Vec::new());
        let mut has_removed_inexact_row = false;
        for row in
            row_order.into_iter().map(|row| row as usize).filter(|&row| !cover.is_replaced(row))
        {
            let ((lower, upper), length) = (get_effective_sides(problem, row), row_lengths[row]);
            let mut state = Row::new(lower, upper);
            state.shift_sides(fixed_activities[row], fixed_activities[row]);
            let Row { lower, upper, error, .. } = state;
            if lower > upper + 2.0 * error || length == 0 && lower.max(-upper) > error {
                return Err(Conflict(Some(row)));
            } else if length > 0 {
                working_rows[row] = rows.len() as u32;
                original_rows.push(row as u32);
                rows.push(Row { lower: lower.min(upper), length, ..state });
            } else {
                has_removed_inexact_row |= state.is_widened || lower.max(-upper) > -error;
            }
        }
        let first_clique_row = rows.len() as u32;
        for (clique, &source) in cover.source_rows.iter().enumerate() {
            let literals = cover.cliques.get_clique(clique);
            let upper = 1.0 - literals.iter().filter(|literal| !literal.get_value()).count() as f64;
            rows.push(Row { length: literals.len() as u32, ..Row::new(f64::NEG_INFINITY, upper) });
            original_rows.push(source);
        }
        let columns = map_indices(original_columns.len(), |index| {
            let column = original_columns[index] as usize;
            let entries = problem.get_column(column).iter().map(|(row, a)| (working_rows[row], a));
            let clique_entries = [-1.0, 1.0].into_iter().flat_map(|value| {
                let cliques = cover.cliques.get_cliques_of(Literal::new(column, value > 0.0));
                cliques.iter().map(move |clique| (first_clique_row + clique, value))
            });
            let capacity = entries.len() + clique_entries.clone().count();
            let unsorted = entries.filter(|entry| entry.0 != u32::MAX).chain(clique_entries);
            let mut entries = Vec::with_capacity(capacity);
            unsorted.for_each(|entry| entries.push(entry));
            entries.sort_unstable_by_key(|entry| entry.0);
            Column::new(problem, column, (lower[column], upper[column]), entries)
        });
        let columns: Vec<Column> = columns.into_iter().collect::<Outcome<_>>()?;
        fill_rows(&mut rows, &columns);
        Ok(Self {
            mode,
            assumes_large_problem,
            continuous_error_limit: mode.compute_continuous_error_limit(problem),
            initial_values,
            is_column_active: vec![true; columns.len()],
            is_column_dirty: vec![true; columns.len()],
            is_row_dirty: vec![true; rows.len()],
            is_row_active: vec![true; rows.len()],
            nonzero_count: rows.iter().map(|row| u64::from(row.length)).sum(),
            columns,
            rows,
            objective_offset,
            offset_representation_error,
            cost_error: 0.0,
            has_rounded_fixing: false,
            has_retained_column: false,
            has_removed_inexact_row,
            original_columns,
            original_rows,
            steps: Vec::new(),
            reasons: Vec::new(),
            change_count: 0,
            work: 0,
            credit_start_count: u64::MAX,
            stop,
        })
    }
}

/// Returns the count of the `free_columns` in each row. It reads only the shorter of the two lists.
fn count_row_entries(problem: &Problem, free_columns: &[u32], fixed_columns: &[u32]) -> Vec<u32> {
    let (mut counts, columns, change) = match fixed_columns.len() < free_columns.len() {
        true => (
            problem.rows.starts.windows(2).map(|pair| pair[1] - pair[0]).collect(),
            fixed_columns,
            -1,
        ),
        false => (vec![0u32; problem.row_count()], free_columns, 1),
    };
    for &column in columns {
        for (row, _) in problem.get_column(column as usize).iter() {
            counts[row] = counts[row].wrapping_add_signed(change);
        }
    }
    counts
}

/// Gives `rows`, which have their lengths, the entries of `columns`. Each thread fills a range of rows.
fn fill_rows(mut rows: &mut [Row], columns: &[Column]) {
    let mut starts = vec![0];
    rows.iter().enumerate().for_each(|(row, state)| starts.push(starts[row] + state.length));
    let parts = split_by_nonzeros(&starts, get_thread_count()).into_iter().map(|range| {
        (range.start, rows.split_off_mut(..range.len()).expect("the ranges partition the rows"))
    });
    map_items(parts, |(first_row, rows)| {
        rows.iter_mut().for_each(|row| row.entries.reserve_exact(row.length as usize));
        for (column, state @ Column { entries, .. }) in columns.iter().enumerate() {
            for &(row, value) in
                &entries[entries.partition_point(|entry| (entry.0 as usize) < first_row)..]
            {
                let Some(row) = rows.get_mut(row as usize - first_row) else { break };
                row.entries.push((column as u32, value));
                row.column_class = row.column_class.max(state.get_class());
            }
        }
    });
}

/// Returns the order of the working columns and rows, which the reduced problem keeps.
fn choose_order(problem: &Problem, mode: Mode) -> (Vec<u32>, Vec<u32>) {
    if mode == Mode::Full && problem.nonzero_count() >= MIN_REORDERED_NONZERO_COUNT {
        return order_by_clusters(problem);
    }
    ((0..problem.column_count() as u32).collect(), (0..problem.row_count() as u32).collect())
}

/// Rounds the sides of a row of integers, before any rounding error can blur them.
fn get_effective_sides(problem: &Problem, row: usize) -> (f64, f64) {
    let (lower, upper) = (problem.row_lower[row], problem.row_upper[row]);
    let is_integral =
        |(column, value): (usize, f64)| problem.is_integer[column] && is_integer(value);
    let has_fraction = [lower, upper].into_iter().any(|side| side.is_finite() && !is_integer(side));
    if has_fraction && problem.get_row(row).iter().all(is_integral) {
        (lower.ceil(), upper.floor())
    } else {
        (lower, upper)
    }
}

/// Returns whether the bounds fix `column` to a value that needs no further check.
fn is_fixed(problem: &Problem, column: usize, lower: f64, upper: f64) -> bool {
    lower == upper && lower.is_finite() && (!problem.is_integer[column] || is_integer(lower))
}
