//! The mutable problem that the reductions edit.

use std::sync::atomic::{AtomicBool, Ordering};

use shunter_model::Problem;
use shunter_parallel::update_elements;
use shunter_propagate::get_representation_error;

pub use crate::row_state::{ColumnClass, Row};
use crate::{
    Mode,
    number::{Decimal, Number, SplitSum},
    postsolve::Step,
};

/// A nonzero of a row or a column: `(index, coefficient)`.
pub type Entry = (u32, f64);

/// Proof of infeasibility, found at this row of the original problem if at any.
#[derive(Clone, Copy, Debug)]
pub struct Conflict(pub Option<usize>);

pub type Outcome<T = ()> = Result<T, Conflict>;

#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Kind {
    Continuous,
    /// Continuous, but some optimal solution has integral values in all such columns. Reductions
    /// may assume integrality as long as fractional values still postsolve to feasible points.
    ImpliedInteger,
    Integer,
}

#[derive(Clone, Debug)]
pub struct Column {
    pub cost: f64,
    pub lower: f64,
    pub upper: f64,
    pub kind: Kind,
    /// See `Annotations::kept_columns`.
    pub is_kept: bool,
    /// The number of entries in active rows.
    pub length: u32,
    /// Ascending. Entries of removed rows remain until `compact_entries`.
    pub entries: Vec<Entry>,
}

impl Column {
    /// Copies `column` of `problem` with other bounds, which are rounded if it is integer.
    pub fn new(
        problem: &Problem,
        column: usize,
        (mut lower, mut upper): (f64, f64),
        entries: Vec<Entry>,
    ) -> Outcome<Self> {
        let kind = if problem.is_integer[column] { Kind::Integer } else { Kind::Continuous };
        if kind == Kind::Integer {
            lower = lower.ceil() + 0.0;
            upper = upper.floor();
        }
        if lower > upper || lower == f64::INFINITY || upper < f64::MIN {
            return Err(Conflict(None));
        }
        let cost = problem.objective[column];
        Ok(Self { cost, lower, upper, kind, is_kept: false, length: entries.len() as u32, entries })
    }

    pub fn is_integral(&self) -> bool {
        self.kind != Kind::Continuous
    }

    pub fn is_binary(&self) -> bool {
        self.kind == Kind::Integer && self.lower == 0.0 && self.upper == 1.0
    }

    pub fn get_class(&self) -> ColumnClass {
        match self.kind {
            Kind::Integer if self.lower >= 0.0 && self.upper <= 1.0 => ColumnClass::Binary,
            Kind::Integer => ColumnClass::Integer,
            _ => ColumnClass::Continuous,
        }
    }

    /// Returns the bound at which `coefficient * x` is minimal.
    #[inline]
    pub fn get_minimizer(&self, coefficient: f64) -> f64 {
        if coefficient > 0.0 { self.lower } else { self.upper }
    }

    /// Returns the error of a term whose coefficient has `coefficient_error`.
    pub fn get_term_error(&self, coefficient_error: f64) -> f64 {
        let magnitude = self.lower.abs().max(self.upper.abs());
        if coefficient_error == 0.0 { 0.0 } else { coefficient_error * magnitude }
    }

    /// Returns the minimum and the maximum of `coefficient * x`.
    pub fn get_term_range(&self, coefficient: f64) -> (f64, f64) {
        let (at_lower, at_upper) = (coefficient * self.lower, coefficient * self.upper);
        if coefficient > 0.0 { (at_lower, at_upper) } else { (at_upper, at_lower) }
    }
}

pub struct WorkingProblem<'a> {
    pub mode: Mode,
    pub assumes_large_problem: bool,
    /// The rounding error that one reduction may add to a continuous column's bound or row.
    pub continuous_error_limit: f64,
    /// The nonzero values of the columns that the input bounds fix, by original index.
    pub initial_values: Vec<Entry>,
    pub columns: Vec<Column>,
    pub rows: Vec<Row>,
    pub is_column_active: Vec<bool>,
    pub is_row_active: Vec<bool>,
    /// Whether the column or row has changed since it was last reduced.
    pub is_column_dirty: Vec<bool>,
    pub is_row_dirty: Vec<bool>,
    pub objective_offset: SplitSum,
    /// How far the rounding of the costs to binary moves the terms of `objective_offset`.
    pub offset_representation_error: f64,
    /// How far the rounding of merged costs can move the objective. The error of `objective_offset` includes it.
    pub cost_error: f64,
    /// Whether a continuous column with a cost was eliminated at a value that may stem from an outward
    /// rounding. The objective of an exact solution then differs from that of its reduced point.
    pub has_rounded_fixing: bool,
    /// Whether the removal or the replacement of a row or side may have admitted an infeasible point.
    pub has_removed_inexact_row: bool,
    /// Whether a fixed column has stayed active, because its removal would add too much rounding error.
    pub has_retained_column: bool,
    pub original_columns: Vec<u32>,
    pub original_rows: Vec<u32>,
    /// The postsolve stack, in the order of the reductions.
    pub steps: Vec<Step>,
    /// `(column, row)` in chronological order: the row tightened or eliminated the column.
    pub reasons: Vec<(u32, u32)>,
    pub change_count: u64,
    /// Entries visited. All limits use this count, so that the result is deterministic.
    pub work: u64,
    /// Each change from this `change_count` on extends the work limit. See `start_search`.
    pub credit_start_count: u64,
    pub nonzero_count: u64,
    pub stop: &'a AtomicBool,
}

impl WorkingProblem<'_> {
    /// Returns the value of `work` after `passes` passes over the matrix plus `base` entries.
    pub fn get_work_limit(&self, passes: u64, base: u64) -> u64 {
        self.work + passes * self.nonzero_count + base
    }

    pub fn should_stop(&self, work_limit: u64) -> bool {
        self.work.saturating_sub(self.get_work_credit()) > work_limit
            || self.stop.load(Ordering::Relaxed)
    }

    pub fn allows_dual_reductions(&self) -> bool {
        matches!(self.mode, Mode::Full | Mode::Fast)
    }

    pub fn allows_substitution(&self) -> bool {
        self.mode != Mode::ColumnPreserving
    }

    pub fn keep_columns(&mut self, original_columns: &[u32]) {
        if !original_columns.is_empty() {
            let kept = rustc_hash::FxHashSet::from_iter(original_columns);
            for (column, original) in self.columns.iter_mut().zip(&self.original_columns) {
                column.is_kept = kept.contains(original);
            }
        }
    }

    pub fn iterate_row(&self, row: usize) -> impl Iterator<Item = (usize, f64)> + Clone {
        iterate_active(&self.rows[row].entries, &self.is_column_active)
    }

    pub fn iterate_column(&self, column: usize) -> impl Iterator<Item = (usize, f64)> + Clone {
        iterate_active(&self.columns[column].entries, &self.is_row_active)
    }

    pub fn list_active_rows(&self) -> Vec<usize> {
        (0..self.rows.len()).filter(|&row| self.is_row_active[row]).collect()
    }

    pub fn list_active_columns(&self) -> Vec<usize> {
        (0..self.columns.len()).filter(|&column| self.is_column_active[column]).collect()
    }

    pub fn get_coefficient(&self, row: usize, column: usize) -> f64 {
        let entries = &self.columns[column].entries;
        find_entry(entries, row).map_or(0.0, |position| entries[position].1)
    }

    pub fn create_conflict(&self, row: usize) -> Conflict {
        Conflict(self.original_rows.get(row).map(|&row| row as usize))
    }

    /// Drops the entries of removed rows and columns.
    pub fn compact_entries(&mut self) {
        update_elements(&mut self.rows, |_, row| {
            if row.entries.len() > row.length as usize {
                row.entries.retain(|entry| self.is_column_active[entry.0 as usize]);
            }
        });
        update_elements(&mut self.columns, |_, column| {
            if column.entries.len() > column.length as usize {
                column.entries.retain(|entry| self.is_row_active[entry.0 as usize]);
            }
        });
    }

    pub fn count_active_nonzeros(&self) -> u64 {
        self.rows.iter().map(|row| u64::from(row.length)).sum()
    }

    /// Appends a row that was derived from the row `source`.
    pub fn add_row(
        &mut self,
        lower: f64,
        upper: f64,
        entries: impl Iterator<Item = (usize, f64)>,
        source: usize,
    ) {
        let column_class = self.rows[source].column_class;
        self.rows.push(Row { column_class, ..Row::new(lower, upper) });
        self.is_row_active.push(true);
        self.is_row_dirty.push(true);
        self.original_rows.push(self.original_rows[source]);
        entries
            .for_each(|(column, value)| self.set_coefficient(self.rows.len() - 1, column, value));
    }

    pub fn remove_row(&mut self, row: usize) {
        self.has_removed_inexact_row |= self.rows[row].may_admit_infeasible_point();
        self.is_row_active[row] = false;
        self.rows[row].length = 0;
        self.change_count += 1;
        let entries = std::mem::take(&mut self.rows[row].entries);
        for (column, _) in iterate_active(&entries, &self.is_column_active) {
            self.columns[column].length -= 1;
            self.is_column_dirty[column] = true;
        }
    }

    pub fn add_cost_to_offset(&mut self, column: usize, value: Number) {
        let state = &self.columns[column];
        self.has_rounded_fixing |= state.cost != 0.0
            && !state.is_integral()
            && value.get_exact_value().and_then(Decimal::from_float).is_none();
        self.objective_offset.add_term(value * self.columns[column].cost);
        self.offset_representation_error +=
            value.value.abs() * get_representation_error(self.columns[column].cost);
    }

    /// Removes `column` and moves its contribution at `value` to the sides and the offset.
    pub fn remove_column(&mut self, column: usize, value: impl Into<Number>) {
        let value: Number = value.into();
        self.is_column_active[column] = false;
        self.columns[column].length = 0;
        self.change_count += 1;
        self.add_cost_to_offset(column, value);
        let entries = std::mem::take(&mut self.columns[column].entries);
        for (row, coefficient) in iterate_active(&entries, &self.is_row_active) {
            self.is_row_dirty[row] = true;
            let row = &mut self.rows[row];
            if value != Number::default() {
                let term = value * coefficient;
                row.shift_sides(term, term);
            }
            row.length -= 1;
        }
    }

    /// Removes `column`, or only narrows its bounds to `value` if that would add too much rounding error.
    pub fn fix_column(&mut self, column: usize, value: impl Into<Number>) {
        let (number, Column { lower, upper, .. }): (Number, _) =
            (value.into(), &self.columns[column]);
        debug_assert!(
            (*lower..=*upper).contains(&number.value),
            "value={number:?} is outside the bounds {lower}..={upper} of column={column}"
        );
        if !self.can_remove_fixed_column(column, number) {
            let bounds = (lower.max(number.get_lower_bound()), upper.min(number.get_upper_bound()));
            // The rows of a column that the input has fixed may have been reduced already.
            if !std::mem::replace(&mut self.has_retained_column, true) {
                self.is_row_dirty.fill(true);
                self.change_count += 1;
            }
            return self.set_bounds(column, bounds);
        } else if number.value != 0.0 {
            self.steps.push(Step::Fix { column: column as u32, value: number.value });
        }
        self.remove_column(column, number);
    }

    pub fn set_bounds(&mut self, column: usize, (lower, upper): (f64, f64)) {
        let state = &mut self.columns[column];
        if (lower, upper) == (state.lower, state.upper) {
            return;
        }
        (state.lower, state.upper, self.is_column_dirty[column]) = (lower, upper, true);
        self.change_count += 1;
        for &(row, _) in &state.entries {
            self.is_row_dirty[row as usize] = true;
        }
    }

    pub fn set_sides(&mut self, row: usize, lower: f64, upper: f64) {
        let state = &mut self.rows[row];
        if lower == f64::NEG_INFINITY && upper == f64::INFINITY {
            return self.remove_row(row);
        }
        (state.lower, state.upper, self.is_row_dirty[row]) = (lower, upper, true);
        self.change_count += 1;
        for &(column, _) in &state.entries {
            self.is_column_dirty[column as usize] = true;
        }
    }

    /// Inserts, overwrites or (for `value` 0) deletes a coefficient of an active row and column.
    pub fn set_coefficient(&mut self, row: usize, column: usize, value: f64) {
        let (row_state, column_state) = (&mut self.rows[row], &mut self.columns[column]);
        set_entry(&mut row_state.entries, &mut row_state.length, column, value);
        set_entry(&mut column_state.entries, &mut column_state.length, row, value);
        (self.is_row_dirty[row], self.is_column_dirty[column]) = (true, true);
    }
}

fn iterate_active(
    entries: &[Entry],
    is_active: &[bool],
) -> impl Iterator<Item = (usize, f64)> + Clone {
    entries.iter().map(|&(index, value)| (index as usize, value)).filter(|entry| is_active[entry.0])
}

fn find_entry(entries: &[Entry], index: usize) -> Result<usize, usize> {
    entries.binary_search_by_key(&(index as u32), |entry| entry.0)
}

fn set_entry(entries: &mut Vec<Entry>, length: &mut u32, index: usize, value: f64) {
    match (find_entry(entries, index), value != 0.0) {
        (Ok(position), true) => entries[position].1 = value,
        (Ok(position), false) => {
            entries.remove(position);
            *length -= 1;
        }
        (Err(position), true) => {
            entries.insert(position, (index as u32, value));
            *length += 1;
        }
        (Err(_), false) => {}
    }
}
