//! The crate's integration tests, in one binary that is linked once.

mod crossover;
mod event_times;
mod rounding;
mod solver;
