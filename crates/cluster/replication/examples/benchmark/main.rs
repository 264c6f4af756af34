//! Benchmarks on loopback with TLS and real directories.
//!
//! Usage: `benchmark commits`, or `benchmark failover KILL|STOP COUNT`.

mod commits;
mod failover;

use std::path::Path;
use std::sync::Arc;
use std::time::Duration;

use anyhow::{Result, bail};
use bytes::Bytes;
use serde::{Deserialize, Serialize};
use shunter_replication::{BlobId, FileDisk, Replica, ReplicaOptions, StateMachine};
use shunter_transport::{ClusterConfig, Endpoint, Member, Role};

#[derive(Clone, Default, Serialize, Deserialize)]
struct Counter(u64);

impl StateMachine for Counter {
    type Command = (Bytes, Option<BlobId>);
    type Reply = u64;

    fn apply(&mut self, _: Self::Command) -> u64 {
        self.0 += 1;
        self.0
    }

    fn list_command_blobs(command: &Self::Command) -> Vec<BlobId> {
        command.1.into_iter().collect()
    }

    fn list_blobs(&self) -> Vec<BlobId> {
        Vec::new()
    }
}

fn create_config(directory: &Path, replica_count: u64) -> Result<ClusterConfig> {
    let (mut listeners, mut members) = (Vec::new(), Vec::new());
    for id in 1..=replica_count {
        let listener = std::net::TcpListener::bind("127.0.0.1:0")?;
        members.push(Member { id, address: listener.local_addr()?.to_string() });
        listeners.push(listener);
    }
    Ok(ClusterConfig::create(directory, members)?)
}

async fn start_replica(config: &ClusterConfig, id: u64) -> Result<Replica<Counter>> {
    let disk = Arc::new(FileDisk::open(config.get_path().with_file_name(id.to_string()))?);
    let endpoint = Endpoint::new(config, Role::Coordinator)?;
    let options =
        ReplicaOptions::new(id, &config.replicas[id as usize - 1].address, endpoint, disk);
    Ok(Replica::start(options, Counter::default()).await?)
}

fn print_distribution(name: &str, mut samples: Vec<Duration>) {
    samples.sort();
    let get_percentile = |percent: usize| samples[(samples.len() * percent).div_ceil(100) - 1];
    let [p50, p99, max] = [50, 99, 100].map(get_percentile);
    println!("{name}: p50 {p50:.2?}, p99 {p99:.2?}, max {max:.2?} ({} samples)", samples.len());
}

#[tokio::main(worker_threads = 4)]
async fn main() -> Result<()> {
    let arguments: Vec<String> = std::env::args().skip(1).collect();
    match arguments.iter().map(String::as_str).collect::<Vec<_>>()[..] {
        ["commits"] => tokio::spawn(commits::measure_commits()).await?,
        ["failover", signal @ ("KILL" | "STOP"), count] => {
            failover::measure_failovers(signal, count.parse()?).await
        }
        ["replica", config_path, id] => failover::run_replica(config_path, id.parse()?).await,
        _ => bail!("usage: benchmark commits | benchmark failover KILL|STOP COUNT"),
    }
}
