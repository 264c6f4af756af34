//! The allowances as `shunter inspect` shows them.

use std::fmt;

use serde::Serialize;

use crate::{Problem, add_decimals};

#[derive(Clone, Copy, Debug, Default, PartialEq, Serialize)]
pub struct AllowanceSummary {
    /// The rows with an allowance on a side.
    pub row_count: usize,
    /// The columns with an allowance on a bound.
    pub column_count: usize,
    pub maximum: f64,
}

impl AllowanceSummary {
    pub fn compare_problems(literal: &Problem, canonical: &Problem) -> Self {
        let rows =
            (0..literal.row_count()).map(|row| literal.measure_row_allowance(canonical, row));
        let columns = (0..literal.column_count())
            .map(|column| literal.measure_column_allowance(canonical, column));
        let include_allowance = |(count, maximum): (usize, f64), allowance: f64| {
            (count + usize::from(allowance > 0.0), maximum.max(allowance))
        };
        let (row_count, maximum) = rows.fold((0, 0.0), include_allowance);
        let (column_count, maximum) = columns.fold((0, maximum), include_allowance);
        Self { row_count, column_count, maximum }
    }
}

impl fmt::Display for AllowanceSummary {
    fn fmt(&self, formatter: &mut fmt::Formatter<'_>) -> fmt::Result {
        match *self {
            Self { row_count: 0, column_count: 0, .. } => formatter.write_str("none"),
            Self { row_count, column_count, maximum } => {
                write!(formatter, "{row_count} rows, {column_count} columns; at most {maximum:.2e}")
            }
        }
    }
}

impl Problem {
    /// Returns the larger distance by which `canonical` moves a side of `row` outward.
    pub fn measure_row_allowance(&self, canonical: &Self, row: usize) -> f64 {
        measure_increase(canonical.row_lower[row], self.row_lower[row])
            .max(measure_increase(self.row_upper[row], canonical.row_upper[row]))
    }

    /// As [`Self::measure_row_allowance`], for the bounds of `column`.
    pub fn measure_column_allowance(&self, canonical: &Self, column: usize) -> f64 {
        measure_increase(canonical.column_lower[column], self.column_lower[column])
            .max(measure_increase(self.column_upper[column], canonical.column_upper[column]))
    }
}

fn measure_increase(from: f64, to: f64) -> f64 {
    if to > from { add_decimals(to, -from) } else { 0.0 }
}
