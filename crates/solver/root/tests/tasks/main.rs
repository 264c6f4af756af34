//! Runs the task sources in simulated processes, without a pool or a network.

mod process;
mod relax;
mod separate;
