//! Starts and kills the replicas and the workers.

use std::{collections::BTreeMap, net::TcpListener, process::Stdio};

use anyhow::Context;
use shunter_emulate::EmulatedBackend;
use shunter_transport::{ClusterConfig, Endpoint, Member, Role};
use shunter_worker::{WorkerConfig, WorkerError, run_worker};
use tempfile::TempDir;
use tokio::{
    io::{AsyncBufReadExt, AsyncWriteExt, BufReader},
    process::{Child, Command},
    sync::watch,
    task::JoinHandle,
};
use tokio_util::sync::CancellationToken;

use crate::{Arguments, replica::LeaderStatus};

pub const REPLICA_IDS: [u64; 3] = [1, 2, 3];
/// Slow and fast machines, of average speed 1.
const SPEEDS: [f64; 4] = [0.5, 0.8, 1.2, 1.5];

pub struct Cluster {
    replicas: BTreeMap<u64, Child>,
    config: ClusterConfig,
    directory: TempDir,
    pub backend: EmulatedBackend,
    pub workers: Vec<JoinHandle<Result<(), WorkerError>>>,
    pub status: watch::Sender<LeaderStatus>,
}

impl Cluster {
    pub fn start_replicas() -> anyhow::Result<Self> {
        let directory = TempDir::new()?;
        let listeners = REPLICA_IDS.map(|id| (id, TcpListener::bind("127.0.0.1:0")));
        let members = listeners
            .into_iter()
            .map(|(id, listener)| Ok(Member { id, address: listener?.local_addr()?.to_string() }));
        let mut cluster = Self {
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
        let mut child = Command::new(std::env::current_exe()?)
            .args(std::env::args_os().skip(1))
            .args(["--replica-id", &id.to_string(), "--directory"])
            .arg(self.directory.path())
            .stdin(Stdio::piped())
            .stdout(Stdio::piped())
            .kill_on_drop(true)
            .spawn()?;
        let mut lines = BufReader::new(child.stdout.take().context("no pipe")?).lines();
        let status = self.status.clone();
        tokio::spawn(async move {
            while let Ok(Some(line)) = lines.next_line().await {
                // A killed replica may leave half a line.
                _ = serde_json::from_str(&line).map(|parsed| status.send_replace(parsed));
            }
        });
        self.replicas.insert(id, child);
        Ok(())
    }

    pub async fn kill_replica(&mut self, id: u64) -> anyhow::Result<()> {
        Ok(self.replicas.remove(&id).context("the replica is not running")?.kill().await?)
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
            // Each worker has its own TLS state, so that none resumes the session of another.
            let endpoint = Endpoint::new(&self.config, Role::Worker)?;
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
        let stdin = self.replicas.get_mut(&leader_id).and_then(|child| child.stdin.as_mut());
        Ok(stdin.context("there is no leader")?.write_all(b"\n").await?)
    }

    pub async fn wait_for_status(
        &self,
        condition: impl FnMut(&LeaderStatus) -> bool,
    ) -> anyhow::Result<()> {
        self.status.subscribe().wait_for(condition).await?;
        Ok(())
    }
}
