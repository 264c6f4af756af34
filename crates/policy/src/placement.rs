//! Places the stages that the whole cluster waits for: the relaxation, its regions, and the merging of moves
//! (`journal/thread-placement.md`).

use crate::{Assignment, ByKind, Share, TaskKind};

/// While the relaxation has the best bound, its process gives it up to this share of the cluster's threads.
const LEADING_RELAX_SHARE: f32 = 0.25;
/// The first processes with this many threads run the leading dives, which regions do not displace.
const DIVING_THREAD_COUNT: usize = 40;
/// A merging thread is reserved only while it is at most this share of the cluster's threads.
const MAX_MERGING_SHARE: f32 = 0.125;

/// What the policy has decided for the whole cluster.
pub(crate) struct ClusterShares {
    pub weights: ByKind<f32>,
    /// The latest claim of the relaxation in its process.
    pub relax_claim: f32,
    /// Whether the job's bound waits for the next round of cuts.
    pub is_relaxation_leading: bool,
    /// The share of the threads that the heuristics keep while regions are due.
    pub heuristic_share: f32,
}

impl ClusterShares {
    /// Returns the shares of the process of `assignment`, which has `thread_count` threads.
    pub fn place_stages(&self, assignment: &Assignment, thread_count: usize) -> ByKind<Share> {
        let mut shares = self.weights.map(|_, weight| Share::from_weight(weight));
        if assignment.process_count == 1 {
            return shares;
        }
        let cluster_count = assignment.cluster_thread_count as f32;
        let thread_count = thread_count.max(1) as f32;
        if assignment.is_combiner[TaskKind::Relax] {
            let relax = &mut shares[TaskKind::Relax];
            relax.reserved = (self.get_relax_share() * cluster_count / thread_count).min(1.0);
            relax.weight *= cluster_count / thread_count;
        } else if self.is_relaxation_leading && assignment.first_thread_index >= DIVING_THREAD_COUNT
        {
            shares[TaskKind::Separate].reserved = 1.0 - self.heuristic_share;
        }
        if assignment.merges_moves() {
            shares[TaskKind::Improve].reserved =
                (MAX_MERGING_SHARE * cluster_count).min(1.0) / thread_count;
            // The reservations of a process are scaled down together, which would split that thread.
            let free_share = 0.96 - shares[TaskKind::Improve].reserved;
            for kind in [TaskKind::Relax, TaskKind::Separate] {
                shares[kind].reserved = shares[kind].reserved.min(free_share.max(0.0));
            }
        }
        shares
    }

    /// Returns the share of the cluster's threads that the one process with the relaxation spends on it.
    fn get_relax_share(&self) -> f32 {
        let earned_share = self.weights[TaskKind::Relax] / self.weights.values().sum::<f32>();
        let minimum = if self.is_relaxation_leading { LEADING_RELAX_SHARE } else { 0.0 };
        earned_share.max(minimum).max(self.relax_claim)
    }
}
