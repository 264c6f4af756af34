//! The settings of a worker.

use std::{io, path::PathBuf, time::Duration};

use crate::RunAttempt;

#[derive(Clone, Debug)]
pub struct WorkerConfig {
    /// The node addresses of the replicas. The worker learns later members by itself.
    pub coordinators: Vec<String>,
    /// The `cluster.toml` that the worker reads again while it finds no leader.
    pub cluster_file: Option<PathBuf>,
    pub name: String,
    pub thread_count: usize,
    /// Workers that share this directory fetch each blob once. `None` stores no blob.
    pub cache_directory: Option<PathBuf>,
    /// The address on which the worker accepts links and blob requests of other workers.
    pub peer_listen: Option<String>,
    /// The address that other workers dial, if it is not the bound one. Port 0 is the bound port.
    pub peer_advertise: Option<String>,
    /// The resident memory to which the worker adapts its frontier, its engines and its threads.
    pub memory_limit_bytes: Option<u64>,
    /// Whether the worker leaves a job that exceeds that limit all the same.
    pub is_memory_limit_enforced: bool,
    /// Whether the small workers of this machine search a large model in one of their processes.
    pub lends_threads: bool,
    /// Caps the sum of their memory limits.
    pub machine_memory_bytes: Option<u64>,
    /// Caps the sum of their threads.
    pub max_thread_count: usize,
    /// Is told what the worker's memory is used for from now on.
    pub record_attempt: fn(Option<RunAttempt>),
    /// The attempt in which the previous process of this worker ran out of memory.
    pub failed_attempt: Option<RunAttempt>,
    /// Is told periodically whether memory is low. The allocator then has to keep no free pages.
    pub release_free_memory: fn(bool),
    /// The worker exits after this long without a running job, or with its search suspended.
    pub exit_when_idle: Option<Duration>,
    /// Whether a suspended search does not count toward `exit_when_idle`.
    pub waits_for_leader: bool,
    /// Has to differ between boots, because the worker's ids derive from it.
    pub seed: u64,
    /// How long the search continues without a leader.
    pub grace_period: Duration,
}

impl WorkerConfig {
    pub fn new(coordinators: Vec<String>, thread_count: usize, seed: u64) -> Self {
        Self {
            coordinators,
            cluster_file: None,
            name: format!("worker-{:08x}", seed as u32),
            thread_count,
            cache_directory: None,
            peer_listen: None,
            peer_advertise: None,
            memory_limit_bytes: None,
            is_memory_limit_enforced: false,
            lends_threads: false,
            machine_memory_bytes: None,
            max_thread_count: usize::MAX,
            record_attempt: |_| {},
            failed_attempt: None,
            release_free_memory: |_| {},
            exit_when_idle: None,
            waits_for_leader: false,
            seed,
            grace_period: Duration::from_secs(10),
        }
    }
}

#[derive(Debug, thiserror::Error)]
pub enum WorkerError {
    #[error("cannot use the cache directory {}: {cause}", path.display())]
    CacheDirectory { path: PathBuf, cause: io::Error },
    #[error("cannot serve blobs: {0}")]
    PeerListener(io::Error),
    #[error("cannot join the coordinator at {address}: {cause}")]
    Refused { address: String, cause: io::Error },
    #[error(
        "--memory-limit is {limit_bytes} bytes, and a worker needs {} MiB without a job",
        resident_bytes.div_ceil(1 << 20)
    )]
    MemoryLimit { limit_bytes: u64, resident_bytes: u64 },
    #[error("a worker needs at least one thread and one coordinator address")]
    EmptyConfig,
}
