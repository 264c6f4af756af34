//! The open leaves that wait for a worker, lowest bound first.

use std::{cmp::Reverse, collections::BinaryHeap};

use ordered_float::OrderedFloat;
use shunter_ledger::OpenTree;
use shunter_tree::LeafId;

/// A rebuild takes at most this many leaves, so that its time does not grow with the tree.
const REBUILD_LIMIT: usize = 200_000;

/// An entry is a candidate only: its leaf may have been closed or claimed since.
#[derive(Default)]
pub(super) struct Pool {
    /// The sequence number makes the order of equal bounds first in, first out.
    entries: BinaryHeap<Reverse<(OrderedFloat<f64>, u64, LeafId)>>,
    last_sequence: u64,
    /// The lowest bound among the leaves that the last rebuild left out.
    omitted_bound: Option<f64>,
}

impl Pool {
    pub fn push_leaf(&mut self, id: LeafId, bound: f64) {
        self.last_sequence += 1;
        self.entries.push(Reverse((bound.into(), self.last_sequence, id)));
    }

    pub fn pop_leaf(&mut self) -> Option<LeafId> {
        self.entries.pop().map(|Reverse((_, _, id))| id)
    }

    pub fn get_lowest_bound(&self) -> Option<f64> {
        self.entries.peek().map(|Reverse((bound, ..))| bound.0)
    }

    pub fn leaf_count(&self) -> usize {
        self.entries.len()
    }

    /// Returns whether the best leaf that waits for a worker is missing from the pool.
    pub fn lacks_best_leaf(&self) -> bool {
        self.omitted_bound
            .is_some_and(|omitted| self.get_lowest_bound().is_none_or(|lowest| lowest > omitted))
    }

    pub fn rebuild_pool(&mut self, tree: &OpenTree, is_available: impl Fn(LeafId) -> bool) {
        self.entries.clear();
        let mut leaves = tree.iter_leaves().filter(|&(id, _)| is_available(id));
        leaves.by_ref().take(REBUILD_LIMIT).for_each(|(id, bound)| self.push_leaf(id, bound));
        self.omitted_bound = leaves.next().map(|(_, bound)| bound);
    }
}
