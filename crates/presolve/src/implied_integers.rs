//! Detects continuous columns that are integral in some optimal solution.

use petgraph::unionfind::UnionFind;

use crate::{
    activity::is_integer,
    number::is_multiple,
    working::{Kind, WorkingProblem},
};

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

    /// Returns the columns of each connected continuous block that has integral data and is the
    /// incidence matrix of a digraph or its transpose, up to signs and singletons. Such a block is
    /// totally unimodular, so its vertices are integral once the integer columns are fixed.
    fn list_unimodular_columns(&self) -> Vec<usize> {
        let mut columns = self.list_active_columns();
        columns.retain(|&column| !self.columns[column].is_integral());
        let mut blocks = UnionFind::<usize>::new(self.columns.len());
        let mut column_signs = UnionFind::<usize>::new(2 * self.columns.len());
        let mut row_signs = UnionFind::<usize>::new(2 * self.rows.len());
        // For each test, one column of every block that fails it.
        let (mut row_failures, mut column_failures) = (Vec::new(), Vec::new());
        let mut is_linking_row = vec![false; self.rows.len()];
        for row in self.list_continuous_rows() {
            let entries = self.iterate_continuous_entries(row);
            let Some((first, _)) = entries.clone().next() else { continue };
            entries.clone().for_each(|(column, _)| _ = blocks.union(first, column));
            is_linking_row[row] = entries.clone().nth(1).is_some();
            let is_integral = self.has_integral_scaling(row);
            let links = entries.filter(|entry| self.columns[entry.0].length > 1);
            if !is_integral || !add_arc(&mut column_signs, links) {
                row_failures.push(first);
            }
            column_failures.extend((!is_integral).then_some(first));
        }
        for &column in &columns {
            let bounds = [self.columns[column].lower, self.columns[column].upper];
            let is_integral =
                bounds.into_iter().all(|bound| bound.is_infinite() || is_integer(bound));
            let links = self.iterate_column(column).filter(|entry| is_linking_row[entry.0]);
            if !is_integral || !add_arc(&mut row_signs, links) {
                column_failures.push(column);
            }
            row_failures.extend((!is_integral).then_some(column));
        }
        let mut failure_masks = vec![0u8; self.columns.len()];
        for (mask, failures) in [(1, row_failures), (2, column_failures)] {
            failures.into_iter().for_each(|column| failure_masks[blocks.find_mut(column)] |= mask);
        }
        columns.retain(|&column| failure_masks[blocks.find_mut(column)] != 3);
        columns
    }
}

/// Requires the at most two `entries` to have opposite signs after each index is given a sign.
/// Elements `2 * i` and `2 * i + 1` of `signs` are index `i` and its negation.
fn add_arc(signs: &mut UnionFind<usize>, mut entries: impl Iterator<Item = (usize, f64)>) -> bool {
    let (Some(first), Some(second)) = (entries.next(), entries.next()) else { return true };
    let parity = usize::from(first.1 * second.1 > 0.0);
    signs.union(2 * first.0, 2 * second.0 + parity);
    signs.union(2 * first.0 + 1, 2 * second.0 + 1 - parity);
    entries.next().is_none() && signs.find_mut(2 * first.0) != signs.find_mut(2 * first.0 + 1)
}
