//! Selects connected columns in which a point differs from other points: from the relaxation, as in
//! RINS, or from other solutions, as in a crossover.
//!
//! Such a difference satisfies every equality row with a right-hand side of zero, so it consists of
//! flow cycles and alternating chains. For its size, it reaches much further than a full region.

use std::{cmp::Reverse, collections::BinaryHeap};

use ordered_float::OrderedFloat;
use rand::Rng;
use rustc_hash::FxHashSet;

use crate::{ClassSet, RowStructure, WorkingPoint};

/// A smaller difference is noise of a first-order iterate.
const MIN_DIFFERENCE: f64 = 0.02;

/// Returns, in ascending order, columns with about `size` matrix entries in which `point` differs
/// from one of `targets`, and the columns that have all their short rows in common with those.
/// The selection starts at `seed_columns`, if any of them differs.
pub fn select_difference(
    point: &WorkingPoint,
    targets: &[&[f64]],
    seed_columns: &[u32],
    structure: &RowStructure,
    size: usize,
    random: &mut impl Rng,
) -> Vec<u32> {
    let (problem, column_count) = (&point.problem, point.values.len() as u32);
    let is_different = |&column: &u32| {
        let value = point.values[column as usize];
        targets.iter().any(|target| (target[column as usize] - value).abs() > MIN_DIFFERENCE)
    };
    let list_short_rows = |column: u32| {
        let rows = problem.get_column(column as usize).indices.iter().copied();
        rows.filter(|&row| structure.is_in_classes(row as usize, ClassSet::ALL))
    };
    let first_seed = random.random_range(0..column_count);
    let all_columns = (first_seed..column_count).chain(0..first_seed);
    let mut seeds = seed_columns.iter().copied().chain(all_columns).filter(is_different);
    let (mut queued_columns, mut open_rows) = (FxHashSet::default(), FxHashSet::default());
    let (mut queue, mut columns, mut entry_count) = (BinaryHeap::new(), Vec::new(), 0);
    while entry_count < size {
        let mut take_seed = || seeds.find(|&column| queued_columns.insert(column));
        let next = queue.pop().or_else(|| Some(Reverse((OrderedFloat(0.0), take_seed()?))));
        let Some(Reverse((distance, column))) = next else { break };
        columns.push(column);
        entry_count += problem.get_column(column as usize).len();
        for row in list_short_rows(column).filter(|&row| open_rows.insert(row)) {
            let others = problem.get_row(row as usize).indices.iter().copied().filter(is_different);
            let others: Vec<_> = others.filter(|&other| queued_columns.insert(other)).collect();
            // The columns of a row come together, and a row that adds few comes early.
            let distance = distance + others.len() as f64 * random.random_range(0.3..1.7);
            queue.extend(others.into_iter().map(|other| Reverse((distance, other))));
        }
    }
    let neighbours = open_rows.iter().flat_map(|&row| problem.get_row(row as usize).indices);
    let mut tested_columns = FxHashSet::default();
    let is_enclosed = |&column: &u32| {
        let index = column as usize;
        let is_binary = problem.is_integer[index]
            && problem.column_upper[index] - problem.column_lower[index] <= 1.0;
        !is_binary
            && tested_columns.insert(column)
            && list_short_rows(column).all(|row| open_rows.contains(&row))
    };
    columns.extend(neighbours.copied().filter(is_enclosed));
    structure.add_auxiliary_columns(point, columns)
}
