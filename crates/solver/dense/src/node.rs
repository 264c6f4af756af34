//! The work at one node: solve, certify, fix by reduced cost, and branch.

use shunter_engine::{SearchContext, Submission};
use shunter_model::Problem;
use shunter_relax::CertifiedBound;

use crate::{
    branching::{select_branch, select_fallback_branch},
    certificate::Certificate,
    enumeration::{EnumeratedNode, Enumeration},
    frame::Frame,
    local_model::{INTEGER_LIMIT, LocalModel},
    primal::refine_primal_values,
    simd::{LANE_COUNT, Simd},
    simplex::{DualSimplex, PRIMAL_TOLERANCE, Termination},
    tableau::get_bit,
};

/// Duals are refined if the bound misses the threshold by less than this, in local units.
const REFINEMENT_DISTANCE: f64 = 1e-4;

const REFINEMENT_STEP_LIMIT: usize = 2;

/// The primal tolerance for a basis whose solution is a candidate with continuous columns.
const CANDIDATE_PRIMAL_TOLERANCE: f32 = 1e-9;
/// The noise that remains in a refined value.
const REFINED_VALUE_ERROR: f64 = 1e-9;

/// Heuristic passes below this fixing fraction find many solutions, each of which fails
/// enumerations.
const MIN_ENUMERATION_FRACTION: f64 = 0.1;

/// A heuristic pass enumerates the flips whose total is within this many times its fixing limit.
const ENUMERATION_GAP_FACTOR: f64 = 2.5;

#[derive(Clone, Copy, Debug)]
pub enum NodeOutcome {
    Closed {
        has_solution: bool,
    },
    /// The branch is in the frame.
    Branched(CertifiedBound),
    /// The tableau is too inaccurate to close the node or to branch on it.
    Failed(CertifiedBound),
    /// Only the rounding error of the certificate keeps the node open, so no branch would help.
    Tied(CertifiedBound),
}

impl NodeOutcome {
    pub const PRUNED: Self = Self::Closed { has_solution: false };
}

/// How nodes are reduced and ordered.
#[derive(Clone, Copy, Debug)]
pub struct Strategy {
    /// A column is fixed if its reduced cost exceeds this part of the gap. Below 1 that is
    /// heuristic.
    pub fixing_fraction: f64,
    /// The up child comes first if the fraction of the branching column exceeds this.
    pub rounding_point: f32,
}

impl Strategy {
    pub const EXACT: Self = Self { fixing_fraction: 1.0, rounding_point: 0.5 };
}

impl Default for Strategy {
    fn default() -> Self {
        Self::EXACT
    }
}

/// The scratch space of all nodes.
#[derive(Debug, Default)]
pub struct NodeSolver {
    simplex: DualSimplex,
    certificate: Certificate,
    pub enumeration: Enumeration,
    pub strategy: Strategy,
    local_values: Vec<f64>,
    candidate: Vec<f64>,
}

#[inline(always)]
fn get_iteration_limit(model: &LocalModel) -> usize {
    100 + 20 * model.row_count()
}

/// Converts an objective value of the problem to the units of the tableau.
#[inline(always)]
fn convert_to_local(model: &LocalModel, objective: f64) -> f64 {
    (objective - model.objective_offset) * model.objective_factor
}

impl NodeSolver {
    pub fn new(problem: &Problem) -> Self {
        let mut solver = Self::default();
        solver.simplex.reserve(problem.column_count());
        solver.certificate.reserve(problem.column_count(), problem.row_count());

        solver
    }

    pub fn get_pivot_count(&self) -> u64 {
        self.simplex.total_pivot_count
    }

    /// Solves a frame that holds a slack basis. The long way from there leaves errors in the basic
    /// values and the objective, which are recomputed before the node is evaluated.
    #[inline(always)]
    pub fn solve_new_frame<S: Simd>(
        &mut self,
        simd: S,
        frame: &mut Frame,
        model: &LocalModel,
        context: &mut dyn SearchContext,
    ) -> NodeOutcome {
        if let Termination::Optimal = self.solve_fully(simd, frame, model, PRIMAL_TOLERANCE) {
            refine_primal_values(
                &mut frame.tableau,
                model,
                &frame.bounds,
                1,
                &mut self.local_values,
            );
            let terms =
                model.costs.iter().zip(&self.local_values).map(|(cost, value)| cost * value);
            frame.tableau.objective = terms.sum();
        }
        frame.tableau.pivot_count = 0;
        self.solve_node(simd, frame, model, context)
    }

    #[inline(always)]
    pub fn solve_node<S: Simd>(
        &mut self,
        simd: S,
        frame: &mut Frame,
        model: &LocalModel,
        context: &mut dyn SearchContext,
    ) -> NodeOutcome {
        let threshold = context.get_threshold();
        let (limit, iteration_limit) =
            (convert_to_local(model, threshold), get_iteration_limit(model));
        let tableau = &mut frame.tableau;
        let termination =
            self.simplex.solve(simd, tableau, model, limit, PRIMAL_TOLERANCE, iteration_limit);
        match termination {
            Termination::Optimal => self.certificate.read_duals(tableau, model),
            Termination::ObjectiveLimit(ray, step) => {
                let ray = (ray, &self.simplex.pivot_row[..]);
                self.certificate.read_ray(simd, (tableau, model), ray, 1.0, step);
            }
            _ => return self.solve_with_refinement(simd, frame, model, context),
        }
        let bound = self.certificate.certify_bound(simd, model, &frame.bounds);
        if bound.get_value() > threshold {
            return NodeOutcome::PRUNED;
        }
        let gap = (threshold - bound.get_value()) * model.objective_factor;
        if matches!(termination, Termination::Optimal)
            && gap > REFINEMENT_DISTANCE
            && !has_drifted(frame, model, bound, threshold)
            && let Some(outcome) = self.split_node(simd, frame, model, bound, threshold)
        {
            return outcome;
        }
        self.solve_with_refinement(simd, frame, model, context)
    }

    /// Fixes columns by the last certificate, which gave `bound`. Then enumerates the node, or
    /// stores a branch in `frame`. Returns `None` if the basic solution is integral.
    #[inline(always)]
    fn split_node<S: Simd>(
        &mut self,
        simd: S,
        frame: &mut Frame,
        model: &LocalModel,
        bound: CertifiedBound,
        threshold: f64,
    ) -> Option<NodeOutcome> {
        let Strategy { fixing_fraction, rounding_point } = self.strategy;
        let gap = (threshold - bound.get_value()) * model.objective_factor;
        self.fix_by_reduced_cost(simd, frame, model, gap * fixing_fraction);
        frame.branch = select_branch(simd, &frame.tableau, &frame.bounds, rounding_point)?;
        let gap = gap * (ENUMERATION_GAP_FACTOR * fixing_fraction).min(1.0);
        let is_empty = fixing_fraction > MIN_ENUMERATION_FRACTION
            && self.enumeration.is_worthwhile(simd, &frame.tableau, model, gap)
            && self.enumeration.prove_empty(
                simd,
                &EnumeratedNode {
                    model,
                    bounds: &frame.bounds,
                    reduced_costs: &self.certificate.reduced_costs,
                    gap,
                    objective_limit: convert_to_local(model, threshold),
                },
            );
        Some(if is_empty { NodeOutcome::PRUNED } else { NodeOutcome::Branched(bound) })
    }

    /// Tightens the nonbasic integer columns whose full step costs more than `gap`, which is the
    /// distance from the last certified bound to the threshold.
    #[inline(always)]
    fn fix_by_reduced_cost<S: Simd>(
        &self,
        simd: S,
        frame: &mut Frame,
        model: &LocalModel,
        gap: f64,
    ) {
        // Covers the rounding of `gap` and of the division below.
        let gap = gap * (1.0 + 4.0 * f64::EPSILON);
        let (lower, upper) = (&mut *frame.bounds.lower, &mut *frame.bounds.upper);
        let reduced_costs = &*self.certificate.reduced_costs;
        // Descending order, because the last column replaces a dropped one.
        for index in (0..frame.tableau.get_group_count()).rev() {
            let group = &frame.tableau.columns[index];
            let step_costs = simd.mul(simd.load(&group.costs), simd.load(&group.ranges));
            let mut candidates =
                simd.compare_greater(step_costs, simd.splat(gap as f32)) & !group.slack_mask;
            while candidates != 0 {
                let lane = candidates.ilog2() as usize;
                candidates ^= 1 << lane;
                let group = &mut frame.tableau.columns[index];
                let column = usize::from(group.variables[lane]);
                let is_at_upper = get_bit(group.at_upper_mask, lane);
                let cost = reduced_costs[column] * [1.0, -1.0][usize::from(is_at_upper)];
                if !model.columns[column].is_integer {
                    continue;
                }
                if cost > gap {
                    let value = [lower[column], upper[column]][usize::from(is_at_upper)];
                    (lower[column], upper[column]) = (value, value);
                    frame.tableau.drop_column(simd, index * LANE_COUNT + lane);
                    continue;
                }
                let range = (gap / cost).floor();
                if cost > 0.0 && range < (upper[column] - lower[column]).min(INTEGER_LIMIT) {
                    // A range of zero would need `cost > gap`.
                    let (low, high) = (lower[column], upper[column]);
                    (lower[column], upper[column]) =
                        [(low, low + range), (high - range, high)][usize::from(is_at_upper)];
                    simd.set_lane(&mut group.ranges, lane, range as f32);
                }
            }
        }
    }

    /// Solves without an objective limit. Not inlined, so that the common path stays small.
    #[inline(never)]
    fn solve_fully<S: Simd>(
        &mut self,
        simd: S,
        frame: &mut Frame,
        model: &LocalModel,
        tolerance: f32,
    ) -> Termination {
        let (tableau, iteration_limit) = (&mut frame.tableau, get_iteration_limit(model));
        simd.vectorize(
            #[inline(always)]
            || self.simplex.solve(simd, tableau, model, f64::INFINITY, tolerance, iteration_limit),
        )
    }

    /// Solves without an objective limit, and certifies with refined duals. Returns an infinite
    /// bound for an infeasible node, and whether the basis is optimal.
    #[inline(always)]
    fn solve_and_refine<S: Simd>(
        &mut self,
        simd: S,
        frame: &mut Frame,
        model: &LocalModel,
        tolerance: f32,
    ) -> (CertifiedBound, bool) {
        let termination = self.solve_fully(simd, frame, model, tolerance);
        let (tableau, bounds) = (&frame.tableau, &frame.bounds);
        if let Termination::Infeasible(ray) = termination {
            self.certificate.read_ray(
                simd,
                (tableau, model),
                (ray, &self.simplex.pivot_row),
                0.0,
                1.0,
            );
            for _ in 0..=REFINEMENT_STEP_LIMIT {
                let bound = self.certificate.certify_infeasibility(simd, model, bounds);
                if bound != CertifiedBound::TRIVIAL {
                    return (bound, false);
                }
                self.certificate.refine_duals(tableau, model, bounds, Some(ray));
            }
        }
        self.certificate.read_duals(tableau, model);
        let mut bound = CertifiedBound::TRIVIAL;
        for step in 0..=REFINEMENT_STEP_LIMIT {
            if step > 0 {
                self.certificate.refine_duals(tableau, model, bounds, None);
            }
            bound = self.certificate.certify_bound(simd, model, bounds);
            let loss = tableau.objective - convert_to_local(model, bound.get_value());
            if step > 0 && loss < REFINEMENT_DISTANCE {
                break;
            }
        }
        (bound, matches!(termination, Termination::Optimal))
    }

    /// Handles the nodes that need double precision: ties with the threshold, Farkas rays and
    /// integral solutions.
    #[inline(never)]
    fn solve_with_refinement<S: Simd>(
        &mut self,
        simd: S,
        frame: &mut Frame,
        model: &LocalModel,
        context: &mut dyn SearchContext,
    ) -> NodeOutcome {
        simd.vectorize(
            #[inline(always)]
            || {
                let mut bound = CertifiedBound::TRIVIAL;
                for tolerance in [PRIMAL_TOLERANCE, CANDIDATE_PRIMAL_TOLERANCE] {
                    let is_optimal;
                    (bound, is_optimal) = self.solve_and_refine(simd, frame, model, tolerance);
                    let threshold = context.get_threshold();
                    if bound.get_value() > threshold {
                        return NodeOutcome::PRUNED;
                    } else if !is_optimal && tolerance == CANDIDATE_PRIMAL_TOLERANCE {
                        break;
                    } else if !is_optimal || has_drifted(frame, model, bound, threshold) {
                        return NodeOutcome::Failed(bound);
                    } else if self.is_tie_unresolved(frame, model, bound, threshold) {
                        return NodeOutcome::Tied(bound);
                    } else if let Some(outcome) =
                        self.split_node(simd, frame, model, bound, threshold)
                    {
                        return outcome;
                    }
                    let has_solution = self.submit_candidate(frame, model, context);
                    if bound.get_value() > context.get_threshold() {
                        return NodeOutcome::PRUNED;
                    } else if has_solution && model.columns.iter().any(|local| !local.is_integer) {
                        // The completion has a worse objective, so single precision misjudges this node.
                        return NodeOutcome::Failed(bound);
                    } else if has_solution {
                        break;
                    }
                }
                let threshold = context.get_threshold();
                if self.is_tie_unresolved(frame, model, bound, threshold) {
                    return NodeOutcome::Tied(bound);
                }
                self.branch_on_integral_node(frame, model, context, bound)
            },
        )
    }

    /// Returns whether `bound` misses `threshold` by no more than the rounding error of its certificate.
    /// Branching does not narrow the continuous columns that cause that error, so it would enumerate.
    #[inline(always)]
    fn is_tie_unresolved(
        &self,
        frame: &Frame,
        model: &LocalModel,
        bound: CertifiedBound,
        threshold: f64,
    ) -> bool {
        let gap = (threshold - bound.get_value()) * model.objective_factor;
        model.columns.iter().any(|local| !local.is_integer)
            && gap <= 2.0 * self.certificate.estimate_rounding_loss(model, &frame.bounds)
    }

    /// Submits the rounded basic solution, and returns whether it is feasible.
    #[inline(always)]
    fn submit_candidate(
        &mut self,
        frame: &mut Frame,
        model: &LocalModel,
        context: &mut dyn SearchContext,
    ) -> bool {
        refine_primal_values(&mut frame.tableau, model, &frame.bounds, 3, &mut self.local_values);
        model.restore_point(&self.local_values, &mut self.candidate);
        matches!(context.submit_solution(&self.candidate), Submission::Feasible { .. })
    }

    fn branch_on_integral_node(
        &mut self,
        frame: &mut Frame,
        model: &LocalModel,
        context: &mut dyn SearchContext,
        bound: CertifiedBound,
    ) -> NodeOutcome {
        let has_continuous_column = model.columns.iter().any(|local| !local.is_integer);
        let is_fractional = |column: usize| {
            let value = self.local_values[column];
            (value - value.round()).abs() > REFINED_VALUE_ERROR
        };
        // If the integer columns are integral, continuous ones weaken the bound, and branching would enumerate.
        if let Some(branch) = select_fallback_branch(model, &frame.bounds, &self.local_values)
            && (!has_continuous_column || is_fractional(branch.column as usize))
        {
            frame.branch = branch;
            return NodeOutcome::Branched(bound);
        }
        if has_continuous_column {
            return NodeOutcome::Failed(bound);
        }
        // The region is one point.
        model.restore_point(&frame.bounds.lower, &mut self.candidate);
        match context.submit_solution(&self.candidate) {
            Submission::Feasible { objective } => {
                NodeOutcome::Closed { has_solution: objective <= context.get_threshold() }
            }
            Submission::Rejected => NodeOutcome::Failed(bound),
        }
    }
}

/// Returns whether the certified `bound` is much weaker than the tableau claims.
#[inline(always)]
fn has_drifted(frame: &Frame, model: &LocalModel, bound: CertifiedBound, threshold: f64) -> bool {
    if bound == CertifiedBound::TRIVIAL {
        // An infinite column bound is the cause. Branching needs no bound, and only a new threshold
        // can imply a finite one.
        return threshold < model.threshold;
    }
    let gap = (threshold - bound.get_value()) * model.objective_factor;
    let loss = frame.tableau.objective - convert_to_local(model, bound.get_value());
    let tolerance = 1e-3 + 0.05 * gap.min(1.0 + frame.tableau.objective.abs());
    loss.is_nan() || loss > tolerance
}
