//! Starts and kills the replicas and the workers.

use std::{collections::BTreeMap, net::TcpListener, process::Stdio, sync::Arc, time::Duration};

use anyhow::Context;
use shunter_emulate::EmulatedBackend;
use shunter_replication::FileDisk;
use shunter_transport::{ClusterConfig, Endpoint, Member, MemoryNetwork, Role};
use shunter_worker::{WorkerConfig, WorkerError, run_worker};
use tempfile::TempDir;
use tokio::{
    io::{AsyncBufReadExt, AsyncRead, AsyncWrite, AsyncWriteExt, BufReader, duplex},
    process::{Child, Command},
    sync::watch,
    task::JoinHandle,
};
use tokio_util::sync::CancellationToken;

use crate::{
    Arguments,
    delayed_disk::DelayedDisk,
    replica::{LeaderStatus, run_replica},
};

pub const REPLICA_IDS: [u64; 3] = [1, 2, 3];
/// Slow and fast machines, of average speed 1.
const SPEEDS: [f64; 4] = [0.5, 0.8, 1.2, 1.5];

struct Replica {
    /// `None` on paused time.
    process: Option<Child>,
    input: Box<dyn AsyncWrite + Unpin>,
}

pub struct Cluster {
    arguments: Arguments,
    replicas: BTreeMap<u64, Replica>,
    config: ClusterConfig,
    directory: TempDir,
    memory_network: Arc<MemoryNetwork>,
    pub backend: EmulatedBackend,
    pub workers: Vec<JoinHandle<Result<(), WorkerError>>>,
    pub status: watch::Sender<LeaderStatus>,
}

impl Cluster {
    pub fn start_replicas(arguments: &Arguments) -> anyhow::Result<Self> {
        let directory = TempDir::new()?;
        let listeners = REPLICA_IDS.map(|id| (id, TcpListener::bind("127.0.0.1:0")));
        let members = listeners
            .into_iter()
            .map(|(id, listener)| Ok(Member { id, address: listener?.local_addr()?.to_string() }));
        let mut cluster = Self {
            arguments: arguments.clone(),
            memory_network: Arc::default(),
            replicas: BTreeMap::new(),
            config: ClusterConfig::create(
                directory.path(),
                members.collect::<anyhow::Result<_>>()?,
            )?,
            directory,
            backend: EmulatedBackend::new(1.0),
            workers: Vec::new(),
            status: watch::Sender::default(),
        };
        REPLICA_IDS.into_iter().try_for_each(|id| cluster.start_replica(id))?;
        Ok(cluster)
    }

    pub fn start_replica(&mut self, id: u64) -> anyhow::Result<()> {
        let Some(sync_seconds) = self.arguments.paused_time else { return self.spawn_process(id) };
        let disk = FileDisk::open(self.directory.path().join(id.to_string()))?;
        let disk = Arc::new(DelayedDisk { disk, sync_time: Duration::from_secs_f64(sync_seconds) });
        let ((input, replica_input), (output, replica_output)) = (duplex(64), duplex(1 << 16));
        let (arguments, config) = (self.arguments.clone(), self.config.clone());
        let endpoint = self.create_endpoint(Role::Coordinator)?;
        tokio::spawn(run_replica(
            id,
            arguments,
            config,
            endpoint,
            disk,
            (replica_input, replica_output),
        ));
        self.forward_statuses(output);
        self.replicas.insert(id, Replica { process: None, input: Box::new(input) });
        Ok(())
    }

    fn spawn_process(&mut self, id: u64) -> anyhow::Result<()> {
        let mut child = Command::new(std::env::current_exe()?)
            .args(std::env::args_os().skip(1))
            .args(["--replica-id", &id.to_string(), "--directory"])
            .arg(self.directory.path())
            .stdin(Stdio::piped())
            .stdout(Stdio::piped())
            .kill_on_drop(true)
            .spawn()?;
        self.forward_statuses(child.stdout.take().context("no output pipe")?);
        let input = Box::new(child.stdin.take().context("no input pipe")?);
        self.replicas.insert(id, Replica { process: Some(child), input });
        Ok(())
    }

    fn forward_statuses(&self, output: impl AsyncRead + Send + Unpin + 'static) {
        let mut lines = BufReader::new(output).lines();
        let status = self.status.clone();
        tokio::spawn(async move {
            while let Ok(Some(line)) = lines.next_line().await {
                // A killed replica may leave half a line.
                _ = serde_json::from_str(&line).map(|parsed| status.send_replace(parsed));
            }
        });
    }

    /// Each endpoint has its own TLS state, so that no worker resumes the session of another.
    fn create_endpoint(&self, role: Role) -> anyhow::Result<Endpoint> {
        Ok(match self.arguments.paused_time {
            Some(_) => {
                Endpoint::new_in_process(self.memory_network.clone(), self.config.cluster_id, role)
            }
            None => Endpoint::new(&self.config, role)?,
        })
    }

    pub async fn kill_replica(&mut self, id: u64) -> anyhow::Result<()> {
        let mut replica = self.replicas.remove(&id).context("the replica is not running")?;
        Ok(replica.process.as_mut().context("--paused-time cannot kill a replica")?.kill().await?)
    }

    pub fn start_workers(&mut self, arguments: &Arguments) -> anyhow::Result<()> {
        let addresses: Vec<_> =
            self.config.replicas.iter().map(|member| member.address.clone()).collect();
        for index in 0..arguments.workers {
            let seed = (arguments.seed << 32) + index as u64;
            let mut config = WorkerConfig::new(addresses.clone(), arguments.threads, seed);
            config.peer_listen = arguments.peer_blobs.then(|| "127.0.0.1:0".into());
            let mut backend = self.backend.clone();
            backend.speed = SPEEDS[index % SPEEDS.len()];
            let endpoint = self.create_endpoint(Role::Worker)?;
            self.workers.push(tokio::spawn(run_worker(
                config,
                endpoint,
                backend,
                CancellationToken::new(),
            )));
        }
        Ok(())
    }

    pub async fn submit_job(&mut self) -> anyhow::Result<()> {
        let leader_id = self.status.borrow().replica_id;
        let leader = self.replicas.get_mut(&leader_id).context("there is no leader")?;
        Ok(leader.input.write_all(b"\n").await?)
    }

    pub async fn wait_for_status(
        &self,
        condition: impl FnMut(&LeaderStatus) -> bool,
    ) -> anyhow::Result<()> {
        self.status.subscribe().wait_for(condition).await?;
        Ok(())
    }
}
