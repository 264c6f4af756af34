//! Times the reader: `read_model FORMAT FILE...`.

use std::time::Instant;

use clap::ValueEnum;
use shunter_model::{Format, read_model_with_warnings};

fn main() -> Result<(), String> {
    let mut arguments = std::env::args().skip(1);
    let format = Format::from_str(&arguments.next().ok_or("usage: FORMAT FILE...")?, true)?;
    for path in arguments {
        let start = Instant::now();
        let parsed =
            read_model_with_warnings(&path, Some(format)).map_err(|error| error.to_string())?;
        let (seconds, problem) = (start.elapsed().as_secs_f64(), &parsed.model.problem);
        let (rows, columns) = (problem.row_count(), problem.column_count());
        println!(
            "{path}: {rows} x {columns}, {} nonzeros, {seconds:.3} s",
            problem.nonzero_count()
        );
        parsed.warnings.iter().for_each(|warning| println!("  warning: {warning}"));
    }
    Ok(())
}
