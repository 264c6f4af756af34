//! The limit that an objective level puts on the later ones.
//!
//! Invariants:
//! - Some exact point meets the limit, although the solution that sets it may have rounding errors.
//! - The limit exceeds the level's value and its stated tolerance by at most the optimality tolerance.

use shunter_acceptance::compute_rounding_tolerance;
use shunter_model::{LiteralSides, ObjectiveLevel, Problem, is_integer};

use crate::{JobModel, level_ties::ABSOLUTE_TIE_MARGIN};

/// The objective of a solution is below that of an exact point by at most a fifth of this fraction
/// of `max(|objective|, 1)`, and by at most a fifth of [`MAX_COMPLETION_MARGIN`].
const RELATIVE_COMPLETION_MARGIN: f64 = 1e-9;
const MAX_COMPLETION_MARGIN: f64 = 5e-7;
/// The error of [`Problem::compute_side_distances`], relative to the terms of a row.
const RELATIVE_DISTANCE_ERROR: f64 = 1e-28;

/// The best solution of a level.
#[derive(Clone, Copy)]
pub struct LevelSolution<'a> {
    /// The solver's objective, which can be that of an unrounded point.
    pub objective: f64,
    pub values: &'a [f64],
    /// The objective and the values of a better point with the same integer values.
    pub optimized: Option<(f64, &'a [f64])>,
    /// See [`JobModel::measure_spent_margin`].
    pub spent_margin: f64,
    /// Those of the submitted model. The model of a later level stores none.
    pub literal_sides: &'a LiteralSides,
    /// Returns whether the integer columns of a point have a completion without any error.
    pub has_exact_completion: fn(&Problem, &[f64]) -> bool,
}

impl JobModel {
    /// Returns the upper side for the last row of `next`, which has the costs of `level`.
    pub(crate) fn compute_level_limit(
        &self,
        level: &ObjectiveLevel,
        next: &Problem,
        solution: LevelSolution,
    ) -> f64 {
        let limit = self.compute_solution_limit(level, next, solution);
        let Some((objective, values)) = solution.optimized else { return limit };
        // The plan of an earlier job has spent the margin of this limit, and must not get it again.
        let optimized = LevelSolution { objective, values, ..solution };
        let activity = next.compute_activity_ceiling(next.row_count() - 1, solution.values);
        let tolerance = level.compute_tolerance(activity + level.offset, solution.values);
        let lowest_limit = add_margin(activity, tolerance);
        self.compute_solution_limit(level, next, optimized).max(lowest_limit).min(limit)
    }

    fn compute_solution_limit(
        &self,
        level: &ObjectiveLevel,
        next: &Problem,
        solution: LevelSolution,
    ) -> f64 {
        let (problem, row) = (&self.linear.problem, next.row_count() - 1);
        let activity = next.compute_activity_ceiling(row, solution.values);
        let tolerance = level.compute_tolerance(activity + level.offset, solution.values);
        let (value, tie_margin) = if let Some(values) = round_to_bounds(problem, level, solution) {
            let has_fractional_cost = level.entries.iter().any(|entry| !is_integer(entry.1));
            // No continuous column can spend this margin.
            let is_discrete = iterate_continuous_entries(problem, level).next().is_none();
            let margin = if is_discrete && has_fractional_cost { ABSOLUTE_TIE_MARGIN } else { 0.0 };
            (next.compute_activity_ceiling(row, &values), margin)
        } else {
            let mut value = bound_exact_value(problem, level, solution, activity);
            if *solution.literal_sides == LiteralSides::default()
                && is_exact(problem, solution.values)
            {
                value = value.min(activity);
            }
            let least = activity.min(solution.objective / level.scale.abs() - level.offset);
            (value, self.compute_tie_margin(level, solution) - (value - least).max(0.0))
        };
        add_margin(value, tolerance.max(tie_margin))
    }
}

fn add_margin(value: f64, margin: f64) -> f64 {
    match margin {
        0.0 => value,
        _ => value + margin + 4.0 * f64::EPSILON * (value.abs() + margin),
    }
}

pub(crate) fn iterate_continuous_entries(
    problem: &Problem,
    level: &ObjectiveLevel,
) -> impl Iterator<Item = (usize, f64)> + Clone {
    level.entries.iter().copied().filter(|entry| !problem.is_integer[entry.0])
}

/// Returns the values of `solution` with each continuous column of `level` at its best bound, if they
/// are there, or if only rounding errors keep them off it.
fn round_to_bounds(
    problem: &Problem,
    level: &ObjectiveLevel,
    solution: LevelSolution,
) -> Option<Vec<f64>> {
    let (mut values, mut distance) = (solution.values.to_vec(), 0.0);
    let (mut lower, mut upper) = (problem.column_lower.to_vec(), problem.column_upper.to_vec());
    for entry @ (column, cost) in iterate_continuous_entries(problem, level) {
        let bound = problem.get_best_bound(entry);
        distance += cost * (values[column] - bound);
        (values[column], lower[column], upper[column]) = (bound, bound, bound);
    }
    let fixed =
        Problem { column_lower: lower.into(), column_upper: upper.into(), ..problem.clone() };
    // The next level then accepts `solution`, whose excess counts as rounding error.
    let is_noise = distance <= compute_rounding_tolerance(0.0);
    (distance == 0.0 || is_noise && (solution.has_exact_completion)(&fixed, &values))
        .then_some(values)
}

/// Returns an activity of the row of `level` that an exact point meets. `activity` is that of `solution`.
fn bound_exact_value(
    problem: &Problem,
    level: &ObjectiveLevel,
    solution: LevelSolution,
    activity: f64,
) -> f64 {
    let LevelSolution { objective, values, .. } = solution;
    let margin = (RELATIVE_COMPLETION_MARGIN * objective.abs().max(1.0)).min(MAX_COMPLETION_MARGIN);
    // The objective is the more accurate if terms cancel, and the activity if the offset is large.
    let reported = objective / level.scale.abs() - level.offset;
    let reported_error = 4.0 * f64::EPSILON * (reported.abs() + level.offset.abs());
    let terms =
        iterate_continuous_entries(problem, level).map(|(column, cost)| cost * values[column]);
    let activity_error =
        compute_rounding_tolerance(terms.map(f64::abs).sum::<f64>() + activity.abs());
    (reported + reported_error).min(activity + activity_error) + margin / level.scale.abs()
}

/// Returns whether `values` satisfy each row of `problem` without rounding error.
fn is_exact(problem: &Problem, values: &[f64]) -> bool {
    (0..problem.row_count()).all(|row| {
        let (lower_distance, upper_distance) = problem.compute_side_distances(row, values);
        let (_, magnitude) = problem.compute_activity_and_magnitude(row, values);
        let error = RELATIVE_DISTANCE_ERROR * magnitude;
        let compare_activity = |sides: &[f64]| problem.compare_activity(row, values, sides[row]);
        (lower_distance < -error || compare_activity(&problem.row_lower).is_ge())
            && (upper_distance > error || compare_activity(&problem.row_upper).is_le())
    })
}
