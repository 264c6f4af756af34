//! The shares of the threads that the decomposition claims in each process.

use serde::{Deserialize, Serialize};
use shunter_task::{Job, TaskKind};

/// At 0, the policy alone decides.
#[derive(Clone, Copy, Default, PartialEq, Serialize, Deserialize)]
pub(crate) struct Shares {
    blocks: f32,
    /// For the neighbourhood search, which the gaps of the blocks guide.
    improvement: f32,
}

impl Shares {
    pub const INDEPENDENT_BLOCKS: Self = Self { blocks: 0.97, improvement: 0.0 };
    pub const EASY_BLOCKS: Self = Self { blocks: 0.85, improvement: 0.0 };
    /// Hard blocks need the solutions of the other kinds of tasks.
    pub const HARD_PASS: Self = Self { blocks: 0.72, improvement: 0.1 };
    pub const HARD_BLOCKS: Self = Self { blocks: 0.6, improvement: 0.27 };
    pub const BESIDE_TREE: Self = Self { blocks: 0.33, improvement: 0.0 };
    pub const STAGNATION: Self = Self { blocks: 0.15, improvement: 0.27 };

    /// Sets the minimum shares of this process. Returns its threads for the blocks.
    pub fn claim_threads(self, job: &Job) -> usize {
        job.set_minimum_share(TaskKind::Decompose, TaskKind::Improve, self.improvement);
        job.set_minimum_share(TaskKind::Decompose, TaskKind::Decompose, self.blocks);
        (self.blocks * job.thread_count as f32).round() as usize
    }
}
