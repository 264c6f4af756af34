//! The point that all threads improve, and the moves that they apply to it.

use std::collections::{BTreeSet, VecDeque};

use rustc_hash::FxHashMap;
use serde::{Deserialize, Serialize};
use shunter_model::Problem;

/// Stricter than the verifier, so that a point survives postsolve.
pub(crate) const TOLERANCE: f64 = 1e-7;
/// The number of moves that are kept for replay on another worker's solution.
const HISTORY_LIMIT: usize = 4096;

/// A sparse change to a point, as `(column, change)`.
#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
pub struct Move(pub Vec<(u32, f64)>);

pub struct WorkingPoint {
    pub(crate) problem: Problem,
    pub(crate) values: Vec<f64>,
    pub(crate) activities: Vec<f64>,
    pub(crate) violated_rows: BTreeSet<u32>,
    objective: f64,
    recent_moves: VecDeque<Move>,
}

impl WorkingPoint {
    /// Starts at the point nearest to `values` that satisfies the column bounds and integrality.
    pub fn new(problem: &Problem, mut values: Vec<f64>) -> Self {
        for (column, value) in values.iter_mut().enumerate() {
            let rounded = if problem.is_integer[column] { value.round() } else { *value };
            *value = rounded.max(problem.column_lower[column]).min(problem.column_upper[column]);
        }
        let mut point = Self {
            problem: problem.clone(),
            objective: problem.compute_objective(&values),
            values,
            activities: vec![0.0; problem.row_count()],
            violated_rows: BTreeSet::new(),
            recent_moves: VecDeque::new(),
        };
        (0..problem.row_count()).for_each(|row| point.refresh_row(row));
        point
    }

    pub fn get_values(&self) -> &[f64] {
        &self.values
    }

    pub fn get_objective(&self) -> f64 {
        self.objective
    }

    pub fn violated_row_count(&self) -> usize {
        self.violated_rows.len()
    }

    pub fn iter_violated_rows(&self) -> impl Iterator<Item = usize> {
        self.violated_rows.iter().map(|&row| row as usize)
    }

    /// Applies `step` if it breaks no bound, increases no violation, and decreases a violation or
    /// the objective. Returns the decrease of the objective. `step` may come from anywhere.
    pub fn apply_move(&mut self, step: &Move) -> Option<f64> {
        let problem = &self.problem;
        let (mut row_changes, mut gain) = (FxHashMap::<usize, f64>::default(), 0.0);
        if !step.0.is_sorted_by(|first, second| first.0 < second.0) {
            return None;
        }
        for &(column, change) in &step.0 {
            let (column, value) = (column as usize, self.values.get(column as usize)? + change);
            let bounds = problem.column_lower[column] - 1e-9..=problem.column_upper[column] + 1e-9;
            let is_fractional = problem.is_integer[column] && change.fract() != 0.0;
            if !value.is_finite() || !bounds.contains(&value) || is_fractional {
                return None;
            }
            gain -= problem.objective[column] * change;
            for (row, coefficient) in problem.get_column(column).iter() {
                *row_changes.entry(row).or_default() += coefficient * change;
            }
        }
        let mut is_repairing = false;
        for (&row, &change) in &row_changes {
            let before = self.measure_violation(row, self.activities[row]);
            let after = self.measure_violation(row, self.activities[row] + change);
            if after > TOLERANCE && after > before + 1e-9 {
                return None;
            }
            is_repairing |= before > TOLERANCE && after < 0.99 * before;
        }
        if !is_repairing && gain <= 1e-6 {
            return None;
        }
        for &(column, change) in &step.0 {
            let column = column as usize;
            let value = self.values[column] + change;
            self.values[column] =
                value.max(problem.column_lower[column]).min(problem.column_upper[column]);
        }
        row_changes.into_keys().for_each(|row| self.refresh_row(row));
        self.objective -= gain;
        if self.recent_moves.len() == HISTORY_LIMIT {
            self.recent_moves.pop_front();
        }
        self.recent_moves.push_back(step.clone());
        Some(gain)
    }

    /// Replays the recent moves on `other`, and continues from the result if that is cheaper.
    pub fn merge_point(&mut self, mut other: Self) -> bool {
        self.recent_moves.iter().for_each(|step| _ = other.apply_move(step));
        let is_cheaper = other.objective < self.objective;
        if is_cheaper {
            *self = other;
        }
        is_cheaper
    }

    pub(crate) fn measure_violation(&self, row: usize, activity: f64) -> f64 {
        let (lower, upper) = (self.problem.row_lower[row], self.problem.row_upper[row]);
        (lower - activity).max(activity - upper).max(0.0)
    }

    /// Recomputes the activity, so that rounding errors do not add up over the moves.
    fn refresh_row(&mut self, row: usize) {
        let entries = self.problem.get_row(row).iter();
        self.activities[row] = entries.map(|(column, value)| value * self.values[column]).sum();
        if self.measure_violation(row, self.activities[row]) > TOLERANCE {
            self.violated_rows.insert(row as u32);
        } else {
            self.violated_rows.remove(&(row as u32));
        }
    }
}
