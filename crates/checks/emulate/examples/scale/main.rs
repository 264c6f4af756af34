//! The scale benchmark: emulated workers in this process, and real replicas in child processes, with
//! mutual TLS on loopback and real disks. It prints one JSON object, and fails on a wrong answer.

mod cluster;
mod delayed_disk;
mod replica;
mod report;
mod scenario;

use std::{path::PathBuf, time::Duration};

use clap::{Parser, ValueEnum};
use serde::{Deserialize, Serialize};
use tokio::runtime::Builder;

/// As in the `shunter` binary.
#[global_allocator]
static ALLOCATOR: mimalloc::MiMalloc = mimalloc::MiMalloc;

#[derive(Clone, Copy, Debug, PartialEq, ValueEnum, Serialize, Deserialize)]
enum Event {
    KillLeader,
    /// 30% of the workers.
    KillWorkers,
    /// 100 improvements, 10 ms apart, each on another worker.
    SolutionBurst,
    /// 100 improvements, 100 ms apart. Every 20th changes all columns, and the others 1% of them.
    Schedules,
    /// Kills and restarts all replicas.
    RestartReplicas,
}

impl Event {
    /// Returns how far the first `solution_count` solutions of this event lower the objective.
    fn get_gain(self, solution_count: u64) -> u64 {
        match self {
            Self::SolutionBurst => solution_count,
            Self::Schedules => solution_count + solution_count / 20 * 100,
            _ => 0,
        }
    }
}

#[derive(Clone, Copy, Debug, PartialEq, ValueEnum, Serialize, Deserialize)]
enum RampUp {
    Automatic,
    Doubling,
    Racing,
}

#[derive(Clone, Debug, Parser, Serialize, Deserialize)]
struct Arguments {
    #[arg(long, default_value_t = 100)]
    workers: usize,
    /// Per worker.
    #[arg(long, default_value_t = 20)]
    threads: usize,
    /// The tree's size, as the time that all threads would need if they never waited.
    #[arg(long, default_value_t = 20.0)]
    seconds: f64,
    #[arg(long, default_value_t = 1)]
    seed: u64,
    /// Node times are log-uniform from 1 microsecond to this.
    #[arg(long, default_value_t = 0.01)]
    max_node_seconds: f64,
    #[arg(long, default_value_t = 0.0)]
    root_seconds: f64,
    /// This share of the tree starts on one worker, when the rest is finished.
    #[arg(long, default_value_t = 0.0)]
    gated_fraction: f64,
    /// The size of the presolved model.
    #[arg(long, default_value_t = 64)]
    model_bytes: usize,
    /// Workers listen, so they serve blobs to each other and form groups.
    #[arg(long)]
    peer_blobs: bool,
    /// Workers exchange the task messages of a full-size model, and its vectors of 250 KB.
    #[arg(long)]
    tasks: bool,
    /// The job starts with this many open nodes in the ledger.
    #[arg(long, default_value_t = 0)]
    open_nodes: usize,
    /// Events at equal distances over the first two thirds of the run.
    #[arg(long, value_delimiter = ',')]
    events: Vec<Event>,
    #[arg(long, default_value = "automatic")]
    ramp_up: RampUp,
    /// Defines heavy nodes by depth instead of by bound.
    #[arg(long)]
    heavy_by_depth: bool,
    /// Counts the points, which checks that no subtree is lost or repeated.
    #[arg(long)]
    count: bool,
    /// Stops the job after this time instead of finishing the tree.
    #[arg(long)]
    time_limit: Option<f64>,
    /// Runs everything on one thread and on paused time, without TLS. Computation then takes no
    /// time, and each synced write takes this long, so the result shows the algorithm alone.
    #[arg(long, value_name = "SYNC_SECONDS", conflicts_with = "peer_blobs")]
    paused_time: Option<f64>,
    /// Writes the samples for `bench/scale/plot.py` to this file.
    #[arg(long)]
    timeline: Option<PathBuf>,
    /// Runs this replica of the cluster in `--directory`, as a child process.
    #[arg(long, hide = true, requires = "directory")]
    replica_id: Option<u64>,
    #[arg(long, hide = true)]
    directory: Option<PathBuf>,
}

impl Arguments {
    fn create_tree_parameters(&self) -> shunter_emulate::TreeParameters {
        let mut parameters = shunter_emulate::TreeParameters {
            max_node_time: Duration::from_secs_f64(self.max_node_seconds),
            root_time: Duration::from_secs_f64(self.root_seconds),
            gated_fraction: self.gated_fraction,
            presolved_bytes: self.model_bytes,
            solution_count: if self.events.iter().any(|event| event.get_gain(1) > 0) {
                0
            } else {
                20
            },
            has_tasks: self.tasks,
            traffic_scale: Some(1.0),
            extra_column_count: if self.tasks { 25_000 } else { 0 },
            ..shunter_emulate::TreeParameters::new(self.seed, 1 << 20)
        };
        let sample = shunter_emulate::SyntheticTree::new(parameters.clone());
        let sample_seconds = sample.get_subtree_time(sample.get_region(&[])).as_secs_f64();
        let thread_seconds = self.seconds * (self.workers * self.threads) as f64;
        parameters.point_count =
            (parameters.point_count as f64 * thread_seconds / sample_seconds) as u64;
        parameters
    }
}

fn main() -> anyhow::Result<()> {
    let filter = tracing_subscriber::EnvFilter::from_default_env();
    tracing_subscriber::fmt().with_env_filter(filter).with_writer(std::io::stderr).init();
    let arguments = Arguments::parse();
    let core_count = std::thread::available_parallelism()?.get();
    // A replica gets the I/O threads that `shunter coordinator` has.
    let thread_count = core_count.min(if arguments.replica_id.is_some() { 8 } else { 16 });
    let runtime = match arguments.paused_time {
        Some(_) => Builder::new_current_thread().enable_all().start_paused(true).build()?,
        None => Builder::new_multi_thread().worker_threads(thread_count).enable_all().build()?,
    };
    shunter_transport::set_inline_blocking(arguments.paused_time.is_some());
    let result = match arguments.replica_id {
        Some(id) => runtime.block_on(replica::run_child_process(id, arguments)),
        None => runtime.block_on(scenario::run_scenario(arguments)),
    };
    runtime.shutdown_background();
    result
}
