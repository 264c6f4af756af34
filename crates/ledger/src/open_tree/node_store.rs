//! The nodes of an open tree, in chunks that a clone shares until one side writes to them.
//!
//! A snapshot clones the ledger under its lock, so that clone must not copy millions of nodes.

use std::sync::Arc;

use shunter_tree::LeafId;

const CHUNK_LENGTH: usize = 1024;

pub(super) type NodeIndex = u32;
/// The parent of the root, a closed child, and the end of the free list.
pub(super) const NO_NODE: NodeIndex = NodeIndex::MAX;

#[derive(Clone, Copy)]
pub(super) enum Node {
    Branch { parent: NodeIndex, column: u32, value: i64, children: [NodeIndex; 2] },
    Leaf { parent: NodeIndex, id: LeafId, bound: f64 },
    Free { next: NodeIndex },
}

const _: () = assert!(size_of::<Node>() == 32);

impl Node {
    pub fn get_parent(&self) -> NodeIndex {
        match *self {
            Self::Branch { parent, .. } | Self::Leaf { parent, .. } => parent,
            Self::Free { .. } => unreachable!("a free node has no parent"),
        }
    }
}

#[derive(Clone)]
pub(super) struct NodeStore {
    chunks: Vec<Arc<Vec<Node>>>,
    length: usize,
    first_free: NodeIndex,
}

impl NodeStore {
    pub fn new() -> Self {
        Self { chunks: Vec::new(), length: 0, first_free: NO_NODE }
    }

    pub fn get_node(&self, index: NodeIndex) -> &Node {
        &self.chunks[index as usize / CHUNK_LENGTH][index as usize % CHUNK_LENGTH]
    }

    pub fn get_node_mut(&mut self, index: NodeIndex) -> &mut Node {
        let chunk = Arc::make_mut(&mut self.chunks[index as usize / CHUNK_LENGTH]);
        &mut chunk[index as usize % CHUNK_LENGTH]
    }

    pub fn insert_node(&mut self, node: Node) -> NodeIndex {
        if self.first_free != NO_NODE {
            let index = self.first_free;
            let Node::Free { next } = std::mem::replace(self.get_node_mut(index), node) else {
                unreachable!("node {index} is on the free list")
            };
            self.first_free = next;
            return index;
        }
        assert!(self.length < NO_NODE as usize, "node count exceeds u32");
        if self.length.is_multiple_of(CHUNK_LENGTH) {
            self.chunks.push(Arc::default());
        }
        Arc::make_mut(&mut self.chunks[self.length / CHUNK_LENGTH]).push(node);
        self.length += 1;
        (self.length - 1) as NodeIndex
    }

    pub fn remove_node(&mut self, index: NodeIndex) -> Node {
        let next = std::mem::replace(&mut self.first_free, index);
        std::mem::replace(self.get_node_mut(index), Node::Free { next })
    }

    /// Includes the free nodes.
    pub fn iter_nodes(&self) -> impl Iterator<Item = (NodeIndex, &Node)> {
        (0..).zip(self.chunks.iter().flat_map(|chunk| chunk.iter()))
    }
}
