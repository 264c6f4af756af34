//! Turns the result of a solve into a certified bound, with no more effort than the caller needs.

use shunter_model::{FEASIBILITY_TOLERANCE, Problem};

use super::{DUAL_TOLERANCE, Limits, LpStatus, Simplex};
use crate::{
    CertifiedBound, CoveredTolerances, Precision, ReducedCosts, widen_problem,
    work_vector::WorkVector,
};

/// Pruning ignores what the tolerance of rounded rows gains, if the gain or the change that it causes
/// in each integer column is at most this.
const NEGLIGIBLE_GAIN: f64 = 1e-3;
const NEGLIGIBLE_CHANGE: f64 = 0.01;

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
    /// From now on, a ray covers only exactly feasible points.
    pub fn refuse_inexact_points(&mut self) {
        self.rounded_rows.refuses_inexact_points = true;
    }

    /// From now on, a ray covers only the violations that numbers with over 5 decimal places can explain,
    /// and `share` of the tolerance of other rows and bounds.
    pub fn reduce_short_row_tolerances(&mut self, share: f64) {
        self.rounded_rows.short_row_share = Some(share);
    }

    /// Bounds the magnitude of each column at the points of interest, and so what its long coefficients can
    /// explain. An empty vector removes the bounds.
    pub fn set_column_magnitudes(&mut self, magnitudes: Vec<f64>) {
        self.certifier.column_magnitudes = magnitudes;
    }

    /// Certifies the result of the last solve, whatever its status. If that result reaches
    /// `threshold` and the first bound does not, this works harder and may move to another optimal basis.
    pub fn certify(&mut self, threshold: f64) -> Certificate {
        let bound = self.certify_exact_points(threshold);
        let (gain, rounded_gain) = self.compute_objective_gains();
        let is_ill_conditioned = rounded_gain > NEGLIGIBLE_GAIN
            && self.status != Some(LpStatus::Infeasible)
            && bound.get_value().is_finite()
            && (self.is_basic_solution_distant() || self.does_tolerance_move_integer_column());
        if is_ill_conditioned {
            self.certifier.clear_reduced_costs();
            self.cached_bound = None;
        }
        // Only an optimal basis can tie. Other duals may be on their way to a ray that covers no tolerance.
        let is_final = matches!(self.status, Some(LpStatus::Optimal | LpStatus::Infeasible));
        let threshold = if is_ill_conditioned || !is_final { f64::INFINITY } else { threshold };
        Certificate { bound: bound.cover_tolerance(gain, threshold) }
    }

    /// Returns whether a column with a widened tolerance is far beyond its bound. The basic solution then
    /// says nothing about the objective of the points that the verifier accepts.
    pub fn is_basic_solution_distant(&self) -> bool {
        !self.widened_tolerances.is_empty()
            && self.basic_variables.iter().zip(&self.basic.values).any(|(&index, value)| {
                let variable = &self.variables[index as usize];
                let infeasibility = (variable.lower - value).max(value - variable.upper);
                (index as usize) < self.column_count()
                    && infeasibility * self.scaled.scales[index as usize] > NEGLIGIBLE_CHANGE
            })
    }

    /// Returns whether the tolerance admits other integer values than the basic solution has.
    fn does_tolerance_move_integer_column(&mut self) -> bool {
        let changes = self.compute_column_changes(self.rounded_rows.get_pruning_cover().clone());
        if changes.is_empty() {
            return false;
        }
        // A large coefficient, as in `quantity = 7164 share`, changes a column at every basis. If that
        // sufficed, no tied node would close. So the change has to make a fractional value integral.
        let reaches_integer = |&(column, change): &(usize, f64)| {
            let value = self.column_values[column];
            (FEASIBILITY_TOLERANCE..=change).contains(&(value - value.round()).abs())
        };
        if !self.widened_tolerances.is_empty() || changes.iter().any(reaches_integer) {
            return true;
        }
        // Two rows can be parallel up to their rounding, so any change from rounded numbers counts.
        let rounded = self.rounded_rows.rounded.clone();
        rounded.compute_objective_gain(self.certifier.get_multipliers()) > NEGLIGIBLE_GAIN
            && !self.compute_column_changes(rounded).is_empty()
    }

    /// Returns each basic integer column that `covered` changes by more than [`NEGLIGIBLE_CHANGE`], with
    /// the magnitude of its change. With widened tolerances, the duals can be a multiple of an
    /// uncertified ray, so continuous columns count too.
    fn compute_column_changes(&mut self, covered: CoveredTolerances) -> Vec<(usize, f64)> {
        self.ensure_factorized();
        let (column_scales, row_scales) = self.scaled.scales.split_at(self.column_count());
        let mut change = WorkVector::new(row_scales.len());
        for (row, &dual) in self.certifier.get_multipliers().iter().enumerate() {
            let tolerance = if dual == 0.0 { 0.0 } else { covered.get_tolerance(row) };
            change.push(row, tolerance.copysign(dual) / row_scales[row]);
        }
        self.solver.solve_column(&mut change);
        let get_column_change = |(position, value): (usize, f64)| {
            let column = self.basic_variables[position] as usize;
            let is_integer = *self.scaled.problem.is_integer.get(column)?;
            let magnitude = (value * column_scales[column]).abs();
            ((is_integer || !self.widened_tolerances.is_empty()) && magnitude > NEGLIGIBLE_CHANGE)
                .then_some((column, magnitude))
        };
        change.iter().filter_map(get_column_change).collect()
    }

    /// Returns what the tolerance of rounded rows adds to their combination with `multipliers`.
    pub fn compute_row_tolerance(&self, multipliers: &[f64]) -> f64 {
        let cover = self.rounded_rows.get_pruning_cover();
        cover.compute_objective_gain(multipliers) - cover.bound_gain
    }

    /// Returns how far the points that use the tolerance can lie below the last bound: all of them, and
    /// those that rounded numbers call for.
    fn compute_objective_gains(&mut self) -> (f64, f64) {
        if self.widened_tolerances.is_empty() {
            let (rows, duals) = (&self.rounded_rows, self.certifier.get_multipliers());
            let rounded_gain = rows.get_pruning_cover().compute_objective_gain(duals);
            return (rows.covered.compute_objective_gain(duals), rounded_gain);
        }
        // Every point of this region needs the tolerance.
        let costs = self.scaled.problem.objective.iter().zip(&*self.scaled.problem.is_integer);
        let cost_weight: f64 = costs.filter(|entry| !entry.1).map(|entry| entry.0.abs()).sum();
        let gain =
            FEASIBILITY_TOLERANCE * (cost_weight + self.certifier.compute_tolerance_weight());
        (gain, gain)
    }

    fn certify_exact_points(&mut self, threshold: f64) -> CertifiedBound {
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
        let covered = bound.cover_tolerance(self.compute_objective_gains().0, f64::INFINITY);
        self.cached_bound = covered.reaches(limit).then_some(bound);
        self.cached_bound.is_some()
    }

    pub(super) fn certify_infeasibility(&mut self, limit: f64) -> bool {
        self.cached_bound =
            Some(self.certify_ray(Precision::Plain)).filter(|bound| bound.reaches(limit));
        self.cached_bound.is_some()
    }

    /// Returns whether the LP whose limits include the tolerance has a ray, which then becomes the Farkas ray.
    /// After a rejected ray, the raised tolerance of its variable hides every further ray through that variable.
    pub(super) fn find_widened_ray(&mut self, limits: &Limits) -> bool {
        if self.rounded_rows.refuses_inexact_points || limits.is_estimate {
            return false;
        }
        let problem = Problem {
            column_lower: self.column_lower.to_vec().into(),
            column_upper: self.column_upper.to_vec().into(),
            ..self.scaled.problem.clone()
        };
        if problem.compute_largest_violation(&self.column_values) <= FEASIBILITY_TOLERANCE {
            return false;
        }
        let mut widened = Self::new(&widen_problem(&problem, FEASIBILITY_TOLERANCE));
        widened.refuse_inexact_points();
        widened.set_basis(&self.get_basis());
        let (iteration_limit, should_stop) = (POLISHING_ITERATION_LIMIT, limits.should_stop);
        let status = widened.solve(&Limits { iteration_limit, should_stop, ..Limits::default() });
        self.cycle_count += widened.cycle_count;
        status == LpStatus::Infeasible && {
            self.farkas_ray = widened.farkas_ray;
            self.certify_infeasibility(f64::INFINITY)
        }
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
        self.certifier.farkas_tolerance = self.rounded_rows.get_farkas_tolerance();
        self.certifier.short_row_share = self.rounded_rows.short_row_share;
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
