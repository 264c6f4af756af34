//! Removes small violations by small changes to the continuous columns, without optimizing them.
//!
//! Gradient descent is quick on well-connected rows, whose LP can take minutes. The dual simplex method is quick on
//! chains of equations, where the descent converges slowly (`journal/bugs/inexact_start_stays_pending.md`).

use std::iter::zip;

use shunter_model::{Problem, ProblemBuilder};
use shunter_relax::{Limits, LpStatus, Simplex};

use super::accuracy::{ROUNDING_ERROR, compute_row_magnitude, has_only_rounding_error};
use crate::accurate_lp::{add_change, get_breakpoints};

/// A round reduces the largest violation by at least the tolerance of the simplex method.
const MAX_ROUND_COUNT: usize = 6;
const MAX_STEP_COUNT: usize = 20_000;
/// The descent ends if this many steps do not halve the violation.
const PROGRESS_STEP_COUNT: usize = 400;
/// The LP omits a limit that is this many times further than the largest violation.
const MAX_SCALED_LIMIT: f64 = 1e10;
/// The cost of moving a column that is at 0 or at a bound, relative to another one.
const BOUND_DEPARTURE_COST: f64 = 1e3;
/// The fraction of a row's rounding error that a point with unrounded values may leave.
const UNROUNDED_ERROR_FRACTION: f64 = 1e-7;

/// Returns changes to the values that reduce the violations.
type Method = fn(&Problem, &[f64], &[Residual], &dyn Fn() -> bool) -> Option<Vec<f64>>;
const METHODS: [Method; 2] = [descend_on_violations, minimize_changes];

/// Returns a point near `values` that has its integer columns, and violates rows only by rounding error.
/// `values` is within the bounds, and each row of `problem` has a continuous column.
pub(super) fn find_nearest_point(
    problem: &Problem,
    values: &[f64],
    should_stop: &dyn Fn() -> bool,
) -> Option<Vec<f64>> {
    let mut values = values.to_vec();
    for method in METHODS.repeat(MAX_ROUND_COUNT) {
        let residuals = list_residuals(problem, &values, 1.0);
        let changes = method(problem, &values, &residuals, should_stop)?;
        for (column, change) in changes.into_iter().enumerate().filter(|entry| entry.1 != 0.0) {
            values[column] =
                add_change(problem, column, values[column], change, 1e-6 * change.abs());
        }
        if has_only_rounding_error(problem, &values) {
            return Some(values);
        }
    }
    None
}

/// Returns the objective of a nearby point with unrounded values that satisfies the rows, minus that of `values`.
/// Nearly dependent rows magnify a violation of 1e-12 by up to 1e9, which no coefficient or cost reveals.
pub(super) fn measure_violation_gain(
    problem: &Problem,
    values: &[f64],
    should_stop: &dyn Fn() -> bool,
) -> Option<f64> {
    let mut residuals = list_residuals(problem, values, UNROUNDED_ERROR_FRACTION);
    let (mut methods, mut gain) = (METHODS.repeat(MAX_ROUND_COUNT).into_iter(), 0.0);
    while residuals.iter().any(|residual| residual.get_violation() > residual.tolerance) {
        let changes = methods.next()?(problem, values, &residuals, should_stop)?;
        for residual in &mut residuals {
            let (change, magnitude) =
                problem.compute_activity_and_magnitude(residual.row, &changes);
            let error = 1e3 * f64::EPSILON * magnitude;
            residual.lower -= change + error;
            residual.upper -= change - error;
        }
        gain += zip(&*problem.objective, changes).map(|(cost, change)| cost * change).sum::<f64>();
    }
    Some(gain)
}

/// The changes to the activity of `row` that satisfy it.
struct Residual {
    row: usize,
    lower: f64,
    upper: f64,
    /// The violation at which an iteration has converged.
    tolerance: f64,
}

impl Residual {
    fn get_violation(&self) -> f64 {
        self.lower.max(-self.upper)
    }
}

fn list_residuals(problem: &Problem, values: &[f64], error_fraction: f64) -> Vec<Residual> {
    let compute_residual = |row| {
        let (lower, upper) = problem.compute_side_distances(row, values);
        // The other half is left for the rounding of the new values.
        let error =
            0.5 * error_fraction * ROUNDING_ERROR * compute_row_magnitude(problem, row, values);
        Residual { row, lower: lower - error, upper: upper + error, tolerance: 0.25 * error }
    };
    (0..problem.row_count()).map(compute_residual).collect()
}

/// Minimizes the squared violations by projected gradient steps with Nesterov's momentum and adaptive
/// restarts. The returned changes leave violations if that converges slowly.
fn descend_on_violations(
    problem: &Problem,
    values: &[f64],
    residuals: &[Residual],
    should_stop: &dyn Fn() -> bool,
) -> Option<Vec<f64>> {
    let is_movable = |&(column, value): &(usize, f64)| {
        value != 0.0
            && !problem.is_integer[column]
            && !get_breakpoints(problem, column).contains(&values[column])
    };
    // With these weights, the gradient has a Lipschitz constant of at most 1.
    let (mut rows, mut weights) = (Vec::new(), vec![0.0; values.len()]);
    for &Residual { row, lower, upper, tolerance } in residuals {
        let mut entries = Vec::from_iter(problem.get_row(row).iter().filter(is_movable));
        let norm: f64 = entries.iter().map(|entry| entry.1.abs()).sum();
        for (column, value) in &mut entries {
            *value /= norm;
            weights[*column] += value.abs();
        }
        rows.extend((norm > 0.0).then(|| (lower / norm, upper / norm, tolerance / norm, entries)));
    }
    let columns = Vec::from_iter((0..values.len()).filter(|&column| weights[column] > 0.0));
    let [mut changes, mut extrapolated, mut direction] =
        [0.0; 3].map(|zero| vec![zero; values.len()]);
    let (mut momentum_age, mut earlier_violation) = (0.0, f64::INFINITY);
    for step in 0..MAX_STEP_COUNT {
        let (mut violation, mut is_converged) = (0.0, true);
        for (lower, upper, tolerance, entries) in &rows {
            let activity: f64 =
                entries.iter().map(|&(column, value)| value * extrapolated[column]).sum();
            let distance = activity.max(*lower).min(*upper) - activity;
            entries.iter().for_each(|&(column, value)| direction[column] += value * distance);
            violation += distance.abs();
            is_converged &= distance.abs() <= *tolerance;
        }
        let is_slow = step % PROGRESS_STEP_COUNT == 0
            && violation > 0.5 * std::mem::replace(&mut earlier_violation, violation);
        if is_converged && momentum_age == 0.0 || is_slow || should_stop() {
            break;
        }
        let (momentum, mut alignment) = (momentum_age / (momentum_age + 3.0), 0.0);
        for &column in &columns {
            let change = (extrapolated[column]
                + std::mem::take(&mut direction[column]) / weights[column])
                .max(problem.column_lower[column] - values[column])
                .min(problem.column_upper[column] - values[column]);
            let movement = change - std::mem::replace(&mut changes[column], change);
            alignment += weights[column] * (change - extrapolated[column]) * movement;
            extrapolated[column] = change + momentum * movement;
        }
        momentum_age += 1.0;
        if alignment < 0.0 || is_converged {
            momentum_age = 0.0;
            extrapolated.clone_from(&changes);
        }
    }
    Some(changes)
}

/// Returns the changes of least total magnitude. The slack basis of that LP is `values` itself, so the
/// dual simplex method pivots only around the violated rows.
fn minimize_changes(
    problem: &Problem,
    values: &[f64],
    residuals: &[Residual],
    should_stop: &dyn Fn() -> bool,
) -> Option<Vec<f64>> {
    // The LP polls only after its construction and first factorization.
    if should_stop() {
        return None;
    }
    let unit = residuals.iter().map(Residual::get_violation).fold(0.0, f64::max);
    let scale_limit = |limit: f64| match limit / unit {
        scaled if scaled.abs() > MAX_SCALED_LIMIT => f64::INFINITY.copysign(scaled),
        scaled => scaled,
    };
    let mut builder = ProblemBuilder::default();
    // The LP columns of the increase and of the decrease of each continuous column.
    let pairs = Vec::from_iter(values.iter().enumerate().map(|(column, value)| {
        let breakpoints @ [_, lower, upper] = get_breakpoints(problem, column);
        let cost = if breakpoints.contains(value) { BOUND_DEPARTURE_COST } else { 1.0 };
        let add_column = |limit| builder.add_column(cost, 0.0, scale_limit(limit), false);
        (!problem.is_integer[column]).then(|| [upper - value, value - lower].map(add_column))
    }));
    for &Residual { row, lower, upper, .. } in residuals {
        let split_entry = |(column, value): (usize, f64)| {
            pairs[column].map(|[increase, decrease]| [(increase, value), (decrease, -value)])
        };
        let entries = problem.get_row(row).iter().filter_map(split_entry).flatten();
        builder.add_row(scale_limit(lower), scale_limit(upper), entries);
    }
    let mut lp = Simplex::new(&builder.build());
    let status = lp.solve(&Limits { should_stop: Some(should_stop), ..Limits::default() });
    let amounts = lp.get_column_values();
    let get_change =
        |[increase, decrease]: [usize; 2]| unit * (amounts[increase] - amounts[decrease]);
    (status == LpStatus::Optimal)
        .then(|| pairs.iter().map(|pair| pair.map_or(0.0, get_change)).collect())
}
