//! Bound certification and the sparse dual simplex.
//!
//! Invariant: a relaxation engine only proposes a dual vector or a Farkas ray. Only a
//! [`CertifiedBound`], which accounts for rounding error against the unscaled data and for the
//! rounding of decimal data to binary, may prune. It allows no other violation of a row or bound.

mod bound;
mod certifier;
mod exact;
mod factor;
mod kernels;
mod reduced_costs;
mod simplex;
mod summation;
mod work_vector;
mod zero_cost_rays;

pub use bound::CertifiedBound;
pub use certifier::{Certifier, Precision, RayDuals, dual_certificate::DualCertificate};
pub use exact::{ExactResult, solve_exactly};
pub use factor::{run_with_factorization_stop, set_factorization_stop};
pub use reduced_costs::{ReducedCosts, Tightening};
pub use shunter_propagate::{ImpliedBounds, get_representation_error, get_rounding_error_factor};
pub use simplex::{
    ApproximateSolver, ApproximateSolverFactory, Basis, Certificate, GainEstimator, Limits,
    LockstepProber, LpStatus, ProbeResult, Simplex, State,
};
pub use summation::{CompensatedSum, PlainSum, ProductSum};
pub use zero_cost_rays::RayColumns;
