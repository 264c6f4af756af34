//! Primal heuristics that need no relaxation.
//!
//! Invariant: a heuristic only proposes points. The caller verifies each of them.

mod feasibility_jump;
mod index_set;
mod wedelin;

pub use feasibility_jump::FeasibilityJump;
pub use wedelin::WedelinSearch;
