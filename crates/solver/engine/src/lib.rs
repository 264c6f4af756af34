//! The contract of a bounding engine, and the one depth-first loop that serves all engines.
//!
//! Invariants:
//! - An engine closes a node, or fixes a variable, only if that excludes no feasible point with an
//!   objective at or below [`SearchContext::get_threshold`].
//! - A node's region is defined by its path alone, so any engine can resume any open leaf.
//! - An engine that fails numerically suspends the node. It never closes it.

mod candidate;
mod context;
mod depth_first;
mod node_engine;
pub mod testing;

pub use candidate::{CANDIDATE_TOLERANCE, accept_candidate};
pub use context::{Request, SearchContext, Submission};
pub use depth_first::explore_task;
pub use node_engine::{Branching, NodeEngine, NodeResult};
