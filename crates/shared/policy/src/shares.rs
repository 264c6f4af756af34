//! Turns the shares of the kinds in one process into numbers of threads.

use shunter_assignment::{ByKind, MAX_CLAIMED_FRACTION, MAX_RESERVED_FRACTION, Share};

/// The threads of one kind. They can be fractional.
#[derive(Clone, Copy, Debug, Default, PartialEq)]
pub(crate) struct Target {
    /// The part of `total` that is due at once.
    pub reserved: f64,
    pub total: f64,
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
    let (mut floors, mut kinds) = (reserved, ByKind::from_fn(|kind| kind).into_array());
    kinds.sort_by_key(|&kind| shares[kind].claim_rank);
    for peers in
        kinds.chunk_by(|&first, &second| shares[first].claim_rank == shares[second].claim_rank)
    {
        let mut ranges = floors.map(|_, floor| (floor, floor, 1.0));
        for &kind in peers.iter().filter(|&&kind| shares[kind].claim > 0.0) {
            let (claim, free_count) =
                (shares[kind].claim, thread_count - floors.values().sum::<f64>());
            let fraction = f64::from(claim.clamp(MAX_CLAIMED_FRACTION, MAX_RESERVED_FRACTION));
            let limit = (f64::from(claim) * thread_count).max(floors[kind]).min(limits[kind]);
            ranges[kind] = (floors[kind], limit, f64::from(claim));
            floors[kind] = limit.min(floors[kind] + fraction * free_count);
        }
        if peers.len() > 1 {
            floors = fill_by_weight(floors.values().sum(), ranges);
        }
    }
    let ranges =
        shares.map(|kind, share| (floors[kind], limits[kind], f64::from(share.weight).max(1e-6)));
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
