//! The crate's integration tests, in one binary that is linked once.

mod frontier;
mod regions;
