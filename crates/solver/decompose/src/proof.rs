//! The task that bounds one block, or some leaves of its tree, for one cost vector.

use bytes::Bytes;
use serde::{Deserialize, Serialize};
use shunter_acceptance::accept_solution;
use shunter_clock::Instant;
use shunter_first_order::{FirstOrderSolver, RunOptions};
use shunter_model::{Problem, SparseVector, decode_solution, encode_solution};
use shunter_relax::CertifiedBound;
use shunter_task::{SubMip, SubMipEffort, SubMipTree, TaskContext};
use shunter_tree::get_optimality_tolerance;

use crate::{
    costs::{BlockCosts, sum_bounds},
    neighbourhood::TaskLimits,
    structure::{Block, LinkOrigin, Structure},
};

/// The tolerances of all blocks sum to about this fraction of the job's.
const TOLERANCE_FRACTION: f64 = 0.25;
const LP_TOLERANCE: f64 = 1e-6;
const LP_ITERATION_LIMIT: u64 = 20_000;
const LP_TIME_DIVISOR: u32 = 8;
const MAX_MEAN_COUNT_COEFFICIENT: f64 = 1.5;

/// A sub-MIP minimizes `factor * costs + offset`, which tightens its absolute and relative tolerance.
#[derive(Clone, Copy, PartialEq, Serialize, Deserialize)]
pub(crate) struct Scaling {
    /// A power of two.
    pub factor: f64,
    pub offset: f64,
    /// See [`BlockCosts::correction`].
    pub correction: f64,
}

impl Scaling {
    pub fn scale_problem(self, problem: Problem) -> Problem {
        let objective = problem.objective.iter().map(|cost| cost * self.factor).collect();
        Problem { objective, objective_offset: self.offset, ..problem }
    }

    /// Converts a certified bound of the sub-MIP to one on the block's exact Lagrangian cost.
    pub fn convert_bound(self, bound: f64) -> CertifiedBound {
        let terms = [bound / self.factor, -self.offset / self.factor, self.correction];
        sum_bounds(terms.map(CertifiedBound::from_remote_bound))
    }
}

/// Some open leaves of a block's tree.
#[derive(Clone, Serialize, Deserialize)]
pub(crate) struct Region {
    pub tree: SubMipTree,
    pub scaling: Scaling,
}

#[derive(Serialize, Deserialize)]
pub(crate) struct ProofRequest {
    pub block: usize,
    pub multipliers: Vec<f64>,
    /// `None` for the whole block.
    pub region: Option<Region>,
    pub start: Option<Bytes>,
    /// An estimate of the magnitude of the job's optimum, or infinity.
    pub objective_magnitude: f64,
    pub is_lp_only: bool,
}

#[derive(Serialize, Deserialize)]
pub(crate) struct ProofResult {
    /// Certified for the region of the request.
    pub bound: f64,
    /// What is left of that region.
    pub region: Option<Region>,
    pub points: Vec<Bytes>,
}

/// Returns `block` with its Lagrangian costs, and [`BlockCosts::correction`].
pub(crate) fn build_block_problem(block: &Block, multipliers: &[f64]) -> (Problem, CertifiedBound) {
    let BlockCosts { costs, correction } = block.compute_costs(multipliers);
    (Problem { objective: costs.into(), ..block.problem.clone() }, correction)
}

/// Returns the terms of `block` in the linking rows that count something, such as a fleet.
pub(crate) fn list_branching_sums<'a>(
    structure: &Structure,
    block: &'a Block,
) -> Vec<SparseVector<'a>> {
    let is_model_row = |&index: &usize| matches!(structure.links[block.links[index]].origin, LinkOrigin::Row(row) if row < structure.problem.row_count());
    let is_count = |sum: &SparseVector| {
        let magnitude: f64 = sum.values.iter().map(|value| value.abs()).sum();
        sum.values.iter().all(|value| value.fract() == 0.0)
            && magnitude <= MAX_MEAN_COUNT_COEFFICIENT * sum.len() as f64
    };
    (0..block.links.len())
        .filter(is_model_row)
        .map(|index| block.coupling.get_row(index))
        .filter(is_count)
        .collect()
}

pub(crate) fn describe_proof<'a>(sub_mip: SubMip<'a>, sums: &'a [SparseVector]) -> SubMip<'a> {
    SubMip { effort: SubMipEffort::Proof, sums, ..sub_mip }
}

/// Returns a certified bound and an estimate of the LP optimum. Unlike the simplex method, a first-order
/// method takes a predictable time on a block with many cuts.
fn bound_relaxation(
    problem: &Problem,
    context: &dyn TaskContext,
    limits: TaskLimits,
) -> (CertifiedBound, f64) {
    let (mut solver, deadline) =
        (FirstOrderSolver::new(problem), Instant::now() + limits.time_limit / LP_TIME_DIVISOR);
    let should_stop = || limits.should_stop(context, deadline);
    let options = RunOptions {
        tolerance: LP_TOLERANCE,
        should_stop: Some(&should_stop),
        iteration_limit: LP_ITERATION_LIMIT,
        thread_count: 1,
    };
    solver.run(&options, |_| {});
    (solver.certify(), solver.get_progress().primal_objective)
}

impl ProofRequest {
    pub fn run_proof(
        &self,
        structure: &Structure,
        context: &mut dyn TaskContext,
        limits: TaskLimits,
    ) -> ProofResult {
        let block = &structure.blocks[self.block];
        let (problem, correction) = build_block_problem(block, &self.multipliers);
        let start = self.start.as_ref().and_then(|bytes| {
            let mut values = decode_solution(bytes, problem.column_count()).ok()?;
            accept_solution(&problem, &mut values).ok().map(|objective| (objective, values))
        });
        let lp = (self.is_lp_only || (start.is_none() && self.region.is_none()))
            .then(|| bound_relaxation(&problem, context, limits));
        let mut bound = sum_bounds([lp.map_or(CertifiedBound::TRIVIAL, |lp| lp.0), correction]);
        if self.is_lp_only {
            return ProofResult { bound: bound.get_value(), region: None, points: Vec::new() };
        }
        let estimate = start.as_ref().map(|start| start.0).or(lp.map(|lp| lp.1)).unwrap_or(0.0);
        let scaling = self.region.as_ref().map(|region| region.scaling).unwrap_or_else(|| {
            self.choose_scaling(estimate, structure.blocks.len() as f64, correction)
        });
        let (problem, sums) =
            (scaling.scale_problem(problem), list_branching_sums(structure, block));
        let result = context.solve_sub_mip(&SubMip {
            start: start.as_ref().map(|start| &*start.1),
            tree: self.region.as_ref().map(|region| &region.tree),
            // A single block is the problem of the job, whose own root has tried those engines.
            is_whole_search: block.links.is_empty() && structure.blocks.len() > 1,
            ..describe_proof(limits.create_sub_mip(&problem), &sums)
        });
        bound = bound.max(scaling.convert_bound(result.bound.get_value()));
        // The simplex method may not have finished the root.
        if !result.is_exhausted && result.tree.iter().all(|tree| tree.subtree.nodes().len() == 1) {
            let lp_bound = bound_relaxation(&problem, context, limits).0;
            bound = bound.max(scaling.convert_bound(lp_bound.get_value()));
        }
        let solutions = result.solutions.iter();
        ProofResult {
            bound: bound.get_value(),
            region: result.tree.map(|tree| Region { tree, scaling }),
            points: solutions.map(|solution| encode_solution(&solution.values).into()).collect(),
        }
    }

    /// `estimate` approximates the optimum of the block.
    fn choose_scaling(
        &self,
        estimate: f64,
        block_count: f64,
        correction: CertifiedBound,
    ) -> Scaling {
        let estimate = if estimate.is_finite() { estimate } else { 0.0 };
        let magnitude = self.objective_magnitude.min(block_count * estimate.abs());
        let share = TOLERANCE_FRACTION / block_count;
        let ratio = get_optimality_tolerance(0.0) / (share * get_optimality_tolerance(magnitude));
        let factor = (ratio.ceil() as u64).next_power_of_two() as f64;
        let offset = (factor * ((share * magnitude).copysign(estimate) - estimate)).round();
        Scaling { factor, offset, correction: correction.get_value() }
    }
}
