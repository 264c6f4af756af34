//! A copy of a point on which moves are tried whatever they cost or violate, and can be undone.

use crate::{Move, WorkingPoint, point::TOLERANCE};

/// A constraint that a [`TrialPoint`] does not satisfy.
#[derive(Clone, Copy, Debug, PartialEq, PartialOrd)]
pub enum Violation {
    /// A bound of this column.
    Bound(usize),
    Row(usize),
}

impl Violation {
    pub fn get_row(self) -> Option<usize> {
        if let Self::Row(row) = self { Some(row) } else { None }
    }
}

pub struct TrialPoint {
    point: WorkingPoint,
    /// The changes since the last commit, as `(column, previous value)`.
    trail: Vec<(usize, f64)>,
    committed_objective: f64,
}

impl TrialPoint {
    pub fn new(point: WorkingPoint) -> Self {
        Self { committed_objective: point.get_objective(), point, trail: Vec::new() }
    }

    /// Between commits, the point may also violate column bounds.
    pub fn get_point(&self) -> &WorkingPoint {
        &self.point
    }

    /// Returns the decrease of the objective since the last commit.
    pub fn get_gain(&self) -> f64 {
        self.committed_objective - self.point.get_objective()
    }

    pub fn has_gained(&self) -> bool {
        self.get_gain() > 1e-6 + 1e-12 * self.committed_objective.abs()
    }

    /// Returns the columns that were set since the last commit.
    pub fn list_changed_columns(&self) -> Vec<u32> {
        self.trail.iter().map(|entry| entry.0 as u32).collect()
    }

    /// Adds `step`, and gives the slack columns of its rows their cheapest values.
    pub fn force_move(&mut self, step: &Move) {
        let get_target = |&(column, change): &(u32, f64)| {
            (column as usize, self.point.values[column as usize] + change)
        };
        let rows = self.assign_values(step.0.iter().map(get_target).collect());
        let slacks = rows.into_iter().filter_map(|row| self.point.fit_row(row, 0.0).slack);
        self.assign_values(slacks.collect());
    }

    /// Returns the least violation among the bounds and rows of `column`.
    pub fn find_violation(&self, column: usize) -> Option<Violation> {
        if self.point.measure_bound_violation(column, 0.0) > TOLERANCE {
            return Some(Violation::Bound(column));
        }
        let mut rows = self.point.problem.get_column(column).indices.iter();
        let row = rows.find(|row| self.point.violated_rows.contains(row))?;
        Some(Violation::Row(*row as usize))
    }

    /// Keeps the changes if they are feasible and gain, and otherwise undoes them. Returns whether it
    /// kept them.
    pub fn finish_trial(&mut self) -> bool {
        let is_kept = self.has_gained()
            && self.trail.iter().all(|entry| self.find_violation(entry.0).is_none());
        if !is_kept {
            self.assign_values(self.trail.iter().rev().copied().collect());
        }
        self.trail.clear();
        self.committed_objective = self.point.get_objective();
        is_kept
    }

    fn assign_values(&mut self, values: Vec<(usize, f64)>) -> Vec<usize> {
        self.trail.extend(values.iter().map(|&(column, _)| (column, self.point.values[column])));
        self.point.assign_values(values)
    }
}
