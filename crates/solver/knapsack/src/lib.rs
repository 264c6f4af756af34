//! Solves a knapsack with one row by dynamic programming.
//!
//! Invariants:
//! - Weights and profits are integers whose sums `f64` holds exactly, so feasibility, dominance and
//!   objective values are exact. Only bounds are rounded, and each carries a margin for that.
//! - Memory is bounded by a state limit. A problem that exceeds it is left to branch and bound.
//! - Dominance discards feasible points, so this crate cannot count them.

mod cardinality;
mod completion;
mod core_order;

mod instance;
mod solve;
mod states;
mod target;
mod weight_order;

pub use instance::is_suitable;
pub use solve::{
    DEFAULT_STATE_LIMIT, KnapsackResult, compute_relaxation_bound, compute_state_limit,
    solve_knapsack,
};
