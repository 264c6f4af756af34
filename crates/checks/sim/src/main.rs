//! Runs a range of seeds. `RUST_LOG=info` with one seed prints the course of that run.

use std::collections::BTreeMap;
use std::num::NonZeroUsize;
use std::process::ExitCode;
use std::sync::atomic::{AtomicU64, Ordering};
use std::time::Instant;

use clap::Parser;
use parking_lot::Mutex;
use shunter_sim::{Outcome, Scenario, run_simulation};
use tracing_subscriber::EnvFilter;

/// Deterministic simulation of a Shunter cluster under faults
#[derive(Parser)]
struct Arguments {
    scenario: Scenario,
    #[arg(long, default_value_t = 0)]
    first_seed: u64,
    /// The number of seeds
    #[arg(long, default_value_t = 1)]
    seeds: u64,
    /// Default: all cores
    #[arg(long)]
    threads: Option<NonZeroUsize>,
    /// Stop after this many seeds with a violation
    #[arg(long, default_value_t = 10)]
    max_failures: u64,
    /// Run each seed twice, and count a difference as a violation
    #[arg(long)]
    verify_replay: bool,
}

#[derive(Default)]
struct Summary {
    seed_count: u64,
    failure_count: u64,
    simulated_ms: u64,
    /// The longest time from the last repair to a commit, and its seed.
    slowest_recovery: (u64, u64),
    event_counts: BTreeMap<&'static str, u64>,
}

impl Summary {
    fn add_outcome(&mut self, seed: u64, outcome: Outcome) {
        self.seed_count += 1;
        self.simulated_ms += outcome.simulated_ms;
        self.slowest_recovery = self.slowest_recovery.max((outcome.recovery_ms, seed));
        for (name, count) in outcome.event_counts {
            *self.event_counts.entry(name).or_default() += count;
        }
        if let Some(violation) = outcome.violation {
            self.failure_count += 1;
            println!("seed {seed}: {violation}");
        }
    }
}

fn run_seeds(arguments: &Arguments, next_index: &AtomicU64, summary: &Mutex<Summary>) {
    while summary.lock().failure_count < arguments.max_failures {
        let index = next_index.fetch_add(1, Ordering::Relaxed);
        if index >= arguments.seeds {
            return;
        }
        let seed = arguments.first_seed.wrapping_add(index);
        let mut outcome = run_simulation(arguments.scenario, seed);
        if arguments.verify_replay && run_simulation(arguments.scenario, seed) != outcome {
            outcome.violation.get_or_insert("the second run differs".to_owned());
        }
        summary.lock().add_outcome(seed, outcome);
    }
}

fn main() -> ExitCode {
    let arguments = Arguments::parse();
    if let Ok(filter) = EnvFilter::try_from_default_env() {
        tracing_subscriber::fmt().with_env_filter(filter).without_time().with_ansi(false).init();
    }
    let thread_count = arguments.threads.or(std::thread::available_parallelism().ok());
    let (start, next_index, summary) = (Instant::now(), AtomicU64::new(0), Mutex::default());
    std::thread::scope(|scope| {
        for _ in 0..thread_count.map_or(1, NonZeroUsize::get) {
            scope.spawn(|| run_seeds(&arguments, &next_index, &summary));
        }
    });
    let summary = summary.into_inner();
    summary.event_counts.iter().for_each(|(name, count)| println!("{count:>12}  {name}"));
    let (recovery_ms, seed) = summary.slowest_recovery;
    println!("longest time from the last repair to a commit: {recovery_ms} ms (in {seed})");
    println!(
        "{} of {} seeds had a violation; {:.1} simulated hours in {:.1} s",
        summary.failure_count,
        summary.seed_count,
        summary.simulated_ms as f64 / 3.6e6,
        start.elapsed().as_secs_f64()
    );
    if summary.failure_count == 0 { ExitCode::SUCCESS } else { ExitCode::FAILURE }
}
