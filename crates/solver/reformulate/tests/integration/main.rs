//! The crate's integration tests, in one binary that is linked once.

mod complement_column;
mod enumeration;
mod files;
