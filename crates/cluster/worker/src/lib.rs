//! A worker process. A [`Search`] explores the leaves; a session without I/O speaks the protocol for
//! it; and [`run_worker`] owns the sockets, the timers and the blob cache.
//!
//! Invariants:
//! - A checkpoint is taken only when a committed solution justifies its cutoff.
//! - A checkpoint is kept until it is acknowledged, and is repeated in order after a reconnection.
//! - No search thread waits for this crate: it only holds the frontier's lock, briefly.
//! - Without a leader, the search continues for the grace period and is then suspended intact.

mod backend;
mod blob_cache;
mod blob_store;
mod certificates;
mod cgroup;
mod config;
mod guest_evaluations;
mod job_tasks;
mod leader_programs;
mod lending;
mod link;
mod members;
mod memory;
mod peers;
mod resident_memory;
mod root_states;
mod session;
mod shared_blobs;
mod shell;
mod solver;
mod stopping;
mod timed_cache;

pub use backend::{
    CertificateEvaluator, EventSender, GuestEvaluator, LeafRepeater, ModelBuilder, PreparedJob,
    PresolvedModel, ReformulationSetup, Search, SearchBackend, SearchEvent, SearchSetup,
};
pub use config::{WorkerConfig, WorkerError};
pub use memory::RunAttempt;
pub use resident_memory::ResidentMemory;
pub use shell::run_worker;
pub use solver::SolverBackend;
pub use stopping::wait_for_unstoppable_thread;
