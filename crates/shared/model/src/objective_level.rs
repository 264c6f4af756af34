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
    /// See [`Self::compute_tolerance`].
    pub absolute_tolerance: f64,
    pub relative_tolerance: f64,
    /// Xpress's rule, in place of `relative_tolerance`. A blob stores the terms after its attachment, where
    /// earlier versions ignore them.
    #[serde(skip)]
    pub tolerance_terms: Vec<ToleranceTerm>,
}

/// One weighted objective of a level, which adds `relative_tolerance` times its magnitude to the tolerance.
#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
pub struct ToleranceTerm {
    pub relative_tolerance: f64,
    /// `(column, cost)`.
    pub entries: Vec<(usize, f64)>,
    pub offset: f64,
}

impl ObjectiveLevel {
    pub fn new(name: &str, entries: Vec<(usize, f64)>, offset: f64, scale: f64) -> Self {
        let name = name.to_owned();
        let (absolute_tolerance, relative_tolerance, tolerance_terms) = Default::default();
        Self {
            name,
            entries,
            offset,
            scale,
            absolute_tolerance,
            relative_tolerance,
            tolerance_terms,
        }
    }

    /// Returns how much later levels may worsen `objective`, which is the value of this level at `values`.
    pub fn compute_tolerance(&self, objective: f64, values: &[f64]) -> f64 {
        if self.tolerance_terms.is_empty() {
            return self.absolute_tolerance.max(self.relative_tolerance * objective.abs());
        }
        let evaluate_term = |term: &ToleranceTerm| {
            let products = term.entries.iter().map(|&(column, cost)| cost * values[column]);
            term.relative_tolerance * (products.sum::<f64>() + term.offset).abs()
        };
        self.absolute_tolerance + self.tolerance_terms.iter().map(evaluate_term).sum::<f64>()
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

    /// Returns whether continuous columns have a cost, and each of them is at its best bound in `values`.
    pub fn has_costs_at_best_bounds(&self, values: &[f64]) -> bool {
        let costs = self.objective.iter().copied().enumerate();
        let mut entries =
            costs.filter(|&(column, cost)| cost != 0.0 && !self.is_integer[column]).peekable();
        entries.peek().is_some()
            && entries.all(|entry| values[entry.0] == self.get_best_bound(entry))
    }
}
