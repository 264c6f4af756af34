//! Turns the shares of the kinds in one process into numbers of threads.

use serde::{Deserialize, Serialize};

use crate::{ByKind, TaskKind};

/// Reservations and claims each leave the rest of this fraction to the weights, so that no kind stops.
const MAX_FIXED_FRACTION: f64 = 0.97;

/// What one kind gets in one process, in the order of precedence. No kind gets more than it can use.
#[derive(Clone, Copy, Debug, Default, PartialEq, Serialize, Deserialize)]
pub struct Share {
    /// The fraction of the threads for work that other processes wait for. It preempts without a delay.
    pub reserved: f32,
    /// The fraction of the threads that the source may claim. [`Self::apply_claim`] lowers it to the claim.
    pub claim: f32,
    /// The relative share of the remaining threads.
    pub weight: f32,
}

impl Share {
    pub(crate) fn from_weight(weight: f32) -> Self {
        Self { reserved: 0.0, claim: 1.0, weight }
    }

    pub fn apply_claim(self, claim: f32) -> Self {
        Self { claim: claim.min(self.claim), ..self }
    }
}

/// The threads of one kind. They can be fractional.
#[derive(Clone, Copy, Debug, Default, PartialEq)]
pub struct Target {
    /// The part of `total` that is due at once.
    pub reserved: f64,
    pub total: f64,
}

/// Divides `thread_count` threads, of which each kind can use its entry of `limits`.
pub fn divide_threads(
    thread_count: usize,
    limits: ByKind<usize>,
    shares: ByKind<Share>,
) -> ByKind<Target> {
    let (thread_count, limits) = (thread_count as f64, limits.map(|_, limit| limit as f64));
    let count_threads =
        |kind: TaskKind, share: f32| limits[kind].min(f64::from(share) * thread_count);
    let reserved =
        scale_to_fit(shares.map(|kind, share| count_threads(kind, share.reserved)), thread_count);
    let claimed = scale_to_fit(
        shares.map(|kind, share| (count_threads(kind, share.claim) - reserved[kind]).max(0.0)),
        thread_count - reserved.values().sum::<f64>(),
    );
    let ranges = ByKind::from_fn(|kind| {
        let floor = (reserved[kind] + claimed[kind]).min(limits[kind]);
        (floor, limits[kind], f64::from(shares[kind].weight).max(1e-6))
    });
    let totals = fill_by_weight(thread_count, ranges);
    ByKind::from_fn(|kind| Target { reserved: reserved[kind], total: totals[kind] })
}

fn scale_to_fit(counts: ByKind<f64>, free_count: f64) -> ByKind<f64> {
    let factor = MAX_FIXED_FRACTION * free_count / (counts.values().sum::<f64>() + 1e-12);
    counts.map(|_, count| count * factor.min(1.0))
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
