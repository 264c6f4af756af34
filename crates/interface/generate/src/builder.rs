//! Builds a named model from rows and then columns.

use shunter_model::{Model, ProblemBuilder, Sense};

pub(crate) const INFINITY: f64 = f64::INFINITY;

#[derive(Clone, Copy)]
pub(crate) enum Domain {
    /// From 0 to this upper bound.
    Integer(f64),
    /// From 0 to infinity.
    Continuous,
}

pub(crate) const BINARY: Domain = Domain::Integer(1.0);

struct Row {
    lower: f64,
    upper: f64,
    entries: Vec<(usize, f64)>,
}

#[derive(Default)]
pub(crate) struct ModelBuilder {
    problem: ProblemBuilder,
    rows: Vec<Row>,
    column_names: Vec<String>,
    row_names: Vec<String>,
}

impl ModelBuilder {
    pub fn add_row(&mut self, name: String, lower: f64, upper: f64) -> usize {
        self.row_names.push(name);
        self.rows.push(Row { lower, upper, entries: Vec::new() });
        self.rows.len() - 1
    }

    /// Appends a column. `cost` is in the user's sense, and the rows of `entries` are distinct.
    pub fn add_column(
        &mut self,
        name: String,
        cost: f64,
        domain: Domain,
        entries: impl IntoIterator<Item = (usize, f64)>,
    ) {
        self.column_names.push(name);
        let column = match domain {
            Domain::Integer(upper) => self.problem.add_column(cost, 0.0, upper, true),
            Domain::Continuous => self.problem.add_column(cost, 0.0, INFINITY, false),
        };
        for (row, value) in entries {
            self.rows[row].entries.push((column, value));
        }
    }

    pub fn column_count(&self) -> usize {
        self.column_names.len()
    }

    pub fn build(mut self, name: String, sense: Sense) -> Model {
        for row in self.rows {
            self.problem.add_row(row.lower, row.upper, row.entries);
        }
        self.problem.objective.iter_mut().for_each(|cost| *cost = sense.convert_objective(*cost));
        let Self { problem, column_names, row_names, .. } = self;
        Model { name, sense, problem: problem.build(), column_names, row_names }
    }
}
