//! The contract between the thread pool and the work outside the tree: relaxations, cuts, block
//! bounds, construction and improvement. The pool imports none of these algorithms, and they know
//! nothing about threads or networks.
//!
//! Invariants:
//! - A task is preemptible. Its result and each message can arrive late, twice, at another process or
//!   never, which costs only time.
//! - Every solution passes the verifier, and every bound has a certificate that any process can evaluate.
//! - Data that leaves the process assumes no cutoff below [`Job::get_committed_threshold`].
//! - All columns are those of the presolved problem.

mod backpressure;
mod context;
mod job;
mod log;
mod offer;
mod start;
#[cfg(feature = "testing")]
pub mod testing;

pub use backpressure::attach_guard;
pub use context::{
    BackgroundLoop, CancelCondition, SubMip, SubMipEffort, SubMipResult, SubMipTree, TaskContext,
    TaskSource,
};
pub use job::{Fixings, Job, JobEvent, Message, PublishedState, RootRelaxation, Solution};
pub use log::{SolverLog, describe_method, is_repairing_start, run_as_method, run_as_start_repair};
pub use offer::BoundOffer;
pub use shunter_assignment::{Assignment, ByKind, Diver, Recipient, TaskKind};
pub use shunter_engine::Submission;
pub use start::{OfferedPlan, StartCallback, StartPlan};
