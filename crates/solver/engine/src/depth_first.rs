//! The depth-first loop: it turns a task into the subtree that replaces it.

use shunter_relax::CertifiedBound;
use shunter_tree::{Decision, Exploration, Hint, OpenLeaf, Side, Statistics, Subtree, SubtreeNode};

use crate::{Branching, NodeEngine, NodeResult, Request, SearchContext};

/// A branched ancestor of the current node.
struct Frame {
    /// Leads toward the current node.
    decision: Decision,
    sibling: Sibling,
}

/// The other child of a [`Frame`].
#[derive(Clone, Copy)]
enum Sibling {
    Pending(CertifiedBound),
    Closed { solution_count: u128 },
}

struct DepthFirstRun<'a, Engine> {
    engine: &'a mut Engine,
    frames: Vec<Frame>,
    /// The frames below this index were shared, and are no longer part of the task.
    base_depth: usize,
    /// The best bound of the current node that an ancestor's branching gave.
    bound: CertifiedBound,
    node_count: u64,
}

/// Searches the region of `path` until it is closed, the engine suspends a node, or `context`
/// requests a return. Unless the request is [`Request::Stop`], it evaluates at least one node.
///
/// The result replaces the current task of `context`, which [`SearchContext::share_work`] may have
/// moved to a descendant of `path`.
pub fn explore_task<Engine: NodeEngine>(
    engine: &mut Engine,
    context: &mut dyn SearchContext,
    path: &[Decision],
    hint: Option<&Hint>,
) -> Exploration {
    engine.load_task(path, hint);
    let mut run = DepthFirstRun {
        engine,
        frames: Vec::with_capacity(64),
        base_depth: 0,
        bound: CertifiedBound::TRIVIAL,
        node_count: 0,
    };
    let exploration = run.search_nodes(context);
    context.record_statistics(Statistics { node_count: run.node_count, ..Statistics::default() });
    exploration
}

impl<Engine: NodeEngine> DepthFirstRun<'_, Engine> {
    fn search_nodes(&mut self, context: &mut dyn SearchContext) -> Exploration {
        loop {
            self.node_count += 1;
            let closed_count = match self.engine.evaluate_node(context) {
                NodeResult::Closed { solution_count } => Some(solution_count),
                NodeResult::Branched(branching) => {
                    self.push_frame(branching, context.get_threshold())
                }
                NodeResult::Suspended(tail) => {
                    return self.export_frames(self.frames.len(), *tail).0;
                }
            };
            if let Some(solution_count) = closed_count
                && let Some(total) = self.pop_frames(solution_count, context.get_threshold())
            {
                return Subtree::closed(total).into();
            }
            // The top frame now names the next node, which the engine has not entered yet.
            let parent_depth = self.frames.len() - 1;
            let decision = self.frames[parent_depth].decision;
            match context.poll_request() {
                Request::Continue => {}
                Request::Share => self.share_shallowest_node(context),
                Request::Yield | Request::Stop => {
                    let hint = self.engine.export_hint(parent_depth, decision);
                    let tail = Exploration {
                        subtree: Subtree::open(self.bound.get_value()),
                        open_leaves: vec![OpenLeaf { hint, is_unsolvable: false }],
                    };
                    return self.export_frames(self.frames.len(), tail).0;
                }
            }
            let is_last_child = parent_depth < self.base_depth
                || matches!(self.frames[parent_depth].sibling, Sibling::Closed { .. });
            self.engine.enter_child(parent_depth, decision, is_last_child);
        }
    }

    /// Descends to the first child that is not pruned. Returns `Some(0)` if both are.
    #[inline]
    fn push_frame(&mut self, branching: Branching, threshold: f64) -> Option<u128> {
        let get_bound = |side: Side| branching.child_bounds[side as usize].max(self.bound);
        let is_open = |side: Side| get_bound(side).get_value() <= threshold;
        let (first, second) = (branching.first_side, branching.first_side.get_opposite());
        let (side, sibling) = match (is_open(first), is_open(second)) {
            (true, true) => (first, Sibling::Pending(get_bound(second))),
            (true, false) => (first, Sibling::Closed { solution_count: 0 }),
            (false, true) => (second, Sibling::Closed { solution_count: 0 }),
            (false, false) => return Some(0),
        };
        self.bound = get_bound(side);
        self.frames.push(Frame { decision: Decision { branch: branching.branch, side }, sibling });
        None
    }

    /// Backtracks from a closed node to the next pending one, or returns the count of the task.
    #[inline]
    fn pop_frames(&mut self, mut solution_count: u128, threshold: f64) -> Option<u128> {
        while let Some(frame) = self.frames[self.base_depth..].last_mut() {
            match frame.sibling {
                Sibling::Pending(bound) if bound.get_value() <= threshold => {
                    frame.decision.side = frame.decision.side.get_opposite();
                    frame.sibling = Sibling::Closed { solution_count };
                    self.bound = bound;
                    return None;
                }
                Sibling::Pending(_) => {}
                Sibling::Closed { solution_count: sibling_count } => {
                    solution_count = solution_count.saturating_add(sibling_count);
                }
            }
            self.frames.pop();
        }
        Some(solution_count)
    }

    fn share_shallowest_node(&mut self, context: &mut dyn SearchContext) {
        let is_pending = |depth: &usize| matches!(self.frames[*depth].sibling, Sibling::Pending(_));
        let Some(depth) = (self.base_depth..self.frames.len()).find(is_pending) else { return };
        // The retained leaf is an ancestor of the current node, so it only inherits a bound.
        let (exploration, retained_index) =
            self.export_frames(depth + 1, Subtree::open(f64::NEG_INFINITY).into());
        self.base_depth = depth + 1;
        context.share_work(exploration, retained_index);
    }

    /// Encodes the frames `base_depth..end_depth` with `tail` below them. Also returns the index of
    /// the first open leaf of `tail` in the result.
    fn export_frames(&mut self, end_depth: usize, tail: Exploration) -> (Exploration, usize) {
        let (mut nodes, mut open_leaves) = (Vec::new(), Vec::new());
        for depth in self.base_depth..end_depth {
            nodes.push(SubtreeNode::Branch(self.frames[depth].decision.branch));
            if self.frames[depth].decision.side == Side::Up {
                nodes.push(self.export_sibling(depth, &mut open_leaves));
            }
        }
        let tail_index = open_leaves.len();
        nodes.extend_from_slice(tail.subtree.nodes());
        open_leaves.extend(tail.open_leaves);
        for depth in (self.base_depth..end_depth).rev() {
            if self.frames[depth].decision.side == Side::Down {
                nodes.push(self.export_sibling(depth, &mut open_leaves));
            }
        }
        let subtree = Subtree::try_from(nodes).expect("each frame has two children");
        (Exploration { subtree, open_leaves }, tail_index)
    }

    fn export_sibling(&mut self, depth: usize, open_leaves: &mut Vec<OpenLeaf>) -> SubtreeNode {
        let Frame { decision, sibling } = self.frames[depth];
        match sibling {
            Sibling::Closed { solution_count } => SubtreeNode::Closed { solution_count },
            Sibling::Pending(bound) => {
                let decision = Decision { side: decision.side.get_opposite(), ..decision };
                let hint = self.engine.export_hint(depth, decision);
                open_leaves.push(OpenLeaf { hint, is_unsolvable: false });
                SubtreeNode::Open { bound: bound.get_value() }
            }
        }
    }
}
