//! Solves a model file in one process, without a ledger, and prints one line of results.
//!
//! `RUST_LOG=debug` shows the progress.

use std::{
    path::{Path, PathBuf},
    sync::atomic::AtomicBool,
    time::{Duration, Instant},
};

use anyhow::Context;
use clap::Parser;
use shunter_model::{Format, Model, read_model, read_solution};
use shunter_search::{PrepareOptions, Settings, SolveOptions, Witness, prepare, solve};

#[derive(Parser)]
struct Arguments {
    model: PathBuf,
    #[arg(long)]
    format: Option<Format>,
    #[arg(long, default_value_t = 1)]
    threads: usize,
    #[arg(long, default_value_t = 60.0)]
    time_limit: f64,
    #[arg(long, default_value_t = 0.0)]
    gap: f64,
    #[arg(long, default_value_t = 0)]
    seed: u64,
    #[arg(long)]
    count: bool,
    /// The worst objective of interest.
    #[arg(long, allow_negative_numbers = true)]
    cutoff: Option<f64>,
    #[arg(long, default_value_t = 1_000_000)]
    max_open_nodes: usize,
    /// The fields of `Settings` that differ from the default, such as '{"reliability": 8}'.
    #[arg(long, default_value = "{}")]
    settings: String,
    /// A solution file. The search panics at the first step that wrongly excludes it.
    #[arg(long)]
    witness: Option<PathBuf>,
    /// A solution file, which may be partial or infeasible.
    #[arg(long)]
    start: Option<PathBuf>,
}

fn read_witness(model: &Model, path: &Path) -> anyhow::Result<Witness> {
    let values = model.match_solution(&read_solution(path, model)?).values;
    let values: Vec<_> = values.into_iter().map(Option::unwrap_or_default).collect();
    Witness::check_presolve(&model.problem, &values);
    let prepared = prepare(&model.problem, &PrepareOptions::default(), &AtomicBool::new(false));
    Witness::new(prepared.get_problem(), prepared.reduce_solution(&values))
        .context("the witness is infeasible in the presolved problem")
}

fn main() -> anyhow::Result<()> {
    let arguments = Arguments::parse();
    tracing_subscriber::fmt()
        .with_env_filter(tracing_subscriber::EnvFilter::from_default_env())
        .with_timer(tracing_subscriber::fmt::time::uptime())
        .with_target(false)
        .with_ansi(false)
        .with_writer(std::io::stderr)
        .init();
    let start = Instant::now();
    let mut model = read_model(&arguments.model, arguments.format)?;
    let (canonical, _) =
        shunter_model::apply_allowances(&model.problem, &Default::default(), &Default::default());
    model.problem = canonical.round_integer_rows();
    let mut options = SolveOptions {
        thread_count: arguments.threads,
        seed: arguments.seed,
        gap: arguments.gap,
        is_counting: arguments.count,
        objective_limit: arguments.cutoff.map(|cutoff| model.sense.convert_objective(cutoff)),
        time_limit: Some(Duration::try_from_secs_f64(arguments.time_limit)?),
        max_open_node_count: arguments.max_open_nodes,
        settings: serde_json::from_str::<Settings>(&arguments.settings)?,
        ..SolveOptions::default()
    };
    options.settings.witness =
        arguments.witness.map(|path| read_witness(&model, &path)).transpose()?;
    if let Some(path) = &arguments.start {
        options.start_solution = Some(model.match_solution(&read_solution(path, &model)?).values);
    }
    let result = solve(&model.problem, &options);
    let summary = serde_json::json!({
        "status": format!("{:?}", result.status),
        "objective": result.objective.map(|objective| model.sense.convert_objective(objective)),
        "bound": model.sense.convert_objective(result.bound),
        "seconds": start.elapsed().as_secs_f64(),
        "solution_count": arguments.count.then(|| result.solution_count.to_string()),
        "statistics": result.statistics,
    });
    println!("{summary}");
    Ok(())
}
