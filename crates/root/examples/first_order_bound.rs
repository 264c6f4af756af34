//! Prints the certified bound after each round of the first-order cut loop.
//!
//! Usage: `first_order_bound MODEL THREAD_COUNT SECONDS`

use std::{error::Error, path::Path, sync::atomic::AtomicBool, time::Instant};

use shunter_model::read_model;
use shunter_presolve::{Mode, Options, presolve};
use shunter_root::FirstOrderRoot;

/// As in the `shunter` binary.
#[global_allocator]
static ALLOCATOR: mimalloc::MiMalloc = mimalloc::MiMalloc;

fn main() -> Result<(), Box<dyn Error>> {
    let arguments: Vec<String> = std::env::args().skip(1).collect();
    let [path, thread_count, seconds] = &arguments[..] else {
        return Err("expected MODEL THREAD_COUNT SECONDS".into());
    };
    let (thread_count, seconds): (usize, f64) = (thread_count.parse()?, seconds.parse()?);
    let start = Instant::now();
    let model = read_model(Path::new(path), None)?;
    let presolved = presolve(&model.problem, &Options::new(Mode::Full), &AtomicBool::new(false))
        .map_err(|_| "the model is infeasible")?;
    let should_stop = || start.elapsed().as_secs_f64() > seconds;
    let mut root = FirstOrderRoot::new(&presolved);
    while !should_stop() && !root.has_stalled() && !root.get_solver().is_diverging() {
        root.run_round(thread_count, &should_stop, &mut |_| {});
        let progress = root.get_solver().get_progress();
        println!(
            "{:7.2} s  round {:3}  bound {:.1}  primal {:.1}  residual {:.1e}  {} iterations  {} cuts  {} nonzeros",
            start.elapsed().as_secs_f64(),
            root.get_round_count(),
            model.sense.convert_objective(root.get_bound().get_value()),
            model.sense.convert_objective(progress.primal_objective),
            progress.primal_residual,
            progress.iteration_count,
            root.get_problem().row_count() - presolved.problem.row_count(),
            root.get_problem().nonzero_count(),
        );
    }
    Ok(())
}
