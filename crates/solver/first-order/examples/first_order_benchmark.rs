//! Prints the objectives and the certified bound of the first-order engine over time.

use std::path::PathBuf;
use std::time::Instant;

use clap::Parser;
use shunter_first_order::{FirstOrderSolver, Progress, RunOptions};
use shunter_model::{Format, read_model};

/// As in the `shunter` binary.
#[global_allocator]
static ALLOCATOR: mimalloc::MiMalloc = mimalloc::MiMalloc;

#[derive(Parser)]
struct Arguments {
    model: PathBuf,
    #[arg(long)]
    format: Option<Format>,
    #[arg(long, default_value_t = 1)]
    threads: usize,
    #[arg(long, default_value_t = 1e-6)]
    tolerance: f64,
    /// In seconds, after reading the model.
    #[arg(long, default_value_t = 60.0)]
    time_limit: f64,
    /// Prints every progress report, not only those with a better bound.
    #[arg(long)]
    verbose: bool,
}

fn print_progress(progress: &Progress, start: Instant) {
    println!(
        "{:7.2} s {:7} iterations  primal {:.8e} dual {:.8e} bound {:.8e}  residuals {:.1e} {:.1e}",
        start.elapsed().as_secs_f64(),
        progress.iteration_count,
        progress.primal_objective,
        progress.dual_objective,
        progress.bound.get_value(),
        progress.primal_residual,
        progress.dual_residual,
    );
}

fn main() -> Result<(), Box<dyn std::error::Error>> {
    let arguments = Arguments::parse();
    let problem = read_model(&arguments.model, arguments.format)?.problem;
    let start = Instant::now();
    let should_stop = || start.elapsed().as_secs_f64() > arguments.time_limit;
    let options = RunOptions {
        thread_count: arguments.threads,
        tolerance: arguments.tolerance,
        should_stop: Some(&should_stop),
        ..RunOptions::default()
    };
    let mut solver = FirstOrderSolver::new(&problem);
    println!("{:7.2} s setup", start.elapsed().as_secs_f64());
    let mut printed_bound = solver.get_progress().bound;
    let status = solver.run(&options, |progress| {
        if std::mem::replace(&mut printed_bound, progress.bound) < progress.bound
            || arguments.verbose
        {
            print_progress(progress, start);
        }
    });
    solver.certify();
    print_progress(&solver.get_progress(), start);
    println!("{status:?}");
    Ok(())
}
