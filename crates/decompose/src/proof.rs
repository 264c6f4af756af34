//! The task that bounds one block, or some leaves of its tree, for one cost vector.

use bytes::Bytes;
use serde::{Deserialize, Serialize};
use shunter_model::{Problem, SparseVector, decode_solution, encode_solution};
use shunter_relax::{CertifiedBound, Simplex};
use shunter_task::{SubMip, SubMipEffort, SubMipTree, TaskContext};
use shunter_tree::get_optimality_tolerance;

use crate::{
    costs::{BlockCosts, sum_bounds},
    neighbourhood::TaskLimits,
    structure::{Block, LinkOrigin, Structure},
};

/// The tolerances of all blocks sum to about this fraction of the job's.
const TOLERANCE_FRACTION: f64 = 0.25;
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
            problem.verify_solution(&mut values).ok().map(|objective| (objective, values))
        });
        let (mut lp_bound, mut estimate) =
            (CertifiedBound::TRIVIAL, start.as_ref().map_or(0.0, |start| start.0));
        if self.is_lp_only || (start.is_none() && self.region.is_none()) {
            let mut lp = Simplex::new(&problem);
            limits.solve_lp(context, &mut lp);
            let certificate = lp.certify(f64::INFINITY);
            if !certificate.uses_tolerance {
                lp_bound = sum_bounds([certificate.bound, correction]);
            }
            estimate = lp.get_objective_value();
        }
        let lp_bound = lp_bound.get_value();
        if self.is_lp_only {
            return ProofResult { bound: lp_bound, region: None, points: Vec::new() };
        }
        let scaling = self.region.as_ref().map(|region| region.scaling).unwrap_or_else(|| {
            self.choose_scaling(estimate, structure.blocks.len() as f64, correction)
        });
        let (problem, sums) =
            (scaling.scale_problem(problem), list_branching_sums(structure, block));
        let result = context.solve_sub_mip(&SubMip {
            start: start.as_ref().map(|start| &*start.1),
            tree: self.region.as_ref().map(|region| &region.tree),
            ..describe_proof(limits.create_sub_mip(&problem), &sums)
        });
        let solutions = result.solutions.iter();
        ProofResult {
            bound: scaling.convert_bound(result.bound.get_value()).get_value().max(lp_bound),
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
