//! The primal simplex with Devex pricing. It removes the dual infeasibilities that remain when the
//! costs are restored, reoptimizes after a change of objective, and finds unbounded rays.

use super::driver::Budget;
use super::dual::{SMALL_PIVOT, find_smallest_product};
use super::{LpStatus, Simplex};
use crate::{PlainSum, ProductSum};

/// Smaller entries of the entering column do not block a step.
const PIVOT_TOLERANCE: f64 = 1e-9;

/// Each step moves the leaving variable at least this far, so the objective falls and no basis
/// repeats. The variable may end slightly beyond its bound until the next synchronization.
const MINIMUM_MOVE: f64 = 1e-11;

/// Few slots are dual infeasible, so a vectorized test first excludes chunks of this many.
const PRICING_CHUNK_SIZE: usize = 128;

/// The relative violation of a row that an unbounded ray may have.
const RAY_TOLERANCE: f64 = 1e-9;

impl Simplex {
    /// Iterates from a primal feasible basis until no dual infeasibility exceeds `tolerance`.
    pub(super) fn run_primal(&mut self, tolerance: f64, budget: &Budget) -> LpStatus {
        let mut weights = vec![1.0; self.working_set.get_slot_count()];
        loop {
            if self.solver.is_refactorization_due(1) {
                self.is_factorized = false;
            }
            if !self.is_factorized {
                let variables = self.working_set.variables.clone();
                self.synchronize();
                self.compute_basic_values();
                // A weight belongs to a slot, and stays valid until the slots are assigned anew.
                if variables != self.working_set.variables {
                    weights = vec![1.0; self.working_set.get_slot_count()];
                }
            }
            let Some(slot) = self.select_primal_entering_slot(&weights, tolerance) else {
                return LpStatus::Optimal;
            };
            if let Some(status) = budget.check(self) {
                return status;
            }
            self.cycle_count += budget.primal_slot_cycles * weights.len() as u64;
            if let Some(status) = self.perform_primal_iteration(slot, &mut weights) {
                return status;
            }
            budget.count_recovery(self);
        }
    }

    fn select_primal_entering_slot(&self, weights: &[f64], tolerance: f64) -> Option<usize> {
        let set = &self.working_set;
        let chunks = set
            .directions
            .chunks(PRICING_CHUNK_SIZE)
            .zip(set.reduced_costs.chunks(PRICING_CHUNK_SIZE));
        let bounded = (chunks.enumerate())
            .filter(|(_, (directions, costs))| {
                find_smallest_product(directions, costs) < -tolerance
            })
            .flat_map(|(index, chunk)| (index * PRICING_CHUNK_SIZE..).take(chunk.0.len()))
            .map(|slot| (slot, self.get_dual_infeasibility(slot)));
        let reduced_costs = &self.working_set.reduced_costs;
        let free = self.iterate_free_nonbasic_slots().map(|slot| (slot, reduced_costs[slot].abs()));
        let candidates =
            bounded.chain(free).filter(|&(_, infeasibility)| infeasibility > tolerance);
        let merits = candidates.map(|(slot, value)| (slot, value * value / weights[slot]));
        merits.max_by(|left, right| left.1.total_cmp(&right.1)).map(|(slot, _)| slot)
    }

    /// Returns a status if the solve ends.
    fn perform_primal_iteration(&mut self, slot: usize, weights: &mut [f64]) -> Option<LpStatus> {
        let direction = -self.working_set.reduced_costs[slot].signum();
        self.load_entering_column(slot);
        self.solver.solve_entering_column(&mut self.entering_column);
        let entering = self.variables[self.working_set.variables[slot] as usize];
        let range = if direction > 0.0 {
            entering.upper - entering.value
        } else {
            entering.value - entering.lower
        };
        let (position, distance) = match self.select_primal_leaving_position(direction) {
            Some((position, distance)) if distance < range => (position, distance),
            _ if range.is_finite() => {
                self.move_basic_values(direction * range);
                self.flip_slot(slot);
                self.count_iteration();
                return None;
            }
            _ if self.solver.has_updates() => {
                self.is_factorized = false;
                return None;
            }
            _ => return Some(self.verify_unbounded_ray(slot, direction)),
        };
        self.solver.solve_leaving_row(position, &mut self.inverse_row);
        self.working_set.compute_pivot_row(&self.scaled, &self.inverse_row);
        let column_pivot = self.entering_column.values[position];
        let row_pivot = self.working_set.pivot_row.entries.values[slot];
        let is_accurate = (row_pivot - column_pivot).abs() <= 1e-7 * column_pivot.abs();
        if self.solver.has_updates() && (!is_accurate || column_pivot.abs() < SMALL_PIVOT) {
            self.is_factorized = false;
            return None;
        }
        if row_pivot * column_pivot <= 0.0 {
            return Some(LpStatus::NumericalFailure);
        }
        let leaving = self.basic_variables[position] as usize;
        let reference_weight = weights[slot] / (column_pivot * column_pivot);
        for (weight, entry) in weights.iter_mut().zip(&self.working_set.pivot_row.entries.values) {
            let candidate = entry * entry * reference_weight;
            *weight = if candidate > *weight { candidate } else { *weight };
        }
        weights[self.working_set.slots[leaving] as usize] = reference_weight.max(1.0);
        if reference_weight > 1e8 {
            weights.fill(1.0);
        }
        self.move_basic_values(direction * distance);
        let leaving_value = self.basic.values[position];
        self.exchange_variables(
            position,
            slot,
            direction * distance,
            direction * column_pivot < 0.0,
        );
        self.set_nonbasic_value(leaving, leaving_value);
        self.pending.set(leaving, true);
        // The dual simplex corrects a weight that is too low when it selects the row.
        self.basic.weights[position] = 1.0;
        None
    }

    fn move_basic_values(&mut self, length: f64) {
        for (position, value) in self.entering_column.iter() {
            self.basic.values[position] -= length * value;
        }
    }

    /// Harris's two-pass ratio test. Returns the position and the distance of the step.
    fn select_primal_leaving_position(&self, direction: f64) -> Option<(usize, f64)> {
        let entries = self.entering_column.iter().filter(|entry| entry.1.abs() > PIVOT_TOLERANCE);
        let blockers: Vec<_> = entries
            .map(|(position, entry)| {
                let variable = &self.variables[self.basic_variables[position] as usize];
                let value = self.basic.values[position];
                let slack = if direction * entry > 0.0 {
                    value - variable.lower
                } else {
                    variable.upper - value
                };
                (position, entry.abs(), slack.max(0.0), variable.tolerance)
            })
            .filter(|&(_, _, slack, _)| slack.is_finite())
            .collect();
        let relaxed =
            blockers.iter().map(|&(_, rate, slack, tolerance)| (slack + 0.1 * tolerance) / rate);
        let limit = relaxed.fold(f64::INFINITY, f64::min);
        let within_limit = blockers.iter().filter(|&&(_, rate, slack, _)| slack / rate <= limit);
        let &(position, rate, slack, _) =
            within_limit.max_by(|left, right| left.1.total_cmp(&right.1))?;
        Some((position, slack.max(MINIMUM_MOVE) / rate))
    }

    /// Builds the ray of the entering variable, and checks it against the unscaled problem.
    fn verify_unbounded_ray(&mut self, slot: usize, direction: f64) -> LpStatus {
        let mut ray = vec![0.0; self.column_count()];
        let largest =
            self.entering_column.iter().fold(1.0, |largest, entry| entry.1.abs().max(largest));
        let significant =
            self.entering_column.iter().filter(|entry| entry.1.abs() > 1e-13 * largest);
        let basic = significant.map(|(k, value)| (self.basic_variables[k], -value));
        for (variable, value) in basic.chain([(self.working_set.variables[slot], 1.0)]) {
            let (column, change) = (variable as usize, direction * value);
            if column < ray.len() {
                let bound = if change > 0.0 {
                    self.column_upper[column]
                } else {
                    self.column_lower[column]
                };
                ray[column] =
                    if bound.is_finite() { 0.0 } else { change * self.scaled.scales[column] };
            }
        }
        let problem = &self.scaled.problem;
        let is_row_satisfied = |row: usize| {
            let terms = problem.get_row(row).iter().map(|(column, value)| value * ray[column]);
            let (change, tolerance) =
                (terms.clone().sum::<f64>(), RAY_TOLERANCE * terms.map(f64::abs).sum::<f64>());
            (change <= tolerance || problem.row_upper[row] == f64::INFINITY)
                && (change >= -tolerance || problem.row_lower[row] == f64::NEG_INFINITY)
        };
        let mut slope = PlainSum::default();
        problem
            .objective
            .iter()
            .zip(&ray)
            .for_each(|(&cost, &change)| slope.add_product(cost, change));
        let (slope, error) = slope.get_value_and_error();
        let is_verified = slope < -1e3 * error && (0..problem.row_count()).all(is_row_satisfied);
        self.unbounded_ray = ray;
        if is_verified { LpStatus::Unbounded } else { LpStatus::NumericalFailure }
    }
}
