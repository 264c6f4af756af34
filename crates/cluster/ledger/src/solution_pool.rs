//! Earlier incumbents that a job keeps as alternatives. The coordinator decides which ones differ enough.

use serde::{Deserialize, Serialize};

use crate::{Incumbent, Job};

#[derive(Clone, Copy, Debug, PartialEq, Serialize, Deserialize)]
#[serde(deny_unknown_fields)]
pub struct PoolOptions {
    pub size: u32,
    pub min_distance: u32,
}

impl Job {
    pub(crate) fn add_pooled_solution(&mut self, solution: Incumbent) {
        let index = self.pool.partition_point(|other| other.objective < solution.objective);
        self.pool.insert(index, solution);
        self.pool
            .truncate(self.record.spec.options.pool.map_or(0, |options| options.size as usize));
    }
}
