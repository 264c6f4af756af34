//! The open leaves that wait for a worker, in bundles, lowest bound first.
//!
//! The leaves of one release stay together. No bound predicts the size of one leaf well, but half of
//! a frontier is about half of its work.

use std::{cmp::Reverse, collections::BinaryHeap};

use ordered_float::OrderedFloat;
use rustc_hash::FxHashSet;
use shunter_ledger::OpenTree;
use shunter_tree::LeafId;
use smallvec::{SmallVec, smallvec};

/// A rebuild takes at most this many leaves, so that its time does not grow with the tree.
const REBUILD_LIMIT: usize = 200_000;

/// Its leaves are candidates only: they may have been closed or claimed since.
pub(super) type Bundle = SmallVec<[LeafId; 1]>;

#[derive(Default)]
pub(super) struct Pool {
    /// The sequence number makes the order of equal bounds first in, first out.
    bundles: BinaryHeap<Reverse<(OrderedFloat<f64>, u64, Bundle)>>,
    last_sequence: u64,
    /// The lowest bound among the leaves that the last rebuild left out.
    omitted_bound: Option<f64>,
}

impl Pool {
    /// `bound` is the lowest one in `bundle`.
    pub fn push_bundle(&mut self, bundle: Bundle, bound: f64) {
        self.last_sequence += 1;
        self.bundles.push(Reverse((bound.into(), self.last_sequence, bundle)));
    }

    pub fn pop_bundle(&mut self) -> Option<Bundle> {
        self.bundles.pop().map(|Reverse((_, _, bundle))| bundle)
    }

    pub fn get_lowest_bound(&self) -> Option<f64> {
        self.bundles.peek().map(|Reverse((bound, ..))| bound.0)
    }

    pub fn bundle_count(&self) -> usize {
        self.bundles.len()
    }

    pub fn is_complete(&self) -> bool {
        self.omitted_bound.is_none()
    }

    /// Returns whether the best leaf that waits for a worker is missing from the pool.
    pub fn lacks_best_leaf(&self) -> bool {
        self.omitted_bound
            .is_some_and(|omitted| self.get_lowest_bound().is_none_or(|lowest| lowest > omitted))
    }

    /// Adds the leaves of `tree` that are available and missing, and drops those that are not.
    /// Returns the number of leaves added.
    pub fn reconcile_pool(
        &mut self,
        tree: &OpenTree,
        is_available: impl Fn(LeafId) -> bool,
    ) -> usize {
        let mut pooled_leaves = FxHashSet::default();
        let mut bundles = std::mem::take(&mut self.bundles).into_vec();
        bundles.retain_mut(|Reverse((.., bundle))| {
            bundle.retain(|id| tree.is_open(*id) && is_available(*id) && pooled_leaves.insert(*id));
            !bundle.is_empty()
        });
        self.bundles = bundles.into();
        let previous_count = self.bundles.len();
        let mut leaves = tree.list_lowest_leaves(REBUILD_LIMIT + 1, is_available).into_iter();
        for (id, bound) in leaves.by_ref().take(REBUILD_LIMIT) {
            if !pooled_leaves.contains(&id) {
                self.push_bundle(smallvec![id], bound);
            }
        }
        self.omitted_bound = leaves.next().map(|(_, bound)| bound);
        self.bundles.len() - previous_count
    }
}
