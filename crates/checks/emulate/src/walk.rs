//! What a depth-first search of a synthetic subtree achieves within a time budget.

use std::{sync::Arc, time::Duration};

use shunter_tree::{Branch, Cutoff, Exploration, OpenLeaf, Subtree, SubtreeNode};

use crate::{Fault, Region, SyntheticTree};

const TYPICAL_NODE_COUNT: usize = 32;

pub(crate) struct Walk<'a> {
    tree: &'a SyntheticTree,
    budget: Duration,
    cutoff: Cutoff,
    is_counting: bool,
    nodes: Vec<SubtreeNode>,
    /// With whether each one is unsolvable.
    open_regions: Vec<(Region, bool)>,
    /// Exceeds the budget by the rest of the last node, unless the subtree ends earlier.
    pub elapsed: Duration,
    pub node_count: u64,
    pub best_point: Option<(u64, f64)>,
    pub has_crashed: bool,
}

impl<'a> Walk<'a> {
    /// Evaluates at least one node.
    pub fn search_region(
        tree: &'a SyntheticTree,
        region: Region,
        budget: Duration,
        cutoff: Cutoff,
        is_counting: bool,
    ) -> Self {
        let mut walk = Self {
            tree,
            budget,
            cutoff,
            is_counting,
            nodes: Vec::with_capacity(TYPICAL_NODE_COUNT),
            open_regions: Vec::new(),
            elapsed: Duration::ZERO,
            node_count: 0,
            best_point: None,
            has_crashed: false,
        };
        walk.visit_node(region);
        walk
    }

    pub fn into_exploration(self) -> Exploration {
        let subtree = Subtree::try_from(self.nodes).expect("each branch has two children");
        let create_leaf =
            |(region, is_unsolvable)| OpenLeaf { hint: Some(Arc::new(region)), is_unsolvable };
        Exploration {
            subtree,
            open_leaves: self.open_regions.into_iter().map(create_leaf).collect(),
        }
    }

    fn visit_node(&mut self, region: Region) {
        let (tree, bound) = (self.tree, self.tree.get_bound(region));
        if region.count_points() == 0 || self.cutoff.prunes(bound) {
            return self.nodes.push(SubtreeNode::Closed { solution_count: 0 });
        }
        let fault = tree.parameters.fault;
        let is_unsolvable = |point| region == Region { start: point, end: point + 1 };
        let is_out_of_time = self.node_count > 0 && self.elapsed >= self.budget;
        // The gated node is always a task of its own, so that its thread can wait for the gate.
        if is_out_of_time || (self.node_count > 0 && region == tree.get_gated_region()) {
            return self.push_open_leaf(region, bound, false);
        }
        match fault {
            Some(Fault::UnsolvablePoint(point)) if is_unsolvable(point) => {
                return self.push_open_leaf(region, bound, true);
            }
            Some(Fault::CrashAtNode(node)) if node == region => {
                (self.has_crashed, self.budget) = (true, Duration::ZERO);
                return self.push_open_leaf(region, bound, false);
            }
            _ => {}
        }
        let parameters = &tree.parameters;
        let is_skippable = !parameters.has_pruning
            && fault.is_none()
            && region != tree.get_region(&[])
            && self.elapsed + tree.get_subtree_time(region) <= self.budget;
        if is_skippable || region.count_points() == 1 {
            self.close_subtree(region);
        } else {
            self.branch_node(region);
        }
    }

    fn branch_node(&mut self, region: Region) {
        let point = self.tree.choose_split_point(region);
        self.node_count += 1;
        self.elapsed += self.tree.sum_slot_times(2 * point - 1, 2 * point);
        let index = self.nodes.len();
        self.nodes.push(SubtreeNode::Branch(Branch { column: 0, value: point as i64 - 1 }));
        region.split_at(point).into_iter().for_each(|child| self.visit_node(child));
        if let [
            _,
            SubtreeNode::Closed { solution_count: down },
            SubtreeNode::Closed { solution_count: up },
        ] = self.nodes[index..]
        {
            self.nodes.truncate(index);
            self.nodes.push(SubtreeNode::Closed { solution_count: down + up });
        }
    }

    fn close_subtree(&mut self, region: Region) {
        self.node_count += 2 * region.count_points() - 1;
        self.elapsed += self.tree.get_subtree_time(region);
        let points = self.best_point.into_iter().chain(self.tree.find_best_point(region));
        self.best_point = points.min_by(|first, second| first.1.total_cmp(&second.1));
        let solution_count = if self.is_counting { region.count_points().into() } else { 0 };
        self.nodes.push(SubtreeNode::Closed { solution_count });
    }

    fn push_open_leaf(&mut self, region: Region, bound: f64, is_unsolvable: bool) {
        self.nodes.push(SubtreeNode::Open { bound });
        self.open_regions.push((region, is_unsolvable));
    }
}

#[cfg(test)]
mod tests {
    use super::*;
    use crate::TreeParameters;

    #[test]
    fn skipping_subtrees_equals_visiting_every_node() {
        for has_pruning in [false, true] {
            let tree = SyntheticTree::new(TreeParameters {
                has_pruning,
                ..TreeParameters::new(7, 50_000)
            });
            let root = tree.get_region(&[]);
            let walk = Walk::search_region(&tree, root, Duration::MAX, Cutoff::NONE, true);
            assert_eq!((walk.node_count, walk.elapsed), (99_999, tree.get_subtree_time(root)));
            assert_eq!(walk.best_point.unwrap().1, tree.get_optimum());
            assert_eq!(walk.into_exploration().subtree, Subtree::closed(50_000));
        }
    }

    #[test]
    fn walk_overruns_its_budget_by_less_than_one_node() {
        let tree = SyntheticTree::new(TreeParameters::new(7, 1 << 40));
        let budget = Duration::from_secs(3);
        let walk = Walk::search_region(&tree, tree.get_region(&[]), budget, Cutoff::NONE, false);
        assert!((budget..budget + tree.parameters.max_node_time).contains(&walk.elapsed));
    }
}
