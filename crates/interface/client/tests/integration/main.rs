//! The crate's integration tests, in one binary that is linked once.

mod lost_replies;
mod silent_connection;
