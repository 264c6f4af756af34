//! The MIPLIB solution format.

use std::io::{self, Write};

use super::Number;
use crate::{Model, named_solution::VIOLATED_ROW_COMMENT};

/// Writes `=obj= VALUE` in the model's own sense, then `NAME VALUE` for each nonzero of `values`.
pub fn write_solution(model: &Model, values: &[f64], output: impl Write) -> io::Result<()> {
    assert_eq!(values.len(), model.column_names.len(), "values must have one element per column");
    let objective = model.sense.convert_objective(model.problem.compute_objective(values));
    let entries = model.column_names.iter().zip(values).filter(|&(_, &value)| value != 0.0);
    write_named_values(objective, None, entries, output)
}

pub fn write_named_values<'a>(
    objective: f64,
    violated_row_count: Option<usize>,
    entries: impl Iterator<Item = (&'a String, &'a f64)>,
    mut output: impl Write,
) -> io::Result<()> {
    let comment = violated_row_count.map(|count| format!(" {VIOLATED_ROW_COMMENT} {count}"));
    writeln!(output, "=obj= {}{}", Number(objective), comment.unwrap_or_default())?;
    for (name, &value) in entries {
        writeln!(output, "{name} {}", Number(value))?;
    }
    Ok(())
}
