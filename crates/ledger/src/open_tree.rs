//! The open leaves of one job, and the branches on their paths. Closed subtrees are freed.

use std::collections::BTreeSet;

use ordered_float::OrderedFloat;
use rustc_hash::FxHashMap;
use serde::{Deserialize, Deserializer, Serialize, Serializer};
use shunter_tree::{Branch, Decision, Leaf, LeafId, Side, Subtree, SubtreeNode};
use slab::Slab;

/// An index into `OpenTree::nodes`.
type NodeIndex = u32;

#[derive(Clone)]
enum Content {
    /// A child that is `None` is closed.
    Branch {
        branch: Branch,
        children: [Option<NodeIndex>; 2],
    },
    Leaf {
        id: LeafId,
        bound: f64,
    },
}

#[derive(Clone)]
struct Node {
    parent: Option<(NodeIndex, Side)>,
    content: Content,
}

/// Serialized as the one subtree that rebuilds it from its root.
#[derive(Clone)]
pub struct OpenTree {
    root_id: LeafId,
    root: Option<NodeIndex>,
    nodes: Slab<Node>,
    leaves_by_id: FxHashMap<LeafId, NodeIndex>,
    leaves_by_bound: BTreeSet<(OrderedFloat<f64>, NodeIndex)>,
}

impl OpenTree {
    /// Returns a tree whose root is its only leaf.
    pub(crate) fn new(root_id: LeafId) -> Self {
        let mut tree = Self {
            root_id,
            root: None,
            nodes: Slab::new(),
            leaves_by_id: FxHashMap::default(),
            leaves_by_bound: BTreeSet::new(),
        };
        let index = tree.insert_node(None);
        tree.open_leaf(index, root_id, f64::NEG_INFINITY);
        tree
    }

    pub fn root_id(&self) -> LeafId {
        self.root_id
    }

    pub fn leaf_count(&self) -> usize {
        self.leaves_by_id.len()
    }

    pub fn is_open(&self, id: LeafId) -> bool {
        self.leaves_by_id.contains_key(&id)
    }

    pub fn get_leaf_bound(&self, id: LeafId) -> Option<f64> {
        self.leaves_by_id.get(&id).map(|&index| self.describe_leaf(index).1)
    }

    /// Returns an open leaf with its path.
    pub fn get_leaf(&self, id: LeafId) -> Option<Leaf> {
        let index = *self.leaves_by_id.get(&id)?;
        let mut path = Vec::new();
        let mut node = &self.nodes[index as usize];
        while let Some((parent, side)) = node.parent {
            node = &self.nodes[parent as usize];
            if let Content::Branch { branch, .. } = node.content {
                path.push(Decision { branch, side });
            }
        }
        path.reverse();
        Some(Leaf { id, path, bound: self.describe_leaf(index).1 })
    }

    /// Iterates over the ids and bounds of the open leaves, in ascending order of bound.
    pub fn iter_leaves(&self) -> impl DoubleEndedIterator<Item = (LeafId, f64)> {
        self.leaves_by_bound.iter().map(|&(_, index)| self.describe_leaf(index))
    }

    /// Returns the lowest bound of an open leaf, or infinity.
    pub fn get_lowest_bound(&self) -> f64 {
        self.iter_leaves().next().map_or(f64::INFINITY, |(_, bound)| bound)
    }

    /// Replaces the leaf `id` with `subtree`. Returns false if that leaf is not open.
    pub(crate) fn refine_leaf(&mut self, id: LeafId, subtree: &Subtree) -> bool {
        let Some(index) = self.leaves_by_id.remove(&id) else { return false };
        let (_, parent_bound) = self.describe_leaf(index);
        self.leaves_by_bound.remove(&(parent_bound.into(), index));
        let mut closed_nodes = Vec::new();
        subtree.walk_nodes((index, id), |node, parent, decision| {
            let (index, id) = decision.map_or(parent, |decision| {
                (self.insert_node(Some((parent.0, decision.side))), parent.1.derive_child(decision))
            });
            match node {
                SubtreeNode::Branch(branch) => {
                    self.nodes[index as usize].content =
                        Content::Branch { branch, children: [None; 2] };
                }
                SubtreeNode::Open { bound } => self.open_leaf(index, id, bound.max(parent_bound)),
                SubtreeNode::Closed { .. } => closed_nodes.push(index),
            }
            (index, id)
        });
        closed_nodes.into_iter().for_each(|index| self.free_node(index));
        true
    }

    fn describe_leaf(&self, index: NodeIndex) -> (LeafId, f64) {
        match self.nodes[index as usize].content {
            Content::Leaf { id, bound } => (id, bound),
            Content::Branch { .. } => unreachable!("node {index} is indexed as a leaf"),
        }
    }

    /// Links a new node to its parent. The caller sets its content.
    fn insert_node(&mut self, parent: Option<(NodeIndex, Side)>) -> NodeIndex {
        let content = Content::Leaf { id: self.root_id, bound: f64::NEG_INFINITY };
        let index = self.nodes.insert(Node { parent, content });
        let index = NodeIndex::try_from(index).expect("node count exceeds u32");
        *self.get_child_slot(parent) = Some(index);
        index
    }

    fn open_leaf(&mut self, index: NodeIndex, id: LeafId, bound: f64) {
        self.nodes[index as usize].content = Content::Leaf { id, bound };
        self.leaves_by_id.insert(id, index);
        self.leaves_by_bound.insert((bound.into(), index));
    }

    /// Frees a node that is not indexed as a leaf, and each ancestor that is left without children.
    fn free_node(&mut self, mut index: NodeIndex) {
        loop {
            let parent = self.nodes.remove(index as usize).parent;
            *self.get_child_slot(parent) = None;
            let Some((parent, side)) = parent else { return };
            if self.get_child_slot(Some((parent, side.get_opposite()))).is_some() {
                return;
            }
            index = parent;
        }
    }

    fn get_child_slot(&mut self, parent: Option<(NodeIndex, Side)>) -> &mut Option<NodeIndex> {
        let Some((parent, side)) = parent else { return &mut self.root };
        match &mut self.nodes[parent as usize].content {
            Content::Branch { children, .. } => &mut children[side as usize],
            Content::Leaf { .. } => unreachable!("parent {parent} is a leaf"),
        }
    }

    fn encode_subtree(&self) -> Subtree {
        let (mut preorder, mut pending) = (Vec::new(), vec![self.root]);
        while let Some(index) = pending.pop() {
            preorder.push(match index.map(|index| &self.nodes[index as usize].content) {
                None => SubtreeNode::Closed { solution_count: 0 },
                Some(&Content::Leaf { bound, .. }) => SubtreeNode::Open { bound },
                Some(&Content::Branch { branch, children }) => {
                    pending.extend([children[1], children[0]]);
                    SubtreeNode::Branch(branch)
                }
            });
        }
        Subtree::try_from(preorder).expect("each branch has two children")
    }
}

impl Serialize for OpenTree {
    fn serialize<S: Serializer>(&self, serializer: S) -> Result<S::Ok, S::Error> {
        (self.root_id, self.encode_subtree()).serialize(serializer)
    }
}

impl<'de> Deserialize<'de> for OpenTree {
    fn deserialize<D: Deserializer<'de>>(deserializer: D) -> Result<Self, D::Error> {
        let (root_id, subtree) = Deserialize::deserialize(deserializer)?;
        let mut tree = Self::new(root_id);
        tree.refine_leaf(root_id, &subtree);
        Ok(tree)
    }
}
