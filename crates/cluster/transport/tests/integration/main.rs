//! The crate's integration tests, in one binary that is linked once.

mod config;
mod connections;
mod frames;
mod rotation;
