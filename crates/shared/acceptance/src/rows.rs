//! The test of the rows. Plain floating point decides most of them, and decimal arithmetic the rest.

use std::cmp::Ordering;

use shunter_model::{EXACT_INTEGER_LIMIT, Problem, Violation, ViolationKind, is_integer};

use crate::compute_rounding_tolerance;

/// A row's activity in plain floating point, with what bounds its rounding error.
#[derive(Clone, Copy, Default)]
struct RowEstimate {
    activity: f64,
    magnitude: f64,
    term_count: u32,
    has_fractional_factor: bool,
    has_continuous_term: bool,
}

impl RowEstimate {
    /// Covers the summation, and the binary representation of the factors and of a nearby side.
    fn bound_error(&self) -> f64 {
        match self.has_fractional_factor || self.magnitude >= EXACT_INTEGER_LIMIT {
            true => f64::from(self.term_count + 3) * f64::EPSILON * self.magnitude,
            false => 0.0,
        }
    }
}

pub(crate) fn find_violated_rows(
    problem: &Problem,
    values: &[f64],
) -> impl Iterator<Item = Violation> {
    estimate_rows(problem, values).into_iter().enumerate().filter_map(|(row, estimate)| {
        let limit = find_violated_side(problem, row, values, estimate)?;
        let value = problem.compute_activity(row, values);
        Some(Violation { kind: ViolationKind::Row, index: row, value, limit })
    })
}

/// Visits only the nonzero columns, which are a few percent of a typical solution.
fn estimate_rows(problem: &Problem, values: &[f64]) -> Vec<RowEstimate> {
    let mut estimates = vec![RowEstimate::default(); problem.row_count()];
    for (column, &value) in values.iter().enumerate().filter(|&(_, &value)| value != 0.0) {
        let (is_fractional, is_continuous) = (!is_integer(value), !problem.is_integer[column]);
        for (row, coefficient) in problem.get_column(column).iter() {
            let estimate = &mut estimates[row];
            estimate.activity += coefficient * value;
            estimate.magnitude += (coefficient * value).abs();
            estimate.term_count += 1;
            estimate.has_fractional_factor |= is_fractional | !is_integer(coefficient);
            estimate.has_continuous_term |= is_continuous;
        }
    }
    estimates
}

#[inline]
fn find_violated_side(
    problem: &Problem,
    row: usize,
    values: &[f64],
    estimate: RowEstimate,
) -> Option<f64> {
    let (lower, upper) = (problem.row_lower[row], problem.row_upper[row]);
    let (shortfall, excess) = (lower - estimate.activity, estimate.activity - upper);
    let error = estimate.bound_error();
    let least_tolerance =
        if estimate.has_continuous_term { compute_rounding_tolerance(0.0) } else { 0.0 };
    if shortfall + error <= least_tolerance && excess + error <= least_tolerance {
        return None;
    }
    if !estimate.magnitude.is_finite() {
        return [lower, upper].into_iter().find(|side| side.is_finite());
    }
    let (is_below, is_above) = match sum_continuous_magnitudes(problem, row, values) {
        Some(magnitude) => {
            let tolerance = compute_rounding_tolerance(magnitude);
            let (lower_distance, upper_distance) = problem.compute_side_distances(row, values);
            (lower_distance > tolerance, upper_distance < -tolerance)
        }
        None => {
            let is_violated = |amount: f64, side, ordering| match amount.abs() < error {
                true => problem.compare_activity(row, values, side) == ordering,
                false => amount > 0.0,
            };
            (
                is_violated(shortfall, lower, Ordering::Less),
                is_violated(excess, upper, Ordering::Greater),
            )
        }
    };
    is_below.then_some(lower).or(is_above.then_some(upper))
}

/// Returns `None` if `row` has only integer columns.
pub(crate) fn sum_continuous_magnitudes(
    problem: &Problem,
    row: usize,
    values: &[f64],
) -> Option<f64> {
    (problem.get_row(row).iter())
        .filter(|&(column, _)| !problem.is_integer[column])
        .map(|(column, coefficient)| (coefficient * values[column]).abs())
        .reduce(|sum, magnitude| sum + magnitude)
}
