//! The limit that an objective level puts on the later ones (`journal/decisions/level-limit.md`).
//!
//! A value that has gained from an allowance or a margin never sets a limit. So the limit follows from the
//! completion of the level's plan in the numbers of the file, under the earlier limits without their margins.
//!
//! Invariants:
//! - Some exact point meets the limit, although the plan that sets it may have rounding errors.
//! - The next level accepts that plan.

use shunter_acceptance::compute_rounding_tolerance;
use shunter_model::{ObjectiveLevel, Problem, has_inexact_number};
use shunter_tree::get_optimality_tolerance;

use crate::levels::MIN_VIOLATION;

/// Just below the absolute optimality tolerance, within which the proof of a level cannot tell plans apart.
const TIE_MARGIN: f64 = 9.99e-7;
/// Half of that of the violation. Later levels can spend it on another row, and no report lists such an amount.
const VIOLATION_MARGIN: f64 = MIN_VIOLATION / 2.0;

/// The best solution of a level.
#[derive(Clone, Copy)]
pub struct LevelSolution<'a> {
    /// The solver's objective, which can be that of an unrounded point.
    pub objective: f64,
    pub values: &'a [f64],
    /// The optimum of [`crate::JobModel::build_completion_problem`], if that was solved.
    pub completion: Option<&'a CompletedLevel>,
}

/// The lexicographic optimum over the continuous columns.
#[derive(Clone, Debug, PartialEq)]
pub struct CompletedLevel {
    /// That of the level's row, rounded to the nearest.
    pub activity: f64,
    /// An upper side of that row that some exact point meets.
    pub attainable_activity: f64,
    pub values: Vec<f64>,
    /// Whether the level depends on rounded numbers, so that plans which nearly tie at it are meant to tie.
    pub needs_margin: bool,
}

/// The upper sides of the row of a level.
pub(crate) struct LevelLimit {
    /// The level's value plus its stated tolerance.
    pub literal: f64,
    /// With the margin.
    pub canonical: f64,
}

/// The last row of `next` has the costs of `level`.
pub(crate) fn compute_level_limit(
    level: &ObjectiveLevel,
    is_violation: bool,
    next: &Problem,
    solution: LevelSolution,
) -> LevelLimit {
    let plan_activity = next.compute_activity_ceiling(next.row_count() - 1, solution.values);
    let is_discrete = level.entries.iter().all(|entry| next.is_integer[entry.0]);
    let terms = level.entries.iter().filter(|entry| !next.is_integer[entry.0]);
    let terms = terms.map(|&(column, cost)| (cost * solution.values[column]).abs());
    let rounding_error = compute_rounding_tolerance(terms.sum());
    let ([literal_value, value], values) = match solution.completion {
        // The plan of an unproven level can be far worse than its completion, and keeps its stated tolerance.
        Some(completion) => {
            let proof_tolerance = get_optimality_tolerance(solution.objective);
            let least_value = (solution.objective - proof_tolerance) / level.scale.abs();
            let least_value = plan_activity.min(least_value - level.offset);
            let activities = [completion.activity, completion.attainable_activity];
            (activities.map(|activity| activity.max(least_value)), &completion.values[..])
        }
        None => ([plan_activity; 2], solution.values),
    };
    let tie_margin = if is_violation { VIOLATION_MARGIN } else { TIE_MARGIN };
    let costs = level.entries.iter().map(|entry| entry.1);
    let mut margin = match solution.completion {
        Some(completion) if completion.needs_margin => tie_margin,
        None if !is_discrete => tie_margin + rounding_error,
        None if has_inexact_number(costs) => tie_margin,
        _ => 0.0,
    };
    if level.find_trivial_bound(next).is_some() {
        // A violation of 0, or nearly 0, stays so.
        margin = margin.min(value.max(0.0));
    }
    let tolerance = level.compute_tolerance(value + level.offset, values);
    let limit = add_margin(value, tolerance + margin);
    LevelLimit {
        // Rounding up would give the next completion a gain.
        literal: if tolerance > 0.0 {
            (literal_value + tolerance).next_down()
        } else {
            literal_value
        },
        canonical: if plan_activity - limit <= rounding_error { limit } else { plan_activity },
    }
}

fn add_margin(value: f64, margin: f64) -> f64 {
    match margin {
        0.0 => value,
        _ => value + margin + 4.0 * f64::EPSILON * (value.abs() + margin),
    }
}
