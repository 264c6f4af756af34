//! Completes integer values without an exactly feasible point, if rows are dependent up to their rounding.
//!
//! Such rows are violated least far from the intended points, so the least violation can lose much of the
//! objective. The *penalized* completion uses the tolerance where no cost or coefficient explains that loss.

use std::sync::atomic::{AtomicBool, Ordering::Relaxed};

use shunter_model::Problem;
use shunter_relax::ExactResult;

use crate::{
    completion::{
        MAX_EXACT_COLUMN_COUNT, count_continuous_columns, find_inexact_components,
        may_have_nearly_parallel_rows, minimize_violations, reserve_exact_work,
    },
    least_violation::Tolerances,
    polish::{MAX_QUICK_LP_NONZERO_COUNT, find_largest_coefficient},
    residual::Correction,
    strict::{MAX_UNRESOLVED_VIOLATION, StrictRule},
};

/// The share of the objective that the least violation may lose.
const MAX_RELATIVE_LOSS: f64 = 1e-5;
/// The cost of a unit of violation, relative to the largest cost times the largest coefficient.
const VIOLATION_PENALTY: f64 = 1e4;

/// Returns whether `problem` gets penalized completions.
pub(crate) fn may_have_dependent_rows(problem: &Problem) -> bool {
    problem.nonzero_count() <= MAX_QUICK_LP_NONZERO_COUNT && may_have_nearly_parallel_rows(problem)
}

pub(crate) fn is_loss_acceptable(objective: f64, least_objective: f64) -> bool {
    least_objective <= objective + MAX_RELATIVE_LOSS * objective.abs().max(1.0)
}

/// Returns the completion of the integer columns of `values` that a job reports.
pub(crate) fn complete_inexact_solution(
    problem: &Problem,
    values: &[f64],
    rule: Option<&StrictRule>,
    stop: &AtomicBool,
) -> Option<(f64, Vec<f64>)> {
    let least = minimize_violations(problem, values, rule, stop)?;
    Some(select_completion(problem, &least.1, rule, stop).unwrap_or(least))
}

/// Returns the penalized completion of the integer columns of `values`, if it replaces that of least violation.
/// The continuous columns may have any values.
pub(crate) fn find_penalized_completion(
    problem: &Problem,
    values: &[f64],
    rule: Option<&StrictRule>,
    stop: &AtomicBool,
) -> Option<Vec<f64>> {
    let strict_tolerances = rule.map(|rule| &rule.tolerances);
    // This also optimizes the components that need no tolerance.
    let correct_values = |values: &[f64], magnitudes: &[f64]| {
        let tolerances = compute_row_tolerances(problem, strict_tolerances, magnitudes);
        match tolerances.correct_solution(problem, values, stop) {
            Correction::Solved(values) => Some(values),
            Correction::Infeasible | Correction::Undecided => None,
        }
    };
    let magnitudes = Vec::from_iter(values.iter().map(|value| value.abs().max(1.0)));
    let mut values = correct_values(values, &magnitudes)?;
    if !is_rule_met(problem, strict_tolerances, &values) {
        values = correct_values(&values, &values)?;
    }
    let (least_objective, least) = minimize_violations(problem, &values, rule, stop)?;
    let (objective, values) = select_completion(problem, &least, rule, stop)?;
    (objective < least_objective && is_rule_met(problem, strict_tolerances, &values))
        .then_some(values)
}

fn is_rule_met(problem: &Problem, strict_tolerances: Option<&Tolerances>, values: &[f64]) -> bool {
    strict_tolerances.is_none_or(|strict| {
        strict.compute_excess(problem, values) * find_largest_coefficient(problem)
            <= MAX_UNRESOLVED_VIOLATION
    })
}

/// Returns `least`, a completion of least violation, or the penalized one if `least` loses too much against it.
/// Returns `None` if no component that is inexact in `least` has a penalized completion.
pub(crate) fn select_completion(
    problem: &Problem,
    least: &[f64],
    rule: Option<&StrictRule>,
    stop: &AtomicBool,
) -> Option<(f64, Vec<f64>)> {
    may_have_dependent_rows(problem).then_some(())?;
    let (mut penalized, mut exact_work) = (None, 0);
    for component in find_inexact_components(problem, least) {
        let part = component.extract_problem(problem, least);
        let tolerances = rule.map(|rule| component.select_tolerances(&rule.tolerances));
        if may_have_nearly_parallel_rows(&part)
            && let Some(completed) = solve_component(&part, tolerances, &mut exact_work, stop)
        {
            let values = penalized.get_or_insert_with(|| least.to_vec());
            let entries = component.columns.iter().zip(completed);
            entries.for_each(|(&column, value)| values[column] = value);
        }
    }
    let mut values = penalized?;
    let objective = problem.verify_solution(&mut values).ok()?;
    let least_objective = problem.compute_objective(least);
    Some(match is_loss_acceptable(objective, least_objective) {
        true => (least_objective, least.to_vec()),
        false => (objective, values),
    })
}

/// Returns the penalized completion of `problem`, whose integer columns are fixed. Its LP is ill-conditioned,
/// so the solve has a fixed initial point, which makes the result reproducible.
fn solve_component(
    problem: &Problem,
    strict_tolerances: Option<Tolerances>,
    exact_work: &mut usize,
    stop: &AtomicBool,
) -> Option<Vec<f64>> {
    let get_tolerances =
        |values: &[f64]| compute_row_tolerances(problem, strict_tolerances.as_ref(), values);
    let penalty = VIOLATION_PENALTY * find_largest_coefficient(problem);
    let mut values =
        Vec::from_iter((0..problem.column_count()).map(|column| {
            1f64.max(problem.column_lower[column]).min(problem.column_upper[column])
        }));
    let is_rule_met = |values: &[f64]| is_rule_met(problem, strict_tolerances.as_ref(), values);
    // A proof of infeasibility only saves the rational solve of a small component.
    let needs_proof = count_continuous_columns(problem) <= MAX_EXACT_COLUMN_COUNT;
    // The second solve refines the first, and has the tolerances of its point.
    for is_refinement in [false, true] {
        match get_tolerances(&values).correct_with_penalty(
            problem,
            &values,
            penalty,
            needs_proof,
            stop,
        ) {
            Correction::Solved(solved) if is_refinement && is_rule_met(&solved) => {
                values = solved;
                if problem.verify_solution(&mut values).is_ok() {
                    return Some(values);
                }
            }
            Correction::Solved(solved) => values = solved,
            Correction::Infeasible => return None,
            Correction::Undecided => break,
        }
    }
    reserve_exact_work(problem, exact_work).then_some(())?;
    let ExactResult::Optimal(mut values) =
        get_tolerances(&values).solve_with_penalty(problem, penalty, &|| stop.load(Relaxed))
    else {
        return None;
    };
    (problem.verify_solution(&mut values).is_ok() && is_rule_met(&values)).then_some(values)
}

/// Returns the tolerances of the rows near `values`. Bounds get none.
fn compute_row_tolerances(
    problem: &Problem,
    strict_tolerances: Option<&Tolerances>,
    values: &[f64],
) -> Tolerances {
    let mut tolerances = Tolerances::from_problem(problem);
    if let Some(strict) = strict_tolerances {
        let entries =
            tolerances.rows.iter_mut().zip(strict.restrict_to_point(problem, values).rows);
        entries.for_each(|(tolerance, limit)| *tolerance = tolerance.min(limit));
    }
    tolerances.lower.fill(0.0);
    tolerances.upper.fill(0.0);
    tolerances
}
