//! The mobility of a column or sum: how far the LP can move it at a small cost.
//!
//! It estimates the squared norm of a tableau row, weighted by the reduced costs, from a few random
//! directions. The gains of a branch are about inversely proportional to its square root.

use rustc_hash::FxHashMap;

use crate::relaxation::{Fractional, Relaxation};

/// The change of one column or sum in each of `N` random directions.
pub(super) type Direction<const N: usize> = [f32; N];

#[inline]
pub(super) fn compute_mobility<const N: usize>(direction: &Direction<N>) -> f64 {
    direction.iter().map(|&change| f64::from(change).powi(2)).sum::<f64>() / N as f64
}

/// Returns the expected unit gain of each of `fractionals`, relative to that of a typical branch.
pub(super) fn estimate_gain_factors(
    relaxation: &mut Relaxation,
    fractionals: &[Fractional],
    objective_step: f64,
) -> Vec<f64> {
    let indices =
        FxHashMap::from_iter(fractionals.iter().map(|entry| entry.column as u32).zip(0..));
    let mut mobilities = vec![0.0; indices.len()];
    for (column, direction) in relaxation.sample_directions::<16>(objective_step) {
        if let Some(&index) = indices.get(&column) {
            mobilities[index] = compute_mobility(&direction);
        }
    }
    let offset = compute_mobility_offset(mobilities.clone());
    let gains = mobilities.iter().map(|mobility| (mobility + offset).sqrt().recip());
    // Branches favour the candidates with high gains.
    let typical_gain =
        gains.clone().map(|gain| gain * gain).sum::<f64>() / gains.clone().sum::<f64>();
    gains.map(|gain| gain / typical_gain).collect()
}

/// Returns what to add to each of `mobilities`, because the lowest ones hold only for a short step.
pub(super) fn compute_mobility_offset(mut mobilities: Vec<f64>) -> f64 {
    let middle = mobilities.len() / 2;
    mobilities.push(0.0);
    1e-9 + 0.02 * *mobilities.select_nth_unstable_by(middle, f64::total_cmp).1
}
