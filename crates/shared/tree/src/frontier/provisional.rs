//! Subtrees that stay out of checkpoints, so that the process may still replace them.
//!
//! The ledger never takes a branch back. A search that starts before the root is final therefore
//! commits only bounds and closed leaves until it decides to keep its tree.

use super::{Frontier, State, TaskId};
use crate::OpenLeaf;

impl Frontier {
    /// Withholds the subtrees below the held leaves from checkpoints and releases.
    pub fn begin_provisional_search(&mut self) {
        self.is_provisional = true;
    }

    pub fn is_provisional(&self) -> bool {
        self.is_provisional
    }

    /// Ends a provisional search. Its subtrees go into the next checkpoint.
    pub fn keep_provisional_subtrees(&mut self) {
        self.is_provisional = false;
    }

    /// Ends a provisional search, revokes its tasks, and queues each held leaf again.
    pub fn discard_provisional_subtrees(&mut self) {
        self.is_provisional = false;
        let is_started = |key: &TaskId| {
            matches!(self.nodes[*key].state, State::Running | State::Branched { .. })
        };
        for old_key in self.held_leaves.values().copied().filter(is_started).collect::<Vec<_>>() {
            let (link, bound) =
                (self.nodes[old_key].link.clone(), self.nodes[old_key].bound.get_value());
            self.remove_subtrees(vec![old_key]);
            let key = self.insert_node(link.clone(), bound, None);
            self.held_leaves.insert(link.id, key);
            self.mark_changed(key);
            self.enqueue_node(key, OpenLeaf::default());
        }
    }

    /// Records that no point of a held leaf lies below both `bound` and the cutoff, and returns
    /// whether that is news. The nodes of a provisional subtree keep their own bounds, and so their order.
    pub fn raise_bounds(&mut self, bound: f64) -> bool {
        if self.is_provisional && !self.cutoff.prunes(bound) {
            return self.provisional_bound.raise_value(bound);
        }
        let is_lower = |key: &TaskId| self.nodes[*key].bound.get_value() < bound;
        let keys: Vec<_> = self.queue.iter_keys().take_while(is_lower).collect();
        for &key in &keys {
            if let State::Queued { hint, .. } = self.replace_state(key, State::Running) {
                self.return_task(key, bound, hint);
            }
        }
        !keys.is_empty()
    }

    /// Returns the bound of the held leaf `root` if checkpoints withhold its subtree.
    pub(super) fn get_withheld_bound(&self, root: TaskId) -> Option<f64> {
        if !self.is_provisional {
            return None;
        }
        let (mut bound, mut is_active, mut pending) = (f64::INFINITY, false, vec![root]);
        while let Some(key) = pending.pop() {
            let node = &self.nodes[key];
            match node.state {
                State::Branched { children, .. } => pending.extend(children),
                State::Closed { .. } => {}
                State::Unsolvable => bound = bound.min(node.bound.get_value()),
                State::Queued { .. } | State::Running => {
                    (bound, is_active) = (bound.min(node.bound.get_value()), true)
                }
            }
        }
        is_active.then_some(bound.max(self.provisional_bound.get_value()))
    }
}

#[cfg(test)]
mod tests {
    use crate::{Branch, Cutoff, Frontier, Leaf, LeafId, Selection, Subtree, SubtreeNode};

    /// Returns a provisional frontier whose root has children with bounds 3 and 5.
    fn create_frontier() -> (Frontier, Subtree) {
        let mut frontier = Frontier::default();
        frontier
            .add_leaf(Leaf { id: LeafId::derive_root(&[]), path: Vec::new(), bound: 1.0 }, None);
        frontier.begin_provisional_search();
        let branch = SubtreeNode::Branch(Branch { column: 0, value: 0 });
        let nodes =
            vec![branch, SubtreeNode::Open { bound: 3.0 }, SubtreeNode::Open { bound: 5.0 }];
        let subtree = Subtree::try_from(nodes).unwrap();
        let task = frontier.take_task(Selection::BestBound).unwrap();
        frontier.complete_task(task.id, subtree.clone().into(), Cutoff::NONE);
        (frontier, subtree)
    }

    #[test]
    fn provisional_subtree_commits_only_its_bound_until_it_is_kept() {
        let (mut frontier, subtree) = create_frontier();
        assert_eq!(frontier.releasable_count(), 0);
        let mut checkpoint = frontier.take_checkpoint();
        frontier.release_leaves(2, |node| node.bound, &mut checkpoint);
        assert!(checkpoint.released_leaves.is_empty());
        assert_eq!(checkpoint.refinements[0].subtree, Subtree::open(3.0));
        frontier.raise_bounds(4.0);
        assert_eq!(frontier.take_checkpoint().refinements[0].subtree, Subtree::open(4.0));
        frontier.keep_provisional_subtrees();
        assert_eq!(frontier.take_checkpoint().refinements[0].subtree, subtree);
    }

    #[test]
    fn discarding_revokes_the_tasks_and_queues_the_held_leaf() {
        let (mut frontier, _) = create_frontier();
        let task = frontier.take_task(Selection::BestBound).unwrap();
        frontier.discard_provisional_subtrees();
        assert!(!frontier.complete_task(task.id, Subtree::closed(0).into(), Cutoff::NONE));
        assert!(frontier.take_task(Selection::BestBound).unwrap().path.is_empty());
        assert_eq!(frontier.queued_count(), 0);
    }
}
