//! Keeps solutions from gaining by the feasibility tolerance, and from undercutting a proven bound.

use std::sync::atomic::{AtomicBool, Ordering::Relaxed};

use shunter_model::Problem;
use shunter_propagate::has_rounded_digits;
use shunter_relax::{ExactResult, solve_exactly};
use shunter_tree::is_bound_undercut;

use crate::{
    completion::{Refusal, remove_violations},
    dependent_rows::complete_inexact_solution,
    least_violation::{MAX_VIOLATION, Tolerances},
    nearest_point::find_nearest_point,
    nested_search::decide_rule_without_fixings,
    noise_charges::remove_noise_charges,
    polish::{
        add_objective_row, are_integer_columns_fixed, complete_solution, fix_integer_columns,
        get_negligible_gain, is_accurate, refine_solution,
    },
    pool::Shared,
    spare_tolerance::remove_spare_tolerance,
    strict::StrictRule,
};

/// A larger problem is solved again in floating point.
const MAX_EXACT_NONZERO_COUNT: usize = 5_000;
/// A larger sub-MIP leaves the refinement of its solutions to its parent, which repeats it anyway.
const MAX_SUB_MIP_REFINEMENT_NONZERO_COUNT: usize = 20_000;
/// The LP of a larger problem can take minutes, so its start moves to a nearby feasible point instead.
const MAX_OPTIMIZED_START_NONZERO_COUNT: usize = 20_000;

/// The result of solving a feasible start again with its integer columns fixed.
#[derive(Clone, Debug, PartialEq)]
pub enum StartAccuracy {
    /// Its objective owes nothing to the feasibility tolerance.
    Accurate,
    /// It is better by `gain` than `values`, the result of that solve.
    GainsFromTolerance { gain: f64, values: Vec<f64> },
    /// That solve was interrupted, or found no point that the model accepts.
    Unconfirmed,
}

/// `values` has passed the verifier.
pub fn check_start_accuracy(problem: &Problem, values: &[f64], stop: &AtomicBool) -> StartAccuracy {
    // A chain of rows can turn any violation into a large gain, so none is negligible here.
    let violation = problem.compute_largest_violation(values);
    if violation == 0.0 || !problem.is_integer.contains(&false) {
        return StartAccuracy::Accurate;
    }
    let rule = StrictRule::from_problem(problem);
    let solution = (problem.nonzero_count() > MAX_OPTIMIZED_START_NONZERO_COUNT)
        .then(|| find_nearest_point(problem, values, 2.0, stop))
        .flatten()
        .and_then(|mut values| Some((problem.verify_solution(&mut values).ok()?, values)))
        .or_else(|| complete_solution(problem, values, stop));
    let given_objective = problem.compute_objective(values);
    let apply_rule = |solution| remove_violations(problem, rule.as_ref(), solution, stop).ok();
    let mut solution = solution.and_then(apply_rule);
    if solution.as_ref().is_none_or(|(_, values)| !is_accurate(problem, values)) {
        let values = solution.as_ref().map_or(values, |(_, corrected)| corrected);
        let least =
            complete_inexact_solution(problem, values, rule.as_ref(), stop).and_then(apply_rule);
        solution =
            solution.into_iter().chain(least).min_by(|first, second| first.0.total_cmp(&second.0));
    }
    match solution {
        Some((objective, values))
            if objective - given_objective > get_negligible_gain(objective) =>
        {
            StartAccuracy::GainsFromTolerance { gain: objective - given_objective, values }
        }
        Some(_) => StartAccuracy::Accurate,
        None => StartAccuracy::Unconfirmed,
    }
}

/// Returns the verified point, or a more accurate one with its integer columns. Returns `None` if
/// that needs the tolerance to lie below the bound, or to satisfy a strict inequality.
/// A point whose `given_objective` is within the threshold is checked too, since it may move to the objective limit.
pub(crate) fn remove_tolerance_gain(
    shared: &Shared,
    given_objective: f64,
    objective: f64,
    values: Vec<f64>,
) -> Option<(f64, Vec<f64>)> {
    let (problem, signals) = (&shared.original, &shared.signals);
    let is_sub_mip = shared.settings.sub_mip_depth > 0;
    if given_objective.min(objective)
        > signals.improvement_threshold.load().max(signals.threshold.load())
        || is_sub_mip && problem.nonzero_count() > MAX_SUB_MIP_REFINEMENT_NONZERO_COUNT
    {
        return Some((objective, values));
    }
    let stop = &signals.is_finished;
    let solution = refine_solution(problem, &values, stop).unwrap_or((objective, values));
    if is_sub_mip {
        return Some(solution);
    }
    let mut rule = shared.get_strict_rule();
    let mut result = remove_violations(problem, rule, solution.clone(), stop);
    // Without other integer values, no solution meets the rule.
    if matches!(result, Err(Refusal::BreaksRule))
        && rule.is_some_and(|rule| rule.get_decision().is_none())
        && are_integer_columns_fixed(problem)
    {
        decide_rule_without_fixings(shared, &|| stop.load(Relaxed));
        rule = shared.get_strict_rule();
        result = remove_violations(problem, rule, solution, stop);
    }
    match result {
        Ok((corrected_objective, values)) => {
            if is_bound_undercut(corrected_objective, objective) {
                shared.record_inexact_point();
            }
            shared.record_rule_decision(rule.is_some());
            let (corrected_objective, values) =
                remove_spare_tolerance(shared, corrected_objective, &values)
                    .ok()?
                    .unwrap_or((corrected_objective, values));
            let (corrected_objective, values) =
                remove_noise_charges(problem, corrected_objective, &values, stop)
                    .unwrap_or((corrected_objective, values));
            resolve_undercut(shared, corrected_objective, values)
        }
        Err(Refusal::BreaksRule) => {
            shared.record_inexact_point();
            None
        }
        Err(Refusal::Interrupted) => None,
    }
}

fn resolve_undercut(shared: &Shared, objective: f64, values: Vec<f64>) -> Option<(f64, Vec<f64>)> {
    let (problem, stop) = (&shared.original, &shared.signals.is_finished);
    let (root_bound, leaf_bound) = get_bounds(shared);
    if !is_bound_undercut(leaf_bound, objective) || problem.is_exactly_feasible(&values) {
        return Some((objective, values));
    }
    // Refusing the only solution would end the job as infeasible.
    if problem.nonzero_count() <= MAX_EXACT_NONZERO_COUNT
        || shared.lock_state().incumbent_objective.is_none()
    {
        let (fixed, should_stop) = (fix_integer_columns(problem, &values), || stop.load(Relaxed));
        match solve_exactly(&fixed, &should_stop) {
            ExactResult::Optimal(mut values) => {
                let objective = problem.verify_solution(&mut values).ok()?;
                if is_bound_undercut(root_bound, objective) {
                    tracing::error!(objective, root_bound, "an exact solution is below the bound");
                }
                return Some((objective, values));
            }
            ExactResult::Infeasible => {
                let fixed = add_objective_row(&fixed, leaf_bound, f64::INFINITY);
                let mut tolerances = match shared.get_strict_rule() {
                    Some(rule) => rule.tolerances.restrict_to_point(problem, &values),
                    None => Tolerances::from_problem(problem),
                };
                tolerances.rows.push(MAX_VIOLATION);
                let ExactResult::Optimal(mut values) =
                    tolerances.solve_exactly(&fixed, &should_stop)
                else {
                    return None;
                };
                return Some((problem.verify_solution(&mut values).ok()?, values));
            }
            ExactResult::Unbounded(_) | ExactResult::Interrupted => {}
        }
    }
    let bound = if is_accurate(problem, &values) { root_bound } else { leaf_bound };
    (!is_bound_undercut(bound, objective)).then_some((objective, values))
}

/// Yields the coefficients, sides and bounds that have 6 to 12 decimal places.
pub(crate) fn iterate_rounded_numbers(problem: &Problem) -> impl Iterator<Item = f64> {
    iterate_numbers(problem).filter(|&value| has_rounded_digits(value))
}

/// Yields all coefficients, sides and bounds.
pub(crate) fn iterate_numbers(problem: &Problem) -> impl Iterator<Item = f64> {
    let Problem { rows, row_lower, row_upper, column_lower, column_upper, .. } = problem;
    ([&rows.values, row_lower, row_upper, column_lower, column_upper].into_iter())
        .flat_map(|values| values.iter().copied())
}

/// Returns the bound of the root and that of this pool's leaves. The job's bound lies between them,
/// unless the pool has no leaf. Neither is below the bound that the job had when the pool started.
pub(crate) fn get_bounds(shared: &Shared) -> (f64, f64) {
    let committed_bound =
        shared.job.as_ref().map_or(f64::NEG_INFINITY, |job| job.get_committed_bound());
    let state = shared.lock_state();
    let cutoff = state.frontier.get_cutoff().value;
    let leaf_bound = Some(state.frontier.get_lowest_open_bound()).filter(|bound| bound.is_finite());
    let get_reported_bound =
        |bound: f64| state.cutoff_rule.round_bound(bound.min(cutoff)).max(committed_bound);
    (
        get_reported_bound(state.root_bound),
        get_reported_bound(leaf_bound.unwrap_or(state.root_bound)),
    )
}
