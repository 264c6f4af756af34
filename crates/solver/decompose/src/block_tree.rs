//! The open tree of one block for one cost vector, whose leaves any number of tasks refine.
//!
//! Like the tree of a job, it changes only by the refinement of an open leaf. So its leaves always
//! partition the block, and a second result for a leaf finds nothing to replace.

use rustc_hash::FxHashSet;
use serde::{Deserialize, Serialize};
use shunter_defects::{Defect, is_enabled};
use shunter_task::SubMipTree;
use shunter_tree::{LeafId, Refinement, Side, Subtree, SubtreeNode};

use crate::proof::Region;

const CLOSED: SubtreeNode = SubtreeNode::Closed { solution_count: 0 };
/// Each task repeats the root of its block, so it gets at least this many leaves.
const MIN_LEAF_COUNT: usize = 2;

pub(crate) type LeafSet = FxHashSet<LeafId>;

#[derive(Clone, Serialize, Deserialize)]
pub(crate) struct BlockTree {
    pub region: Region,
    /// All refinements so far, for an audited job.
    pub audit_log: Option<Vec<Refinement>>,
    /// The open leaves without a task, in ascending order of their bounds.
    #[serde(skip)]
    free_leaves: Vec<(LeafId, f64)>,
    #[serde(skip)]
    assigned_ids: LeafSet,
}

impl BlockTree {
    /// `region` is the result of a search of the whole block.
    pub fn new(region: Region, is_audited: bool) -> Self {
        let SubMipTree { root_id: leaf_id, ref subtree, cutoff, .. } = region.tree;
        let audit_log =
            is_audited.then(|| vec![Refinement { leaf_id, subtree: subtree.clone(), cutoff }]);
        let mut tree =
            Self { region, audit_log, free_leaves: Vec::new(), assigned_ids: LeafSet::default() };
        tree.update_free_leaves();
        tree
    }

    pub fn list_open_leaves(&self) -> Vec<(LeafId, f64)> {
        self.region.tree.subtree.list_open_leaves(self.region.tree.root_id)
    }

    /// Returns the certified bound on the Lagrangian cost of the block.
    pub fn compute_bound(&self) -> f64 {
        let Region { tree, scaling } = &self.region;
        scaling.convert_bound(find_lowest_bound(tree)).get_value()
    }

    /// As [`Self::compute_bound`], for the leaves without a task, if there are any.
    pub fn get_free_bound(&self) -> Option<f64> {
        Some(self.region.scaling.convert_bound(self.free_leaves.first()?.1).get_value())
    }

    /// Assigns the part of the free leaves that the first of `task_count` tasks gets round-robin.
    pub fn assign_leaves(&mut self, task_count: usize) -> (LeafSet, Region) {
        let stride = (self.free_leaves.len() / MIN_LEAF_COUNT).min(task_count).max(1);
        let ids = LeafSet::from_iter(self.free_leaves.iter().step_by(stride).map(|leaf| leaf.0));
        let (mut leaves, mut nodes) = (self.list_open_leaves().into_iter(), Vec::new());
        for &node in self.region.tree.subtree.nodes() {
            let is_omitted = matches!(node, SubtreeNode::Open { .. })
                && leaves.next().is_some_and(|leaf| !ids.contains(&leaf.0));
            push_node(&mut nodes, if is_omitted { CLOSED } else { node });
        }
        self.assigned_ids.extend(&ids);
        self.free_leaves.retain(|leaf| !ids.contains(&leaf.0));
        let mut region = self.region.clone();
        region.tree.subtree = build_subtree(nodes);
        (ids, region)
    }

    pub fn release_leaves(&mut self, is_released: impl Fn(&LeafId) -> bool) {
        self.assigned_ids.retain(|id| !is_released(id));
        self.update_free_leaves();
    }

    fn update_free_leaves(&mut self) {
        self.free_leaves = self.list_open_leaves();
        self.free_leaves.retain(|leaf| !self.assigned_ids.contains(&leaf.0));
        self.free_leaves.sort_by(|left, right| left.1.total_cmp(&right.1));
    }

    /// Replaces each open leaf among `ids` with what `result`, a search of those leaves, has in its place.
    /// It also closes the other leaves that the cutoff of `result` prunes.
    pub fn refine_leaves(&mut self, ids: &LeafSet, result: SubMipTree) {
        let tree = &mut self.region.tree;
        let (sources, cutoff) = (result.subtree.nodes(), tree.cutoff.min(result.cutoff));
        let (ends, mut nodes) = (list_subtree_ends(sources), Vec::new());
        // A search that has replaced the branches above a leaf still bounds it.
        let fallback = [SubtreeNode::Open { bound: find_lowest_bound(&result) }];
        let root = (tree.root_id, (result.root_id == tree.root_id).then_some(0));
        tree.subtree.walk_nodes(root, |node, (mut leaf_id, mut source), decision| {
            if let Some(decision) = decision {
                leaf_id = leaf_id.derive_child(decision);
                source = source.and_then(|index| match sources[index] {
                    SubtreeNode::Branch(branch) if branch != decision.branch => None,
                    SubtreeNode::Branch(_) if decision.side == Side::Down => Some(index + 1),
                    SubtreeNode::Branch(_) => Some(ends[index + 1]),
                    _ => Some(index),
                });
            }
            let SubtreeNode::Open { bound } = node else {
                push_node(&mut nodes, node);
                return (leaf_id, source);
            };
            let replacement = match source {
                _ if !ids.contains(&leaf_id) => &[node],
                Some(index) => &sources[index..ends[index]],
                None => &fallback,
            };
            let replacement = inherit_bound(replacement, bound, cutoff);
            let is_dropped = is_enabled(Defect::DropBlockLeaf) && !ids.contains(&leaf_id);
            for &node in if is_dropped { &[CLOSED] } else { &replacement[..] } {
                push_node(&mut nodes, node);
            }
            if let Some(log) = self.audit_log.as_mut().filter(|_| replacement != [node]) {
                log.push(Refinement { leaf_id, subtree: build_subtree(replacement), cutoff });
            }
            (leaf_id, source)
        });
        (tree.subtree, tree.cutoff) = (build_subtree(nodes), cutoff);
        if result.root_id == tree.root_id {
            tree.pseudocosts = result.pseudocosts;
        }
        self.release_leaves(|id| ids.contains(id));
    }
}

fn find_lowest_bound(tree: &SubMipTree) -> f64 {
    tree.subtree.nodes().iter().fold(tree.cutoff, |lowest, node| match *node {
        SubtreeNode::Open { bound } => lowest.min(bound),
        _ => lowest,
    })
}

/// Raises the open leaves to `parent_bound`, and closes those that reach `cutoff`.
fn inherit_bound(nodes: &[SubtreeNode], parent_bound: f64, cutoff: f64) -> Vec<SubtreeNode> {
    let update_node = |&node| match node {
        SubtreeNode::Open { bound } if bound.max(parent_bound) >= cutoff => CLOSED,
        SubtreeNode::Open { bound } => SubtreeNode::Open { bound: bound.max(parent_bound) },
        _ => node,
    };
    nodes.iter().map(update_node).collect()
}

/// Returns for each node the index that follows its subtree.
fn list_subtree_ends(nodes: &[SubtreeNode]) -> Vec<usize> {
    let mut ends = Vec::from_iter(1..=nodes.len());
    for index in (0..nodes.len()).rev() {
        if matches!(nodes[index], SubtreeNode::Branch(_)) {
            ends[index] = ends[ends[index + 1]];
        }
    }
    ends
}

/// Also merges closed siblings.
fn push_node(nodes: &mut Vec<SubtreeNode>, node: SubtreeNode) {
    nodes.push(node);
    while let [.., SubtreeNode::Branch(_), CLOSED, CLOSED] = nodes[..] {
        nodes.splice(nodes.len() - 3.., [CLOSED]);
    }
}

fn build_subtree(nodes: Vec<SubtreeNode>) -> Subtree {
    Subtree::try_from(nodes).expect("replacing leaves with full trees keeps a tree full")
}

#[cfg(test)]
mod tests {
    use shunter_tree::Branch;

    use super::*;
    use crate::proof::Scaling;

    fn create_branch(column: u32) -> SubtreeNode {
        SubtreeNode::Branch(Branch { column, value: 0 })
    }

    fn create_leaf(bound: f64) -> SubtreeNode {
        SubtreeNode::Open { bound }
    }

    fn create_result(nodes: &[SubtreeNode], cutoff: f64) -> SubMipTree {
        let (root_id, subtree) = (LeafId::derive_root(&[]), build_subtree(nodes.into()));
        SubMipTree { root_id, subtree, cutoff, pseudocosts: Default::default() }
    }

    fn create_tree() -> BlockTree {
        let ([first, second], leaves) =
            ([0, 1].map(create_branch), [1.0, 2.0, 3.0, 4.0].map(create_leaf));
        let nodes = [first, second, leaves[0], leaves[1], second, leaves[2], leaves[3]];
        let scaling = Scaling { factor: 1.0, offset: 0.0, correction: 0.0 };
        BlockTree::new(Region { tree: create_result(&nodes, 9.0), scaling }, true)
    }

    fn list_bounds(tree: &BlockTree) -> Vec<f64> {
        tree.list_open_leaves().into_iter().map(|leaf| leaf.1).collect()
    }

    #[test]
    fn result_refines_only_its_own_leaves_and_only_once() {
        let mut tree = create_tree();
        let (ids, region) = tree.assign_leaves(2);
        assert_eq!(
            (region.tree.subtree.count_open_leaves(), tree.get_free_bound()),
            (2, Some(2.0))
        );
        let [first, second, third] = [0, 1, 2].map(create_branch);
        let nodes = [first, second, third, create_leaf(0.0), create_leaf(2.5), CLOSED, CLOSED];
        tree.refine_leaves(&ids, create_result(&nodes, 9.0));
        assert_eq!(list_bounds(&tree), [1.0, 2.5, 2.0, 4.0]);
        tree.refine_leaves(&ids, create_result(&[CLOSED], 3.5));
        assert_eq!((list_bounds(&tree), tree.compute_bound()), (vec![1.0, 2.5, 2.0], 1.0));
        assert_eq!(tree.audit_log.unwrap().len(), 4);
    }

    #[test]
    fn result_with_other_branches_raises_its_leaves_to_its_lowest_bound() {
        let mut tree = create_tree();
        let (ids, _) = tree.assign_leaves(2);
        tree.refine_leaves(&ids, create_result(&[create_branch(7), CLOSED, create_leaf(2.5)], 9.0));
        assert_eq!(list_bounds(&tree), [2.5, 2.0, 3.0, 4.0]);
    }
}
