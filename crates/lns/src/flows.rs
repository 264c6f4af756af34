//! Balances the flow rows of an infeasible point along shortest paths.
//!
//! A surplus and a shortage in a network can lie further apart than any neighbourhood reaches. A path
//! between them may violate other rows, but each of those has a repair nearby.

use std::{cmp::Reverse, collections::BinaryHeap};

use ordered_float::OrderedFloat;
use rustc_hash::FxHashMap;
use shunter_model::Problem;

use crate::{RowStructure, WorkingPoint, point::TOLERANCE};

/// The length of violating a row, in arcs.
const VIOLATION_LENGTH: f64 = 1e4;

struct Network<'a> {
    point: &'a mut WorkingPoint,
    structure: &'a RowStructure,
}

/// A change of one column that takes a row's excess to another row.
#[derive(Clone, Copy)]
struct Arc {
    column: usize,
    change: f64,
    source_row: usize,
}

/// Cancels the violations of flow rows in pairs, as far as the column bounds allow.
pub fn balance_flows(point: &mut WorkingPoint, structure: &RowStructure) {
    let rows: Vec<_> =
        point.iter_violated_rows().filter(|&row| structure.is_flow_row(row)).collect();
    let network = Network { point, structure };
    for row in rows {
        while network.get_excess(row) > TOLERANCE
            && let Some(path) = network.find_path(row)
        {
            path.into_iter().for_each(|arc| network.point.shift_column(arc.column, arc.change));
        }
    }
}

impl Network<'_> {
    fn get_excess(&self, row: usize) -> f64 {
        self.point.activities[row] - self.point.problem.row_upper[row]
    }

    /// Returns the arcs that take at most one unit from `start_row` to a row that lacks as much.
    fn find_path(&self, start_row: usize) -> Option<Vec<Arc>> {
        let (problem, amount) = (&self.point.problem, self.get_excess(start_row).min(1.0));
        let amount = if amount > 1.0 - TOLERANCE { 1.0 } else { amount };
        let mut last_arcs =
            FxHashMap::<usize, (f64, Option<Arc>)>::from_iter([(start_row, (0.0, None))]);
        let mut queue = BinaryHeap::from([Reverse((OrderedFloat(0.0), start_row))]);
        while let Some(Reverse((OrderedFloat(distance), row))) = queue.pop() {
            if distance > last_arcs[&row].0 {
                continue;
            }
            if self.get_excess(row) < TOLERANCE - amount {
                let get_arc = |row: usize| last_arcs[&row].1;
                return Some(
                    std::iter::successors(get_arc(row), |arc| get_arc(arc.source_row)).collect(),
                );
            }
            for (column, value) in problem.get_row(row).iter() {
                let arc = Arc { column, change: -amount / value, source_row: row };
                if let Some((next_row, length)) = self.follow_arc(problem, arc, value)
                    && last_arcs.get(&next_row).is_none_or(|known| distance + length < known.0)
                {
                    last_arcs.insert(next_row, (distance + length, Some(arc)));
                    queue.push(Reverse(((distance + length).into(), next_row)));
                }
            }
        }
        None
    }

    /// Returns the row at the other end of `arc`, which has `source_value` in its own row, and the
    /// length. Returns `None` if the column is no arc or cannot change so.
    fn follow_arc(&self, problem: &Problem, arc: Arc, source_value: f64) -> Option<(usize, f64)> {
        let (Arc { column, change, source_row }, point) = (arc, &*self.point);
        let bounds = problem.column_lower[column]..=problem.column_upper[column];
        if !bounds.contains(&(point.values[column] + change))
            || (problem.is_integer[column] && change.fract() != 0.0)
        {
            return None;
        }
        let (mut next_row, mut length) = (None, 1.0);
        for (row, value) in problem.get_column(column).iter().filter(|entry| entry.0 != source_row)
        {
            if !self.structure.is_flow_row(row) {
                let before = point.measure_violation(row, point.activities[row]);
                let is_worse = point.fit_row(row, value * change).violation > before + TOLERANCE;
                length += VIOLATION_LENGTH * f64::from(is_worse);
            } else if value != -source_value || next_row.replace(row).is_some() {
                return None;
            }
        }
        Some((next_row?, length))
    }
}
