//! The leader's assignment of workers to jobs, and of leaves to workers.
//!
//! It has no I/O and no clock: `handle_*` methods take
//! events, [`Scheduler::advance`] takes the time and the ledger, and [`Scheduler::poll_output`]
//! yields what to send and propose.
//!
//! Invariants:
//! - All state is soft. A new leader starts with an empty scheduler, and no answer depends on it.
//! - Each open leaf is held by a worker, pinned by an uncommitted checkpoint, pooled or quarantined.
//!   A periodic reconciliation against the ledger restores this if it is ever broken.
//! - A worker belongs to at most one job, and gets no message of another.
//! - A leaf is assigned only after the ledger has committed it.
//! - A failure counts against its worker first. Errors end a job only when all workers repeat them.
//! - The work per event does not grow with the node rate of the workers.

mod allocation;
mod assumed_state;
mod blobs;
mod clock;
mod config;
mod exposure;
mod failures;
mod job;
mod members;
mod outbox;
mod pacing;
mod presolve;
mod rate_limiter;
mod reformulation;
mod relay;
mod run;
mod scheduler;
mod sharing;
mod solutions;
mod summary;
mod workers;

pub use assumed_state::find_state_mismatch;
pub use clock::Time;
pub use config::{RampUp, SchedulerConfig};
pub use job::repetitions::Suspicion;
pub use outbox::Output;
pub use scheduler::Scheduler;
pub use sharing::{EncodedVector, EncodingRequest};
pub use summary::{
    ClusterSummary, FailingWorker, LiveJob, LostWorker, Phase, SchedulerMetrics, WorkerSummary,
};
pub use workers::{ConnectionId, Departure};
