//! The numerical problem, and the user's model around it.

use serde::{Deserialize, Serialize};

use crate::{Array, SparseMatrix, SparseVector};

/// Minimize `objective * x + objective_offset` subject to `row_lower <= A x <= row_upper` and
/// `column_lower <= x <= column_upper`. A missing bound is infinite. Cloning copies no arrays.
#[derive(Clone, Debug, PartialEq)]
pub struct Problem {
    pub objective: Array<f64>,
    pub objective_offset: f64,
    pub column_lower: Array<f64>,
    pub column_upper: Array<f64>,
    pub is_integer: Array<bool>,
    pub row_lower: Array<f64>,
    pub row_upper: Array<f64>,
    /// `A` by column. Indices are strictly ascending in each vector, and no value is zero.
    pub columns: SparseMatrix,
    /// The transpose of `columns`.
    pub rows: SparseMatrix,
}

impl Problem {
    #[inline]
    pub fn column_count(&self) -> usize {
        self.objective.len()
    }

    #[inline]
    pub fn row_count(&self) -> usize {
        self.row_lower.len()
    }

    #[inline]
    pub fn nonzero_count(&self) -> usize {
        self.columns.values.len()
    }

    #[inline]
    pub fn get_column(&self, column: usize) -> SparseVector<'_> {
        self.columns.get_vector(column)
    }

    #[inline]
    pub fn get_row(&self, row: usize) -> SparseVector<'_> {
        self.rows.get_vector(row)
    }

    /// Returns whether `row` is an equation, or a range as narrow as one with an allowance. This is for
    /// the detection of structure: no deduction may take such a range for an equation.
    #[inline]
    pub fn is_narrow_row(&self, row: usize) -> bool {
        const MAX_WIDTH: f64 = 3e-6;
        self.row_upper[row] - self.row_lower[row] <= MAX_WIDTH
    }
}

/// Builds a [`Problem`] from columns and then rows.
#[derive(Clone, Debug, Default)]
pub struct ProblemBuilder {
    pub objective: Vec<f64>,
    pub objective_offset: f64,
    pub column_lower: Vec<f64>,
    pub column_upper: Vec<f64>,
    pub is_integer: Vec<bool>,
    row_lower: Vec<f64>,
    row_upper: Vec<f64>,
    row_ends: Vec<u32>,
    indices: Vec<u32>,
    values: Vec<f64>,
}

impl ProblemBuilder {
    /// Appends a column and returns its index.
    pub fn add_column(&mut self, cost: f64, lower: f64, upper: f64, is_integer: bool) -> usize {
        self.objective.push(cost);
        self.column_lower.push(lower);
        self.column_upper.push(upper);
        self.is_integer.push(is_integer);
        self.objective.len() - 1
    }

    /// Appends a row of `(column, coefficient)` entries with distinct columns, and returns its index.
    pub fn add_row(
        &mut self,
        lower: f64,
        upper: f64,
        entries: impl IntoIterator<Item = (usize, f64)>,
    ) -> usize {
        for (column, value) in entries.into_iter().filter(|&(_, value)| value != 0.0) {
            self.indices.push(column as u32);
            self.values.push(value);
        }
        self.row_ends.push(u32::try_from(self.indices.len()).expect("nonzero count exceeds u32"));
        self.row_lower.push(lower);
        self.row_upper.push(upper);
        self.row_lower.len() - 1
    }

    pub fn build(self) -> Problem {
        let starts = std::iter::once(0).chain(self.row_ends).collect();
        let rows = SparseMatrix::from_unsorted(starts, self.indices, self.values);
        let columns = rows.transpose(self.objective.len());
        debug_assert!(
            (0..columns.vector_count())
                .all(|column| columns.get_vector(column).indices.is_sorted_by(|a, b| a < b)),
            "a row names one column twice"
        );
        Problem {
            rows,
            columns,
            objective: self.objective.into(),
            objective_offset: self.objective_offset,
            column_lower: self.column_lower.into(),
            column_upper: self.column_upper.into(),
            is_integer: self.is_integer.into(),
            row_lower: self.row_lower.into(),
            row_upper: self.row_upper.into(),
        }
    }
}

/// The objective sense that the user wrote.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
#[serde(rename_all = "snake_case")]
pub enum Sense {
    Minimize,
    Maximize,
}

impl Sense {
    /// Converts an objective value between the user's sense and minimization, in either direction.
    pub fn convert_objective(self, value: f64) -> f64 {
        match self {
            Self::Minimize => value,
            Self::Maximize => 0.0 - value,
        }
    }
}

/// A problem with the user's names and objective sense.
#[derive(Clone, Debug, PartialEq)]
pub struct Model {
    pub name: String,
    pub sense: Sense,
    /// For [`Sense::Maximize`], the objective and its offset are negated.
    pub problem: Problem,
    pub column_names: Vec<String>,
    pub row_names: Vec<String>,
}
