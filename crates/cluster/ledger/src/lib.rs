//! The replicated state machine: jobs, their open trees, incumbents and bounds.
//!
//! It is pure and deterministic: time arrives inside commands, and there is no I/O.
//!
//! Invariants:
//! - A leaf is consumed once: a refinement applies only while its leaf is open.
//! - No cutoff is accepted that the committed incumbent and the job's options do not justify.
//! - The incumbent never gets worse. The bound never decreases, except when a job of an earlier
//!   version is retired or restarted.
//! - A root state is replaced only by a successor whose bound is no lower.
//! - Another tree or another presolved model keeps the incumbent and the bound, and changes every leaf id.
//! - A request with a key takes effect at most once, and all its attempts get one result.
//! - With several objective levels, all this holds for each level (see `levels`).
//! - Only the ledger ends a job. The first job of the queue runs, and so does each that the leader starts.

mod access;
mod audit_log;
mod cluster_version;
mod command;
mod commit_log;
mod conversion;
mod events;
mod history;
mod ids;
mod import;
mod job;
mod ledger;
mod levels;
mod model_replacement;
mod open_tree;
mod queue;
mod record;
mod relations;
mod replica_additions;
mod request;
mod request_ids;
mod request_log;
mod root_state;
mod search;
mod solution_pool;
mod solver_log;
mod stall;
mod starts;
mod stored_job;
mod upgrade;
mod usage;

pub use access::{Author, CLUSTER_USER, Role, Token, TokenLimits, Tokens};
pub use audit_log::{AuditArchive, AuditLog};
pub use cluster_version::Rules;
pub use command::{
    Action, Command, Conflict, JobChange, JobClock, LedgerError, LimitChange, Preparation,
    RefinementBatch, RefinementOutcome, Reply,
};
pub use commit_log::{CommitId, CommitLog, Rollback};
pub use conversion::{Conversion, ConversionVerdict, Retirement};
pub use events::{EventKind, JobEvent};
pub use history::{History, HistoryPoint, Outage};
pub use ids::{BlobHash, JobId, RunId, WorkerId};
pub use import::ImportedJob;
pub use job::Job;
pub use ledger::Ledger;
pub use levels::{Level, LevelSetup, LevelSwitch, Levels, compare_level_values};
pub use model_replacement::{ModelOrigin, ModelReplacement, ModelRestriction, ReplacedModel};
pub use open_tree::OpenTree;
pub use record::{
    Incumbent, JobOptions, JobRecord, JobRelations, JobSpec, JobStatus, Start, StartOutcome,
    StartSource,
};
pub use relations::RetainedPlan;
pub use replica_additions::ReplicaAddition;
pub use request::{ChangeKind, NewJob, Operation, Request, RequestKey};
pub use root_state::{ConfirmedBound, RootPart, RootState};
pub use search::Search;
pub use solution_pool::PoolOptions;
pub use solver_log::{FIRST_LINE_COUNT, GUIDE_LINE_PREFIX, LogLine, SolverLog};
pub use starts::CheckedStart;
pub use upgrade::{JobUpgrade, SearchRestart};
pub use usage::{DAY_MS, Usage};
