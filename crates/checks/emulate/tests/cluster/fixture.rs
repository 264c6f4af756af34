//! Real coordinators and emulated workers in one process, on paused time.

use std::{collections::BTreeMap, sync::Arc, time::Duration};

use shunter_coordinator::{ClusterSummary, Coordinator, CoordinatorConfig, SchedulerConfig};
use shunter_emulate::{EmulatedBackend, SyntheticTree, TreeParameters};
use shunter_ledger::{BlobHash, JobId, JobOptions, JobRecord, JobSpec, NewJob, Operation, Reply};
use shunter_replication::{FileDisk, ReplicaOptions};
use shunter_transport::{ClusterId, Endpoint, Member, MemoryNetwork, Role};
use shunter_worker::{WorkerConfig, run_worker};
use tempfile::TempDir;
use tokio::{task::JoinHandle, time::Instant};
use tokio_util::sync::CancellationToken;

/// In paused time.
const TEST_TIMEOUT: Duration = Duration::from_secs(600);

pub struct Worker {
    pub task: JoinHandle<()>,
    pub shutdown: CancellationToken,
}

pub struct Cluster {
    pub directory: TempDir,
    network: Arc<MemoryNetwork>,
    started_at: Instant,
    members: Vec<Member>,
    pub scheduler_config: SchedulerConfig,
    /// For the next starts of replicas.
    pub compaction_bytes: Option<u64>,
    pub coordinators: BTreeMap<u64, Coordinator>,
    pub backend: EmulatedBackend,
    pub workers: Vec<Worker>,
}

pub async fn wait_until<T>(description: &str, mut check: impl AsyncFnMut() -> Option<T>) -> T {
    let poll = async {
        loop {
            if let Some(value) = check().await {
                return value;
            }
            tokio::time::sleep(Duration::from_millis(10)).await;
        }
    };
    let result = tokio::time::timeout(TEST_TIMEOUT, Box::pin(poll)).await;
    result.unwrap_or_else(|_| panic!("timed out waiting until {description}"))
}

pub async fn sleep_seconds(seconds: f64) {
    tokio::time::sleep(Duration::from_secs_f64(seconds)).await;
}

/// Returns a tree that takes one thread about `seconds`.
pub fn create_parameters(seed: u64, seconds: u64) -> TreeParameters {
    TreeParameters::new(seed, 460 * seconds)
}

pub fn create_counting_options() -> JobOptions {
    JobOptions { is_counting: true, ..JobOptions::default() }
}

impl Cluster {
    pub async fn start(replica_count: u64, scheduler_config: SchedulerConfig) -> Self {
        let filter = tracing_subscriber::EnvFilter::from_default_env();
        _ = tracing_subscriber::fmt().with_env_filter(filter).with_test_writer().try_init();
        shunter_transport::set_inline_blocking(true);
        let members =
            (1..=replica_count).map(|id| Member { id, address: format!("replica{id}:1") });
        let mut cluster = Self {
            directory: TempDir::new().unwrap(),
            network: Arc::default(),
            started_at: Instant::now(),
            members: members.collect(),
            scheduler_config,
            compaction_bytes: None,
            coordinators: BTreeMap::new(),
            backend: EmulatedBackend::new(1.0),
            workers: Vec::new(),
        };
        for id in 1..=replica_count {
            cluster.start_coordinator(id).await;
        }
        cluster.bootstrap_replicas().await;
        cluster
    }

    pub async fn bootstrap_replicas(&self) {
        self.coordinators[&1].get_replica().bootstrap(self.members.clone()).await.unwrap();
    }

    pub async fn start_coordinator(&mut self, id: u64) {
        let start = async || {
            let disk = Arc::new(FileDisk::open(self.directory.path().join(id.to_string())).ok()?);
            let (address, endpoint) =
                (format!("replica{id}:1"), self.create_endpoint(Role::Coordinator));
            let started_at = self.started_at;
            let mut replica = ReplicaOptions::new(id, address, endpoint, disk);
            replica.compaction_bytes = self.compaction_bytes.unwrap_or(replica.compaction_bytes);
            let config = CoordinatorConfig {
                replica,
                scheduler: self.scheduler_config.clone(),
                wall_clock: Arc::new(move || started_at.elapsed().as_millis() as u64),
                mark_key: Some([7; 32]),
                memory_limit_bytes: usize::MAX,
            };
            Coordinator::start(config).await.ok()
        };
        let coordinator = wait_until("the directory and the address are free", start).await;
        self.coordinators.insert(id, coordinator);
    }

    pub async fn stop_coordinator(&mut self, id: u64) {
        self.coordinators.remove(&id).unwrap().shutdown().await;
    }

    pub fn add_workers(&mut self, worker_count: usize, thread_count: usize) {
        for _ in 0..worker_count {
            self.add_worker(1.0, |config| config.thread_count = thread_count);
        }
    }

    pub fn add_worker(&mut self, speed: f64, configure: impl FnOnce(&mut WorkerConfig)) {
        let addresses = self.members.iter().map(|member| member.address.clone()).collect();
        let mut config = WorkerConfig::new(addresses, 1, self.workers.len() as u64);
        configure(&mut config);
        let (mut backend, shutdown) = (self.backend.clone(), CancellationToken::new());
        backend.speed = speed;
        let worker =
            run_worker(config, self.create_endpoint(Role::Worker), backend, shutdown.clone());
        self.workers.push(Worker { task: tokio::spawn(async { worker.await.unwrap() }), shutdown });
    }

    pub async fn find_leader(&self) -> Coordinator {
        let is_leader = |coordinator: &&Coordinator| {
            coordinator.get_replica().watch_leadership().borrow().is_leader
        };
        wait_until("there is a leader", async || {
            self.coordinators.values().find(is_leader).cloned()
        })
        .await
    }

    pub async fn get_summary(&self) -> Arc<ClusterSummary> {
        self.find_leader().await.get_summary()
    }

    pub async fn submit_tree(
        &self,
        parameters: TreeParameters,
        options: JobOptions,
    ) -> (JobId, SyntheticTree) {
        let tree = SyntheticTree::new(parameters);
        let leader = self.find_leader().await;
        let model: BlobHash = leader.put_blob(tree.encode_model().into()).await.unwrap();
        let request_id = format!("{model} {options:?}");
        let spec = JobSpec {
            settings: None,
            request_id,
            name: String::new(),
            model,
            options,
            metadata: Default::default(),
        };
        match leader.propose(Operation::Submit(NewJob::from_spec(spec)).into()).await {
            Ok(Reply::Submitted(job_id)) => (job_id, tree),
            reply => panic!("submit returned {reply:?}"),
        }
    }

    pub async fn get_record(&self, job_id: JobId) -> JobRecord {
        let read = async || {
            let leader = self.find_leader().await;
            leader.read(|ledger| ledger.get_job(job_id).unwrap().record.clone()).await.ok()
        };
        wait_until("the leader answers", read).await
    }

    pub async fn wait_for_end(&self, job_id: JobId) -> JobRecord {
        let get_final = async || {
            Some(self.get_record(job_id).await).filter(|record| !record.status.is_active())
        };
        let record = wait_until("the job ends", get_final).await;
        assert_eq!(self.get_summary().await.metrics.recovered_leaf_count, 0);
        record
    }

    fn create_endpoint(&self, role: Role) -> Endpoint {
        Endpoint::new_in_process(self.network.clone(), ClusterId(1), role)
    }
}
