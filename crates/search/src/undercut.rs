//! Keeps solutions from gaining by the feasibility tolerance, and from undercutting a proven bound.

use std::sync::atomic::{AtomicBool, Ordering::Relaxed};

use shunter_model::Problem;
use shunter_propagate::has_rounded_digits;
use shunter_relax::{ExactResult, solve_exactly};
use shunter_tree::is_bound_undercut;

use crate::{
    exact_leaf::solve_within_tolerance,
    polish::{
        NEGLIGIBLE_VIOLATION, add_objective_row, complete_solution, fix_integer_columns,
        refine_solution,
    },
    pool::Shared,
    residual::{Correction, correct_solution},
};

/// A larger problem is solved again in floating point.
const MAX_EXACT_NONZERO_COUNT: usize = 5_000;

/// The result of solving a feasible start again with its integer columns fixed.
#[derive(Clone, Debug, PartialEq)]
pub enum StartAccuracy {
    /// Its objective owes nothing to the feasibility tolerance.
    Accurate,
    /// It is better by `gain` than `values`, the result of that solve.
    GainsFromTolerance { gain: f64, values: Vec<f64> },
    /// That solve found no feasible point.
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
    match solution.map(|solution| remove_violations(problem, solution, stop).0) {
        Some((objective, values)) if is_bound_undercut(objective, given_objective) => {
            StartAccuracy::GainsFromTolerance { gain: objective - given_objective, values }
        }
        None if violation > NEGLIGIBLE_VIOLATION => StartAccuracy::Unconfirmed,
        _ => StartAccuracy::Accurate,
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
    if objective > signals.improvement_threshold.load().max(signals.threshold.load()) {
        return Some((objective, values));
    }
    let stop = &signals.is_finished;
    let solution = refine_solution(problem, &values, stop).unwrap_or((objective, values));
    if shared.settings.sub_mip_depth > 0 {
        return Some(solution);
    }
    let ((objective, values), needs_tolerance) = remove_violations(problem, solution, stop);
    let has_incumbent = shared.lock_state().incumbent_objective.is_some();
    if needs_tolerance && has_incumbent && shared.settings.refuses_inexact_points {
        return None;
    }
    resolve_undercut(shared, objective, values)
}

/// Also returns whether the solution has a violation that rounding error does not explain.
fn remove_violations(
    problem: &Problem,
    solution: (f64, Vec<f64>),
    stop: &AtomicBool,
) -> ((f64, Vec<f64>), bool) {
    if !problem.is_integer.contains(&false)
        || problem.compute_largest_violation(&solution.1) <= NEGLIGIBLE_VIOLATION
    {
        return (solution, false);
    }
    match correct_solution(problem, &solution.1, stop) {
        Correction::Solved(objective, values) => ((objective, values), false),
        Correction::Infeasible => (solution, true),
        Correction::Undecided => (solution, stop.load(Relaxed)),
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
    let is_accurate = problem.compute_largest_violation(&values) <= NEGLIGIBLE_VIOLATION;
    let bound = if is_accurate { root_bound } else { leaf_bound };
    (!is_bound_undercut(bound, objective)).then_some((objective, values))
}

/// Returns whether `problem` has numbers such as 0.150001, with which a modeller writes a strict
/// inequality, and none such as 2.66666667, whose intended solutions may need the tolerance.
pub(crate) fn has_strict_inequalities(problem: &Problem) -> bool {
    let has_margin = |value: f64| {
        let millionths = (value.abs() * 1e6).round();
        millionths / 1e6 == value.abs() && [1.0, 999.0].contains(&(millionths % 1e3))
    };
    let mut numbers = iterate_rounded_numbers(problem).peekable();
    problem.is_integer.contains(&false) && numbers.peek().is_some() && numbers.all(has_margin)
}

/// Yields the coefficients, sides and bounds that have 6 to 12 decimal places.
pub(crate) fn iterate_rounded_numbers(problem: &Problem) -> impl Iterator<Item = f64> {
    let Problem { rows, row_lower, row_upper, column_lower, column_upper, .. } = problem;
    ([&rows.values, row_lower, row_upper, column_lower, column_upper].into_iter())
        .flat_map(|values| values.iter().copied())
        .filter(|&value| has_rounded_digits(value))
}

/// Returns the bound of the root and that of this pool's leaves. The job's bound lies between them,
/// unless the pool has no leaf.
fn get_bounds(shared: &Shared) -> (f64, f64) {
    let state = shared.lock_state();
    let cutoff = state.frontier.get_cutoff().value;
    let leaf_bound = Some(state.frontier.get_lowest_open_bound()).filter(|bound| bound.is_finite());
    let get_reported_bound = |bound: f64| state.cutoff_rule.round_bound(bound.min(cutoff));
    (
        get_reported_bound(state.root_bound),
        get_reported_bound(leaf_bound.unwrap_or(state.root_bound)),
    )
}
