//! Brings the derived data up to date with the bounds, the basis and the costs.

use super::Simplex;
use super::basic_values::BasicValues;
use super::basis::iterate_bits;
use super::blocked_columns::NO_VARIABLE;
use super::working_set::NO_SLOT;
use crate::work_vector::DROP_TOLERANCE;

/// The nonbasic sums are recomputed before their rounding error can reach about 1e-10.
const DRIFT_LIMIT: f64 = 1e5;

/// The artificial bound of a free variable in phase 1. It is large so that they become basic.
const PHASE_ONE_FREE_BOUND: f64 = 1000.0;

impl Simplex {
    pub(super) fn mark_all_pending(&mut self) {
        (0..self.variables.len()).for_each(|variable| self.pending.set(variable, true));
    }

    /// Makes the factorization, the nonbasic values and the reduced costs current.
    pub(super) fn synchronize(&mut self) {
        self.ensure_factorized();
        self.column_list.clear();
        for word_index in 0..self.pending.words.len() {
            let word = std::mem::take(&mut self.pending.words[word_index]);
            iterate_bits(word_index, word).for_each(|variable| self.synchronize_variable(variable));
        }
        self.update_working_set();
        if !self.has_reduced_costs {
            self.compute_reduced_costs();
        }
    }

    fn get_working_bounds(&self, variable: usize) -> (f64, f64) {
        let problem = &self.scaled.problem;
        let (lower, upper) = match variable.checked_sub(self.column_count()) {
            Some(row) => (problem.row_lower[row], problem.row_upper[row]),
            None => (self.column_lower[variable], self.column_upper[variable]),
        };
        let (lower, upper) = self.scaled.scale_bounds(variable, lower, upper);
        if !self.is_phase_one {
            return (lower, upper);
        }
        // Under these bounds the objective is minus the sum of the dual infeasibilities.
        match (lower.is_finite(), upper.is_finite()) {
            (true, true) => (0.0, 0.0),
            (true, false) => (0.0, 1.0),
            (false, true) => (-1.0, 0.0),
            (false, false) => (-PHASE_ONE_FREE_BOUND, PHASE_ONE_FREE_BOUND),
        }
    }

    /// Loads the bounds of `index`, and lists it in `column_list` if it needs a slot.
    fn synchronize_variable(&mut self, index: usize) {
        let (lower, upper) = self.get_working_bounds(index);
        if index < self.column_count() {
            self.unfixed_column_count += usize::from(lower < upper);
            self.unfixed_column_count -= usize::from(self.is_unfixed.contains(index));
            self.is_unfixed.set(index, lower < upper);
        }
        (self.variables[index].lower, self.variables[index].upper) = (lower, upper);
        self.move_to_bound(index);
        if self.working_set.slots[index] == NO_SLOT && self.needs_slot(index) {
            self.column_list.push(index as u32);
        }
    }

    pub(super) fn needs_slot(&self, column: usize) -> bool {
        self.is_unfixed.contains(column) || self.basis.is_basic.contains(column)
    }

    /// Sets the value and direction of `index` from its status and bounds.
    #[inline]
    pub(super) fn move_to_bound(&mut self, index: usize) {
        let variable = &self.variables[index];
        let (value, direction) = if self.basis.is_basic.contains(index) || variable.is_free() {
            (0.0, 0.0)
        } else if variable.lower >= variable.upper {
            (variable.lower, 0.0)
        } else if variable.lower == f64::NEG_INFINITY
            || (variable.upper < f64::INFINITY && self.basis.is_at_upper.contains(index))
        {
            (variable.upper, -1.0)
        } else {
            (variable.lower, 1.0)
        };
        if let Some(target) =
            self.working_set.directions.get_mut(self.working_set.slots[index] as usize)
        {
            *target = direction;
        }
        self.set_nonbasic_value(index, value);
    }

    #[inline]
    pub(super) fn set_nonbasic_value(&mut self, index: usize, value: f64) {
        if let Some(column_value) = self.column_values.get_mut(index) {
            *column_value = value * self.scaled.scales[index];
        }
        let change = value - std::mem::replace(&mut self.variables[index].value, value);
        if change != 0.0 {
            self.add_to_nonbasic_sums(index, change);
            self.nonbasic_drift += change.abs();
        }
    }

    #[inline]
    fn add_to_nonbasic_sums(&mut self, variable: usize, change: f64) {
        let activity = self.nonbasic_activity.as_mut_slice();
        self.scaled.visit_column(variable, |row, value| activity[row] += change * value);
        self.nonbasic_objective += change * self.scaled.costs[variable];
    }

    /// Gives slots to the columns in `column_list`, and drops the fixed ones when that pays.
    fn update_working_set(&mut self) {
        let iteration_count = (self.iteration_count - self.accounted_iteration_count) as usize;
        self.accounted_iteration_count = self.iteration_count;
        let mut columns = std::mem::take(&mut self.column_list);
        let is_sifting = self.is_sifting_worthwhile()
            && (columns.len() > self.get_sifting_size() / 4 || !self.sifting.has_parked_columns);
        if is_sifting {
            columns.retain(|&column| !self.can_park(column as usize));
        }
        let is_wasteful =
            self.working_set.record_waste(iteration_count + 1, self.unfixed_column_count);
        let is_rebuild =
            is_wasteful || 2 * columns.len() > self.working_set.get_column_slot_count();
        if is_rebuild {
            let slotted = self.working_set.iter().skip(self.basic_variables.len());
            columns.extend(
                slotted.filter(|entry| self.needs_slot(entry.1)).map(|entry| entry.1 as u32),
            );
        }
        self.install_columns(&mut columns, is_rebuild);
        self.column_list = columns;
        if is_sifting {
            self.sift_columns(false);
        }
    }

    /// Gives slots to `columns`. With `is_rebuild` all other columns lose theirs.
    pub(super) fn install_columns(&mut self, columns: &mut [u32], is_rebuild: bool) {
        if is_rebuild {
            let old_variables = self.working_set.rebuild(&self.scaled, columns);
            for column in old_variables.into_iter().filter(|&column| column != NO_VARIABLE) {
                if self.working_set.slots[column as usize] == NO_SLOT {
                    self.variables[column as usize].cost = self.scaled.costs[column as usize];
                }
            }
        } else if !columns.is_empty() {
            self.working_set.append(&self.scaled, columns);
        }
        self.has_reduced_costs &= !is_rebuild && columns.is_empty();
        columns.iter().for_each(|&column| self.move_to_bound(column as usize));
    }

    pub(super) fn ensure_factorized(&mut self) {
        if self.is_factorized {
            return;
        }
        let (scaled, column_count) = (&self.scaled, self.column_lower.len());
        let change = self.solver.factorize(self.pivot_threshold, |columns| {
            for &variable in &self.basic_variables {
                scaled.visit_column(variable as usize, |row, value| columns.push_entry(row, value));
                columns.finish_vector();
            }
        });
        // A dependent column can be a duplicate of the logical that replaces another one.
        for &(position, _) in &change.replacements {
            self.basis.is_basic.set(self.basic_variables[position] as usize, false);
            self.pending.set(self.basic_variables[position] as usize, true);
        }
        for &(position, row) in &change.replacements {
            self.basis.is_basic.set(column_count + row, true);
            self.pending.set(column_count + row, true);
            self.basic_variables[position] = (column_count + row) as u32;
            self.basic.weights[position] = 1.0;
            self.pivot_threshold = self.pivot_threshold.max(0.3);
        }
        self.scratch.clear();
        permute(&mut self.basic_variables, change.old_positions, &mut self.scratch.indices);
        permute(&mut self.basic.weights, change.old_positions, &mut self.scratch.values);
        self.scratch.values.fill(0.0);
        self.cycle_count += (self.solver.get_factorization_cycles()
            + 2 * self.working_set.estimate_pricing_cycles()) as u64;
        (self.is_factorized, self.has_reduced_costs, self.has_row_duals) = (true, false, false);
    }

    /// Computes the basic values and the objective from the nonbasic values.
    pub(super) fn compute_basic_values(&mut self) {
        if self.nonbasic_drift > DRIFT_LIMIT {
            self.nonbasic_activity.fill(0.0);
            (self.nonbasic_objective, self.nonbasic_drift) = (0.0, 0.0);
            for index in 0..self.variables.len() {
                if self.variables[index].value != 0.0 {
                    self.add_to_nonbasic_sums(index, self.variables[index].value);
                }
            }
        }
        self.solver.solve_dense_column(&self.nonbasic_activity, &mut self.basic.values);
        let mut objective = self.nonbasic_objective;
        let BasicValues { values, lower, upper, .. } = &mut self.basic;
        let (variables, costs) = (self.variables.as_slice(), self.scaled.costs.as_slice());
        for ((&index, value), (lower, upper)) in
            self.basic_variables.iter().zip(values).zip(lower.iter_mut().zip(upper))
        {
            *value = if value.abs() <= DROP_TOLERANCE { 0.0 } else { -*value };
            objective += *value * costs[index as usize];
            (*lower, *upper) = variables[index as usize].get_widened_bounds();
        }
        self.objective = objective;
        self.basic.refresh_all();
    }

    /// Sets the value at `position`, and loads the bounds of its variable.
    #[inline]
    pub(super) fn set_basic_value(&mut self, position: usize, value: f64) {
        let variable = &self.variables[self.basic_variables[position] as usize];
        self.basic.values[position] = value;
        (self.basic.lower[position], self.basic.upper[position]) = variable.get_widened_bounds();
    }

    /// Leaves the scaled duals in `scratch`. Those of the true costs also go to `row_duals`.
    pub(super) fn solve_duals(&mut self, uses_true_costs: bool) {
        let (variables, costs) = (self.variables.as_slice(), self.scaled.costs.as_slice());
        for (cost, &index) in self.scratch.values.iter_mut().zip(&self.basic_variables) {
            *cost = if uses_true_costs {
                costs[index as usize]
            } else {
                variables[index as usize].cost
            };
        }
        self.solver.solve_row(&mut self.scratch);
        if uses_true_costs {
            self.scaled.unscale_multipliers(
                &self.scratch.values,
                self.scaled.objective_scale,
                &mut self.row_duals,
            );
            self.has_row_duals = true;
        }
    }

    /// Computes the reduced costs from `Variable::cost`. Returns the largest of a basic variable,
    /// which measures the error of the factorization.
    pub(super) fn compute_reduced_costs(&mut self) -> f64 {
        self.solve_duals(!self.has_cost_changes);
        let set = &mut self.working_set;
        set.multiply_by_column(&self.scratch.values);
        let products = set.variables.iter().zip(&set.pivot_row.entries.values);
        for (reduced_cost, (&variable, product)) in set.reduced_costs.iter_mut().zip(products) {
            *reduced_cost =
                self.variables.get(variable as usize).map_or(0.0, |variable| variable.cost)
                    - product;
        }
        self.has_reduced_costs = true;
        let mut largest_residual = 0.0;
        for &variable in &self.basic_variables {
            let slot = set.slots[variable as usize] as usize;
            let residual = std::mem::take(&mut set.reduced_costs[slot]).abs();
            largest_residual =
                if residual > largest_residual { residual } else { largest_residual };
        }
        largest_residual
    }

    /// Removes perturbations and shifts from the costs.
    pub(super) fn restore_costs(&mut self) {
        if self.has_cost_changes {
            for &variable in self.working_set.variables.iter().filter(|&&v| v != NO_VARIABLE) {
                self.variables[variable as usize].cost = self.scaled.costs[variable as usize];
            }
            self.has_reduced_costs = false;
        }
        (self.has_cost_changes, self.has_large_cost_shift, self.is_perturbed) =
            (false, false, false);
    }
}

/// Moves element `old_positions[k]` to `k`.
fn permute<T: Copy>(elements: &mut [T], old_positions: &[u32], buffer: &mut [T]) {
    buffer[..elements.len()].copy_from_slice(elements);
    elements.iter_mut().zip(old_positions).for_each(|(new, &old)| *new = buffer[old as usize]);
}
