//! Full binary subtrees in preorder, and the refinement that carries one to the ledger.

use bytes::Bytes;
use serde::{Deserialize, Deserializer, Serialize, Serializer, de::Error};

use crate::{Branch, Decision, Leaf, LeafId, Side, decode_nodes, encode_nodes};

/// One node of a [`Subtree`].
#[derive(Clone, Copy, Debug, PartialEq)]
pub enum SubtreeNode {
    /// Followed by the subtree of its down child and then that of its up child.
    Branch(Branch),
    /// `solution_count` is the number of feasible points in the region when counting, else 0.
    /// Sums saturate, so `u128::MAX` means overflow.
    Closed {
        solution_count: u128,
    },
    Open {
        bound: f64,
    },
}

/// A full binary tree in preorder. Construction and deserialization validate the shape.
#[derive(Clone, Debug, PartialEq)]
pub struct Subtree(Vec<SubtreeNode>);

#[derive(Clone, Debug, PartialEq, Eq, thiserror::Error)]
pub enum SubtreeError {
    #[error("subtree lacks {missing_count} leaves")]
    Incomplete { missing_count: usize },
    #[error("subtree is complete before node {index}")]
    TrailingNode { index: usize },
    #[error("bound of subtree node {index} is NaN")]
    InvalidBound { index: usize },
    #[error("subtree has an invalid node at byte {offset}")]
    InvalidEncoding { offset: usize },
}

impl TryFrom<Vec<SubtreeNode>> for Subtree {
    type Error = SubtreeError;

    fn try_from(nodes: Vec<SubtreeNode>) -> Result<Self, SubtreeError> {
        let mut missing_count = 1;
        for (index, node) in nodes.iter().enumerate() {
            match node {
                _ if missing_count == 0 => return Err(SubtreeError::TrailingNode { index }),
                SubtreeNode::Open { bound } if bound.is_nan() => {
                    return Err(SubtreeError::InvalidBound { index });
                }
                SubtreeNode::Branch(_) => missing_count += 1,
                _ => missing_count -= 1,
            }
        }
        if missing_count > 0 {
            return Err(SubtreeError::Incomplete { missing_count });
        }
        Ok(Self(nodes))
    }
}

impl Serialize for Subtree {
    fn serialize<S: Serializer>(&self, serializer: S) -> Result<S::Ok, S::Error> {
        serializer.serialize_bytes(&encode_nodes(self.0.iter().copied()))
    }
}

impl<'de> Deserialize<'de> for Subtree {
    fn deserialize<D: Deserializer<'de>>(deserializer: D) -> Result<Self, D::Error> {
        let nodes: Result<Vec<_>, _> = decode_nodes(&Bytes::deserialize(deserializer)?).collect();
        nodes.and_then(Self::try_from).map_err(D::Error::custom)
    }
}

impl Subtree {
    pub fn closed(solution_count: u128) -> Self {
        Self(vec![SubtreeNode::Closed { solution_count }])
    }

    pub fn open(bound: f64) -> Self {
        Self::try_from(vec![SubtreeNode::Open { bound }]).expect("bound is NaN")
    }

    pub fn nodes(&self) -> &[SubtreeNode] {
        &self.0
    }

    pub fn count_open_leaves(&self) -> usize {
        self.0.iter().filter(|node| matches!(node, SubtreeNode::Open { .. })).count()
    }

    /// Visits the nodes in preorder, handing a value from each branch down to its children.
    ///
    /// `visit` receives a node, the value that it returned for the parent (`root_value` at the root)
    /// and the decision that leads from the parent to the node.
    pub fn walk_nodes<T: Clone>(
        &self,
        root_value: T,
        mut visit: impl FnMut(SubtreeNode, T, Option<Decision>) -> T,
    ) {
        let mut pending = vec![(root_value, None)];
        for &node in &self.0 {
            let (parent_value, decision) = pending.pop().expect("the shape is validated");
            let value = visit(node, parent_value, decision);
            if let SubtreeNode::Branch(branch) = node {
                pending.push((value.clone(), Some(Decision { branch, side: Side::Up })));
                pending.push((value, Some(Decision { branch, side: Side::Down })));
            }
        }
    }

    /// Returns the id and bound of each open leaf in preorder, given the id of the root.
    pub fn list_open_leaves(&self, root_id: LeafId) -> Vec<(LeafId, f64)> {
        let mut leaves = Vec::new();
        self.walk_nodes(root_id, |node, parent_id, decision| {
            let id = decision.map_or(parent_id, |decision| parent_id.derive_child(decision));
            if let SubtreeNode::Open { bound } = node {
                leaves.push((id, bound));
            }
            id
        });
        leaves
    }

    /// Returns the open leaves with their paths, given that this subtree starts at the job's root.
    pub fn list_leaves(&self, root_id: LeafId) -> Vec<Leaf> {
        let (mut leaves, mut path) = (Vec::new(), Vec::new());
        self.walk_nodes((root_id, 0), |node, (parent_id, parent_depth), decision| {
            let id = decision.map_or(parent_id, |decision| parent_id.derive_child(decision));
            path.truncate(parent_depth);
            path.extend(decision);
            if let SubtreeNode::Open { bound } = node {
                leaves.push(Leaf { id, path: path.clone(), bound });
            }
            (id, path.len())
        });
        leaves
    }

    /// Rewrites each branch, for example from the columns of a subproblem to those of its parent.
    pub fn map_branches(&mut self, mut map: impl FnMut(Branch) -> Branch) {
        for node in &mut self.0 {
            if let SubtreeNode::Branch(branch) = node {
                *branch = map(*branch);
            }
        }
    }
}

/// Replaces the open leaf `leaf_id` with `subtree`, whose leaves are valid under `cutoff`.
#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
pub struct Refinement {
    pub leaf_id: LeafId,
    pub subtree: Subtree,
    pub cutoff: f64,
}
