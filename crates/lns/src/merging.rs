//! Merges moves that were found at older versions of a point.
//!
//! The first of two conflicting moves is often a small one from a quick search. So a move that the
//! point refuses may take the place of the recent moves that it conflicts with, if it gains more.

use std::collections::{BTreeMap, BTreeSet};

use rustc_hash::FxHashMap;

use crate::{Move, WorkingPoint, point::TOLERANCE};

/// Covers the duration of a large neighbourhood at the rate of a large cluster.
const HISTORY_LIMIT: usize = 50_000;
const MAX_REVERTED_COUNT: usize = 32;

pub struct MoveMerger {
    point: WorkingPoint,
    /// The applied parts that may be reverted, by serial number.
    history: BTreeMap<u64, Move>,
    next_serial: u64,
    /// The serial number of the latest part that changed each column, and each row's activity.
    column_serials: FxHashMap<u32, u64>,
    row_serials: FxHashMap<usize, u64>,
}

impl MoveMerger {
    pub fn new(point: WorkingPoint) -> Self {
        Self {
            point,
            history: BTreeMap::new(),
            next_serial: 0,
            column_serials: FxHashMap::default(),
            row_serials: FxHashMap::default(),
        }
    }

    pub fn get_point(&self) -> &WorkingPoint {
        &self.point
    }

    pub fn set_values(&mut self, values: &[f64]) {
        self.point.set_values(values);
        self.history.clear();
    }

    /// Returns the decrease of the objective, unless nothing of `step` applied.
    pub fn merge_move(&mut self, step: &Move) -> Option<f64> {
        let gain = self.point.apply_move(step).or_else(|| self.replace_conflicts(step))?;
        self.point.take_moves().into_iter().for_each(|part| self.record_part(part));
        Some(gain)
    }

    fn replace_conflicts(&mut self, step: &Move) -> Option<f64> {
        let column_count = self.point.values.len();
        if step.0.iter().any(|&(column, _)| column as usize >= column_count) {
            return None;
        }
        let (mut combined, mut reverted) = (step.clone(), BTreeSet::new());
        while let Some(serial) = self.find_conflict(&combined, &reverted) {
            reverted.insert(serial);
            combined = subtract_move(&combined, &self.history[&serial]);
            if reverted.len() > MAX_REVERTED_COUNT || self.point.estimate_gain(&combined) <= 0.0 {
                return None;
            }
        }
        let gain = self.point.apply_move(&combined)?;
        // Later conflicts then revert `step` alone, which is what distinguishes the point now.
        if self.point.take_moves().len() == 1 {
            reverted.iter().for_each(|serial| _ = self.history.remove(serial));
            self.record_part(step.clone());
        }
        Some(gain)
    }

    /// Returns the latest part that changed a column or row which `step` would violate.
    fn find_conflict(&self, step: &Move, reverted: &BTreeSet<u64>) -> Option<u64> {
        let (point, problem) = (&self.point, &self.point.problem);
        let is_candidate =
            |serial: &&u64| self.history.contains_key(serial) && !reverted.contains(serial);
        let broken_columns = step.0.iter().filter(|&&(column, change)| {
            let column = column as usize;
            let value = point.values[column] + change;
            !point.is_slack(column)
                && (value < problem.column_lower[column] - TOLERANCE
                    || value > problem.column_upper[column] + TOLERANCE)
        });
        let serials = broken_columns.filter_map(|(column, _)| self.column_serials.get(column));
        let serial = serials.filter(is_candidate).max().or_else(|| {
            let broken_rows = (self.sum_row_changes(step).into_iter())
                .filter(|&(row, change)| point.fit_row(row, change).violation > TOLERANCE);
            broken_rows.filter_map(|(row, _)| self.row_serials.get(&row)).filter(is_candidate).max()
        });
        serial.copied()
    }

    fn sum_row_changes(&self, step: &Move) -> FxHashMap<usize, f64> {
        let mut changes = FxHashMap::default();
        for &(column, change) in
            step.0.iter().filter(|entry| !self.point.is_slack(entry.0 as usize))
        {
            for (row, coefficient) in self.point.problem.get_column(column as usize).iter() {
                *changes.entry(row).or_default() += coefficient * change;
            }
        }
        changes
    }

    fn record_part(&mut self, part: Move) {
        let serial = self.next_serial;
        self.next_serial += 1;
        self.column_serials.extend(part.0.iter().map(|&(column, _)| (column, serial)));
        let changed_rows = self.sum_row_changes(&part).into_iter().filter(|entry| entry.1 != 0.0);
        self.row_serials.extend(changed_rows.map(|(row, _)| (row, serial)));
        self.history.insert(serial, part);
        if self.history.len() > HISTORY_LIMIT {
            self.history.pop_first();
        }
    }
}

fn subtract_move(first: &Move, second: &Move) -> Move {
    let mut changes: BTreeMap<_, _> = first.0.iter().copied().collect();
    second.0.iter().for_each(|&(column, change)| *changes.entry(column).or_default() -= change);
    Move(changes.into_iter().filter(|(_, change)| change.abs() > 1e-12).collect())
}
