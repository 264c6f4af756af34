//! Saving and restoring bases, and changing the rows while keeping the basis.

use std::sync::{Arc, Weak};

use shunter_model::{Problem, SparseMatrix, SparseVector};

use super::basis::{decode_weight, encode_weight};
use super::scaling::ScaledProblem;
use super::{Basis, Simplex};
use crate::factor::Factorization;

/// A basis with its factorization and pricing weights. It does not include the column bounds.
#[derive(Clone, Debug, Default)]
pub struct State {
    /// Identifies the matrix that was factorized.
    scaled: Weak<ScaledProblem>,
    basis: Basis,
    basic_variables: Vec<u32>,
    weights: Vec<f64>,
    factorization: Factorization,
    is_factorized: bool,
}

impl State {
    pub fn get_basis(&self) -> Basis {
        attach_weights(&self.basis, &self.basic_variables, &self.weights)
    }
}

fn attach_weights(basis: &Basis, basic_variables: &[u32], weights: &[f64]) -> Basis {
    let mut codes = vec![0; basis.variable_count];
    for (&variable, &weight) in basic_variables.iter().zip(weights) {
        codes[variable as usize] = encode_weight(weight);
    }
    let mut weights = Vec::with_capacity(basic_variables.len());
    basis.is_basic.iter().for_each(|variable| weights.push(codes[variable]));
    Basis { weights: Some(weights.into()), ..basis.clone() }
}

impl Simplex {
    /// Returns the state, without a factorization, after `exchanges` of `(position, entering
    /// variable, whether the leaving one is at its upper bound)`.
    pub(super) fn derive_state(
        &self,
        exchanges: &[(usize, usize, bool)],
        weights: Vec<f64>,
    ) -> State {
        let (mut basis, mut basic_variables) = (self.basis.clone(), self.basic_variables.clone());
        for &(position, entering, leaves_at_upper) in exchanges {
            let leaving =
                std::mem::replace(&mut basic_variables[position], entering as u32) as usize;
            basis.record_exchange(entering, leaving, leaves_at_upper);
        }
        State {
            scaled: Arc::downgrade(&self.scaled),
            basis,
            basic_variables,
            weights,
            ..State::default()
        }
    }

    pub fn get_basis(&self) -> Basis {
        attach_weights(&self.basis, &self.basic_variables, &self.basic.weights)
    }

    /// Installs `basis`. Rows that it does not cover start basic, and the next factorization repairs
    /// a basis that is singular or has the wrong size.
    pub fn set_basis(&mut self, basis: &Basis) {
        let (variable_count, row_count) = (self.variables.len(), self.basic_variables.len());
        let mut target = Basis::new(variable_count);
        for variable in basis.is_at_upper.iter().take_while(|&variable| variable < variable_count) {
            target.is_at_upper.set(variable, true);
        }
        let known_count = basis.variable_count.clamp(self.column_count(), variable_count);
        let known = basis.is_basic.iter().take_while(|&variable| variable < known_count);
        let logicals =
            (self.column_count()..known_count).rev().filter(|&v| !basis.is_basic.contains(v));
        for variable in (known_count..variable_count).chain(known).chain(logicals).take(row_count) {
            target.is_basic.set(variable, true);
        }
        let mut entering = target.is_basic.iter().filter(|&v| !self.basis.is_basic.contains(v));
        for variable in &mut self.basic_variables {
            if !target.is_basic.contains(*variable as usize) {
                *variable = entering.next().expect("both bases have one variable per row") as u32;
                self.is_factorized = false;
            }
        }
        if !self.is_factorized {
            // Selecting a row corrects a weight that is too low. One that is too high hides its row.
            self.basic.weights.fill(1.0);
            if let Some(weights) =
                basis.weights.as_ref().filter(|_| basis.is_basic == target.is_basic)
            {
                let mut codes = vec![encode_weight(1.0); variable_count];
                target
                    .is_basic
                    .iter()
                    .zip(weights.iter())
                    .for_each(|(variable, &code)| codes[variable] = code);
                for (&variable, weight) in self.basic_variables.iter().zip(&mut self.basic.weights)
                {
                    *weight = decode_weight(codes[variable as usize]);
                }
            }
        }
        self.assign_statuses(&target);
    }

    fn assign_statuses(&mut self, basis: &Basis) {
        self.basis.iterate_differences(basis).for_each(|variable| self.pending.set(variable, true));
        self.basis.assign(basis);
        (self.has_reduced_costs, self.has_row_duals) = (false, false);
        self.invalidate_result();
    }

    /// Overwrites `state`, and reuses its storage.
    pub fn save_state(&self, state: &mut State) {
        state.scaled = Arc::downgrade(&self.scaled);
        state.basis.assign(&self.basis);
        state.basic_variables.clone_from(&self.basic_variables);
        state.weights.clone_from(&self.basic.weights);
        state.factorization.assign(&self.solver.factorization);
        state.is_factorized = self.is_factorized;
    }

    /// Returns to a saved basis. It needs no factorization unless the rows or the objective have
    /// changed since. The solution is undefined until the next solve.
    pub fn restore_state(&mut self, state: &State) {
        if !std::ptr::eq(state.scaled.as_ptr(), Arc::as_ptr(&self.scaled)) {
            return self.set_basis(&state.basis);
        }
        self.assign_statuses(&state.basis);
        self.basic_variables.clone_from(&state.basic_variables);
        self.basic.weights.clone_from(&state.weights);
        if state.is_factorized {
            self.solver.factorization.assign(&state.factorization);
        }
        self.is_factorized = state.is_factorized;
    }

    /// Returns an unsolved copy for `problem`, which has further columns after the current ones, and any rows.
    pub fn create_extension(&self, problem: &Problem) -> Self {
        let mut scales = self.scaled.scales[..self.column_count()].to_vec();
        scales.resize(problem.column_count(), 1.0);
        let mut new = Self::from_scaled(ScaledProblem::new(problem, &scales));
        (new.iteration_count, new.accounted_iteration_count) =
            (self.iteration_count, self.iteration_count);
        (new.objective, new.random_state) = (self.objective, self.random_state);
        (new.race, new.approximation_cycles) = (self.race, self.approximation_cycles);
        new.solver.inherit_densities(&self.solver);
        new.sifting.basic_column_count = self.sifting.basic_column_count;
        new
    }

    /// Appends rows `(lower, upper, entries)` with basic logicals, in time linear in the matrix.
    pub fn add_rows<'a>(&mut self, rows: impl IntoIterator<Item = (f64, f64, SparseVector<'a>)>) {
        let rows: Vec<_> = rows.into_iter().collect();
        if !rows.is_empty() {
            self.replace_rows(&vec![false; self.basic_variables.len()], &rows);
        }
    }

    /// Removes the rows from `model_row_count` on whose logicals are basic.
    pub fn remove_slack_cuts(&mut self, model_row_count: usize) {
        let is_slack_cut = |row| row >= model_row_count && self.is_row_basic(row);
        self.remove_rows(&Vec::from_iter((0..self.get_problem().row_count()).map(is_slack_cut)));
    }

    /// Removes the rows with `is_removed[row]`, in time linear in the matrix. The basis stays
    /// optimal if their logicals are basic.
    pub fn remove_rows(&mut self, is_removed: &[bool]) {
        assert_eq!(is_removed.len(), self.basic_variables.len(), "expected one flag per row");
        if is_removed.contains(&true) {
            self.replace_rows(is_removed, &[]);
        }
    }

    /// Removes the rows with `is_removed[row]`, and appends `added_rows` with basic logicals.
    pub fn replace_rows(&mut self, is_removed: &[bool], added_rows: &[(f64, f64, SparseVector)]) {
        let (old, column_count) = (&self.scaled.problem, self.column_count());
        let kept_rows = (0..old.row_count()).filter(|&row| !is_removed[row]);
        let rows =
            kept_rows.clone().map(|row| (old.row_lower[row], old.row_upper[row], old.get_row(row)));
        let problem = build_problem(old, rows.chain(added_rows.iter().copied()));
        let mut new = self.create_extension(&problem);
        for column in 0..column_count {
            new.set_column_bounds(column, self.column_lower[column], self.column_upper[column]);
        }
        let old_variables: Vec<usize> =
            (0..column_count).chain(kept_rows.map(|row| column_count + row)).collect();
        let mut basis = Basis::new(old_variables.len());
        for (variable, &old_variable) in old_variables.iter().enumerate() {
            basis.is_basic.set(variable, self.basis.is_basic.contains(old_variable));
            basis.is_at_upper.set(variable, self.basis.is_at_upper.contains(old_variable));
        }
        new.set_basis(&basis);
        let mut old_weights = vec![1.0; self.variables.len()];
        for (&variable, &weight) in self.basic_variables.iter().zip(&self.basic.weights) {
            old_weights[variable as usize] = weight;
        }
        for (&variable, weight) in new.basic_variables.iter().zip(&mut new.basic.weights) {
            *weight = old_variables.get(variable as usize).map_or(1.0, |&old| old_weights[old]);
        }
        new.column_values = std::mem::take(&mut self.column_values);
        *self = new;
    }
}

/// Returns the columns of `problem` with `rows`.
fn build_problem<'a>(
    problem: &Problem,
    rows: impl Iterator<Item = (f64, f64, SparseVector<'a>)> + Clone,
) -> Problem {
    let (mut row_lower, mut row_upper) = (Vec::new(), Vec::new());
    let entry_count = rows.clone().map(|(_, _, entries)| entries.len()).sum();
    let (mut indices, mut values) =
        (Vec::with_capacity(entry_count), Vec::with_capacity(entry_count));
    let (mut starts, mut is_sorted) = (vec![0], true);
    for (lower, upper, entries) in rows {
        row_lower.push(lower);
        row_upper.push(upper);
        is_sorted &= entries.indices.is_sorted();
        if entries.values.contains(&0.0) {
            for (column, value) in entries.iter().filter(|&(_, value)| value != 0.0) {
                indices.push(column as u32);
                values.push(value);
            }
        } else {
            indices.extend_from_slice(entries.indices);
            values.extend_from_slice(entries.values);
        }
        starts.push(u32::try_from(indices.len()).expect("nonzero count exceeds u32"));
    }
    let unsorted =
        SparseMatrix { starts: starts.into(), indices: indices.into(), values: values.into() };
    let columns = unsorted.transpose(problem.column_count());
    Problem {
        rows: if is_sorted { unsorted } else { columns.transpose(row_lower.len()) },
        columns,
        row_lower: row_lower.into(),
        row_upper: row_upper.into(),
        ..problem.clone()
    }
}
