//! The MPS writer. It avoids every construct that solvers read differently.
//!
//! The output is free MPS. Short names and numbers also stand at the positions of the fixed format,
//! which CBC assumes for short lines.

use std::{
    borrow::Cow,
    io::{self, Write},
    path::Path,
};

use foldhash::{HashMap, HashSet};

use super::{Number, file::write_file_atomically};
use crate::{Indicator, Logic, Model, Semicontinuous, Sense};

const INFINITY: f64 = f64::INFINITY;

/// Writes `model`. Whitespace in a name becomes `_`, because free MPS cannot express it.
pub fn write_mps(model: &Model, output: impl Write) -> io::Result<()> {
    write_mps_with_logic(model, &Logic::default(), output)
}

/// As [`write_mps`], with `logic` in the sections that Gurobi and CPLEX use.
pub fn write_mps_with_logic(model: &Model, logic: &Logic, output: impl Write) -> io::Result<()> {
    let row_names = replace_whitespace(&model.row_names);
    let mut objective_name = "obj".to_owned();
    while row_names.iter().any(|name| *name == objective_name) {
        objective_name.push('_');
    }
    let column_names = replace_whitespace(&model.column_names);
    MpsWriter { model, logic, output, objective_name, row_names, column_names }.write_sections()
}

/// As [`write_mps`], replacing `path` atomically; compressed if `path` ends in `.gz`.
pub fn write_mps_file(model: &Model, path: &Path) -> io::Result<()> {
    write_file_atomically(path, |output| write_mps(model, output))
}

fn replace_whitespace(names: &[String]) -> Vec<Cow<'_, str>> {
    let is_valid = |name: &str| !name.is_empty() && name.bytes().all(|byte| byte > b' ');
    let mut result: Vec<Cow<str>> = names.iter().map(Cow::from).collect();
    if names.iter().all(|name| is_valid(name)) {
        return result;
    }
    let mut used_names: HashSet<String> = names.iter().cloned().collect();
    for name in result.iter_mut().filter(|name| !is_valid(name)) {
        let mut replacement = name.replace(|character: char| character <= ' ', "_");
        while !used_names.insert(replacement.clone()) {
            replacement.push('_');
        }
        *name = replacement.into();
    }
    result
}

/// A row as MPS states it.
struct RowForm {
    kind: char,
    right_hand_side: f64,
    range: Option<f64>,
}

impl RowForm {
    fn from_bounds(lower: f64, upper: f64) -> Self {
        let (kind, right_hand_side, range) = match (lower, upper) {
            _ if lower == upper => ('E', lower, None),
            _ if lower == -INFINITY => ('L', upper, None),
            (_, INFINITY) => ('G', lower, None),
            // The reader derives one bound from the other; the larger one loses no digits that way.
            _ if lower.abs() <= upper.abs() => ('G', lower, Some(upper - lower)),
            _ => ('L', upper, Some(upper - lower)),
        };
        Self { kind, right_hand_side, range }
    }
}

struct MpsWriter<'a, W> {
    model: &'a Model,
    logic: &'a Logic,
    output: W,
    objective_name: String,
    row_names: Vec<Cow<'a, str>>,
    column_names: Vec<Cow<'a, str>>,
}

fn write_entry(output: &mut impl Write, owner: &str, row: &str, value: f64) -> io::Result<()> {
    writeln!(output, "    {owner:<8}  {row:<8}  {}", Number(value))
}

impl<W: Write> MpsWriter<'_, W> {
    fn write_sections(mut self) -> io::Result<()> {
        let problem = &self.logic.enforce_indicators(&self.model.problem, |_| true);
        let rows: Vec<RowForm> = (problem.row_lower.iter().zip(problem.row_upper.iter()))
            .map(|(&lower, &upper)| RowForm::from_bounds(lower, upper))
            .collect();
        writeln!(self.output, "NAME          {}", self.model.name.replace(char::is_control, " "))?;
        if self.model.sense == Sense::Maximize {
            writeln!(self.output, "OBJSENSE\n    MAX")?;
        }
        writeln!(self.output, "ROWS\n N  {}", self.objective_name)?;
        for (row, name) in rows.iter().zip(&self.row_names) {
            if row.range.is_some_and(|range| range < 0.0) {
                let message = format!("row {name} has crossed bounds, which MPS cannot express");
                return Err(io::Error::new(io::ErrorKind::InvalidInput, message));
            }
            writeln!(self.output, " {}  {name}", row.kind)?;
        }
        self.write_columns()?;
        self.write_row_values(&rows)?;
        writeln!(self.output, "BOUNDS")?;
        let domains: HashMap<_, _> =
            self.logic.semicontinuous.iter().map(|domain| (domain.column, *domain)).collect();
        for column in 0..problem.column_count() {
            self.write_bounds(column, domains.get(&column))?;
        }
        self.write_logic()?;
        writeln!(self.output, "ENDATA")
    }

    fn write_columns(&mut self) -> io::Result<()> {
        let (problem, output) = (&self.model.problem, &mut self.output);
        writeln!(output, "COLUMNS")?;
        let mut columns = self.column_names.iter().enumerate();
        for block in problem.is_integer.chunk_by(|a, b| a == b) {
            if block[0] {
                writeln!(output, "    MARKER    'MARKER'                 'INTORG'")?;
            }
            for (column, name) in columns.by_ref().take(block.len()) {
                let cost = self.model.sense.convert_objective(problem.objective[column]);
                if cost != 0.0 || problem.get_column(column).is_empty() {
                    write_entry(output, name, &self.objective_name, cost)?;
                }
                for (row, value) in problem.get_column(column).iter() {
                    write_entry(output, name, &self.row_names[row], value)?;
                }
            }
            if block[0] {
                writeln!(output, "    MARKER    'MARKER'                 'INTEND'")?;
            }
        }
        Ok(())
    }

    fn write_row_values(&mut self, rows: &[RowForm]) -> io::Result<()> {
        let output = &mut self.output;
        writeln!(output, "RHS")?;
        let constant = self.model.sense.convert_objective(self.model.problem.objective_offset);
        if constant != 0.0 {
            write_entry(output, "RHS", &self.objective_name, -constant)?;
        }
        for (row, name) in rows.iter().zip(&self.row_names) {
            if row.right_hand_side != 0.0 {
                write_entry(output, "RHS", name, row.right_hand_side)?;
            }
        }
        if rows.iter().any(|row| row.range.is_some()) {
            writeln!(output, "RANGES")?;
        }
        for (row, name) in rows.iter().zip(&self.row_names) {
            if let Some(range) = row.range {
                write_entry(output, "RNG", name, range)?;
            }
        }
        Ok(())
    }

    fn write_logic(&mut self) -> io::Result<()> {
        let (Logic { sets, indicators, .. }, output) = (self.logic, &mut self.output);
        if !sets.is_empty() {
            writeln!(output, "SOS")?;
        }
        for set in sets {
            writeln!(output, " S{} {}", set.order, set.name.replace(' ', "_"))?;
            for (weight, &column) in (1..).zip(&set.columns) {
                writeln!(output, "    {:<8}  {weight}", self.column_names[column])?;
            }
        }
        if !indicators.is_empty() {
            writeln!(output, "INDICATORS")?;
        }
        for Indicator { condition, row, .. } in indicators {
            let (row, column) = (&self.row_names[*row], &self.column_names[condition.column]);
            writeln!(output, " IF {row:<8}  {column:<8}  {}", u8::from(condition.value))?;
        }
        Ok(())
    }

    fn write_bounds(&mut self, column: usize, domain: Option<&Semicontinuous>) -> io::Result<()> {
        let (problem, name) = (&self.model.problem, &self.column_names[column]);
        let (lower, upper) = (problem.column_lower[column], problem.column_upper[column]);
        let mut write_bound = |kind: &str, value: Option<f64>| match value {
            Some(value) => writeln!(self.output, " {kind} BND       {name:<8}  {}", Number(value)),
            None => writeln!(self.output, " {kind} BND       {name}"),
        };
        if let Some(domain) = domain {
            write_bound("LO", Some(domain.lower.max(-1e30)))?;
            return write_bound("SC", Some(domain.upper.min(1e30)));
        }
        if lower == upper {
            return write_bound("FX", Some(lower));
        }
        if (lower, upper) == (-INFINITY, INFINITY) {
            return write_bound("FR", None);
        }
        if lower == -INFINITY {
            write_bound("MI", None)?;
        } else if lower != 0.0 || upper < 0.0 {
            write_bound("LO", Some(lower))?;
        }
        if upper < INFINITY {
            write_bound("UP", Some(upper))?;
        } else if problem.is_integer[column] {
            write_bound("PL", None)?;
        }
        Ok(())
    }
}
