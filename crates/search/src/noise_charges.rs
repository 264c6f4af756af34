//! Keeps a penalty column from charging for the last digit of a computed number.
//!
//! A row with 33.3333333333 may keep a violation of 1e-11 of that term. A penalty of 1e7 on that violation
//! exceeds the optimality tolerance, so the incumbent would not prune the nodes that tie with it.

use std::sync::atomic::AtomicBool;

use shunter_model::{FEASIBILITY_TOLERANCE, Problem, is_short_decimal};

use crate::{
    completion::compute_data_noise,
    dependent_rows::is_loss_acceptable,
    least_violation::Tolerances,
    polish::{
        MAX_QUICK_LP_NONZERO_COUNT, are_violations_negligible, find_largest_coefficient,
        fix_integer_columns, get_negligible_gain,
    },
    residual::Correction,
};

pub(crate) fn is_penalty_column(problem: &Problem, column: usize) -> bool {
    problem.objective[column] > 0.0
        && problem.column_lower[column] == 0.0
        && problem.get_column(column).len() == 1
}

/// `least` has the least violation of `component`. If inexact fixings cause that, its penalty columns hold a part
/// of their error, with either sign. Returns a point whose rows and bounds hold that part instead, within `tolerances`.
pub(crate) fn remove_fixing_charges(
    component: &Problem,
    tolerances: &Tolerances,
    least: &[f64],
    stop: &AtomicBool,
) -> Option<Vec<f64>> {
    let has_long_fixing = |column: usize| {
        let value = component.column_lower[column];
        value == component.column_upper[column] && !is_short_decimal(value)
    };
    if !(0..least.len()).any(has_long_fixing) {
        return None;
    }
    // A component with an exactly feasible point pays every positive charge.
    let is_inexact = !are_violations_negligible(component, least, f64::INFINITY);
    let mut values = (is_inexact
        .then(|| solve_without_small_charges(component, tolerances, least, stop)))
    .flatten()
    .unwrap_or_else(|| least.to_vec());
    let max_charge = if is_inexact { FEASIBILITY_TOLERANCE } else { 0.0 };
    for column in (0..least.len()).filter(|&column| is_penalty_column(component, column)) {
        if values[column] < max_charge {
            let charge = std::mem::take(&mut values[column]);
            let row = component.get_column(column).indices[0] as usize;
            let (lower, upper) = component.compute_activity_range(row, &values, 1.0);
            if lower.max(-upper) > tolerances.rows[row] {
                values[column] = charge;
            }
        }
    }
    let least_objective = component.compute_objective(least);
    let change = component.verify_solution(&mut values).ok()? - least_objective;
    (change.abs() > get_negligible_gain(least_objective)).then_some(values)
}

/// Returns the best point of least violation in which each penalty column is 0 whose value in `least` the tolerance
/// of one bound can explain. Returns `None` unless rounding causes those charges, and `least` loses too much by them.
fn solve_without_small_charges(
    component: &Problem,
    tolerances: &Tolerances,
    least: &[f64],
    stop: &AtomicBool,
) -> Option<Vec<f64>> {
    let max_charge = FEASIBILITY_TOLERANCE * find_largest_coefficient(component);
    let (mut values, mut upper, mut tolerances) =
        (least.to_vec(), component.column_upper.to_vec(), tolerances.clone());
    for column in (0..least.len()).filter(|&column| is_penalty_column(component, column)) {
        (tolerances.lower[column], tolerances.upper[column]) = (0.0, 0.0);
        if least[column] < max_charge {
            (values[column], upper[column]) = (0.0, 0.0);
        }
    }
    let is_loss_large = |values: &[f64]| {
        !is_loss_acceptable(component.compute_objective(values), component.compute_objective(least))
    };
    is_loss_large(&values).then_some(())?;
    let restricted = Problem { column_upper: upper.into(), ..component.clone() };
    (tolerances.minimize_violation(&restricted, &values, stop))
        .filter(|values| is_loss_large(values))
        .filter(|values| is_feasible_up_to_rounding(&restricted, &tolerances, values, stop))
}

/// Returns whether `component` has a point near `values` that uses `tolerances` only where a number may be rounded.
fn is_feasible_up_to_rounding(
    component: &Problem,
    tolerances: &Tolerances,
    values: &[f64],
    stop: &AtomicBool,
) -> bool {
    let mut tolerances = tolerances.omit_relative();
    for column in (0..values.len()).filter(|&column| !component.may_have_rounded_fixing(column)) {
        if is_short_decimal(component.column_lower[column]) {
            tolerances.lower[column] = 0.0;
        }
        if is_short_decimal(component.column_upper[column]) {
            tolerances.upper[column] = 0.0;
        }
    }
    let magnitudes = Vec::from_iter(values.iter().map(|value| value.abs().max(1.0)));
    let tolerances = tolerances.restrict_to_point(component, &magnitudes);
    matches!(tolerances.correct_solution(component, values, stop), Correction::Solved(_))
}

/// Returns a better completion of the verified `values`, if a penalty column only offsets such noise.
pub(crate) fn remove_noise_charges(
    problem: &Problem,
    objective: f64,
    values: &[f64],
    stop: &AtomicBool,
) -> Option<(f64, Vec<f64>)> {
    let is_penalty_column = |&column: &usize| is_penalty_column(problem, column);
    let is_tiny_charge = |&column: &usize| {
        values[column] > 0.0 && values[column] < FEASIBILITY_TOLERANCE && is_penalty_column(&column)
    };
    let mut columns = Vec::from_iter((0..values.len()).filter(is_tiny_charge));
    if columns.is_empty() || problem.nonzero_count() > MAX_QUICK_LP_NONZERO_COUNT {
        return None;
    }
    // Continuous columns pass the noise of one row on to others.
    let rows = Vec::from_iter(
        (0..problem.row_count()).map(|row| compute_data_noise(problem, values, row)),
    );
    let noise: f64 = rows.iter().sum();
    columns.retain(|&column| values[column] <= noise);
    let charge: f64 =
        columns.iter().map(|&column| problem.objective[column] * values[column]).sum();
    if charge <= get_negligible_gain(objective) {
        return None;
    }
    let (mut lowered, mut upper) = (values.to_vec(), problem.column_upper.to_vec());
    columns.iter().for_each(|&column| lowered[column] = 0.0);
    // The correction would otherwise move the charge to another row.
    for column in (0..values.len()).filter(is_penalty_column) {
        upper[column] = lowered[column].max(0.0);
    }
    let fixed = Problem { column_upper: upper.into(), ..problem.clone() };
    let bounds = vec![0.0; values.len()];
    let tolerances = Tolerances { rows, lower: bounds.clone(), upper: bounds, relative: 0.0 };
    let Correction::Solved(mut values) = tolerances.correct_above_objective(
        &fix_integer_columns(&fixed, values),
        &lowered,
        objective - charge,
        stop,
    ) else {
        return None;
    };
    let completed_objective = problem.verify_solution(&mut values).ok()?;
    (completed_objective < objective).then_some((completed_objective, values))
}
