//! The handle through which the API uses a coordinator.

use std::{
    collections::{BTreeMap, BTreeSet},
    io,
    panic::{AssertUnwindSafe, resume_unwind},
    sync::{Arc, Weak},
    time::{Duration, SystemTime},
};

use bytes::Bytes;
use futures::FutureExt;
use parking_lot::Mutex;
use rustc_hash::FxHashMap;
use shunter_ledger::{
    Action, BlobHash, Command, JobClock, JobId, Ledger, LedgerError, Reply, RunId,
};
use shunter_model::DecodeError;
use shunter_replication::{Replica, ReplicaError, ReplicaOptions};
use shunter_scheduler::{ClusterSummary, SchedulerConfig};
use shunter_transport::Endpoint;
use tokio::{
    sync::{RwLock, watch},
    time::Instant,
};
use tokio_util::sync::CancellationToken;

use crate::{
    LedgerMachine, LedgerReplica, MarkKey, audit_archives, blob_cells::BlobCells,
    blob_sizes::BlobSizes, byte_budget::ByteBudget, cluster_version, connections, lost_blobs,
    problem_cache::ProblemCache, served_blobs::ServedBlobs, term,
};

/// The model, the presolved model, a solution base and a starting solution.
const CACHED_BLOB_COUNT: usize = 4;
/// Each of the three caches keeps this fraction of the memory limit beside its latest entry.
const CACHE_DIVISOR: usize = 16;
/// The transfers of blobs have this fraction of the memory limit, and so have the trivial solutions and the problems in use.
const BUDGET_DIVISOR: usize = 4;
/// A reading that is older belongs to a leader that was paused.
const MAX_CLOCK_AGE: Duration = Duration::from_secs(1);
/// The time that the workers have for their last checkpoint before a read enforces a deadline.
const MAX_DEADLINE_DELAY_MS: u64 = 1000;

/// Returns the milliseconds since the Unix epoch.
pub type WallClock = Arc<dyn Fn() -> u64 + Send + Sync>;

pub struct CoordinatorConfig {
    pub replica: ReplicaOptions,
    pub scheduler: SchedulerConfig,
    pub wall_clock: WallClock,
    /// Signs the commit marks. Without it, the coordinator issues and checks none.
    pub mark_key: Option<MarkKey>,
    /// The memory of this process, to which the caches and the transfers of blobs are fitted.
    pub memory_limit_bytes: usize,
}

impl CoordinatorConfig {
    /// Uses the default scheduler settings and the system's clock.
    pub fn new(replica: ReplicaOptions) -> Self {
        let read_clock = || SystemTime::UNIX_EPOCH.elapsed().unwrap_or_default().as_millis() as u64;
        Self {
            replica,
            scheduler: SchedulerConfig::default(),
            wall_clock: Arc::new(read_clock),
            mark_key: None,
            memory_limit_bytes: usize::MAX,
        }
    }
}

#[derive(Clone, Debug, PartialEq, thiserror::Error)]
pub enum CoordinatorError {
    #[error(transparent)]
    Replica(#[from] ReplicaError),
    #[error(transparent)]
    Ledger(#[from] LedgerError),
    #[error("{0}")]
    InvalidBlob(String),
    #[error(
        "the cluster is paused, because a majority of its disks was rolled back: {0}, which they \
         lack. If a more recent disk exists, restore it. To continue without the lost jobs and \
         solutions, stop all coordinators, run `shunter recover --data-dir DIR --force` on one, \
         and start them"
    )]
    RolledBack(String),
}

impl From<DecodeError> for CoordinatorError {
    fn from(error: DecodeError) -> Self {
        Self::InvalidBlob(error.to_string())
    }
}

pub(crate) struct Shared {
    pub boot_id: u64,
    pub endpoint: Endpoint,
    /// The connection of each worker that lacks the highest protocol version holds a clone.
    pub earlier_workers: Arc<()>,
    /// Each result of [`Coordinator::delay_version_raise`] is a clone.
    pub version_delays: Arc<()>,
    pub remote_programs: crate::remote_programs::RemotePrograms,
    pub mark_key: Option<MarkKey>,
    pub scheduler_config: SchedulerConfig,
    pub wall_clock: WallClock,
    /// The inputs of the scheduler, while this replica leads.
    pub term: watch::Sender<Option<term::TermHandle>>,
    pub summary: Mutex<Arc<ClusterSummary>>,
    /// The scheduler's latest reading for each running job, and its time.
    /// A clock that is paused has no time.
    pub job_clocks: Mutex<BTreeMap<JobId, (JobClock, Option<Instant>)>>,
    /// The jobs whose level switch waits for this replica's memory.
    pub memory_waits: Mutex<BTreeSet<JobId>>,
    pub blob_sizes: BlobSizes,
    pub problems: ProblemCache,
    pub served_blobs: ServedBlobs,
    pub trivial_solution_budget: ByteBudget,
    pub early_trivial_solution_queue: tokio::sync::Mutex<()>,
    solution_locks: Mutex<FxHashMap<JobId, Weak<RwLock<()>>>>,
    /// Thousands of workers ask for the same blob at once.
    blobs: BlobCells<Bytes, CACHED_BLOB_COUNT>,
    changes: watch::Sender<u64>,
    stop: CancellationToken,
}

fn extrapolate_clock(&(clock, read_at): &(JobClock, Option<Instant>)) -> JobClock {
    let age_seconds = read_at.map_or(0.0, |time| time.elapsed().min(MAX_CLOCK_AGE).as_secs_f64());
    JobClock { running_seconds: clock.running_seconds + age_seconds, ..clock }
}

/// One running coordinator. Clones refer to the same one.
#[derive(Clone)]
pub struct Coordinator {
    replica: LedgerReplica,
    pub(crate) shared: Arc<Shared>,
}

impl Coordinator {
    /// Starts the replica, and accepts workers on its listener.
    pub async fn start(mut config: CoordinatorConfig) -> io::Result<Self> {
        if config.replica.is_standalone {
            // No other worker can join.
            config.scheduler.failure_timeout = Duration::ZERO;
        }
        let boot_id = config.replica.seed;
        let endpoint = config.replica.endpoint.clone();
        let replica = Replica::start(config.replica, LedgerMachine::default()).await?;
        let [cache_bytes, budget_bytes] =
            [CACHE_DIVISOR, BUDGET_DIVISOR].map(|divisor| config.memory_limit_bytes / divisor);
        let shared = Shared {
            boot_id,
            endpoint,
            earlier_workers: Arc::default(),
            version_delays: Arc::default(),
            remote_programs: Default::default(),
            mark_key: config.mark_key,
            scheduler_config: config.scheduler,
            wall_clock: config.wall_clock,
            term: watch::Sender::new(None),
            summary: Mutex::default(),
            job_clocks: Mutex::default(),
            memory_waits: Mutex::default(),
            blob_sizes: BlobSizes::default(),
            problems: ProblemCache::new(cache_bytes, budget_bytes),
            served_blobs: ServedBlobs::new(cache_bytes, budget_bytes),
            trivial_solution_budget: ByteBudget::new(budget_bytes),
            early_trivial_solution_queue: tokio::sync::Mutex::default(),
            solution_locks: Mutex::default(),
            blobs: BlobCells::new(cache_bytes),
            changes: watch::Sender::new(0),
            stop: CancellationToken::new(),
        };
        let coordinator = Self { replica, shared: Arc::new(shared) };
        coordinator.spawn_task(connections::accept_workers(coordinator.clone()));
        coordinator.spawn_task(audit_archives::archive_audit_logs(coordinator.clone()));
        coordinator.spawn_task(lost_blobs::fail_jobs_with_lost_blobs(coordinator.clone()));
        coordinator.spawn_task(cluster_version::raise_cluster_version(coordinator.clone()));
        coordinator.spawn_task(term::run_terms(coordinator.clone()));
        coordinator.spawn_task(coordinator.clone().publish_changes());
        Ok(coordinator)
    }

    pub fn get_replica(&self) -> &LedgerReplica {
        &self.replica
    }

    /// Appends `action` to the log, in the order of the calls. The future resolves with the commit.
    pub fn propose(
        &self,
        action: Action,
    ) -> impl Future<Output = Result<Reply, CoordinatorError>> + Send + use<> {
        self.propose_in_run(None, action)
    }

    /// As [`Self::propose`], for a result of the search of `run_id`.
    pub fn propose_in_run(
        &self,
        run_id: Option<RunId>,
        action: Action,
    ) -> impl Future<Output = Result<Reply, CoordinatorError>> + Send + use<> {
        let clocks = match run_id {
            Some(run_id) => Vec::from_iter(self.read_job_clock(run_id.job_id)),
            None => self.shared.job_clocks.lock().values().map(extrapolate_clock).collect(),
        };
        let unix_ms = (self.shared.wall_clock)();
        let version_check = self.read_local(|ledger| ledger.check_cluster_version(&action));
        let commit = self.check_rollback().map(|()| {
            version_check.map(|()| {
                let term_id = self.find_new_term_id();
                self.replica.propose(Command { unix_ms, clocks, run_id, term_id, action })
            })
        });
        async move { Ok(commit??.await??) }
    }

    /// Returns the running time of a running job, which is ahead of the committed one.
    pub fn read_job_clock(&self, job_id: JobId) -> Option<JobClock> {
        self.shared.job_clocks.lock().get(&job_id).map(extrapolate_clock)
    }

    /// While `is_waiting`, the running time of a job whose level has ended also passes without workers.
    pub fn set_memory_wait(&self, job_id: JobId, is_waiting: bool) {
        let mut job_ids = self.shared.memory_waits.lock();
        _ = if is_waiting { job_ids.insert(job_id) } else { job_ids.remove(&job_id) };
    }

    /// Whoever commits a solution of `job_id` holds this lock shared, so an exclusive holder sees no
    /// improvement of that job.
    pub fn get_solution_lock(&self, job_id: JobId) -> Arc<RwLock<()>> {
        let mut locks = self.shared.solution_locks.lock();
        locks.retain(|_, lock| lock.strong_count() > 0);
        let lock = locks.get(&job_id).and_then(Weak::upgrade).unwrap_or_default();
        locks.insert(job_id, Arc::downgrade(&lock));
        lock
    }

    /// A linearizable read.
    pub async fn read<T>(&self, read: impl FnOnce(&Ledger) -> T) -> Result<T, CoordinatorError> {
        let overdue_ms = (self.shared.wall_clock)().saturating_sub(MAX_DEADLINE_DELAY_MS);
        // The first read after a loss of the quorum can precede the scheduler's next tick.
        if self.replica.read(|machine| machine.0.has_expired_deadline(overdue_ms)).await? {
            self.propose(Action::Tick).await.map_err(|_| ReplicaError::NoQuorum)?;
        }
        self.check_rollback()?;
        Box::pin(self.raise_version_before_read()).await;
        Ok(self.read_local(read))
    }

    pub async fn put_blob(&self, blob: Bytes) -> Result<BlobHash, CoordinatorError> {
        Ok(BlobHash(self.replica.put_blob(blob).await?))
    }

    pub async fn get_blob(&self, hash: BlobHash) -> Result<Bytes, CoordinatorError> {
        let cell = self.shared.blobs.get_cell(hash, self.get_blob_size(hash));
        Ok(cell.get_or_try_init(|| self.replica.get_blob(hash.0)).await?.clone())
    }

    /// Returns 0 for a blob that this replica lacks.
    pub(crate) fn get_blob_size(&self, hash: BlobHash) -> usize {
        self.replica.get_blob_size(&hash.0).unwrap_or(0) as usize
    }

    /// Drops the cached blobs. They are read from the disk again when they are needed.
    pub fn clear_caches(&self) {
        self.shared.blobs.clear_cells();
        self.shared.served_blobs.clear_blobs();
        self.shared.problems.clear_entries();
    }

    /// Returns the leader's recent view of its workers. It is empty on a follower.
    pub fn get_summary(&self) -> Arc<ClusterSummary> {
        self.shared.summary.lock().clone()
    }

    /// The value changes after each applied entry and each change of leadership.
    pub fn subscribe_changes(&self) -> watch::Receiver<u64> {
        self.shared.changes.subscribe()
    }

    pub async fn shutdown(&self) {
        self.shared.stop.cancel();
        self.replica.shutdown().await;
    }

    /// Reads this replica's ledger, which is committed but possibly stale.
    pub fn read_local<T>(&self, read: impl FnOnce(&Ledger) -> T) -> T {
        self.replica.with_state(|machine| read(&machine.0))
    }

    /// The task ends with the coordinator. Its panic stops the replica for a restart, since it would
    /// otherwise stay the leader without that task.
    pub fn spawn_task(&self, task: impl Future<Output = ()> + Send + 'static) {
        let coordinator = self.clone();
        tokio::spawn(async move {
            let panic_payload = tokio::select! {
                biased;
                () = coordinator.shared.stop.cancelled() => None,
                _ = coordinator.replica.wait_for_failure() => None,
                result = AssertUnwindSafe(task).catch_unwind() => match result {
                    // The scheduler's term outlives a task that is complete.
                    Ok(()) => return,
                    Err(payload) => Some(payload),
                },
            };
            coordinator.shared.term.send_replace(None);
            if let Some(payload) = panic_payload {
                coordinator.replica.request_restart("a task of the coordinator panicked".into());
                resume_unwind(payload);
            }
        });
    }

    async fn publish_changes(self) {
        let mut applied_index = self.replica.watch_applied_index();
        let mut leadership = self.replica.watch_leadership();
        loop {
            let result = tokio::select! {
                biased;
                result = leadership.changed() => result,
                result = applied_index.changed() => result,
            };
            if result.is_err() {
                return;
            }
            self.shared.changes.send_modify(|change_count| *change_count += 1);
        }
    }
}
