//! Bound certification and the sparse dual simplex.
//!
//! Invariant: a relaxation engine only proposes a dual vector or a Farkas ray. Only a
//! [`CertifiedBound`], which accounts for rounding error against the unscaled data, may prune.

mod bound;

pub use bound::{CertifiedBound, get_rounding_error_factor};
