//! Prints the iterations per second of one solve for each thread count. The iterates do not depend on
//! that count, and the times include evaluation, restarts and certification.

use std::time::Instant;

use clap::Parser;
use shunter_first_order::{FirstOrderSolver, RunOptions};
use shunter_generate::Generator;

/// As in the `shunter` binary.
#[global_allocator]
static ALLOCATOR: mimalloc::MiMalloc = mimalloc::MiMalloc;

#[derive(Parser)]
struct Arguments {
    /// The arguments of `shunter generate`.
    #[arg(long, default_value = "rail --variables 400000 --seed 1")]
    model: String,
    #[arg(long, value_delimiter = ',', default_value = "4,8,16,32")]
    threads: Vec<usize>,
    #[arg(long, default_value_t = 10_000)]
    iterations: u64,
}

fn main() -> Result<(), Box<dyn std::error::Error>> {
    let arguments = Arguments::parse();
    let problem = Generator::parse_arguments(&arguments.model)?.generate_model()?.problem;
    let (initial_solver, mut first_rate) = (FirstOrderSolver::new(&problem), None);
    for thread_count in arguments.threads {
        let iteration_limit = arguments.iterations;
        let options =
            RunOptions { thread_count, iteration_limit, tolerance: 0.0, should_stop: None };
        let (mut solver, started_at) = (initial_solver.clone(), Instant::now());
        solver.run(&options, |_| {});
        let progress = solver.get_progress();
        let rate = progress.iteration_count as f64 / started_at.elapsed().as_secs_f64();
        println!(
            "{thread_count:2} threads: {rate:.0} iterations/s, speedup {:.2}, bound {:.0}",
            rate / *first_rate.get_or_insert(rate),
            progress.bound.get_value(),
        );
    }
    Ok(())
}
