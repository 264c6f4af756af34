//! The open leaves of one job, and the branches on their paths. Closed subtrees are freed.

mod node_store;

use std::{collections::BTreeSet, sync::OnceLock};

use bytes::Bytes;
use ordered_float::OrderedFloat;
use rustc_hash::{FxHashMap, FxHashSet};
use serde::{Deserialize, Deserializer, Serialize, Serializer, de::Error};
use shunter_tree::{
    Branch, Decision, LeafId, Side, Subtree, SubtreeError, SubtreeNode, decode_nodes, encode_nodes,
};

use node_store::{NO_NODE, Node, NodeIndex, NodeStore};

/// Derived from the nodes.
struct LeafIndex {
    by_id: FxHashMap<LeafId, NodeIndex>,
    by_bound: BTreeSet<(OrderedFloat<f64>, NodeIndex)>,
}

/// Serialized as the one subtree that rebuilds it from its root.
pub struct OpenTree {
    root_id: LeafId,
    root: NodeIndex,
    nodes: NodeStore,
    /// Built on first use, in bulk. A clone that is only serialized never needs it.
    index: OnceLock<LeafIndex>,
}

impl Clone for OpenTree {
    fn clone(&self) -> Self {
        Self { nodes: self.nodes.clone(), index: OnceLock::new(), ..*self }
    }
}

impl OpenTree {
    /// Returns a tree whose root is its only leaf.
    pub(crate) fn new(root_id: LeafId) -> Self {
        let mut nodes = NodeStore::new();
        let root = nodes.insert_node(Node::Leaf {
            parent: NO_NODE,
            id: root_id,
            bound: f64::NEG_INFINITY,
        });
        Self { root_id, root, nodes, index: OnceLock::new() }
    }

    pub fn root_id(&self) -> LeafId {
        self.root_id
    }

    pub fn leaf_count(&self) -> usize {
        self.get_index().by_id.len()
    }

    pub fn is_open(&self, id: LeafId) -> bool {
        self.get_index().by_id.contains_key(&id)
    }

    pub fn get_leaf_bound(&self, id: LeafId) -> Option<f64> {
        self.get_index().by_id.get(&id).map(|&index| self.describe_leaf(index).1)
    }

    /// Returns the part of the tree that leads from the root to the open leaves among `ids`. Every
    /// other region is a closed node of it. The leaves of one worker share most of their paths.
    pub fn extract_leaves(&self, ids: &[LeafId]) -> Subtree {
        let mut included = FxHashSet::default();
        for mut index in ids.iter().filter_map(|id| self.get_index().by_id.get(id).copied()) {
            while index != NO_NODE && included.insert(index) {
                index = self.nodes.get_node(index).get_parent();
            }
        }
        let nodes: Vec<_> = self.iter_preorder(|index| included.contains(&index)).collect();
        Subtree::try_from(nodes).expect("each branch has two children")
    }

    /// Iterates over the ids and bounds of the open leaves, in ascending order of bound.
    pub fn iter_leaves(&self) -> impl DoubleEndedIterator<Item = (LeafId, f64)> {
        self.get_index().by_bound.iter().map(|&(_, index)| self.describe_leaf(index))
    }

    /// Returns the lowest bound of an open leaf, or infinity.
    pub fn get_lowest_bound(&self) -> f64 {
        self.get_index().by_bound.first().map_or(f64::INFINITY, |(bound, _)| bound.0)
    }

    /// Replaces the leaf `id` with `subtree`. Returns false if that leaf is not open.
    pub(crate) fn refine_leaf(&mut self, id: LeafId, subtree: &Subtree) -> bool {
        self.get_index();
        let leaf_index = self.index.get_mut().expect("the index is built");
        let Some(index) = leaf_index.by_id.remove(&id) else { return false };
        let Node::Leaf { bound, .. } = *self.nodes.get_node(index) else {
            unreachable!("node {index} is indexed as a leaf")
        };
        leaf_index.by_bound.remove(&(bound.into(), index));
        self.graft_nodes(index, subtree.nodes().iter().copied().map(Ok))
            .expect("a subtree is valid");
        true
    }

    /// Replaces the unindexed leaf at `leaf` with `nodes`, which are in preorder.
    fn graft_nodes(
        &mut self,
        leaf: NodeIndex,
        nodes: impl Iterator<Item = Result<SubtreeNode, SubtreeError>>,
    ) -> Result<(), SubtreeError> {
        let (leaf_id, leaf_bound) = self.describe_leaf(leaf);
        let parent = self.nodes.remove_node(leaf).get_parent();
        let side = self.find_side(parent, leaf);
        // Each entry is a child slot that the remaining nodes still have to fill.
        let mut slots = vec![(parent, side, leaf_id)];
        let mut closed_parents = Vec::new();
        for (node_index, node) in nodes.enumerate() {
            let (parent, side, id) =
                slots.pop().ok_or(SubtreeError::TrailingNode { index: node_index })?;
            let index = match node? {
                SubtreeNode::Branch(branch @ Branch { column, value }) => {
                    let index = self.nodes.insert_node(Node::Branch {
                        parent,
                        column,
                        value,
                        children: [NO_NODE; 2],
                    });
                    let create_slot =
                        |side| (index, side, id.derive_child(Decision { branch, side }));
                    slots.extend([Side::Up, Side::Down].map(create_slot));
                    index
                }
                SubtreeNode::Open { bound } => self.insert_leaf(parent, id, bound.max(leaf_bound)),
                SubtreeNode::Closed { .. } => {
                    closed_parents.push(parent);
                    NO_NODE
                }
            };
            *self.get_child_slot(parent, side) = index;
        }
        if !slots.is_empty() {
            return Err(SubtreeError::Incomplete { missing_count: slots.len() });
        }
        closed_parents.into_iter().for_each(|index| self.free_childless_nodes(index));
        Ok(())
    }

    fn insert_leaf(&mut self, parent: NodeIndex, id: LeafId, bound: f64) -> NodeIndex {
        let index = self.nodes.insert_node(Node::Leaf { parent, id, bound });
        if let Some(leaf_index) = self.index.get_mut() {
            leaf_index.by_id.insert(id, index);
            leaf_index.by_bound.insert((bound.into(), index));
        }
        index
    }

    /// Frees the node at `index` if it is a branch with two closed children, and so on upward.
    fn free_childless_nodes(&mut self, mut index: NodeIndex) {
        while index != NO_NODE
            && let Node::Branch { parent, children: [NO_NODE, NO_NODE], .. } =
                *self.nodes.get_node(index)
        {
            *self.get_child_slot(parent, self.find_side(parent, index)) = NO_NODE;
            self.nodes.remove_node(index);
            index = parent;
        }
    }

    fn find_side(&self, parent: NodeIndex, child: NodeIndex) -> Side {
        let is_up = parent != NO_NODE
            && matches!(self.nodes.get_node(parent), Node::Branch { children, .. } if children[1] == child);
        if is_up { Side::Up } else { Side::Down }
    }

    fn get_child_slot(&mut self, parent: NodeIndex, side: Side) -> &mut NodeIndex {
        if parent == NO_NODE {
            return &mut self.root;
        }
        match self.nodes.get_node_mut(parent) {
            Node::Branch { children, .. } => &mut children[side as usize],
            _ => unreachable!("parent {parent} is not a branch"),
        }
    }

    fn describe_leaf(&self, index: NodeIndex) -> (LeafId, f64) {
        match *self.nodes.get_node(index) {
            Node::Leaf { id, bound, .. } => (id, bound),
            _ => unreachable!("node {index} is indexed as a leaf"),
        }
    }

    fn get_index(&self) -> &LeafIndex {
        self.index.get_or_init(|| {
            let iter_leaves = || {
                self.nodes.iter_nodes().filter_map(|(index, node)| match *node {
                    Node::Leaf { id, bound, .. } => Some((index, id, bound)),
                    _ => None,
                })
            };
            let mut bounds: Vec<_> =
                iter_leaves().map(|(index, _, bound)| (bound.into(), index)).collect();
            bounds.sort_unstable();
            let mut by_id = FxHashMap::with_capacity_and_hasher(bounds.len(), Default::default());
            by_id.extend(iter_leaves().map(|(index, id, _)| (id, index)));
            LeafIndex { by_id, by_bound: bounds.into_iter().collect() }
        })
    }

    fn iter_preorder(
        &self,
        is_included: impl Fn(NodeIndex) -> bool,
    ) -> impl Iterator<Item = SubtreeNode> {
        let mut pending = vec![self.root];
        std::iter::from_fn(move || {
            let index = pending.pop()?;
            Some(
                match (index != NO_NODE && is_included(index)).then(|| *self.nodes.get_node(index))
                {
                    Some(Node::Leaf { bound, .. }) => SubtreeNode::Open { bound },
                    Some(Node::Branch { column, value, children, .. }) => {
                        pending.extend([children[1], children[0]]);
                        SubtreeNode::Branch(Branch { column, value })
                    }
                    Some(Node::Free { .. }) => unreachable!("free node {index} is linked"),
                    None => SubtreeNode::Closed { solution_count: 0 },
                },
            )
        })
    }
}

impl Serialize for OpenTree {
    fn serialize<S: Serializer>(&self, serializer: S) -> Result<S::Ok, S::Error> {
        (self.root_id, Bytes::from(encode_nodes(self.iter_preorder(|_| true))))
            .serialize(serializer)
    }
}

impl<'de> Deserialize<'de> for OpenTree {
    fn deserialize<D: Deserializer<'de>>(deserializer: D) -> Result<Self, D::Error> {
        let (root_id, bytes): (_, Bytes) = Deserialize::deserialize(deserializer)?;
        let mut tree = Self::new(root_id);
        tree.graft_nodes(tree.root, decode_nodes(&bytes)).map_err(D::Error::custom)?;
        // Restoring runs off the async threads, and the first use would not.
        tree.get_index();
        Ok(tree)
    }
}
