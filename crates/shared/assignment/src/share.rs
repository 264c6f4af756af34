//! The part of the threads of one process that one kind gets.

use serde::{Deserialize, Serialize};

use crate::{ByKind, TaskKind};

/// The reservations leave the rest of this fraction to the other kinds, so that none stops.
pub const MAX_RESERVED_FRACTION: f32 = 0.99;
/// Of the threads that the earlier claims have left, a claim gets at most this fraction, or its own share.
pub const MAX_CLAIMED_FRACTION: f32 = 0.7;

/// What one kind gets in one process, in the order of precedence. No kind gets more than it can use.
#[derive(Clone, Copy, Debug, Default, PartialEq, Serialize, Deserialize)]
pub struct Share {
    /// The fraction of the threads for work that other processes wait for. It preempts without a delay.
    pub reserved: f32,
    /// The fraction of the threads for work whose gain comes late.
    pub claim: f32,
    /// Whether the claim of the source counts in this process.
    pub is_claim_allowed: bool,
    /// Claims are served from the lowest rank on. Kinds of one rank divide their threads by their claims.
    pub claim_rank: u8,
    /// The relative share of the remaining threads.
    pub weight: f32,
}

impl Share {
    /// Returns the share of `kind` before the first assignment.
    pub fn create_initial(kind: TaskKind) -> Self {
        use TaskKind::*;
        let order = [Separate, Satisfy, Construct, Decompose, Relax, Improve, PassMessages, Tree];
        Self {
            reserved: 0.0,
            claim: if kind == Relax { 2.0 / 5.04 } else { 0.0 },
            is_claim_allowed: true,
            claim_rank: 2 * order.iter().position(|&other| other == kind).unwrap_or(0) as u8,
            weight: if kind == PassMessages { 0.04 } else { 1.0 },
        }
    }

    /// Adds the `claim` of a source to that of the policy.
    pub fn apply_claim(self, claim: f32) -> Self {
        if self.is_claim_allowed { Self { claim: claim.max(self.claim), ..self } } else { self }
    }
}

/// Reserves one of `thread_count` threads for `kind`, ahead of the reservations of the other kinds.
pub fn reserve_thread(shares: ByKind<Share>, kind: TaskKind, thread_count: usize) -> ByKind<Share> {
    let fraction = (1.0 / thread_count as f32).min(MAX_CLAIMED_FRACTION);
    let reserved_sum: f32 = shares.values().map(|share| share.reserved).sum();
    // Without a demand of `kind`, the other kinds divide its thread by their claims and weights.
    let factor = ((MAX_RESERVED_FRACTION - fraction) / reserved_sum).min(1.0);
    shares.map(|other, share| {
        let min_reserved = if other == kind { fraction } else { 0.0 };
        Share { reserved: (factor * share.reserved).max(min_reserved), ..share }
    })
}
