//! The last step of a certification: the reduced costs that rounding error hides are computed exactly.

use super::{DUAL_TOLERANCE, Simplex};
use crate::{
    CertifiedBound, ExactResult, Precision,
    exact::{Correction, DoubtfulColumn, WORK_LIMIT, solve_within_work},
    widen_problem,
};

/// A bound this far from the value magnifies rounding errors too much.
const DISTANT_BOUND: f64 = 1e6;

/// The entry of a ray's row that may be 0, as the ratio test assumes.
const RAY_TOLERANCE: f64 = 1e-9;

/// After a failure, one further attempt is skipped for each such amount of its work. A skipped
/// attempt proves nothing, so the node is split.
const WORK_PER_SKIPPED_ATTEMPT: usize = 20_000;

impl Simplex {
    /// Returns the bound of the last certified duals after their correction.
    pub(super) fn certify_corrected_duals(&mut self, target: f64) -> CertifiedBound {
        self.attempt_exact_proof(target, |simplex, remaining_work| {
            let tolerance = DUAL_TOLERANCE * simplex.scaled.objective_scale;
            let corrected =
                simplex.create_correction(1.0, tolerance)?.correct_multipliers(remaining_work)?;
            let certifier = &mut simplex.certifier;
            certifier.set_precision(Precision::RoundedMultipliers);
            let bound =
                certifier.certify_duals(&corrected.lower, &corrected.upper, &corrected.multipliers);
            certifier.clear_reduced_costs();
            Some(bound)
        })
    }

    /// Returns the bound of the last certified ray after its correction. If that fails, the rational
    /// simplex method decides the ray's rows.
    pub(super) fn certify_corrected_ray(&mut self, target: f64) -> CertifiedBound {
        self.attempt_exact_proof(target, |simplex, remaining_work| {
            let correction = simplex.create_correction(0.0, RAY_TOLERANCE)?;
            if let Some(corrected) = correction.correct_multipliers(remaining_work) {
                let certifier = &mut simplex.certifier;
                certifier.set_precision(Precision::RoundedMultipliers);
                let bound = certifier.certify_ray(
                    &corrected.lower,
                    &corrected.upper,
                    &corrected.multipliers,
                );
                if bound.reaches(target) {
                    simplex.farkas_ray = corrected.multipliers;
                    return Some(bound);
                }
            }
            let (problem, ray) = (&simplex.scaled.problem, &simplex.farkas_ray);
            let rows = Vec::from_iter((0..ray.len()).filter(|&row| ray[row] != 0.0));
            let subsystem =
                problem.extract_subsystem(&rows, &simplex.column_lower, &simplex.column_upper);
            let widened = widen_problem(&subsystem, simplex.certifier.farkas_tolerance);
            (solve_within_work(&widened, remaining_work, &|| false) == ExactResult::Infeasible)
                .then_some(CertifiedBound::INFEASIBLE)
        })
    }

    fn attempt_exact_proof(
        &mut self,
        target: f64,
        prove: impl FnOnce(&mut Self, &mut usize) -> Option<CertifiedBound>,
    ) -> CertifiedBound {
        if let Some(count) = self.skipped_proof_count.checked_sub(1) {
            self.skipped_proof_count = count;
            return CertifiedBound::TRIVIAL;
        }
        let mut remaining_work = WORK_LIMIT;
        let bound = prove(self, &mut remaining_work).unwrap_or(CertifiedBound::TRIVIAL);
        if !bound.reaches(target) {
            self.skipped_proof_count = (WORK_LIMIT - remaining_work) / WORK_PER_SKIPPED_ATTEMPT;
        }
        bound
    }

    /// A column is doubtful if it has a distant bound, and its scaled reduced cost in the last
    /// certification is within `tolerance` of 0. Returns `None` if no column is.
    fn create_correction(&self, cost_factor: f64, tolerance: f64) -> Option<Correction<'_>> {
        let (problem, multipliers) = (&self.scaled.problem, self.certifier.get_multipliers());
        let (lower, upper) = (&self.column_lower, &self.column_upper);
        let inspect_column = |column: usize| {
            let value = self.column_values[column].clamp(lower[column], upper[column]);
            let has_near_bounds =
                [lower[column], upper[column]].map(|bound| (bound - value).abs() <= DISTANT_BOUND);
            let price = problem.get_column(column).iter().map(|(row, x)| x * multipliers[row]);
            let reduced_cost = cost_factor * problem.objective[column] - price.sum::<f64>();
            let is_doubtful = has_near_bounds != [true; 2]
                && reduced_cost.abs() <= tolerance / self.scaled.scales[column];
            let is_basic = self.basis.is_basic.contains(column);
            is_doubtful.then_some(DoubtfulColumn { column, is_basic, has_near_bounds })
        };
        let doubtful_columns = Vec::from_iter((0..self.column_count()).filter_map(inspect_column));
        let is_adjustable = |row: usize| multipliers[row] != 0.0 || !self.is_row_basic(row);
        (!doubtful_columns.is_empty()).then(|| Correction {
            problem,
            lower,
            upper,
            cost_factor,
            multipliers,
            is_adjustable: (0..problem.row_count()).map(is_adjustable).collect(),
            doubtful_columns,
        })
    }
}
