//! The crate's integration tests, in one binary that is linked once.

mod brute_force;
mod knapsacks;
mod mixed;
