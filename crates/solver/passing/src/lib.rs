//! Builds solutions by belief propagation with reinforcement, on a factor graph of the matrix.
//!
//! Invariants:
//! - A dive only proposes a point. The verifier of the task context accepts it, and no value here is a bound.
//! - The work suspends at each request for threads, so a preempted task loses nothing.

mod decoding;
mod dive;
mod equilibrium;
mod factors;
mod graph;
mod messages;
mod region;
mod relaxation;
mod source;
mod structure;
#[cfg(test)]
mod testing;
mod threads;

pub use dive::{Dive, DivePoint};
pub use equilibrium::Equilibrium;
pub use graph::{Bias, FactorGraph};
pub use region::{RegionSettings, search_region};
pub use relaxation::Relaxation;
pub use shunter_lns::Stocks;
pub use source::PassingSource;
pub use threads::{Coroutine, Threads};
