//! Turns the result of a solve into a certified bound, with no more effort than the caller needs.

use super::{DUAL_TOLERANCE, Limits, LpStatus, Simplex};
use crate::{CertifiedBound, Precision, ReducedCosts};

/// A bound this close to the objective, relatively, is good enough for a node that stays open.
const ACCEPTABLE_LOSS: f64 = 1e-6;

/// The optimality tolerance of the re-solve that tightens a bound.
const POLISHING_TOLERANCE: f64 = 1e-12;

/// Dual repair gives each variable with one infinite bound a reduced cost of at least this.
const REPAIR_MARGIN: f64 = 2e-11;

const POLISHING_ITERATION_LIMIT: u64 = 200;

/// Dual repair is no longer tried after this many consecutive failures.
const REPAIR_FAILURE_LIMIT: u32 = 4;

/// A lower bound on the objective under the current column bounds. It is infinite if no point is feasible.
#[derive(Clone, Copy, Debug, PartialEq)]
pub struct Certificate {
    pub bound: CertifiedBound,
}

impl Simplex {
    /// Certifies the result of the last solve, whatever its status. If that result reaches
    /// `threshold` and the first bound does not, this works harder and may move to another optimal basis.
    pub fn certify(&mut self, threshold: f64) -> Certificate {
        Certificate { bound: self.certify_result(threshold) }
    }

    fn certify_result(&mut self, threshold: f64) -> CertifiedBound {
        if self.crossed_bound_count > 0 {
            self.certifier.clear_reduced_costs();
            return CertifiedBound::INFEASIBLE;
        }
        let bound = match (self.cached_bound, self.status) {
            (Some(bound), _) => bound,
            (None, Some(LpStatus::Infeasible)) => self.certify_ray(Precision::Plain),
            (None, _) => self.certify_basis(Precision::Plain),
        };
        self.cached_bound = Some(bound);
        let objective = self.get_objective_value();
        let acceptable = objective - ACCEPTABLE_LOSS * objective.abs().max(1.0);
        let target = if objective >= threshold { threshold } else { acceptable.min(threshold) };
        match self.status {
            Some(LpStatus::Infeasible) if !bound.reaches(threshold) => {
                self.strengthen_ray(threshold)
            }
            Some(LpStatus::Optimal) if !bound.reaches(target) => self.strengthen_bound(target),
            _ => bound,
        }
    }

    /// Returns the reduced costs of the last [`Self::certify`].
    pub fn get_reduced_costs(&self) -> &ReducedCosts {
        self.certifier.get_reduced_costs()
    }

    pub(super) fn certify_objective_limit(&mut self, limit: f64) -> bool {
        let bound = self.certify_basis(Precision::Plain);
        self.cached_bound = bound.reaches(limit).then_some(bound);
        self.cached_bound.is_some()
    }

    pub(super) fn certify_infeasibility(&mut self, limit: f64, precision: Precision) -> bool {
        self.cached_bound = Some(self.certify_ray(precision)).filter(|bound| bound.reaches(limit));
        self.cached_bound.is_some()
    }

    fn certify_basis(&mut self, precision: Precision) -> CertifiedBound {
        self.get_row_duals();
        self.certify_row_duals(precision)
    }

    fn certify_row_duals(&mut self, precision: Precision) -> CertifiedBound {
        self.certifier.set_precision(precision);
        self.certifier.certify_duals(&self.column_lower, &self.column_upper, &self.row_duals)
    }

    fn certify_ray(&mut self, precision: Precision) -> CertifiedBound {
        self.certifier.set_precision(precision);
        self.certifier.certify_ray(&self.column_lower, &self.column_upper, &self.farkas_ray)
    }

    fn strengthen_bound(&mut self, target: f64) -> CertifiedBound {
        let mut bound = self.certify_basis(Precision::Compensated);
        if bound.reaches(target) {
            return bound;
        }
        if self.repair_failure_count < REPAIR_FAILURE_LIMIT {
            bound = bound.max(self.certify_repaired_duals());
            if !bound.reaches(target) {
                bound = bound.max(self.certify_free_columns());
            }
            self.repair_failure_count =
                if bound.reaches(target) { 0 } else { self.repair_failure_count + 1 };
        }
        let is_optimal = self.polish_basis();
        self.publish_basic_values();
        bound = bound.max(self.certify_basis(Precision::Compensated));
        self.cached_bound = None;
        if bound.reaches(target) || !is_optimal {
            return bound;
        }
        bound.max(self.certify_corrected_duals(target))
    }

    /// Reoptimizes with a tight tolerance. Returns whether the final basis is optimal; it has a fresh
    /// factorization.
    fn polish_basis(&mut self) -> bool {
        let limits = Limits { iteration_limit: POLISHING_ITERATION_LIMIT, ..Limits::default() };
        self.recompute_solution();
        self.run_primal(POLISHING_TOLERANCE, &self.create_budget(&limits));
        self.is_factorized &= !self.solver.has_updates();
        self.recompute_solution();
        self.find_largest_dual_infeasibility() <= DUAL_TOLERANCE
    }

    /// Optimizes costs that favour the infinite side of each variable, so that the true reduced
    /// costs have the safe sign by more than their rounding error. Leaves the true costs.
    fn certify_repaired_duals(&mut self) -> CertifiedBound {
        for (_, index) in self.working_set.iter() {
            let variable = &mut self.variables[index];
            let open_side =
                f64::from(variable.upper.is_infinite()) - f64::from(variable.lower.is_infinite());
            variable.cost -= open_side * REPAIR_MARGIN * variable.cost.abs().max(1.0);
        }
        self.has_cost_changes = true;
        self.polish_basis();
        self.solve_duals(false);
        self.scaled.unscale_multipliers(
            &self.scratch.values,
            self.scaled.objective_scale,
            &mut self.row_duals,
        );
        self.has_row_duals = false;
        self.restore_costs();
        self.certify_row_duals(Precision::Compensated)
    }

    fn strengthen_ray(&mut self, threshold: f64) -> CertifiedBound {
        let bound = self.certify_ray(Precision::Compensated);
        if bound.reaches(threshold) || self.solver.has_updates() {
            return bound;
        }
        bound.max(self.certify_corrected_ray(threshold))
    }
}
