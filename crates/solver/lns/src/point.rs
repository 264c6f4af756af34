//! The point that all threads improve, and the moves that they apply to it.

use std::{collections::BTreeSet, sync::Arc};

use rustc_hash::{FxHashMap, FxHashSet};
use serde::{Deserialize, Serialize};
use shunter_model::Problem;

use crate::parts::split_move;

/// Stricter than the verifier, so that a point survives postsolve.
pub(crate) const TOLERANCE: f64 = 1e-7;
/// A longer row, such as the capacity of a fleet, rarely needs the changes in it to apply together.
const MAX_LOCAL_ROW_LENGTH: usize = 300;
/// A smaller gain stems from the noise of continuous columns, and its move can have thousands of entries.
const MIN_RELATIVE_GAIN: f64 = 1e-11;
const MIN_SIMILAR_SHARE: f64 = 0.92;

/// A sparse change to a point, as `(column, change)`.
#[derive(Clone, Debug, Default, PartialEq, Serialize, Deserialize)]
pub struct Move(pub Vec<(u32, f64)>);

impl Move {
    pub fn from_difference(start: &[f64], end: &[f64]) -> Self {
        let changes = start.iter().zip(end).map(|(start, end)| end - start);
        Self((0..).zip(changes).filter(|entry| entry.1 != 0.0).collect())
    }
}

/// The state of a row after a change of its activity.
pub(crate) struct RowFit {
    pub violation: f64,
    /// The slack column of the row, and its cheapest value.
    pub slack: Option<(usize, f64)>,
}

#[derive(Clone)]
pub struct WorkingPoint {
    pub(crate) problem: Problem,
    pub(crate) values: Vec<f64>,
    pub(crate) activities: Vec<f64>,
    pub(crate) violated_rows: BTreeSet<u32>,
    objective: f64,
    /// By row: a column that has no other entry, such as overtime. Its value follows from the others,
    /// so moves that share its row do not conflict in it.
    slack_columns: Arc<[Option<u32>]>,

    /// Rises with each change of the values.
    version: u64,
}

impl WorkingPoint {
    /// Starts at the point nearest to `values` that satisfies the column bounds and integrality.
    pub fn new(problem: &Problem, mut values: Vec<f64>) -> Self {
        for (column, value) in values.iter_mut().enumerate() {
            *value = project_value(problem, column, *value);
        }
        let mut point = Self {
            problem: problem.clone(),
            objective: problem.compute_objective(&values),
            values,
            activities: vec![0.0; problem.row_count()],
            violated_rows: BTreeSet::new(),
            slack_columns: find_slack_columns(problem),

            version: 0,
        };
        (0..problem.row_count()).for_each(|row| point.refresh_row(row));
        point
    }

    pub fn get_problem(&self) -> &Problem {
        &self.problem
    }

    /// Returns whether `values` agree with nearly all nonzero integer values of the point.
    pub fn is_similar_to(&self, values: &[f64]) -> bool {
        let used_columns = || {
            (0..values.len())
                .filter(|&column| self.problem.is_integer[column] && self.values[column] != 0.0)
        };
        let equal_count =
            used_columns().filter(|&column| self.values[column] == values[column]).count();
        equal_count as f64 > MIN_SIMILAR_SHARE * used_columns().count() as f64
    }

    pub fn get_values(&self) -> &[f64] {
        &self.values
    }

    pub fn get_objective(&self) -> f64 {
        self.objective
    }

    pub fn get_version(&self) -> u64 {
        self.version
    }

    pub fn is_feasible(&self) -> bool {
        self.violated_rows.is_empty()
    }

    pub fn compute_largest_violation(&self) -> f64 {
        let rows = self.activities.iter().enumerate();
        rows.map(|(row, &activity)| self.measure_violation(row, activity)).fold(0.0, f64::max)
    }

    pub fn violated_row_count(&self) -> usize {
        self.violated_rows.len()
    }

    /// Applies each independent part of `step` that breaks no bound, increases no violation, and
    /// decreases a violation or the objective. Returns the decrease of the objective, unless no part
    /// applied. `step` may come from anywhere.
    pub fn apply_move(&mut self, step: &Move) -> Option<f64> {
        self.apply_parts(step).into_iter().map(|(_, gain)| gain).reduce(|sum, gain| sum + gain)
    }

    /// As [`Self::apply_move`], but returns the applied parts in order, with their gains.
    pub(crate) fn apply_parts(&mut self, step: &Move) -> Vec<(Move, f64)> {
        let mut applied = Vec::new();
        if !self.is_well_formed(step) {
            return applied;
        }
        for part in split_move(self, step, usize::MAX) {
            if let Some(gain) = self.apply_part(&part) {
                applied.push((part, gain));
                continue;
            }
            let local_parts = split_move(self, &part, MAX_LOCAL_ROW_LENGTH);
            if local_parts.len() > 1 {
                let apply_part = |part| self.apply_part(&part).map(|gain| (part, gain));
                applied.extend(local_parts.into_iter().filter_map(apply_part));
            }
        }
        // Parts can depend on each other through the cost of a slack, which may also move alone.
        let applied_columns: FxHashSet<_> =
            applied.iter().flat_map(|(part, _)| &part.0).map(|entry| entry.0).collect();
        let rest = Move(
            step.0.iter().copied().filter(|entry| !applied_columns.contains(&entry.0)).collect(),
        );
        applied.extend(self.apply_part(&rest).map(|gain| (rest, gain)));
        applied
    }

    pub(crate) fn is_well_formed(&self, step: &Move) -> bool {
        step.0.is_sorted_by(|first, second| first.0 < second.0)
            && step.0.last().is_some_and(|last| (last.0 as usize) < self.values.len())
    }

    /// Returns the gain of `step` if no slack column follows it.
    pub fn estimate_gain(&self, step: &Move) -> f64 {
        let get_cost = |column: u32| self.problem.objective.get(column as usize).unwrap_or(&0.0);
        -step.0.iter().map(|&(column, change)| get_cost(column) * change).sum::<f64>()
    }

    /// Continues from `values`, as [`Self::new`] would. Only the rows of changed columns are visited.
    pub fn set_values(&mut self, values: &[f64]) {
        let changes =
            values.iter().enumerate().filter(|&(column, &value)| self.values[column] != value);
        let project_change =
            |(column, &value)| (column, project_value(&self.problem, column, value));
        self.assign_values(changes.map(project_change).collect());
        self.objective = self.problem.compute_objective(&self.values);
    }

    /// Sets the `(column, value)` pairs in order, without any check. Returns their rows.
    pub(crate) fn assign_values(&mut self, values: Vec<(usize, f64)>) -> Vec<usize> {
        let mut rows = Vec::new();
        for (column, value) in values {
            let previous = std::mem::replace(&mut self.values[column], value);
            self.objective += self.problem.objective[column] * (value - previous);
            rows.extend(self.problem.get_column(column).iter().map(|(row, _)| row));
        }
        rows.sort_unstable();
        rows.dedup();
        rows.iter().for_each(|&row| self.refresh_row(row));
        self.version += 1;
        rows
    }

    fn apply_part(&mut self, part: &Move) -> Option<f64> {
        let problem = &self.problem;
        let (mut row_changes, mut new_values) = (FxHashMap::<usize, f64>::default(), Vec::new());
        for &(column, change) in &part.0 {
            let (column, value) = (column as usize, self.values[column as usize] + change);
            let (is_slack, projected) =
                (self.is_slack(column), project_value(problem, column, value));
            if !is_slack {
                let is_fractional = problem.is_integer[column] && change.fract() != 0.0;
                if !value.is_finite() || (projected - value).abs() > TOLERANCE || is_fractional {
                    return None;
                }
                new_values.push((column, projected));
            }
            for (row, coefficient) in problem.get_column(column).iter() {
                *row_changes.entry(row).or_default() +=
                    if is_slack { 0.0 } else { coefficient * (projected - self.values[column]) };
            }
        }
        let mut is_repairing = false;
        for (&row, &change) in &row_changes {
            let before = self.measure_violation(row, self.activities[row]);
            let RowFit { violation: after, slack } = self.fit_row(row, change);
            // The margin keeps the recomputed activity of a satisfied row within the tolerance.
            let limit =
                if before > TOLERANCE { before + 1e-9 } else { before.max(0.98 * TOLERANCE) };
            if after > limit {
                return None;
            }
            is_repairing |= before > TOLERANCE && after < 0.99 * before;
            new_values.extend(slack);
        }
        let gain: f64 = (new_values.iter())
            .map(|&(column, value)| problem.objective[column] * (self.values[column] - value))
            .sum();
        if !is_repairing && gain <= 1e-6 + MIN_RELATIVE_GAIN * self.objective.abs() {
            return None;
        }
        new_values.into_iter().for_each(|(column, value)| self.values[column] = value);
        row_changes.into_keys().for_each(|row| self.refresh_row(row));
        self.objective -= gain;
        self.version += 1;
        Some(gain)
    }

    pub(crate) fn get_slack_column(&self, row: usize) -> Option<usize> {
        self.slack_columns[row].map(|column| column as usize)
    }

    pub(crate) fn is_slack(&self, column: usize) -> bool {
        get_only_entry(&self.problem, column)
            .is_some_and(|(row, _)| self.get_slack_column(row) == Some(column))
    }

    /// Returns the state of `row` if its other columns than the slack change its activity by `change`.
    pub(crate) fn fit_row(&self, row: usize, change: f64) -> RowFit {
        let (problem, activity) = (&self.problem, self.activities[row] + change);
        let Some(column) = self.get_slack_column(row) else {
            return RowFit { violation: self.measure_violation(row, activity), slack: None };
        };
        let (_, coefficient) = get_only_entry(problem, column).expect("a slack has one entry");
        let rest = activity - coefficient * self.values[column];
        let [first, second] = [problem.row_lower[row], problem.row_upper[row]]
            .map(|side| (side - rest) / coefficient);
        let (mut lower, mut upper) = (first.min(second), first.max(second));
        if problem.is_integer[column] {
            (lower, upper) = ((lower - 1e-9).ceil(), (upper + 1e-9).floor());
        }
        let preferred = match problem.objective[column] {
            0.0 => self.values[column],
            cost => -cost * f64::INFINITY,
        };
        let value = project_value(problem, column, preferred.max(lower).min(upper));
        let value = if value.is_finite() { value } else { self.values[column] };
        let violation = self.measure_violation(row, rest + coefficient * value);
        RowFit { violation, slack: Some((column, value)) }
    }

    /// Returns by how much `column` would be outside its bounds after `change`.
    pub(crate) fn measure_bound_violation(&self, column: usize, change: f64) -> f64 {
        let (problem, value) = (&self.problem, self.values[column] + change);
        (problem.column_lower[column] - value).max(value - problem.column_upper[column]).max(0.0)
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

/// Returns the value nearest to `value` that satisfies the bounds and integrality of `column`.
fn project_value(problem: &Problem, column: usize, value: f64) -> f64 {
    let rounded = if problem.is_integer[column] { value.round() } else { value };
    rounded.max(problem.column_lower[column]).min(problem.column_upper[column])
}

fn get_only_entry(problem: &Problem, column: usize) -> Option<(usize, f64)> {
    let entries = problem.get_column(column);
    entries.iter().next().filter(|_| entries.len() == 1)
}

/// Returns whether `column` has one entry and is not binary.
pub(crate) fn is_slack_candidate(problem: &Problem, column: usize) -> bool {
    let range = problem.column_upper[column] - problem.column_lower[column];
    problem.get_column(column).len() == 1 && (range > 1.0 || !problem.is_integer[column])
}

/// A row with several candidates has none, because the cheapest split among them is a search.
fn find_slack_columns(problem: &Problem) -> Arc<[Option<u32>]> {
    let mut candidates = FxHashMap::<usize, Option<u32>>::default();
    for column in (0..problem.column_count()).filter(|&column| is_slack_candidate(problem, column))
    {
        if let Some((row, _)) = get_only_entry(problem, column) {
            candidates.entry(row).and_modify(|slot| *slot = None).or_insert(Some(column as u32));
        }
    }
    (0..problem.row_count()).map(|row| *candidates.get(&row)?).collect()
}
