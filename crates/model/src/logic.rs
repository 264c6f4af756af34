//! Indicator constraints, special ordered sets and semicontinuous columns.

use serde::{Deserialize, Serialize};

use crate::{
    FEASIBILITY_TOLERANCE, Model, Problem, ViolationKind, integer_parts::round_integer_bounds,
};

/// The constraints of a model file that are not linear. The [`Problem`] beside them is their
/// relaxation: the row of an indicator is free, and the bounds of a semicontinuous column include 0.
#[derive(Clone, Debug, Default, PartialEq)]
pub struct Logic {
    /// At most one per row.
    pub indicators: Vec<Indicator>,
    pub sets: Vec<OrderedSet>,
    pub semicontinuous: Vec<Semicontinuous>,
}

/// A binary column has `value`.
#[derive(Clone, Copy, Debug, PartialEq, Serialize, Deserialize)]
pub struct Condition {
    pub column: usize,
    pub value: bool,
}

impl Condition {
    pub fn is_met(self, values: &[f64]) -> bool {
        (values[self.column] >= 0.5) == self.value
    }
}

/// Under `condition`, the activity of `row` is in `lower..=upper`.
#[derive(Clone, Copy, Debug, PartialEq)]
pub struct Indicator {
    pub condition: Condition,
    pub row: usize,
    pub lower: f64,
    pub upper: f64,
}

/// The nonzero columns are among `order` consecutive ones.
#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
pub struct OrderedSet {
    pub name: String,
    /// 1 or 2.
    pub order: usize,
    /// Distinct, by ascending weight.
    pub columns: Vec<usize>,
}

impl OrderedSet {
    /// Yields the indices in `columns` of the nonzero members.
    pub fn iter_nonzeros(&self, values: &[f64]) -> impl Iterator<Item = usize> {
        (0..self.columns.len()).filter(|&index| is_nonzero(values[self.columns[index]]))
    }
}

/// `column` is 0 or in `lower..=upper`.
#[derive(Clone, Copy, Debug, PartialEq)]
pub struct Semicontinuous {
    pub column: usize,
    pub lower: f64,
    pub upper: f64,
}

/// A logical constraint that a solution does not meet.
#[derive(Clone, Debug, PartialEq, Serialize)]
pub struct LogicViolation {
    pub kind: &'static str,
    pub name: String,
    pub value: f64,
    pub limit: f64,
    #[serde(skip)]
    pub description: String,
}

pub fn is_nonzero(value: f64) -> bool {
    value.abs() > FEASIBILITY_TOLERANCE
}

impl Logic {
    pub fn is_empty(&self) -> bool {
        *self == Self::default()
    }

    /// Returns `problem` with the sides of the selected indicators as ordinary row bounds.
    pub fn enforce_indicators(
        &self,
        problem: &Problem,
        is_selected: impl Fn(&&Indicator) -> bool,
    ) -> Problem {
        let (mut lower, mut upper) = (problem.row_lower.to_vec(), problem.row_upper.to_vec());
        for indicator in self.indicators.iter().filter(is_selected) {
            (lower[indicator.row], upper[indicator.row]) = (indicator.lower, indicator.upper);
        }
        Problem { row_lower: lower.into(), row_upper: upper.into(), ..problem.clone() }
    }

    /// Complements [`Model::check_solution`], with the same rounding and tolerances.
    pub fn find_violations(&self, model: &Model, values: &[f64]) -> Vec<LogicViolation> {
        if self.is_empty() {
            return Vec::new();
        }
        let (problem, names) = (&model.problem, &model.column_names);
        let enforced = self.enforce_indicators(problem, |row| row.condition.is_met(values));
        let mut values = values.to_vec();
        let mut rows = enforced.verify_as_normalized(&mut values).err().unwrap_or_default();
        rows.retain(|violation| violation.kind == ViolationKind::Row);
        let mut violations = Vec::new();
        let mut add_violation = |kind, name: &String, value, limit, description| {
            violations.push(LogicViolation { kind, name: name.clone(), value, limit, description });
        };
        for &Indicator { condition, row, .. } in &self.indicators {
            if let Ok(index) = rows.binary_search_by_key(&row, |violation| violation.index) {
                let description = format!(
                    "{}, which applies because {} is {}",
                    model.describe_violation(&rows[index]),
                    names[condition.column],
                    u8::from(condition.value)
                );
                let (value, limit) = (rows[index].value, rows[index].limit);
                add_violation("indicator", &model.row_names[row], value, limit, description);
            }
        }
        for set @ OrderedSet { name, order, columns } in &self.sets {
            let mut indices = set.iter_nonzeros(&values);
            if let Some((first, last)) = indices.next().zip(indices.last())
                && last - first >= *order
            {
                let [first, last] = [columns[first], columns[last]];
                let description = format!(
                    "SOS{order} {name}: {} and {} are both nonzero",
                    names[first], names[last]
                );
                add_violation("sos", name, values[last], 0.0, description);
            }
        }
        for &Semicontinuous { column, lower, upper } in &self.semicontinuous {
            let (name, value) = (&names[column], values[column]);
            let select_end = |(lower, upper)| if value > 0.0 { lower } else { upper };
            let limit = select_end((lower, upper));
            let end = match problem.is_integer[column] {
                true => select_end(round_integer_bounds((lower, upper))),
                false => limit,
            };
            if is_nonzero(value) && (end - value) * value.signum() > FEASIBILITY_TOLERANCE {
                let description = format!(
                    "column {name}: value {value} is neither 0 nor from {lower} to {upper}"
                );
                add_violation("semicontinuous", name, value, limit, description);
            }
        }
        violations
    }
}
