//! Turns a candidate into a solution: fixes its integer columns, and solves for the continuous ones.
//!
//! Each component is solved by itself, and its size selects only the algorithm (`journal/decisions/one-completion.md`).

mod accuracy;
mod components;
mod levels;
mod nearest_point;
mod start;
mod support;
#[cfg(test)]
mod tests;

use shunter_acceptance::{accept_solution, find_violations, select_objective};
use shunter_model::{Problem, Violation, ViolationKind};

pub use self::accuracy::misses_side_by_rounding;
pub(crate) use self::accuracy::{get_negligible_gap, has_only_rounding_error};
pub use self::levels::complete_levels;
pub use self::start::{CompletedStart, complete_start};
pub(crate) use self::support::correct_on_support;
use self::{
    accuracy::{ErrorBudget, iterate_violations},
    components::{Component, iterate_components},
    nearest_point::{find_nearest_point, measure_violation_gain},
    support::may_be_vertex,
};
use crate::accurate_lp::{AccurateResult, Vertex, refine_solution, solve_rationally};

/// A candidate with a larger relative violation is wrong, not inaccurate, and is worth no LP.
const MAX_RELATIVE_VIOLATION: f64 = 1e-3;
/// The components of one candidate are optimized up to this total of nonzeros, which takes a few milliseconds.
const OPTIMIZED_NONZERO_COUNT: usize = 5_000;
/// What the setup of one LP adds to that total.
const SETUP_NONZERO_COUNT: usize = 20;

/// Returns the objective and the values of an accepted solution with the rounded integer columns of `values`.
/// `None` proves nothing.
pub(crate) fn complete_solution(
    problem: &Problem,
    mut values: Vec<f64>,
    should_stop: &dyn Fn() -> bool,
) -> Option<(f64, Vec<f64>)> {
    let is_correctable = |violation: &Violation| {
        let Violation { value, limit, .. } = violation;
        depends_on_continuous_column(problem, violation)
            && (value - limit).abs() <= MAX_RELATIVE_VIOLATION * (1.0 + limit.abs())
    };
    match accept_solution(problem, &mut values) {
        Ok(objective) if iterate_violations(problem, &values).next().is_none() => {
            return Some((objective, values));
        }
        Err(violations) if !violations.iter().all(is_correctable) => {
            let violation = violations.iter().find(|violation| !is_correctable(violation));
            tracing::trace!(?violation, "refused a candidate");
            return None;
        }
        _ => clamp_continuous_values(problem, &mut values),
    }
    let (components, budget) = find_violated_components(problem, &values);
    let (mut solution, mut remaining_count) =
        (Vertex::from_values(values.clone()), OPTIMIZED_NONZERO_COUNT);
    let is_linear_program = !problem.is_integer.contains(&true);
    for component in components {
        let (part, given) = component.extract_problem(problem, &values);
        let cost = SETUP_NONZERO_COUNT + part.nonzero_count();
        let is_small = cost <= remaining_count;
        remaining_count -= if is_small { cost } else { 0 };
        // At a degenerate vertex, the nearest feasible point is harder to find than the optimum.
        let is_lp_vertex = is_linear_program && !is_small && may_be_vertex(&part, &given);
        let corrected = is_lp_vertex.then(|| correct_on_support(&part, &given, None, should_stop));
        let completed = corrected.flatten().or_else(|| {
            complete_component(&part, given, &budget, is_small || is_lp_vertex, should_stop)
        })?;
        component.merge_solution(completed, &mut solution);
    }
    accept_vertex(problem, solution)
}

/// Returns whether the objective of the accepted solution `values` needs no completion to be trusted.
pub(crate) fn is_objective_accurate(problem: &Problem, values: &[f64]) -> bool {
    let (components, budget) = find_violated_components(problem, values);
    components.iter().all(|component| {
        let (part, given) = component.extract_problem(problem, values);
        budget.covers_errors(&part, &given)
    })
}

/// Returns the best point with the rounded integer columns of `values`, with its certificate.
pub(crate) fn optimize_completion(
    problem: &Problem,
    values: Vec<f64>,
    should_stop: &dyn Fn() -> bool,
) -> AccurateResult {
    optimize_within_gap(problem, values, get_negligible_gap, should_stop)
}

/// As [`optimize_completion`], without a duality gap if that gap leaves the optimum on either side of a limit.
/// `get_limit` returns the highest objective that is still of interest after a solution with the given objective.
pub(crate) fn optimize_completion_at_limit(
    problem: &Problem,
    values: Vec<f64>,
    get_limit: &dyn Fn(f64) -> f64,
    should_stop: &dyn Fn() -> bool,
) -> AccurateResult {
    let is_undecided = |vertex: &Vertex| {
        let (bound, objective) =
            (vertex.certify_bound(problem).get_value(), vertex.compute_objective(problem));
        vertex.duality_gap > 0.0 && (bound..objective).contains(&get_limit(objective))
    };
    match optimize_completion(problem, values, should_stop) {
        AccurateResult::Optimal(vertex) if is_undecided(&vertex) => {
            optimize_within_gap(problem, vertex.values, |_| 0.0, should_stop)
        }
        result => result,
    }
}

/// `get_gap` returns the permitted duality gap for an objective.
fn optimize_within_gap(
    problem: &Problem,
    mut values: Vec<f64>,
    get_gap: fn(f64) -> f64,
    should_stop: &dyn Fn() -> bool,
) -> AccurateResult {
    _ = accept_solution(problem, &mut values);
    clamp_continuous_values(problem, &mut values);
    for violation in find_violations(problem, &values) {
        match violation.kind {
            _ if depends_on_continuous_column(problem, &violation) => {}
            ViolationKind::Row | ViolationKind::ColumnBound => return AccurateResult::Infeasible,
            _ => return AccurateResult::Undecided,
        }
    }
    let components = Vec::from_iter(iterate_components(problem, &values, 0..values.len()));
    let target_gap = get_gap(problem.compute_objective(&values)) / components.len() as f64;
    let mut solution = Vertex { duality_gap: 0.0, ..Vertex::from_values(values.clone()) };
    let (mut is_unbounded, mut is_decided) = (false, true);
    for component in components {
        let (part, given) = component.extract_problem(problem, &values);
        match optimize_component(&part, &given, Some(target_gap), should_stop) {
            AccurateResult::Optimal(vertex) => component.merge_solution(vertex, &mut solution),
            AccurateResult::Unbounded(values) => {
                is_unbounded = true;
                component.merge_solution(Vertex::from_values(values), &mut solution);
            }
            AccurateResult::Infeasible => return AccurateResult::Infeasible,
            AccurateResult::Undecided => is_decided = false,
        }
    }
    match (is_decided, is_unbounded) {
        (false, _) => AccurateResult::Undecided,
        (true, true) => AccurateResult::Unbounded(solution.values),
        (true, false) => AccurateResult::Optimal(solution),
    }
}

/// Returns the objective and the values of `vertex` if it passes the acceptance test.
pub(crate) fn accept_vertex(problem: &Problem, mut vertex: Vertex) -> Option<(f64, Vec<f64>)> {
    let objective = accept_solution(problem, &mut vertex.values).ok()?;
    let objective =
        select_objective(problem, &vertex.values, objective, vertex.compute_objective(problem));
    Some((objective, vertex.values))
}

fn depends_on_continuous_column(problem: &Problem, violation: &Violation) -> bool {
    match violation.kind {
        ViolationKind::Row => find_continuous_column(problem, violation.index).is_some(),
        ViolationKind::ColumnBound => !problem.is_integer[violation.index],
        _ => false,
    }
}

fn find_continuous_column(problem: &Problem, row: usize) -> Option<usize> {
    problem.get_row(row).iter().map(|entry| entry.0).find(|&column| !problem.is_integer[column])
}

fn clamp_continuous_values(problem: &Problem, values: &mut [f64]) {
    for (column, value) in values.iter_mut().enumerate() {
        if !problem.is_integer[column] {
            *value = value.max(problem.column_lower[column]).min(problem.column_upper[column]);
        }
    }
}

fn find_violated_components(problem: &Problem, values: &[f64]) -> (Vec<Component>, ErrorBudget) {
    let columns = iterate_violations(problem, values)
        .filter_map(|violation| find_continuous_column(problem, violation.row));
    let components = Vec::from_iter(iterate_components(problem, values, columns));
    let budget = ErrorBudget::new(problem.compute_objective(values), components.len());
    (components, budget)
}

/// The LP of a large component can take minutes, so a feasible point next to `given` comes first there.
fn complete_component(
    component: &Problem,
    given: Vec<f64>,
    budget: &ErrorBudget,
    prefers_optimum: bool,
    should_stop: &dyn Fn() -> bool,
) -> Option<Vertex> {
    let find_nearby_point = || match budget.covers_errors(component, &given) {
        true => Some(given.clone()),
        false => find_nearest_point(component, &given, should_stop),
    };
    let is_optimized_first = prefers_optimum || !budget.covers_rounding(component, &given);
    if !is_optimized_first
        && let Some(values) = find_nearby_point()
        && let Some(gain) = measure_violation_gain(component, &values, should_stop)
        && budget.covers_gain(gain)
        // The limit of an objective level has no margin for a point at these bounds.
        && (gain <= 0.0 || !component.has_costs_at_best_bounds(&values))
    {
        return Some(Vertex::from_values(values));
    }
    if should_stop() {
        return None;
    }
    let values = match optimize_component(component, &given, None, should_stop) {
        _ if should_stop() => return None,
        AccurateResult::Infeasible => return None,
        AccurateResult::Optimal(vertex) => return Some(vertex),
        AccurateResult::Unbounded(values) => values,
        AccurateResult::Undecided => given.clone(),
    };
    let nearby_values = is_optimized_first.then(find_nearby_point).flatten();
    Some(Vertex::from_values(nearby_values.unwrap_or(values)))
}

/// Uses rational arithmetic if iterative refinement leaves a violation, or a gap above `target_gap`.
fn optimize_component(
    component: &Problem,
    given: &[f64],
    target_gap: Option<f64>,
    should_stop: &dyn Fn() -> bool,
) -> AccurateResult {
    let refined = refine_solution(component, (given, None), target_gap, should_stop);
    let is_converged = match &refined {
        AccurateResult::Optimal(vertex) => {
            target_gap.is_none_or(|target_gap| vertex.duality_gap <= target_gap)
                && !vertex.has_uncertified_ray
                && has_only_rounding_error(component, &vertex.values)
        }
        result => matches!(result, AccurateResult::Infeasible),
    };
    tracing::trace!(nonzero_count = component.nonzero_count(), is_converged, "refined a component");
    match (!is_converged).then(|| solve_rationally(component, should_stop)) {
        None | Some(AccurateResult::Undecided) => refined,
        Some(result) => result,
    }
}
