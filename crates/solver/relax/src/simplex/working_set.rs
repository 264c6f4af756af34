//! The variables that take part in pricing, packed into consecutive slots.
//!
//! The logical of row `i` has slot `i`, and the columns follow. Invariant while iterating:
//! every basic variable has a slot. A column that becomes fixed keeps its slot until
//! pricing such columns has cost as much as a rebuild.

use std::sync::Arc;

use super::blocked_columns::{BLOCK_WIDTH, BlockedColumns, NO_VARIABLE};
use super::pricing::{PivotRow, RowEntries};
use super::scaling::ScaledProblem;
use crate::kernels::{INDEX_PADDING, subtract_scaled};
use crate::work_vector::WorkVector;

pub const NO_SLOT: u32 = u32::MAX;

#[derive(Clone, Debug, Default)]
pub struct WorkingSet {
    /// By slot.
    pub variables: Vec<u32>,
    /// By slot: 1 if the variable can only increase, -1 if it can only decrease, and 0 if it is
    /// basic, fixed or free.
    pub directions: Vec<f64>,
    /// By slot.
    pub reduced_costs: Vec<f64>,
    /// By variable.
    pub slots: Vec<u32>,
    pub pivot_row: PivotRow,
    row_count: usize,
    /// The slot of the first column: `row_count` rounded up to whole blocks.
    first_column_slot: usize,
    columns: BlockedColumns,
    /// The first `row_wise_block_count` blocks by row, with slots as indices. Built on first use.
    rows: Arc<RowEntries>,
    row_wise_block_count: Option<usize>,
    shape_keys: Arc<[u32]>,
    /// The cycles that a rebuilt working set would have saved.
    wasted_cycles: usize,
    /// The blocks that were appended since the last rebuild.
    appended_block_count: usize,
}

impl WorkingSet {
    /// Creates a working set of the logicals.
    pub fn new(scaled: &ScaledProblem) -> Self {
        let (column_count, row_count) = (scaled.problem.column_count(), scaled.problem.row_count());
        let first_column_slot = row_count.next_multiple_of(BLOCK_WIDTH);
        let mut variables: Vec<u32> = (column_count as u32..scaled.scales.len() as u32).collect();
        variables.resize(first_column_slot, NO_VARIABLE);
        let get_shape_key = |column| BlockedColumns::get_shape_key(&scaled.columns, column);
        let mut working_set = Self {
            variables,
            slots: std::iter::repeat_n(NO_SLOT, column_count).chain(0..row_count as u32).collect(),
            row_count,
            first_column_slot,
            shape_keys: (0..column_count).map(get_shape_key).collect(),
            ..Self::default()
        };
        working_set.resize_slot_arrays();
        working_set
    }

    pub fn get_slot_count(&self) -> usize {
        self.variables.len()
    }

    pub fn get_column_slot_count(&self) -> usize {
        self.variables.len() - self.first_column_slot
    }

    /// Returns the estimated cycles for a dense pivot row with its ratio test and update.
    pub fn estimate_pricing_cycles(&self) -> usize {
        self.columns.estimate_cycles() + 2 * self.get_slot_count()
    }

    /// Iterates over `(slot, variable)`.
    pub fn iter(&self) -> impl Iterator<Item = (usize, usize)> + Clone + '_ {
        let slots = self.variables.iter().enumerate();
        slots
            .filter(|entry| *entry.1 != NO_VARIABLE)
            .map(|(slot, &variable)| (slot, variable as usize))
    }

    fn resize_slot_arrays(&mut self) {
        let slot_count = self.get_slot_count();
        self.directions.resize(slot_count, 0.0);
        self.reduced_costs.resize(slot_count, 0.0);
        self.pivot_row.clear();
        self.pivot_row.entries.values.resize(slot_count + 1, 0.0);
        self.pivot_row.entries.indices.resize(slot_count + INDEX_PADDING, 0);
    }

    /// Replaces all columns. Their directions and reduced costs are left 0. Returns the old ones.
    pub fn rebuild(&mut self, scaled: &ScaledProblem, columns: &mut [u32]) -> Vec<u32> {
        let old_variables = self.variables.split_off(self.first_column_slot);
        for &variable in &old_variables {
            if variable != NO_VARIABLE {
                self.slots[variable as usize] = NO_SLOT;
            }
        }
        self.directions.truncate(self.first_column_slot);
        self.reduced_costs.truncate(self.first_column_slot);
        self.columns.clear();
        self.append(scaled, columns);
        (self.row_wise_block_count, self.wasted_cycles, self.appended_block_count) = (None, 0, 0);
        old_variables
    }

    /// Gives slots to `columns`, which have none. Their directions and reduced costs are left 0.
    pub fn append(&mut self, scaled: &ScaledProblem, columns: &mut [u32]) {
        columns.sort_unstable_by_key(|&column| self.shape_keys[column as usize]);
        for block in columns.chunks(BLOCK_WIDTH) {
            self.columns.push_block(&scaled.columns, block, self.row_count);
            for &column in block {
                self.slots[column as usize] = self.variables.len() as u32;
                self.variables.push(column);
            }
            self.appended_block_count += 1;
        }
        self.variables.resize(self.get_slot_count().next_multiple_of(BLOCK_WIDTH), NO_VARIABLE);
        self.resize_slot_arrays();
    }

    /// Accounts for `iteration_count` iterations that needed only `needed_count` of the columns, and
    /// returns whether the waste so far exceeds the cost of a rebuild.
    pub fn record_waste(&mut self, iteration_count: usize, needed_count: usize) -> bool {
        let slot_count = self.get_column_slot_count().max(1);
        let cycles_per_slot = 1 + self.columns.estimate_cycles() / slot_count;
        let unneeded_count = slot_count.saturating_sub(needed_count + BLOCK_WIDTH);
        self.wasted_cycles +=
            iteration_count * cycles_per_slot * (unneeded_count + 4 * self.appended_block_count);
        self.wasted_cycles > 2000 + (60 + 30 * cycles_per_slot) * needed_count.min(slot_count)
    }

    fn build_rows(&mut self, scaled: &ScaledProblem) -> usize {
        let columns = self
            .iter()
            .skip(self.row_count)
            .map(|(slot, column)| (slot, scaled.columns.get_vector(column)));
        self.rows = Arc::new(RowEntries::from_columns(columns, self.row_count));
        *self.row_wise_block_count.insert(self.columns.get_block_count())
    }

    /// Sets `pivot_row` to `multipliers * [I A]`, by column or by row, whichever is cheaper.
    pub fn compute_pivot_row(&mut self, scaled: &ScaledProblem, multipliers: &WorkVector) {
        if 3 * multipliers.count > self.row_count {
            return self.multiply_by_column(&multipliers.values);
        }
        let block_count = self.row_wise_block_count.unwrap_or_else(|| self.build_rows(scaled));
        let rows = multipliers.iter().map(|(row, _)| self.rows.get_row(row).len());
        let entry_count: usize = rows.sum();
        if 3 * entry_count / 2 + 15 * multipliers.count > self.columns.estimate_cycles() {
            return self.multiply_by_column(&multipliers.values);
        }
        self.pivot_row.clear();
        let first_appended_slot = self.first_column_slot + block_count * BLOCK_WIDTH;
        let appended_slots = first_appended_slot..self.get_slot_count();
        if 12 * (entry_count + multipliers.count + appended_slots.len()) > self.get_slot_count() {
            self.pivot_row.accumulate_unlisted(&self.rows, multipliers);
        } else {
            self.pivot_row.accumulate_listed(&self.rows, multipliers);
        }
        let entries = &mut self.pivot_row.entries;
        self.columns.multiply(
            &multipliers.values,
            block_count,
            &mut entries.values[first_appended_slot..],
        );
        if self.pivot_row.is_listed {
            appended_slots.for_each(|slot| entries.push(slot, entries.values[slot]));
        }
    }

    /// Sets `pivot_row` to `multipliers * [I A]`. `multipliers` ends with an extra 0.
    pub fn multiply_by_column(&mut self, multipliers: &[f64]) {
        let values = &mut self.pivot_row.entries.values;
        values[..self.row_count].copy_from_slice(&multipliers[..self.row_count]);
        self.columns.multiply(multipliers, 0, &mut values[self.first_column_slot..]);
        self.pivot_row.is_listed = false;
    }

    /// Subtracts `step` times the pivot row from the reduced costs.
    pub fn update_reduced_costs(&mut self, step: f64) {
        let entries = &self.pivot_row.entries;
        if self.pivot_row.is_listed {
            entries.iter().for_each(|(slot, value)| self.reduced_costs[slot] -= step * value);
        } else {
            subtract_scaled(&mut self.reduced_costs, step, &entries.values);
        }
    }
}
