//! The sides from which relaxed rows are charged.
//!
//! A row that is charged from its canonical side gets its allowance as a discount whenever it is violated.
//! So each side moves back as far as it can without a change to the points that satisfy the row.

use std::{cell::LazyCell, collections::HashSet};

use shunter_acceptance::compute_rounding_tolerance;
use shunter_model::{Logic, Problem};
use shunter_propagate::{Slack, derive_bound};

use crate::bounds::ColumnBounds;

/// One model at each step of its canonicalization. The rows of indicators have their sides.
pub(crate) struct ModelVersions {
    pub literal: Problem,
    /// The canonical model without `--fix`.
    pub unfixed: Problem,
    /// As `unfixed`, but the rows of indicators have no sides.
    pub unconditional: Problem,
    pub canonical: Problem,
}

fn get_side(problem: &Problem, row: usize, direction: f64) -> f64 {
    if direction > 0.0 { problem.row_upper[row] } else { problem.row_lower[row] }
}

/// Sets the sides of `relaxed_rows` in the canonical `problem` and `logic`.
/// `exact_solution` is the point of `--fix`, if [`is_violating_solution`] holds for it.
pub(crate) fn set_charged_sides(
    problem: &mut Problem,
    logic: &mut Logic,
    ModelVersions { literal, unfixed, unconditional, canonical }: &ModelVersions,
    relaxed_rows: &[usize],
    exact_solution: Option<&[f64]>,
) {
    let bounds = LazyCell::new(|| propagate_hard_rows(problem, relaxed_rows));
    let tightened = LazyCell::new(|| {
        let ColumnBounds { lower, upper } = propagate_hard_rows(unconditional, relaxed_rows);
        Problem { column_lower: lower.into(), column_upper: upper.into(), ..unfixed.clone() }
    });
    let compute_side = |row: usize, direction: f64| {
        let [literal_side, unfixed_side, side] =
            [literal, unfixed, canonical].map(|problem| get_side(problem, row, direction));
        // Rounded fixed values add an allowance, which only a row that may be satisfied needs.
        let is_widened = side != unfixed_side;
        if is_widened && exact_solution.is_none() && !bounds.is_violated(canonical, row, direction)
        {
            side
        } else if unfixed.get_row(row).iter().all(|(column, _)| unfixed.is_integer[column]) {
            tightened.find_furthest_activity(row, direction, [literal_side, unfixed_side])
        } else if let Some(values) = exact_solution.filter(|_| is_widened)
            && let excess = compute_excess(unfixed, row, direction, values)
            && excess > 0.0
            && excess <= compute_row_error(unfixed, row, values)
        {
            // The rounding error of a solution is not charged.
            direction * (direction * unfixed_side + excess).next_up().next_up()
        } else {
            unfixed_side
        }
    };
    let (mut lower, mut upper) = (canonical.row_lower.to_vec(), canonical.row_upper.to_vec());
    for &row in relaxed_rows {
        (lower[row], upper[row]) = (compute_side(row, -1.0), compute_side(row, 1.0));
    }
    (problem.row_lower, problem.row_upper) = logic.extract_indicator_sides(problem, lower, upper);
}

/// Returns `direction * (activity - side)`.
fn compute_excess(problem: &Problem, row: usize, direction: f64, values: &[f64]) -> f64 {
    let (lower_distance, upper_distance) = problem.compute_side_distances(row, values);
    if direction > 0.0 { -upper_distance } else { lower_distance }
}

fn compute_row_error(problem: &Problem, row: usize, values: &[f64]) -> f64 {
    compute_rounding_tolerance(problem.compute_activity_and_magnitude(row, values).1)
}

/// Returns `rows` without those of the indicators whose condition `values` do not meet.
fn list_active_rows(logic: &Logic, rows: &[usize], values: &[f64]) -> Vec<usize> {
    let inactive = logic.indicators.iter().filter(|indicator| !indicator.condition.is_met(values));
    let inactive_rows: HashSet<_> = inactive.map(|indicator| indicator.row).collect();
    rows.iter().copied().filter(|row| !inactive_rows.contains(row)).collect()
}

/// Returns whether `values` miss one of `relaxed_rows` without `--fix`, and no such side passes for satisfied: either the
/// `stated_count` of violated rows covers them all, or `values` miss them in the canonical model too.
pub(crate) fn is_violating_solution(
    ModelVersions { unfixed, canonical, .. }: &ModelVersions,
    logic: &Logic,
    relaxed_rows: &[usize],
    values: &[f64],
    stated_count: Option<usize>,
) -> bool {
    let rows = list_active_rows(logic, relaxed_rows, values);
    let sides = rows.iter().flat_map(|&row| [(row, -1.0), (row, 1.0)]);
    let missed_sides = Vec::from_iter(sides.filter(|&(row, direction)| {
        compute_excess(unfixed, row, direction, values) > compute_row_error(unfixed, row, values)
    }));
    let is_violated = |&(row, direction)| compute_excess(canonical, row, direction, values) > 0.0;
    !missed_sides.is_empty()
        && (stated_count.is_some_and(|count| missed_sides.len() <= count)
            || missed_sides.iter().all(is_violated))
}

/// Returns the column bounds after one pass over the rows of `problem` other than the ascending `relaxed_rows`.
fn propagate_hard_rows(problem: &Problem, relaxed_rows: &[usize]) -> ColumnBounds {
    let mut bounds = ColumnBounds::copy_bounds(problem);
    for row in (0..problem.row_count()).filter(|row| relaxed_rows.binary_search(row).is_err()) {
        for direction in [-1.0, 1.0] {
            let Some(slack) = bounds.bound_slack(problem, row, direction) else { continue };
            for (column, value) in problem.get_row(row).iter() {
                let (coefficient, is_integer) = (direction * value, problem.is_integer[column]);
                let (lower, upper) = (&mut bounds.lower[column], &mut bounds.upper[column]);
                if coefficient > 0.0 {
                    *upper = upper.min(derive_bound(*lower, coefficient, slack, is_integer));
                } else {
                    *lower = lower.max(derive_bound(*upper, coefficient, slack, is_integer));
                }
            }
        }
    }
    bounds
}

impl ColumnBounds {
    /// Returns an upper bound on `direction * (side - activity)`, if it has a finite one.
    fn bound_slack(&self, problem: &Problem, row: usize, direction: f64) -> Option<f64> {
        let entries = problem.get_row(row).iter();
        let terms = entries.map(|(column, value)| -self.bound_term(column, -direction * value));
        let slack = Slack::compute(direction * get_side(problem, row, direction), terms);
        Some(slack.get_upper_bound())
            .filter(|bound| bound.is_finite() && slack.infinite_term_count == 0)
    }

    /// Returns whether every point within the bounds violates the side of `row` in `direction`.
    fn is_violated(&self, problem: &Problem, row: usize, direction: f64) -> bool {
        self.bound_slack(problem, row, direction).is_some_and(|slack| slack < 0.0)
    }
}
