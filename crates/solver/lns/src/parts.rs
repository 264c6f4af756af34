//! Splits a move into parts that apply independently, so that a conflict costs only one of them.

use rustc_hash::FxHashMap;

use crate::{Move, WorkingPoint, point::TOLERANCE};

/// The changes of one move in one row.
struct RowChanges {
    /// The index in the move of the first column.
    first_index: usize,
    decrease: f64,
    increase: f64,
}

/// Returns the parts of `step`, without its slack columns, by decreasing gain. A row connects its
/// columns if it has at most `max_row_length` entries and a subset of the changes could violate it.
pub(crate) fn split_move(point: &WorkingPoint, step: &Move, max_row_length: usize) -> Vec<Move> {
    let problem = &point.problem;
    let changes: Vec<_> =
        step.0.iter().copied().filter(|&(column, _)| !point.is_slack(column as usize)).collect();
    let iter_entries = || {
        changes.iter().enumerate().flat_map(|(index, &(column, change))| {
            let entries = problem.get_column(column as usize).iter();
            entries.map(move |(row, coefficient)| (index, row, coefficient * change))
        })
    };
    let mut rows = FxHashMap::<usize, RowChanges>::default();
    for (first_index, row, change) in iter_entries() {
        let entry =
            rows.entry(row).or_insert(RowChanges { first_index, decrease: 0.0, increase: 0.0 });
        entry.decrease += change.min(0.0);
        entry.increase += change.max(0.0);
    }
    rows.retain(|&row, entry| {
        let can_violate = |change| point.fit_row(row, change).violation > TOLERANCE;
        problem.get_row(row).len() <= max_row_length
            && (can_violate(entry.decrease) || can_violate(entry.increase))
    });
    let mut parents: Vec<_> = (0..changes.len()).collect();
    for (index, row, _) in iter_entries() {
        if let Some(entry) = rows.get(&row) {
            let root = find_root(&mut parents, index);
            parents[root] = find_root(&mut parents, entry.first_index);
        }
    }
    let mut parts = vec![Move(Vec::new()); changes.len()];
    for (index, &entry) in changes.iter().enumerate() {
        parts[find_root(&mut parents, index)].0.push(entry);
    }
    parts.retain(|part| !part.0.is_empty());
    parts.sort_by_cached_key(|part| ordered_float::OrderedFloat(-point.estimate_gain(part)));
    parts
}

fn find_root(parents: &mut [usize], mut index: usize) -> usize {
    while parents[index] != index {
        parents[index] = parents[parents[index]];
        index = parents[index];
    }
    index
}
