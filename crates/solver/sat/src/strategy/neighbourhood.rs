//! Searches for a better assignment that differs from the best one only in a connected set of columns.

use rand::{Rng, seq::SliceRandom};
use shunter_model::Problem;

use super::Strategy;
use crate::{
    literal::{Literal, View},
    portfolio::Slice,
    solver::{Outcome, compute_luby_term},
};

/// The unit of the Luby sequence of the conflicts in one neighbourhood.
const CONFLICT_COUNT: u64 = 100;
/// The sequence advances after this many neighbourhoods without an improvement.
const MOVES_PER_TERM: u64 = 32;
/// A wider column, such as a time, follows from the others and stays free.
const MAX_FIXED_WIDTH: i32 = 20;
const SIZE_FACTOR: f64 = 1.1;

pub(super) struct Neighbourhood {
    /// The fraction of the columns that is free, without and with the columns at 0 staying free besides. Each adapts
    /// so that half of its searches finish.
    sizes: [f64; 2],
    /// The index in `sizes` of the current search.
    current: Option<usize>,
    failure_count: u64,
}

impl Default for Neighbourhood {
    fn default() -> Self {
        Self { sizes: [0.2; 2], current: None, failure_count: 0 }
    }
}

impl Neighbourhood {
    fn start_search(&mut self, slice: &mut Slice) -> usize {
        let frees_zeros = slice.random.random_bool(0.3);
        let index = usize::from(frees_zeros);
        slice.solver.lower_cost_limit(slice.get_cost_limit());
        let mut assumptions = Vec::new();
        if let Some(best) = slice.get_best_assignment() {
            let formula = slice.solver.formula.clone();
            let is_free = select_columns(&formula.problem, self.sizes[index], slice.random);
            for column in (0..is_free.len()).filter(|&column| !is_free[column]) {
                let (view, value) = (View::from_variable(column), best.values[column]);
                let (lower, upper) =
                    (slice.solver.get_root_lower(view), slice.solver.get_root_upper(view));
                if formula.upper_bounds[column] <= MAX_FIXED_WIDTH
                    && (lower..=upper).contains(&value)
                    && (value > 0 || !frees_zeros)
                {
                    assumptions
                        .extend([Literal::at_least(view, value), Literal::at_most(view, value)]);
                }
            }
            slice.solver.work += 10 * is_free.len() as u64 + formula.problem.nonzero_count() as u64;
            slice.solver.set_phases(&best.values);
        }
        slice.solver.set_assumptions(assumptions);
        slice.solver.limit_conflicts(
            CONFLICT_COUNT * compute_luby_term(1 + self.failure_count / MOVES_PER_TERM),
        );
        index
    }
}

impl Strategy for Neighbourhood {
    fn advance_search(&mut self, slice: &mut Slice) {
        let index = self.current.take().unwrap_or_else(|| self.start_search(slice));
        let size = &mut self.sizes[index];
        match slice.continue_search() {
            Outcome::Satisfied(values) => {
                slice.submit_assignment(&values);
                self.failure_count = 0;
                return;
            }
            Outcome::Refuted(_) => *size = (*size * SIZE_FACTOR).min(1.0),
            Outcome::Unknown if slice.solver.has_reached_conflict_limit() => {
                *size = (*size / SIZE_FACTOR).max(1e-4)
            }
            Outcome::Unknown => return self.current = Some(index),
        }
        self.failure_count += 1;
    }
}

/// Returns, by column, whether it is among the fraction `size` that a search through the rows reaches first.
fn select_columns(problem: &Problem, size: f64, random: &mut impl Rng) -> Vec<bool> {
    let (mut is_selected, mut is_row_seen) =
        (vec![false; problem.column_count()], vec![false; problem.row_count()]);
    let mut remaining_count = (size * problem.column_count() as f64).ceil() as usize;
    let (mut rows, mut columns) = (Vec::new(), Vec::new());
    while remaining_count > 0 {
        // The shortest of three random rows keeps the set away from the rows that link everything.
        let positions = (0..rows.len().min(3)).map(|_| random.random_range(0..rows.len()));
        let position = positions.min_by_key(|&position| problem.get_row(rows[position]).len());
        match position.map(|position| rows.swap_remove(position)) {
            Some(row) => columns.extend(problem.get_row(row).iter().map(|entry| entry.0)),
            None => columns.push(random.random_range(0..problem.column_count())),
        }
        columns.shuffle(random);
        for column in columns.drain(..) {
            if remaining_count > 0 && !std::mem::replace(&mut is_selected[column], true) {
                remaining_count -= 1;
                let new_rows = problem.get_column(column).iter().map(|entry| entry.0);
                rows.extend(
                    new_rows.filter(|&row| !std::mem::replace(&mut is_row_seen[row], true)),
                );
            }
        }
    }
    is_selected
}
