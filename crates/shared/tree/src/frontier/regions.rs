//! Describes the open regions of a frontier to heuristics that search only this process's share.

use super::Frontier;
use crate::Decision;

impl Frontier {
    /// Counts the leaves other than the root that were added, and those that were released. While it
    /// is 0, this frontier holds either the whole open tree or nothing.
    pub fn get_transfer_count(&self) -> u64 {
        self.transfer_count
    }

    /// Returns the bound and the path of each running node, and of the best `queued_limit` others.
    pub fn list_best_regions(&self, queued_limit: usize) -> Vec<(f64, Vec<Decision>)> {
        (self.running.iter().copied().chain(self.queue.iter_keys().take(queued_limit)))
            .map(|key| {
                (self.nodes[key].bound.get_value(), self.nodes[key].link.collect_decisions())
            })
            .collect()
    }
}
