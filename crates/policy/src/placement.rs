//! Orders the claims, and places the stages that the whole cluster waits for: the relaxation and its regions
//! (`journal/thread-placement.md`).

use crate::{Assignment, ByKind, Share, TaskKind, TaskKind::*};

/// `Satisfy` and `Decompose` work on both sides of the gap, and claim only after a trial. No work of the
/// relaxation is ever discarded. A repair completes a dive, and message passing gives the better dives.
const CLAIM_ORDER: [TaskKind; 8] =
    [Satisfy, Decompose, Relax, Improve, PassMessages, Construct, Separate, Tree];
/// The construction is the fastest way to a first schedule.
const FIRST_CLAIM_ORDER: [TaskKind; 8] =
    [Satisfy, Construct, Decompose, Relax, Improve, PassMessages, Separate, Tree];
/// While the relaxation has the best bound, it claims the share that it has earned, within these limits.
const LEADING_RELAX_SHARES: (f32, f32) = (0.25, 0.7);
/// The first processes with this many threads run the leading dives, which regions do not displace.
const DIVING_THREAD_COUNT: usize = 40;

/// What the policy has decided for the whole cluster.
pub(crate) struct ClusterShares {
    pub weights: ByKind<f32>,
    /// The latest claim of the relaxation in its process.
    pub relax_claim: f32,
    /// Whether the job's bound waits for the next round of cuts.
    pub is_relaxation_leading: bool,
    /// Whether the job has a solution that is not trivial.
    pub has_schedule: bool,
    /// The share of the threads that the heuristics keep while regions are due.
    pub heuristic_share: f32,
}

impl ClusterShares {
    /// Returns the shares before the first report.
    pub fn create_initial() -> Self {
        Self {
            weights: crate::gains::get_initial_weights(),
            relax_claim: 0.0,
            is_relaxation_leading: true,
            has_schedule: false,
            heuristic_share: 1.0,
        }
    }

    /// Returns the shares of a process without a placed stage.
    pub fn get_shares(&self) -> ByKind<Share> {
        let mut shares = self.weights.map(|_, weight| Share { weight, ..Share::default() });
        let order = if self.has_schedule { CLAIM_ORDER } else { FIRST_CLAIM_ORDER };
        (0..).zip(order).for_each(|(rank, kind)| shares[kind].claim_rank = rank);
        if self.is_relaxation_leading {
            let (min_share, max_share) = LEADING_RELAX_SHARES;
            shares[Relax].claim = self.get_earned_share().clamp(min_share, max_share);
        }
        shares
    }

    /// Returns the shares of the process of `assignment`, which has `thread_count` threads.
    pub fn place_stages(&self, assignment: &Assignment, thread_count: usize) -> ByKind<Share> {
        let mut shares = self.get_shares();
        if assignment.process_count == 1 {
            return shares;
        }
        let (cluster_count, thread_count) =
            (assignment.cluster_thread_count as f32, thread_count.max(1) as f32);
        let bound_share = shares[Relax].claim;
        if assignment.is_combiner[Relax] {
            // One process spends the whole cluster's share for the relaxation.
            let ratio = cluster_count / thread_count;
            shares[Relax].reserved = (ratio * bound_share.max(self.relax_claim)).min(1.0);
            shares[Relax].weight *= ratio;
        } else if self.is_relaxation_leading && assignment.first_thread_index >= DIVING_THREAD_COUNT
        {
            shares[Separate].reserved = (1.0 - self.heuristic_share).max(bound_share);
        }
        shares
    }

    /// Returns the weight of the relaxation with its cuts, relative to that of all kinds that compete with it.
    fn get_earned_share(&self) -> f32 {
        let sum_weights =
            |kinds: &[TaskKind]| kinds.iter().map(|&kind| self.weights[kind]).sum::<f32>();
        let weight = sum_weights(&[Relax, Separate]);
        weight / (weight + sum_weights(&[Tree, Construct, Improve, PassMessages]))
    }
}
