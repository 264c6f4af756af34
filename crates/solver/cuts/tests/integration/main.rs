//! The crate's integration tests, in one binary that is linked once.

mod common;
mod flips;
mod near_structure;
mod validity;
