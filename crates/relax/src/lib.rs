//! Bound certification and the sparse dual simplex.
//!
//! Invariant: a relaxation engine only proposes a dual vector or a Farkas ray. Only a
//! [`CertifiedBound`], which accounts for rounding error against the unscaled data, may prune.

mod bound;
mod certifier;
mod implied_bounds;
mod reduced_costs;
mod summation;

pub use bound::{CertifiedBound, get_rounding_error_factor};
pub use certifier::{Certifier, Precision};
pub use implied_bounds::ImpliedBounds;
pub use reduced_costs::{ReducedCosts, Tightening};
pub use summation::{CompensatedSum, PlainSum, ProductSum};
