//! Turns the shares of the whole cluster into those of one process.
//!
//! A kind that runs in only some processes spends the cluster's share in those. It reserves these threads,
//! because the other processes wait for its results.

use shunter_assignment::{Assignment, ByKind, Diver, Share, TaskKind::*};
use shunter_settings::define_number;

use crate::{roles::Member, shares::compute_weights};

define_number!(
    /// The rounds are sequential, so more threads cannot make up for a late start, and they guide the heuristics.
    MIN_ROUND_SHARE: f32, "policy.min_round_share", 0.4, 0.0..=0.9, "The share of the root relaxation while it has the best bound"
);

/// Above this relative gap, a dive is likely to replace the plan far sooner than the neighbourhood search.
pub(crate) const POOR_PLAN_GAP: f64 = 0.2;
/// The claim of the neighbourhood search where no dive will replace a poor plan.
const DIVE_SUBSTITUTE_CLAIM: f32 = 0.7;
/// Only the repair that completes a dive claims this much for `Improve`.
const MIN_REPAIR_CLAIM: f32 = 0.5;

/// What the policy has decided for the whole cluster.
pub(crate) struct ClusterShares {
    pub expected_gains: ByKind<f32>,
    /// The claim of the relaxation in its process, which is for the whole cluster.
    pub relax_claim: f32,
    /// The kinds that have recently had a thread.
    pub is_active: ByKind<bool>,
    pub diver_counts: ByKind<usize>,
    pub has_solution: bool,
    pub is_plan_poor: bool,
    /// The plan of an earlier objective level ignores this objective, and dives rarely meet that level's row. So the
    /// neighbourhood search is expected to close the whole gap of a poor plan (`journal/decisions/objective-levels.md`).
    pub is_later_level: bool,
    /// Whether the bound of the job waits for the next round of cuts.
    pub is_relaxation_leading: bool,
}

impl ClusterShares {
    /// Returns the shares of the process of `assignment`. It is expected to be lost before the end of each claimed stage
    /// that `is_too_long`.
    pub fn place_stages<Id>(
        &self,
        assignment: &Assignment,
        member: &Member<Id>,
        is_too_long: ByKind<bool>,
    ) -> ByKind<Share> {
        let mut shares = self.expected_gains.map(|_, weight| Share::from_weight(weight));
        if self.is_later_level && self.is_plan_poor {
            shares[Improve].weight += 1.0;
        }
        if self.has_solution && (is_too_long[Construct] || is_too_long[PassMessages]) {
            self.limit_long_dives(&mut shares, member.is_persistent_diver, is_too_long);
        }
        shares[Relax].guaranteed = self.get_min_round_share();
        if assignment.process_count > 1 {
            self.reserve_threads(&mut shares, assignment, member);
        }
        shares
    }

    fn reserve_threads<Id>(
        &self,
        shares: &mut ByKind<Share>,
        assignment: &Assignment,
        member: &Member<Id>,
    ) {
        let thread_count = member.thread_count.max(1) as f32;
        let round_share = self.compute_round_share(member.claims).max(self.get_min_round_share());
        if assignment.is_combiner[Relax] {
            let ratio = assignment.cluster_thread_count as f32 / thread_count;
            shares[Relax].reserved = (ratio * round_share).min(1.0);
            return;
        }
        if let Some(Diver { kind, .. }) = assignment.diver {
            // The next dive waits for the latest relaxation, which one task of `Relax` decodes.
            shares[Relax].reserved = 1.0 / thread_count.max(2.0);
            let ratio = assignment.process_count as f32 / self.diver_counts[kind] as f32;
            shares[kind].weight *= ratio;
            let kind = if member.claims[Improve] >= MIN_REPAIR_CLAIM { Improve } else { kind };
            if member.claims[kind] > 0.0 && shares[kind].is_claim_allowed {
                shares[kind].reserved = (ratio * member.claims[kind]).min(1.0);
                return;
            }
        }
        shares[Separate].reserved = round_share;
    }

    fn get_min_round_share(&self) -> f32 {
        if self.is_relaxation_leading { MIN_ROUND_SHARE.get_value() } else { 0.0 }
    }

    /// Returns the share of the relaxation with its cuts, in a process with `claims`.
    fn compute_round_share(&self, mut claims: ByKind<f32>) -> f32 {
        claims[Relax] = self.relax_claim;
        let shares = self
            .expected_gains
            .map(|kind, weight| Share { claim: claims[kind], ..Share::from_weight(weight) });
        let is_active =
            self.is_active.map(|kind, is_active| is_active || matches!(kind, Relax | Separate));
        let weights = compute_weights(shares, is_active);
        ((weights[Relax] + weights[Separate]) / weights.values().sum::<f64>()) as f32
    }

    /// Gives threads from the dives that are `is_too_long` to the neighbourhood search, whose gains outlast a process.
    fn limit_long_dives(
        &self,
        shares: &mut ByKind<Share>,
        is_persistent_diver: bool,
        is_too_long: ByKind<bool>,
    ) {
        if self.is_plan_poor && is_persistent_diver {
            // This process tries the shorter kind of dive alone.
            shares[PassMessages].is_claim_allowed = !is_too_long[PassMessages];
            return;
        }
        for kind in [Construct, PassMessages] {
            shares[kind].is_claim_allowed = !is_too_long[kind];
        }
        if self.is_plan_poor {
            shares[Improve].claim = DIVE_SUBSTITUTE_CLAIM;
        }
    }
}
