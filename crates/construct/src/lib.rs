//! Builds solutions from scratch, from a relaxation or from a start.
//!
//! Each method gives an integral point that may violate rows, and one repair makes it feasible.
//!
//! Invariant: a method only proposes points. The verifier of the task context accepts them.

mod attempt;
mod budgets;
mod chain;
mod completion;
mod dive;
mod nearest_point;
mod polishing;
mod portfolio;
mod propagation;
mod repair;
mod repaired_dive;
mod source;
mod start;
#[cfg(test)]
mod testing;

pub use dive::{DiveStart, run_dive};
pub use propagation::{FirstConflict, FixingRule, count_locks, fix_integer_columns};
pub use repaired_dive::dive_and_repair;
pub use source::ConstructionSource;
pub use start::repair_start;
