//! The kinds of tasks, what a process reports about them, and the threads and roles that it is assigned.
//!
//! The ledger and the protocol store and transmit these types. The rule that computes an assignment is in
//! `shunter-policy`.

mod assignment;
pub mod by_kind;
mod report;
mod share;

pub use assignment::{
    Assignment, ByKind, Diver, MIN_DEDICATING_PROCESS_COUNT, Recipient, TaskKind,
};
pub use report::{Report, Usage, get_batch_interval, get_report_interval};
pub use share::{MAX_RESERVED_FRACTION, Share, reserve_thread};

/// The method of a solution that repairs a start.
pub const START_REPAIR_METHOD: &str = "repair of a start";
