//! The child processes of `shunter up`.

use std::{
    fs::{DirBuilder, File},
    os::unix::fs::DirBuilderExt,
    path::{Path, PathBuf},
    process::Stdio,
    time::Duration,
};

use futures::future::select_all;
use rustix::process::{Pid, Signal, kill_process};
use serde::Serialize;
use shunter_client::ApiError;
use shunter_transport::ClusterConfig;
use tokio::process::{Child, Command};

/// Time for a node to commit its state after SIGTERM, before it is killed.
const STOP_TIMEOUT: Duration = Duration::from_secs(8);

#[derive(Clone, Copy, PartialEq, Serialize)]
#[serde(rename_all = "snake_case")]
pub enum Role {
    Coordinator,
    Worker,
}

/// An entry of `processes.json`.
#[derive(Serialize)]
pub struct Node {
    role: Role,
    pid: Option<u32>,
    argv: Vec<String>,
    data_dir: PathBuf,
    log_file: PathBuf,
    #[serde(skip)]
    child: Child,
}

impl Node {
    /// False once [`wait_for_exit`] has returned this node.
    pub fn is_running(&self) -> bool {
        self.child.id().is_some()
    }
}

/// Starts `shunter OPTIONS DATA_DIR --cluster FILE`. The last option names the data directory.
pub fn spawn_node(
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
    DirBuilder::new().recursive(true).mode(0o700).create(&data_dir).map_err(describe)?;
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

pub async fn run_unless_node_exits<T>(
    nodes: &mut [Node],
    step: impl Future<Output = Result<T, ApiError>>,
) -> Result<T, ApiError> {
    tokio::select! {
        result = step => result,
        (_, message) = wait_for_exit(nodes) => Err(ApiError::failed(message)),
    }
}

/// Waits until one of the running nodes exits, and returns its index and a description of the exit.
pub async fn wait_for_exit(nodes: &mut [Node]) -> (usize, String) {
    let running_nodes = nodes.iter_mut().enumerate().filter(|(_, node)| node.is_running());
    let exits: Vec<_> = running_nodes
        .map(|(index, node)| Box::pin(async move { (node.child.wait().await, index) }))
        .collect();
    if exits.is_empty() {
        return std::future::pending().await;
    }
    let (status, index) = select_all(exits).await.0;
    let Node { data_dir, log_file, .. } = &nodes[index];
    let name = data_dir.file_name().unwrap_or_default().display();
    let cause = match status {
        Ok(status) if status.code().is_some_and(|code| code != 0) => {
            let log = std::fs::read_to_string(log_file).unwrap_or_default();
            format!("{status}; {}", log.lines().last().unwrap_or_default())
        }
        Ok(status) => status.to_string(),
        Err(error) => error.to_string(),
    };
    (index, format!("{name} exited ({cause}). Its log is {}", log_file.display()))
}

pub async fn stop_nodes(nodes: &mut [Node], role: Role) {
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
