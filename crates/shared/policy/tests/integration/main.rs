//! The crate's integration tests, in one binary that is linked once.

mod allocator;
mod cluster;
mod memory;
mod policy;
mod rule;
