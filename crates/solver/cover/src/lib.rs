//! Lagrangian bounds and heuristics for set cover: minimize `c x` subject to `A x >= 1`, with binary
//! `x`, a 0-1 matrix `A` and `c >= 0`. [`ElasticSearch`] also admits partitioning, side constraints and slacks.
//!
//! Invariant: the multipliers come from a single-precision first-order method and may be arbitrarily
//! poor. Only the bound that is certified from them closes a node or fixes a column.

mod bits;
mod elastic;
mod engine;
mod heuristic;
mod kernels;
mod local_search;
mod pricing;
mod relaxation;
mod structure;
mod subproblem;

pub use elastic::{ElasticProblem, ElasticRoot, ElasticSearch, PartitionSearch};
pub use engine::CoverEngine;
pub use heuristic::CoverHeuristic;
pub use pricing::compute_bounds;
pub use structure::CoverProblem;
