//! Startup time, latency and throughput, with all replicas in this process.

use std::time::{Duration, Instant};

use anyhow::Result;
use bytes::Bytes;
use futures::{StreamExt, TryStreamExt};
use shunter_replication::Replica;
use shunter_transport::ClusterConfig;

use crate::{Counter, create_config, print_distribution, start_replica};

const PROPOSALS_IN_FLIGHT: usize = 2048;

/// Returns the replicas after their first commit, the leader first.
async fn start_cluster(config: &ClusterConfig) -> Result<Vec<Replica<Counter>>> {
    let mut replicas = Vec::new();
    for member in &config.replicas {
        replicas.push(start_replica(config, member.id).await?);
    }
    replicas[0].bootstrap(config.replicas.clone()).await?;
    replicas[0].propose(Default::default()).await?;
    Ok(replicas)
}

async fn measure_latency(leader: &Replica<Counter>) -> Result<()> {
    let (mut commits, mut reads) = (Vec::new(), Vec::new());
    for _ in 0..1000 {
        let start = Instant::now();
        leader.propose((vec![0; 256].into(), None)).await?;
        commits.push(start.elapsed());
        let start = Instant::now();
        leader.read(|_| ()).await?;
        reads.push(start.elapsed());
    }
    print_distribution("  commit", commits);
    print_distribution("  linearizable read", reads);
    Ok(())
}

async fn measure_throughput(leader: &Replica<Counter>, command_bytes: usize) -> Result<()> {
    let (payload, start) = (Bytes::from(vec![1; command_bytes]), Instant::now());
    let proposals = std::iter::from_fn(|| {
        (start.elapsed() < Duration::from_secs(3)).then(|| leader.propose((payload.clone(), None)))
    });
    let replies: Vec<u64> =
        futures::stream::iter(proposals).buffered(PROPOSALS_IN_FLIGHT).try_collect().await?;
    let rate = replies.len() as f64 / start.elapsed().as_secs_f64();
    let megabytes = rate * command_bytes as f64 / 1e6;
    println!("  {command_bytes}-byte commands: {rate:.0} commits/s, {megabytes:.0} MB/s");
    Ok(())
}

async fn measure_blob(leader: &Replica<Counter>) -> Result<()> {
    let data = Bytes::from(vec![1; 1 << 30]);
    let (term, start) = (leader.get_health().term, Instant::now());
    leader.propose((Bytes::new(), Some(leader.put_blob(data).await?))).await?;
    let election_count = leader.get_health().term - term;
    println!("  1 GiB blob: committed in {:.2?}, {election_count} elections", start.elapsed());
    Ok(())
}

pub async fn measure_commits() -> Result<()> {
    for replica_count in [1, 3] {
        println!("{replica_count} replicas");
        let mut startup_times = Vec::new();
        for round in (0..20).rev() {
            let directory = tempfile::tempdir()?;
            let config = create_config(directory.path(), replica_count)?;
            let start = Instant::now();
            let replicas = start_cluster(&config).await?;
            startup_times.push(start.elapsed());
            if round == 0 {
                print_distribution("  empty directories to first commit", startup_times.clone());
                measure_latency(&replicas[0]).await?;
                measure_throughput(&replicas[0], 256).await?;
                measure_throughput(&replicas[0], 16 << 10).await?;
                measure_blob(&replicas[0]).await?;
            }
            futures::future::join_all(replicas.iter().map(Replica::shutdown)).await;
        }
    }
    Ok(())
}
