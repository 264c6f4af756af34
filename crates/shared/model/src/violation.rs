//! A requirement that a solution does not meet, and its description.

use std::fmt;

use serde::{Deserialize, Serialize};

use crate::Model;

#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
#[serde(rename_all = "snake_case")]
pub enum ViolationKind {
    /// The vector has `value` elements instead of `limit`.
    Length,
    /// The value of column `index`, or the objective term of that column, is NaN or infinite.
    NotFinite,
    /// Integer column `index` is fractional.
    Integrality,
    ColumnBound,
    Row,
}

/// One requirement that a solution does not meet.
#[derive(Clone, Copy, Debug, PartialEq, Serialize, Deserialize)]
pub struct Violation {
    pub kind: ViolationKind,
    /// The row or column.
    pub index: usize,
    /// The row activity or column value.
    pub value: f64,
    /// The violated bound.
    pub limit: f64,
}

impl Violation {
    fn describe(&self, name: impl fmt::Display) -> String {
        let Self { value, limit, .. } = self;
        let relation = if value < limit { "below its lower" } else { "above its upper" };
        match self.kind {
            ViolationKind::Length => format!("the solution has {value} values, expected {limit}"),
            ViolationKind::NotFinite => format!("column {name}: value {value:e} is out of range"),
            ViolationKind::Integrality => format!("column {name}: value {value} is not an integer"),
            ViolationKind::ColumnBound => {
                format!("column {name}: value {value} is {relation} bound {limit}")
            }
            ViolationKind::Row => {
                format!("row {name}: activity {value} is {relation} bound {limit}")
            }
        }
    }
}

impl fmt::Display for Violation {
    fn fmt(&self, formatter: &mut fmt::Formatter<'_>) -> fmt::Result {
        formatter.write_str(&self.describe(self.index))
    }
}

impl Model {
    /// Returns the name of the violated row or column.
    pub fn get_violation_name(&self, violation: &Violation) -> &str {
        match violation.kind {
            ViolationKind::Length => "",
            ViolationKind::Row => &self.row_names[violation.index],
            _ => &self.column_names[violation.index],
        }
    }

    /// Returns one line such as `row cover_7: activity 0 is below its lower bound 1`.
    pub fn describe_violation(&self, violation: &Violation) -> String {
        violation.describe(self.get_violation_name(violation))
    }
}
