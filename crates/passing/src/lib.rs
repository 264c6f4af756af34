//! Builds solutions by belief propagation with reinforcement, on a factor graph of the matrix.

mod decoding;
mod dive;
mod factors;
mod graph;
mod messages;
mod relaxation;
mod source;
mod structure;
#[cfg(test)]
mod testing;
mod threads;

pub use dive::{Dive, DivePoint, DiveSettings};
pub use graph::FactorGraph;
pub use relaxation::Relaxation;
pub use source::PassingSource;
pub use structure::Stocks;
pub use threads::{Coroutine, Threads};
