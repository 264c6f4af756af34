//! The crate's integration tests, in one binary that is linked once.

mod enumeration;
mod files;
mod stored_indicator;
