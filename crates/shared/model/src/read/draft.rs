//! A model under construction, shared by all readers.

use std::{collections::BTreeMap, path::Path};

use super::{
    ParsedModel,
    encoding::{ComposedNames, FileEncoding},
    error::{ParseResult, bail, try_push},
    general::GeneralDraft,
    lines::LineReader,
    logic_draft::LogicDraft,
    names::NameTable,
    objectives::Objective,
    size::ModelSize,
    text::{check_visible, quote_text},
    writer::Writer,
};
use crate::{Logic, Model, ObjectiveLevel, Problem, Sense, SparseMatrix};

const MAX_NONZERO_COUNT: usize = 2_000_000_000;
/// Pairs of an unrestricted count and a further count per stored byte. Compressed real models have
/// less than one row or nonzero per byte.
const ROW_DENSITY_LIMIT: (u64, u64) = (250_000, 1);
const COLUMN_DENSITY_LIMIT: (u64, u64) = (2_000_000, 1);
const NONZERO_DENSITY_LIMIT: (u64, u64) = (2_000_000, 30);
const MAX_WARNING_SUBJECT_COUNT: usize = 10;

pub(super) const UNUSED_COLUMN_WARNING: &str =
    "this column is in no row and not in the objective; check its spelling and letter case";

/// Which vectors of the matrix a format lists one after another.
#[derive(Clone, Copy, Default, PartialEq)]
pub(super) enum Layout {
    #[default]
    ByColumn,
    ByRow,
}

/// A construct that other solvers read differently, at its first occurrence.
struct Warning {
    convention: &'static str,
    line_number: u64,
    subjects: Vec<String>,
    unlisted_count: u64,
}

#[derive(Default)]
pub(super) struct ModelDraft {
    pub name: String,
    pub writer: Option<Writer>,
    pub is_maximization: bool,
    /// In the user's sense, like `objective_offset`.
    pub objective: Vec<f64>,
    pub objective_offset: f64,
    /// In place of those two, for a file with priorities.
    pub objectives: Vec<Objective>,
    pub column_lower: Vec<f64>,
    pub column_upper: Vec<f64>,
    pub is_integer: Vec<bool>,
    pub column_names: NameTable,
    pub row_lower: Vec<f64>,
    pub row_upper: Vec<f64>,
    pub row_names: NameTable,
    /// All N rows of MPS, the objective included.
    pub free_rows: NameTable,
    /// The line number of each row whose side may be rounded above 2^53.
    pub rounded_rows: BTreeMap<usize, u64>,
    pub logic: LogicDraft,
    pub general: GeneralDraft,
    pub layout: Layout,
    pub encoding: FileEncoding,
    composed_column_names: ComposedNames,
    composed_row_names: ComposedNames,
    starts: Vec<u32>,
    indices: Vec<u32>,
    values: Vec<f64>,
    warnings: Vec<Warning>,
}

fn insert_name(
    names: &mut NameTable,
    composed_names: &mut ComposedNames,
    kind: &str,
    name: &[u8],
) -> ParseResult<usize> {
    check_visible(name)?;
    let Some(index) = names.insert_name(name)? else {
        bail!("{kind} {} is defined twice", quote_text(name));
    };
    composed_names.check_name(name, names)?;
    Ok(index)
}

impl ModelDraft {
    /// Appends a continuous, nonnegative column without a cost.
    pub fn add_column(&mut self, name: &[u8]) -> ParseResult<usize> {
        try_push(&mut self.objective, 0.0)?;
        try_push(&mut self.column_lower, 0.0)?;
        try_push(&mut self.column_upper, f64::INFINITY)?;
        try_push(&mut self.is_integer, false)?;
        self.encoding.check_text(name)?;
        insert_name(&mut self.column_names, &mut self.composed_column_names, "column", name)
    }

    pub fn add_row(&mut self, name: &[u8], lower: f64, upper: f64) -> ParseResult<usize> {
        self.encoding.check_text(name)?;
        let row = insert_name(&mut self.row_names, &mut self.composed_row_names, "row", name)?;
        try_push(&mut self.row_lower, lower)?;
        try_push(&mut self.row_upper, upper)?;
        Ok(row)
    }

    /// Starts the next column or row, according to `layout`.
    pub fn start_vector(&mut self) -> ParseResult {
        try_push(&mut self.starts, self.indices.len() as u32)
    }

    /// Appends an entry to the current vector, which must not have one at `index` yet.
    #[inline]
    pub fn add_entry(&mut self, index: usize, value: f64) -> ParseResult {
        if self.indices.len() == MAX_NONZERO_COUNT {
            bail!("the nonzero count exceeds the limit of {MAX_NONZERO_COUNT}");
        }
        if value != 0.0 {
            try_push(&mut self.indices, index as u32)?;
            try_push(&mut self.values, value)?;
        }
        Ok(())
    }

    /// Returns the entries of a column or a row, whichever `layout` lists.
    pub fn list_entries(&self, vector: usize) -> impl Iterator<Item = (usize, f64)> {
        let end = self.starts.get(vector + 1).map_or(self.indices.len(), |&start| start as usize);
        (self.starts[vector] as usize..end)
            .map(|entry| (self.indices[entry] as usize, self.values[entry]))
    }

    /// Yields the row, the column and the value of each entry.
    pub fn iterate_entries(&self) -> impl Iterator<Item = (usize, usize, f64)> {
        (0..self.starts.len()).flat_map(move |vector| {
            self.list_entries(vector).map(move |(index, value)| match self.layout {
                Layout::ByColumn => (index, vector, value),
                Layout::ByRow => (vector, index, value),
            })
        })
    }

    pub fn count_nonzeros(&self) -> usize {
        self.indices.len()
            + self.objectives.iter().map(|objective| objective.entries.len()).sum::<usize>()
    }

    /// Estimates the rows of the linear form, which has about two for each operand, point and product.
    fn count_general_rows(&self) -> usize {
        2 * self.general.item_count
    }

    pub fn get_size(&self) -> ModelSize {
        let LogicDraft { indicators, sets, member_count, semicontinuous_columns, .. } = &self.logic;
        ModelSize {
            row_count: self.row_lower.len() + self.free_rows.count_names(),
            column_count: self.objective.len(),
            nonzero_count: self.count_nonzeros(),
            row_name_bytes: self.row_names.count_bytes() + self.free_rows.count_bytes(),
            column_name_bytes: self.column_names.count_bytes() + self.logic.set_name_bytes,
            indicator_count: indicators.len(),
            disjunction_count: sets.len()
                + member_count
                + semicontinuous_columns.len()
                + self.count_general_rows(),
            objective_count: self.objectives.len(),
            line_buffer_bytes: 0,
        }
    }

    /// Refuses a small compressed file that expands to a large model, and what the caller refuses.
    pub fn check_density(&self, lines: &LineReader) -> ParseResult {
        lines.check_size(self.get_size())?;
        // The linear form has a row for each member of a set.
        let row_count = self.row_lower.len()
            + self.logic.sets.len()
            + self.logic.member_count
            + self.count_general_rows();
        lines.check_expansion("rows", row_count as u64, ROW_DENSITY_LIMIT)?;
        let column_count = self.objective.len() as u64;
        lines.check_expansion("columns", column_count, COLUMN_DENSITY_LIMIT)?;
        lines.check_expansion("nonzeros", self.count_nonzeros() as u64, NONZERO_DENSITY_LIMIT)
    }

    /// Records that `convention` was applied to `subject`. The first subjects are listed, and the
    /// others counted.
    pub fn add_warning(&mut self, convention: &'static str, line_number: u64, subject: &[u8]) {
        match self.warnings.iter_mut().find(|warning| warning.convention == convention) {
            Some(warning) if warning.subjects.len() == MAX_WARNING_SUBJECT_COUNT => {
                warning.unlisted_count += 1;
            }
            Some(warning) => {
                let subject = quote_text(subject);
                if !warning.subjects.contains(&subject) {
                    warning.subjects.push(subject);
                }
            }
            None => {
                let subjects = vec![quote_text(subject)];
                self.warnings.push(Warning {
                    convention,
                    line_number,
                    subjects,
                    unlisted_count: 0,
                });
            }
        }
    }

    pub fn get_sense(&self) -> Sense {
        if self.is_maximization { Sense::Maximize } else { Sense::Minimize }
    }

    pub fn build(
        mut self,
        file_name: &str,
        logic: Logic,
        mut levels: Vec<ObjectiveLevel>,
    ) -> ParsedModel {
        let sense = self.get_sense();
        if let Some(last) = levels.last() {
            self.objective_offset = sense.convert_objective(last.offset);
            for &(column, cost) in &last.entries {
                self.objective[column] = sense.convert_objective(cost);
            }
        }
        if levels.len() == 1 {
            levels.clear();
        }
        self.starts.push(self.indices.len() as u32);
        let sorted = SparseMatrix::from_unsorted(self.starts, self.indices, self.values);
        let transposed = sorted.transpose(match self.layout {
            Layout::ByColumn => self.row_lower.len(),
            Layout::ByRow => self.objective.len(),
        });
        let (columns, rows) = match self.layout {
            Layout::ByColumn => (sorted, transposed),
            Layout::ByRow => (transposed, sorted),
        };
        let problem = Problem {
            objective: self.objective.iter().map(|&cost| sense.convert_objective(cost)).collect(),
            objective_offset: sense.convert_objective(self.objective_offset),
            column_lower: self.column_lower.into(),
            column_upper: self.column_upper.into(),
            is_integer: self.is_integer.into(),
            row_lower: self.row_lower.into(),
            row_upper: self.row_upper.into(),
            columns,
            rows,
        };
        let file_stem = Path::new(file_name).file_prefix().unwrap_or_default().to_string_lossy();
        let model = Model {
            name: if self.name.is_empty() { file_stem.into_owned() } else { self.name },
            sense,
            problem,
            column_names: self.column_names.into_strings(),
            row_names: self.row_names.into_strings(),
        };
        let warnings = self.warnings.iter().map(|warning| warning.describe(file_name)).collect();
        ParsedModel { model, logic, levels, warnings }
    }
}

impl Warning {
    fn describe(&self, file_name: &str) -> String {
        let Self { convention, line_number, subjects, unlisted_count } = self;
        let others =
            if *unlisted_count > 0 { format!(" and {unlisted_count} more") } else { String::new() };
        format!("{file_name}:{line_number}: {}{others}: {convention}", subjects.join(", "))
    }
}
