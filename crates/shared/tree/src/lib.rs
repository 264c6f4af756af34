//! The vocabulary of the search tree, shared by search threads, workers and the ledger.
//!
//! A tree changes through one operation: an open leaf is replaced by a [`Subtree`]. A search thread
//! applies it to the [`Frontier`] of its process, and the frontier sends the composition of those
//! changes to the ledger as [`Refinement`]s.
//!
//! Invariants:
//! - The leaves of a [`Subtree`] partition the region of its root: no gap or overlap is expressible.
//! - A closed leaf holds no feasible point with an objective strictly below the cutoff. An open leaf
//!   holds none below the minimum of its bound and the cutoff.
//! - Objective values are those of the minimization problem, offset included.

mod branch;
mod cutoff;
mod encoding;
mod exploration;
mod frontier;
mod guarded_bound;
mod path;
mod statistics;
mod subtree;

pub use branch::{Branch, Decision, Leaf, LeafId, Side};
pub use cutoff::{
    Cutoff, CutoffRule, ObjectiveLattice, Tolerances, get_optimality_tolerance, is_bound_undercut,
};
pub use encoding::{decode_nodes, encode_nodes};
pub use exploration::{Exploration, Hint, OpenLeaf};
pub use frontier::{Checkpoint, Frontier, QueuedNode, Selection, Task, TaskId};
pub use guarded_bound::GuardedBound;
pub use statistics::{Statistics, ThreadSeconds};
pub use subtree::{Refinement, Subtree, SubtreeError, SubtreeNode};
