//! Prints the reduced size and the presolve time of a canonical model as JSON.
//!
//! Usage: `reduce MODEL [REDUCED_MPS [REDUCED_VALUES]]`. `REDUCED_VALUES` holds one number for each
//! reduced column; the point is postsolved and verified. With `SHUNTER_LOG` set, it logs each reduction.

use std::{error::Error, path::Path, sync::atomic::AtomicBool, time::Instant};

use shunter_acceptance::accept_solution;
use shunter_model::{Model, Sense, apply_allowances, read_model, write_mps_file};
use shunter_parallel::ThreadPool;
use shunter_presolve::{Mode, Options, presolve};

#[global_allocator]
static ALLOCATOR: mimalloc::MiMalloc = mimalloc::MiMalloc;

fn main() -> Result<(), Box<dyn Error>> {
    let arguments: Vec<String> = std::env::args().skip(1).collect();
    if std::env::var_os("SHUNTER_LOG").is_some() {
        let logger = tracing_subscriber::fmt().with_max_level(tracing::Level::TRACE);
        logger
            .with_timer(tracing_subscriber::fmt::time::uptime())
            .with_writer(std::io::stderr)
            .init();
    }
    let start = Instant::now();
    let mut model = read_model(Path::new(arguments.first().ok_or("missing MODEL")?), None)?;
    let read_seconds = start.elapsed().as_secs_f64();
    let (widened, _) = apply_allowances(&model.problem, &Default::default(), &Default::default());
    let has_allowances = widened != model.problem;
    model.problem = widened.round_integer_rows();
    let start = Instant::now();
    let result = ThreadPool::for_nonzero_count(model.problem.nonzero_count())
        .run_work(|| presolve(&model.problem, &Options::new(Mode::Full), &AtomicBool::new(false)));
    let seconds = start.elapsed().as_secs_f64();
    let presolved = match result {
        Ok(presolved) => presolved,
        Err(infeasible) => {
            println!(r#"{{"seconds": {seconds}, "conflicting_rows": {:?}}}"#, infeasible.rows);
            return Ok(());
        }
    };
    let problem = presolved.problem;
    let size = [problem.row_count(), problem.column_count(), problem.nonzero_count()];
    let step = presolved.lattice.map_or(0.0, |lattice| lattice.step);
    let mut objective = "null".to_owned();
    if let Some(path) = arguments.get(2) {
        let values: Vec<f64> = std::fs::read_to_string(path)?
            .split_whitespace()
            .map(str::parse)
            .collect::<Result<_, _>>()?;
        let verified =
            accept_solution(&model.problem, &mut presolved.postsolve.restore_solution(&values));
        let value = verified.map_err(|violations| model.describe_violation(&violations[0]))?;
        objective = model.sense.convert_objective(value).to_string();
    } else if let Some(path) = arguments.get(1) {
        let reduced = Model {
            name: model.name,
            sense: Sense::Minimize,
            column_names: (0..size[1]).map(|column| format!("x{column}")).collect(),
            row_names: (0..size[0]).map(|row| format!("r{row}")).collect(),
            problem,
        };
        write_mps_file(&reduced, Path::new(path))?;
    }
    println!(
        r#"{{"read_seconds": {read_seconds:.3}, "seconds": {seconds:.4}, "size": {size:?}, "step": {step}, "objective": {objective}, "has_allowances": {has_allowances}}}"#
    );
    Ok(())
}
