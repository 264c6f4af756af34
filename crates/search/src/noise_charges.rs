//! Keeps a penalty column from charging for the last digit of a computed number.
//!
//! A row with 33.3333333333 may keep a violation of 1e-11 of that term. A penalty of 1e7 on that violation
//! exceeds the optimality tolerance, so the incumbent would not prune the nodes that tie with it.

use std::sync::atomic::AtomicBool;

use shunter_model::{FEASIBILITY_TOLERANCE, Problem};

use crate::{
    completion::compute_data_noise,
    least_violation::Tolerances,
    polish::{MAX_QUICK_LP_NONZERO_COUNT, fix_integer_columns, get_negligible_gain},
    residual::Correction,
};

/// Returns a better completion of the verified `values`, if a penalty column only offsets such noise.
pub(crate) fn remove_noise_charges(
    problem: &Problem,
    objective: f64,
    values: &[f64],
    stop: &AtomicBool,
) -> Option<(f64, Vec<f64>)> {
    let is_penalty_column = |&column: &usize| {
        problem.objective[column] > 0.0
            && problem.column_lower[column] == 0.0
            && problem.get_column(column).len() == 1
    };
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
