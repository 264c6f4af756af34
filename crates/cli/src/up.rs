//! `shunter up`: a cluster of child processes on loopback.

use std::{
    fs::File,
    net::TcpListener,
    path::{Path, PathBuf},
    process::Stdio,
    time::Duration,
};

use futures::future::select_all;
use rustix::process::{Pid, Signal, kill_process};
use serde::Serialize;
use serde_json::json;
use shunter_client::{ApiError, Client, ErrorCode};
use shunter_replication::FileDisk;
use shunter_transport::ClusterConfig;
use tokio::process::{Child, Command};

use crate::{
    CommandResult,
    arguments::UpArguments,
    file_commands::write_file,
    membership::create_config,
    node::count_cores,
    output::{Output, print_notice, quote_path},
};

const DEFAULT_REPLICA_COUNT: u8 = 3;
/// Below the kernel's default range for outgoing connections, so that the port of a stopped
/// replica is still free when it returns.
const PORT_RANGE: std::ops::Range<u16> = 10_000..32_000;
const PORT_ATTEMPT_COUNT: usize = 1000;
const READINESS_POLL_INTERVAL: Duration = Duration::from_millis(10);
/// Time for a node to commit its state after SIGTERM, before it is killed.
const STOP_TIMEOUT: Duration = Duration::from_secs(8);
/// Exists from before `cluster.toml` is written until the bootstrap has succeeded. An empty data
/// directory alone must never cause a bootstrap.
const BOOTSTRAP_MARKER: &str = "bootstrap-pending";

#[derive(Clone, Copy, PartialEq, Serialize)]
#[serde(rename_all = "snake_case")]
enum Role {
    Coordinator,
    Worker,
}

/// An entry of `processes.json`.
#[derive(Serialize)]
struct Node {
    role: Role,
    pid: Option<u32>,
    argv: Vec<String>,
    data_dir: PathBuf,
    log_file: PathBuf,
    #[serde(skip)]
    child: Child,
}

pub async fn run_cluster(arguments: UpArguments, output: Output) -> CommandResult {
    let stop = crate::watch_stop_signals()?;
    let directory = std::path::absolute(&arguments.data_dir).map_err(ApiError::bad_input)?;
    let _lock = FileDisk::open(&directory).map_err(ApiError::failed)?;
    let _ = std::fs::remove_file(directory.join("processes.json"));
    let config = load_or_create_config(&directory, arguments.replicas)?;
    let mut nodes = Vec::new();
    let run = async {
        start_nodes(&arguments, &directory, &config, &mut nodes).await?;
        announce_cluster(&directory, &config, &nodes, output)?;
        loop {
            // Reaps the children, so that their process ids disappear. None is restarted.
            print_notice(&wait_for_exit(&mut nodes).await);
        }
    };
    let result = stop.run_until_cancelled(run).await;
    for role in [Role::Worker, Role::Coordinator] {
        stop_nodes(&mut nodes, role).await;
    }
    result.unwrap_or(Ok(std::process::ExitCode::SUCCESS))
}

fn load_or_create_config(
    directory: &Path,
    replica_count: Option<u8>,
) -> Result<ClusterConfig, ApiError> {
    let path = directory.join("cluster.toml");
    if !path.exists() {
        write_file(&directory.join(BOOTSTRAP_MARKER), b"")?;
        let addresses = find_free_addresses(replica_count.unwrap_or(DEFAULT_REPLICA_COUNT).into())?;
        return create_config(addresses, directory);
    }
    let config = ClusterConfig::load(&path)?;
    match replica_count.filter(|&count| usize::from(count) != config.replicas.len()) {
        None => Ok(config),
        Some(count) => Err(ApiError::bad_input(format!(
            "{} has {} replicas, not {count}; omit --replicas, or use another --data-dir",
            path.display(),
            config.replicas.len()
        ))),
    }
}

fn find_free_addresses(count: usize) -> Result<Vec<String>, ApiError> {
    let listeners: Vec<_> = (0..PORT_ATTEMPT_COUNT)
        .map(|_| format!("127.0.0.1:{}", rand::random_range(PORT_RANGE)))
        .filter_map(|address| Some((TcpListener::bind(&address).ok()?, address)))
        .take(count)
        .collect();
    if listeners.len() < count {
        return Err(ApiError::failed(format!(
            "found no {count} free loopback ports in {PORT_RANGE:?}"
        )));
    }
    Ok(listeners.into_iter().map(|(_, address)| address).collect())
}

/// Returns when the cluster has a leader and all workers are connected.
async fn start_nodes(
    arguments: &UpArguments,
    directory: &Path,
    config: &ClusterConfig,
    nodes: &mut Vec<Node>,
) -> Result<(), ApiError> {
    for member in &config.replicas {
        let options = ["coordinator", "--id", &member.id.to_string(), "--data-dir"];
        nodes.push(spawn_node(Role::Coordinator, member.id, &options, config)?);
    }
    let client = Client::new(config)?;
    let marker = directory.join(BOOTSTRAP_MARKER);
    if marker.exists() {
        match run_unless_node_exits(nodes, client.bootstrap_cluster(&config.replicas)).await {
            // An earlier run was interrupted after its bootstrap.
            Err(error) if error.code != ErrorCode::Conflict => return Err(error),
            _ => std::fs::remove_file(marker).map_err(ApiError::failed)?,
        }
    }
    let shared_cores = (count_cores() / arguments.workers.max(1)).max(1);
    let threads = arguments.threads.map_or(shared_cores, Into::into).to_string();
    for index in 1..=arguments.workers as u64 {
        let options = ["worker", "--threads", &threads, "--cache-dir"];
        nodes.push(spawn_node(Role::Worker, index, &options, config)?);
    }
    let wait_until_ready = async {
        loop {
            match client.get_cluster().await {
                Ok(cluster)
                    if cluster.worker_count >= arguments.workers
                        && cluster.replicas.iter().all(|replica| replica.is_healthy) =>
                {
                    return Ok(());
                }
                Err(error) if !error.is_transient() => return Err(error),
                Err(error) => print_notice(&format!("Waiting: {error}")),
                Ok(_) => tokio::time::sleep(READINESS_POLL_INTERVAL).await,
            }
        }
    };
    run_unless_node_exits(nodes, wait_until_ready).await
}

/// Starts `shunter OPTIONS DATA_DIR --cluster FILE`. The last option names the data directory.
fn spawn_node(
    role: Role,
    number: u64,
    options: &[&str],
    config: &ClusterConfig,
) -> Result<Node, ApiError> {
    let name = format!("{}-{number}", options[0]);
    let data_dir = config.get_path().with_file_name(&name);
    let log_file = data_dir.with_extension("log");
    let describe = |error| ApiError::failed(format!("cannot start {name}: {error}"));
    let format_path = |path: &Path| path.to_string_lossy().into_owned();
    let mut argv = vec![format_path(&std::env::current_exe().map_err(describe)?)];
    argv.extend(options.iter().map(ToString::to_string));
    argv.extend([format_path(&data_dir), "--cluster".to_owned(), format_path(config.get_path())]);
    std::fs::create_dir_all(&data_dir).map_err(describe)?;
    let log = File::options().create(true).append(true).open(&log_file).map_err(describe)?;
    let child = Command::new(&argv[0])
        .args(&argv[1..])
        .stdin(Stdio::null())
        .stdout(Stdio::null())
        .stderr(log)
        .kill_on_drop(true)
        .spawn()
        .map_err(describe)?;
    Ok(Node { role, pid: child.id(), argv, data_dir, log_file, child })
}

async fn run_unless_node_exits(
    nodes: &mut [Node],
    step: impl Future<Output = Result<(), ApiError>>,
) -> Result<(), ApiError> {
    tokio::select! {
        result = step => result,
        message = wait_for_exit(nodes) => Err(ApiError::failed(message)),
    }
}

/// Waits until one of the running nodes exits, and describes the exit.
async fn wait_for_exit(nodes: &mut [Node]) -> String {
    let running_nodes = nodes.iter_mut().filter(|node| node.child.id().is_some());
    let exits: Vec<_> = running_nodes
        .map(|node| Box::pin(async { (node.child.wait().await, &node.data_dir, &node.log_file) }))
        .collect();
    if exits.is_empty() {
        return std::future::pending().await;
    }
    let ((status, data_dir, log_file), ..) = select_all(exits).await;
    let name = data_dir.file_name().unwrap_or_default().display();
    let cause = match status {
        Ok(status) if status.code().is_some_and(|code| code != 0) => {
            let log = std::fs::read_to_string(log_file).unwrap_or_default();
            format!("{status}; {}", log.lines().last().unwrap_or_default())
        }
        Ok(status) => status.to_string(),
        Err(error) => error.to_string(),
    };
    format!("{name} exited ({cause}). Its log is {}", log_file.display())
}

fn announce_cluster(
    directory: &Path,
    config: &ClusterConfig,
    nodes: &[Node],
    output: Output,
) -> CommandResult {
    let processes_file = directory.join("processes.json");
    write_file(&processes_file, &serde_json::to_vec_pretty(nodes).map_err(ApiError::failed)?)?;
    let dashboard_url = format!("https://{}/", config.replicas[0].address);
    let text = format!(
        "The cluster is ready: {} replicas, {} workers. Ctrl-C stops it.\n  \
         export SHUNTER_CLUSTER={}\n  Dashboard: {dashboard_url} (token: {})",
        config.replicas.len(),
        nodes.len() - config.replicas.len(),
        quote_path(config.get_path()),
        quote_path(&directory.join("credentials/api.token")),
    );
    let result = json!({
        "cluster": config.get_path().to_string_lossy(),
        "dashboard_url": dashboard_url,
        "processes": nodes,
    });
    output.print_result(&result, &text)
}

async fn stop_nodes(nodes: &mut [Node], role: Role) {
    let mut children: Vec<_> =
        nodes.iter_mut().filter(|node| node.role == role).map(|node| &mut node.child).collect();
    // An unreaped child keeps its process id, so the signals cannot reach another process.
    for pid in children.iter().filter_map(|child| Pid::from_raw(child.id()? as i32)) {
        let _ = kill_process(pid, Signal::TERM).and_then(|()| kill_process(pid, Signal::CONT));
    }
    let deadline = tokio::time::Instant::now() + STOP_TIMEOUT;
    for child in &mut children {
        if tokio::time::timeout_at(deadline, child.wait()).await.is_err() {
            let _ = child.kill().await;
        }
    }
}
