//! The mobility of a column or sum: how far the LP can move it at a small cost.
//!
//! It estimates the squared norm of a tableau row, weighted by the reduced costs, from a few random
//! directions. The gains of a branch are about inversely proportional to its square root.

use rustc_hash::FxHashMap;

use crate::relaxation::Relaxation;

/// The change of one column or sum in each of `N` random directions.
pub(super) type Direction<const N: usize> = [f32; N];

#[inline]
pub(super) fn compute_mobility<const N: usize>(direction: &Direction<N>) -> f64 {
    direction.iter().map(|&change| f64::from(change).powi(2)).sum::<f64>() / N as f64
}

/// Returns for each of `fractionals` a multiple of its expected gain per unit of change.
pub(super) fn estimate_unit_gains(
    relaxation: &mut Relaxation,
    fractionals: impl Iterator<Item = usize>,
    objective_step: f64,
) -> Vec<f64> {
    let indices = FxHashMap::from_iter(fractionals.zip(0..));
    let mut mobilities = vec![0.0; indices.len()];
    for (column, direction) in relaxation.sample_directions::<16>(objective_step) {
        if let Some(&index) = indices.get(&(column as usize)) {
            mobilities[index] = compute_mobility(&direction);
        }
    }
    let median =
        *mobilities.clone().select_nth_unstable_by(indices.len() / 2, f64::total_cmp).1 + 1e-9;
    mobilities.into_iter().map(|mobility| (mobility / median + 0.02).sqrt().recip()).collect()
}
