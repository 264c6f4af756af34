//! Allocates the threads of one machine or a thousand to the kinds of tasks, and assigns the roles.
//!
//! One [`Policy`] for each job turns the [`Report`]s of the processes into their [`Assignment`]s. One
//! [`ThreadAllocator`] in each process turns its assignment into a kind for each thread, and one
//! [`MemoryController`] bounds its threads and its frontier.
//!
//! Invariants: there is no I/O and no clock, and no answer depends on a decision made here.

mod allocator;
mod assignment;
pub mod by_kind;
mod divers;
mod gains;
mod lifetimes;
mod memory;
mod placement;
mod policy;
mod report;
mod roles;
mod shares;

pub use allocator::{Slot, ThreadAllocator};
pub use assignment::{Assignment, ByKind, Recipient, TaskKind};
pub use divers::Diver;
pub use memory::{MemoryController, MemoryUsage};
pub use policy::Policy;
pub use report::{Report, Usage, get_batch_interval, get_report_interval};
pub use shares::{Share, reserve_thread};

/// The method of a solution that repairs a start.
pub const START_REPAIR_METHOD: &str = "repair of a start";
