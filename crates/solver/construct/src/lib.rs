//! Builds solutions from scratch, from a relaxation or from a start.
//!
//! Each method gives an integral point that may violate rows, and one repair makes it feasible.
//!
//! Invariant: a method only proposes points. The verifier of the task context accepts them.

mod attempt;
mod chain;
mod completion;
mod dive;
mod dive_variants;
mod elastic;
mod nearest_point;
mod polishing;
mod portfolio;
mod propagation;
mod repair;
mod soft_rows;
mod source;
mod start;
#[cfg(test)]
mod testing;

pub use dive::{DiveStart, dive_and_repair};
pub use propagation::{FirstConflict, FixingRule, count_locks, fix_integer_columns};
pub use source::ConstructionSource;
pub use start::find_feasible_point;
