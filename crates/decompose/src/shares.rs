//! The shares of the threads that the decomposition claims for itself, for the root that it builds on,
//! and for the neighbourhood search that it guides.

use serde::{Deserialize, Serialize};
use shunter_task::{Job, TaskKind};

/// The part of the root's share for its LP, and the most threads that the LP can use.
const RELAXATION_FRACTION: f32 = 0.6;
const MAX_RELAXATION_THREAD_COUNT: f32 = 12.0;
const MAX_TOTAL_SHARE: f32 = 0.97;

/// Of the threads of the cluster. At 0, the policy alone decides.
#[derive(Clone, Copy, Default, PartialEq, Serialize, Deserialize)]
pub(crate) struct Shares {
    pub blocks: f32,
    pub root: f32,
    pub improvement: f32,
}

impl Shares {
    /// Sets the minimum shares of this process. Returns its threads for the blocks.
    pub fn claim_threads(self, job: &Job) -> usize {
        let (assignment, thread_count) = (job.get_assignment(), job.thread_count as f32);
        let mut relaxation_count = 0.0;
        if assignment.is_combiner[TaskKind::Relax] {
            let root_count = self.root * assignment.cluster_thread_count as f32;
            relaxation_count = MAX_RELAXATION_THREAD_COUNT.min(RELAXATION_FRACTION * root_count);
        }
        let mut free_share = MAX_TOTAL_SHARE;
        let mut claim_share = |kind, share: f32| {
            let share = share.min(free_share);
            free_share -= share;
            job.set_minimum_share(kind, share);
            share
        };
        claim_share(TaskKind::Relax, relaxation_count / thread_count);
        claim_share(TaskKind::Separate, (1.0 - RELAXATION_FRACTION) * self.root);
        let block_share = claim_share(TaskKind::Decompose, self.blocks);
        claim_share(TaskKind::Improve, self.improvement);
        (block_share * thread_count).round() as usize
    }
}
