//! The MIPLIB solution format.

use std::{
    io::{self, Write},
    path::Path,
};

use super::{Number, file::write_file_atomically};
use crate::Model;

/// Writes `=obj= VALUE` in the model's own sense, then `NAME VALUE` for each nonzero of `values`.
pub fn write_solution(model: &Model, values: &[f64], mut output: impl Write) -> io::Result<()> {
    assert_eq!(values.len(), model.column_names.len(), "values must have one element per column");
    let objective = model.sense.convert_objective(model.problem.compute_objective(values));
    writeln!(output, "=obj= {}", Number(objective))?;
    for (name, &value) in model.column_names.iter().zip(values) {
        if value != 0.0 {
            writeln!(output, "{name} {}", Number(value))?;
        }
    }
    Ok(())
}

/// As [`write_solution`], replacing `path` atomically.
pub fn write_solution_file(model: &Model, values: &[f64], path: &Path) -> io::Result<()> {
    write_file_atomically(path, |output| write_solution(model, values, output))
}
