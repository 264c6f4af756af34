//! Merges moves that were found at older versions of a point.
//!
//! The first of two conflicting moves is often a small one from a quick search. So a move that the
//! point refuses may take the place of the recent moves that it conflicts with, if it gains more.

use std::collections::{BTreeMap, BTreeSet};

use rustc_hash::FxHashMap;

use crate::{Move, WorkingPoint, point::TOLERANCE};

/// In entries of moves. Covers the duration of a large neighbourhood at the rate of a large cluster.
const HISTORY_LIMIT: usize = 500_000;
const MAX_REVERTED_COUNT: usize = 32;

pub struct MoveMerger {
    point: WorkingPoint,
    /// The applied parts that may be reverted, with their estimated gains, by serial number.
    history: BTreeMap<u64, (Move, f64)>,
    history_entry_count: usize,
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
            history_entry_count: 0,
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
        self.history_entry_count = 0;
    }

    /// Returns the decrease of the objective, unless nothing of `step` applied.
    pub fn merge_move(&mut self, step: &Move) -> Option<f64> {
        let parts = self.point.apply_parts(step);
        if parts.is_empty() {
            return self.replace_conflicts(step);
        }
        let gain = parts.iter().map(|(_, gain)| gain).sum();
        parts.into_iter().for_each(|(part, _)| self.record_part(part));
        Some(gain)
    }

    fn replace_conflicts(&mut self, step: &Move) -> Option<f64> {
        if !self.point.is_well_formed(step) {
            return None;
        }
        let (mut combined, mut reverted) = (step.clone(), BTreeSet::new());
        let mut gain = self.point.estimate_gain(step);
        while let Some(serial) = self.find_conflict(&combined, &reverted) {
            let (part, part_gain) = &self.history[&serial];
            reverted.insert(serial);
            gain -= part_gain;
            // A part can be far larger than `step`, so this test precedes the subtraction.
            if reverted.len() > MAX_REVERTED_COUNT || gain <= 0.0 {
                return None;
            }
            combined = subtract_move(&combined, part);
        }
        reverted.first()?;
        let parts = self.point.apply_parts(&combined);
        // Later conflicts then revert `step` alone, which is what distinguishes the point now.
        if parts.len() == 1 {
            reverted.iter().for_each(|serial| _ = self.history.remove(serial));
            self.record_part(step.clone());
        }
        parts.into_iter().map(|(_, gain)| gain).reduce(|sum, gain| sum + gain)
    }

    /// Returns the latest part that changed a column or row which `step` would violate.
    fn find_conflict(&self, step: &Move, reverted: &BTreeSet<u64>) -> Option<u64> {
        let point = &self.point;
        let is_candidate =
            |serial: &&u64| self.history.contains_key(serial) && !reverted.contains(serial);
        let broken_columns = step.0.iter().filter(|&&(column, change)| {
            let column = column as usize;

            !point.is_slack(column) && point.measure_bound_violation(column, change) > TOLERANCE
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
        self.history_entry_count += part.0.len();
        let gain = self.point.estimate_gain(&part);
        self.history.insert(serial, (part, gain));
        while self.history_entry_count > HISTORY_LIMIT
            && let Some((_, (oldest, _))) = self.history.pop_first()
        {
            self.history_entry_count -= oldest.0.len();
        }
    }
}

fn subtract_move(first: &Move, second: &Move) -> Move {
    let mut changes: BTreeMap<_, _> = first.0.iter().copied().collect();
    second.0.iter().for_each(|&(column, change)| *changes.entry(column).or_default() -= change);
    Move(changes.into_iter().filter(|(_, change)| change.abs() > 1e-12).collect())
}
