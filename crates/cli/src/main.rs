//! The `shunter` command.
//!
//! Invariants:
//! - With `--json`, stdout holds exactly one JSON object: the result or the error. `--json-lines` adds
//!   lines before it.
//! - Progress and logs go to stderr, and a closed stdout or stderr does not abort a command.
//! - A file that a command writes is replaced atomically.

mod address_limit;
mod allocator;
mod ampl;
mod arguments;
mod check;
mod client_commands;
mod embedded;
mod explanations;
mod export;
mod file_commands;
mod job_files;
mod logging;
mod membership;
mod node;
mod out_of_memory;
mod output;
mod progress;
mod recover;
mod restart;
mod row_files;
mod session;
mod settings;
mod tables;
mod tokens;
mod up;
mod watch;

use std::process::ExitCode;

use clap::Parser;
use rustix::process::Signal;
use shunter_client::ApiError;
use tokio::signal::unix::{SignalKind, signal};
use tokio_util::sync::CancellationToken;

use crate::{
    arguments::{CLUSTER_VARIABLE, Cli, Command, LogFormat},
    output::Output,
};

type CommandResult = Result<ExitCode, ApiError>;

/// Every other process has one I/O thread, since its search threads do the work.
const COORDINATOR_IO_THREAD_LIMIT: usize = 8;

/// The system allocator took 13% of a leader, and 20% of the time in frontiers.
#[global_allocator]
static ALLOCATOR: allocator::LimitedAllocator = allocator::LimitedAllocator;

/// With the allocator's default of 1,000, freed blocks are a fifth of a worker's resident memory.
const PURGE_DELAY_MS: std::ffi::c_long = 100;

fn main() -> ExitCode {
    mimalloc::option_set(mimalloc::sys::mi_option_purge_delay, PURGE_DELAY_MS);
    let plain_output = Output { is_json: false, is_quiet: false };
    let arguments = Vec::from_iter(std::env::args_os().skip(1));
    if let Some(result) = ampl::run_if_requested(&arguments, plain_output) {
        return result.unwrap_or_else(|error| plain_output.report_error(&error, LogFormat::Text));
    }
    let cli = match Cli::try_parse() {
        Ok(cli) => cli,
        Err(error) if error.use_stderr() && std::env::args_os().any(|word| word == "--json") => {
            let error = ApiError::bad_input(error.to_string().trim_start_matches("error: ").trim());
            return Output { is_json: true, is_quiet: false }.report_error(&error, LogFormat::Text);
        }
        Err(error) => error.exit(),
    };
    address_limit::limit_reservations(&cli.command);
    let output = Output { is_json: cli.json, is_quiet: cli.quiet };
    out_of_memory::install_handler(output);
    // A coordinator restarts after a panic.
    if !matches!(cli.command, Command::Coordinator(_)) {
        out_of_memory::install_panic_hook();
    }
    let is_node = matches!(cli.command, Command::Coordinator(_) | Command::Worker(_));
    let error_format = if is_node { cli.log_format } else { LogFormat::Text };
    run_process(cli, is_node, output)
        .unwrap_or_else(|error| output.report_error(&error, error_format))
}

fn run_process(cli: Cli, is_node: bool, output: Output) -> CommandResult {
    let is_coordinator = matches!(cli.command, Command::Coordinator(_));
    logging::install_logger(cli.log_format, if is_node { "info" } else { "warn" }, is_coordinator)?;
    let mut builder = tokio::runtime::Builder::new_current_thread();
    if is_coordinator {
        builder = tokio::runtime::Builder::new_multi_thread();
        builder.worker_threads(node::count_cores().clamp(2, COORDINATOR_IO_THREAD_LIMIT));
    }
    let runtime = builder.enable_all().build().map_err(ApiError::failed)?;
    let result = runtime.block_on(run_command(cli.command, output));
    // Everything durable is already on disk, so abandoned blocking work need not finish.
    runtime.shutdown_background();
    logging::close_logger();
    result
}

async fn run_command(command: Command, output: Output) -> CommandResult {
    // With a handler, a write past `ulimit -f` fails with an error that names the file, instead of
    // killing the process. The handler outlives the listener.
    drop(signal(SignalKind::from_raw(Signal::XFSZ.as_raw())).map_err(ApiError::failed)?);
    match command {
        Command::Solve(solve) => {
            let is_local = solve.threads.is_some() || solve.data_dir.is_some();
            let default_cluster = std::env::var_os(CLUSTER_VARIABLE)
                .filter(|path| !is_local && !path.is_empty())
                .map(Into::into);
            let cluster = solve.cluster.clone().or(default_cluster);
            let is_repeatable = cluster.is_none() || solve.job.request_id.is_some();
            let inputs = file_commands::list_input_files(&solve.job, is_repeatable);
            file_commands::check_result_paths(&solve.result, &inputs)?;
            match cluster {
                Some(cluster) => client_commands::solve_on_cluster(&cluster, *solve, output).await,
                None => embedded::solve_locally(*solve, output).await,
            }
        }
        Command::Cluster(command) => client_commands::run_command(command, output).await,
        Command::Export(command) => export::run_command(command, output).await,
        Command::File(command) => file_commands::run_command(command, output),
        Command::Settings => settings::list_settings(output),
        Command::Session => session::serve_requests(),
        Command::Up(arguments) => up::run_cluster(arguments, output).await,
        Command::Init { coordinators, output: directory } => {
            membership::initialize_cluster(coordinators, &directory, output)
        }
        Command::Rotate { stage, cluster } => {
            membership::rotate_credentials(stage, &cluster.path, output)
        }
        Command::Coordinator(arguments) => node::run_coordinator(arguments, output).await,
        Command::Worker(arguments) => node::run_worker(arguments, output).await,
        Command::Bootstrap(cluster) => membership::bootstrap_cluster(&cluster.path, output).await,
        Command::Replica(command) => membership::change_membership(command, output).await,
        Command::Recover(arguments) => recover::recover_replica(arguments, output).await,
    }
}

/// Returns a token that the first SIGINT or SIGTERM cancels. A second one exits at once.
fn watch_stop_signals() -> Result<CancellationToken, ApiError> {
    restart::record_stop_signals().map_err(ApiError::failed)?;
    let mut interrupt = signal(SignalKind::interrupt()).map_err(ApiError::failed)?;
    let mut terminate = signal(SignalKind::terminate()).map_err(ApiError::failed)?;
    restart::unblock_stop_signals().map_err(ApiError::failed)?;
    let token = CancellationToken::new();
    let trigger = token.clone();
    tokio::spawn(async move {
        let mut receive_signal = async || {
            tokio::select! { _ = interrupt.recv() => (), _ = terminate.recv() => () }
        };
        receive_signal().await;
        trigger.cancel();
        // `timeout` and terminals can deliver one request twice: to the process and to its group.
        let start = std::time::Instant::now();
        while start.elapsed() < std::time::Duration::from_millis(500) {
            receive_signal().await;
        }
        std::process::exit(1);
    });
    Ok(token)
}
