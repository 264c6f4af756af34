//! Builds solutions from scratch, from a relaxation or from a start.
//!
//! Invariant: a method only proposes points. The verifier of the task context accepts them.

mod dive;

pub use dive::{DiveStart, run_dive};
