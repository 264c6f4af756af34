//! Which rows keep an unused column out of a growing region.
//!
//! A growth visits a column once for each of its rows. The results are cached, so that all visits together take
//! time linear in the entries that they reach.

use fixedbitset::FixedBitSet;
use rustc_hash::FxHashMap;

use crate::{ClassSet, RowStructure, WorkingPoint, point::TOLERANCE};

/// A scan of at most this many entries is faster than the cache.
const MAX_UNCACHED_LENGTH: usize = 32;

pub(crate) struct BlockingRows<'a> {
    point: &'a WorkingPoint,
    structure: &'a RowStructure,
    /// The rows that the growth crosses.
    classes: ClassSet,
    /// By row and by whether its activity would rise: whether a reachable column can offset that.
    is_relievable: FxHashMap<(usize, bool), bool>,
    is_permanently_blocked: FxHashMap<usize, bool>,
    /// By column: the number of its leading rows that no longer block it.
    passed_counts: FxHashMap<usize, usize>,
    /// The entries of all rows that have been scanned for a relieving column.
    pub scanned_entry_count: usize,
}

impl<'a> BlockingRows<'a> {
    pub fn new(point: &'a WorkingPoint, structure: &'a RowStructure, classes: ClassSet) -> Self {
        Self {
            point,
            structure,
            classes,
            is_relievable: FxHashMap::default(),
            is_permanently_blocked: FxHashMap::default(),
            passed_counts: FxHashMap::default(),
            scanned_entry_count: 0,
        }
    }

    /// Returns whether each row that a unit increase of `column` would violate is open, or is one that the
    /// growth does not cross. `open_rows` includes those of all earlier calls.
    pub fn is_unblocked(&mut self, column: usize, open_rows: &FixedBitSet) -> bool {
        let (point, entries) = (self.point, self.point.problem.get_column(column));
        let mut uncached_count = 0;
        let passed_count = match entries.len() > MAX_UNCACHED_LENGTH {
            true => self.passed_counts.entry(column).or_default(),
            false => &mut uncached_count,
        };
        let is_passed = |&position: &usize| {
            let row = entries.indices[position] as usize;
            open_rows.contains(row)
                || !is_violated(point, row, entries.values[position])
                || !self.structure.is_in_classes(row, self.classes)
        };
        *passed_count += (*passed_count..entries.len()).take_while(is_passed).count();
        *passed_count == entries.len()
    }

    /// Returns whether a unit increase of `column` violates a short row that no reachable column relieves.
    pub fn is_permanently_blocked(&mut self, column: usize) -> bool {
        if self.classes == ClassSet::ALL {
            return false;
        }
        let (point, entries) = (self.point, self.point.problem.get_column(column));
        let is_cached = entries.len() > MAX_UNCACHED_LENGTH;
        if is_cached && let Some(&is_blocked) = self.is_permanently_blocked.get(&column) {
            return is_blocked;
        }
        let is_blocked = entries.iter().any(|(row, value)| {
            !self.structure.is_in_classes(row, self.classes)
                && self.structure.is_in_classes(row, ClassSet::ALL)
                && is_violated(point, row, value)
                && !self.is_row_relievable(row, value > 0.0)
        });
        self.is_permanently_blocked.extend(is_cached.then_some((column, is_blocked)));
        is_blocked
    }

    fn is_row_relievable(&mut self, row: usize, is_rising: bool) -> bool {
        let Self { point, structure, classes, .. } = *self;
        let (problem, entries) = (&point.problem, point.problem.get_row(row));
        let can_relieve = |(column, coefficient): (usize, f64)| {
            let bounds = match is_rising == (coefficient > 0.0) {
                true => &problem.column_lower,
                false => &problem.column_upper,
            };
            point.values[column] != bounds[column]
                && !structure.is_penalty[column]
                && (problem.get_column(column).len() == 1
                    || structure.has_row_in_classes(column, classes))
        };
        let mut scan_row = || {
            self.scanned_entry_count += entries.len();
            entries.iter().any(can_relieve)
        };
        match entries.len() > MAX_UNCACHED_LENGTH {
            true => *self.is_relievable.entry((row, is_rising)).or_insert_with(scan_row),
            false => scan_row(),
        }
    }
}

fn is_violated(point: &WorkingPoint, row: usize, activity_change: f64) -> bool {
    point.measure_violation(row, point.activities[row] + activity_change) > TOLERANCE
}

#[cfg(test)]
mod tests {
    use shunter_model::ProblemBuilder;

    use super::*;

    #[test]
    fn long_row_is_scanned_once_for_all_its_columns() {
        const COLUMN_COUNT: usize = 5000;
        let mut builder = ProblemBuilder::default();
        let columns =
            Vec::from_iter((0..COLUMN_COUNT).map(|_| builder.add_column(1.0, 0.0, 1.0, true)));
        builder.add_row(f64::NEG_INFINITY, 1.0, columns.iter().map(|&column| (column, 1.0)));
        // Each odd column exceeds the capacity, and no column is in use to relieve it.
        let uses = columns.iter().map(|&column| (column, 2.0 + 2.0 * (column % 2) as f64));
        builder.add_row(f64::NEG_INFINITY, 3.0, uses);
        let problem = builder.build();
        let (point, structure) =
            (WorkingPoint::new(&problem, vec![0.0; COLUMN_COUNT]), RowStructure::new(&problem));
        let mut rows = BlockingRows::new(&point, &structure, ClassSet::CHOICES);
        for column in columns {
            assert_eq!(rows.is_permanently_blocked(column), column % 2 == 1);
        }
        assert_eq!(rows.scanned_entry_count, COLUMN_COUNT);
    }
}
