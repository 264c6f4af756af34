//! One iteration of the dual simplex, and the cost changes that keep it dual feasible.

use super::basic_values::{MINIMUM_WEIGHT, Step};
use super::blocked_columns::NO_VARIABLE;
use super::{DUAL_TOLERANCE, Simplex};
use crate::kernels::{compute_squared_norm, vectorized};

/// Smaller pivots are taken only from a fresh factorization, when no other row is infeasible.
pub(super) const SMALL_PIVOT: f64 = 1e-6;

/// A selected row is rejected if its updated weight is below this fraction of the exact one.
const MIN_WEIGHT_RATIO: f64 = 0.7;

const PROJECTION_COUNT: usize = 16;
/// An estimate from that many projections is rarely wrong by this factor.
const MAX_WEIGHT_ERROR: f64 = 3.0;

/// A cost is perturbed by `absolute + relative * |cost|`, times a random factor.
#[derive(Clone, Copy)]
pub(super) struct Perturbation {
    absolute: f64,
    relative: f64,
}

impl Perturbation {
    /// Rarely changes the optimal basis, so a short solve needs no clean-up.
    pub const SMALL: Self = Self { absolute: 5e-7, relative: 5e-7 };
    /// Saves more pivots in a cold solve than its clean-up costs.
    pub const LARGE: Self = Self { absolute: 1e-5, relative: 1e-4 };
}

/// A larger dual infeasibility is not the remainder of a perturbation.
pub(super) const LARGE_DUAL_INFEASIBILITY: f64 = 1e-4;

pub(super) enum DualOutcome {
    Pivoted {
        is_degenerate: bool,
    },
    /// The row was rejected. Another is selected next.
    Rejected,
    PrimalFeasible,
    /// `inverse_row` times `sign` is a Farkas ray.
    DualUnbounded {
        position: usize,
        sign: f64,
    },
    NeedsRefactorization,
}

vectorized! {
    pub(super) fn find_smallest_product(left: &[f64], right: &[f64]) -> f64 {
        let mut smallest = [0.0; 8];
        for (left, right) in left.as_chunks::<8>().0.iter().zip(right.as_chunks::<8>().0) {
            for lane in 0..8 {
                let product = left[lane] * right[lane];
                smallest[lane] = if product < smallest[lane] { product } else { smallest[lane] };
            }
        }
        smallest.into_iter().fold(0.0, f64::min)
    }
}

/// Only the upper half of the result is random enough to use.
#[inline]
pub(super) fn advance_random_state(state: u64) -> u64 {
    state.wrapping_mul(6364136223846793005).wrapping_add(1442695040888963407)
}

impl Simplex {
    pub(super) fn perform_dual_iteration(&mut self) -> DualOutcome {
        let Some(position) = self.basic.select_leaving_position() else {
            return DualOutcome::PrimalFeasible;
        };
        if !self.compute_leaving_row(position) {
            return DualOutcome::Rejected;
        }
        let leaving = self.variables[self.basic_variables[position] as usize];
        let value = self.basic.values[position];
        let (sign, bound) =
            if value > leaving.upper { (1.0, leaving.upper) } else { (-1.0, leaving.lower) };
        let infeasibility = sign * (value - bound) - 0.5 * leaving.get_tolerance_at(bound);

        self.working_set.compute_pivot_row(&self.scaled, &self.inverse_row);
        let mut ratio_test = std::mem::take(&mut self.ratio_test);
        let free_slots = self.iterate_free_nonbasic_slots();
        let slot = ratio_test.select_entering_slot(
            &self.working_set,
            &self.variables,
            free_slots,
            sign,
            infeasibility,
        );
        self.ratio_test = ratio_test;
        let Some(slot) = slot else { return DualOutcome::DualUnbounded { position, sign } };

        self.solve_entering_column(slot);
        let row_pivot = self.working_set.pivot_row.entries.values[slot];
        let column_pivot = self.entering_column.values[position];
        let is_accurate = (row_pivot - column_pivot).abs() <= 1e-7 * column_pivot.abs();
        let is_small = column_pivot.abs() < SMALL_PIVOT;
        if is_small && self.basic.postpone(position) {
            return DualOutcome::Rejected;
        }
        if is_small || !is_accurate {
            if self.solver.has_updates() {
                return DualOutcome::NeedsRefactorization;
            }
            self.pivot_threshold = self.pivot_threshold.max(if is_accurate { 0.1 } else { 0.5 });
            if row_pivot * column_pivot <= 0.0 {
                // The entry is noise. Hiding it until its direction is set again lets another one enter.
                self.working_set.directions[slot] = 0.0;
                self.pending.set(self.working_set.variables[slot] as usize, true);
                return DualOutcome::Rejected;
            }
        }
        self.apply_flips();
        let is_degenerate = self.apply_dual_pivot(position, slot, sign, bound);
        DualOutcome::Pivoted { is_degenerate }
    }

    /// Computes `inverse_row` and its exact weight. Returns false if the old weight was so low that
    /// another row may be better.
    fn compute_leaving_row(&mut self, position: usize) -> bool {
        self.solver.solve_leaving_row(position, &mut self.inverse_row);
        let weight = if self.inverse_row.is_dense() {
            compute_squared_norm(&self.inverse_row.values)
        } else {
            self.inverse_row.iter().map(|(_, value)| value * value).sum()
        };
        let old_weight = std::mem::replace(&mut self.basic.weights[position], weight);
        let is_underestimated = old_weight < MIN_WEIGHT_RATIO * weight;
        if is_underestimated {
            self.basic.refresh(position);
        }
        !is_underestimated
    }

    /// Estimates the weights from random projections of the inverse. Each one that is far from its
    /// estimate becomes `share` of it.
    pub(super) fn estimate_weights(&mut self, share: f64) {
        let mut projections = vec![[0.0; PROJECTION_COUNT]; self.basic_variables.len()];
        for signs in &mut projections {
            self.random_state = advance_random_state(self.random_state);
            let bits = self.random_state;
            *signs = std::array::from_fn(|lane| 1.0f64.copysign(f64::from_bits(bits << lane)));
        }
        self.solver.solve_column_batch(&mut projections);
        for (weight, projection) in self.basic.weights.iter_mut().zip(projections) {
            let estimate =
                projection.iter().map(|value| value * value).sum::<f64>() / PROJECTION_COUNT as f64;
            if !(estimate / MAX_WEIGHT_ERROR..estimate * MAX_WEIGHT_ERROR).contains(weight) {
                *weight = (share * estimate).max(MINIMUM_WEIGHT);
            }
        }
        self.basic.refresh_all();
    }

    pub(super) fn iterate_free_nonbasic_slots(&self) -> impl Iterator<Item = usize> + '_ {
        let variables = self.free_variables.iter().map(|&variable| variable as usize);
        variables
            .filter(|&index| {
                !self.basis.is_basic.contains(index) && self.variables[index].is_free()
            })
            .map(|index| self.working_set.slots[index] as usize)
    }

    pub(super) fn load_entering_column(&mut self, slot: usize) {
        self.entering_column.clear();
        let variable = self.working_set.variables[slot] as usize;
        self.scaled.visit_column(variable, |row, value| self.entering_column.push(row, value));
    }

    /// Solves for the entering column, the steepest-edge products and the flips.
    fn solve_entering_column(&mut self, slot: usize) {
        self.load_entering_column(slot);
        std::mem::swap(&mut self.cross_products, &mut self.inverse_row);
        self.scratch.clear();
        for &slot in &self.ratio_test.flips {
            let index = self.working_set.variables[slot as usize] as usize;
            let range = self.variables[index].upper - self.variables[index].lower;
            let change = self.working_set.directions[slot as usize] * range;
            self.scaled.visit_column(index, |row, value| self.scratch.add(row, change * value));
        }
        let flips = (!self.ratio_test.flips.is_empty()).then_some(&mut self.scratch);
        self.solver.solve_pivot_columns(&mut self.entering_column, flips, &mut self.cross_products);
    }

    fn apply_flips(&mut self) {
        for index in 0..self.ratio_test.flips.len() {
            self.flip_slot(self.ratio_test.flips[index] as usize);
        }
        if !self.ratio_test.flips.is_empty() {
            self.basic.subtract(&self.scratch);
        }
    }

    /// Moves a boxed nonbasic variable to its other bound. The caller updates the basic values.
    pub(super) fn flip_slot(&mut self, slot: usize) {
        let index = self.working_set.variables[slot] as usize;
        let old_value = self.variables[index].value;
        self.basis.is_at_upper.set(index, self.working_set.directions[slot] > 0.0);
        self.move_to_bound(index);
        self.objective +=
            self.working_set.reduced_costs[slot] * (self.variables[index].value - old_value);
    }

    /// Returns whether the dual step was degenerate.
    fn apply_dual_pivot(&mut self, position: usize, slot: usize, sign: f64, bound: f64) -> bool {
        let pivot_value = self.entering_column.values[position];
        if sign * self.working_set.reduced_costs[slot] * pivot_value < 0.0 {
            // A backward step could make other reduced costs infeasible.
            self.shift_cost(slot, -self.working_set.reduced_costs[slot]);
        }
        let is_degenerate = self.working_set.reduced_costs[slot].abs() <= 1e-2 * DUAL_TOLERANCE;
        let length = (self.basic.values[position] - bound) / pivot_value;
        let leaving_weight = self.basic.weights[position];
        self.basic.apply_step(&Step {
            column: &self.entering_column,
            length,
            cross_products: &self.cross_products,
            pivot_value,
            leaving_weight,
        });
        self.basic.weights[position] = (leaving_weight / (pivot_value * pivot_value)).max(1e-4);
        self.exchange_variables(position, slot, length, sign > 0.0);
        self.basic.refresh(position);
        is_degenerate
    }

    /// Makes the variable in `slot` basic at `position`, after it moved by `length`. Updates the
    /// reduced costs and the factorization.
    pub(super) fn exchange_variables(
        &mut self,
        position: usize,
        slot: usize,
        length: f64,
        leaves_at_upper: bool,
    ) {
        let set = &mut self.working_set;
        let entering = set.variables[slot] as usize;
        let leaving = self.basic_variables[position] as usize;
        self.objective += set.reduced_costs[slot] * length;
        let dual_step = set.reduced_costs[slot] / set.pivot_row.entries.values[slot];
        if dual_step != 0.0 {
            set.update_reduced_costs(dual_step);
        }
        set.reduced_costs[slot] = 0.0;
        set.reduced_costs[set.slots[leaving] as usize] = -dual_step;

        let value = self.variables[entering].value + length;
        self.replace_basic_variable(
            position,
            slot,
            self.entering_column.values[position],
            leaves_at_upper,
        );
        self.set_basic_value(position, value);
    }

    /// Makes the variable in `slot` basic at `position`. Updates only the statuses and the factorization.
    pub(super) fn replace_basic_variable(
        &mut self,
        position: usize,
        slot: usize,
        pivot_value: f64,
        leaves_at_upper: bool,
    ) {
        let entering = self.working_set.variables[slot] as usize;
        let leaving =
            std::mem::replace(&mut self.basic_variables[position], entering as u32) as usize;
        self.basis.record_exchange(entering, leaving, leaves_at_upper);
        self.move_to_bound(entering);
        self.move_to_bound(leaving);
        self.solver.replace_column(position, pivot_value);
        self.has_row_duals = false;
        self.count_iteration();
        self.cycle_count += self.estimate_pivot_cycles();
    }

    pub(super) fn shift_cost(&mut self, slot: usize, shift: f64) {
        self.variables[self.working_set.variables[slot] as usize].cost += shift;
        self.working_set.reduced_costs[slot] += shift;
        self.has_cost_changes = true;
    }

    /// Returns a pseudorandom number in `1.0..2.0`.
    pub(super) fn draw_random_factor(&mut self) -> f64 {
        self.random_state = advance_random_state(self.random_state);
        f64::from_bits(1.0f64.to_bits() | self.random_state >> 12)
    }

    /// Moves each nonbasic cost in its feasible direction, which breaks ties and keeps the duals.
    pub(super) fn perturb_costs(&mut self, size: Perturbation) {
        for slot in 0..self.working_set.get_slot_count() {
            let variable = self.working_set.variables[slot];
            if variable != NO_VARIABLE {
                let magnitude = size.absolute
                    + size.relative * self.scaled.costs[variable as usize].abs().min(100.0);
                let shift = magnitude * self.draw_random_factor();
                self.shift_cost(slot, self.working_set.directions[slot] * shift);
            }
        }
        self.is_perturbed = true;
    }

    /// Returns the rate at which moving the variable in `slot` lowers the objective, unless it is free.
    #[inline]
    pub(super) fn get_dual_infeasibility(&self, slot: usize) -> f64 {
        -self.working_set.directions[slot] * self.working_set.reduced_costs[slot]
    }

    /// Returns the fraction of the unfixed nonbasic variables whose reduced cost is 0, after a solve.
    pub fn get_dual_degeneracy(&self) -> f64 {
        let (mut degenerate_count, mut count) = (0u32, 0u32);
        for (&direction, cost) in
            self.working_set.directions.iter().zip(&self.working_set.reduced_costs)
        {
            count += u32::from(direction != 0.0);
            degenerate_count +=
                u32::from((direction != 0.0) & (cost.abs() <= 1e-2 * DUAL_TOLERANCE));
        }
        f64::from(degenerate_count) / f64::from(count.max(1))
    }

    pub(super) fn find_largest_dual_infeasibility(&self) -> f64 {
        let set = &self.working_set;
        let bounded = -find_smallest_product(&set.directions, &set.reduced_costs);
        self.iterate_free_nonbasic_slots()
            .map(|slot| set.reduced_costs[slot].abs())
            .fold(bounded, f64::max)
    }

    /// Flips the dual infeasible boxed variables and shifts the costs of the others. The caller
    /// recomputes the basic values.
    pub(super) fn enforce_dual_feasibility(&mut self) {
        if self.find_largest_dual_infeasibility() <= DUAL_TOLERANCE {
            return;
        }
        for slot in 0..self.working_set.get_slot_count() {
            let infeasibility = self.get_dual_infeasibility(slot);
            if infeasibility <= DUAL_TOLERANCE {
                continue;
            }
            let is_large = infeasibility > LARGE_DUAL_INFEASIBILITY;
            if is_large && self.variables[self.working_set.variables[slot] as usize].is_boxed() {
                self.flip_slot(slot);
            } else {
                let shift = infeasibility + DUAL_TOLERANCE * self.draw_random_factor();
                self.shift_cost(slot, self.working_set.directions[slot] * shift);
                self.has_large_cost_shift |= is_large;
            }
        }
        for slot in self.iterate_free_nonbasic_slots().collect::<Vec<_>>() {
            let reduced_cost = self.working_set.reduced_costs[slot];
            self.shift_cost(slot, -reduced_cost);
            self.has_large_cost_shift |= reduced_cost.abs() > LARGE_DUAL_INFEASIBILITY;
        }
    }
}
