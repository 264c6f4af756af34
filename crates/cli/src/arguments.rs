//! The command-line syntax. The comments are the help texts.

use std::{num::NonZeroUsize, path::PathBuf};

use clap::{Args, Parser, Subcommand, ValueEnum};
use jiff::Timestamp;
use shunter_client::{DEFAULT_DUALS_SECONDS, Role};
use shunter_model::{Format, MAX_FEASIBILITY_TOLERANCE};

/// A fault-tolerant distributed solver for mixed-integer linear programs
#[derive(Parser)]
#[command(name = "shunter", version, after_help = EXIT_CODE_HELP)]
pub struct Cli {
    #[command(subcommand)]
    pub command: Command,
    /// Print one JSON object on stdout
    #[arg(long, global = true, help_heading = "Output")]
    pub json: bool,
    /// Print no progress on stderr
    #[arg(long, short, global = true, help_heading = "Output")]
    pub quiet: bool,
    /// The format of the log on stderr. SHUNTER_LOG sets the levels, for example "debug"
    #[arg(long, global = true, env = "SHUNTER_LOG_FORMAT", default_value = "text")]
    #[arg(help_heading = "Output")]
    pub log_format: LogFormat,
}

const EXIT_CODE_HELP: &str = "As a solver of AMPL, JuMP or GAMS: shunter STUB -AMPL [OPTION=VALUE ...]\n\n\
     Exit codes: 0 for any answer, 1 for a failure, 2 for bad input, 3 for no quorum.";

#[derive(Clone, Copy, ValueEnum)]
pub enum LogFormat {
    Text,
    Json,
}

#[derive(Subcommand)]
pub enum Command {
    /// Solve a model on this machine, or on a cluster with --cluster
    Solve(Box<SolveArguments>),
    #[command(flatten)]
    Cluster(ClusterCommand),
    #[command(flatten)]
    Export(ExportCommand),
    #[command(flatten)]
    File(FileCommand),
    /// List the settings of --set, with their defaults
    Settings,
    /// Read models and re-solve linear programs for the Python package, on stdin and stdout
    #[command(hide = true)]
    Session,
    /// Run a cluster of separate processes on this machine, until Ctrl-C
    Up(UpArguments),
    /// Write cluster.toml and the credentials of a new cluster
    Init {
        /// The addresses of the replicas, which get the ids 1, 2, ...
        #[arg(long, value_name = "HOST:PORT,...", value_delimiter = ',', required = true)]
        coordinators: Vec<String>,
        #[arg(long, value_name = "DIR")]
        output: PathBuf,
    },
    /// Replace all credentials of a running cluster, in three stages
    Rotate {
        /// 1: also accept new credentials. 2: use them. 3: refuse the old ones
        #[arg(value_parser = clap::value_parser!(u8).range(1..=3))]
        stage: u8,
        #[command(flatten)]
        cluster: ClusterFile,
    },
    /// Run one coordinator replica
    Coordinator(CoordinatorArguments),
    /// Run one worker
    Worker(WorkerArguments),
    /// Start a new cluster, once, when its coordinators are running
    Bootstrap(ClusterFile),
    /// Change the membership
    #[command(subcommand)]
    Replica(ReplicaCommand),
    /// Read or unblock the data directory of a stopped coordinator
    Recover(RecoverArguments),
}

#[derive(Subcommand)]
pub enum ClusterCommand {
    /// Create a job, and print its id once it is durable
    Submit {
        #[command(flatten)]
        job: Box<JobArguments>,
        #[command(flatten)]
        cluster: ClusterFile,
    },
    /// Describe a job, or the cluster
    Status {
        job: Option<String>,
        #[command(flatten)]
        cluster: ClusterFile,
    },
    /// Follow a job until it ends, through failovers and quorum loss
    Wait {
        #[command(flatten)]
        target: JobTarget,
        #[command(flatten)]
        result: ResultArguments,
    },
    /// Stop a job. It keeps its solution and stays resumable
    Cancel(WriteTarget),
    /// List the jobs, oldest first
    Jobs {
        /// List one page: the active jobs in their order, then the others, latest first
        #[arg(long, value_name = "N")]
        page: Option<NonZeroUsize>,
        /// The jobs on a page [default: 50]
        #[arg(long, value_name = "N")]
        page_size: Option<NonZeroUsize>,
        #[command(flatten)]
        cluster: ClusterFile,
    },
    /// Show who submitted, changed, cancelled, replaced or deleted a job
    Events(JobTarget),
    /// Compare the objectives, bounds and solutions of jobs with those of a base job
    Compare {
        base: String,
        #[arg(required = true)]
        jobs: Vec<String>,
        /// The changed variables to list for each job
        #[arg(long, value_name = "N", default_value_t = 10)]
        limit: usize,
        #[command(flatten)]
        cluster: ClusterFile,
    },
    /// Create a job that continues an exported one, and print its id
    Import {
        file: PathBuf,
        /// The attempts with one id create one job
        #[arg(long, value_name = "ID")]
        request_id: Option<String>,
        #[command(flatten)]
        cluster: ClusterFile,
    },
    /// Show the core-hours of each user, and of the largest jobs
    Usage {
        /// Only this user
        #[arg(long, value_name = "NAME")]
        user: Option<String>,
        /// The first day that counts, in UTC
        #[arg(long, value_name = "YYYY-MM-DD")]
        since: Option<jiff::civil::Date>,
        /// The jobs to list [default: 20]
        #[arg(long, value_name = "N")]
        limit: Option<usize>,
        #[command(flatten)]
        cluster: ClusterFile,
    },
    /// Create, list or revoke the tokens of users
    #[command(subcommand)]
    Token(TokenCommand),
    /// Write the best solution so far
    Solution {
        #[command(flatten)]
        target: JobTarget,
        #[arg(long, value_name = "FILE")]
        solution: PathBuf,
    },
    /// Change the limits, the gap or the priority of a job, or add a solution
    Update(UpdateArguments),
    /// Continue a stopped job with new limits
    Resume(UpdateArguments),
    /// Remove a job that is not queued or running
    Delete(WriteTarget),
}

#[derive(Subcommand)]
pub enum TokenCommand {
    /// Create a token, and print it. It cannot be shown again
    Create {
        #[arg(long, value_name = "NAME")]
        user: String,
        /// viewer (reads), submitter (also submits, and changes the user's own jobs) or admin
        #[arg(long, value_parser = parse_role)]
        role: Role,
        /// The highest priority that a submitter may give a job
        #[arg(long, value_name = "N", allow_negative_numbers = true)]
        max_priority: Option<i32>,
        /// The most threads for all jobs of a submitter together
        #[arg(long, value_name = "N")]
        max_threads: Option<u32>,
        #[command(flatten)]
        cluster: ClusterFile,
    },
    /// List the ids, users and roles of the tokens
    List(ClusterFile),
    /// Revoke a token on all replicas
    Revoke {
        token_id: String,
        #[command(flatten)]
        cluster: ClusterFile,
    },
}

fn parse_role(text: &str) -> Result<Role, &'static str> {
    serde_json::from_value(text.into()).map_err(|_| "expected viewer, submitter or admin")
}

#[derive(Subcommand)]
pub enum ExportCommand {
    /// Print the solver's log of a job: presolve, the root, cuts, and the source of each solution
    Log(ExportTarget),
    /// Show the duals and reduced costs, with the integer variables fixed at the best solution
    Duals {
        #[command(flatten)]
        target: ExportTarget,
        /// Relax the integer variables instead
        #[arg(long)]
        relaxation: bool,
        /// After this time, at most 240, the values are estimates
        #[arg(long, value_name = "SECONDS", default_value_t = DEFAULT_DUALS_SECONDS)]
        time_limit: f64,
    },
    /// Show the conflict of an infeasible job by row prefix, with the bounds of its variables
    Conflict(ExportTarget),
    /// List the different solutions of a job that was submitted with --pool-size
    Pool {
        #[command(flatten)]
        target: ExportTarget,
        /// Write them to 1.sol, 2.sol, ... in this directory, which must not have such files
        #[arg(long, value_name = "DIR")]
        output: Option<PathBuf>,
    },
    /// Write a self-contained HTML record of a job
    Report {
        #[command(flatten)]
        target: ExportTarget,
        /// [default: job-JOB.html]
        #[arg(long, value_name = "FILE")]
        output: Option<PathBuf>,
    },
    /// Write a job with its plan, bound and open tree to a file that `import` reads
    Export(crate::job_files::ExportArguments),
    /// Export the committed refinements of a job that was submitted with --audit
    Audit {
        #[command(flatten)]
        target: ExportTarget,
        #[arg(long, value_name = "FILE")]
        output: PathBuf,
    },
}

#[derive(Subcommand)]
pub enum FileCommand {
    /// Show the sizes, coefficient ranges, blocks and unsupported features of a model
    Inspect {
        #[command(flatten)]
        model: ModelFile,
        /// Show the blocks of this .dec file instead of detecting them
        #[arg(long, value_name = "FILE")]
        decomposition: Option<PathBuf>,
    },
    /// Verify a solution, and name the violated rows and columns
    Check {
        #[command(flatten)]
        model: ModelFile,
        solution: PathBuf,
        #[command(flatten)]
        tolerance: ToleranceArgument,
    },
    /// Write a model as MPS
    Convert {
        #[command(flatten)]
        model: ModelFile,
        output: PathBuf,
    },
    /// Write a random model as MPS
    Generate {
        #[command(subcommand)]
        generator: shunter_generate::Generator,
        /// The file to write (required)
        #[arg(long, value_name = "FILE", global = true)]
        output: Option<PathBuf>,
    },
}

#[derive(Subcommand)]
pub enum ReplicaCommand {
    /// Add a running coordinator as a voter, and record it in cluster.toml
    Add {
        #[arg(long)]
        id: u64,
        /// [default: its address in cluster.toml]
        #[arg(long, value_name = "HOST:PORT")]
        address: Option<String>,
        #[command(flatten)]
        cluster: ClusterFile,
    },
    /// Fail unless the other replicas keep a quorum while this one stops
    CheckStop {
        #[arg(long)]
        id: u64,
        #[command(flatten)]
        cluster: ClusterFile,
    },
    /// Remove a replica from the membership and from cluster.toml
    Remove {
        #[arg(long)]
        id: u64,
        #[command(flatten)]
        cluster: ClusterFile,
    },
}

#[derive(Args)]
pub struct ClusterFile {
    /// The cluster.toml of the cluster
    #[arg(long = "cluster", value_name = "FILE", env = CLUSTER_VARIABLE)]
    pub path: PathBuf,
}

pub const CLUSTER_VARIABLE: &str = "SHUNTER_CLUSTER";

#[derive(Args)]
pub struct JobTarget {
    /// The job id
    pub job: String,
    #[command(flatten)]
    pub cluster: ClusterFile,
}

#[derive(Args)]
pub struct WriteTarget {
    /// The job id
    pub job: String,
    #[command(flatten)]
    pub cluster: ClusterFile,
    /// Commands with one request id take effect once [default: random]
    #[arg(long, value_name = "ID")]
    pub request_id: Option<String>,
}

#[derive(Args)]
pub struct ExportTarget {
    /// The job id
    pub job: String,
    /// The cluster.toml of the cluster
    #[arg(long, value_name = "FILE", env = CLUSTER_VARIABLE, required_unless_present = "data_dir")]
    pub cluster: Option<PathBuf>,
    /// Read the job from the data directory of a local solve instead
    #[arg(long, value_name = "DIR")]
    pub data_dir: Option<PathBuf>,
}

#[derive(Args, Clone)]
pub struct ModelFile {
    /// MPS or CPLEX LP, plain or compressed; other formats need --format
    pub model: PathBuf,
    /// The format of the model file
    #[arg(long, ignore_case = true)]
    pub format: Option<Format>,
}

#[derive(Args)]
pub struct ToleranceArgument {
    /// Let every row be violated by T, from 0 to 0.01. 0 selects the literal model [default: up to
    /// 1e-6, for rows with rounded numbers]
    #[arg(long, value_name = "T", value_parser = parse_feasibility_tolerance, allow_hyphen_values = true)]
    pub feasibility_tolerance: Option<f64>,
}

/// The options that `update` and `resume` can change.
#[derive(Args)]
pub struct LimitArguments {
    /// Stop at this relative gap (0.01 is 1%). For a new job, the default is 0
    #[arg(long, value_name = "G", value_parser = parse_nonnegative, allow_negative_numbers = true)]
    pub gap: Option<f64>,
    /// Running time, presolve included. Queueing and pauses do not count
    #[arg(long, value_name = "SECONDS", value_parser = parse_nonnegative)]
    #[arg(allow_negative_numbers = true)]
    pub time_limit: Option<f64>,
    /// Stop at this RFC 3339 time, such as 2030-01-31T18:00:00+01:00
    #[arg(long, value_name = "TIME")]
    pub deadline: Option<Timestamp>,
    /// Stop when the gap has not shrunk by a hundredth in this much running time
    #[arg(long, value_name = "SECONDS", value_parser = parse_nonnegative)]
    #[arg(allow_negative_numbers = true)]
    pub stall_time: Option<f64>,
    /// The job takes the workers of all jobs with a lower priority. For a new job, the default is 0
    #[arg(long, value_name = "N", allow_negative_numbers = true)]
    pub priority: Option<i32>,
    /// Use at most T threads, and leave the other workers to later jobs
    #[arg(long, value_name = "T", value_parser = clap::value_parser!(u32).range(1..))]
    pub max_threads: Option<u32>,
    /// A starting solution. It may be partial, stale or infeasible
    #[arg(long, value_name = "FILE")]
    pub start: Option<PathBuf>,
}

#[derive(Args)]
pub struct JobArguments {
    #[command(flatten)]
    pub model: ModelFile,
    #[command(flatten)]
    pub limits: LimitArguments,
    /// Start from the best solution of this job
    #[arg(long, value_name = "JOB", conflicts_with = "start")]
    pub start_job: Option<String>,
    /// Stop the job of --start-job (it stays resumable), and take its position in the queue
    #[arg(long, requires = "start_job")]
    pub replace: bool,
    /// Stay queued until this job has ended, and only then read the solution of --start-job
    #[arg(long, value_name = "JOB", conflicts_with = "replace")]
    pub after: Option<String>,
    /// Fix the variables that this solution file lists
    #[arg(long, value_name = "FILE")]
    pub fix: Option<PathBuf>,
    /// Use the blocks of this .dec file instead of detecting them
    #[arg(long, value_name = "FILE")]
    pub decomposition: Option<PathBuf>,
    /// A label
    #[arg(long, value_name = "TEXT")]
    pub name: Option<String>,
    /// Let the rows that match PATTERN (wildcards * and ?) be violated, at PENALTY per unit
    /// [default: the least total violation, and then the least cost]. Repeatable; the last match applies
    #[arg(long, value_name = "PATTERN[=PENALTY]")]
    pub relax_rows: Vec<String>,
    /// Charge P for each unit by which an integer variable differs from the start
    #[arg(long, value_name = "P", value_parser = parse_nonnegative, allow_negative_numbers = true)]
    pub change_penalty: Option<f64>,
    #[command(flatten)]
    pub tolerance: ToleranceArgument,
    /// Only solutions with objective V or better are of interest
    #[arg(long, value_name = "V", value_parser = parse_finite, allow_hyphen_values = true)]
    pub cutoff: Option<f64>,
    /// Count the feasible points of a pure integer model, exactly
    #[arg(long)]
    pub count: bool,
    /// Keep up to N different solutions, at most 100, for `shunter pool`
    #[arg(long, value_name = "N")]
    pub pool_size: Option<u32>,
    /// The integer variables in which any two of them differ [default: 1]
    #[arg(long, value_name = "D", requires = "pool_size")]
    pub min_distance: Option<u32>,
    /// Retain the refinements for `shunter audit`
    #[arg(long)]
    pub audit: bool,
    /// Random seed. Only a one-thread solve below 20,000 rows and with one objective level is reproducible
    #[arg(long, value_name = "S", default_value_t = 0)]
    pub seed: u64,
    /// Change a setting of the solver, such as heuristic.rins=off. Repeatable; `shunter settings` lists them
    #[arg(long = "set", value_name = "NAME=VALUE", value_parser = parse_setting)]
    pub settings: Vec<(String, String)>,
    /// Submits with one request id create one job [default: random]
    #[arg(long, value_name = "ID")]
    pub request_id: Option<String>,
}

#[derive(Args, Default)]
pub struct ResultArguments {
    /// Cancel the job when its objective and bound differ by at most this value
    #[arg(long, value_name = "A", value_parser = parse_absolute_gap)]
    pub absolute_gap: Option<f64>,
    /// Rewrite this file at each committed improvement
    #[arg(long, value_name = "FILE")]
    pub solution: Option<PathBuf>,
    /// At the end, write the names of all conflicting rows of an infeasible model
    #[arg(long, value_name = "FILE")]
    pub conflict: Option<PathBuf>,
    /// At the end, write all rows of --relax-rows that the solution violates, with their amounts
    #[arg(long, value_name = "FILE")]
    pub violations: Option<PathBuf>,
    /// Before the result, print a JSON line for each status, with the text of each better solution
    #[arg(long, requires = "json")]
    pub json_lines: bool,
    /// Exit with 1 if there is no solution
    #[arg(long)]
    pub require_solution: bool,
}

impl ResultArguments {
    /// Yields the name and the value of each option that gives an output file.
    pub fn iter_paths(&self) -> impl Iterator<Item = (&'static str, &PathBuf)> {
        let paths = [&self.solution, &self.conflict, &self.violations];
        let options = ["--solution", "--conflict", "--violations"].into_iter().zip(paths);
        options.filter_map(|(option, path)| Some((option, path.as_ref()?)))
    }
}

#[derive(Args)]
pub struct SolveArguments {
    #[command(flatten)]
    pub job: JobArguments,
    #[command(flatten)]
    pub result: ResultArguments,
    /// Search threads [default: all cores that the process may use]
    #[arg(long, value_name = "N")]
    pub threads: Option<NonZeroUsize>,
    /// Keep the state here. The same directory resumes the solve
    #[arg(long, value_name = "DIR")]
    pub data_dir: Option<PathBuf>,
    /// Solve on this cluster [default without --threads and --data-dir: SHUNTER_CLUSTER]
    #[arg(long, value_name = "FILE", conflicts_with_all = ["threads", "data_dir"])]
    pub cluster: Option<PathBuf>,
}

fn parse_absolute_gap(text: &str) -> Result<f64, &'static str> {
    text.parse().ok().filter(|&gap| gap >= 0.0).ok_or("expected a number of at least 0")
}

#[derive(Args)]
pub struct UpdateArguments {
    #[command(flatten)]
    pub target: WriteTarget,
    #[command(flatten)]
    pub limits: LimitArguments,
    /// Remove the time limit
    #[arg(long, conflicts_with = "time_limit")]
    pub no_time_limit: bool,
    /// Remove the deadline
    #[arg(long, conflicts_with = "deadline")]
    pub no_deadline: bool,
    /// Remove the stall time
    #[arg(long, conflicts_with = "stall_time")]
    pub no_stall_time: bool,
    /// Remove the thread limit
    #[arg(long, conflicts_with = "max_threads")]
    pub no_max_threads: bool,
}

#[derive(Args)]
pub struct UpArguments {
    /// Holds cluster.toml, processes.json, and each node's data and log. Reuse restarts the cluster
    #[arg(long, value_name = "DIR")]
    pub data_dir: PathBuf,
    /// Coordinator replicas [default: 3, or those of the existing cluster]
    #[arg(long, value_name = "N", value_parser = clap::value_parser!(u8).range(1..=9))]
    pub replicas: Option<u8>,
    /// Worker processes
    #[arg(long, value_name = "N", default_value_t = 1)]
    pub workers: usize,
    /// Threads per worker [default: the cores, divided among the workers]
    #[arg(long, value_name = "T")]
    pub threads: Option<NonZeroUsize>,
}

#[derive(Args)]
pub struct CoordinatorArguments {
    /// The id of this replica
    #[arg(long, value_name = "N")]
    pub id: u64,
    #[arg(long, value_name = "DIR")]
    pub data_dir: PathBuf,
    #[command(flatten)]
    pub cluster: ClusterFile,
    /// The address to bind [default: the advertised address]
    #[arg(long, value_name = "HOST:PORT")]
    pub listen: Option<String>,
    /// The address at which others reach this replica [default: its address in cluster.toml]
    #[arg(long, value_name = "HOST:PORT")]
    pub advertise: Option<String>,
    /// Set by `up`: the number of replicas on the disk of --data-dir
    #[arg(long, hide = true, default_value_t = 1)]
    pub disk_replica_count: u64,
}

#[derive(Args)]
pub struct WorkerArguments {
    #[command(flatten)]
    pub cluster: ClusterFile,
    /// Search threads [default: all cores that the process may use]
    #[arg(long, value_name = "T")]
    pub threads: Option<NonZeroUsize>,
    /// The machine's name in the dashboard [default: the host name]
    #[arg(long)]
    pub name: Option<String>,
    /// Workers with one cache directory download the model once
    /// [default: ~/.cache/shunter]
    #[arg(long, value_name = "DIR", visible_alias = "data-dir", env = "SHUNTER_CACHE_DIR")]
    pub cache_dir: Option<PathBuf>,
    /// Exchange models and task data with other workers on this address; port 0 picks a free port
    #[arg(long, value_name = "HOST:PORT")]
    pub listen: Option<String>,
    /// The address at which other workers reach --listen [default for 0.0.0.0: the host name]
    #[arg(long, value_name = "HOST[:PORT]", requires = "listen")]
    pub advertise: Option<String>,
    /// Such as 512MiB or 16G. The worker leaves a job that does not fit into a stated limit
    /// [default: the cgroup's limit, else the machine's memory]
    #[arg(long, value_name = "SIZE")]
    pub memory_limit: Option<bytesize::ByteSize>,
    /// Replaces the default of --memory-limit, which refuses no job. Fault tests set it
    #[arg(long, hide = true)]
    pub default_memory_limit: Option<bytesize::ByteSize>,
    /// Neither lend threads to other small workers of this machine, nor borrow theirs
    #[arg(long)]
    pub isolated: bool,
    /// Exit after this many seconds without a job, or suspended without a leader
    #[arg(long, value_name = "SECONDS", num_args = 0..=1, default_missing_value = "10")]
    pub exit_when_idle: Option<u32>,
    /// Do not count the time in which a job is suspended toward --exit-when-idle
    #[arg(long, requires = "exit_when_idle")]
    pub wait_for_leader: bool,
}

#[derive(Args)]
pub struct RecoverArguments {
    #[arg(long, value_name = "DIR")]
    pub data_dir: PathBuf,
    /// Write this replica's best solution, which may not be the cluster's latest
    #[arg(long, value_name = "FILE")]
    pub solution: Option<PathBuf>,
    /// The job of --solution [default: the latest job with a solution]
    #[arg(long, requires = "solution")]
    pub job: Option<String>,
    /// At the next start, continue from the most recent log of any majority that answers.
    /// Acknowledged jobs and solutions that only the other replicas hold are lost
    #[arg(long)]
    pub force: bool,
    /// Like --force, but the cluster continues from this directory, a backup, and discards whatever
    /// other replicas hold beyond it
    #[arg(long, conflicts_with = "force")]
    pub restore: bool,
    /// Restore a backup without the file `log-end`, whose completeness cannot be checked
    #[arg(long, requires = "restore")]
    pub confirm_complete: bool,
}

fn parse_setting(text: &str) -> Result<(String, String), String> {
    let (name, value) = text.split_once('=').ok_or("expected NAME=VALUE")?;
    Ok((name.trim().to_owned(), value.trim().to_owned()))
}

fn parse_finite(text: &str) -> Result<f64, String> {
    let value = text.parse::<f64>().ok().filter(|value| value.is_finite());
    value.ok_or_else(|| "expected a finite number".to_owned())
}

fn parse_feasibility_tolerance(text: &str) -> Result<f64, String> {
    let value = parse_nonnegative(text).ok().filter(|&value| value <= MAX_FEASIBILITY_TOLERANCE);
    value.ok_or_else(|| format!("expected a number from 0 to {MAX_FEASIBILITY_TOLERANCE}"))
}

fn parse_nonnegative(text: &str) -> Result<f64, String> {
    let value = parse_finite(text).ok().filter(|&value| value >= 0.0);
    value.ok_or_else(|| "expected a number that is 0 or more".to_owned())
}
