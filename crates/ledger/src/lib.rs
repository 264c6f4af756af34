//! The replicated state machine: jobs, their open trees, incumbents and bounds.
//!
//! It is pure and deterministic: time arrives inside commands, and there is no I/O.
//!
//! Invariants:
//! - A leaf is consumed once: a refinement applies only while its leaf is open.
//! - No cutoff is accepted that the committed incumbent and the job's options do not justify.
//! - The incumbent never gets worse. The bound never decreases, except on evidence against the
//!   search of an earlier version.
//! - A root state is replaced only by a successor whose bound is no lower.
//! - A request with a key takes effect at most once, and all its attempts get one result.
//! - With several objective levels, all this holds for each level (see `levels`).
//! - Only the ledger ends a job, and at most one job is running.

mod audit_log;
mod command;
mod commit_log;
mod history;
mod ids;
mod inheritance;
mod job;
mod ledger;
mod levels;
mod open_tree;
mod record;
mod request;
mod request_log;
mod root_state;
mod starts;

pub use audit_log::{AuditArchive, AuditLog};
pub use command::{
    Action, Command, Conflict, JobChange, JobClock, LedgerError, LimitChange, Preparation,
    RefinementBatch, RefinementOutcome, Reply,
};
pub use commit_log::{CommitId, CommitLog, Rollback};
pub use history::{History, HistoryPoint, Outage};
pub use ids::{BlobHash, JobId, RunId, WorkerId};
pub use inheritance::{Inheritance, InheritedResult, JobUpgrade};
pub use job::Job;
pub use ledger::Ledger;
pub use levels::{Level, LevelSetup, LevelSwitch, Levels};
pub use open_tree::OpenTree;
pub use record::{
    Incumbent, JobOptions, JobRecord, JobSpec, JobStatus, RULE_VERSION, Start, StartOutcome,
};
pub use request::{ChangeKind, NewJob, Operation, Request, RequestKey};
pub use root_state::{ConfirmedBound, RootPart, RootState};
pub use starts::CheckedStart;
