//! Lagrangian decomposition of a problem with blocks, as the tasks of one kind.
//!
//! The combiner optimizes the multipliers of the links on heuristic block solutions, has the blocks
//! bounded at the best multipliers, and assembles solutions. Any process solves the sub-MIPs.
//!
//! Invariants:
//! - A bound is the safely rounded sum of certified block bounds for one vector of multipliers.
//!   Heuristic values only select the multipliers.
//! - No block uses the job's cutoff or objective step. A block tree serves one cost vector only.
//! - A result carries the hash of its request and counts once, so a late, duplicate, misdelivered or
//!   lost message costs only time.
//! - The published state is all that a new combiner needs. An unreadable state is ignored.
//! - A bound reaches the job only with its certificate, from which any process can repeat the sum.

mod assembly;
mod block_tree;
mod bounding;
mod budget;
mod bundle;
mod certificate;
mod combiner;
mod costs;
mod cut_pass;
mod detection;
mod dispatcher;
mod evaluation;
mod improvement;
mod master;
mod merging;
mod multipliers;
mod neighbourhood;
mod partition;
mod pool;
mod pricing;
mod proof;
mod protocol;
mod root_cuts;
mod search_methods;
mod separation;
mod shares;
mod snapshot;
mod source;
mod structure;

pub use certificate::{
    BlockRecord, Certificate, CutRecord, TreeRecord, evaluate_certificate, read_certificate,
};
pub use detection::{detect_partition, has_independent_blocks};
pub use partition::{Partition, PartitionSummary};
pub use source::DecomposeSource;
