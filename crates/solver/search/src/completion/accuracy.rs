//! Estimates, without an LP, whether the violations of a point can matter.
//!
//! The acceptance test allows a violation of 1e-11, which a large cost or a big-M coefficient multiplies.

use std::cmp::Ordering;

use shunter_acceptance::compute_rounding_tolerance;
use shunter_model::{MAX_ALLOWANCE, Problem};
use shunter_tree::get_optimality_tolerance;

/// The violation that correctly rounded values can leave, relative to the continuous terms of a row.
pub(super) const ROUNDING_ERROR: f64 = 2.0 * f64::EPSILON;
/// A larger violation is no floating-point noise, so a chain of rows may have amplified it.
const ABSOLUTE_NOISE: f64 = 1e-14;
const RELATIVE_NOISE: f64 = 1e-12;
/// What violations may gain a solution. An objective limit and the limit of a level allow five times
/// this, so a reported objective is attainable as a limit.
pub(super) const RELATIVE_VIOLATION_GAIN: f64 = 2e-10;
pub(super) const MAX_VIOLATION_GAIN: f64 = 1e-7;

pub(super) struct RowViolation {
    pub row: usize,
    amount: f64,
    magnitude: f64,
}

impl RowViolation {
    /// Returns the part that the rounding of the values does not explain.
    fn get_excess(&self) -> f64 {
        (self.amount - ROUNDING_ERROR * self.magnitude).max(0.0)
    }

    fn is_noise(&self) -> bool {
        let noise = ABSOLUTE_NOISE + RELATIVE_NOISE * self.magnitude;
        self.amount <= noise.min(compute_rounding_tolerance(self.magnitude))
    }
}

/// Returns a change of `objective` that is far below the optimality tolerance.
pub(crate) fn get_negligible_gap(objective: f64) -> f64 {
    0.1 * get_optimality_tolerance(objective)
}

fn sum_continuous_magnitudes(
    problem: &Problem,
    entries: impl Iterator<Item = (usize, f64)>,
    values: &[f64],
) -> f64 {
    let continuous_entries = entries.filter(|&(column, _)| !problem.is_integer[column]);
    continuous_entries.map(|(column, factor)| (factor * values[column]).abs()).sum()
}

/// Returns the sum of the absolute values of the continuous terms of `row`.
pub(super) fn compute_row_magnitude(problem: &Problem, row: usize, values: &[f64]) -> f64 {
    sum_continuous_magnitudes(problem, problem.get_row(row).iter(), values)
}

fn iterate_continuous_columns(problem: &Problem) -> impl Iterator<Item = usize> {
    (0..problem.column_count()).filter(|&column| !problem.is_integer[column])
}

fn find_largest_cost(problem: &Problem, columns: impl Iterator<Item = usize>) -> f64 {
    columns.map(|column| problem.objective[column].abs()).fold(0.0, f64::max)
}

/// Returns at least 1.
fn find_largest_coefficient(problem: &Problem, column: usize) -> f64 {
    problem.get_column(column).values.iter().map(|value| value.abs()).fold(1.0, f64::max)
}

/// Yields the rows with a continuous column that `values` violates, also by mere rounding error.
pub(super) fn iterate_violations(
    problem: &Problem,
    values: &[f64],
) -> impl Iterator<Item = RowViolation> {
    iterate_possible_violations(problem, values)
        .filter_map(|(violation, is_certain)| is_certain.then_some(violation))
}

/// Yields each row with a computed violation, and whether that exceeds the error of its computation.
fn iterate_possible_violations(
    problem: &Problem,
    values: &[f64],
) -> impl Iterator<Item = (RowViolation, bool)> {
    let mut has_continuous_column = vec![false; problem.row_count()];
    for column in iterate_continuous_columns(problem) {
        problem.get_column(column).iter().for_each(|(row, _)| has_continuous_column[row] = true);
    }
    (0..problem.row_count()).filter(move |&row| has_continuous_column[row]).filter_map(|row| {
        let (activity, total) = problem.compute_activity_and_magnitude(row, values);
        let slack = (activity - problem.row_lower[row]).min(problem.row_upper[row] - activity);
        if slack >= (problem.get_row(row).len() + 3) as f64 * f64::EPSILON * total {
            return None;
        }
        let (lower_distance, upper_distance) = problem.compute_side_distances(row, values);
        let amount = lower_distance.max(-upper_distance);
        let magnitude = compute_row_magnitude(problem, row, values);
        // Twice the working precision leaves this much error in a sum of decimal numbers.
        (amount > 0.0).then_some((RowViolation { row, amount, magnitude }, amount > 1e-28 * total))
    })
}

/// Returns whether the rounding of `values` explains each violation of a row with a continuous column.
pub(crate) fn has_only_rounding_error(problem: &Problem, values: &[f64]) -> bool {
    iterate_violations(problem, values).all(|violation| violation.get_excess() == 0.0)
}

/// Returns whether `values` violates some row by no more than the acceptance test allows, plus the allowance
/// that the rounded fixed values of their job may have given that row, or violates the bound of a continuous column.
pub fn misses_side_by_rounding(problem: &Problem, values: &[f64]) -> bool {
    let is_violated = |row: usize| {
        let compare_side =
            |side: f64| side.is_finite().then(|| problem.compare_activity(row, values, side));
        compare_side(problem.row_lower[row]) == Some(Ordering::Less)
            || compare_side(problem.row_upper[row]) == Some(Ordering::Greater)
    };
    let exceeds_bound = |column: usize| {
        !(problem.column_lower[column]..=problem.column_upper[column]).contains(&values[column])
    };
    iterate_continuous_columns(problem).any(exceeds_bound)
        || iterate_possible_violations(problem, values).any(|(violation, is_certain)| {
            violation.amount <= MAX_ALLOWANCE + compute_rounding_tolerance(violation.magnitude)
                && (is_certain || is_violated(violation.row))
        })
}

/// What each violated component of one solution may add to the error of its objective.
pub(super) struct ErrorBudget {
    violation_gain: f64,
    rounding_error: f64,
}

impl ErrorBudget {
    pub fn new(objective: f64, component_count: usize) -> Self {
        let violation_gain =
            (RELATIVE_VIOLATION_GAIN * objective.abs().max(1.0)).min(MAX_VIOLATION_GAIN);
        Self {
            violation_gain: violation_gain / component_count as f64,
            rounding_error: get_negligible_gap(objective) / component_count as f64,
        }
    }

    pub fn covers_gain(&self, gain: f64) -> bool {
        gain <= self.violation_gain
    }

    /// Returns false if the mere rounding of `values` changes the objective, directly or through a row.
    pub fn covers_rounding(&self, component: &Problem, values: &[f64]) -> bool {
        let costs = component.objective.iter().copied().enumerate();
        if ROUNDING_ERROR * sum_continuous_magnitudes(component, costs, values)
            > self.rounding_error
        {
            return false;
        }
        // Only the columns between their bounds determine the duals. An unused penalty column would make
        // every error look costly.
        let is_basic = |column: usize| {
            component.column_lower[column] < values[column]
                && values[column] < component.column_upper[column]
        };
        let largest_cost =
            find_largest_cost(component, (0..values.len()).filter(|&column| is_basic(column)));
        let amplifications = Vec::from_iter((0..values.len()).map(|column| {
            if is_basic(column) { find_largest_coefficient(component, column) } else { 0.0 }
        }));
        iterate_violations(component, values).all(|violation| {
            let error = violation.amount - violation.get_excess();
            component.get_row(violation.row).iter().all(|(column, coefficient)| {
                let change = error / coefficient.abs().max(1.0);
                change * amplifications[column] * largest_cost <= self.rounding_error
            })
        })
    }

    /// Also values the other violations, at the largest cost and the largest coefficient of a continuous column.
    pub fn covers_errors(&self, component: &Problem, values: &[f64]) -> bool {
        let coefficients = iterate_continuous_columns(component)
            .map(|column| find_largest_coefficient(component, column));
        let unit_gain =
            coefficients.fold(1.0, f64::max) * find_largest_cost(component, 0..values.len());
        let total_excess: Option<f64> = iterate_violations(component, values)
            .map(|violation| violation.is_noise().then(|| violation.get_excess()))
            .sum();
        total_excess.is_some_and(|excess| excess * unit_gain <= self.violation_gain)
            && self.covers_rounding(component, values)
    }
}
