//! The phases of a solve: dual phase 1, the dual simplex, and the primal clean-up.

use std::cell::Cell;

use super::dual::{DualOutcome, LARGE_DUAL_INFEASIBILITY, Perturbation};
use super::{DUAL_TOLERANCE, Limits, LpStatus, PRIMAL_TOLERANCE, Simplex};
use crate::{Precision, get_rounding_error_factor};

/// The dual infeasibility that an optimal basis may have, in the first rounds.
const OPTIMALITY_TOLERANCE: f64 = 1e-9;

/// The rounding error of a reduced cost, relative to the largest basic cost.
const RELATIVE_DUAL_NOISE: f64 = 1e-13;

/// Alternations of the dual and primal simplex before a solve fails.
const ROUND_LIMIT: usize = 20;

/// A solve fails after this many inaccurate factorizations, and one more for each four rows.
const RECOVERY_LIMIT: usize = 500;

/// The costs are perturbed after this many degenerate pivots.
const DEGENERATE_PIVOT_LIMIT: usize = 8;

/// Perturbed costs are perturbed again after this many consecutive degenerate pivots.
const STALL_LIMIT: usize = 500;

/// This many consecutive rejected rows show that the weights are unknown. They are then estimated,
/// unless the rows of the inverse are below this density.
const REJECTION_RUN_LIMIT: usize = 30;
const HYPERSPARSE_DENSITY: f64 = 0.01;
/// An estimated weight stays low, so that the selection of its row makes it exact.
const WEIGHT_ESTIMATE_SHARE: f64 = 0.5;

/// A basic reduced cost above this calls for a fresh factorization.
const DUAL_RESIDUAL_LIMIT: f64 = 1e-9;

/// Iterations between two polls of `should_stop`.
const POLL_INTERVAL: u32 = 16;

/// The limits of one solve, in terms of the cumulative iteration count.
pub(super) struct Budget<'a> {
    limits: Limits<'a>,
    pub first_iteration: u64,
    /// A solve that needs more iterations is cycling.
    failure_iteration_count: u64,
    /// The factorizations that inaccurate results may still force before the solve fails.
    remaining_recovery_count: Cell<usize>,
    /// Counts rejected pivots too, so that a long run of them still polls `should_stop`.
    check_count: Cell<u32>,
    /// The [`Simplex::cycle_count`] that ends the solve as the iteration limit does.
    pub cycle_limit: u64,
    /// What each primal iteration adds to [`Simplex::cycle_count`] for each nonbasic slot.
    pub primal_slot_cycles: u64,
    /// Whether the next run of the dual simplex starts far from the optimum.
    pub is_cold: Cell<bool>,
}

impl Budget<'_> {
    /// Follows each iteration, which has dropped the factorization only if it was inaccurate.
    #[inline]
    pub fn count_recovery(&self, simplex: &Simplex) {
        self.remaining_recovery_count
            .update(|count| count.saturating_sub(usize::from(!simplex.is_factorized)));
    }

    /// Returns the status to stop with, if any.
    #[inline]
    pub fn check(&self, simplex: &Simplex) -> Option<LpStatus> {
        let used_count = simplex.iteration_count - self.first_iteration;
        self.check_count.update(|count| (count + 1) % POLL_INTERVAL);
        if used_count >= self.limits.iteration_limit || simplex.cycle_count >= self.cycle_limit {
            Some(LpStatus::IterationLimit)
        } else if used_count >= self.failure_iteration_count
            || self.remaining_recovery_count.get() == 0
        {
            Some(LpStatus::NumericalFailure)
        } else if self.check_count.get() == 0 && self.limits.should_stop.is_some_and(|stop| stop())
        {
            Some(LpStatus::Interrupted)
        } else {
            None
        }
    }
}

impl Simplex {
    /// Runs the simplex method from the current basis.
    pub(super) fn solve_within(&mut self, budget: &Budget) -> LpStatus {
        self.invalidate_result();
        self.sifting.violation_round_count = 0;
        while let Some((variable, tolerance)) = self.widened_tolerances.pop() {
            self.variables[variable].tolerance = tolerance;
            self.pending.set(variable, true);
        }
        let status = if self.crossed_bound_count > 0 {
            self.farkas_ray.fill(0.0);
            LpStatus::Infeasible
        } else {
            let status = self.run_phases(budget);
            self.restore_costs();
            self.publish_basic_values();
            if self.objective.is_finite() { status } else { self.reset_to_logical_basis() }
        };
        if status == LpStatus::Optimal && !budget.limits.is_estimate {
            self.record_basic_column_count();
        }
        *self.status.insert(status)
    }

    pub(super) fn create_budget<'a>(&self, limits: &Limits<'a>) -> Budget<'a> {
        let failure_iteration_count = 10_000 + 100 * self.variables.len() as u64;
        Budget {
            limits: *limits,
            first_iteration: self.iteration_count,
            failure_iteration_count,
            remaining_recovery_count: Cell::new(RECOVERY_LIMIT + self.basic_variables.len() / 4),
            check_count: Cell::new(0),
            cycle_limit: u64::MAX,
            primal_slot_cycles: 0,
            is_cold: Cell::new(
                self.iteration_count == 0 && !limits.is_estimate && self.is_logical_basis(),
            ),
        }
    }

    pub(super) fn publish_basic_values(&mut self) {
        for (&variable, value) in self.basic_variables.iter().zip(&self.basic.values) {
            if let Some(column_value) = self.column_values.get_mut(variable as usize) {
                *column_value = value * self.scaled.scales[variable as usize];
            }
        }
    }

    /// Discards a basis whose values overflowed, so that the next solve starts afresh.
    fn reset_to_logical_basis(&mut self) -> LpStatus {
        self.set_basis(&super::Basis::default());
        self.basic.weights.fill(1.0);
        (self.nonbasic_drift, self.objective) = (f64::INFINITY, f64::NEG_INFINITY);
        LpStatus::NumericalFailure
    }

    fn run_phases(&mut self, budget: &Budget) -> LpStatus {
        self.synchronize();
        let mut is_primal_feasible = std::mem::take(&mut self.has_new_objective) && {
            self.compute_basic_values();
            self.basic.select_leaving_position().is_none()
        };
        if !is_primal_feasible && self.needs_phase_one() {
            let status = self.run_phase_one(budget);
            if matches!(status, LpStatus::IterationLimit | LpStatus::Interrupted) {
                self.compute_basic_values();
                return status;
            }
        }
        // Large costs must not widen the unscaled tolerance, as far as rounding error allows.
        let tight_tolerance = (DUAL_TOLERANCE / self.scaled.objective_scale)
            .clamp(1e-2 * OPTIMALITY_TOLERANCE, OPTIMALITY_TOLERANCE);
        let mut round = 0;
        while round < ROUND_LIMIT {
            if !is_primal_feasible {
                let first_iteration = self.iteration_count;
                let status = self.run_dual(budget);
                if status != LpStatus::Optimal
                    || (budget.limits.is_estimate && !self.has_large_cost_shift)
                {
                    return status;
                }
                if self.has_cost_changes || self.iteration_count > first_iteration {
                    self.restore_costs();
                    self.recompute_solution();
                }
            }
            let has_new_columns = self.sifting.has_parked_columns && self.sift_columns(true);
            if has_new_columns && self.find_largest_dual_infeasibility() > LARGE_DUAL_INFEASIBILITY
            {
                is_primal_feasible = false;
                continue;
            }
            let tolerance = match round {
                ..3 => self.estimate_penalty_noise().clamp(tight_tolerance, DUAL_TOLERANCE),
                _ => DUAL_TOLERANCE,
            };
            if self.basic.select_leaving_position().is_none() {
                if self.find_largest_dual_infeasibility() <= tolerance && !has_new_columns {
                    return LpStatus::Optimal;
                }
                let status = self.run_primal(tolerance, budget);
                self.recompute_solution();
                let is_feasible = self.basic.select_leaving_position().is_none();
                match status {
                    LpStatus::Unbounded if is_feasible => return status,
                    LpStatus::IterationLimit | LpStatus::Interrupted => return status,
                    // A reduced cost within the dual tolerance may be too small to verify its ray.
                    LpStatus::NumericalFailure if round >= 3 => return status,
                    _ => {}
                }
            }
            round += usize::from(!has_new_columns);
            if round >= 3 {
                // Rounding error keeps recreating infeasibilities beyond the tightest tolerances.
                self.variables.iter_mut().for_each(|variable| {
                    variable.tolerance = variable.tolerance.max(1e-2 * PRIMAL_TOLERANCE)
                });
            }
            is_primal_feasible = self.basic.select_leaving_position().is_none();
        }
        LpStatus::NumericalFailure
    }

    /// Returns the rounding error that basic penalty columns cause in the scaled reduced costs. With a
    /// smaller tolerance, the primal simplex would keep exchanging columns of equal penalty.
    fn estimate_penalty_noise(&self) -> f64 {
        if !self.scaled.are_most_costs_penalties {
            return 0.0;
        }
        let costs = self.basic_variables.iter().map(|&index| self.scaled.costs[index as usize]);
        RELATIVE_DUAL_NOISE * costs.fold(0.0, |largest, cost| cost.abs().max(largest))
    }

    /// Replaces the updated values and reduced costs with computed ones.
    pub(super) fn recompute_solution(&mut self) {
        self.has_reduced_costs = true;
        self.synchronize();
        if self.compute_reduced_costs() > DUAL_RESIDUAL_LIMIT && self.solver.has_updates() {
            self.is_factorized = false;
            self.synchronize();
        }
        self.compute_basic_values();
    }

    /// Returns whether a variable that cannot be flipped has a large dual infeasibility.
    fn needs_phase_one(&self) -> bool {
        self.find_largest_dual_infeasibility() > LARGE_DUAL_INFEASIBILITY && {
            let reduced_costs = &self.working_set.reduced_costs;
            let mut free_slots = self.iterate_free_nonbasic_slots();
            free_slots.any(|slot| reduced_costs[slot].abs() > LARGE_DUAL_INFEASIBILITY)
                || self.working_set.iter().any(|(slot, variable)| {
                    self.get_dual_infeasibility(slot) > LARGE_DUAL_INFEASIBILITY
                        && !self.variables[variable].is_boxed()
                })
        }
    }

    /// Minimizes the dual infeasibilities. Any that remain are shifted away by the dual simplex, and
    /// the primal simplex then finds the unbounded ray.
    fn run_phase_one(&mut self, budget: &Budget) -> LpStatus {
        self.is_phase_one = true;
        self.mark_all_pending();
        self.synchronize();
        let status = self.run_dual(budget);
        self.is_phase_one = false;
        self.mark_all_pending();
        self.synchronize();
        status
    }

    /// Runs the dual simplex from a synchronized state until it is primal feasible.
    fn run_dual(&mut self, budget: &Budget) -> LpStatus {
        self.enforce_dual_feasibility();
        if budget.is_cold.take() {
            self.perturb_costs(Perturbation::LARGE);
        }
        self.compute_basic_values();
        let offset = self.scaled.problem.objective_offset;
        let limit = if self.is_phase_one { f64::INFINITY } else { budget.limits.objective_limit };
        let mut check_objective = (limit - offset) / self.scaled.objective_scale;
        let mut check_margin = 1e-6 * (1.0 + check_objective.abs());
        // A short solve from a saved state would repeat its factorization after each restore.
        let cost_factor = if budget.limits.is_estimate { 3 } else { 1 };
        let (mut degenerate_count, mut rejection_count) = (0, 0);
        loop {
            self.is_factorized &= !self.solver.is_refactorization_due(cost_factor);
            if !self.is_factorized
                || (self.sifting.has_parked_columns
                    && self.iteration_count >= self.sifting.due_iteration)
            {
                self.refresh_dual_state();
            }
            if self.objective >= check_objective && !self.has_large_cost_shift {
                if self.certify_objective_limit(limit) {
                    return LpStatus::ObjectiveLimit;
                }
                if self.sifting.has_parked_columns && self.sift_columns(true) {
                    self.refresh_dual_state();
                    continue;
                }
                check_objective = self.objective + check_margin;
                check_margin *= 30.0;
            }
            if let Some(status) = budget.check(self) {
                let is_feasible = self.basic.select_leaving_position().is_none();
                return if is_feasible { LpStatus::Optimal } else { status };
            }
            match self.perform_dual_iteration() {
                DualOutcome::Pivoted { is_degenerate } => {
                    rejection_count = 0;
                    degenerate_count = self.count_degenerate_pivot(degenerate_count, is_degenerate);
                }
                DualOutcome::Rejected if rejection_count > 100 + 4 * self.variables.len() => {
                    return LpStatus::NumericalFailure;
                }
                DualOutcome::Rejected => {
                    rejection_count += 1;
                    if rejection_count == REJECTION_RUN_LIMIT
                        && self.solver.get_row_density() > HYPERSPARSE_DENSITY
                    {
                        self.estimate_weights(WEIGHT_ESTIMATE_SHARE);
                    }
                    self.cycle_count += self.estimate_pivot_cycles() / 5;
                }
                DualOutcome::PrimalFeasible => return LpStatus::Optimal,
                DualOutcome::NeedsRefactorization => self.is_factorized = false,
                DualOutcome::DualUnbounded { position, sign } => {
                    if self.confirm_infeasibility(position, sign, limit) {
                        return LpStatus::Infeasible;
                    }
                    budget.count_recovery(self);
                    self.refresh_dual_state();
                }
            }
            budget.count_recovery(self);
        }
    }

    pub(super) fn is_logical_basis(&self) -> bool {
        self.basic_variables.iter().all(|&variable| variable as usize >= self.column_count())
    }

    /// Recomputes whatever is stale, and refreshes the sifted columns if that is due soon.
    fn refresh_dual_state(&mut self) {
        self.synchronize();
        if self.sifting.has_parked_columns
            && self.iteration_count + 15 >= self.sifting.due_iteration
        {
            self.sift_columns(false);
        }
        self.enforce_dual_feasibility();
        self.compute_basic_values();
    }

    /// Examines the ray of the row at `position`. Returns false after removing a reason to doubt it.
    fn confirm_infeasibility(&mut self, position: usize, sign: f64, objective_limit: f64) -> bool {
        if self.sifting.has_parked_columns && self.admit_ray_columns(sign) {
            return false;
        }
        self.scaled.unscale_multipliers(&self.inverse_row.values, sign, &mut self.farkas_ray);
        if !self.is_phase_one && self.certify_infeasibility(objective_limit, Precision::Plain) {
            return true;
        }
        if self.solver.has_updates() {
            self.is_factorized = false;
            return false;
        }
        let index = self.basic_variables[position] as usize;
        let (variable, value) = (&mut self.variables[index], self.basic.values[position]);
        let infeasibility = (variable.lower - value).max(value - variable.upper);
        if infeasibility < PRIMAL_TOLERANCE {
            // The variable's tolerance was below the rounding error of its value.
            variable.tolerance = 2.0 * infeasibility;
            return false;
        }
        if self.is_phase_one
            || self.certify_infeasibility(objective_limit, Precision::Compensated)
            || infeasibility > self.estimate_ray_error()
        {
            return true;
        }
        // The decimal data may be feasible, and the search then needs a bound. The ratio test allows
        // half of the variable's tolerance.
        let tolerance = &mut self.variables[index].tolerance;
        self.widened_tolerances.push((index, std::mem::replace(tolerance, 2.5 * infeasibility)));
        false
    }

    /// Returns the rounding error of the Farkas ray's combination of rows at the basic solution.
    fn estimate_ray_error(&mut self) -> f64 {
        self.publish_basic_values();
        let problem = &self.scaled.problem;
        let estimate_error = |(row, multiplier): (usize, &f64)| {
            let (_, magnitude) = problem.compute_activity_and_magnitude(row, &self.column_values);
            multiplier.abs() * magnitude * get_rounding_error_factor(problem.get_row(row).len())
        };
        self.farkas_ray.iter().enumerate().filter(|entry| *entry.1 != 0.0).map(estimate_error).sum()
    }

    /// Perturbs the costs if degeneracy calls for it. Returns the new count of degenerate pivots.
    fn count_degenerate_pivot(&mut self, count: usize, is_degenerate: bool) -> usize {
        if !is_degenerate {
            return if self.is_perturbed { 0 } else { count };
        }
        if count < if self.is_perturbed { STALL_LIMIT } else { DEGENERATE_PIVOT_LIMIT } {
            return count + 1;
        }
        self.perturb_costs(Perturbation::SMALL);
        0
    }
}
