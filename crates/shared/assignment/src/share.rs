//! The part of the threads of one process that one kind gets.

use serde::{Deserialize, Serialize};

use crate::{ByKind, TaskKind};

/// The reservations leave the rest of this fraction to the other kinds, so that none stops.
pub const MAX_RESERVED_FRACTION: f32 = 0.99;
/// The only thread of a process is reserved for at most this share of the time.
const MAX_THREAD_FRACTION: f32 = 0.7;

/// What one kind gets in one process, in the order of precedence. No kind gets more than it can use.
#[derive(Clone, Copy, Debug, Default, PartialEq, Serialize, Deserialize)]
pub struct Share {
    /// The fraction of the threads for work that other processes wait for. It preempts without a delay.
    pub reserved: f32,
    /// The same for work that can wait for the end of other tasks.
    #[serde(default)]
    pub guaranteed: f32,
    /// The fraction of the threads for work whose gain comes late.
    pub claim: f32,
    /// Whether the claim of the source counts in this process.
    pub is_claim_allowed: bool,
    /// Always 0. A worker of protocol version 5 requires this field.
    pub claim_rank: u8,
    /// The expected gain, in proportion to which the kinds divide the remaining threads.
    pub weight: f32,
}

impl Share {
    pub fn from_weight(weight: f32) -> Self {
        Self { weight, is_claim_allowed: true, ..Self::default() }
    }

    /// Adds the `claim` of a source to that of the policy.
    pub fn apply_claim(self, claim: f32) -> Self {
        if self.is_claim_allowed { Self { claim: claim.max(self.claim), ..self } } else { self }
    }
}

/// Reserves one of `thread_count` threads for `kind`, ahead of the reservations of the other kinds.
pub fn reserve_thread(shares: ByKind<Share>, kind: TaskKind, thread_count: usize) -> ByKind<Share> {
    let fraction = (1.0 / thread_count as f32).min(MAX_THREAD_FRACTION);
    let reserved_sum: f32 = shares.values().map(|share| share.reserved).sum();
    // Without a demand of `kind`, the other kinds divide its thread by their claims and weights.
    let factor = ((MAX_RESERVED_FRACTION - fraction) / reserved_sum).min(1.0);
    shares.map(|other, share| {
        let min_reserved = if other == kind { fraction } else { 0.0 };
        Share { reserved: (factor * share.reserved).max(min_reserved), ..share }
    })
}
