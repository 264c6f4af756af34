//! The crate's integration tests, in one binary that is linked once.

mod fusion;
mod merging;
mod moves;
mod slacks;
