//! The coordinator, the scheduler and the worker together, on synthetic trees with known answers.
//! Time is paused, so every duration here is emulated and independent of the machine.

mod faults;
mod fixture;
mod jobs;
mod rollbacks;
mod scheduling;
