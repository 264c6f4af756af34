//! One node of the first-order tree. Each task is one node, so the search is best-first.

use std::{cell::RefCell, sync::Arc, time::Instant};

use shunter_engine::{Request, SearchContext};
use shunter_relax::Simplex;
use shunter_tree::{Branch, Decision, Exploration, Hint, Statistics, Subtree, SubtreeNode};

use super::{TreeRoot, probing::probe_candidates};
use crate::{
    domain::{Domain, Infeasible},
    formulation::TaskEngine,
    pool::ThreadContext,
    relaxation::Relaxation,
    sub_mip::SubMip,
    sub_mip_proof::exhaust_region,
};

const ITERATION_LIMIT: u64 = 2000;
/// The microseconds for the simplex search of a small region, after which the node is branched on.
const SIMPLEX_WORK_LIMIT: f64 = 5e6;
const CANDIDATE_LIMIT: usize = 64;

pub(super) struct FirstOrderEngine {
    pub root: Arc<TreeRoot>,
}

impl TaskEngine for FirstOrderEngine {
    fn explore_task(
        &mut self,
        context: &mut ThreadContext,
        path: &[Decision],
        _hint: Option<&Hint>,
    ) -> Exploration {
        let (start, work) = (Instant::now(), context.get_work());
        context.record_statistics(Statistics { node_count: 1, ..Statistics::default() });
        let exploration =
            self.evaluate_node(context, path).unwrap_or_else(|_| Subtree::closed(0).into());
        context.add_work(start.elapsed().as_secs_f64() * 1e6 - (context.get_work() - work));
        self.root.balance_work(context.shared);
        exploration
    }
}

impl FirstOrderEngine {
    /// Fails if the node has no point within the threshold.
    fn evaluate_node(
        &self,
        context: &mut ThreadContext,
        path: &[Decision],
    ) -> Result<Exploration, Infeasible> {
        let (root, mut domain) = (&self.root, self.root.domain.clone());
        path.iter().try_for_each(|&decision| domain.tighten_bound(decision.into()))?;
        root.fix_columns(&mut domain, &root.solver, context.get_threshold())?;
        let cell = RefCell::new(&mut *context);
        let should_stop = || cell.borrow_mut().poll_request() == Request::Stop;
        let (solver, bound) =
            root.solve_region(&root.solver, &domain, ITERATION_LIMIT, &should_stop);
        if bound > context.get_threshold() {
            return Err(Infeasible);
        } else if context.poll_request() == Request::Stop {
            return Ok(Subtree::open(bound).into());
        }
        root.fix_columns(&mut domain, &solver, context.get_threshold())?;
        let mut candidates = self.list_candidates(&domain, solver.get_primal_values());
        let Some(&first) = candidates.first() else {
            return self.decide_fixed_node(context, domain, bound);
        };
        if root.count_open_entries(&domain) <= root.simplex_nonzero_count {
            let (lower, upper) = domain.get_integer_bounds();
            let sub_mip = SubMip::new(context, &root.problem, (&lower, &upper), SIMPLEX_WORK_LIMIT);
            if exhaust_region(context, &sub_mip) {
                return Err(Infeasible);
            }
        }
        // Strong branching is worth its time only where other threads would wait for a node.
        let idle_count = context.shared.lock_state().idle_count;
        candidates.truncate(if idle_count == 0 { 0 } else { CANDIDATE_LIMIT.min(idle_count + 1) });
        let probed = probe_candidates(context, root, (solver, domain, bound), candidates);
        let (branch, child_bounds) = probed.unwrap_or((first, [bound; 2]));
        tracing::debug!(depth = path.len(), bound, ?child_bounds, "first-order node");
        let create_child = |bound: f64| match bound > context.get_threshold() {
            true => SubtreeNode::Closed { solution_count: 0 },
            false => SubtreeNode::Open { bound },
        };
        let [down, up] = child_bounds.map(create_child);
        let subtree = Subtree::try_from(vec![SubtreeNode::Branch(branch), down, up]);
        Ok(subtree.expect("a branch has two leaves").into())
    }

    /// Solves a node whose integer columns are all fixed.
    fn decide_fixed_node(
        &self,
        context: &mut ThreadContext,
        domain: Domain,
        bound: f64,
    ) -> Result<Exploration, Infeasible> {
        let problem = &self.root.problem;
        let relaxation = Relaxation::from_parts(problem, Simplex::new(problem), domain);
        let bound = bound.max(relaxation.solve_continuous_part(context).get_value());
        if bound > context.get_threshold() {
            return Err(Infeasible);
        }
        let mut exploration = Exploration::from(Subtree::open(bound));
        exploration.open_leaves[0].is_unsolvable = context.poll_request() != Request::Stop;
        Ok(exploration)
    }

    /// Returns a branch for each unfixed integer column, the most fractional and costly first.
    fn list_candidates(&self, domain: &Domain, values: &[f64]) -> Vec<Branch> {
        let problem = &self.root.problem;
        let create_candidate = |column: usize| {
            let (lower, upper) = (domain.get_lower()[column], domain.get_upper()[column]);
            let value = values[column].clamp(lower, upper);
            let fractionality = (value - value.round()).abs();
            let score = fractionality * fractionality * (1.0 + problem.objective[column].abs());
            (score, Branch { column: column as u32, value: value.floor().min(upper - 1.0) as i64 })
        };
        let mut candidates: Vec<_> = (0..problem.column_count())
            .filter(|&column| problem.is_integer[column] && !domain.is_fixed(column))
            .map(create_candidate)
            .collect();
        candidates.sort_by(|first, second| second.0.total_cmp(&first.0));
        candidates.into_iter().map(|candidate| candidate.1).collect()
    }
}
