//! `shunter up`: a cluster of child processes on loopback.
//!
//! The nodes of a new cluster start from `nodes.toml`, because `cluster.toml` tells scripts that the
//! cluster is ready. A directory that has `cluster.toml` is never bootstrapped.

mod children;

use std::{fs, io::ErrorKind, net::TcpListener, path::Path, time::Duration};

use serde_json::json;
use shunter_client::{ApiError, Client, ClusterStatus, ErrorCode};
use shunter_replication::FileDisk;
use shunter_transport::ClusterConfig;
use tokio::time::{Instant, sleep, timeout};

use self::children::{Node, Role, run_unless_node_exits, spawn_node, stop_nodes, wait_for_exit};
use crate::{
    CommandResult,
    arguments::UpArguments,
    file_commands::write_file,
    membership::create_config,
    node::{count_cores, open_data_directory},
    output::{Output, print_notice, quote_path},
};

const CLUSTER_FILE_NAME: &str = "cluster.toml";
const PROCESSES_FILE_NAME: &str = "processes.json";
const NODES_FILE_NAME: &str = "nodes.toml";
const DEFAULT_REPLICA_COUNT: u8 = 3;
/// Below the kernel's default range for outgoing connections, so that the port of a stopped
/// replica is still free when it returns.
const PORT_RANGE: std::ops::Range<u16> = 10_000..32_000;
const PORT_ATTEMPT_COUNT: usize = 1000;
const READINESS_POLL_INTERVAL: Duration = Duration::from_millis(10);
/// The time between two messages about what is not ready.
const NOTICE_INTERVAL: Duration = Duration::from_secs(5);
const WRITE_RETRY_INTERVAL: Duration = Duration::from_secs(1);
/// The time for the handler of a stop signal that has already been sent.
const SIGNAL_TIMEOUT: Duration = Duration::from_millis(500);
/// Another process can take a free port before the coordinator binds it.
const START_ATTEMPT_COUNT: usize = 3;

pub async fn run_cluster(arguments: UpArguments, output: Output) -> CommandResult {
    let stop = crate::watch_stop_signals()?;
    let directory = std::path::absolute(&arguments.data_dir).map_err(ApiError::bad_input)?;
    let _lock = open_data_directory(&directory)?;
    remove_processes_file(&directory)?;
    let mut nodes = Vec::new();
    let run = async {
        let config = start_coordinators(&directory, arguments.replicas, &mut nodes).await?;
        let is_out_of_space = start_workers(&arguments, &config, &mut nodes).await?;
        publish_config(&directory, &config).map_err(ApiError::failed)?;
        let processes = serde_json::to_vec_pretty(&nodes).map_err(ApiError::failed)?;
        let write_processes = || write_file(&directory.join(PROCESSES_FILE_NAME), &processes);
        let mut is_written = match write_processes() {
            Err(error) if !is_out_of_space => return Err(error),
            result => result.is_ok(),
        };
        if is_out_of_space {
            print_notice(&format!(
                "warning: the disk of {} is full. The workers join after you free space on it, \
                 or remove jobs with `shunter delete`.",
                directory.display()
            ));
        }
        announce_cluster(&directory, &config, &nodes, output)?;
        loop {
            tokio::select! {
                // Reaps the children, so that their process ids disappear. None is restarted.
                (_, message) = wait_for_exit(&mut nodes) => print_notice(&message),
                () = sleep(WRITE_RETRY_INTERVAL), if !is_written => {
                    is_written = write_processes().is_ok();
                }
            }
        }
    };
    let result = stop.run_until_cancelled(run).await;
    for role in [Role::Worker, Role::Coordinator] {
        stop_nodes(&mut nodes, role).await;
    }
    // Scripts take the file as the sign that the cluster is ready, and signal its process ids.
    let _ = fs::remove_file(directory.join(PROCESSES_FILE_NAME));
    match result {
        // A signal to the process group can end a node before this process has handled it.
        Some(result) if timeout(SIGNAL_TIMEOUT, stop.cancelled()).await.is_err() => result,
        _ => Ok(std::process::ExitCode::SUCCESS),
    }
}

/// Fails while a coordinator of an earlier `up` runs, because the file has the nodes' process ids.
fn remove_processes_file(directory: &Path) -> Result<(), ApiError> {
    let path = directory.join(PROCESSES_FILE_NAME);
    let nodes: Vec<serde_json::Value> =
        serde_json::from_slice(&fs::read(&path).unwrap_or_default()).unwrap_or_default();
    let lock_error = (nodes.iter().filter(|node| node["role"] == json!(Role::Coordinator)))
        .filter_map(|node| Some(directory.join(Path::new(node["data_dir"].as_str()?).file_name()?)))
        .filter(|data_directory| data_directory.is_dir())
        .filter_map(|data_directory| FileDisk::open(data_directory).err())
        .find(|error| error.kind() == ErrorKind::ResourceBusy);
    if let Some(error) = lock_error {
        return Err(ApiError::failed(format!(
            "{error}; stop the nodes of the earlier `up`, which {} lists",
            path.display()
        )));
    }
    let _ = fs::remove_file(path);
    Ok(())
}

async fn start_coordinators(
    directory: &Path,
    replica_count: Option<u8>,
    nodes: &mut Vec<Node>,
) -> Result<ClusterConfig, ApiError> {
    let paths = [CLUSTER_FILE_NAME, NODES_FILE_NAME].map(|name| directory.join(name));
    if let Some(path) = paths.iter().find(|path| path.exists()) {
        let config = ClusterConfig::load(path)?;
        if let Some(count) =
            replica_count.filter(|&count| config.replicas.len() != usize::from(count))
        {
            return Err(ApiError::bad_input(format!(
                "{} has {} replicas, not {count}; omit --replicas, or use another --data-dir",
                path.display(),
                config.replicas.len()
            )));
        }
        check_free_addresses(&config)?;
        return spawn_coordinators(&config, nodes).await.map(|()| config);
    }
    let replica_count = replica_count.unwrap_or(DEFAULT_REPLICA_COUNT).into();
    let mut config = create_unpublished_config(directory, replica_count)?;
    for _ in 1..START_ATTEMPT_COUNT {
        match spawn_coordinators(&config, nodes).await {
            // The bootstrap, which fixes the addresses, waits until all replicas listen.
            Err(error) if error.code == ErrorCode::Failed => {}
            result => return result.map(|()| config),
        }
        stop_nodes(&mut std::mem::take(nodes), Role::Coordinator).await;
        let addresses = find_free_addresses(replica_count)?;
        config
            .replicas
            .iter_mut()
            .zip(addresses)
            .for_each(|(member, address)| member.address = address);
        config.save()?;
    }
    spawn_coordinators(&config, nodes).await.map(|()| config)
}

/// A copy of the directory has the same addresses and credentials, so its cluster would answer for this one.
fn check_free_addresses(config: &ClusterConfig) -> Result<(), ApiError> {
    config.replicas.iter().try_for_each(|member| {
        TcpListener::bind(&member.address).map(drop).map_err(|error| {
            ApiError::failed(format!(
                "replica {} cannot listen on {}: {error}; stop the process that has this address, \
                 such as the cluster of a copy of this directory",
                member.id, member.address
            ))
        })
    })
}

fn spawn_coordinator(id: u64, config: &ClusterConfig) -> Result<Node, ApiError> {
    let count_option = format!("--disk-replica-count={}", config.replicas.len());
    let options = ["coordinator", "--id", &id.to_string(), &count_option, "--data-dir"];
    spawn_node(Role::Coordinator, id, &options, config)
}

async fn spawn_coordinators(config: &ClusterConfig, nodes: &mut Vec<Node>) -> Result<(), ApiError> {
    for member in &config.replicas {
        nodes.push(spawn_coordinator(member.id, config)?);
    }
    if config.get_path().ends_with(CLUSTER_FILE_NAME) {
        return Ok(());
    }
    let client = Client::new(config)?;
    match run_unless_node_exits(nodes, client.bootstrap_cluster(&config.replicas)).await {
        // An earlier run was interrupted after its bootstrap.
        Err(error) if error.code == ErrorCode::Conflict => Ok(()),
        result => result,
    }
}

fn create_unpublished_config(
    directory: &Path,
    replica_count: usize,
) -> Result<ClusterConfig, ApiError> {
    let staging = tempfile::tempdir_in(directory).map_err(ApiError::failed)?;
    create_config(find_free_addresses(replica_count)?, staging.path())?;
    for (source, target) in [("credentials", "credentials"), (CLUSTER_FILE_NAME, NODES_FILE_NAME)] {
        let target = directory.join(target);
        fs::rename(staging.path().join(source), &target).map_err(|error| {
            ApiError::bad_input(format!(
                "cannot create {}: {error}; use an empty --data-dir",
                target.display()
            ))
        })?;
    }
    Ok(ClusterConfig::load(&directory.join(NODES_FILE_NAME))?)
}

/// Renames `nodes.toml` to `cluster.toml`, and leaves a link for the nodes' `argv`.
fn publish_config(directory: &Path, config: &ClusterConfig) -> std::io::Result<()> {
    if config.get_path().ends_with(NODES_FILE_NAME) {
        fs::rename(config.get_path(), directory.join(CLUSTER_FILE_NAME))?;
        std::os::unix::fs::symlink(CLUSTER_FILE_NAME, config.get_path())?;
    }
    Ok(())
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

/// Returns when the cluster has a leader, and all workers and running replicas are connected to it. The
/// result is true if the disk is full: only a `delete` may then let the workers join.
///
/// `nodes` has the coordinators, in the order of `config`.
async fn start_workers(
    arguments: &UpArguments,
    config: &ClusterConfig,
    nodes: &mut Vec<Node>,
) -> Result<bool, ApiError> {
    let client = Client::new(config)?;
    let shared_cores = (count_cores() / arguments.workers.max(1)).max(1);
    let threads = arguments.threads.map_or(shared_cores, Into::into).to_string();
    for index in 1..=arguments.workers as u64 {
        let options = ["worker", "--threads", &threads, "--listen", "127.0.0.1:0", "--cache-dir"];
        nodes.push(spawn_node(Role::Worker, index, &options, config)?);
    }
    let mut restart_count = 0;
    loop {
        let replicas = config.replicas.iter().zip(&*nodes);
        let stopped_ids: Vec<_> =
            replicas.filter(|(_, node)| !node.is_running()).map(|(member, _)| member.id).collect();
        let wait = wait_until_ready(&client, arguments, &stopped_ids);
        let (index, message) = tokio::select! {
            result = wait => return result,
            exit = wait_for_exit(nodes) => exit,
        };
        let is_minority = 2 * (stopped_ids.len() + 1) < config.replicas.len();
        let is_replica = index < config.replicas.len();
        if is_replica && is_minority && client.get_cluster().await.is_ok() {
            print_notice(&message);
        } else if is_replica && restart_count + 1 < START_ATTEMPT_COUNT {
            // Replicas that copy a file to their shared disk can all fail, although one copy fits.
            restart_count += 1;
            nodes[index] = spawn_coordinator(config.replicas[index].id, config)?;
        } else {
            return Err(ApiError::failed(message));
        }
    }
}

/// Does not wait for the replicas with `stopped_ids`.
async fn wait_until_ready(
    client: &Client,
    arguments: &UpArguments,
    stopped_ids: &[u64],
) -> Result<bool, ApiError> {
    let mut notice_time = Instant::now() + NOTICE_INTERVAL;
    loop {
        match client.get_cluster().await {
            Ok(cluster) if cluster.is_out_of_space => return Ok(true),
            Ok(cluster) => {
                let missing_nodes = list_missing_nodes(&cluster, arguments.workers, stopped_ids);
                if missing_nodes.is_empty() {
                    return Ok(false);
                }
                if Instant::now() >= notice_time {
                    notice_time = Instant::now() + NOTICE_INTERVAL;
                    print_notice(&format!(
                        "Waiting: {}; the logs are in {}",
                        missing_nodes.join("; "),
                        arguments.data_dir.display()
                    ));
                }
                sleep(READINESS_POLL_INTERVAL).await;
            }
            Err(error) if !error.is_transient() => return Err(error),
            Err(error) => print_notice(&format!("Waiting: {error}")),
        }
    }
}

fn list_missing_nodes(
    cluster: &ClusterStatus,
    worker_count: usize,
    stopped_ids: &[u64],
) -> Vec<String> {
    let replicas = (cluster.replicas.iter())
        .filter(|replica| !replica.is_healthy && !stopped_ids.contains(&replica.id));
    let workers = (cluster.worker_count < worker_count)
        .then(|| format!("{} of {worker_count} workers have joined", cluster.worker_count));
    replicas
        .map(|replica| format!("replica {} is unavailable", replica.id))
        .chain(workers)
        .collect()
}

fn announce_cluster(
    directory: &Path,
    config: &ClusterConfig,
    nodes: &[Node],
    output: Output,
) -> CommandResult {
    let dashboard_url = format!("https://{}/", config.replicas[0].address);
    let text = format!(
        "The cluster is ready: {} replicas, {} workers. Ctrl-C stops it.\n  \
         export SHUNTER_CLUSTER={}\n  Dashboard: {dashboard_url} (token: {})",
        config.replicas.len(),
        nodes.len() - config.replicas.len(),
        quote_path(&directory.join(CLUSTER_FILE_NAME)),
        quote_path(&directory.join("credentials/api.token")),
    );
    let result = json!({
        "cluster": directory.join(CLUSTER_FILE_NAME).to_string_lossy(),
        "dashboard_url": dashboard_url,
        "processes": nodes,
    });
    output.print_result(&result, &text)
}
