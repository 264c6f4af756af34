//! The interface between the depth-first loop and a bounding engine.

use shunter_relax::CertifiedBound;
use shunter_tree::{Branch, Decision, Exploration, Hint, OpenLeaf, Side, Subtree};

use crate::SearchContext;

/// How an engine splits a node.
#[derive(Clone, Copy, Debug)]
pub struct Branching {
    pub branch: Branch,
    pub first_side: Side,
    /// Indexed by [`Side`]. The loop skips a child whose bound exceeds the threshold.
    pub child_bounds: [CertifiedBound; 2],
}

/// The outcome of one node.
#[derive(Debug)]
pub enum NodeResult {
    /// No feasible point at or below the threshold is left, or all of them are counted.
    Closed {
        solution_count: u128,
    },
    Branched(Branching),
    /// The node is replaced by this exploration, and the run ends. For an interrupted or
    /// unsolvable node, for the end of a plunge, and for an unfinished nested search.
    Suspended(Box<Exploration>),
}

impl NodeResult {
    pub const PRUNED: Self = Self::Closed { solution_count: 0 };

    /// Leaves the node open, to be taken again later.
    pub fn postpone_node(bound: CertifiedBound, hint: Option<Hint>) -> Self {
        Self::leave_open(bound, OpenLeaf { hint, is_unsolvable: false })
    }

    /// Leaves open a node that this engine can neither close nor branch on.
    pub fn abandon_node(bound: CertifiedBound) -> Self {
        Self::leave_open(bound, OpenLeaf { hint: None, is_unsolvable: true })
    }

    fn leave_open(bound: CertifiedBound, leaf: OpenLeaf) -> Self {
        let subtree = Subtree::open(bound.get_value());
        Self::Suspended(Box::new(Exploration { subtree, open_leaves: vec![leaf] }))
    }
}

/// A bounding engine with a stack of node states. The node of the task is at depth 0.
pub trait NodeEngine {
    /// Discards the stack, and makes the region of `path` the current node.
    fn load_task(&mut self, path: &[Decision], hint: Option<&Hint>);

    /// Bounds the current node. After [`NodeResult::Branched`], the engine keeps the node's state
    /// until [`Self::enter_child`] has entered its last child or a shallower node's child.
    fn evaluate_node(&mut self, context: &mut dyn SearchContext) -> NodeResult;

    /// Makes a child of the branched node at `parent_depth` the current node, and discards all
    /// deeper states. With `is_last_child` the parent's state is not needed again; this can be the
    /// first call for that parent, when the other child is pruned by its bound.
    fn enter_child(&mut self, parent_depth: usize, decision: Decision, is_last_child: bool);

    /// Returns state that speeds up `load_task` for the child `decision` of the branched node at
    /// `parent_depth`. Only called for a child that has not been entered.
    fn export_hint(&mut self, _parent_depth: usize, _decision: Decision) -> Option<Hint> {
        None
    }
}
