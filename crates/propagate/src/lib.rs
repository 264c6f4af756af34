//! The tolerance rule, and bound propagation.
//!
//! Invariant: every deduction from a row goes through [`Slack`] and [`derive_bound`]. They account
//! for the row's tolerance, the rounding of decimal data to binary and the rounding of the
//! arithmetic, so no deduction excludes a point that satisfies the row within its tolerance.

mod domain;
mod implied_bounds;
mod slack;
mod tolerance;

pub use domain::{BoundChange, Domain, Infeasible};
pub use implied_bounds::ImpliedBounds;
pub use slack::{Slack, derive_bound, get_rounding_error_factor};
pub use tolerance::{RowTolerance, get_representation_error, is_rounded_bound, is_short_decimal};
