//! The numbers of a model file that the canonical model of a job replaces.

use serde::{Deserialize, Serialize};

use crate::Condition;

/// `(index, lower, upper)`, by ascending index.
pub type SideList = Vec<(usize, f64, f64)>;

/// Part of a model blob, for reports and for the limits of objective levels. No search reads it.
#[derive(Clone, Debug, Default, PartialEq)]
pub struct LiteralSides {
    /// The rows that have an allowance. The row of an indicator has the indicator's sides.
    pub rows: SideList,
    /// At least the columns that have an allowance, and the continuous ones that `--fix` sets to 1.
    pub columns: SideList,
    /// Only a model with objective levels has these.
    pub conditional_rows: Vec<ConditionalAllowance>,
}

/// The allowances that the sides of `row`, a linear form of a logical constraint, include under `condition`.
#[derive(Clone, Copy, Debug, PartialEq, Serialize, Deserialize)]
pub struct ConditionalAllowance {
    pub row: usize,
    pub condition: Condition,
    pub lower: f64,
    pub upper: f64,
}

impl LiteralSides {
    pub fn find_row_sides(&self, row: usize) -> Option<(f64, f64)> {
        find_sides(&self.rows, row)
    }

    pub fn find_column_bounds(&self, column: usize) -> Option<(f64, f64)> {
        find_sides(&self.columns, column)
    }
}

fn find_sides(list: &SideList, index: usize) -> Option<(f64, f64)> {
    let (_, lower, upper) = list[list.binary_search_by_key(&index, |entry| entry.0).ok()?];
    Some((lower, upper))
}
