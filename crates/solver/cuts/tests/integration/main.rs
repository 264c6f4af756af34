//! The crate's integration tests, in one binary that is linked once.

mod common;
mod near_structure;
mod validity;
