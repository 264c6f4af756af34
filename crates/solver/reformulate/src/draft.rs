//! The linear model under construction.

use std::collections::BTreeMap;

use shunter_model::{Model, Problem, ProblemBuilder, is_integer};

use crate::job_model::{JobModel, Mapping};

#[derive(Clone)]
pub(crate) struct Row {
    pub lower: f64,
    pub upper: f64,
    pub entries: Vec<(usize, f64)>,
}

impl Row {
    /// Returns `direction * entries <= direction * side`, for a `direction` of 1 or -1.
    pub fn from_side(entries: Vec<(usize, f64)>, direction: f64, side: f64) -> Self {
        match direction > 0.0 {
            true => Self { lower: f64::NEG_INFINITY, upper: side, entries },
            false => Self { lower: side, upper: f64::INFINITY, entries },
        }
    }
}

#[derive(Clone)]
pub(crate) struct Draft {
    /// Its problem stays the user's. Its names include the auxiliary ones.
    pub model: Model,
    /// All columns, and no rows.
    pub columns: ProblemBuilder,
    /// The changed and the auxiliary rows.
    pub rows: BTreeMap<usize, Row>,
    pub mapping: Mapping,
}

impl Draft {
    pub fn new(model: Model) -> Self {
        let (problem, mut columns) = (&model.problem, ProblemBuilder::default());
        columns.objective = problem.objective.to_vec();
        columns.objective_offset = problem.objective_offset;
        columns.column_lower = problem.column_lower.to_vec();
        columns.column_upper = problem.column_upper.to_vec();
        columns.is_integer = problem.is_integer.to_vec();
        let mapping = Mapping {
            objective: columns.objective.clone(),
            objective_offset: columns.objective_offset,
            ..Mapping::default()
        };
        Self { model, columns, rows: BTreeMap::new(), mapping }
    }

    pub fn copy_row(&self, row: usize) -> Row {
        let problem = &self.model.problem;
        self.rows.get(&row).cloned().unwrap_or_else(|| Row {
            lower: problem.row_lower[row],
            upper: problem.row_upper[row],
            entries: problem.get_row(row).iter().collect(),
        })
    }

    pub fn has_integer_activity(&self, entries: &[(usize, f64)]) -> bool {
        entries.iter().all(|&(column, value)| self.columns.is_integer[column] && is_integer(value))
    }

    /// Appends a column with the lower bound 0. The caller appends its definition to `mapping`.
    pub fn add_column(&mut self, name: String, cost: f64, upper: f64, is_integer: bool) -> usize {
        self.model.column_names.push(name);
        self.columns.add_column(cost, 0.0, upper, is_integer)
    }

    pub fn add_row(&mut self, name: String, row: Row) {
        self.rows.insert(self.model.row_names.len(), row);
        self.model.row_names.push(name);
    }

    pub fn build_problem(&self) -> Problem {
        let mut builder = self.columns.clone();
        for row in 0..self.model.row_names.len() {
            let Row { lower, upper, entries } = self.copy_row(row);
            builder.add_row(lower, upper, entries);
        }
        builder.build()
    }

    pub fn into_job_model(self) -> JobModel {
        let problem = self.build_problem();
        JobModel {
            linear: Model { problem, ..self.model },
            mapping: Some(self.mapping),
            literal_sides: Default::default(),
        }
    }
}
