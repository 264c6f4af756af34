//! Turns the changes of a frontier into refinements, and gives leaves back to the pool.

use shunter_defects::{Defect, is_enabled};

use ordered_float::OrderedFloat;
use rustc_hash::FxHashSet;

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
        self.take_limited_checkpoint(usize::MAX).0
    }

    /// As [`Self::take_checkpoint`], but only the oldest changes, in about `node_limit` nodes. Also
    /// returns whether it has reached that limit. The other changes wait for the next checkpoint.
    pub fn take_limited_checkpoint(&mut self, mut node_limit: usize) -> (Checkpoint, bool) {
        let mut checkpoint = Checkpoint::default();
        let mut roots = std::mem::take(&mut self.changed_leaves).into_iter();
        while node_limit > 0
            && let Some(root) = roots.next()
        {
            let Some(node) = self.nodes.get(root) else { continue };
            node_limit -= 1;
            let expand_within_limit = |_| {
                let is_expanded = node_limit > 0;
                node_limit = node_limit.saturating_sub(2);
                is_expanded
            };
            match self.get_withheld_bound(root) {
                Some(bound) => {
                    self.changed_leaves.push(root);
                    let (leaf_id, subtree) = (node.link.id, Subtree::open(bound));
                    let cutoff = self.cutoff.value;
                    checkpoint.refinements.push(Refinement { leaf_id, subtree, cutoff });
                }
                None => self.flatten_subtree(root, expand_within_limit, &mut checkpoint),
            }
        }
        self.changed_leaves.splice(..0, roots);
        (checkpoint, node_limit == 0)
    }

    /// Releases up to `release_count` queued nodes. It ranks them by `get_weight` and releases every
    /// second one from the heaviest down, and only then the others, so that the donor keeps work as
    /// heavy as the work that it gives away.
    ///
    /// It adds only the paths to those nodes to `checkpoint`. Each subtree beside a path appears as one
    /// open leaf, and its changes wait for [`Self::take_checkpoint`].
    pub fn release_leaves(
        &mut self,
        release_count: usize,
        get_weight: impl Fn(QueuedNode) -> f64,
        checkpoint: &mut Checkpoint,
    ) {
        let mut keys: Vec<_> = self.queue.iter_keys().take(self.releasable_count()).collect();
        keys.sort_by_cached_key(|&key| OrderedFloat(-get_weight(self.describe_node(key))));
        let release_order = keys.iter().step_by(2).chain(keys.iter().skip(1).step_by(2).rev());
        let released_keys: Vec<_> = release_order.copied().take(release_count).collect();
        let mut path_keys = FxHashSet::default();
        for &key in &released_keys {
            let mut ancestor = Some(key);
            while let Some(key) = ancestor.filter(|&key| path_keys.insert(key)) {
                ancestor = self.nodes[key].parent;
            }
        }
        for root in std::mem::take(&mut self.changed_leaves) {
            if path_keys.contains(&root) {
                self.flatten_subtree(root, |key| path_keys.contains(&key), checkpoint);
            } else if self.nodes.contains_key(root) {
                self.changed_leaves.push(root);
            }
        }
        for key in released_keys {
            // Flattening drops the second copy of a leaf.
            let Some(id) = self.nodes.get(key).map(|node| node.link.id) else { continue };
            if let State::Queued { hint, .. } = self.remove_node(key) {
                checkpoint.released_leaves.push((id, hint));
                self.transfer_count += 1;
            }
        }
    }

    fn describe_node(&self, key: TaskId) -> QueuedNode {
        QueuedNode { bound: self.nodes[key].bound.get_value(), depth: self.nodes[key].link.depth }
    }

    /// Adds the refinement of the held leaf `root`, whose open leaves become held leaves. A branched
    /// node is one of them unless `is_expanded`.
    fn flatten_subtree(
        &mut self,
        root: TaskId,
        mut is_expanded: impl FnMut(TaskId) -> bool,
        checkpoint: &mut Checkpoint,
    ) {
        let leaf_id = self.nodes[root].link.id;
        let (mut preorder, mut pending) = (Vec::new(), vec![root]);
        while let Some(key) = pending.pop() {
            let node = &self.nodes[key];
            match node.state {
                State::Branched { branch, children } if is_expanded(key) => {
                    preorder.push(SubtreeNode::Branch(branch));
                    pending.extend([children[1], children[0]]);
                }
                State::Closed { solution_count } => {
                    preorder.push(SubtreeNode::Closed { solution_count });
                }
                State::Unsolvable => {
                    preorder.push(SubtreeNode::Open { bound: node.bound.get_value() });
                    checkpoint.unsolvable_leaves.push(node.link.id);
                }
                State::Queued { .. } | State::Running | State::Branched { .. } => {
                    preorder.push(SubtreeNode::Open { bound: node.bound.get_value() });
                    self.hold_node(key);
                    continue;
                }
            }
            self.remove_node(key);
        }
        let subtree = Subtree::try_from(preorder).expect("a frontier holds full binary trees");
        let subtree =
            if is_enabled(Defect::CloseOpenLeaves) { close_some_leaves(&subtree) } else { subtree };
        checkpoint.refinements.push(Refinement { leaf_id, subtree, cutoff: self.cutoff.value });
    }

    /// Makes a node a held leaf. Its subtree, if it has one, is a change for the next checkpoint.
    fn hold_node(&mut self, key: TaskId) {
        let node = &mut self.nodes[key];
        // The scheduler can assign a leaf that this frontier also derives from another held leaf.
        // One copy is enough, and the first one stays.
        if *self.held_leaves.entry(node.link.id).or_insert(key) != key {
            return self.remove_subtrees(vec![key]);
        }
        (node.parent, node.is_changed) = (None, false);
        if matches!(node.state, State::Branched { .. }) {
            self.mark_changed(key);
        }
    }
}

/// Implements [`Defect::CloseOpenLeaves`], on every fourth open leaf.
fn close_some_leaves(subtree: &Subtree) -> Subtree {
    let mut nodes = subtree.nodes().to_vec();
    let open_nodes = nodes.iter_mut().filter(|node| matches!(node, SubtreeNode::Open { .. }));
    open_nodes
        .skip(1)
        .step_by(4)
        .for_each(|node| *node = SubtreeNode::Closed { solution_count: 0 });
    Subtree::try_from(nodes).expect("the shape is unchanged")
}
