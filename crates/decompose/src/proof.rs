//! The task that bounds one block, or some leaves of its tree, for one cost vector.

use bytes::Bytes;
use serde::{Deserialize, Serialize};
use shunter_model::{Problem, decode_solution, encode_solution};
use shunter_relax::{CertifiedBound, Simplex};
use shunter_task::{SubMip, SubMipEffort, SubMipTree, TaskContext};
use shunter_tree::get_optimality_tolerance;

use crate::{
    costs::{BlockCosts, sum_bounds},
    neighbourhood::TaskLimits,
    structure::Structure,
};

/// The tolerances of all blocks sum to about this fraction of the job's.
const TOLERANCE_FRACTION: f64 = 0.25;

/// A sub-MIP minimizes `factor * costs + offset`, which tightens its absolute and relative tolerance.
#[derive(Clone, Copy, PartialEq, Serialize, Deserialize)]
pub(crate) struct Scaling {
    /// A power of two.
    factor: f64,
    offset: f64,
    /// See [`BlockCosts::correction`].
    correction: f64,
}

impl Scaling {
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
    /// The certified LP bound, for a request without a region.
    pub lp_bound: f64,
    /// What is left of the region.
    pub remainder: Option<Region>,
    pub points: Vec<Bytes>,
}

impl ProofRequest {
    pub fn run_proof(
        &self,
        structure: &Structure,
        context: &mut dyn TaskContext,
        limits: TaskLimits,
    ) -> ProofResult {
        let block = &structure.blocks[self.block];
        let BlockCosts { costs, correction } = block.compute_costs(&self.multipliers);
        let mut problem = Problem { objective: costs.into(), ..block.problem.clone() };
        let start = self.start.as_ref().and_then(|bytes| {
            let mut values = decode_solution(bytes, problem.column_count()).ok()?;
            problem.verify_solution(&mut values).ok().map(|objective| (objective, values))
        });
        let mut lp_bound = CertifiedBound::TRIVIAL;
        let scaling = self.region.as_ref().map(|region| region.scaling).unwrap_or_else(|| {
            let mut lp = Simplex::new(&problem);
            limits.solve_lp(context, &mut lp);
            let certificate = lp.certify(f64::INFINITY);
            if !certificate.uses_tolerance {
                lp_bound = sum_bounds([certificate.bound, correction]);
            }
            let estimate = start.as_ref().map_or(lp.get_objective_value(), |start| start.0);
            self.choose_scaling(estimate, structure.blocks.len() as f64, correction)
        });
        let lp_bound = lp_bound.get_value();
        if self.is_lp_only {
            return ProofResult { bound: lp_bound, lp_bound, remainder: None, points: Vec::new() };
        }
        problem.objective = problem.objective.iter().map(|cost| cost * scaling.factor).collect();
        problem.objective_offset = scaling.offset;
        let result = context.solve_sub_mip(&SubMip {
            start: start.as_ref().map(|start| &*start.1),
            effort: SubMipEffort::Proof,
            tree: self.region.as_ref().map(|region| &region.tree),
            ..limits.create_sub_mip(&problem)
        });
        let tree = result.tree.filter(|tree| tree.subtree.count_open_leaves() > 0);
        let solutions = result.solutions.iter();
        ProofResult {
            bound: scaling.convert_bound(result.bound.get_value()).get_value().max(lp_bound),
            lp_bound,
            remainder: tree.map(|tree| Region { tree, scaling }),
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
