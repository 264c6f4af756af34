//! The bounding engine: a stack of shrinking subproblems with Lagrangian bounds.

use std::sync::Arc;

use shunter_engine::{Branching, NodeEngine, NodeResult, SearchContext, Submission};
use shunter_relax::CertifiedBound;
use shunter_tree::{Branch, Decision, Hint, Side};

use crate::{
    CoverProblem,
    kernels::Kernels,
    relaxation::{Effort, Relaxation},
    subproblem::{Fixings, Subproblem},
};

const ROOT_ROUND_LIMIT: usize = 40;
const TASK_ROUND_LIMIT: usize = 1;
/// A node is bounded again once reduced costs fix this share of its columns.
const REBOUND_FIXED_SHARE: f32 = 0.3;

/// The whole problem with converged multipliers. Its columns are those of the problem.
struct Root {
    subproblem: Subproblem,
    bound: CertifiedBound,
    reduced_costs: Vec<f64>,
}

/// A [`NodeEngine`] for set cover. A clone shares the solved root, so each thread takes one.
pub struct CoverEngine {
    cover: CoverProblem,
    root: Arc<Root>,
    kernels: Kernels,
    relaxation: Relaxation,
    /// The subproblems of the current node's ancestors that have a child left, then its own.
    stack: Vec<Subproblem>,
    /// For each depth down to the current node, its index in `stack`.
    stack_indices: Vec<usize>,
    /// A task that `evaluate_node` has yet to extract from the root.
    pending_path: Option<Vec<Decision>>,
    fixings: Fixings,
    spare: Subproblem,
}

impl Clone for CoverEngine {
    fn clone(&self) -> Self {
        Self::from_root(self.cover.clone(), self.root.clone())
    }
}

impl CoverEngine {
    /// Solves the root relaxation.
    pub fn new(cover: CoverProblem) -> Self {
        let column_ids = (0..cover.problem.column_count() as u32).collect();
        let mut subproblem = Subproblem::build_root(&cover, column_ids);
        let mut relaxation = Relaxation::new(Kernels::detect_best());
        relaxation.converge_multipliers(&mut subproblem, f32::MAX, ROOT_ROUND_LIMIT);
        let bound = relaxation.certify_bound(&subproblem, cover.list_cost_terms(&[]));
        let root = Root { subproblem, bound, reduced_costs: relaxation.reduced_costs };
        Self::from_root(cover, Arc::new(root))
    }

    fn from_root(cover: CoverProblem, root: Arc<Root>) -> Self {
        let kernels = Kernels::detect_best();
        Self {
            cover,
            root,
            kernels,
            relaxation: Relaxation::new(kernels),
            stack: vec![Subproblem::default()],
            stack_indices: Vec::new(),
            pending_path: None,
            fixings: Fixings::default(),
            spare: Subproblem::default(),
        }
    }

    /// Makes the region of `path` the only subproblem. Returns false if the path is contradictory.
    fn extract_task(&mut self, path: &[Decision], threshold: f64) -> bool {
        let Root { subproblem: root, bound, reduced_costs } = &*self.root;
        let mut bounds = vec![(0.0, 1.0); root.column_count()];
        for decision in path {
            let (lower, upper) = &mut bounds[decision.branch.column as usize];
            decision.tighten_bounds(lower, upper);
        }
        self.fixings.clone_from(&root.fixings);
        for (column, (lower, upper)) in bounds.into_iter().enumerate() {
            if lower > upper {
                return false;
            } else if lower == 1.0 {
                self.fixings.fix_to_one(column, &root.columns, &root.column_ids);
            } else if upper == 0.0
                || add_penalty(*bound, reduced_costs[column]).get_value() > threshold
            {
                self.fixings.fix_to_zero(column);
            }
        }
        self.stack[0].extract_from(root, &self.fixings, self.kernels);
        true
    }

    /// Returns `None` if the subproblem has to be extracted under its fixings and bounded again.
    fn bound_node(
        &mut self,
        index: usize,
        is_task: bool,
        context: &mut dyn SearchContext,
    ) -> Option<NodeResult> {
        let node = &mut self.stack[index];
        match node.propagate_rows() {
            None => return Some(NodeResult::PRUNED),
            Some(true) => return None,
            Some(false) => {}
        }
        if node.row_count == 0 {
            // No cost is negative, so the chosen columns alone are optimal in this region.
            let values = self.cover.expand_solution(&node.fixings.chosen_ids);
            return Some(match context.submit_solution(&values) {
                Submission::Feasible { .. } => NodeResult::PRUNED,
                Submission::Rejected => NodeResult::abandon_node(self.root.bound),
            });
        }
        let threshold = context.get_threshold();
        // The margin covers the rounding error that certification subtracts.
        let target =
            (1.0001 * self.cover.get_remaining_budget(threshold, &node.fixings.chosen_ids)) as f32;
        if is_task {
            self.relaxation.converge_multipliers(node, target, TASK_ROUND_LIMIT);
        } else {
            self.relaxation.improve_multipliers(node, target, Effort::NODE);
        }
        let fixed_costs = self.cover.list_cost_terms(&node.fixings.chosen_ids);
        let bound = self.relaxation.certify_bound(node, fixed_costs);
        if bound.get_value() > threshold {
            return Some(NodeResult::PRUNED);
        }
        let reduced_costs = &self.relaxation.reduced_costs;
        let column = fix_and_select_column(node, reduced_costs, bound, threshold)?;
        Some(NodeResult::Branched(Branching {
            branch: Branch { column: node.column_ids[column], value: 0 },
            first_side: Side::Up,
            child_bounds: [-1.0, 1.0].map(|sign| add_penalty(bound, sign * reduced_costs[column])),
        }))
    }
}

/// Fixes columns by reduced cost, and returns the branching column unless the fixings are worth
/// another bound. Dropping a column without rows loses no optimum of any region below this node.
fn fix_and_select_column(
    node: &mut Subproblem,
    reduced_costs: &[f64],
    bound: CertifiedBound,
    threshold: f64,
) -> Option<usize> {
    let (mut best_column, mut best_score) = (None, f32::NEG_INFINITY);
    let (mut has_chosen, mut dropped_count) = (false, 0);
    for (column, &reduced_cost) in reduced_costs.iter().enumerate() {
        let is_fixed = add_penalty(bound, reduced_cost.abs()).get_value() > threshold;
        if is_fixed && reduced_cost < 0.0 {
            node.fixings.fix_to_one(column, &node.columns, &node.column_ids);
            has_chosen = true;
        } else if is_fixed || node.column_sizes[column] == 0.0 {
            node.fixings.fix_to_zero(column);
            dropped_count += 1;
        } else {
            let value = node.values[column];
            let fractionality = (value + 1e-3) * (1.0 - 0.9 * value);
            let score = fractionality * node.costs[column] * node.column_sizes[column];
            if score > best_score {
                (best_column, best_score) = (Some(column), score);
            }
        }
    }
    let is_shrunk = dropped_count as f32 > REBOUND_FIXED_SHARE * reduced_costs.len() as f32;
    best_column.filter(|_| !has_chosen && !is_shrunk)
}

/// Returns the bound after a column takes the value that costs `penalty` more, if that is positive.
#[inline]
fn add_penalty(bound: CertifiedBound, penalty: f64) -> CertifiedBound {
    let error = 2.0 * f64::EPSILON * (bound.get_value().abs() + penalty.abs());
    CertifiedBound::from_value_and_error(bound.get_value() + penalty, error).max(bound)
}

impl NodeEngine for CoverEngine {
    fn load_task(&mut self, path: &[Decision], _hint: Option<&Hint>) {
        self.pending_path = Some(path.to_vec());
        self.stack_indices.clear();
        self.stack_indices.push(0);
    }

    fn evaluate_node(&mut self, context: &mut dyn SearchContext) -> NodeResult {
        let is_task = self.pending_path.is_some();
        if let Some(path) = self.pending_path.take()
            && !self.extract_task(&path, context.get_threshold())
        {
            return NodeResult::PRUNED;
        }
        let index = *self.stack_indices.last().expect("a task is loaded");
        loop {
            if let Some(result) = self.bound_node(index, is_task, context) {
                return result;
            }
            self.stack[index].apply_fixings(&mut self.spare, self.kernels);
        }
    }

    fn enter_child(&mut self, parent_depth: usize, decision: Decision, is_last_child: bool) {
        let parent_index = self.stack_indices[parent_depth];
        let parent = &self.stack[parent_index];
        let column =
            parent.column_ids.binary_search(&decision.branch.column).expect("a free column");
        self.fixings.clone_from(&parent.fixings);
        match decision.side {
            Side::Down => self.fixings.fix_to_zero(column),
            Side::Up => self.fixings.fix_to_one(column, &parent.columns, &parent.column_ids),
        }
        self.spare.extract_from(parent, &self.fixings, self.kernels);
        let index = parent_index + usize::from(!is_last_child);
        if index == self.stack.len() {
            self.stack.push(Subproblem::default());
        }
        std::mem::swap(&mut self.stack[index], &mut self.spare);
        self.stack_indices.truncate(parent_depth + 1);
        self.stack_indices.push(index);
    }
}
