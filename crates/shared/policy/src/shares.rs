//! Turns the shares of the kinds in one process into numbers of threads.

use shunter_assignment::{ByKind, MAX_RESERVED_FRACTION, Share};

use crate::rule;

/// The threads of one kind. They can be fractional.
#[derive(Clone, Copy, Debug, Default, PartialEq)]
pub(crate) struct Target {
    /// The part of `total` that is due at once.
    pub reserved: f64,
    pub total: f64,
}

/// Returns the relative shares of the kinds that are `is_active`, and 0 for the others.
///
/// Each claim leaves its complement of what the others leave, and that rest follows the expected gains. The claims
/// divide their total by their odds.
pub(crate) fn compute_weights(shares: ByKind<Share>, is_active: ByKind<bool>) -> ByKind<f64> {
    let select = |value: fn(Share) -> f32| {
        shares.map(|kind, share| if is_active[kind] { f64::from(value(share)) } else { 0.0 })
    };
    let mut weights = select(|share| share.weight.max(f32::MIN_POSITIVE));
    rule::divide_time(weights.as_mut_slice());
    let claims = select(|share| share.claim.min(MAX_RESERVED_FRACTION));
    let odds = claims.map(|_, claim| claim / (1.0 - claim));
    let claimed_odds = 1.0 / claims.values().map(|claim| 1.0 - claim).product::<f64>() - 1.0;
    let total_odds = odds.values().sum::<f64>().max(f64::MIN_POSITIVE);
    weights.map(|kind, weight| weight + claimed_odds * odds[kind] / total_odds)
}

/// Divides `thread_count` threads, of which each kind can use its entry of `limits`.
pub(crate) fn divide_threads(
    thread_count: usize,
    limits: ByKind<usize>,
    shares: ByKind<Share>,
) -> ByKind<Target> {
    let (thread_count, limits) = (thread_count as f64, limits.map(|_, limit| limit as f64));
    let reserved =
        shares.map(|kind, share| limits[kind].min(f64::from(share.reserved) * thread_count));
    let max_count = f64::from(MAX_RESERVED_FRACTION) * thread_count;
    let factor = (max_count / reserved.values().sum::<f64>()).min(1.0);
    let reserved = reserved.map(|_, count| factor * count);
    let is_active = limits.map(|_, limit| limit > 0.0);
    let weights = compute_weights(shares, is_active);
    let free_count = max_count - reserved.values().sum::<f64>();
    let ranges = weights.map(|kind, weight| {
        let guaranteed = (f64::from(shares[kind].guaranteed) * free_count).min(limits[kind]);
        (reserved[kind].max(guaranteed), limits[kind], weight)
    });
    let totals = fill_by_weight(thread_count, ranges);
    ByKind::from_fn(|kind| Target { reserved: reserved[kind], total: totals[kind] })
}

/// Returns `level * weight` within each `(floor, limit, weight)`, for the level that uses `thread_count`.
fn fill_by_weight(thread_count: f64, ranges: ByKind<(f64, f64, f64)>) -> ByKind<f64> {
    let get_counts =
        |level: f64| ranges.map(|_, (floor, limit, weight)| (level * weight).clamp(floor, limit));
    // The sum is linear between the levels at which a kind leaves its floor or reaches its limit.
    let (mut low, mut high) = ((0.0, get_counts(0.0).values().sum::<f64>()), None::<(f64, f64)>);
    for &(floor, limit, weight) in ranges.values().filter(|range| range.1 > 0.0) {
        for level in [floor / weight, limit / weight] {
            if level > low.0 && high.is_none_or(|high| level < high.0) {
                match get_counts(level).values().sum::<f64>() {
                    sum if sum <= thread_count => low = (level, sum),
                    sum => high = Some((level, sum)),
                }
            }
        }
    }
    match high {
        None => ranges.map(|_, (_, limit, _)| limit),
        Some(high) => {
            get_counts(low.0 + (high.0 - low.0) * (thread_count - low.1) / (high.1 - low.1))
        }
    }
}
