//! Prints the blocks of each presolved MODEL. `RUST_LOG=trace` shows the levels of the clustering.

use std::{error::Error, path::Path, sync::atomic::AtomicBool, time::Instant};

use shunter_decompose::detect_partition;
use shunter_presolve::{Mode, Options, presolve};

fn main() -> Result<(), Box<dyn Error>> {
    tracing_subscriber::fmt::init();
    for path in std::env::args().skip(1) {
        let model = shunter_model::read_model(Path::new(&path), None)?;
        let result = presolve(&model.problem, &Options::new(Mode::Full), &AtomicBool::new(false));
        let Ok(problem) = result.map(|presolved| presolved.problem) else { continue };
        let started_at = Instant::now();
        let partition = detect_partition(&problem);
        let (duration, size) =
            (started_at.elapsed(), (problem.row_count(), problem.column_count()));
        let summary = partition.map(|partition| partition.summarize_blocks(&problem));
        println!("{path} {size:?} {duration:.2?} {summary:?}");
    }
    Ok(())
}
