//! The user-facing side of a coordinator: [`Service`], and the HTTPS API and dashboard around it.
//!
//! Invariants:
//! - Every answer about a job comes from a linearizable read of the ledger.
//! - `no_quorum` and `not_leader` mean that nothing was proposed. Once a change may be in the log,
//!   the only transient error is `outcome_unknown`.
//! - This crate converts objective values between the user's sense and minimization.
//! - Only the static dashboard files, the OpenAPI document and the health checks need no token.

mod http;
mod pages;
mod service;
mod sized_buffer;

pub use http::{ApiServer, FREE_MEMORY_HOOK, find_memory_limit, get_process_limit_bytes};
pub use pages::render_report;
pub use service::{
    Service, Submission, compute_gap, describe_job, format_solution, judge_checked_job,
    judge_converted_job, judge_upgraded_job,
};
pub use shunter_search::derive_stored_lattice;
