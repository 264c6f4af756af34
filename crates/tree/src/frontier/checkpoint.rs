//! Turns the changes of a frontier into refinements, and gives leaves back to the pool.

use ordered_float::OrderedFloat;

use super::{Frontier, State, TaskId};
use crate::{Hint, LeafId, Refinement, Subtree, SubtreeNode};

/// What changed in a [`Frontier`] since its previous checkpoint.
#[derive(Clone, Debug, Default)]
pub struct Checkpoint {
    pub refinements: Vec<Refinement>,
    /// Leaves that the frontier no longer holds. They are open after `refinements`.
    pub released_leaves: Vec<(LeafId, Option<Hint>)>,
    /// As `released_leaves`, but no engine could make progress on them.
    pub unsolvable_leaves: Vec<LeafId>,
}

/// What a release policy knows about a queued node.
#[derive(Clone, Copy, Debug)]
pub struct QueuedNode {
    pub bound: f64,
    pub depth: usize,
}

impl Frontier {
    /// Returns whether a checkpoint could contain a refinement.
    pub fn has_changes(&self) -> bool {
        !self.changed_leaves.is_empty()
    }

    /// Returns how many nodes [`Self::release_leaves`] can give away.
    pub fn releasable_count(&self) -> usize {
        if self.is_provisional { 0 } else { self.queued_count() }
    }

    /// Iterates over the queued nodes in ascending order of bound.
    pub fn iter_queued_nodes(&self) -> impl ExactSizeIterator<Item = QueuedNode> {
        self.queue.iter_keys().map(|key| self.describe_node(key))
    }

    /// Returns the changes since the previous checkpoint. Running tasks appear as open leaves.
    pub fn take_checkpoint(&mut self) -> Checkpoint {
        let mut checkpoint = Checkpoint::default();
        for root in std::mem::take(&mut self.changed_leaves) {
            let Some(node) = self.nodes.get(root) else { continue };
            let leaf_id = node.link.id;
            let subtree = match self.get_withheld_bound(root) {
                Some(bound) => {
                    self.changed_leaves.push(root);
                    Subtree::open(bound)
                }
                None => self.flatten_subtree(root, &mut checkpoint.unsolvable_leaves),
            };
            checkpoint.refinements.push(Refinement { leaf_id, subtree, cutoff: self.cutoff.value });
        }
        checkpoint
    }

    /// Takes a checkpoint and releases up to `release_count` queued nodes. It ranks them by
    /// `get_weight` and releases every second one from the heaviest down, and only then the others,
    /// so that the donor keeps work as heavy as the work that it gives away.
    pub fn release_leaves(
        &mut self,
        release_count: usize,
        get_weight: impl Fn(QueuedNode) -> f64,
    ) -> Checkpoint {
        let mut checkpoint = self.take_checkpoint();
        let mut keys: Vec<_> = self.queue.iter_keys().take(self.releasable_count()).collect();
        keys.sort_by_cached_key(|&key| OrderedFloat(-get_weight(self.describe_node(key))));
        let release_order = keys.iter().step_by(2).chain(keys.iter().skip(1).step_by(2).rev());
        for &key in release_order.take(release_count) {
            let id = self.nodes[key].link.id;
            if let State::Queued { hint, .. } = self.remove_node(key) {
                checkpoint.released_leaves.push((id, hint));
            }
        }
        checkpoint
    }

    fn describe_node(&self, key: TaskId) -> QueuedNode {
        QueuedNode { bound: self.nodes[key].bound, depth: self.nodes[key].link.depth }
    }

    /// Encodes the subtree below the held leaf `root`, whose open leaves become held leaves.
    fn flatten_subtree(&mut self, root: TaskId, unsolvable_leaves: &mut Vec<LeafId>) -> Subtree {
        let (mut preorder, mut pending) = (Vec::new(), vec![root]);
        while let Some(key) = pending.pop() {
            let node = &mut self.nodes[key];
            match node.state {
                State::Branched { branch, children } => {
                    preorder.push(SubtreeNode::Branch(branch));
                    pending.extend([children[1], children[0]]);
                }
                State::Closed { solution_count } => {
                    preorder.push(SubtreeNode::Closed { solution_count });
                }
                State::Unsolvable => {
                    preorder.push(SubtreeNode::Open { bound: node.bound });
                    unsolvable_leaves.push(node.link.id);
                }
                State::Queued { .. } | State::Running => {
                    preorder.push(SubtreeNode::Open { bound: node.bound });
                    // The scheduler can assign a leaf that this frontier also derives from another
                    // held leaf. One copy is enough, and the first one stays.
                    if *self.held_leaves.entry(node.link.id).or_insert(key) == key {
                        (node.parent, node.is_changed) = (None, false);
                        continue;
                    }
                }
            }
            self.remove_node(key);
        }
        Subtree::try_from(preorder).expect("a frontier holds full binary trees")
    }
}
