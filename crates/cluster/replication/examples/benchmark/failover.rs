//! The time without commits after the leader of three processes is killed or stopped.

use std::collections::BTreeMap;
use std::process::Stdio;
use std::time::{Duration, Instant};

use anyhow::{Context, Result, ensure};
use shunter_transport::ClusterConfig;
use tokio::io::{AsyncBufReadExt, BufReader};
use tokio::process::{Child, Command};
use tokio::sync::mpsc;

use crate::{create_config, print_distribution, start_replica};

const COMMIT_TIMEOUT: Duration = Duration::from_secs(30);

/// A replica's id, and whether all members were reachable when it committed.
type Commit = (u64, bool);

/// Proposes every 5 ms, and prints a line for each commit. Ends when its output is closed.
pub async fn run_replica(config_path: &str, id: u64) -> Result<()> {
    let config = ClusterConfig::load(config_path.as_ref())?;
    let replica = start_replica(&config, id).await?;
    loop {
        tokio::time::sleep(Duration::from_millis(5)).await;
        if id == 1 && replica.get_health().last_log_index.is_none() {
            replica.bootstrap(config.replicas.clone()).await.ok();
        }
        if replica.propose(Default::default()).await.is_ok() {
            println!("{}", replica.get_health().peers.iter().all(|peer| peer.is_reachable));
        }
    }
}

fn spawn_replica(config: &ClusterConfig, id: u64, commits: mpsc::Sender<Commit>) -> Result<Child> {
    let mut command = Command::new(std::env::current_exe()?);
    command.arg("replica").arg(config.get_path()).arg(id.to_string());
    let mut child = command.stdout(Stdio::piped()).kill_on_drop(true).spawn()?;
    let mut lines = BufReader::new(child.stdout.take().context("stdout is piped")?).lines();
    tokio::spawn(async move {
        while let Ok(Some(line)) = lines.next_line().await {
            commits.send((id, line == "true")).await.ok();
        }
    });
    Ok(child)
}

async fn receive_commit(commits: &mut mpsc::Receiver<Commit>) -> Result<Commit> {
    tokio::time::timeout(COMMIT_TIMEOUT, commits.recv()).await?.context("no replica is left")
}

pub async fn measure_failovers(signal: &str, count: usize) -> Result<()> {
    let directory = tempfile::tempdir()?;
    let config = create_config(directory.path(), 3)?;
    let (sender, mut commits) = mpsc::channel(1024);
    let mut children = BTreeMap::new();
    for id in 1..=3 {
        children.insert(id, spawn_replica(&config, id, sender.clone())?);
    }
    let (mut outages, mut leader, mut unprovoked_count) = (Vec::new(), 1, 0);
    for _ in 0..count {
        let mut healthy_commit_count = 0;
        while healthy_commit_count < 50 {
            let (id, is_healthy) = receive_commit(&mut commits).await?;
            healthy_commit_count += usize::from(is_healthy);
            unprovoked_count += usize::from(std::mem::replace(&mut leader, id) != id);
        }
        let (killed_id, start) = (leader, Instant::now());
        let mut child = children.remove(&killed_id).context("the leader is a child")?;
        let kill = format!("kill -s {signal} {}", child.id().context("the leader has exited")?);
        ensure!(Command::new("sh").args(["-c", &kill]).status().await?.success(), "{kill} failed");
        while leader == killed_id {
            leader = receive_commit(&mut commits).await?.0;
        }
        outages.push(start.elapsed());
        child.kill().await?;
        children.insert(killed_id, spawn_replica(&config, killed_id, sender.clone())?);
    }
    print_distribution(&format!("SIG{signal} to next commit"), outages);
    println!("leader changes without a fault: {unprovoked_count}");
    Ok(())
}
