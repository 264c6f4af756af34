//! Primal heuristics that need no relaxation.
//!
//! Invariant: a heuristic only proposes points. The search context verifies each of them.

mod feasibility_jump;
mod index_set;

pub use feasibility_jump::{BudgetSearch, FeasibilityJump};
