//! Allocates the threads of one machine or a thousand to the kinds of tasks, and assigns the roles.
//!
//! One [`Policy`] for each job turns the [`Report`]s of the processes into their [`Assignment`]s. One
//! [`ThreadAllocator`] in each process turns its assignment into a kind for each thread, and one
//! [`MemoryController`] bounds its threads and its frontier.
//!
//! Invariants: there is no I/O and no clock, and no answer depends on a decision made here.

mod allocator;
mod divers;
mod gains;
mod lifetimes;
mod memory;
mod placement;
mod policy;
mod roles;
pub mod rule;
mod shares;

pub use allocator::{Slot, ThreadAllocator};
pub use memory::{MemoryController, MemoryUsage};
pub use policy::Policy;
use shunter_assignment::{
    Assignment, ByKind, Diver, MIN_DEDICATING_PROCESS_COUNT, Report, Share, TaskKind,
    get_report_interval,
};
