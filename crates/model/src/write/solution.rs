//! The MIPLIB solution format.

use std::io::{self, Write};

use super::Number;
use crate::Model;

/// Writes `=obj= VALUE` in the model's own sense, then `NAME VALUE` for each nonzero of `values`.
pub fn write_solution(model: &Model, values: &[f64], output: impl Write) -> io::Result<()> {
    assert_eq!(values.len(), model.column_names.len(), "values must have one element per column");
    let objective = model.sense.convert_objective(model.problem.compute_objective(values));
    let entries = model.column_names.iter().zip(values).filter(|&(_, &value)| value != 0.0);
    write_named_values(objective, entries, output)
}

pub fn write_named_values<'a>(
    objective: f64,
    entries: impl Iterator<Item = (&'a String, &'a f64)>,
    mut output: impl Write,
) -> io::Result<()> {
    writeln!(output, "=obj= {}", Number(objective))?;
    for (name, &value) in entries {
        writeln!(output, "{name} {}", Number(value))?;
    }
    Ok(())
}
