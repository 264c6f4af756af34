//! Keeps solutions from gaining by the feasibility tolerance, and from undercutting a proven bound.

use std::sync::atomic::{AtomicBool, Ordering::Relaxed};

use shunter_model::Problem;
use shunter_propagate::has_rounded_digits;
use shunter_relax::{ExactResult, solve_exactly};
use shunter_tree::is_bound_undercut;

use crate::{
    exact_leaf::solve_within_tolerance,
    polish::{
        add_objective_row, complete_solution, fix_integer_columns, is_accurate, refine_solution,
    },
    pool::Shared,
    residual::{Correction, correct_solution},
    strict::StrictRule,
};

/// A larger problem is solved again in floating point.
const MAX_EXACT_NONZERO_COUNT: usize = 5_000;
/// With more continuous columns, the rational solve of a solution would mostly reach its work limit.
const MAX_EXACT_COLUMN_COUNT: usize = 100;
/// A larger sub-MIP leaves the refinement of its solutions to its parent, which repeats it anyway.
const MAX_SUB_MIP_REFINEMENT_NONZERO_COUNT: usize = 20_000;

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
    let solution = complete_solution(problem, values, stop);
    let given_objective = problem.compute_objective(values);
    let rule = StrictRule::from_problem(problem);
    match solution.and_then(|solution| remove_violations(problem, rule.as_ref(), solution, stop)) {
        Some((objective, values)) if is_bound_undercut(objective, given_objective) => {
            StartAccuracy::GainsFromTolerance { gain: objective - given_objective, values }
        }
        Some(_) => StartAccuracy::Accurate,
        None => StartAccuracy::Unconfirmed,
    }
}

/// Returns the verified point, or a more accurate one with its integer columns. Returns `None` if
/// that needs the tolerance to lie below the bound, or to satisfy a strict inequality.
pub(crate) fn remove_tolerance_gain(
    shared: &Shared,
    objective: f64,
    values: Vec<f64>,
) -> Option<(f64, Vec<f64>)> {
    let (problem, signals) = (&shared.original, &shared.signals);
    let is_sub_mip = shared.settings.sub_mip_depth > 0;
    if objective > signals.improvement_threshold.load().max(signals.threshold.load())
        || is_sub_mip && problem.nonzero_count() > MAX_SUB_MIP_REFINEMENT_NONZERO_COUNT
    {
        return Some((objective, values));
    }
    let stop = &signals.is_finished;
    let solution = refine_solution(problem, &values, stop).unwrap_or((objective, values));
    if is_sub_mip {
        return Some(solution);
    }
    let (objective, values) =
        remove_violations(problem, shared.strict_rule.as_ref(), solution, stop)?;
    resolve_undercut(shared, objective, values)
}

/// Returns an exactly feasible solution with the same integer columns, or else one that uses the
/// tolerance. Returns `None` if `rule` refuses those columns, or if the solve is interrupted.
fn remove_violations(
    problem: &Problem,
    rule: Option<&StrictRule>,
    solution: (f64, Vec<f64>),
    stop: &AtomicBool,
) -> Option<(f64, Vec<f64>)> {
    let broken_rule = rule.filter(|rule| !rule.is_met(&solution.1));
    if !problem.is_integer.contains(&false)
        || broken_rule.is_none() && is_accurate(problem, &solution.1)
    {
        return Some(solution);
    }
    let mut correction = correct_solution(problem, &solution.1, stop);
    let is_confirmed = match &correction {
        Correction::Solved(_, values) => is_accurate(problem, values),
        Correction::Infeasible => true,
        Correction::Undecided => false,
    };
    let continuous_count = problem.is_integer.iter().filter(|&&is_integer| !is_integer).count();
    // Nearly parallel rows can leave a violation that only rational arithmetic removes.
    if !is_confirmed && continuous_count <= MAX_EXACT_COLUMN_COUNT {
        let fixed = fix_integer_columns(problem, &solution.1);
        if let ExactResult::Optimal(mut values) = solve_exactly(&fixed, &|| stop.load(Relaxed))
            && let Ok(objective) = problem.verify_solution(&mut values)
        {
            correction = Correction::Solved(objective, values);
        }
    }
    match correction {
        Correction::Solved(objective, values) if rule.is_none_or(|rule| rule.is_met(&values)) => {
            return Some((objective, values));
        }
        Correction::Undecided if stop.load(Relaxed) => return None,
        _ => {}
    }
    match broken_rule.map(|rule| rule.complete_values(&solution.1, stop)) {
        None => Some(solution),
        // The completion may lie on the edge of the tolerance.
        Some(Correction::Solved(_, mut values)) => {
            Some(problem.verify_solution(&mut values).map_or(solution, |value| (value, values)))
        }
        Some(Correction::Infeasible | Correction::Undecided) => None,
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
                let ExactResult::Optimal(mut values) = solve_within_tolerance(&fixed, &should_stop)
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
    let Problem { rows, row_lower, row_upper, column_lower, column_upper, .. } = problem;
    ([&rows.values, row_lower, row_upper, column_lower, column_upper].into_iter())
        .flat_map(|values| values.iter().copied())
        .filter(|&value| has_rounded_digits(value))
}

/// Returns the bound of the root and that of this pool's leaves. The job's bound lies between them,
/// unless the pool has no leaf. Neither is below the bound that the job had when the pool started.
fn get_bounds(shared: &Shared) -> (f64, f64) {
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
