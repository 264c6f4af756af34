//! The open leaves of one job, and the branches on their paths. Closed subtrees are freed.

mod bound_index;
mod id_index;
mod paths;
mod slab;
mod snapshot;

use std::sync::OnceLock;

use shunter_tree::{Branch, Cutoff, Decision, LeafId, Side, Subtree, SubtreeNode};

use bound_index::BoundIndex;
use id_index::IdIndex;
use slab::Slab;

/// Where a node hangs: twice the index of its parent, plus its side.
#[derive(Clone, Copy, PartialEq, Eq)]
struct Slot(u32);

impl Slot {
    const ROOT: Self = Self(u32::MAX);

    fn new(branch_index: u32, side: Side) -> Self {
        Self(branch_index << 1 | side as u32)
    }

    fn branch_index(self) -> u32 {
        self.0 >> 1
    }

    fn side_index(self) -> usize {
        self.0 as usize & 1
    }
}

/// What a slot holds: twice the index of a node, plus 1 for a leaf.
#[derive(Clone, Copy, PartialEq, Eq)]
struct Child(u32);

impl Child {
    const CLOSED: Self = Self(u32::MAX);
    /// The rest of the subtree that is being inserted fills this slot.
    const VACANT: Self = Self(u32::MAX - 1);

    fn from_branch(index: u32) -> Self {
        Self(index << 1)
    }

    fn from_leaf(index: u32) -> Self {
        Self(index << 1 | 1)
    }

    fn is_leaf(self) -> bool {
        self.0 & 1 == 1
    }

    fn node_index(self) -> u32 {
        self.0 >> 1
    }
}

/// At least one child is not closed.
#[derive(Clone, Copy)]
struct BranchNode {
    parent: Slot,
    children: [Child; 2],
    column: u32,
    value: i64,
}

#[derive(Clone, Copy)]
#[repr(align(32))]
struct LeafNode {
    parent: Slot,
    id: LeafId,
    bound: f64,
}

/// Derived from the leaves.
struct Indexes {
    by_id: IdIndex,
    by_bound: BoundIndex,
}

pub struct OpenTree {
    root_id: LeafId,
    root: Child,
    branches: Slab<BranchNode>,
    leaves: Slab<LeafNode>,
    /// Built on first use, in bulk. A clone that is only serialized never needs them.
    indexes: OnceLock<Indexes>,
    /// Empty between calls. Kept for its allocation.
    vacancies: Vec<(Slot, LeafId)>,
}

impl Clone for OpenTree {
    fn clone(&self) -> Self {
        let (branches, leaves) = (self.branches.clone(), self.leaves.clone());
        Self { root: self.root, branches, leaves, ..Self::new_empty(self.root_id) }
    }
}

impl OpenTree {
    /// Returns a tree whose root is its only leaf.
    pub(crate) fn new(root_id: LeafId) -> Self {
        let mut tree = Self::new_empty(root_id);
        tree.root = tree.insert_leaf(Slot::ROOT, root_id, f64::NEG_INFINITY);
        tree
    }

    fn new_empty(root_id: LeafId) -> Self {
        Self {
            root_id,
            root: Child::CLOSED,
            branches: Slab::new(),
            leaves: Slab::new(),
            indexes: OnceLock::new(),
            vacancies: Vec::new(),
        }
    }

    pub fn root_id(&self) -> LeafId {
        self.root_id
    }

    pub fn leaf_count(&self) -> usize {
        self.leaves.value_count()
    }

    /// Returns the memory of the nodes, of their copy during a snapshot, and of the indexes.
    pub fn estimate_memory_bytes(&self) -> usize {
        const INDEX_BYTES_PER_LEAF: usize = 64;
        self.leaves.capacity() * (2 * size_of::<LeafNode>() + INDEX_BYTES_PER_LEAF)
            + self.branches.capacity() * 2 * size_of::<BranchNode>()
    }

    pub fn is_open(&self, id: LeafId) -> bool {
        self.find_leaf(id).is_some()
    }

    pub fn get_leaf_bound(&self, id: LeafId) -> Option<f64> {
        self.find_leaf(id).map(|leaf| leaf.bound)
    }

    /// Returns the lowest bound of an open leaf, or infinity.
    pub fn get_lowest_bound(&self) -> f64 {
        self.get_indexes().by_bound.get_lowest_bound()
    }

    /// Iterates over the ids and bounds of the open leaves. The order differs between replicas.
    pub fn iter_leaves(&self) -> impl Iterator<Item = (LeafId, f64)> {
        (0..self.partition_count()).flat_map(|index| self.iter_partition(index))
    }

    /// The leaves are stored in this many partitions of at most 64. A leaf stays in its partition
    /// until a refinement names it, so a scan can continue after other refinements.
    pub fn partition_count(&self) -> usize {
        self.leaves.word_count()
    }

    /// Iterates over the ids and bounds of the open leaves in partition `index`.
    pub fn iter_partition(&self, index: usize) -> impl Iterator<Item = (LeafId, f64)> {
        self.leaves.iter_word(index).map(|(_, leaf)| (leaf.id, leaf.bound))
    }

    pub(crate) fn list_pruned_leaves(&self, cutoff: Cutoff) -> Vec<LeafId> {
        let indices = self.get_indexes().by_bound.list_high_leaves(|bound| cutoff.prunes(bound));
        indices.into_iter().map(|index| self.leaves.get_value(index).id).collect()
    }

    /// Loads into the cache what a query or a refinement of `ids` reads. These cache misses overlap,
    /// and those of one call after another would not. Pass about 64 ids.
    pub fn prefetch_leaves(&self, ids: impl Iterator<Item = LeafId> + Clone) {
        let Indexes { by_id, by_bound } = self.get_indexes();
        ids.clone().for_each(|id| by_id.prefetch_entry(id));
        let candidates = ids.filter_map(|id| by_id.find_candidate(id, |_| true));
        let indices = Vec::from_iter(candidates.inspect(|&index| {
            self.leaves.prefetch_value(index);
            by_bound.prefetch_leaf(index);
        }));
        let slots = indices.into_iter().map(|index| self.leaves.get_value(index).parent);
        for slot in slots.filter(|&slot| slot != Slot::ROOT) {
            self.branches.prefetch_value(slot.branch_index());
        }
    }

    /// Replaces the leaf `id` with `subtree`. Returns false if that leaf is not open.
    pub(crate) fn refine_leaf(&mut self, id: LeafId, subtree: &Subtree) -> bool {
        let Some(index) = self.get_indexes().by_id.find_leaf(id, &self.leaves) else {
            return false;
        };
        let LeafNode { parent, bound, .. } = *self.leaves.get_value(index);
        self.leaves.remove_value(index);
        let indexes = self.indexes.get_mut().expect("the indexes are built");
        indexes.by_id.remove_leaf(id, index);
        indexes.by_bound.remove_leaf(index);
        let mut vacancies = std::mem::take(&mut self.vacancies);
        vacancies.push((parent, id));
        for &node in subtree.nodes() {
            self.fill_vacancy(&mut vacancies, node, bound);
        }
        self.vacancies = vacancies;
        true
    }

    /// Inserts the next node of a preorder. `vacancies` is the stack of the slots that are left.
    fn fill_vacancy(
        &mut self,
        vacancies: &mut Vec<(Slot, LeafId)>,
        node: SubtreeNode,
        min_bound: f64,
    ) {
        let (parent, id) = vacancies.pop().expect("the preorder is not complete");
        let child = match node {
            SubtreeNode::Closed { .. } => return self.close_slot(parent),
            SubtreeNode::Open { bound } => self.insert_leaf(parent, id, bound.max(min_bound)),
            SubtreeNode::Branch(branch @ Branch { column, value }) => {
                let node = BranchNode { parent, children: [Child::VACANT; 2], column, value };
                let index = self.branches.insert_value(node);
                for side in [Side::Up, Side::Down] {
                    let child_id = id.derive_child(Decision { branch, side });
                    vacancies.push((Slot::new(index, side), child_id));
                }
                Child::from_branch(index)
            }
        };
        *self.get_child_mut(parent) = child;
    }

    fn insert_leaf(&mut self, parent: Slot, id: LeafId, bound: f64) -> Child {
        let index = self.leaves.insert_value(LeafNode { parent, id, bound });
        if let Some(indexes) = self.indexes.get_mut() {
            indexes.by_id.insert_leaf(id, index);
            indexes.by_bound.insert_leaf(index, bound);
        }
        Child::from_leaf(index)
    }

    /// Also frees each ancestor whose other child is closed.
    fn close_slot(&mut self, mut slot: Slot) {
        while slot != Slot::ROOT
            && let branch = *self.branches.get_value(slot.branch_index())
            && branch.children[1 - slot.side_index()] == Child::CLOSED
        {
            self.branches.remove_value(slot.branch_index());
            slot = branch.parent;
        }
        *self.get_child_mut(slot) = Child::CLOSED;
    }

    fn get_child_mut(&mut self, slot: Slot) -> &mut Child {
        match slot {
            Slot::ROOT => &mut self.root,
            _ => &mut self.branches.get_value_mut(slot.branch_index()).children[slot.side_index()],
        }
    }

    fn find_leaf(&self, id: LeafId) -> Option<&LeafNode> {
        let index = self.get_indexes().by_id.find_leaf(id, &self.leaves)?;
        Some(self.leaves.get_value(index))
    }

    fn get_indexes(&self) -> &Indexes {
        self.indexes.get_or_init(|| Indexes {
            by_id: IdIndex::new(&self.leaves),
            by_bound: BoundIndex::new(&self.leaves),
        })
    }

    fn iter_preorder(&self) -> impl Iterator<Item = SubtreeNode> {
        let mut pending = vec![self.root];
        std::iter::from_fn(move || {
            Some(match pending.pop()? {
                Child::CLOSED => SubtreeNode::Closed { solution_count: 0 },
                child if child.is_leaf() => {
                    SubtreeNode::Open { bound: self.leaves.get_value(child.node_index()).bound }
                }
                child => {
                    let BranchNode { children: [down, up], column, value, .. } =
                        *self.branches.get_value(child.node_index());
                    pending.extend([up, down]);
                    SubtreeNode::Branch(Branch { column, value })
                }
            })
        })
    }
}
