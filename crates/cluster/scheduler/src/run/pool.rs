//! The open leaves that wait for a worker, in bundles, lowest bound first.
//!
//! The leaves of one release stay together. No bound predicts the size of one leaf well, but half of
//! a frontier is about half of its work.

use std::{cmp::Reverse, collections::BinaryHeap};

use ordered_float::OrderedFloat;
use rustc_hash::FxHashSet;
use shunter_tree::LeafId;
use smallvec::SmallVec;

/// Its leaves are candidates only: they may have been closed or claimed since.
pub(super) type Bundle = SmallVec<[LeafId; 1]>;

#[derive(Default)]
pub(super) struct Pool {
    /// The sequence number makes the order of equal bounds first in, first out.
    bundles: BinaryHeap<Reverse<(OrderedFloat<f64>, u64, Bundle)>>,
    last_sequence: u64,
    /// During a reconciliation, the leaves that have been in the pool since it started.
    tracked_leaves: Option<FxHashSet<LeafId>>,
}

impl Pool {
    /// `bound` is the lowest one in `bundle`.
    pub fn push_bundle(&mut self, bundle: Bundle, bound: f64) {
        if let Some(tracked_leaves) = &mut self.tracked_leaves {
            tracked_leaves.extend(&bundle);
        }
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

    /// Drops duplicates and the leaves that fail `is_assignable`, and enables [`Self::was_pooled`].
    pub fn start_tracking(&mut self, is_assignable: impl Fn(LeafId) -> bool) {
        let mut tracked_leaves = FxHashSet::default();
        let mut bundles = std::mem::take(&mut self.bundles).into_vec();
        bundles.retain_mut(|Reverse((.., bundle))| {
            bundle.retain(|id| is_assignable(*id) && tracked_leaves.insert(*id));
            !bundle.is_empty()
        });
        (self.bundles, self.tracked_leaves) = (bundles.into(), Some(tracked_leaves));
    }

    pub fn was_pooled(&self, id: LeafId) -> bool {
        self.tracked_leaves.as_ref().expect("tracking has started").contains(&id)
    }

    pub fn stop_tracking(&mut self) {
        self.tracked_leaves = None;
    }
}
