//! The completion of a start that has a value for every column, for callers without a search.

use shunter_acceptance::accept_solution;
use shunter_model::Problem;
use shunter_tree::get_optimality_tolerance;

use super::{
    accept_vertex,
    accuracy::{MAX_VIOLATION_GAIN, RELATIVE_VIOLATION_GAIN},
    complete_solution, get_negligible_gap, optimize_completion,
};
use crate::accurate_lp::AccurateResult;

/// An accepted solution with the integer values of a start.
#[derive(Clone, Debug, PartialEq, serde::Serialize, serde::Deserialize)]
pub struct CompletedStart {
    pub objective: f64,
    pub values: Vec<f64>,
    /// Whether the start was infeasible, or owed a part of its objective to rounding errors.
    pub is_repaired: bool,
    pub is_within_limit: bool,
}

/// Keeps `values` if they are a solution, and their completion confirms its objective. `None` proves nothing.
pub fn complete_start(
    problem: &Problem,
    mut values: Vec<f64>,
    objective_limit: Option<f64>,
    should_stop: &dyn Fn() -> bool,
) -> Option<CompletedStart> {
    let given_objective = accept_solution(problem, &mut values).ok();
    let mut solution = complete_solution(problem, values.clone(), should_stop)?;
    // The limit of an objective level relies on this, also for an objective near 0.
    let is_confirmed = |&given: &f64| {
        solution.0 <= given + (RELATIVE_VIOLATION_GAIN * given.abs()).min(MAX_VIOLATION_GAIN)
    };
    if let Some(given) = given_objective.filter(is_confirmed) {
        solution = (given, values);
    }
    let limit = objective_limit.unwrap_or(f64::INFINITY);
    let meets_limit = |(objective, values): &(f64, Vec<f64>)| {
        *objective <= limit || problem.is_objective_within(values, limit)
    };
    // A large cost, such as a penalty, can magnify the rounding of the values past the limit.
    if !meets_limit(&solution)
        && solution.0 - limit <= get_optimality_tolerance(limit)
        && let AccurateResult::Optimal(vertex) =
            optimize_completion(problem, solution.1.clone(), should_stop)
    {
        solution = accept_vertex(problem, vertex).unwrap_or(solution);
    }
    let (is_within_limit, (objective, values)) = (meets_limit(&solution), solution);
    let is_repaired =
        given_objective.is_none_or(|given| objective > given + get_negligible_gap(given));
    Some(CompletedStart { objective, values, is_repaired, is_within_limit })
}
