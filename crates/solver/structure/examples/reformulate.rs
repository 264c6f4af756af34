//! Runs the stage on a model file, prints its reports, and optionally writes the result.
//!
//! Usage: reformulate MODEL [OUTPUT.mps]. `RUST_LOG=debug` shows the time of each step.

use std::{error::Error, path::Path, sync::atomic::AtomicBool, time::Instant};

use shunter_model::{Model, Sense, apply_allowances, read_model, write_mps_file};
use shunter_parallel::ThreadPool;
use shunter_structure::{Options, reformulate_problem};

#[global_allocator]
static ALLOCATOR: mimalloc::MiMalloc = mimalloc::MiMalloc;

fn main() -> Result<(), Box<dyn Error>> {
    let filter = tracing_subscriber::EnvFilter::from_default_env();
    tracing_subscriber::fmt()
        .with_env_filter(filter)
        .with_timer(tracing_subscriber::fmt::time::uptime())
        .init();
    let mut arguments = std::env::args().skip(1);
    let model = read_model(Path::new(&arguments.next().ok_or("MODEL is missing")?), None)?;
    let (canonical, _) = apply_allowances(&model.problem, &Default::default(), &Default::default());
    let (canonical, start_time) = (canonical.round_integer_rows(), Instant::now());
    let result = ThreadPool::for_nonzero_count(canonical.nonzero_count())
        .run_work(|| reformulate_problem(&canonical, &Options::default(), &AtomicBool::new(false)));
    println!(
        "nonzeros={} seconds={:.4}",
        canonical.nonzero_count(),
        start_time.elapsed().as_secs_f64()
    );
    let Some(result) = result else { return Ok(()) };
    result.reformulation.get_reports().iter().for_each(|report| println!("{report}"));
    if let Some(output_path) = arguments.next() {
        let problem = result.problem;
        let column_names = (0..problem.column_count()).map(|column| format!("c{column}")).collect();
        let row_names = (0..problem.row_count()).map(|row| format!("r{row}")).collect();
        let model =
            Model { name: model.name, sense: Sense::Minimize, problem, column_names, row_names };
        write_mps_file(&model, Path::new(&output_path))?;
    }
    Ok(())
}
