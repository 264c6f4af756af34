//! The open tree of one worker process. It has no threads, clock or I/O.
//!
//! The frontier holds ledger leaves. Below each it keeps the subtree that its threads have built
//! since the last checkpoint, with closed parts collapsed. A checkpoint turns each such subtree into
//! a refinement, and from then on the frontier holds the open leaves of that refinement. The
//! refinements of successive checkpoints therefore have to reach the ledger in order.

mod checkpoint;
mod provisional;
mod queue;
mod regions;

use std::sync::Arc;

use rustc_hash::{FxHashMap, FxHashSet};
use slotmap::SlotMap;

pub use checkpoint::{Checkpoint, QueuedNode};
use queue::NodeQueue;
pub use queue::Selection;

use crate::{
    Branch, Cutoff, Decision, Exploration, GuardedBound, Hint, Leaf, LeafId, OpenLeaf, SubtreeNode,
    path::PathLink,
};

slotmap::new_key_type! {
    /// Identifies a node of a [`Frontier`]. It is never reused.
    pub struct TaskId;
}

/// An open node that one thread is searching.
#[derive(Clone, Debug)]
pub struct Task {
    pub id: TaskId,
    /// The decisions from the root of the job.
    pub path: Vec<Decision>,
    pub bound: f64,
    pub hint: Option<Hint>,
}

enum State {
    Queued { hint: Option<Hint> },
    Running,
    Unsolvable,
    Closed { solution_count: u128 },
    Branched { branch: Branch, children: [TaskId; 2] },
}

struct Node {
    link: Arc<PathLink>,
    bound: GuardedBound,
    /// `None` for a held leaf.
    parent: Option<TaskId>,
    /// Whether the node is in `Frontier::changed_leaves`.
    is_changed: bool,
    /// The position in the order in which nodes were queued.
    sequence: u64,
    state: State,
}

/// See the module documentation.
pub struct Frontier {
    nodes: SlotMap<TaskId, Node>,
    held_leaves: FxHashMap<LeafId, TaskId>,
    changed_leaves: Vec<TaskId>,
    queue: NodeQueue,
    running: FxHashSet<TaskId>,
    /// The lowest cutoff that any result has assumed.
    cutoff: Cutoff,
    is_provisional: bool,
    /// A bound on every held leaf, for the checkpoints of a provisional search.
    provisional_bound: GuardedBound,
    transfer_count: u64,
}

impl Default for Frontier {
    fn default() -> Self {
        Self {
            nodes: SlotMap::with_key(),
            held_leaves: FxHashMap::default(),
            changed_leaves: Vec::new(),
            queue: NodeQueue::default(),
            running: FxHashSet::default(),
            cutoff: Cutoff::NONE,
            is_provisional: false,
            provisional_bound: f64::NEG_INFINITY.into(),
            transfer_count: 0,
        }
    }
}

impl Frontier {
    /// Starts to hold `leaf`, unless the frontier holds it already.
    pub fn add_leaf(&mut self, leaf: Leaf, hint: Option<Hint>) {
        if self.held_leaves.contains_key(&leaf.id) {
            return;
        }
        self.transfer_count += u64::from(!leaf.path.is_empty());
        let (id, bound) = (leaf.id, leaf.bound);
        let key = self.insert_node(PathLink::from_leaf(leaf), bound, None);
        self.held_leaves.insert(id, key);
        self.enqueue_node(key, OpenLeaf { hint, is_unsolvable: false });
    }

    /// Forgets the leaves `ids` and all that this frontier derived from them, also in checkpoints.
    pub fn revoke_leaves(&mut self, ids: &[LeafId]) {
        let ids: FxHashSet<_> = ids.iter().collect();
        // The leaves of a deep tree share their ancestors, so each link is visited once.
        let (mut results, mut visited) = (FxHashMap::default(), Vec::new());
        let is_revoked = |key: &TaskId| {
            let find_result = |link: &PathLink| {
                visited.push(std::ptr::from_ref(link));
                let known_result = results.get(&std::ptr::from_ref(link)).copied();
                known_result.or_else(|| ids.contains(&link.id).then_some(true))
            };
            let result = self.nodes[*key].link.iter_ancestors().find_map(find_result) == Some(true);
            results.extend(visited.drain(..).map(|link| (link, result)));
            result
        };
        self.remove_subtrees(self.held_leaves.values().copied().filter(is_revoked).collect());
    }

    fn remove_subtrees(&mut self, mut pending: Vec<TaskId>) {
        while let Some(key) = pending.pop() {
            if let State::Branched { children, .. } = self.remove_node(key) {
                pending.extend(children);
            }
        }
    }

    /// Lowers the cutoff and closes the queued nodes that it prunes. The cutoff must be justified by
    /// a solution that commits no later than the next checkpoint.
    pub fn tighten_cutoff(&mut self, cutoff: Cutoff) {
        self.cutoff = self.cutoff.min(cutoff);
        let is_pruned = |key: &TaskId| self.cutoff.prunes(self.nodes[*key].bound.get_value());
        let pruned: Vec<_> = self.queue.iter_keys().rev().take_while(is_pruned).collect();
        for key in pruned {
            self.close_node(key, 0);
        }
    }

    pub fn take_task(&mut self, selection: Selection) -> Option<Task> {
        let (id, hint) = self.start_task(selection)?;
        Some(Task {
            id,
            path: self.collect_path(id),
            bound: self.nodes[id].bound.get_value(),
            hint,
        })
    }

    /// As [`Self::take_task`], for a caller that needs no path if there is a hint.
    pub fn start_task(&mut self, selection: Selection) -> Option<(TaskId, Option<Hint>)> {
        let id = self.queue.select_key(selection)?;
        let State::Queued { hint } = self.replace_state(id, State::Running) else {
            unreachable!("the queue holds only queued nodes")
        };
        Some((id, hint))
    }

    /// Returns the decisions from the root of the job to a running task.
    pub fn collect_path(&self, id: TaskId) -> Vec<Decision> {
        self.nodes[id].link.collect_decisions()
    }

    /// Replaces a running task with `exploration`, which assumes no cutoff below `cutoff`.
    /// Returns false, and discards the result, if the task was revoked.
    pub fn complete_task(&mut self, id: TaskId, exploration: Exploration, cutoff: Cutoff) -> bool {
        let is_running = self.is_running(id);
        if is_running {
            self.graft_subtree(id, exploration, cutoff, None);
        }
        is_running
    }

    /// As [`Self::complete_task`], but the thread keeps searching the open leaf `retained_index`.
    /// Returns that leaf's task id, or `None` if the task was revoked.
    pub fn split_task(
        &mut self,
        id: TaskId,
        exploration: Exploration,
        cutoff: Cutoff,
        retained_index: usize,
    ) -> Option<TaskId> {
        if !self.is_running(id) {
            return None;
        }
        self.graft_subtree(id, exploration, cutoff, Some(retained_index))
    }

    /// Records a higher bound for a running task, which assumes no cutoff below `cutoff`.
    pub fn raise_task_bound(&mut self, id: TaskId, bound: f64, cutoff: Cutoff) {
        self.tighten_cutoff(cutoff);
        if self.is_running(id) && self.nodes[id].bound.raise_value(bound) {
            self.mark_changed(id);
        }
    }

    /// Queues a running task again at its old position, with `bound` under the current cutoff.
    pub fn return_task(&mut self, id: TaskId, bound: f64, hint: Option<Hint>) {
        self.raise_task_bound(id, bound, self.cutoff);
        if !self.is_running(id) {
            return;
        }
        if self.cutoff.prunes(self.nodes[id].bound.get_value()) {
            self.close_node(id, 0);
        } else {
            self.replace_state(id, State::Queued { hint });
        }
    }

    /// Returns false once the task is complete or revoked.
    pub fn is_running(&self, id: TaskId) -> bool {
        self.running.contains(&id)
    }

    pub fn queued_count(&self) -> usize {
        self.queue.iter_keys().len()
    }

    pub fn running_count(&self) -> usize {
        self.running.len()
    }

    pub fn get_cutoff(&self) -> Cutoff {
        self.cutoff
    }

    /// Returns the lowest bound of a queued node, or infinity.
    pub fn get_queued_bound(&self) -> f64 {
        self.queue.iter_keys().next().map_or(f64::INFINITY, |key| self.nodes[key].bound.get_value())
    }

    /// Returns the lowest bound of a queued or running node, or infinity.
    pub fn get_lowest_bound(&self) -> f64 {
        self.running
            .iter()
            .map(|&key| self.nodes[key].bound.get_value())
            .fold(self.get_queued_bound(), f64::min)
    }

    /// As [`Self::get_lowest_bound`], with the unsolvable nodes. It visits all nodes.
    pub fn get_lowest_open_bound(&self) -> f64 {
        let unsolvable = self.nodes.values().filter(|node| matches!(node.state, State::Unsolvable));
        unsolvable.map(|node| node.bound.get_value()).fold(self.get_lowest_bound(), f64::min)
    }

    /// Iterates over the leaves that are open in the ledger once all checkpoints have committed.
    pub fn iter_held_leaves(&self) -> impl ExactSizeIterator<Item = LeafId> {
        self.held_leaves.keys().copied()
    }

    fn graft_subtree(
        &mut self,
        root: TaskId,
        exploration: Exploration,
        cutoff: Cutoff,
        retained_index: Option<usize>,
    ) -> Option<TaskId> {
        self.tighten_cutoff(cutoff);
        self.mark_changed(root);
        let (mut open_keys, mut closed) = (Vec::new(), Vec::new());
        exploration.subtree.walk_nodes(root, |node, parent, decision| {
            let key = decision.map_or(parent, |decision| self.insert_child(parent, decision));
            match node {
                SubtreeNode::Branch(branch) => {
                    self.replace_state(key, State::Branched { branch, children: [key; 2] });
                }
                SubtreeNode::Closed { solution_count } => closed.push((key, solution_count)),
                SubtreeNode::Open { bound } => {
                    self.nodes[key].bound.raise_value(bound);
                    open_keys.push(key);
                }
            }
            key
        });
        assert_eq!(open_keys.len(), exploration.open_leaves.len(), "open leaf count");
        let retained = retained_index.map(|index| open_keys[index]);
        let mut open: Vec<_> = open_keys.into_iter().zip(exploration.open_leaves).collect();
        open.sort_by_key(|(key, _)| self.nodes[*key].link.depth);
        for (key, leaf) in open {
            if Some(key) == retained {
                self.replace_state(key, State::Running);
            } else {
                self.enqueue_node(key, leaf);
            }
        }
        for (key, solution_count) in closed {
            self.close_node(key, solution_count);
        }
        retained
    }

    /// Inserts a node that is neither queued nor running. The caller sets its real state.
    fn insert_node(&mut self, link: Arc<PathLink>, bound: f64, parent: Option<TaskId>) -> TaskId {
        self.nodes.insert(Node {
            link,
            bound: bound.into(),
            parent,
            is_changed: false,
            sequence: 0,
            state: State::Unsolvable,
        })
    }

    fn insert_child(&mut self, parent: TaskId, decision: Decision) -> TaskId {
        let link = self.nodes[parent].link.derive_child(decision);
        let key = self.insert_node(link, self.nodes[parent].bound.get_value(), Some(parent));
        if let State::Branched { children, .. } = &mut self.nodes[parent].state {
            children[decision.side as usize] = key;
        }
        key
    }

    fn enqueue_node(&mut self, key: TaskId, leaf: OpenLeaf) {
        let bound = self.nodes[key].bound.get_value();
        if self.cutoff.prunes(bound) {
            self.close_node(key, 0);
        } else if leaf.is_unsolvable {
            self.replace_state(key, State::Unsolvable);
        } else {
            self.nodes[key].sequence = self.queue.allocate_sequence();
            self.replace_state(key, State::Queued { hint: leaf.hint });
        }
    }

    /// Closes a node, and each ancestor whose two children are then closed.
    fn close_node(&mut self, mut key: TaskId, mut solution_count: u128) {
        self.mark_changed(key);
        loop {
            self.replace_state(key, State::Closed { solution_count });
            let Some(parent) = self.nodes[key].parent else { return };
            let State::Branched { children, .. } = self.nodes[parent].state else {
                unreachable!("a parent is branched")
            };
            let sibling = children[usize::from(children[0] == key)];
            let State::Closed { solution_count: sibling_count } = self.nodes[sibling].state else {
                return;
            };
            self.nodes.remove(key);
            self.nodes.remove(sibling);
            (key, solution_count) = (parent, solution_count.saturating_add(sibling_count));
        }
    }

    /// Sets the state, keeps `queue` and `running` consistent with it, and returns the old state.
    fn replace_state(&mut self, key: TaskId, state: State) -> State {
        let node = &mut self.nodes[key];
        let previous = std::mem::replace(&mut node.state, state);
        match previous {
            State::Queued { .. } => self.queue.remove(node.bound.get_value(), node.sequence),
            State::Running => _ = self.running.remove(&key),
            _ => {}
        }
        match node.state {
            State::Queued { .. } => self.queue.insert(key, node.bound.get_value(), node.sequence),
            State::Running => _ = self.running.insert(key),
            _ => {}
        }
        previous
    }

    /// Removes one node without its children, and returns its state.
    fn remove_node(&mut self, key: TaskId) -> State {
        let state = self.replace_state(key, State::Unsolvable);
        let node = self.nodes.remove(key).expect("the node exists");
        if node.parent.is_none() {
            self.held_leaves.remove(&node.link.id);
        }
        state
    }

    /// A node below a held leaf needs no mark: its creation marked that leaf.
    fn mark_changed(&mut self, key: TaskId) {
        let node = &mut self.nodes[key];
        if node.parent.is_none() && !std::mem::replace(&mut node.is_changed, true) {
            self.changed_leaves.push(key);
        }
    }
}
