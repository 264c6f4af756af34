//! Builds the result of a step that keeps all columns: it appends implied rows and defined integer columns.
//!
//! The checker confirms such a step from its operations alone, so a new step of this kind needs no code there.

use std::collections::BTreeMap;

use serde::{Deserialize, Serialize};
use serde_json::json;
use shunter_model::{
    EXACT_INTEGER_LIMIT, Problem, SparseMatrix, add_decimals_exactly, multiply_decimals_exactly,
};

use crate::{
    column_map::ColumnMap,
    steps::{Context, StepResult},
};

/// `lower <= entries * x <= upper`. The columns are distinct, and no coefficient is 0.
#[derive(Clone, Debug, PartialEq)]
pub(crate) struct Row {
    pub lower: f64,
    pub upper: f64,
    pub entries: Vec<(u32, f64)>,
}

impl Row {
    /// Adds up the coefficients of equal columns in `terms`, which are small integers.
    pub fn from_terms(lower: f64, upper: f64, terms: impl IntoIterator<Item = (u32, f64)>) -> Self {
        let mut entries = Vec::from_iter(terms);
        entries.sort_unstable_by_key(|entry| entry.0);
        entries.dedup_by(|next, kept| {
            kept.1 += if next.0 == kept.0 { next.1 } else { 0.0 };
            next.0 == kept.0
        });
        entries.retain(|entry| entry.1 != 0.0);
        Self { lower, upper, entries }
    }
}

/// The value of an appended column. Its terms may include earlier appended ones.
#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
pub(crate) struct Definition {
    pub terms: Vec<(u32, f64)>,
    pub constant: f64,
}

#[derive(Clone, Debug, Default, PartialEq, Serialize, Deserialize)]
pub(crate) struct Definitions(pub Vec<Definition>);

impl Definitions {
    pub fn append_values(&self, mut values: Vec<f64>) -> Vec<f64> {
        for Definition { terms, constant } in &self.0 {
            let products = terms.iter().map(|&(column, value)| value * values[column as usize]);
            values.push(products.sum::<f64>() + constant);
        }
        values
    }

    pub fn remove_values<'a>(&self, values: &'a [f64]) -> &'a [f64] {
        &values[..values.len() - self.0.len()]
    }
}

/// An entry of the proof. Rows and columns have the indices of the result.
#[derive(Serialize)]
#[serde(tag = "kind", rename_all = "snake_case")]
enum Operation {
    /// The next `row_count` rows hold at each point of `premises`, the column bounds and integrality.
    ImpliedRows { row_count: usize, premises: Vec<u32> },
    /// The next row is `terms - column = 0` for the next column, until a substitution rewrites it.
    DefinedColumn { terms: Vec<(u32, i64)> },
    /// `multiple` times the definition of `column` was subtracted from `row`.
    Substitution { row: u32, column: u32, multiple: f64 },
}

struct DefinedColumn {
    lower: f64,
    upper: f64,
    /// The index of its equation in `Extension::appended_rows`.
    row_offset: usize,
}

pub(crate) struct Extension<'a> {
    context: &'a Context<'a>,
    appended_rows: Vec<Row>,
    defined_columns: Vec<DefinedColumn>,
    /// The entries of rows after their substitutions.
    rewritten_rows: BTreeMap<u32, BTreeMap<u32, f64>>,
    /// Empty unless the context is audited.
    operations: Vec<Operation>,
}

impl<'a> Extension<'a> {
    pub fn new(context: &'a Context) -> Self {
        Self {
            context,
            appended_rows: Vec::new(),
            defined_columns: Vec::new(),
            rewritten_rows: BTreeMap::new(),
            operations: Vec::new(),
        }
    }

    /// Returns the index that the next appended row gets.
    pub fn get_next_row(&self) -> u32 {
        (self.context.problem.row_count() + self.appended_rows.len()) as u32
    }

    /// Appends `rows`, which hold at each point that satisfies the earlier rows `premises`, the column bounds and
    /// integrality. The checker solves that subproblem for each row, so it has to be small.
    pub fn append_implied_rows(&mut self, rows: Vec<Row>, premises: Vec<u32>) {
        if !rows.is_empty() {
            self.record_operation(Operation::ImpliedRows { row_count: rows.len(), premises });
            self.appended_rows.extend(rows);
        }
    }

    /// Appends an integer column that presolve keeps, and the equation `terms - column = 0`. Returns the column.
    /// `terms` have distinct integer columns and nonzero coefficients.
    pub fn append_defined_column(&mut self, terms: &[(u32, i64)]) -> u32 {
        let problem = &self.context.problem;
        let column = (problem.column_count() + self.defined_columns.len()) as u32;
        let mut entries =
            Vec::from_iter(terms.iter().map(|&(column, value)| (column, value as f64)));
        let [lower, upper] = [-1.0, 1.0].map(|sign| self.compute_sum_bound(&entries, sign));
        entries.push((column, -1.0));
        let row_offset = self.appended_rows.len();
        self.defined_columns.push(DefinedColumn { lower, upper, row_offset });
        self.appended_rows.push(Row { lower: 0.0, upper: 0.0, entries });
        self.record_operation(Operation::DefinedColumn { terms: terms.to_vec() });
        column
    }

    /// Returns the upper bound of `entries` for `sign` 1, and the lower one for -1. An inexact bound is infinite.
    fn compute_sum_bound(&self, entries: &[(u32, f64)], sign: f64) -> f64 {
        let terms = entries.iter().map(|&(column, value)| {
            let (lower, upper) = self.get_integer_bounds(column as usize);
            value * if value * sign > 0.0 { upper } else { lower }
        });
        let is_exact = terms.clone().map(f64::abs).sum::<f64>() < EXACT_INTEGER_LIMIT;
        if is_exact { terms.sum::<f64>() + 0.0 } else { sign * f64::INFINITY }
    }

    fn get_integer_bounds(&self, column: usize) -> (f64, f64) {
        let problem = &self.context.problem;
        match column.checked_sub(problem.column_count()) {
            Some(index) => (self.defined_columns[index].lower, self.defined_columns[index].upper),
            None => {
                assert!(problem.is_integer[column], "column={column} of a sum is continuous");
                (problem.column_lower[column].ceil(), problem.column_upper[column].floor())
            }
        }
    }

    /// Replaces `multiple` times the terms of the defined `column` in `row` by that column. `row` is an input row,
    /// or defines a later column. Returns false and changes nothing if a coefficient would be inexact.
    pub fn substitute_definition(&mut self, row: u32, column: u32, multiple: f64) -> bool {
        let problem = &self.context.problem;
        let definition = &self.defined_columns[column as usize - problem.column_count()];
        let row_offset = (row as usize).checked_sub(problem.row_count());
        assert!(
            row_offset.is_none_or(|offset| offset > definition.row_offset),
            "row={row} precedes column={column}"
        );
        let entries = self.rewritten_rows.entry(row).or_insert_with(|| match row_offset {
            Some(offset) => self.appended_rows[offset].entries.iter().copied().collect(),
            None => problem
                .get_row(row as usize)
                .iter()
                .map(|(column, value)| (column as u32, value))
                .collect(),
        });
        let subtract_term = |&(column, value): &(u32, f64)| {
            let term = match value.abs() == 1.0 {
                true => value * multiple,
                false => multiply_decimals_exactly(value, multiple)?,
            };
            let current = entries.get(&column).copied().unwrap_or(0.0);
            Some((
                column,
                if current == term { 0.0 } else { add_decimals_exactly(current, -term)? },
            ))
        };
        let terms = self.appended_rows[definition.row_offset].entries.iter();
        let Some(changes) = terms.map(subtract_term).collect::<Option<Vec<_>>>() else {
            return false;
        };
        for (column, value) in changes {
            _ = if value == 0.0 { entries.remove(&column) } else { entries.insert(column, value) };
        }
        self.record_operation(Operation::Substitution { row, column, multiple });
        true
    }

    fn record_operation(&mut self, operation: Operation) {
        if self.context.is_audited {
            self.operations.push(operation);
        }
    }

    /// Returns `None` if nothing was appended.
    pub fn finish(mut self, summary: String) -> Option<StepResult> {
        if self.appended_rows.is_empty() {
            return None;
        }
        let get_terms = |column: &DefinedColumn| {
            let entries = &self.appended_rows[column.row_offset].entries;
            Definition { terms: entries[..entries.len() - 1].to_vec(), constant: 0.0 }
        };
        let definitions = Definitions(self.defined_columns.iter().map(get_terms).collect());
        shunter_parallel::update_elements(&mut self.appended_rows, |_, row| {
            row.entries.sort_unstable_by_key(|entry| entry.0);
        });
        let problem = self.build_problem();
        let new_columns = self.context.problem.column_count() as u32..problem.column_count() as u32;
        Some(StepResult {
            problem,
            map: ColumnMap::Extension(definitions),
            kept_columns: self.context.kept_columns.iter().copied().chain(new_columns).collect(),
            summary,
            proof: (self.context.is_audited)
                .then(|| json!({"method": "extension", "operations": self.operations})),
        })
    }

    fn build_problem(&self) -> Problem {
        let Self { appended_rows, defined_columns, rewritten_rows, .. } = self;
        let input = &self.context.problem;
        let iterate_row = |row: usize| {
            let rewritten = rewritten_rows.get(&(row as u32));
            let appended = row.checked_sub(input.row_count()).map(|offset| &appended_rows[offset]);
            let unchanged = (rewritten.is_none() && appended.is_none()).then(|| input.get_row(row));
            let rewritten =
                rewritten.into_iter().flatten().map(|(&column, &value)| (column, value));
            let appended = appended
                .filter(|_| !rewritten_rows.contains_key(&(row as u32)))
                .into_iter()
                .flat_map(|row| row.entries.iter().copied());
            let changed = rewritten.chain(appended).map(|(column, value)| (column as usize, value));
            unchanged.into_iter().flat_map(|entries| entries.iter()).chain(changed)
        };
        let lengths = (0..self.get_next_row() as usize).map(|row| iterate_row(row).count() as u32);
        let rows = SparseMatrix::from_vectors(lengths, iterate_row);
        let extend_columns = |values: &[f64], get_value: fn(&DefinedColumn) -> f64| {
            values.iter().copied().chain(defined_columns.iter().map(get_value)).collect()
        };
        let extend_rows = |values: &[f64], get_value: fn(&Row) -> f64| {
            values.iter().copied().chain(appended_rows.iter().map(get_value)).collect()
        };
        let new_flags = defined_columns.iter().map(|_| true);
        Problem {
            objective: extend_columns(&input.objective, |_| 0.0),
            objective_offset: input.objective_offset,
            column_lower: extend_columns(&input.column_lower, |column| column.lower),
            column_upper: extend_columns(&input.column_upper, |column| column.upper),
            is_integer: input.is_integer.iter().copied().chain(new_flags).collect(),
            row_lower: extend_rows(&input.row_lower, |row| row.lower),
            row_upper: extend_rows(&input.row_upper, |row| row.upper),
            columns: rows.transpose(input.column_count() + defined_columns.len()),
            rows,
        }
    }
}
