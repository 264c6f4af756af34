//! A child process: one coordinator. It submits the job when a line arrives on its standard input,
//! prints its status while it leads, and exits when its standard input closes.

use std::{
    collections::VecDeque,
    sync::Arc,
    time::{Duration, Instant},
};

use anyhow::{Context, bail};
use serde::{Deserialize, Serialize};
use shunter_coordinator::{Coordinator, CoordinatorConfig, Heaviness, RampUp, SchedulerMetrics};
use shunter_emulate::{Region, SyntheticTree};
use shunter_ledger::{
    Action, JobId, JobOptions, JobSpec, JobStatus, NewJob, Operation, Preparation, RefinementBatch,
    Reply, WorkerId,
};
use shunter_replication::{Disk, FileDisk, ReplicaError, ReplicaOptions};
use shunter_transport::{ClusterConfig, Endpoint, Role};
use shunter_tree::{
    Branch, LeafId, ObjectiveLattice, Refinement, Statistics, Subtree, SubtreeNode,
};
use tokio::io::{AsyncBufReadExt, AsyncRead, AsyncWrite, AsyncWriteExt, BufReader};

use crate::Arguments;

const STATUS_INTERVAL: Duration = Duration::from_millis(100);
const LEAVES_PER_REFINEMENT: u64 = 100_000;
/// `USER_HZ`, which is 100 on Linux.
const CLOCK_TICKS_PER_SECOND: f64 = 100.0;

#[derive(Clone, Debug, Default, Serialize, Deserialize)]
pub struct LeaderStatus {
    pub replica_id: u64,
    pub worker_count: usize,
    pub pool_size: usize,
    pub metrics: SchedulerMetrics,
    pub cpu_seconds: f64,
    pub peak_resident_bytes: u64,
    pub job: Option<JobProgress>,
}

#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct JobProgress {
    pub status: JobStatus,
    pub objective: Option<f64>,
    pub statistics: Statistics,
    pub open_node_count: u64,
    pub solution_count: u64,
    pub running_seconds: f64,
    /// Measured once the job has ended.
    pub snapshot_bytes: usize,
}

pub async fn run_child_process(id: u64, arguments: Arguments) -> anyhow::Result<()> {
    let directory = arguments.directory.clone().context("--directory is missing")?;
    let cluster = ClusterConfig::load(&directory.join("cluster.toml"))?;
    let disk = Arc::new(FileDisk::open(directory.join(id.to_string()))?);
    let endpoint = Endpoint::new(&cluster, Role::Coordinator)?;
    let pipes = (tokio::io::stdin(), tokio::io::stdout());
    run_replica(id, arguments, cluster, endpoint, disk, pipes).await
}

pub async fn run_replica(
    id: u64,
    arguments: Arguments,
    cluster: ClusterConfig,
    endpoint: Endpoint,
    disk: Arc<dyn Disk>,
    (input, output): (impl AsyncRead + Unpin, impl AsyncWrite + Send + Unpin + 'static),
) -> anyhow::Result<()> {
    let address = &cluster.find_member(id).context("unknown replica id")?.address;
    let mut config = CoordinatorConfig::new(ReplicaOptions::new(id, address, endpoint, disk));
    config.scheduler.heaviness =
        if arguments.heavy_by_depth { Heaviness::Depth } else { Heaviness::Bound };
    config.scheduler.ramp_up = match arguments.ramp_up {
        crate::RampUp::Automatic => RampUp::Automatic,
        crate::RampUp::Doubling => RampUp::Doubling,
        crate::RampUp::Racing => RampUp::Racing,
    };
    let coordinator = Coordinator::start(config).await?;
    if id == 1 {
        tokio::spawn(bootstrap_cluster(coordinator.clone(), cluster));
    }
    tokio::spawn(write_statuses(id, coordinator.clone(), output));
    let mut lines = BufReader::new(input).lines();
    while lines.next_line().await?.is_some() {
        submit_job(&coordinator, &arguments).await?;
    }
    Ok(())
}

async fn bootstrap_cluster(coordinator: Coordinator, cluster: ClusterConfig) {
    while let Err(ReplicaError::Rejected(_)) =
        coordinator.get_replica().bootstrap(cluster.replicas.clone()).await
    {
        tokio::time::sleep(STATUS_INTERVAL).await;
    }
}

async fn write_statuses(
    replica_id: u64,
    coordinator: Coordinator,
    mut output: impl AsyncWrite + Unpin,
) -> anyhow::Result<()> {
    loop {
        tokio::time::sleep(STATUS_INTERVAL).await;
        let read_job = |ledger: &shunter_ledger::Ledger| {
            let record = &ledger.iter_jobs().next()?.record;
            let is_active = record.status.is_active();
            Some(JobProgress {
                status: record.status,
                objective: record.get_objective(),
                statistics: record.statistics,
                open_node_count: record.open_node_count,
                solution_count: record.solution_count as u64,
                running_seconds: record.running_seconds,
                snapshot_bytes: if is_active { 0 } else { ledger.encode_snapshot().len() },
            })
        };
        let Ok(job) = coordinator.read(read_job).await else { continue };
        let summary = coordinator.get_summary();
        let (cpu_seconds, peak_resident_bytes) =
            read_resource_usage().expect("cannot read /proc/self");
        let status = LeaderStatus {
            replica_id,
            worker_count: summary.worker_count,
            pool_size: summary.count_pooled_bundles(),
            metrics: summary.metrics,
            cpu_seconds,
            peak_resident_bytes,
            job,
        };
        output.write_all((serde_json::to_string(&status)? + "\n").as_bytes()).await?;
        output.flush().await?;
    }
}

/// Returns the processor seconds and the peak resident bytes of this process.
fn read_resource_usage() -> Option<(f64, u64)> {
    let stat = std::fs::read_to_string("/proc/self/stat").ok()?;
    let user_and_system = stat.rsplit_once(')')?.1.split_whitespace().skip(11).take(2);
    let tick_count: f64 = user_and_system.filter_map(|field| field.parse::<f64>().ok()).sum();
    let status = std::fs::read_to_string("/proc/self/status").ok()?;
    let kibibytes: u64 = status.split_once("VmHWM:")?.1.split_whitespace().next()?.parse().ok()?;
    Some((tick_count / CLOCK_TICKS_PER_SECOND, kibibytes << 10))
}

async fn submit_job(coordinator: &Coordinator, arguments: &Arguments) -> anyhow::Result<()> {
    let tree = SyntheticTree::new(arguments.create_tree_parameters());
    let options = JobOptions {
        is_counting: arguments.count,
        time_limit_seconds: arguments.time_limit,
        ..JobOptions::default()
    };
    let model = coordinator.put_blob(tree.encode_model().into()).await?;
    let spec = JobSpec {
        settings: None,
        request_id: "scale".into(),
        name: String::new(),
        model,
        options,
        metadata: Default::default(),
    };
    let submission = Operation::Submit(NewJob::from_spec(spec)).into();
    let Reply::Submitted(job_id) = coordinator.propose(submission).await? else {
        bail!("submit returned no job id")
    };
    if arguments.open_nodes > 0 {
        let started_at = Instant::now();
        expand_tree(coordinator, job_id, &tree, arguments.open_nodes as u64).await?;
        eprintln!("expanded the tree in {:.1} s", started_at.elapsed().as_secs_f64());
    }
    Ok(())
}

/// Commits the top of the tree, down to regions so small that about `leaf_count` are open.
async fn expand_tree(
    coordinator: &Coordinator,
    job_id: JobId,
    tree: &SyntheticTree,
    leaf_count: u64,
) -> anyhow::Result<()> {
    let (blob, lattice) = (
        coordinator.put_blob("presolved".into()).await?,
        Some(ObjectiveLattice { step: 1.0, offset: 0.0 }),
    );
    coordinator.propose(Action::Prepare(job_id, Preparation::Presolved { blob, lattice })).await?;
    let root_id = coordinator.read(|ledger| ledger.get_job(job_id).ok()?.get_root_id()).await?;
    let root = tree.get_region(&[]);
    let leaf_size = (root.count_points() / leaf_count).max(1);
    let mut pending = VecDeque::from([(root_id.context("the job has no root")?, root)]);
    let (mut sequence, mut open_count) = (0, 1);
    while let Some((leaf_id, region)) = pending.pop_front().filter(|_| open_count < leaf_count) {
        let size_limit = leaf_size.max(region.count_points() * 5 / LEAVES_PER_REFINEMENT);
        let (refinement, regions) = expand_leaf(tree, leaf_id, region, size_limit);
        open_count += regions.len() as u64 - 1;
        let children =
            refinement.subtree.list_open_leaves(leaf_id).into_iter().map(|(id, _)| id).zip(regions);
        pending.extend(children.filter(|(_, region)| region.count_points() > leaf_size));
        let batch = RefinementBatch {
            worker: WorkerId(0),
            sequence,
            refinements: vec![refinement],
            statistics: Statistics::default(),
        };
        let commit = coordinator.propose(Action::Refine(job_id, vec![batch]));
        sequence += 1;
        if sequence % 256 == 0 {
            commit.await?;
        }
    }
    Ok(())
}

fn expand_leaf(
    tree: &SyntheticTree,
    leaf_id: LeafId,
    root: Region,
    size_limit: u64,
) -> (Refinement, Vec<Region>) {
    let (mut nodes, mut regions, mut stack) = (Vec::new(), Vec::new(), vec![root]);
    while let Some(region) = stack.pop() {
        if region.count_points() <= size_limit {
            nodes.push(SubtreeNode::Open { bound: tree.get_bound(region) });
            regions.push(region);
        } else {
            let point = tree.choose_split_point(region);
            nodes.push(SubtreeNode::Branch(Branch { column: 0, value: point as i64 - 1 }));
            stack.extend(region.split_at(point).into_iter().rev());
        }
    }
    let subtree = Subtree::try_from(nodes).expect("each branch has two children");
    (Refinement { leaf_id, subtree, cutoff: f64::INFINITY }, regions)
}
