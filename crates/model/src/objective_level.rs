//! One level of a prioritized objective.

use serde::{Deserialize, Serialize};

use crate::Problem;

/// An objective that is minimized. Part of the model blob.
#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
pub struct ObjectiveLevel {
    pub name: String,
    /// `(column, cost)`.
    pub entries: Vec<(usize, f64)>,
    pub offset: f64,
    /// The solver's objective over the user's value of this level: negative for a maximization.
    /// `entries` and `offset` include its sign, but not its magnitude.
    pub scale: f64,
    /// Later levels may worsen this one by the larger of these two.
    pub absolute_tolerance: f64,
    pub relative_tolerance: f64,
}

impl ObjectiveLevel {
    pub fn new(name: &str, entries: Vec<(usize, f64)>, offset: f64, scale: f64) -> Self {
        let name = name.to_owned();
        Self { name, entries, offset, scale, absolute_tolerance: 0.0, relative_tolerance: 0.0 }
    }

    /// Returns the solver's objective at the origin, if the column bounds of `problem` allow no lower one.
    pub fn find_trivial_bound(&self, problem: &Problem) -> Option<f64> {
        let is_nonnegative = |&entry: &(usize, f64)| entry.1 * problem.get_best_bound(entry) >= 0.0;
        self.entries.iter().all(is_nonnegative).then(|| self.scale.abs() * self.offset)
    }
}

impl Problem {
    /// Returns the bound of `column` at which its `cost` is least.
    pub fn get_best_bound(&self, (column, cost): (usize, f64)) -> f64 {
        if cost > 0.0 { self.column_lower[column] } else { self.column_upper[column] }
    }
}
