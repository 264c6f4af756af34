//! Turns approximate duals into a certified bound or a proof of infeasibility.

use shunter_model::Problem;
use shunter_relax::{CertifiedBound, Certifier, ReducedCosts};

use crate::dual_repair::DualRepair;
use crate::evaluation::Point;

/// Each loss quadruples the interval between two repairs toward distant bounds, up to this often.
const LOSS_LIMIT: u32 = 3;

#[derive(Clone, Debug)]
pub struct Certification {
    repair: DualRepair,
    certifier: Certifier,
    /// The consecutive losses of the repair toward distant bounds, and the certifications that skip it.
    loss_count: u32,
    skip_count: u32,
    /// The last duals, after their repair.
    pub duals: Vec<f64>,
    pub farkas_ray: Vec<f64>,
    /// The best one so far.
    pub bound: CertifiedBound,
    /// The reduced costs behind `bound`.
    pub reduced_costs: ReducedCosts,
}

impl Certification {
    pub fn new(problem: &Problem) -> Self {
        Self {
            repair: DualRepair::new(problem),
            certifier: Certifier::new(problem),
            loss_count: 0,
            skip_count: 0,
            duals: Vec::new(),
            farkas_ray: vec![0.0; problem.row_count()],
            bound: CertifiedBound::TRIVIAL,
            reduced_costs: ReducedCosts::default(),
        }
    }

    pub fn discard_bound(&mut self) {
        (self.bound, self.reduced_costs) = (CertifiedBound::TRIVIAL, ReducedCosts::default());
    }

    pub fn is_infeasible(&self) -> bool {
        self.bound.reaches(f64::INFINITY)
    }

    /// Repairing toward distant bounds may lose, and then also takes long. It is tried beside the plain
    /// repair, and ever more rarely while it loses.
    pub fn certify_duals(&mut self, problem: &Problem, bounds: (&[f64], &[f64]), point: &Point) {
        let plain_bound = self.certify_repaired_duals(problem, bounds, point, None);
        if self.skip_count > 0 {
            self.skip_count -= 1;
        } else if self.repair.has_distant_bound(bounds, &point.primal) {
            let bound = self.certify_repaired_duals(problem, bounds, point, Some(&point.primal));
            self.loss_count =
                if bound >= plain_bound { 0 } else { LOSS_LIMIT.min(self.loss_count + 1) };
            self.skip_count = (1 << (2 * self.loss_count)) - 1;
        }
    }

    fn certify_repaired_duals(
        &mut self,
        problem: &Problem,
        bounds: (&[f64], &[f64]),
        point: &Point,
        primal: Option<&[f64]>,
    ) -> CertifiedBound {
        self.duals.clone_from(&point.duals);
        self.repair.repair(problem, bounds, primal, 1.0, &mut self.duals);
        let bound = self.certifier.certify_duals(bounds.0, bounds.1, &self.duals);
        if bound > self.bound {
            (self.bound, self.reduced_costs) = (bound, self.certifier.get_reduced_costs().clone());
        }
        bound
    }

    /// Takes over what `old` has learned about a problem with the same columns and other cuts.
    pub fn inherit_state(&mut self, old: &Self) {
        self.certifier.inherit_implied_bounds(&old.certifier);
        (self.loss_count, self.skip_count) = (old.loss_count, old.skip_count);
    }

    /// Repairs and certifies `farkas_ray`.
    pub fn certify_ray(&mut self, problem: &Problem, (lower, upper): (&[f64], &[f64])) {
        self.repair.repair(problem, (lower, upper), None, 0.0, &mut self.farkas_ray);
        self.bound = self.bound.max(self.certifier.certify_ray(lower, upper, &self.farkas_ray));
    }

    pub fn certify_crossed_bounds(&mut self, problem: &Problem, (lower, upper): (&[f64], &[f64])) {
        let rows = problem.row_lower.iter().zip(problem.row_upper.iter());
        if lower.iter().zip(upper).chain(rows).any(|(lower, upper)| lower > upper) {
            self.bound = CertifiedBound::INFEASIBLE;
            self.farkas_ray.fill(0.0);
        }
    }
}
