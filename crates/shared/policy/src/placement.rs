//! Orders the claims, and places the stages that the whole cluster waits for: the relaxation and its regions
//! (`journal/decisions/thread-placement.md`).

use crate::{Assignment, ByKind, Diver, Share, TaskKind, TaskKind::*, roles::Member};

/// How far the incumbent is from the bound. That tells which side of the gap has the most to gain.
#[derive(Clone, Copy, PartialEq)]
pub(crate) enum Schedule {
    MissingOrTrivial,
    Poor,
    Good,
}

impl Schedule {
    /// Returns the kinds by rank. `Satisfy` and `Decompose` work on both sides, and claim much only after a trial.
    /// The construction is the fastest way to a first schedule, and message passing to a good one. After that, either
    /// kind of dive or the repair of one can fail for minutes, so they run side by side.
    fn get_claim_order(self, has_cuts: bool) -> &'static [&'static [TaskKind]] {
        const SCHEDULE_KINDS: &[TaskKind] = &[Improve, PassMessages, Construct];
        match self {
            Self::MissingOrTrivial => &[
                &[Satisfy],
                &[Construct],
                &[Decompose],
                &[Relax],
                &[Improve],
                &[PassMessages],
                &[Tree],
            ],
            Self::Poor if !has_cuts => &[
                &[Satisfy],
                &[Decompose],
                &[Improve],
                &[PassMessages],
                &[Relax],
                &[Construct],
                &[Tree],
            ],
            Self::Poor => &[&[Satisfy], &[Decompose], SCHEDULE_KINDS, &[Relax], &[Tree]],
            Self::Good => &[&[Satisfy], &[Decompose], &[Relax], SCHEDULE_KINDS, &[Tree]],
        }
    }
}

/// The ranks of [`Schedule::get_claim_order`] are even, from 2 on. A small model's root has rank 0.
const DIVER_RANK: u8 = 1;
const EARLY_RELAX_RANK: u8 = 3;
/// While the relaxation has the best bound, it claims the share that it has earned, within these limits.
const LEADING_RELAX_SHARES: (f32, f32) = (0.25, 0.7);
/// In the only process, it keeps this part of that while only the heuristics gain.
const MIN_RELAX_FACTOR: f32 = 0.4;
/// Before its first rounds, any gap looks large and the dives lack their guide. So beside any solution, those rounds
/// get this share ahead of the dives.
const EARLY_RELAX_SHARE: f32 = 0.45;
/// The claim of the neighbourhood search. Its first seconds on a new schedule have the best rate of any kind.
const IMPROVEMENT_SHARE: f32 = 0.25;
/// Its claim and rank ahead of the dives that a process would not finish.
const DIVE_SUBSTITUTE_SHARE: f32 = 0.7;
const DIVE_SUBSTITUTE_RANK: u8 = 3;
/// The claim of the only dive of a process that could not finish two.
const SINGLE_DIVE_SHARE: f32 = 0.95;
/// From this size on, a process finds its first schedule little sooner with all its threads than with a third. So the
/// relaxation, message passing and the repair run beside that search (`journal/decisions/dedicated-divers.md`).
const MIN_WIDE_THREAD_COUNT: usize = 16;
/// One thread of eight. A round takes the regions of every process, however little it gains.
const MIN_SEPARATION_SHARE: f32 = 0.125;
/// See [`ClusterShares::get_separation_share`].
const SPARED_PROCESS_COUNT: usize = 3;
/// Only the repair of a plan that is ahead of the incumbent claims this much for `Improve`.
const MIN_REPAIR_CLAIM: f32 = 0.5;
/// A dedicated diver also runs the dives that claim nothing.
const MIN_DIVER_WEIGHT: f32 = 0.25;
const MAX_DECODING_SHARE: f32 = 0.5;
/// From this size on, a diver keeps a thread for the plans that are too near the incumbent to claim any.
const MIN_REPAIRING_THREAD_COUNT: f32 = 6.0;
/// A dedicated diver multiplies the claim of its source by this factor, because it dives for so many processes.
const DIVER_CLAIM_FACTOR: f32 = 6.0;

/// What the policy has decided for the whole cluster.
pub(crate) struct ClusterShares {
    pub weights: ByKind<f32>,
    /// The latest claim of the relaxation in its process.
    pub relax_claim: f32,
    /// Whether the job's bound waits for the next round of cuts.
    pub is_relaxation_leading: bool,
    pub has_solution: bool,
    pub schedule: Schedule,
    pub is_improvement_gaining: bool,
    /// Whether some process claims threads for message passing, which is likely to replace a poor schedule.
    pub is_diving: bool,
    /// From 0, if only the heuristics gain, to 1, if the rounds of cuts gain a considerable part as much.
    pub relax_factor: f32,
    /// The share of the threads of a process without a dive that the regions of a round preempt.
    pub separation_share: f32,
}

impl ClusterShares {
    /// Returns the shares of a process without a placed stage.
    pub fn get_shares(&self) -> ByKind<Share> {
        let mut shares = self.weights.map(|_, weight| Share {
            weight,
            is_claim_allowed: true,
            ..Share::default()
        });
        for (index, kinds) in (1..).zip(self.schedule.get_claim_order(self.relax_claim == 0.0)) {
            kinds.iter().for_each(|&kind| shares[kind].claim_rank = 2 * index);
        }
        if self.is_relaxation_leading {
            let (min_share, max_share) = LEADING_RELAX_SHARES;
            shares[Relax].claim = self.get_earned_share().clamp(min_share, max_share);
        }
        if self.has_solution && self.schedule != Schedule::Good && self.relax_claim > 0.0 {
            shares[Relax] = Share {
                claim: EARLY_RELAX_SHARE,
                is_claim_allowed: false,
                claim_rank: EARLY_RELAX_RANK,
                ..shares[Relax]
            };
        }
        if self.is_improvement_gaining && (self.schedule == Schedule::Good || !self.is_diving) {
            shares[Improve].claim = IMPROVEMENT_SHARE;
        }
        shares
    }

    /// Returns the shares of the process of `assignment`. It is expected to be lost before the end of each claimed stage
    /// that `is_too_long`.
    pub fn place_stages<Id>(
        &self,
        assignment: &Assignment,
        &Member { thread_count, claims, is_persistent_diver, .. }: &Member<Id>,
        is_too_long: ByKind<bool>,
    ) -> ByKind<Share> {
        let mut shares = self.get_shares();
        if self.has_solution && (is_too_long[Construct] || is_too_long[PassMessages]) {
            self.limit_long_dives(&mut shares, is_persistent_diver, is_too_long);
        }
        if self.schedule == Schedule::MissingOrTrivial && thread_count >= MIN_WIDE_THREAD_COUNT {
            let construction_rank = shares[Construct].claim_rank;
            for kind in [Relax, PassMessages, Improve] {
                shares[kind].claim_rank = shares[kind].claim_rank.min(construction_rank);
            }
        }
        if assignment.process_count == 1 {
            if self.relax_claim == 0.0 {
                shares[Relax].claim *= self.relax_factor.max(MIN_RELAX_FACTOR);
            }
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
        } else if let Some(Diver { kind, .. }) = assignment.diver {
            // The repair completes the previous dive. Until the next report, only the rank applies.
            shares[kind].claim_rank = DIVER_RANK;
            shares[kind].weight = shares[kind].weight.max(MIN_DIVER_WEIGHT);
            // The next dive waits for the latest relaxation, which one task of `Relax` decodes.
            shares[Relax].reserved = (1.0 / thread_count).min(MAX_DECODING_SHARE);
            if kind == PassMessages && thread_count >= MIN_REPAIRING_THREAD_COUNT {
                shares[Improve].reserved = 1.0 / thread_count;
            }
            let kind = if claims[Improve] >= MIN_REPAIR_CLAIM { Improve } else { kind };
            match claims[kind] > 0.0 && shares[kind].is_claim_allowed {
                true => shares[kind].reserved = (DIVER_CLAIM_FACTOR * claims[kind]).min(1.0),
                false => {
                    shares[Separate].reserved = self.get_separation_share(assignment, bound_share)
                }
            }
        } else {
            shares[Separate].reserved = self.get_separation_share(assignment, bound_share);
        }
        shares
    }

    /// Gives threads from the dives that are `is_too_long` to the neighbourhood search, whose gains outlast a process.
    fn limit_long_dives(
        &self,
        shares: &mut ByKind<Share>,
        is_persistent_diver: bool,
        is_too_long: ByKind<bool>,
    ) {
        if self.schedule == Schedule::Good {
            for kind in [Construct, PassMessages] {
                shares[kind].is_claim_allowed = !is_too_long[kind];
            }
            if self.is_improvement_gaining {
                shares[Improve].claim = DIVE_SUBSTITUTE_SHARE;
            }
        } else if !is_persistent_diver {
            shares[Improve].claim = DIVE_SUBSTITUTE_SHARE;
            shares[Improve].claim_rank = DIVE_SUBSTITUTE_RANK;
        } else if is_too_long[Construct] && is_too_long[PassMessages] {
            // A dive replaces a poor schedule far sooner, so this process tries the shortest one alone.
            shares[Construct].claim = SINGLE_DIVE_SHARE;
            shares[PassMessages].is_claim_allowed = false;
        }
    }

    /// Returns what the regions reserve in a process that runs no dedicated dive.
    fn get_separation_share(&self, assignment: &Assignment, bound_share: f32) -> f32 {
        match assignment.has_dedicated_divers() {
            _ if !self.is_relaxation_leading => 0.0,
            true => self.separation_share.max(MIN_SEPARATION_SHARE),
            // The first processes keep their threads for the dives that replace a poor schedule.
            false
                if self.schedule != Schedule::Good
                    && assignment.process_index < SPARED_PROCESS_COUNT =>
            {
                0.0
            }
            false => self.separation_share.max(bound_share),
        }
    }

    /// Returns the weight of the relaxation with its cuts, relative to that of all kinds that compete with it.
    fn get_earned_share(&self) -> f32 {
        let sum_weights =
            |kinds: &[TaskKind]| kinds.iter().map(|&kind| self.weights[kind]).sum::<f32>();
        let weight = sum_weights(&[Relax, Separate]);
        weight / (weight + sum_weights(&[Tree, Construct, Improve, PassMessages]))
    }
}
