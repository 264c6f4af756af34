//! What `shunter inspect` shows.

use std::fmt;

use serde::Serialize;

use crate::{Model, Sense};

/// The smallest and largest magnitude among finite, nonzero values.
#[derive(Clone, Copy, Debug, PartialEq, Serialize)]
pub struct MagnitudeRange {
    pub minimum: f64,
    pub maximum: f64,
}

impl MagnitudeRange {
    fn from_values<'a>(values: impl Iterator<Item = &'a f64>) -> Option<Self> {
        values
            .filter(|value| value.is_finite() && **value != 0.0)
            .map(|value| Self { minimum: value.abs(), maximum: value.abs() })
            .reduce(|a, b| Self {
                minimum: a.minimum.min(b.minimum),
                maximum: a.maximum.max(b.maximum),
            })
    }
}

/// Sizes and coefficient ranges of a model. It displays as a table.
#[derive(Clone, Debug, PartialEq, Serialize)]
pub struct ModelSummary {
    pub name: String,
    pub sense: Sense,
    pub objective_constant: f64,
    pub column_count: usize,
    pub binary_count: usize,
    pub general_integer_count: usize,
    pub continuous_count: usize,
    /// Columns of any type with at least one infinite bound.
    pub unbounded_column_count: usize,
    pub row_count: usize,
    pub equality_row_count: usize,
    pub range_row_count: usize,
    pub nonzero_count: usize,
    pub matrix_range: Option<MagnitudeRange>,
    pub objective_range: Option<MagnitudeRange>,
    pub bound_range: Option<MagnitudeRange>,
    pub right_hand_side_range: Option<MagnitudeRange>,
}

impl Model {
    pub fn compute_summary(&self) -> ModelSummary {
        let problem = &self.problem;
        let columns = || problem.column_lower.iter().zip(problem.column_upper.iter());
        let rows = || problem.row_lower.iter().zip(problem.row_upper.iter());
        let integers =
            || columns().zip(problem.is_integer.iter()).filter(|(_, is_integer)| **is_integer);
        let binary_count =
            integers().filter(|((lower, upper), _)| **lower >= 0.0 && **upper <= 1.0).count();
        let integer_count = integers().count();
        ModelSummary {
            name: self.name.clone(),
            sense: self.sense,
            objective_constant: self.sense.convert_objective(problem.objective_offset),
            column_count: problem.column_count(),
            binary_count,
            general_integer_count: integer_count - binary_count,
            continuous_count: problem.column_count() - integer_count,
            unbounded_column_count: columns()
                .filter(|(lower, upper)| (*upper - *lower).is_infinite())
                .count(),
            row_count: problem.row_count(),
            equality_row_count: rows().filter(|(lower, upper)| lower == upper).count(),
            range_row_count: rows()
                .filter(|(lower, upper)| lower != upper && (*upper - *lower).is_finite())
                .count(),
            nonzero_count: problem.nonzero_count(),
            matrix_range: MagnitudeRange::from_values(problem.columns.values.iter()),
            objective_range: MagnitudeRange::from_values(problem.objective.iter()),
            bound_range: MagnitudeRange::from_values(columns().flat_map(<[&f64; 2]>::from)),
            right_hand_side_range: MagnitudeRange::from_values(rows().flat_map(<[&f64; 2]>::from)),
        }
    }
}

impl fmt::Display for ModelSummary {
    fn fmt(&self, formatter: &mut fmt::Formatter<'_>) -> fmt::Result {
        // The name is the user's text: control characters must not reach the terminal.
        writeln!(formatter, "Model      {}", self.name.escape_debug())?;
        writeln!(formatter, "Objective  {:?}, constant {}", self.sense, self.objective_constant)?;
        writeln!(
            formatter,
            "Columns    {} ({} binary, {} general integer, {} continuous; {} with an infinite bound)",
            self.column_count,
            self.binary_count,
            self.general_integer_count,
            self.continuous_count,
            self.unbounded_column_count
        )?;
        writeln!(
            formatter,
            "Rows       {} ({} equality, {} range)",
            self.row_count, self.equality_row_count, self.range_row_count
        )?;
        write!(formatter, "Nonzeros   {}\nMagnitudes", self.nonzero_count)?;
        for (label, range) in [
            ("matrix", self.matrix_range),
            ("objective", self.objective_range),
            ("bounds", self.bound_range),
            ("right-hand sides", self.right_hand_side_range),
        ] {
            match range {
                Some(MagnitudeRange { minimum, maximum }) => {
                    write!(formatter, "\n  {label:<17}{minimum:.1e} to {maximum:.1e}")?;
                }
                None => write!(formatter, "\n  {label:<17}none")?,
            }
        }
        Ok(())
    }
}
