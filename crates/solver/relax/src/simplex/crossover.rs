//! The crossover from an approximate primal-dual solution to a basis.
//!
//! The point is first made complementary, and so optimal for a problem with slightly different costs
//! and sides. The pushes keep it optimal for that problem, and end in a basis. The simplex method then
//! removes the difference, in a number of pivots that follows the error of the point.

use super::driver::Budget;
use super::dual::Perturbation;
use super::working_set::NO_SLOT;
use super::{Basis, DUAL_TOLERANCE, Limits, Simplex};
use crate::factor::{VectorList, select_independent_columns};

/// A scaled value this close to a bound is at the bound.
const BOUND_TOLERANCE: f64 = 1e-9;

/// The infeasibility that a push may create for a larger pivot. It is about the error of the point.
const PUSH_TOLERANCE: f64 = 1e-5;
const SMALLEST_PUSH_PIVOT: f64 = 1e-4;
const SMALLEST_CRASH_PIVOT: f64 = 1e-2;

/// A factorization cannot be interrupted, so none may take much longer than this.
const CRASH_CYCLE_LIMIT: usize = 1_000_000_000;

/// A complementary solution in scaled units, by variable.
struct Point {
    values: Vec<f64>,
    reduced_costs: Vec<f64>,
}

/// A variable that limits a push.
#[derive(Clone, Copy)]
struct Blocker {
    /// A slot in a dual push, and a basis position in a primal one.
    index: usize,
    rate: f64,
    slack: f64,
}

/// Harris's ratio test. Returns `None` if a step of `length` stays within the tolerance.
fn select_blocker(blockers: &[Blocker], length: f64) -> Option<Blocker> {
    let relaxed = blockers.iter().map(|blocker| (blocker.slack + PUSH_TOLERANCE) / blocker.rate);
    let limit = relaxed.fold(f64::INFINITY, f64::min);
    let candidates =
        blockers.iter().filter(|blocker| limit < length && blocker.slack <= limit * blocker.rate);
    candidates.max_by(|left, right| left.rate.total_cmp(&right.rate)).copied()
}

impl Simplex {
    /// Replaces the basis with one near the approximately optimal `column_values` and `row_duals`. They
    /// are only a hint: the next solve is correct for any values. Returns false if it was interrupted, or the
    /// factors were too dense.
    pub fn cross_over(
        &mut self,
        column_values: &[f64],
        row_duals: &[f64],
        should_stop: Option<&dyn Fn() -> bool>,
    ) -> bool {
        assert_eq!(column_values.len(), self.column_count(), "expected one value per column");
        assert_eq!(row_duals.len(), self.basic_variables.len(), "expected one dual per row");
        self.synchronize();
        let mut point = self.build_complementary_point(column_values, row_duals);
        let Some(basis) = self.build_crash_basis(&point) else { return false };
        self.set_basis(&basis);
        self.synchronize();
        let unfixed = self.is_unfixed.iter().map(|column| column as u32);
        let mut parked = Vec::from_iter(
            unfixed.filter(|&column| self.working_set.slots[column as usize] == NO_SLOT),
        );
        self.install_columns(&mut parked, false);
        self.sifting.has_parked_columns = false;
        let budget = self.create_budget(&Limits { should_stop, ..Limits::default() });
        let is_complete =
            self.push_duals(&mut point, &budget) && self.push_values(&mut point, &budget);
        // The pushes do not check the accuracy of their pivots.
        self.is_factorized = false;
        if is_complete {
            self.synchronize();
            for (slot, variable) in Vec::from_iter(self.working_set.iter()) {
                if self.working_set.directions[slot] != 0.0 {
                    self.shift_cost(
                        slot,
                        point.reduced_costs[variable] - self.working_set.reduced_costs[slot],
                    );
                }
            }
            self.perturb_costs(Perturbation::SMALL);
            self.has_large_cost_shift = true;
        }
        is_complete
    }

    /// Moves each variable to the bound that its reduced cost favours, or sets that to 0, whichever is less.
    fn build_complementary_point(&self, column_values: &[f64], row_duals: &[f64]) -> Point {
        let (scaled, problem) = (&self.scaled, &self.scaled.problem);
        let get_activity = |row| {
            problem
                .get_row(row)
                .iter()
                .map(|(column, value)| value * column_values[column])
                .sum::<f64>()
        };
        let unscaled = column_values.iter().copied().chain((0..row_duals.len()).map(get_activity));
        let mut values =
            Vec::from_iter(unscaled.zip(&scaled.scales).map(|(value, scale)| value / scale));
        let duals = row_duals.iter().zip(&scaled.scales[self.column_count()..]);
        let duals =
            Vec::from_iter(duals.map(|(dual, scale)| -dual * scale / scaled.objective_scale));
        let mut reduced_costs = scaled.costs.clone();
        for (index, variable) in self.variables.iter().enumerate() {
            let (value, reduced_cost) = (&mut values[index], &mut reduced_costs[index]);
            scaled.visit_column(index, |row, entry| *reduced_cost -= entry * duals[row]);
            *value = value.max(variable.lower).min(variable.upper);
            let favoured = if *reduced_cost > 0.0 { variable.lower } else { variable.upper };
            if (*value - favoured).abs() <= reduced_cost.abs() {
                *value = favoured;
            } else {
                *reduced_cost = 0.0;
            }
            let nearest = variable.get_nearest_bound(*value);
            if (*value - nearest).abs() <= BOUND_TOLERANCE {
                *value = nearest;
            }
        }
        Point { values, reduced_costs }
    }

    fn is_between_bounds(&self, point: &Point, index: usize) -> bool {
        let variable = &self.variables[index];
        variable.lower < point.values[index] && point.values[index] < variable.upper
    }

    /// Returns a basis with as many of the variables between their bounds as are independent.
    fn build_crash_basis(&self, point: &Point) -> Option<Basis> {
        let variable_count = self.variables.len();
        let support = Vec::from_iter(
            (0..variable_count).filter(|&index| self.is_between_bounds(point, index)),
        );
        let mut columns = VectorList::default();
        for &index in &support {
            self.scaled.visit_column(index, |row, value| columns.push_entry(row, value));
            columns.finish_vector();
        }
        let mut basis = Basis::new(variable_count);
        for (index, variable) in self.variables.iter().enumerate() {
            basis.is_basic.set(index, index >= self.column_count());
            let is_at_upper = match variable.lower < variable.upper {
                true => variable.get_nearest_bound(point.values[index]) == variable.upper,
                false => point.reduced_costs[index] < 0.0,
            };
            basis.is_at_upper.set(index, is_at_upper);
        }
        let pivots = select_independent_columns(
            columns,
            self.basic_variables.len(),
            SMALLEST_CRASH_PIVOT,
            CRASH_CYCLE_LIMIT,
        )?;
        pivots
            .iter()
            .for_each(|&(row, _)| basis.is_basic.set(self.column_count() + row as usize, false));
        pivots.iter().for_each(|&(_, column)| basis.is_basic.set(support[column as usize], true));
        Some(basis)
    }

    /// Refactorizes if that is due. Returns whether it did, which reorders the positions.
    fn refactorize_if_due(&mut self) -> bool {
        self.is_factorized &= !self.solver.is_refactorization_due(1);
        let is_due = !self.is_factorized;
        self.ensure_factorized();
        is_due
    }

    /// Takes the reduced cost of each basic variable to 0, or the variable out of the basis. Returns
    /// false if `budget` ended.
    fn push_duals(&mut self, point: &mut Point, budget: &Budget) -> bool {
        let (mut positions, mut blockers) = (Vec::new(), Vec::new());
        for (slot, index) in Vec::from_iter(self.working_set.iter()) {
            self.working_set.reduced_costs[slot] = point.reduced_costs[index];
        }
        for index in self.basic_variables.clone().into_iter().map(|index| index as usize) {
            if self.working_set.reduced_costs[self.working_set.slots[index] as usize].abs()
                <= DUAL_TOLERANCE
            {
                continue;
            } else if budget.check(self).is_some() {
                return false;
            }
            if self.refactorize_if_due() || positions.is_empty() {
                positions.resize(self.variables.len(), 0);
                (0u32..)
                    .zip(&self.basic_variables)
                    .for_each(|(position, &basic)| positions[basic as usize] = position);
            }
            if self.basis.is_basic(index) {
                self.push_dual(&*point, positions[index] as usize, &mut blockers);
            }
        }
        for (slot, index) in self.working_set.iter() {
            point.reduced_costs[index] = self.working_set.reduced_costs[slot];
        }
        true
    }

    fn push_dual(&mut self, point: &Point, position: usize, blockers: &mut Vec<Blocker>) {
        let leaving = self.basic_variables[position] as usize;
        let reduced_cost = self.working_set.reduced_costs[self.working_set.slots[leaving] as usize];
        let (sign, length) = (reduced_cost.signum(), reduced_cost.abs());
        self.solver.solve_leaving_row(position, &mut self.inverse_row);
        self.working_set.compute_pivot_row(&self.scaled, &self.inverse_row);
        self.working_set.pivot_row.list_nonzeros();
        let set = &self.working_set;
        blockers.clear();
        let mut limit = length;
        for (slot, entry) in set.pivot_row.entries.iter() {
            let (rate, slack) = (entry.abs(), set.directions[slot] * set.reduced_costs[slot]);
            if (rate > SMALLEST_PUSH_PIVOT) & (slack < limit * rate) {
                let (index, slack) = (set.variables[slot] as usize, slack.max(0.0));
                if !self.basis.is_basic(index)
                    && (sign * entry * set.directions[slot] > 0.0
                        || self.is_between_bounds(point, index))
                {
                    blockers.push(Blocker { index: slot, rate, slack });
                    limit = limit.min((slack + PUSH_TOLERANCE) / rate);
                }
            }
        }
        let blocker = select_blocker(blockers, length);
        self.working_set.update_reduced_costs(
            sign * blocker.map_or(length, |blocker| blocker.slack / blocker.rate),
        );
        if let Some(Blocker { index: slot, .. }) = blocker {
            self.working_set.reduced_costs[slot] = 0.0;
            self.load_entering_column(slot);
            self.solver.compute_spike(&mut self.entering_column);
            self.replace_basic_variable(
                position,
                slot,
                self.working_set.pivot_row.entries.values[slot],
                sign < 0.0,
            );
        }
    }

    /// Takes each nonbasic variable between its bounds to the nearer one, or into the basis. Returns
    /// false if `budget` ended.
    fn push_values(&mut self, point: &mut Point, budget: &Budget) -> bool {
        let mut blockers = Vec::new();
        for index in 0..self.variables.len() {
            if self.basis.is_basic(index) || !self.is_between_bounds(point, index) {
                continue;
            } else if budget.check(self).is_some() {
                return false;
            }
            self.refactorize_if_due();
            self.push_value(point, index, &mut blockers);
        }
        true
    }

    fn push_value(&mut self, point: &mut Point, entering: usize, blockers: &mut Vec<Blocker>) {
        let change = self.variables[entering].value - point.values[entering];
        let (sign, slot) = (change.signum(), self.working_set.slots[entering] as usize);
        self.load_entering_column(slot);
        self.solver.solve_entering_column(&mut self.entering_column);
        blockers.clear();
        for (position, entry) in
            self.entering_column.iter().filter(|entry| entry.1.abs() > SMALLEST_PUSH_PIVOT)
        {
            let index = self.basic_variables[position] as usize;
            let (variable, value) = (&self.variables[index], point.values[index]);
            let slack =
                if sign * entry > 0.0 { value - variable.lower } else { variable.upper - value };
            if slack < (change * entry).abs() {
                blockers.push(Blocker {
                    index: position,
                    rate: entry.abs(),
                    slack: slack.max(0.0),
                });
            }
        }
        let blocker = select_blocker(blockers, change.abs());
        let step = blocker.map_or(change, |blocker| sign * blocker.slack / blocker.rate);
        point.values[entering] += step;
        for (position, entry) in self.entering_column.iter() {
            point.values[self.basic_variables[position] as usize] -= step * entry;
        }
        if let Some(Blocker { index: position, .. }) = blocker {
            let pivot_value = self.entering_column.values[position];
            self.solver.compute_row_eta(position);
            self.replace_basic_variable(position, slot, pivot_value, sign * pivot_value < 0.0);
        }
    }
}
