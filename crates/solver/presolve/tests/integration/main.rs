//! The crate's integration tests, in one binary that is linked once.

mod brute_force;
mod common;
mod cost_totals;
mod reductions;
mod threads;
