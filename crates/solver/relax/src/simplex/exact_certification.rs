//! The last step of a certification: the reduced costs that rounding error hides are enclosed, or computed
//! exactly.

use std::collections::HashSet;

use shunter_model::Problem;

use super::{DUAL_TOLERANCE, Simplex};
use crate::{
    CertifiedBound, ExactResult,
    certifier::EnclosedMultipliers,
    exact::{Correction, DoubtfulColumn, WORK_LIMIT, solve_within_work},
};

/// A bound this far from the value magnifies rounding errors too much.
const DISTANT_BOUND: f64 = 1e6;

/// The entry of a ray's row that may be 0, as the ratio test assumes.
const RAY_TOLERANCE: f64 = 1e-9;

/// After a failure, one further attempt is skipped for each such amount of its work. A skipped
/// attempt proves nothing, so the node is split.
const WORK_PER_SKIPPED_ATTEMPT: usize = 20_000;

/// Returns a key that a column shares only with its copies and their negations, cost included.
fn encode_unsigned_column(problem: &Problem, column: usize, cost_factor: f64) -> Vec<(usize, u64)> {
    let entries = problem.get_column(column);
    let sign = entries.values.first().map_or(1.0, |value| value.signum());
    let cost = (problem.row_count(), cost_factor * problem.objective[column]);
    entries.iter().chain([cost]).map(|(row, value)| (row, (sign * value + 0.0).to_bits())).collect()
}

impl Simplex {
    /// Returns the bound of the repaired duals after an enclosure for the free columns, which no
    /// repair can give a safe sign.
    pub(super) fn certify_free_columns(&mut self) -> CertifiedBound {
        let is_free = |doubtful: &DoubtfulColumn| doubtful.has_near_bounds == [false; 2];
        let enclosed = self.enclose_basic_columns(false, is_free, &mut { WORK_LIMIT });
        enclosed.map_or(CertifiedBound::TRIVIAL, |x| self.certifier.certify_enclosure(&x, false))
    }

    /// Returns the bound of the last certified duals after their correction.
    pub(super) fn certify_corrected_duals(&mut self, target: f64) -> CertifiedBound {
        self.attempt_exact_proof(target, |simplex, remaining_work| {
            Some(simplex.certify_correction(false, target, remaining_work))
        })
    }

    /// Returns the bound of the last certified ray after its correction. If that fails, the rational
    /// simplex method decides the ray's rows.
    pub(super) fn certify_corrected_ray(&mut self, target: f64) -> CertifiedBound {
        self.attempt_exact_proof(target, |simplex, remaining_work| {
            let bound = simplex.certify_correction(true, target, remaining_work);
            if bound.reaches(target) {
                return Some(bound);
            }
            let (problem, ray) = (&simplex.scaled.problem, &simplex.farkas_ray);
            let rows = Vec::from_iter((0..ray.len()).filter(|&row| ray[row] != 0.0));
            let subsystem =
                problem.extract_subsystem(&rows, &simplex.column_lower, &simplex.column_upper);
            (solve_within_work(&subsystem, remaining_work, &|| false) == ExactResult::Infeasible)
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

    /// Tries an enclosure, and then rational elimination. A certified ray replaces the Farkas ray.
    fn certify_correction(
        &mut self,
        is_ray: bool,
        target: f64,
        remaining_work: &mut usize,
    ) -> CertifiedBound {
        let (multipliers, doubtful_columns) =
            (self.certifier.get_multipliers().to_vec(), self.list_doubtful_columns(is_ray));
        let enclosed = self.enclose_basic_columns(is_ray, |_| true, remaining_work);
        let bound = self.adopt_enclosure(enclosed, is_ray, target);
        if bound.reaches(target) || doubtful_columns.is_empty() {
            return bound;
        }
        let is_adjustable = |row: usize| multipliers[row] != 0.0 || !self.is_row_basic(row);
        let correction = Correction {
            problem: &self.scaled.problem,
            lower: &self.column_lower,
            upper: &self.column_upper,
            cost_factor: f64::from(!is_ray),
            multipliers: &multipliers,
            is_adjustable: (0..multipliers.len()).map(is_adjustable).collect(),
            doubtful_columns,
        };
        let corrected = correction.correct_multipliers(remaining_work);
        bound.max(self.adopt_enclosure(corrected, is_ray, target))
    }

    fn adopt_enclosure(
        &mut self,
        enclosed: Option<EnclosedMultipliers>,
        is_ray: bool,
        target: f64,
    ) -> CertifiedBound {
        let Some(enclosed) = enclosed else { return CertifiedBound::TRIVIAL };
        let bound = self.certifier.certify_enclosure(&enclosed, is_ray);
        if is_ray && bound.reaches(target) {
            self.farkas_ray = enclosed.multipliers;
        }
        bound
    }

    fn enclose_basic_columns(
        &mut self,
        is_ray: bool,
        is_selected: impl Fn(&DoubtfulColumn) -> bool,
        remaining_work: &mut usize,
    ) -> Option<EnclosedMultipliers> {
        let doubtful_columns = self.list_doubtful_columns(is_ray);
        let selected =
            doubtful_columns.iter().filter(|doubtful| doubtful.is_basic && is_selected(doubtful));
        let columns = Vec::from_iter(selected.map(|doubtful| doubtful.column));
        (!columns.is_empty()).then_some(())?;
        let cost_factor = f64::from(!is_ray);
        let mut enclosed = self.enclose_multipliers(&columns, cost_factor, remaining_work)?;
        // A copy of such a column, as in a free column that is split in two, has a reduced cost of 0 too.
        let get_key =
            |column: usize| encode_unsigned_column(&self.scaled.problem, column, cost_factor);
        let keys = HashSet::<_>::from_iter(columns.into_iter().map(get_key));
        for DoubtfulColumn { column, is_basic, .. } in doubtful_columns {
            if !is_basic && keys.contains(&get_key(column)) {
                (enclosed.lower[column], enclosed.upper[column]) = (0.0, 0.0);
            }
        }
        Some(enclosed)
    }

    /// Returns the columns with a distant bound whose reduced cost in the last certification may be 0.
    fn list_doubtful_columns(&self, is_ray: bool) -> Vec<DoubtfulColumn> {
        let tolerance =
            if is_ray { RAY_TOLERANCE } else { DUAL_TOLERANCE * self.scaled.objective_scale };
        let (problem, multipliers) = (&self.scaled.problem, self.certifier.get_multipliers());
        let (lower, upper) = (&self.column_lower, &self.column_upper);
        let inspect_column = |column: usize| {
            let value = self.column_values[column].clamp(lower[column], upper[column]);
            let has_near_bounds =
                [lower[column], upper[column]].map(|bound| (bound - value).abs() <= DISTANT_BOUND);
            let price = problem.get_column(column).iter().map(|(row, x)| x * multipliers[row]);
            let reduced_cost = f64::from(!is_ray) * problem.objective[column] - price.sum::<f64>();
            let is_doubtful = has_near_bounds != [true; 2]
                && reduced_cost.abs() <= tolerance / self.scaled.scales[column];
            let is_basic = self.basis.is_basic.contains(column);
            is_doubtful.then_some(DoubtfulColumn { column, is_basic, has_near_bounds })
        };
        (0..self.column_count()).filter_map(inspect_column).collect()
    }
}
