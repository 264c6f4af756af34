//! A coordinator replica: the replicated ledger, and on the leader the scheduler with its workers.
//!
//! Invariants:
//! - A solution is proposed only after it passed the verifier against the original model.
//! - A scheduler lives for one term. When leadership ends or a proposal fails, it is discarded and
//!   every worker connection is closed, so workers hear only from a leader that has a quorum.
//! - A history that lacks the command of a valid commit mark answers nothing, and commits nothing.
//! - Every queue between a connection and the scheduler is bounded.

mod audit_archives;
mod blob_cells;
mod blob_sizes;
mod byte_budget;
mod cluster_version;
mod commit_marks;
mod connections;
mod coordinator;
mod level_completions;
mod lost_blobs;
mod machine;
mod problem_cache;
mod remote_programs;
mod served_blobs;
mod solution_pool;
mod solutions;
mod term;
mod transfer_budget;
mod trivial_solution;
mod vectors;

pub use commit_marks::{MarkKey, derive_mark_key};
pub use coordinator::{Coordinator, CoordinatorConfig, CoordinatorError, WallClock};
pub use lost_blobs::describe_lost_blob;
pub use machine::{LedgerMachine, LedgerReplica, StoredLedger};
pub use shunter_protocol::Heaviness;
pub use shunter_scheduler::{
    ClusterSummary, LiveJob, Phase, RampUp, SchedulerConfig, SchedulerMetrics, WorkerSummary,
};
pub use solution_pool::count_integer_differences;
pub use solutions::SolutionOutcome;
pub use trivial_solution::{MEMORY_GUARD_HOOK, MIN_TRIVIAL_NONZERO_COUNT, MemoryGuard};
