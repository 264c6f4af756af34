//! The evaluation of one node: propagate, solve, certify, fix, and branch.

use std::sync::{Arc, atomic::Ordering::Relaxed};

use shunter_engine::{Branching, NodeResult, SearchContext};
use shunter_relax::{CertifiedBound, Limits, LpStatus, State};
use shunter_tree::{Branch, Side};

use super::{
    GeneralEngine, branching::Choice, hint::BranchingPoint, kernel::schedule_kernel,
    preparation::Deferral,
};
use crate::{
    domain::Infeasible,
    relaxation::{Fractional, INTEGRALITY_TOLERANCE},
};

/// With slower iterations, the first node of a task reports its bound before it branches.
const SLOW_ITERATION_WORK: f64 = 20.0;

/// A shallower dive is not suspected of following a ray.
const MIN_RAY_DEPTH: usize = 10;

/// If rounding an integer column changes no row by more, its fraction is noise and a branch gains nothing.
const MIN_ROUNDING_CHANGE: f64 = 1e-9;

impl GeneralEngine {
    /// An error means that the node holds no point of interest.
    pub(super) fn process_node(
        &mut self,
        context: &mut dyn SearchContext,
    ) -> Result<NodeResult, Infeasible> {
        self.propagate_entry()?;
        if self.shared.signals.needs_accurate_lp.load(Relaxed) {
            self.relaxation.raise_accuracy();
        }
        if let Some(proofs) = &mut self.relaxation.proofs {
            proofs.propagate(&mut self.relaxation.domain, context.get_threshold())?;
        }
        if let Some(Deferral::Interrupted(bound)) = self.advance.deferral {
            self.entry.bound = self.entry.bound.max(bound);
            self.prune_by_bound(context)?;
            return Ok(self.defer_node(false));
        }
        let mut origin = self.entry.origin;
        loop {
            let status = self.solve_node_lp(context, origin.take())?;
            match status {
                LpStatus::Optimal => {}
                LpStatus::Interrupted => return Ok(self.postpone_node()),
                _ => return self.decide_accurately(context),
            }
            if self.advance.deferral.is_some() {
                return Ok(self.defer_node(true));
            }
            let trail_length = self.relaxation.domain.get_trail_length();
            self.relaxation.fix_by_reduced_costs(context.get_threshold())?;
            if self.relaxation.is_solution_cut_off(trail_length) {
                continue;
            }
            self.relaxation.collect_fractionals(INTEGRALITY_TOLERANCE, &mut self.fractionals);
            if self.fractionals.is_empty() {
                return self.process_integral_solution(context);
            }
            if let Some(result) = self.branch_on_fractional(context)? {
                return Ok(result);
            }
        }
    }

    fn propagate_entry(&mut self) -> Result<(), Infeasible> {
        if self.entry.is_infeasible {
            return Err(Infeasible);
        }
        let trail_length = self.relaxation.domain.get_trail_length();
        let result = self.relaxation.domain.propagate();
        if let Some((point, side)) = self.entry.origin {
            let inference_count = self.relaxation.domain.get_trail_length() - trail_length;
            self.brancher.history.record_inferences(point.fractional.column, side, inference_count);
        }
        result
    }

    /// Solves and certifies the LP. `origin` is the branch whose pseudocost the result updates.
    fn solve_node_lp(
        &mut self,
        context: &mut dyn SearchContext,
        origin: Option<(BranchingPoint, Side)>,
    ) -> Result<LpStatus, Infeasible> {
        let iteration_count = self.relaxation.lp.get_iteration_count();
        let status = self.relaxation.solve_lp(context);
        let iteration_count = self.relaxation.lp.get_iteration_count() - iteration_count
            + std::mem::take(&mut self.advance.iteration_count);
        if !std::mem::take(&mut self.advance.is_resumed) {
            self.brancher.record_node_lp(iteration_count);
        }
        self.plunge.record_iterations(iteration_count);
        let objective =
            self.advance.objective.take().unwrap_or(self.relaxation.lp.get_objective_value());
        if let Some((point, side)) = origin
            && matches!(status, LpStatus::Optimal | LpStatus::ObjectiveLimit)
        {
            self.brancher.history.record_gain(point.fractional, side, objective - point.objective);
        }
        if status == LpStatus::Interrupted {
            return Ok(status);
        }
        self.cache_basis();
        self.certify_node(context).inspect_err(|_| {
            self.relaxation.learn_from_pruned_node(status, context.get_threshold());
        })?;
        if status != LpStatus::ObjectiveLimit {
            return Ok(status);
        }
        // The certificate fell short of the limit by its rounding error. More pivots raise it.
        let status = self.relaxation.solve_with_limits(context, Limits::default());
        self.certify_node(context)?;
        Ok(status)
    }

    fn certify_node(&mut self, context: &mut dyn SearchContext) -> Result<(), Infeasible> {
        self.entry.bound = self.entry.bound.max(self.relaxation.certify_bound(context));
        self.prune_by_bound(context)
    }

    pub(super) fn prune_by_bound(&self, context: &dyn SearchContext) -> Result<(), Infeasible> {
        if self.entry.bound.get_value() > context.get_threshold() {
            Err(Infeasible)
        } else {
            Ok(())
        }
    }

    /// Returns `None` if strong branching tightened a bound, so that the LP has to be solved again.
    fn branch_on_fractional(
        &mut self,
        context: &mut dyn SearchContext,
    ) -> Result<Option<NodeResult>, Infeasible> {
        if self.stack.get_depth() == 0 {
            self.root.model.publish_node_sample(
                &self.relaxation,
                &self.sums.layout,
                self.cuts.is_none(),
            );
            schedule_kernel(&self.shared, &self.relaxation, &self.root.model.columns);
            if self.relaxation.get_iteration_work() > SLOW_ITERATION_WORK {
                context.raise_task_bound(self.entry.bound.get_value());
            }
        }
        let objective = self.relaxation.lp.get_objective_value();
        let depth = self.task_depth + self.stack.get_depth();
        let state = self.stack.save_lp_state(&mut self.relaxation);
        let choice = self.brancher.select_branch(
            &mut self.relaxation,
            state,
            depth,
            &self.fractionals,
            &self.learner.activity,
            context,
        )?;
        let Some(Choice { fractional, first_side, child_bounds, child_starts }) = choice else {
            return Ok(None);
        };
        let branch = Branch { column: fractional.column as u32, value: fractional.floor as i64 };
        let first_side = self.find_side_toward_zero(fractional).unwrap_or(first_side);
        let point = Some(BranchingPoint { objective, fractional });
        Ok(Some(self.push_branch(
            Branching { branch, first_side, child_bounds },
            point,
            child_starts,
        )))
    }

    /// Returns the other side if a column is unbounded away from zero. Taking the unbounded side
    /// first can follow a ray of zero cost forever.
    fn find_side_toward_zero(&self, Fractional { column, value, .. }: Fractional) -> Option<Side> {
        let domain = &self.relaxation.domain;
        let (side, far_bound) = if value > 0.0 {
            (Side::Down, domain.get_upper()[column])
        } else {
            (Side::Up, domain.get_lower()[column])
        };
        (far_bound.is_infinite() && self.stack.get_depth() > MIN_RAY_DEPTH).then_some(side)
    }

    fn process_integral_solution(
        &mut self,
        context: &mut dyn SearchContext,
    ) -> Result<NodeResult, Infeasible> {
        self.relaxation.submit_lp_solution(context);
        self.prune_by_bound(context)?;
        self.certify_node(context)?;
        // Rounding may have broken a row or raised the objective, as under a big-M coefficient.
        let values = self.relaxation.lp.get_column_values();
        match self.find_costliest_rounding(values, MIN_ROUNDING_CHANGE) {
            Some(fractional) => Ok(self.push_rounding_branch(fractional)),
            None => self.decide_accurately(context),
        }
    }

    pub(super) fn push_rounding_branch(&mut self, fractional: Fractional) -> NodeResult {
        let branch = Branch { column: fractional.column as u32, value: fractional.floor as i64 };
        self.push_plain_branch(branch, fractional.get_nearest_side())
    }

    pub(super) fn push_plain_branch(&mut self, branch: Branch, first_side: Side) -> NodeResult {
        self.stack.save_lp_state(&mut self.relaxation);
        let child_bounds = [CertifiedBound::TRIVIAL; 2];
        self.push_branch(Branching { branch, first_side, child_bounds }, None, [None, None])
    }

    fn push_branch(
        &mut self,
        mut branching: Branching,
        point: Option<BranchingPoint>,
        child_starts: [Option<Arc<State>>; 2],
    ) -> NodeResult {
        branching.child_bounds = branching.child_bounds.map(|bound| bound.max(self.entry.bound));
        if let Some(start) = self.root_task_start
            && self.stack.get_depth() == 0
        {
            let (domain, problem) = (&self.relaxation.domain, &self.relaxation.problem);
            (domain.iter_changes(start..domain.get_trail_length()))
                .filter(|change| problem.is_integer[change.column as usize])
                .for_each(|change| self.learner.record_global_bound(change));
        }
        self.stack.push_frame(&self.relaxation, point, branching.child_bounds, child_starts);
        NodeResult::Branched(branching)
    }
}
