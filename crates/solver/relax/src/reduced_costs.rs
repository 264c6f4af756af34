//! Reduced-cost fixing with certified values.

use crate::CertifiedBound;

/// A bound further from the reference prunes nothing, and would magnify later rounding errors.
pub(crate) const TIGHTENING_DISTANCE_LIMIT: f64 = 1e4;

/// Bounds of an integer column to intersect with its domain. One side is infinite.
#[derive(Clone, Copy, Debug, PartialEq)]
pub struct Tightening {
    pub column: usize,
    pub lower: f64,
    pub upper: f64,
}

/// Moving `column` away from `reference` raises the bound by at least `|value|` per unit.
#[derive(Clone, Copy, Debug)]
pub(crate) struct SafeReducedCost {
    pub column: u32,
    /// Positive if `reference` is the lower bound, negative if it is the upper bound.
    pub value: f64,
    /// An integer.
    pub reference: f64,
    /// The distance between the bounds of the column, up to [`TIGHTENING_DISTANCE_LIMIT`].
    pub range: f64,
}

/// The reduced costs of the integer columns behind one certified bound. They stay valid in every
/// subset of the region that was certified.
#[derive(Clone, Debug)]
pub struct ReducedCosts {
    pub(crate) bound: CertifiedBound,
    /// The objective limit that implied bounds assumed. Higher thresholds give no tightening.
    pub(crate) threshold_limit: f64,
    pub(crate) entries: Vec<SafeReducedCost>,
}

impl Default for ReducedCosts {
    fn default() -> Self {
        Self { bound: CertifiedBound::TRIVIAL, threshold_limit: f64::INFINITY, entries: Vec::new() }
    }
}

impl ReducedCosts {
    /// Returns bounds that every integer point with an objective below `threshold` meets. A bound
    /// is never looser than the one that was certified with, but may be looser than a later one.
    pub fn get_tightenings(&self, threshold: f64) -> impl Iterator<Item = Tightening> + '_ {
        // The factor covers the rounding of the difference and of each quotient.
        let gap = (threshold - self.bound.get_value()) * (1.0 + 4.0 * f64::EPSILON);
        let is_usable = gap > 0.0 && gap.is_finite() && threshold <= self.threshold_limit;
        let entries = if is_usable { self.entries.as_slice() } else { &[] };
        entries.iter().filter(move |entry| entry.value.abs() * entry.range > gap).map(
            move |entry| {
                let distance = (gap / entry.value.abs()).floor();
                let (lower, upper) = if entry.value > 0.0 {
                    (f64::NEG_INFINITY, entry.reference + distance)
                } else {
                    (entry.reference - distance, f64::INFINITY)
                };
                Tightening { column: entry.column as usize, lower, upper }
            },
        )
    }
}
