//! Copies the paths to some leaves out of an open tree.

use rustc_hash::{FxBuildHasher, FxHashMap};
use shunter_tree::{Branch, LeafId, Subtree, SubtreeNode};

use super::{BranchNode, OpenTree, Slot};

/// A node of the copy, with the indices of its children in the copy.
type CopiedNode = (SubtreeNode, [usize; 2]);

/// The index of the one closed node of a copy.
const CLOSED: usize = 0;
/// Only sizes allocations.
const TYPICAL_DEPTH: usize = 160;

impl OpenTree {
    /// Returns the part of the tree that leads from the root to the open leaves among `ids`. Every
    /// other region is a closed node of it. The leaves of one worker share most of their paths.
    pub fn extract_leaves(&self, ids: &[LeafId]) -> Subtree {
        let (nodes, root) = self.copy_paths(ids);
        let (mut preorder, mut pending) = (Vec::with_capacity(2 * nodes.len()), vec![root]);
        while let Some(index) = pending.pop() {
            let (node, [down, up]) = nodes[index];
            if matches!(node, SubtreeNode::Branch(_)) {
                pending.extend([up, down]);
            }
            preorder.push(node);
        }
        Subtree::try_from(preorder).expect("each branch has two children")
    }

    /// Returns the nodes on the paths, and the index of their root.
    fn copy_paths(&self, ids: &[LeafId]) -> (Vec<CopiedNode>, usize) {
        let mut nodes = Vec::with_capacity(TYPICAL_DEPTH + 4 * ids.len());
        nodes.push((SubtreeNode::Closed { solution_count: 0 }, [CLOSED; 2]));
        self.prefetch_leaves(ids.iter().copied());
        let (mut unlinked, mut root) = (Vec::with_capacity(ids.len()), CLOSED);
        for leaf in ids.iter().filter_map(|&id| self.find_leaf(id)) {
            unlinked.push((leaf.parent, nodes.len()));
            nodes.push((SubtreeNode::Open { bound: leaf.bound }, [CLOSED; 2]));
        }
        let mut copies = FxHashMap::with_capacity_and_hasher(nodes.capacity(), FxBuildHasher);
        let mut parents = Vec::with_capacity(ids.len());
        // All paths rise by one level in each round, so that their cache misses overlap.
        while !unlinked.is_empty() {
            for (slot, child) in unlinked.drain(..) {
                match slot {
                    Slot::ROOT => root = child,
                    _ => parents.push((slot, child, *self.branches.get_value(slot.branch_index()))),
                }
            }
            for (slot, child, BranchNode { parent, column, value, .. }) in parents.drain(..) {
                let copy = *copies.entry(slot.branch_index()).or_insert_with(|| {
                    unlinked.push((parent, nodes.len()));
                    nodes.push((SubtreeNode::Branch(Branch { column, value }), [CLOSED; 2]));
                    nodes.len() - 1
                });
                nodes[copy].1[slot.side_index()] = child;
            }
        }
        (nodes, root)
    }
}
