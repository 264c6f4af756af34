//! Allocates the threads of one machine or a thousand to the kinds of tasks, and assigns the roles.
//!
//! Invariants: there is no I/O and no clock, and no answer depends on a decision made here.

mod assignment;

pub use assignment::{Assignment, ByKind, Recipient, TaskKind};
