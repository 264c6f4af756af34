//! The crate's integration tests, in one binary that is linked once.

mod choice;
mod local_search;
