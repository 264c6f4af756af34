//! The tolerance rule, bound propagation and conflict analysis.
//!
//! Invariant: no deduction excludes a point that satisfies the rows within their [`RowTolerance`].
//! A propagator bounds the slack of a row from above, as [`Slack`] does, with that tolerance and the
//! rounding of the decimal data and of the arithmetic. [`derive_bound`] turns it into a column bound.

mod components;
mod domain;
mod implied_bounds;
mod slack;
mod tolerance;

pub use domain::{BoundChange, Conflict, Domain, Infeasible, LearnedConflicts};
pub use implied_bounds::ImpliedBounds;
pub use shunter_model::is_short_decimal;
pub use slack::{Slack, derive_bound, get_rounding_error_factor};
pub use tolerance::{
    RowTolerance, compute_rounding_share, find_sensitive_columns, get_representation_error,
    get_side_error, has_rounded_digits, is_rounded_number,
};
