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
#[derive(Clone, Debug, PartialEq)]
pub struct CompletedStart {
    pub objective: f64,
    pub values: Vec<f64>,
    /// Whether the start was infeasible, or owed a part of its objective to rounding errors.
    pub is_repaired: bool,
    pub is_within_limit: bool,
}

impl CompletedStart {
    /// Returns the best point with these integer values. `None` proves nothing.
    pub fn optimize_values(
        self,
        problem: &Problem,
        should_stop: &dyn Fn() -> bool,
    ) -> Option<Self> {
        let AccurateResult::Optimal(vertex) =
            optimize_completion(problem, self.values, should_stop)
        else {
            return None;
        };
        let (objective, values) = accept_vertex(problem, vertex).filter(|_| !should_stop())?;
        Some(Self { objective, values, ..self })
    }

    /// Returns whether a certificate shows that each exact point with these integer values is worse than
    /// `objective`. A worse completion alone does not, because it can miss a better point with large values.
    pub fn refutes_objective(
        &self,
        problem: &Problem,
        objective: f64,
        should_stop: &dyn Fn() -> bool,
    ) -> bool {
        matches!(
            optimize_completion(problem, self.values.clone(), should_stop),
            AccurateResult::Optimal(vertex) if vertex.certify_bound(problem).get_value() > objective
        )
    }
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

#[cfg(test)]
mod tests {
    use shunter_model::ProblemBuilder;

    use super::*;

    #[test]
    fn worse_completion_refutes_only_an_unattainable_objective() {
        // `slack` is 0 once `values[0]` reaches 1e16.
        for (upper, is_refuted) in [(f64::INFINITY, false), (1e15, true)] {
            let mut builder = ProblemBuilder::default();
            let mut previous = builder.add_column(0.0, 0.0, upper, false);
            for _ in 0..8 {
                let next = builder.add_column(0.0, 0.0, f64::INFINITY, false);
                builder.add_row(0.0, 0.0, [(previous, 0.01), (next, -1.0)]);
                previous = next;
            }
            let slack = builder.add_column(1.0, 0.0, f64::INFINITY, false);
            builder.add_row(1.0, f64::INFINITY, [(previous, 1.0), (slack, 1.0)]);
            let (problem, mut values) = (builder.build(), vec![0.0; slack + 1]);
            values[slack] = 1.0;
            let completed = complete_start(&problem, values, None, &|| false).unwrap();
            assert_eq!(completed.objective, 1.0);
            assert_eq!(completed.refutes_objective(&problem, 0.0, &|| false), is_refuted);
        }
    }
}
