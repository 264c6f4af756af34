//! Emulated workers: a search backend that walks a synthetic tree on timers instead of threads.
//!
//! Everything above the backend is the real worker, so one process can run thousands of them, and a
//! simulation can run them deterministically.
//!
//! Invariants:
//! - The size, the point count and the best objective of every region are known in advance.
//! - Time comes only from `tokio::time`, and randomness only from the tree's seed.

mod backend;
mod fixings;
mod monitor;
mod tasks;
mod threads;
mod traffic;
mod tree;
mod walk;

pub use backend::{EmulatedBackend, EmulatedSearch};
pub use monitor::Monitor;
pub use tasks::BoundFault;
pub use traffic::Arrival;
pub use tree::{Fault, Region, SyntheticTree, TreeParameters};
