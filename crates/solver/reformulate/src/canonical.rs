//! The first step from a model file to the model of a job: its allowances and its fixings.

use std::collections::HashSet;

use shunter_acceptance::{
    NamedViolation, check_solution, compute_rounding_tolerance, find_violations,
};
use shunter_model::{
    AllowanceOptions, LiteralSides, Logic, Model, Problem, ViolationKind, apply_allowances,
};

use crate::{
    RowPattern,
    charged_sides::{ModelVersions, is_violating_solution, set_charged_sides},
    relaxation::match_rows,
};

/// What the file of the fixings states about its point.
#[derive(Clone, Copy, Debug)]
pub struct StatedResult {
    /// In the user's sense.
    pub objective: f64,
    /// Only a job's own solution has it, if one of its violations is so small that it could pass for a rounding.
    pub violated_row_count: Option<usize>,
}

/// Replaces `model` and `logic` by their canonical form, and returns the numbers that this changes.
/// The rows that match `relaxed_rows` get the sides from which they are charged.
pub fn canonicalize_model(
    model: &mut Model,
    logic: &mut Logic,
    options: &AllowanceOptions,
    relaxed_rows: &[RowPattern],
    stated_result: Option<StatedResult>,
) -> LiteralSides {
    let (mut problem, mut canonical_logic) = apply_allowances(&model.problem, logic, options);
    let literal = logic.enforce_indicators(&model.problem, |_| true);
    let canonical = canonical_logic.enforce_indicators(&problem, |_| true);
    let literal_sides = list_literal_sides(&literal, &canonical);
    // The reformulation reports a pattern that matches no row.
    let matches = (!relaxed_rows.is_empty()).then(|| match_rows(&model.row_names, relaxed_rows));
    let rows = Vec::from_iter(matches.into_iter().flatten().flatten().map(|(row, _)| row));
    let stated_count = stated_result.and_then(|stated| stated.violated_row_count);
    let mut is_violation_stated = false;
    if !rows.is_empty() && (!literal_sides.rows.is_empty() || stated_count.is_some()) {
        let (unfixed, unconditional) = if options.fixings.is_empty() {
            (canonical.clone(), problem.clone())
        } else {
            let options = AllowanceOptions { fixings: Vec::new(), ..*options };
            let (problem, logic) = apply_allowances(&model.problem, logic, &options);
            (logic.enforce_indicators(&problem, |_| true), problem)
        };
        let versions = ModelVersions { literal, unfixed, unconditional, canonical };
        let solution = stated_result
            .and_then(|stated| find_fixed_solution(model, options, stated.objective))
            .filter(|values| {
                is_violating_solution(&versions, &canonical_logic, &rows, values, stated_count)
            });
        set_charged_sides(
            &mut problem,
            &mut canonical_logic,
            &versions,
            &rows,
            solution.as_deref(),
        );
        if let Some(values) = solution {
            is_violation_stated = stated_count.is_some();
            pin_fixed_values(&mut problem, &canonical_logic, options, &rows, &values);
        }
    }
    if let Some(values) = find_fixed_point(&problem, options) {
        let report = check_solution(model, logic, &values, options.feasibility_tolerance);
        if report.violations.is_empty() && !is_violation_stated {
            admit_point(&mut problem, &mut canonical_logic, values);
        } else if are_all_relaxed(&report.violations, model, &rows) {
            admit_violating_point(&mut problem, &mut canonical_logic, values, &rows);
        } else {
            restrict_to_point(&mut problem, &values);
        }
    }
    (model.problem, *logic) = (problem, canonical_logic);
    literal_sides
}

fn list_literal_sides(literal: &Problem, canonical: &Problem) -> LiteralSides {
    let get_sides =
        |problem: &Problem, row: usize| (row, problem.row_lower[row], problem.row_upper[row]);
    let get_bounds = |problem: &Problem, column: usize| {
        (column, problem.column_lower[column], problem.column_upper[column])
    };
    let is_row_listed = |&(row, lower, upper): &(usize, f64, f64)| {
        canonical.row_lower[row] < lower || canonical.row_upper[row] > upper
    };
    let is_column_listed = |&(column, lower, upper): &(usize, f64, f64)| {
        let (_, new_lower, new_upper) = get_bounds(canonical, column);
        // A start has to tell such a fixing from the column of an objective constant.
        let is_set_to_one =
            !literal.is_integer[column] && lower < upper && [new_lower, new_upper] == [1.0; 2];
        new_lower < lower || new_upper > upper || is_set_to_one
    };
    let rows = (0..literal.row_count()).map(|row| get_sides(literal, row));
    let columns = (0..literal.column_count()).map(|column| get_bounds(literal, column));
    LiteralSides {
        rows: rows.filter(is_row_listed).collect(),
        columns: columns.filter(is_column_listed).collect(),
        conditional_rows: Vec::new(),
    }
}

/// Returns the values of the fixings, if every column has one.
fn find_fixed_point(problem: &Problem, options: &AllowanceOptions) -> Option<Vec<f64>> {
    let fixed_count = options.fixings.len();
    (fixed_count == problem.column_count() && fixed_count > 0)
        .then(|| list_fixed_values(problem, options))
}

/// Returns the values of the fixings, with 0 for each other column, if that point has `objective`.
fn find_fixed_solution(
    model: &Model,
    options: &AllowanceOptions,
    objective: f64,
) -> Option<Vec<f64>> {
    let values = list_fixed_values(&model.problem, options);
    let actual = model.sense.convert_objective(model.problem.compute_objective(&values));
    ((actual - objective).abs() <= compute_rounding_tolerance(objective.abs())).then_some(values)
}

fn list_fixed_values(problem: &Problem, options: &AllowanceOptions) -> Vec<f64> {
    let mut values = vec![0.0; problem.column_count()];
    for &(column, value) in &options.fixings {
        values[column] = value;
    }
    values
}

/// Keeps the fixed values of the violating solution `values` from moving toward the ascending `relaxed_rows`, unless
/// another row or a bound needs them to move.
fn pin_fixed_values(
    problem: &mut Problem,
    logic: &Logic,
    options: &AllowanceOptions,
    relaxed_rows: &[usize],
    values: &[f64],
) {
    let enforced = logic.enforce_indicators(problem, |row| row.condition.is_met(values));
    let violates_only_relaxed_rows = find_violations(&enforced, values).iter().all(|violation| {
        violation.kind == ViolationKind::Row && relaxed_rows.binary_search(&violation.index).is_ok()
    });
    if violates_only_relaxed_rows {
        let (mut lower, mut upper) = (problem.column_lower.to_vec(), problem.column_upper.to_vec());
        for &(column, value) in &options.fixings {
            (lower[column], upper[column]) = (lower[column].max(value), upper[column].min(value));
        }
        (problem.column_lower, problem.column_upper) = (lower.into(), upper.into());
    }
}

/// Keeps each column of `problem` from moving off its element of `values`.
fn restrict_to_point(problem: &mut Problem, values: &[f64]) {
    let combine = |bounds: &[f64], select: fn(f64, f64) -> f64| {
        bounds.iter().zip(values).map(|(&bound, &value)| select(bound, value)).collect()
    };
    problem.column_lower = combine(&problem.column_lower, f64::max);
    problem.column_upper = combine(&problem.column_upper, f64::min);
}

/// Makes `values` the one solution of `problem` and `logic`.
fn admit_point(problem: &mut Problem, logic: &mut Logic, values: Vec<f64>) {
    *problem =
        std::mem::take(logic).enforce_indicators(problem, |row| row.condition.is_met(&values));
    let (lower, upper): (Vec<_>, Vec<_>) =
        (0..problem.row_count()).map(|row| extend_sides(problem, row, &values)).unzip();
    (problem.row_lower, problem.row_upper) = (lower.into(), upper.into());
    problem.column_lower = values.into();
    problem.column_upper = problem.column_lower.clone();
}

/// Returns whether each of `violations` is that of one of `relaxed_rows`.
fn are_all_relaxed(violations: &[NamedViolation], model: &Model, relaxed_rows: &[usize]) -> bool {
    let names =
        HashSet::<_>::from_iter(relaxed_rows.iter().map(|&row| model.row_names[row].as_str()));
    violations.iter().all(|violation| {
        matches!(violation.kind, "row" | "indicator") && names.contains(violation.name.as_str())
    })
}

/// As [`admit_point`], but the ascending `relaxed_rows` keep their sides, so that they are charged.
fn admit_violating_point(
    problem: &mut Problem,
    logic: &mut Logic,
    values: Vec<f64>,
    relaxed_rows: &[usize],
) {
    let enforced = logic.enforce_indicators(problem, |_| true);
    let get_sides = |row: usize| match relaxed_rows.binary_search(&row).is_ok() {
        true => (enforced.row_lower[row], enforced.row_upper[row]),
        false => extend_sides(&enforced, row, &values),
    };
    let (lower, upper) = (0..problem.row_count()).map(get_sides).unzip();
    (problem.row_lower, problem.row_upper) = logic.extract_indicator_sides(problem, lower, upper);
    logic.sets.clear();
    logic.semicontinuous.clear();
    problem.column_lower = values.into();
    problem.column_upper = problem.column_lower.clone();
}

/// Returns the sides of `row`, each moved beyond the activity of `values` if that violates it.
fn extend_sides(problem: &Problem, row: usize, values: &[f64]) -> (f64, f64) {
    let (lower_distance, upper_distance) = problem.compute_side_distances(row, values);
    let activity = problem.compute_activity(row, values);
    let error = compute_rounding_tolerance(activity.abs());
    (
        if lower_distance > 0.0 { activity - error } else { problem.row_lower[row] },
        if upper_distance < 0.0 { activity + error } else { problem.row_upper[row] },
    )
}
