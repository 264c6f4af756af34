//! Indicator constraints, special ordered sets and semicontinuous columns.

use serde::{Deserialize, Serialize};

use crate::{Array, AuxiliaryColumns, Problem};

/// The constraints of a model file that are not linear. The [`Problem`] beside them is their
/// relaxation: the row of an indicator is free, and the bounds of a semicontinuous column include 0.
#[derive(Clone, Debug, Default, PartialEq)]
pub struct Logic {
    /// At most one per row.
    pub indicators: Vec<Indicator>,
    pub sets: Vec<OrderedSet>,
    pub semicontinuous: Vec<Semicontinuous>,
    /// Of the general constraints, which the rows and the indicators already state.
    pub auxiliary_columns: Vec<AuxiliaryColumns>,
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
#[derive(Clone, Copy, Debug, PartialEq, Serialize, Deserialize)]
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

/// `column` is 0 or in `lower..=upper`.
#[derive(Clone, Copy, Debug, PartialEq, Serialize, Deserialize)]
pub struct Semicontinuous {
    pub column: usize,
    pub lower: f64,
    pub upper: f64,
}

impl Logic {
    pub fn is_empty(&self) -> bool {
        *self == Self::default()
    }

    /// Reverses [`Self::enforce_indicators`]: moves the sides of the indicators from `lower` and `upper`
    /// to `self`. Returns the remaining sides, with those of `problem` for the rows of indicators.
    pub fn extract_indicator_sides(
        &mut self,
        problem: &Problem,
        mut lower: Vec<f64>,
        mut upper: Vec<f64>,
    ) -> (Array<f64>, Array<f64>) {
        for indicator in &mut self.indicators {
            let row = indicator.row;
            indicator.lower = std::mem::replace(&mut lower[row], problem.row_lower[row]);
            indicator.upper = std::mem::replace(&mut upper[row], problem.row_upper[row]);
        }
        (lower.into(), upper.into())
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
}
