//! Detects continuous columns that are integral in some optimal solution.

use std::collections::BTreeSet;

use petgraph::unionfind::UnionFind;

use crate::{
    Mode,
    activity::is_integer,
    network_matrix::{Path, add_arc, is_network_matrix},
    number::is_multiple,
    working::{Kind, WorkingProblem},
};

/// The limits on the continuous entries of one block, and on the work for all blocks, in the test for a network matrix.
const MAX_NETWORK_NONZERO_COUNT: usize = 100_000;
const NETWORK_WORK_LIMIT: usize = 100_000_000;

/// The bits that say which properties a block lacks.
const NO_ROW_ARCS: u8 = 1;
const NO_COLUMN_ARCS: u8 = 2;
const NO_INTEGRAL_DATA: u8 = 4;

impl WorkingProblem<'_> {
    pub fn detect_implied_integers(&mut self) {
        if !self.allows_dual_reductions() || self.columns.iter().all(|column| column.is_integral())
        {
            return;
        }
        for row in self.list_continuous_rows() {
            if !self.rows[row].is_equality() {
                continue;
            }
            let continuous: Vec<_> = self.iterate_continuous_entries(row).take(2).collect();
            if let [(column, _)] = continuous[..]
                && self.has_integral_scaling(row)
            {
                self.mark_implied_integer(column);
            }
        }
        for column in self.list_unimodular_columns() {
            self.mark_implied_integer(column);
        }
    }

    /// Returns the rows that have a continuous column.
    fn list_continuous_rows(&self) -> Vec<usize> {
        let mut is_listed = vec![false; self.rows.len()];
        for column in (0..self.columns.len()).filter(|&column| !self.columns[column].is_integral())
        {
            self.iterate_column(column).for_each(|(row, _)| is_listed[row] = true);
        }
        (0..self.rows.len()).filter(|&row| is_listed[row]).collect()
    }

    fn iterate_continuous_entries(&self, row: usize) -> impl Iterator<Item = (usize, f64)> + Clone {
        self.iterate_row(row).filter(|entry| !self.columns[entry.0].is_integral())
    }

    /// Returns whether one scale makes the continuous coefficients +-1 and all other data integral.
    fn has_integral_scaling(&self, row: usize) -> bool {
        let Some((_, scale)) = self.iterate_continuous_entries(row).next() else { return true };
        let is_multiple = |value: f64| is_multiple(value, scale);
        is_multiple(self.rows[row].lower)
            && is_multiple(self.rows[row].upper)
            && self.iterate_row(row).all(|(column, value)| match self.columns[column].kind {
                Kind::Continuous => value.abs() == scale.abs(),
                _ => is_multiple(value),
            })
            && self.is_row_exact(row)
    }

    fn mark_implied_integer(&mut self, column: usize) {
        let state = &mut self.columns[column];
        let (lower, upper) = (state.lower.ceil(), state.upper.floor());
        if lower <= upper {
            (state.kind, state.lower, state.upper) = (Kind::ImpliedInteger, lower + 0.0, upper);
            self.is_column_dirty[column] = true;
            state.entries.iter().for_each(|entry| self.is_row_dirty[entry.0 as usize] = true);
            self.change_count += 1;
        }
    }

    /// Returns the columns of each connected continuous block that has integral data and is a network matrix or
    /// its transpose. Such a block is totally unimodular, so its vertices are integral once the integer columns
    /// are fixed. One pass recognizes the usual case, the incidence matrix of a digraph up to signs and singletons.
    fn list_unimodular_columns(&self) -> Vec<usize> {
        let mut columns = self.list_active_columns();
        columns.retain(|&column| !self.columns[column].is_integral());
        let mut blocks = UnionFind::<usize>::new(self.columns.len());
        let mut column_signs = UnionFind::<usize>::new(2 * self.columns.len());
        let mut row_signs = UnionFind::<usize>::new(2 * self.rows.len());
        // `(a column of a block, a property that the block lacks)`.
        let mut failures = Vec::new();
        let mut is_linking_row = vec![false; self.rows.len()];
        for row in self.list_continuous_rows() {
            let entries = self.iterate_continuous_entries(row);
            let Some((first, _)) = entries.clone().next() else { continue };
            entries.clone().for_each(|(column, _)| _ = blocks.union(first, column));
            is_linking_row[row] = entries.clone().nth(1).is_some();
            let links = entries.filter(|entry| self.columns[entry.0].length > 1);
            if !self.has_integral_scaling(row) {
                failures.push((first, NO_INTEGRAL_DATA));
            } else if !add_arc(&mut column_signs, links) {
                failures.push((first, NO_ROW_ARCS));
            }
        }
        for &column in &columns {
            let bounds = [self.columns[column].lower, self.columns[column].upper];
            let is_integral =
                bounds.into_iter().all(|bound| bound.is_infinite() || is_integer(bound));
            let links = self.iterate_column(column).filter(|entry| is_linking_row[entry.0]);
            if !is_integral {
                failures.push((column, NO_INTEGRAL_DATA));
            } else if !add_arc(&mut row_signs, links) {
                failures.push((column, NO_COLUMN_ARCS));
            }
        }
        let (blocks, mut failure_masks) = (blocks.into_labeling(), vec![0u8; self.columns.len()]);
        failures.into_iter().for_each(|(column, mask)| failure_masks[blocks[column]] |= mask);
        let is_undecided =
            |column: &mut usize| failure_masks[blocks[*column]] == NO_ROW_ARCS | NO_COLUMN_ARCS;
        let mut undecided = Vec::from_iter(columns.extract_if(.., is_undecided));
        columns.retain(|&column| failure_masks[blocks[column]] & NO_INTEGRAL_DATA == 0);
        undecided.sort_by_key(|&column| blocks[column]);
        let mut remaining_work = NETWORK_WORK_LIMIT;
        for block in undecided.chunk_by(|&first, &second| blocks[first] == blocks[second]) {
            if self.mode == Mode::Full && self.is_network_block(block, &mut remaining_work) {
                columns.extend(block);
            }
        }
        columns
    }

    fn is_network_block(&self, columns: &[usize], remaining_work: &mut usize) -> bool {
        if columns.iter().map(|&column| self.columns[column].length as usize).sum::<usize>()
            > MAX_NETWORK_NONZERO_COUNT
        {
            return false;
        }
        let convert_entry = |(index, value): (usize, f64)| (index as u32, value > 0.0);
        let column_paths = Vec::from_iter(
            columns
                .iter()
                .map(|&column| Path::from_iter(self.iterate_column(column).map(convert_entry))),
        );
        let rows = BTreeSet::from_iter(column_paths.iter().flatten().map(|entry| entry.0 as usize));
        let row_paths = rows
            .into_iter()
            .map(|row| self.iterate_continuous_entries(row).map(convert_entry).collect());
        is_network_matrix(row_paths.collect(), remaining_work)
            || is_network_matrix(column_paths, remaining_work)
    }
}
