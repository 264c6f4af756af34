//! The MPS writer. It avoids every construct that solvers read differently.
//!
//! The output is free MPS. Short names and numbers also stand at the positions of the fixed format,
//! which CBC assumes for short lines.

use std::{
    borrow::Cow,
    io::{self, Write},
    path::Path,
};

use foldhash::HashMap;

use super::{
    Number,
    file::write_file_atomically,
    names::{convert_set_name, find_unused_name, list_column_names, list_row_names},
};
use crate::{
    Indicator, Logic, Model, Semicontinuous, Sense,
    read::decimal_sum::{add_file_numbers, count_digits},
};

const INFINITY: f64 = f64::INFINITY;

/// Writes `model`. A name that free MPS cannot express is changed (`docs/user/formats.md`, MPS).
pub fn write_mps(model: &Model, output: impl Write) -> io::Result<()> {
    write_mps_with_logic(model, &Logic::default(), output)
}

/// As [`write_mps`], with `logic` in the sections that Gurobi and CPLEX use.
pub fn write_mps_with_logic(model: &Model, logic: &Logic, output: impl Write) -> io::Result<()> {
    let (row_names, column_names) = (list_row_names(model), list_column_names(model, logic));
    let objective_name = find_unused_name("obj", &row_names);
    MpsWriter { model, logic, output, objective_name, row_names, column_names }.write_sections()
}

/// Returns the column names that [`write_mps`] writes.
pub fn list_mps_column_names(model: &Model) -> Vec<String> {
    list_column_names(model, &Logic::default()).into_iter().map(Cow::into_owned).collect()
}

/// As [`write_mps`], replacing `path` atomically; compressed if `path` ends in `.gz`.
pub fn write_mps_file(model: &Model, path: &Path) -> io::Result<()> {
    write_file_atomically(path, |output| write_mps(model, output))
}

/// A row as MPS states it.
struct RowForm {
    kind: char,
    right_hand_side: f64,
    range: Option<f64>,
}

impl RowForm {
    fn from_bounds(lower: f64, upper: f64) -> Self {
        let (kind, right_hand_side) = match (lower, upper) {
            _ if lower == upper => ('E', lower),
            _ if lower == -INFINITY => ('L', upper),
            (_, INFINITY) => ('G', lower),
            _ => return Self::from_range(lower, upper),
        };
        Self { kind, right_hand_side, range: None }
    }

    /// Chooses the stated side and the width from which the reader derives the other side exactly.
    /// If there are none, it derives the side with more digits.
    fn from_range(lower: f64, upper: f64) -> Self {
        let mut forms = [('G', lower, 1.0, upper), ('L', upper, -1.0, lower)];
        // Solvers that add in binary lose no digits if they derive the larger side.
        if lower.abs() > upper.abs() {
            forms.reverse();
        }
        let width = add_file_numbers(upper, -lower);
        for range in [width, width.next_up(), width.next_down()] {
            for (kind, right_hand_side, direction, other_side) in forms {
                if add_file_numbers(right_hand_side, direction * range) == other_side {
                    return Self { kind, right_hand_side, range: Some(range) };
                }
            }
        }
        let (kind, right_hand_side, ..) =
            forms[usize::from(count_digits(forms[1].1) < count_digits(forms[0].1))];
        Self { kind, right_hand_side, range: Some(width) }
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
        let set_name = find_unused_name("BND", &self.column_names);
        for column in 0..problem.column_count() {
            self.write_bounds(&set_name, column, domains.get(&column))?;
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
        let set_name = find_unused_name("RHS", &self.row_names);
        writeln!(output, "RHS")?;
        let constant = self.model.sense.convert_objective(self.model.problem.objective_offset);
        if constant != 0.0 {
            write_entry(output, &set_name, &self.objective_name, -constant)?;
        }
        for (row, name) in rows.iter().zip(&self.row_names) {
            if row.right_hand_side != 0.0 {
                write_entry(output, &set_name, name, row.right_hand_side)?;
            }
        }
        if rows.iter().any(|row| row.range.is_some()) {
            writeln!(output, "RANGES")?;
        }
        let set_name = find_unused_name("RNG", &self.row_names);
        for (row, name) in rows.iter().zip(&self.row_names) {
            if let Some(range) = row.range {
                write_entry(output, &set_name, name, range)?;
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
            writeln!(output, " S{} {}", set.order, convert_set_name(&set.name))?;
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

    fn write_bounds(
        &mut self,
        set_name: &str,
        column: usize,
        domain: Option<&Semicontinuous>,
    ) -> io::Result<()> {
        let (problem, name) = (&self.model.problem, &self.column_names[column]);
        let (lower, upper) = (problem.column_lower[column], problem.column_upper[column]);
        let mut write_bound = |kind: &str, value: Option<f64>| match value {
            Some(value) => {
                writeln!(self.output, " {kind} {set_name:<8}  {name:<8}  {}", Number(value))
            }
            None => writeln!(self.output, " {kind} {set_name:<8}  {name}"),
        };
        if let Some(domain) = domain {
            write_bound("LO", Some(domain.lower.max(-1e30)))?;
            // HiGHS drops the integrality of a column with an SC bound.
            let kind = if problem.is_integer[column] { "SI" } else { "SC" };
            return write_bound(kind, Some(domain.upper.min(1e30)));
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
