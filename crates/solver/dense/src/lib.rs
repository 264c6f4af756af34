//! A node engine on a dense dual simplex tableau, for problems with few rows and large trees.
//!
//! Invariants:
//! - The single-precision tableau is never trusted. Every prune and every reduced-cost fixing
//!   follows from duals that are certified in double precision against the model data.
//! - Enumeration closes a node only if no assignment passes a test that is relaxed for rounding.
//! - A node whose tableau has drifted is solved again from the model data. If that fails too, the
//!   node is abandoned, which leaves it open for another engine.
//! - A node allocates nothing once the stack has reached its depth.

mod branching;
mod certificate;
mod core_search;
mod engine;
mod enumeration;
mod frame;
mod local_model;
mod node;
mod primal;
mod private_search;
mod scaling;
use shunter_simd as simd;
mod simplex;
mod subset_table;
mod suitability;
mod tableau;

pub use core_search::{CoreSearch, CoreStep};
pub use engine::{DenseEngine, KernelCounters};
pub use simd::InstructionSet;
pub use suitability::{
    estimate_node_microseconds, is_applicable, is_suitable, is_suitable_without_cuts,
};
