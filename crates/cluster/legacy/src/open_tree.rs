//! The open leaves of one job, and the branches on their paths.

use std::collections::BTreeMap;

use rustc_hash::FxHashMap;

use crate::{
    cutoff::Cutoff,
    subtree::{Branch, LeafId, Subtree, SubtreeNode},
};

/// The id of a node that a preorder has yet to supply, and that of its parent.
pub type Vacancy = (LeafId, Option<LeafId>);

#[derive(Clone)]
struct BranchNode {
    parent_id: Option<LeafId>,
    branch: Branch,
    has_closed_child: bool,
}

#[derive(Clone)]
pub struct OpenTree {
    pub root_id: LeafId,
    branches: FxHashMap<LeafId, BranchNode>,
    /// The parent and the bound of each leaf.
    leaves: FxHashMap<LeafId, (Option<LeafId>, f64)>,
    /// The bound of each leaf, in ascending order.
    bounds: BTreeMap<(i64, LeafId), f64>,
}

/// Returns an integer with the order of `f64::total_cmp`.
fn get_sort_key(bound: f64) -> i64 {
    let bits = bound.to_bits() as i64;
    if bits < 0 { bits ^ i64::MAX } else { bits }
}

impl OpenTree {
    /// Returns a tree whose root is its only leaf.
    pub fn new(root_id: LeafId) -> Self {
        let (mut tree, bound) = (Self::new_empty(root_id), f64::NEG_INFINITY);
        tree.fill_vacancy(&mut vec![(root_id, None)], SubtreeNode::Open { bound }, bound);
        tree
    }

    pub fn new_empty(root_id: LeafId) -> Self {
        let (branches, leaves, bounds) = Default::default();
        Self { root_id, branches, leaves, bounds }
    }

    pub fn leaf_count(&self) -> usize {
        self.leaves.len()
    }

    pub fn is_open(&self, id: LeafId) -> bool {
        self.leaves.contains_key(&id)
    }

    pub fn get_lowest_bound(&self) -> f64 {
        self.iter_leaves().next().map_or(f64::INFINITY, |(_, bound)| bound)
    }

    /// Iterates in ascending order of the bounds.
    pub fn iter_leaves(&self) -> impl DoubleEndedIterator<Item = (LeafId, f64)> {
        self.bounds.iter().map(|(&(_, id), &bound)| (id, bound))
    }

    pub fn list_pruned_leaves(&self, cutoff: Cutoff) -> Vec<LeafId> {
        let leaves = self.iter_leaves().rev().take_while(|&(_, bound)| cutoff.prunes(bound));
        leaves.map(|(id, _)| id).collect()
    }

    /// Replaces the leaf `id` with `subtree`. Returns false if that leaf is not open.
    pub fn refine_leaf(&mut self, id: LeafId, subtree: &Subtree) -> bool {
        let Some((parent_id, bound)) = self.leaves.remove(&id) else { return false };
        self.bounds.remove(&(get_sort_key(bound), id));
        let mut vacancies = vec![(id, parent_id)];
        subtree.iter_nodes().for_each(|node| self.fill_vacancy(&mut vacancies, node, bound));
        true
    }

    /// Inserts the next node of a preorder.
    pub fn fill_vacancy(
        &mut self,
        vacancies: &mut Vec<Vacancy>,
        node: SubtreeNode,
        min_bound: f64,
    ) {
        let (id, parent_id) = vacancies.pop().expect("the preorder is not complete");
        match node {
            SubtreeNode::Closed { .. } => self.close_child(parent_id),
            SubtreeNode::Open { bound } => {
                let bound = bound.max(min_bound);
                self.leaves.insert(id, (parent_id, bound));
                self.bounds.insert((get_sort_key(bound), id), bound);
            }
            SubtreeNode::Branch(branch) => {
                self.branches.insert(id, BranchNode { parent_id, branch, has_closed_child: false });
                vacancies.extend(id.derive_children(branch).map(|child_id| (child_id, Some(id))));
            }
        }
    }

    /// Also frees each ancestor whose other child is closed.
    fn close_child(&mut self, mut parent_id: Option<LeafId>) {
        while let Some(id) = parent_id {
            let node = self.branches.get_mut(&id).expect("the parent of an open node exists");
            if !std::mem::replace(&mut node.has_closed_child, true) {
                return;
            }
            parent_id = node.parent_id;
            self.branches.remove(&id);
        }
    }

    pub fn iter_preorder(&self) -> impl Iterator<Item = SubtreeNode> {
        let mut pending_ids = vec![self.root_id];
        std::iter::from_fn(move || {
            let id = pending_ids.pop()?;
            Some(if let Some(&(_, bound)) = self.leaves.get(&id) {
                SubtreeNode::Open { bound }
            } else if let Some(node) = self.branches.get(&id) {
                pending_ids.extend(id.derive_children(node.branch));
                SubtreeNode::Branch(node.branch)
            } else {
                SubtreeNode::Closed { solution_count: 0 }
            })
        })
    }
}
