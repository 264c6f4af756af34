//! Bound certification and the sparse dual simplex.
//!
//! Invariant: a relaxation engine only proposes a dual vector or a Farkas ray. Only a
//! [`CertifiedBound`], which accounts for rounding error against the unscaled data, may prune.

mod bound;
mod certifier;
mod factor;
mod implied_bounds;
mod kernels;
mod reduced_costs;
mod simplex;
mod summation;
mod work_vector;

pub use bound::{CertifiedBound, get_rounding_error_factor};
pub use certifier::{Certifier, Precision};
pub use implied_bounds::ImpliedBounds;
pub use reduced_costs::{ReducedCosts, Tightening};
pub use simplex::{
    Basis, Certificate, Limits, LockstepProber, LpStatus, ProbeResult, Simplex, State,
};
pub use summation::{CompensatedSum, PlainSum, ProductSum};
