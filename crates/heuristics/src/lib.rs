//! Primal heuristics that need no relaxation.
//!
//! Invariant: a heuristic only proposes points. The caller verifies each of them.

mod choice;
mod feasibility_jump;
mod index_set;

pub use choice::{ChoiceMethod, ChoiceSearch};
pub use feasibility_jump::FeasibilityJump;
pub use index_set::IndexSet;
