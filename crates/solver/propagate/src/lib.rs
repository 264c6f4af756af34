//! Bound propagation and conflict analysis.
//!
//! Invariant: no deduction excludes a feasible point of the decimal data. A propagator bounds the slack
//! of a row from above, as [`Slack`] does, with the rounding error of those data and of the arithmetic,
//! and with no tolerance. [`derive_bound`] turns it into a column bound.

mod domain;
mod implied_bounds;
mod slack;

pub use domain::{BoundChange, Conflict, Domain, Infeasible, LearnedConflicts};
pub use implied_bounds::ImpliedBounds;
pub use slack::{Slack, derive_bound, get_representation_error, get_rounding_error_factor};
