//! What a branched node passes to a child that waits in the frontier.

use std::sync::{Arc, Weak};

use shunter_relax::Basis;
use shunter_tree::Branch;

use super::{CutList, node_cuts::EvictableCuts, sums::SumLayout};
use crate::{
    domain::BoundChange, relaxation::Fractional, restriction::Restriction, root::LocalRoot,
};

/// The bound changes of a node and its ancestors. Open nodes share the links that they have in
/// common. The changes stay valid because the cutoff never rises.
#[derive(Default)]
pub(super) struct ChangeChain {
    pub changes: Box<[BoundChange]>,
    pub parent: Option<Arc<ChangeChain>>,
}

impl ChangeChain {
    /// Iterates from the deepest link to the root, so a column's tightest bound comes early.
    pub fn iter_changes(&self) -> impl Iterator<Item = BoundChange> {
        std::iter::successors(Some(self), |link| link.parent.as_deref())
            .flat_map(|link| link.changes.iter().copied())
    }
}

impl Drop for ChangeChain {
    /// Iterative, because a chain can be longer than the call stack allows.
    fn drop(&mut self) {
        while let Some(mut parent) = self.parent.take().and_then(Arc::into_inner) {
            self.parent = parent.parent.take();
        }
    }
}

/// The LP solution at which a node branched, from which a child learns its pseudocost.
#[derive(Clone, Copy)]
pub(super) struct BranchingPoint {
    pub objective: f64,
    pub fractional: Fractional,
}

pub(crate) struct NodeHint {
    /// The root that the other fields refer to.
    pub(super) root: Weak<LocalRoot>,
    /// Maps the columns of `root` to those of the job's tree.
    pub(super) columns: Arc<Restriction>,
    /// The sum columns of `basis`.
    pub(super) sums: Arc<SumLayout>,
    /// The last rows of `basis`. `None` stands for the cuts of `root`.
    pub(super) cuts: Option<Arc<EvictableCuts>>,
    pub(super) basis: Basis,
    /// They name a sum by its id.
    pub(super) changes: Arc<ChangeChain>,
    pub(super) point: Option<BranchingPoint>,
    /// Whether `basis` is the node's own optimal one, because the node was deferred after its LP.
    pub(super) is_solved: bool,
    /// The pivots that have led to `basis`, if the node was deferred within its LP.
    pub(super) iteration_count: u64,
}

impl NodeHint {
    /// Returns whether the basis and the cuts apply. With its own cuts, a node also fits the later
    /// generations of its root, until they are evicted.
    pub(super) fn fits_root(&self, root: &Arc<LocalRoot>) -> bool {
        match &self.cuts {
            Some(cuts) => {
                Arc::ptr_eq(&self.columns, &root.model.columns) && cuts.get_list().is_some()
            }
            None => self.root.as_ptr() == Arc::as_ptr(root),
        }
    }

    pub(super) fn get_cuts(&self) -> Option<Arc<CutList>> {
        self.cuts.as_ref()?.get_list()
    }

    /// Returns the changes in `columns`, those of another root.
    pub(super) fn convert_changes(&self, columns: &Restriction) -> Arc<ChangeChain> {
        let convert_change = |change: BoundChange| {
            if change.column >= Branch::FIRST_SUM_COLUMN {
                return Some(change);
            }
            let full_column = self.columns.get_full_column(change.column as usize) as u32;
            Some(BoundChange { column: columns.get_restricted_column(full_column)?, ..change })
        };
        let changes = self.changes.iter_changes().filter_map(convert_change).collect();
        Arc::new(ChangeChain { changes, parent: None })
    }
}
