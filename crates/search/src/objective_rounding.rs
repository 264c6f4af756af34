//! Makes a reported objective attainable as the objective limit of another job.
//!
//! A reported solution uses at most 2 times the rounding error of each row. A solution with the same integer
//! columns may use 4 times that error to meet a limit (`journal/own-solution-round-trip.md`).

use std::sync::atomic::{AtomicBool, Ordering::Relaxed};

use shunter_model::{
    Problem, Violation, ViolationKind, compute_decimal_residual, is_short_decimal,
};
use shunter_relax::{Limits, LpStatus, Simplex};
use shunter_tree::{CutoffRule, is_bound_undercut};

use crate::{
    completion::{find_inexact_components, minimize_violations, remove_violations},
    least_violation::Tolerances,
    nearest_point::{find_nearest_point, find_nearest_verifiable_point},
    noise_charges::is_penalty_column,
    polish::{
        MAX_QUICK_LP_NONZERO_COUNT, add_objective_row, are_violations_negligible,
        fix_integer_columns, get_negligible_gain, is_accurate,
    },
    residual::Correction,
    strict::StrictRule,
};

const REPORTED_ERROR_FACTOR: f64 = 2.0;
const LIMIT_ERROR_FACTOR: f64 = 4.0;
/// A larger violation is no floating-point noise: the integer columns need the feasibility tolerance.
const MAX_NOISE_VIOLATION: f64 = 1e-8;
/// An objective limit allows for this gain, and for this share of the objective if that is less.
const MAX_UNCORRECTED_GAIN: f64 = 1e-7;
const MAX_UNCORRECTED_SHARE: f64 = 2e-10;

/// Returns a nearby solution without the noise of `given`, if an objective limit could notice that noise.
pub(crate) fn remove_noise_gain(
    problem: &Problem,
    objective: f64,
    given: &[f64],
    stop: &AtomicBool,
) -> Option<(f64, Vec<f64>)> {
    let allowed_gain = MAX_UNCORRECTED_GAIN.min(MAX_UNCORRECTED_SHARE * objective.abs().max(1.0));
    if !has_continuous_cost(problem)
        || are_violations_negligible(problem, given, allowed_gain)
        || problem.compute_largest_violation(given) > MAX_NOISE_VIOLATION
    {
        return None;
    }
    let mut values = find_nearest_point(problem, given, REPORTED_ERROR_FACTOR, stop)?;
    let corrected_objective = problem.verify_solution(&mut values).ok()?;
    let compute_bound_gain = |(column, &value): (usize, &f64)| {
        let clamped = value.max(problem.column_lower[column]).min(problem.column_upper[column]);
        problem.objective[column] * (clamped - value)
    };
    let bound_gain: f64 = given.iter().enumerate().map(compute_bound_gain).sum();
    let negligible_gain = get_negligible_gain(objective);
    // Rows that are dependent up to their noise have only distant exact points.
    let max_loss = negligible_gain + bound_gain.max(0.0);
    (-negligible_gain..=max_loss)
        .contains(&(corrected_objective - objective))
        .then_some((corrected_objective, values))
}

pub(crate) fn has_continuous_cost(problem: &Problem) -> bool {
    let mut costs = problem.objective.iter().zip(&*problem.is_integer);
    costs.any(|(&cost, &is_integer)| cost != 0.0 && !is_integer)
}

/// As [`move_to_limit`], for a start that [`crate::check_start_accuracy`] has confirmed or repaired.
pub fn move_start_to_limit(
    problem: &Problem,
    given_objective: f64,
    values: &[f64],
    limit: f64,
    stop: &AtomicBool,
) -> Option<Vec<f64>> {
    let rule = StrictRule::from_problem(problem);
    move_to_limit(
        problem,
        rule.as_ref(),
        values,
        limit,
        |_| !is_bound_undercut(given_objective, limit),
        stop,
    )
    .map(|(_, values)| values)
}

/// Returns a solution within `limit` that has the integer columns of the accepted solution `values`, if a job
/// without a limit could report one. `may_exceed_least_violation` receives the objective at the least violation.
pub(crate) fn move_to_limit(
    problem: &Problem,
    rule: Option<&StrictRule>,
    values: &[f64],
    limit: f64,
    may_exceed_least_violation: impl Fn(f64) -> bool,
    stop: &AtomicBool,
) -> Option<(f64, Vec<f64>)> {
    let round_values = |values: &[f64]| round_toward_limit(problem, values, limit, stop);
    if is_accurate(problem, values) {
        return round_values(values);
    }
    let (least_objective, least) = minimize_violations(problem, values, rule, stop)?;
    round_values(&least).or_else(|| round_values(values)).or_else(|| {
        let is_allowed = !is_bound_undercut(least_objective, limit)
            || may_exceed_least_violation(least_objective);
        round_values(&is_allowed.then(|| complete_at_limit(problem, rule, values, limit, stop))??)
    })
}

/// Returns a completion with the objective `limit` that changes only the components that need the feasibility
/// tolerance. Those have many completions.
fn complete_at_limit(
    problem: &Problem,
    rule: Option<&StrictRule>,
    values: &[f64],
    limit: f64,
    stop: &AtomicBool,
) -> Option<Vec<f64>> {
    let mut tolerances = match rule {
        Some(rule) => rule.tolerances.restrict_to_point(problem, values),
        None => Tolerances::from_problem(problem),
    };
    let mut is_inexact = vec![false; values.len()];
    for component in find_inexact_components(problem, values) {
        component.columns.iter().for_each(|&column| is_inexact[column] = true);
    }
    for column in
        (0..values.len()).filter(|&column| !problem.is_integer[column] && !is_inexact[column])
    {
        (tolerances.lower[column], tolerances.upper[column]) = (0.0, 0.0);
        problem.get_column(column).iter().for_each(|(row, _)| tolerances.rows[row] = 0.0);
    }
    // A negative penalty column would reach any `limit` within 1e-6 times its cost.
    for column in (0..values.len()).filter(|&column| is_penalty_column(problem, column)) {
        tolerances.lower[column] = tolerances.lower[column].min((-values[column]).max(0.0));
    }
    tolerances.rows.push(0.0);
    let Correction::Solved(mut values) =
        tolerances.correct_solution(&add_objective_row(problem, limit, limit), values, stop)
    else {
        return None;
    };
    let solution = (problem.verify_solution(&mut values).ok()?, values);
    remove_violations(problem, rule, solution, stop).ok().map(|(_, values)| values)
}

/// Returns a solution within `limit`, if only rounding error keeps the objective of `values` above it.
fn round_toward_limit(
    problem: &Problem,
    values: &[f64],
    limit: f64,
    stop: &AtomicBool,
) -> Option<(f64, Vec<f64>)> {
    let objective = problem.compute_objective(values);
    let rule = CutoffRule { objective_limit: Some(limit), ..CutoffRule::default() };
    let is_admitted = |objective: f64, values: &[f64]| {
        rule.admits_objective(objective) && problem.is_objective_within(values, limit)
    };
    if is_admitted(objective, values) {
        return Some((objective, values.to_vec()));
    }
    has_continuous_cost(problem).then_some(())?;
    let covers_excess = |error: &f64| objective - limit <= error + get_negligible_gain(objective);
    let term_error = LIMIT_ERROR_FACTOR * estimate_objective_error(problem, values);
    let error = Some(term_error).filter(covers_excess).or_else(|| {
        let row_gain = LIMIT_ERROR_FACTOR * estimate_row_error_gain(problem, values, stop)?;
        Some(term_error + row_gain).filter(covers_excess)
    })?;
    let terms = problem.objective.iter().zip(values).map(|(cost, value)| (cost * value).abs());
    // The objective row may be violated by its own rounding error.
    let row_error = LIMIT_ERROR_FACTOR * f64::EPSILON * terms.sum::<f64>();
    let enclosing = enclose_point(problem, values);
    [limit, limit - row_error].into_iter().find_map(|target| {
        let limited = add_objective_row(&enclosing, f64::NEG_INFINITY, target);
        let mut values = find_nearest_verifiable_point(
            &limited,
            values,
            LIMIT_ERROR_FACTOR,
            problem.row_count(),
            stop,
        )?;
        let rounded_objective = problem.verify_solution(&mut values).ok()?;
        let is_accepted = is_admitted(rounded_objective, &values)
            && !is_bound_undercut(limit - 2.0 * error, rounded_objective);
        is_accepted.then_some((rounded_objective, values))
    })
}

/// Returns how far the rounding of the continuous values moves the objective. A short decimal value has no
/// rounding error, but a slack column has that of its row.
fn estimate_objective_error(problem: &Problem, values: &[f64]) -> f64 {
    let get_magnitude = |column: usize| {
        let (value, entries) = (values[column], problem.get_column(column));
        match entries.iter().next() {
            Some((row, coefficient)) if entries.len() == 1 && problem.get_row(row).len() > 1 => {
                problem.compute_activity_and_magnitude(row, values).1 / coefficient.abs()
            }
            _ if compute_decimal_residual(value).is_some() && is_short_decimal(value) => 0.0,
            _ => value.abs(),
        }
    };
    let columns = (0..values.len()).filter(|&column| {
        !problem.is_integer[column] && problem.objective[column] * values[column] != 0.0
    });
    f64::EPSILON
        * columns.map(|column| problem.objective[column].abs() * get_magnitude(column)).sum::<f64>()
}

/// Returns the objective gain from the rounding error of the rows, weighted by their duals. Along a chain of
/// rows that gain exceeds [`estimate_objective_error`]. Returns `None` if the LP is too large or not solved.
fn estimate_row_error_gain(problem: &Problem, values: &[f64], stop: &AtomicBool) -> Option<f64> {
    (problem.nonzero_count() <= MAX_QUICK_LP_NONZERO_COUNT).then_some(())?;
    let mut lp = Simplex::new(&fix_integer_columns(problem, values));
    let should_stop = || stop.load(Relaxed);
    let status = lp.solve(&Limits { should_stop: Some(&should_stop), ..Limits::default() });
    (status == LpStatus::Optimal).then_some(())?;
    let compute_row_gain = |(row, dual): (usize, &f64)| {
        let entries = problem.get_row(row).iter().filter(|entry| !problem.is_integer[entry.0]);
        let magnitudes = entries.map(|(column, value)| (value * values[column]).abs());
        // A row with one continuous column determines its value, whose error `estimate_objective_error` has.
        let is_link = magnitudes.clone().count() > 1;
        if is_link { f64::EPSILON * dual.abs() * magnitudes.sum::<f64>() } else { 0.0 }
    };
    Some(lp.get_row_duals().iter().enumerate().map(compute_row_gain).sum())
}

/// Returns `problem` with each side and bound that `values` violates moved to that point.
fn enclose_point(problem: &Problem, values: &[f64]) -> Problem {
    let (mut row_lower, mut row_upper) = (problem.row_lower.to_vec(), problem.row_upper.to_vec());
    let (mut lower, mut upper) = (problem.column_lower.to_vec(), problem.column_upper.to_vec());
    for Violation { kind, index, value, limit } in problem.list_exact_violations(values) {
        let limits = match (kind, value < limit) {
            (ViolationKind::Row, true) => &mut row_lower,
            (ViolationKind::Row, false) => &mut row_upper,
            (_, true) => &mut lower,
            (_, false) => &mut upper,
        };
        limits[index] = value;
    }
    Problem {
        row_lower: row_lower.into(),
        row_upper: row_upper.into(),
        column_lower: lower.into(),
        column_upper: upper.into(),
        ..problem.clone()
    }
}
