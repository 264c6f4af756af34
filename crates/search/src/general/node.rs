//! The evaluation of one node: propagate, solve, certify, fix, and branch.

use std::sync::{Arc, atomic::Ordering::Relaxed};

use shunter_engine::{Branching, NodeResult, SearchContext, Submission};
use shunter_model::Problem;
use shunter_relax::{CertifiedBound, Limits, LpStatus, State, widen_problem};
use shunter_tree::{Branch, Side};

use super::{
    GeneralEngine, branching::Choice, exact_node::solve_node_exactly, hint::BranchingPoint,
    kernel::schedule_kernel,
};
use crate::{
    count::bisect_range,
    domain::Infeasible,
    least_violation::MAX_VIOLATION,
    relaxation::{Fractional, INTEGRALITY_TOLERANCE, Relaxation},
};

/// With slower iterations, the first node of a task reports its bound before it branches.
const SLOW_ITERATION_WORK: f64 = 20.0;

/// A shallower dive is not suspected of following a ray.
const MIN_RAY_DEPTH: usize = 10;

/// The simplex method can cycle on rows that are dependent up to their rounding. After this many iterations
/// for each row and column, a node of such a model solves its widened LP instead.
const MAX_ITERATIONS_PER_VARIABLE: u64 = 4;

impl GeneralEngine {
    /// An error means that the node holds no point of interest.
    pub(super) fn process_node(
        &mut self,
        context: &mut dyn SearchContext,
    ) -> Result<NodeResult, Infeasible> {
        self.propagate_entry()?;
        if self.shared.signals.are_short_rows_exact.load(Relaxed) {
            self.relaxation
                .lp
                .reduce_short_row_tolerances(self.shared.signals.short_row_share.load());
        }
        if self.shared.signals.has_inexact_point.load(Relaxed) {
            self.relaxation.raise_accuracy();
        }
        if let Some(proofs) = &mut self.relaxation.proofs {
            proofs.propagate(&mut self.relaxation.domain, context.get_threshold())?;
        }
        let mut origin = self.entry.origin;
        loop {
            let status = self.solve_node_lp(context, origin.take())?;
            match status {
                LpStatus::Optimal => {}
                LpStatus::Interrupted => return Ok(self.postpone_node()),
                _ => return self.branch_without_lp(context, status),
            }
            if self.relaxation.lp.is_basic_solution_distant()
                && let Some(result) = self.branch_on_widened_solution(context)?
            {
                return Ok(result);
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
        let mut limits =
            Limits { objective_limit: context.get_threshold().next_up(), ..Limits::default() };
        if self.shared.leaf_budget.may_have_dependent_rows {
            let problem = self.relaxation.lp.get_problem();
            let variable_count = (problem.row_count() + problem.column_count()) as u64;
            limits.iteration_limit = MAX_ITERATIONS_PER_VARIABLE * variable_count;
        }
        let status = self.relaxation.solve_with_limits(context, limits);
        let iteration_count = self.relaxation.lp.get_iteration_count() - iteration_count;
        self.brancher.record_node_lp(iteration_count);
        self.plunge.record_iterations(iteration_count);
        if let Some((point, side)) = origin
            && matches!(status, LpStatus::Optimal | LpStatus::ObjectiveLimit)
        {
            let gain = self.relaxation.lp.get_objective_value() - point.objective;
            self.brancher.history.record_gain(point.fractional, side, gain);
        }
        if status == LpStatus::Interrupted {
            return Ok(status);
        }
        if let Some(key) = self.uncached_key.take() {
            self.root.bases.insert_basis(key, self.relaxation.lp.get_basis());
        }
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
            self.root.model.publish_node_sample(&self.relaxation);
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
        if self.entry.bound.get_value() > context.get_threshold() {
            return Err(Infeasible);
        }
        self.certify_node(context)?;
        // Rounding broke a row or raised the objective, as under a big-M coefficient.
        self.relaxation.collect_fractionals(0.0, &mut self.fractionals);
        let problem = &self.relaxation.problem;
        let Some(&fractional) = self.fractionals.iter().max_by(|first, second| {
            let [first, second] = [first, second].map(|fractional| {
                let values = problem.get_column(fractional.column).values.iter();
                let cost = problem.objective[fractional.column].abs();
                let largest = values.fold(cost, |largest, value| largest.max(value.abs()));
                largest * fractional.get_distance(fractional.get_nearest_side())
            });
            first.total_cmp(&second)
        }) else {
            return self.branch_without_lp(context, LpStatus::Optimal);
        };
        let branch = Branch { column: fractional.column as u32, value: fractional.floor as i64 };
        Ok(self.push_plain_branch(branch, fractional.get_nearest_side()))
    }

    /// Splits an integer column although the LP names none. This never closes a node on the word
    /// of an uncertified LP: only a single point is decided, by the verifier.
    fn branch_without_lp(
        &mut self,
        context: &mut dyn SearchContext,
        status: LpStatus,
    ) -> Result<NodeResult, Infeasible> {
        if let Some(result) = self.branch_on_exact_solution(context, status)? {
            return Ok(result);
        }
        if self.shared.leaf_budget.may_have_dependent_rows
            && let Some(result) = self.branch_on_widened_solution(context)?
        {
            return Ok(result);
        }
        let (problem, domain) = (&self.relaxation.problem, &self.relaxation.domain);
        let (lower, upper) = (domain.get_lower(), domain.get_upper());
        let values = self.relaxation.lp.get_column_values();
        // A value outside its bounds is the likeliest cause of a rejected solution.
        let get_excess =
            |column: usize| (lower[column] - values[column]).max(values[column] - upper[column]);
        let column = (0..problem.column_count())
            .filter(|&column| problem.is_integer[column] && !domain.is_fixed(column))
            .max_by(|&first, &second| get_excess(first).total_cmp(&get_excess(second)));
        if let Some(column) = column {
            return Ok(match bisect_range(column, lower[column], upper[column]) {
                Some(branch) if values[column] > branch.value as f64 + 0.5 => {
                    self.push_plain_branch(branch, Side::Up)
                }
                Some(branch) => self.push_plain_branch(branch, Side::Down),
                None => NodeResult::abandon_node(self.entry.bound),
            });
        }
        let is_decided = if self.relaxation.has_continuous_column {
            self.entry.bound = self.entry.bound.max(self.relaxation.solve_continuous_part(context));
            self.entry.bound.get_value() > context.get_threshold()
        } else {
            match context.submit_solution(lower) {
                Submission::Feasible { .. } => true,
                Submission::BelowBound => context.solve_leaf_exactly(lower),
                Submission::Rejected => {
                    problem.verify_solution(&mut lower.to_vec()).is_err()
                        // Postsolve may have computed the continuous columns too inaccurately.
                        || context.solve_leaf_exactly(lower)
                }
            }
        };
        if is_decided { Err(Infeasible) } else { Ok(NodeResult::abandon_node(self.entry.bound)) }
    }

    /// Bounds a node that only the tolerance makes feasible, by the LP whose limits include that tolerance.
    /// Returns `None` if that LP names no column to branch on.
    fn branch_on_widened_solution(
        &mut self,
        context: &mut dyn SearchContext,
    ) -> Result<Option<NodeResult>, Infeasible> {
        let (lower, upper) = self.relaxation.domain.get_integer_bounds();
        let (column_lower, column_upper) = (lower.into(), upper.into());
        let problem = Problem { column_lower, column_upper, ..self.relaxation.problem.clone() };
        let mut widened = Relaxation::new(&widen_problem(&problem, MAX_VIOLATION));
        widened.lp.refuse_inexact_points();
        let status = widened.solve_with_limits(context, Limits::default());
        self.entry.bound = self.entry.bound.max(widened.certify_bound(context));
        self.relaxation.add_work(widened.take_work());
        if self.entry.bound.get_value() > context.get_threshold() {
            return Err(Infeasible);
        }
        let mut fractionals = Vec::new();
        if status == LpStatus::Optimal {
            widened.collect_fractionals(INTEGRALITY_TOLERANCE, &mut fractionals);
            if fractionals.is_empty() {
                context.submit_solution(widened.lp.get_column_values());
                if self.entry.bound.get_value() > context.get_threshold() {
                    return Err(Infeasible);
                }
            }
        }
        let get_distance =
            |fractional: &Fractional| fractional.get_distance(fractional.get_nearest_side());
        let best = fractionals
            .into_iter()
            .max_by(|first, second| get_distance(first).total_cmp(&get_distance(second)));
        Ok(best.map(|fractional| {
            let branch =
                Branch { column: fractional.column as u32, value: fractional.floor as i64 };
            self.push_plain_branch(branch, fractional.get_nearest_side())
        }))
    }

    /// Returns `None` if the node needs no rational solve, or if that names no column to branch on.
    fn branch_on_exact_solution(
        &mut self,
        context: &mut dyn SearchContext,
        status: LpStatus,
    ) -> Result<Option<NodeResult>, Infeasible> {
        let (signals, Relaxation { problem, domain, .. }) =
            (&self.shared.signals, &self.relaxation);
        let columns = (0..problem.column_count())
            .filter(|&column| problem.is_integer[column] && !domain.is_fixed(column));
        // Below a node whose ray is not certified, the same ray would fail in every descendant.
        let is_needed = signals.has_inexact_point.load(Relaxed) || status == LpStatus::Infeasible;
        if !(is_needed && signals.are_short_rows_exact.load(Relaxed))
            || signals.has_exact_node_failed.load(Relaxed)
            || columns.clone().next().is_none()
        {
            return Ok(None);
        }
        let Some((bound, values)) = solve_node_exactly(
            &self.relaxation,
            signals.short_row_share.load(),
            &signals.is_finished,
        ) else {
            signals.has_exact_node_failed.store(true, Relaxed);
            return Ok(None);
        };
        if bound.get_value() > context.get_threshold() {
            return Err(Infeasible);
        }
        let get_distance = |column: usize| (values[column] - values[column].round()).abs();
        let fractionals = columns.filter(|&column| get_distance(column) > 0.0);
        match fractionals
            .max_by(|&first, &second| get_distance(first).total_cmp(&get_distance(second)))
        {
            Some(column) => {
                let fractional =
                    Fractional { column, value: values[column], floor: values[column].floor() };
                let branch = Branch { column: column as u32, value: fractional.floor as i64 };
                Ok(Some(self.push_plain_branch(branch, fractional.get_nearest_side())))
            }
            None => {
                context.submit_solution(&values);
                if bound.get_value() > context.get_threshold() { Err(Infeasible) } else { Ok(None) }
            }
        }
    }

    fn push_plain_branch(&mut self, branch: Branch, first_side: Side) -> NodeResult {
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
        if self.is_root_task && self.stack.get_depth() == 0 {
            let (domain, problem) = (&self.relaxation.domain, &self.relaxation.problem);
            (domain.iter_changes(self.root_trail_length..domain.get_trail_length()))
                .filter(|change| problem.is_integer[change.column as usize])
                .for_each(|change| self.learner.record_global_bound(change));
        }
        self.stack.push_frame(&self.relaxation, point, branching.child_bounds, child_starts);
        NodeResult::Branched(branching)
    }
}
