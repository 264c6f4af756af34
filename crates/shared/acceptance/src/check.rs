//! `shunter check`: tests a user's solution against a model file, with the tolerance of other solvers.

use std::collections::HashMap;

use serde::Serialize;
use shunter_model::{
    AllowanceOptions, Logic, MAX_ALLOWANCE, Model, OrderedSet, Problem, Semicontinuous, Violation,
    ViolationKind, add_decimals, apply_allowances,
};

use crate::{compute_rounding_tolerance, find_violations, rows::sum_continuous_magnitudes};

/// The distance from an integer that a solution file may have; the loosest default of other solvers.
const FILE_INTEGRALITY_TOLERANCE: f64 = 1e-5;

/// A violated constraint, with the names and numbers of the model file.
#[derive(Clone, Debug, PartialEq, Serialize)]
pub struct NamedViolation {
    pub kind: &'static str,
    pub name: String,
    pub value: f64,
    pub limit: f64,
    #[serde(skip)]
    pub description: String,
}

#[derive(Clone, Debug, PartialEq)]
pub struct CheckReport {
    /// In the model's own sense.
    pub objective: f64,
    /// What the point violates in the canonical model.
    pub canonical_violations: Vec<NamedViolation>,
    /// Those of `canonical_violations` that exceed the file's numbers by over 1e-6, or belong to a row
    /// with only integer coefficients and columns.
    pub violations: Vec<NamedViolation>,
}

impl CheckReport {
    pub fn get_feasible_objective(&self) -> Option<f64> {
        self.violations.is_empty().then_some(self.objective)
    }
}

/// Returns the value of `column` that `value` in a solution file denotes.
pub fn round_file_value(problem: &Problem, column: usize, value: f64) -> f64 {
    let is_near_integer = (value - value.round()).abs() <= FILE_INTEGRALITY_TOLERANCE;
    if problem.is_integer[column] && is_near_integer { value.round() + 0.0 } else { value }
}

/// `values` has one value for each column. `feasibility_tolerance` selects the canonical model.
pub fn check_solution(
    model: &Model,
    logic: &Logic,
    values: &[f64],
    feasibility_tolerance: Option<f64>,
) -> CheckReport {
    assert_eq!(values.len(), model.problem.column_count(), "values must cover all columns");
    let (rounded_values, fractional_columns) = round_integer_values(&model.problem, values);
    let objective_values = if fractional_columns.is_empty() { &rounded_values } else { values };
    let values = &rounded_values;
    let options = AllowanceOptions { feasibility_tolerance, fixings: Vec::new() };
    let (canonical, canonical_logic) = apply_allowances(&model.problem, logic, &options);
    let canonical =
        canonical_logic.enforce_indicators(&canonical, |row| row.condition.is_met(values));
    let literal = logic.enforce_indicators(&model.problem, |_| true);
    let conditions =
        HashMap::<_, _>::from_iter(logic.indicators.iter().map(|item| (item.row, item.condition)));
    let violations = fractional_columns.into_iter().chain(find_violations(&canonical, values));
    let linear_findings = violations.map(|violation| {
        let (violation, is_large) = compare_with_literal(&literal, violation, values);
        let mut named = name_violation(model, &violation);
        if let Some(condition) =
            conditions.get(&violation.index).filter(|_| violation.kind == ViolationKind::Row)
        {
            let (name, value) = (&model.column_names[condition.column], u8::from(condition.value));
            named.kind = "indicator";
            named.description += &format!(", which applies because {name} is {value}");
        }
        (named, is_large)
    });
    let set_findings = logic.sets.iter().filter_map(|set| {
        let large = check_set(model, set, values, compute_check_tolerance(0.0));
        let small = || check_set(model, set, values, compute_rounding_tolerance(0.0));
        large.map(|named| (named, true)).or_else(|| Some((small()?, false)))
    });
    let domain_findings = (logic.semicontinuous.iter().zip(&canonical_logic.semicontinuous))
        .filter_map(|(literal, canonical)| check_domain(model, literal, canonical, values));
    let findings = Vec::from_iter(linear_findings.chain(set_findings).chain(domain_findings));
    let large_findings = findings.iter().filter(|(_, is_large)| *is_large);
    CheckReport {
        objective: model.sense.convert_objective(model.problem.compute_objective(objective_values)),
        violations: large_findings.map(|(named, _)| named.clone()).collect(),
        canonical_violations: findings.into_iter().map(|(named, _)| named).collect(),
    }
}

/// Rounds all integer columns. Also returns those that were fractional.
fn round_integer_values(problem: &Problem, values: &[f64]) -> (Vec<f64>, Vec<Violation>) {
    let (mut rounded_values, mut violations) = (values.to_vec(), Vec::new());
    for index in (0..values.len()).filter(|&column| problem.is_integer[column]) {
        let (value, limit) =
            (round_file_value(problem, index, values[index]), values[index].round());
        rounded_values[index] = limit + 0.0;
        if value != limit {
            violations.push(Violation { kind: ViolationKind::Integrality, index, value, limit });
        }
    }
    (rounded_values, violations)
}

/// `magnitude` is that of the continuous terms.
pub fn compute_check_tolerance(magnitude: f64) -> f64 {
    MAX_ALLOWANCE + compute_rounding_tolerance(magnitude)
}

/// Returns a `violation` of the canonical model with the limit of `literal`, and whether it exceeds
/// that limit by more than `check` accepts.
fn compare_with_literal(
    literal: &Problem,
    violation: Violation,
    values: &[f64],
) -> (Violation, bool) {
    let Violation { kind, index, value, .. } = violation;
    let (lower, upper, (lower_distance, upper_distance), magnitude) = match kind {
        ViolationKind::Row if !literal.has_integer_activity(index) => (
            literal.row_lower[index],
            literal.row_upper[index],
            literal.compute_side_distances(index, values),
            sum_continuous_magnitudes(literal, index, values),
        ),
        ViolationKind::ColumnBound => {
            let (lower, upper) = (literal.column_lower[index], literal.column_upper[index]);
            let magnitude = (!literal.is_integer[index]).then_some(value.abs());
            (lower, upper, (add_decimals(lower, -value), add_decimals(upper, -value)), magnitude)
        }
        _ => return (violation, true),
    };
    let (limit, amount) = if lower_distance > -upper_distance {
        (lower, lower_distance)
    } else {
        (upper, -upper_distance)
    };
    let is_small = match magnitude {
        Some(magnitude) => magnitude.is_finite() && amount <= compute_check_tolerance(magnitude),
        // On integer columns, a limit of 4.999999 is the usual way to exclude 5.
        None => amount < MAX_ALLOWANCE * (1.0 - 1e-9),
    };
    (Violation { limit, ..violation }, !is_small)
}

fn name_violation(model: &Model, violation: &Violation) -> NamedViolation {
    NamedViolation {
        kind: match violation.kind {
            ViolationKind::Length => "length",
            ViolationKind::NotFinite => "not_finite",
            ViolationKind::Integrality => "integrality",
            ViolationKind::ColumnBound => "column_bound",
            ViolationKind::Row => "row",
        },
        name: model.get_violation_name(violation).to_owned(),
        value: violation.value,
        limit: violation.limit,
        description: model.describe_violation(violation),
    }
}

/// A member with a magnitude up to `tolerance` counts as 0.
fn check_set(
    model: &Model,
    set: &OrderedSet,
    values: &[f64],
    tolerance: f64,
) -> Option<NamedViolation> {
    let OrderedSet { name, order, columns } = set;
    let mut indices = (0..columns.len()).filter(|&index| values[columns[index]].abs() > tolerance);
    let (first, last) =
        indices.next().zip(indices.next_back()).filter(|(first, last)| last - first >= *order)?;
    let [first_name, last_name] = [first, last].map(|index| &model.column_names[columns[index]]);
    Some(NamedViolation {
        kind: "sos",
        name: name.clone(),
        value: values[columns[last]],
        limit: 0.0,
        description: format!("SOS{order} {name}: {first_name} and {last_name} are both nonzero"),
    })
}

/// Also returns whether the violation exceeds what `check` accepts.
fn check_domain(
    model: &Model,
    literal: &Semicontinuous,
    canonical: &Semicontinuous,
    values: &[f64],
) -> Option<(NamedViolation, bool)> {
    let &Semicontinuous { column, lower, upper } = literal;
    let (name, value) = (&model.column_names[column], values[column]);
    let select_threshold =
        |domain: &Semicontinuous| if value > 0.0 { domain.lower } else { domain.upper };
    let measure_violation =
        |domain| ((select_threshold(domain) - value) * value.signum()).min(value.abs());
    (measure_violation(canonical) > compute_rounding_tolerance(value.abs())).then(|| {
        let named = NamedViolation {
            kind: "semicontinuous",
            name: name.clone(),
            value,
            limit: select_threshold(literal),
            description: format!(
                "column {name}: value {value} is neither 0 nor from {lower} to {upper}"
            ),
        };
        (named, measure_violation(literal) > compute_check_tolerance(value.abs()))
    })
}
