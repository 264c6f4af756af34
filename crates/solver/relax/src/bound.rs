//! Lower bounds that account for rounding error.

use shunter_defects::Defect;

/// A proven lower bound on the objective over a region. Never NaN.
#[derive(Clone, Copy, Debug, PartialEq, PartialOrd)]
pub struct CertifiedBound(f64);

impl CertifiedBound {
    /// The bound that holds for every region.
    pub const TRIVIAL: Self = Self(f64::NEG_INFINITY);

    /// The bound of a region that is proven to hold no feasible point within the cutoff.
    pub const INFEASIBLE: Self = Self(f64::INFINITY);

    /// Restores a bound that another process or the ledger received as a certified one.
    pub fn from_remote_bound(bound: f64) -> Self {
        Self::from_leaf_bound(bound)
    }

    /// Restores a certified bound that a leaf of a search tree stores as a number.
    pub fn from_leaf_bound(bound: f64) -> Self {
        if bound.is_nan() { Self::TRIVIAL } else { Self(bound) }
    }

    /// Certifies `value`, a computed lower bound within `error` of an exact one. A `value` or
    /// `error` that is not finite gives [`Self::TRIVIAL`].
    #[inline]
    pub fn from_value_and_error(value: f64, error: f64) -> Self {
        let is_exact =
            error == 0.0 || shunter_defects::is_enabled(Defect::IgnoreCertificateRounding);
        let bound = if is_exact { value } else { (value - error.abs()).next_down() };
        if bound.is_finite() { Self(bound) } else { Self::TRIVIAL }
    }

    /// Interprets `self` as a bound on the zero objective (the value of a Farkas ray). A positive
    /// value proves that the region is empty, which gives an infinite bound.
    #[inline]
    pub fn into_infeasibility_bound(self) -> Self {
        if self.0 > 0.0 { Self::INFEASIBLE } else { Self::TRIVIAL }
    }

    #[inline]
    pub fn get_value(self) -> f64 {
        self.0
    }

    /// Returns whether the region has no feasible point with an objective below `threshold`.
    #[inline]
    pub fn reaches(self, threshold: f64) -> bool {
        self.0 >= threshold
    }

    /// Returns the stronger of two bounds on one region.
    #[inline]
    pub fn max(self, other: Self) -> Self {
        Self(self.0.max(other.0))
    }

    /// Returns the bound on the union of two regions.
    #[inline]
    pub fn min(self, other: Self) -> Self {
        Self(self.0.min(other.0))
    }
}
