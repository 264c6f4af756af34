//! Improves a point by flips of binary columns under a cost budget.
//!
//! The cost stays below that of the best point, and the weights of the violated rows rise until a
//! feasible point appears. Adding one column and dropping others is then a natural step, which the
//! single jumps of a weighted objective rarely find on covering and partitioning rows.

use rand::{Rng, seq::IndexedRandom};
use shunter_model::{Problem, ProblemBuilder};

use super::{FeasibilityJump, POLL_WORK};
use crate::index_set::IndexSet;

/// A continuous column whose only row follows the binary columns.
struct Slack {
    column: usize,
    row: usize,
    coefficient: f64,
}

/// A local search on the binary columns of a problem. The other columns keep their start values,
/// except for slack columns.
pub struct BudgetSearch {
    problem: Problem,
    start_values: Vec<f64>,
    /// The column of `problem` for each column of `state`.
    columns: Vec<usize>,
    slacks: Vec<Slack>,
    state: FeasibilityJump,
    /// The columns whose flip lowers the cost.
    saving_columns: IndexSet,
    inverse_costs: Vec<f64>,
    flip_steps: Vec<u64>,
    step: u64,
    /// Relative to the start.
    cost: f64,
}

impl BudgetSearch {
    /// `start_values` have to be feasible, and within `lower` and `upper`.
    pub fn new(
        problem: &Problem,
        (lower, upper): (&[f64], &[f64]),
        start_values: &[f64],
        seed: u64,
    ) -> Self {
        let (mut costs, mut slacks) = (problem.objective.to_vec(), Vec::new());
        let mut is_row_dropped = vec![false; problem.row_count()];
        // A slack column in use turns its row into a linear cost.
        for column in (0..problem.column_count()).filter(|&column| !problem.is_integer[column]) {
            let entries = problem.get_column(column);
            if let ([row], [coefficient]) = (entries.indices, entries.values)
                && start_values[column] > lower[column]
                && problem.objective[column] > 0.0
                && !std::mem::replace(&mut is_row_dropped[*row as usize], true)
            {
                let (row, price) = (*row as usize, problem.objective[column] / coefficient);
                problem
                    .get_row(row)
                    .iter()
                    .for_each(|(other, value)| costs[other] -= price * value);
                slacks.push(Slack { column, row, coefficient: *coefficient });
            }
        }
        let is_binary =
            |&column: &usize| problem.is_integer[column] && upper[column] - lower[column] == 1.0;
        let columns: Vec<_> = (0..problem.column_count()).filter(is_binary).collect();
        let (mut builder, mut indices) =
            (ProblemBuilder::default(), vec![None; problem.column_count()]);
        for &column in &columns {
            indices[column] =
                Some(builder.add_column(costs[column], lower[column], upper[column], true));
        }
        for row in (0..problem.row_count()).filter(|&row| !is_row_dropped[row]) {
            let (mut constant, mut lowest, mut highest, mut entries) = (0.0, 0.0, 0.0, Vec::new());
            for (column, value) in problem.get_row(row).iter() {
                let Some(index) = indices[column] else {
                    constant += value * start_values[column];
                    continue;
                };
                lowest += (value * lower[column]).min(value * upper[column]);
                highest += (value * lower[column]).max(value * upper[column]);
                entries.push((index, value));
            }
            let (row_lower, row_upper) =
                (problem.row_lower[row] - constant, problem.row_upper[row] - constant);
            if !entries.is_empty() && (lowest < row_lower || highest > row_upper) {
                builder.add_row(row_lower, row_upper, entries);
            }
        }
        let mut state = FeasibilityJump::new(&builder.build(), seed);
        state.objective_weight = 0.0;
        state.set_start(&columns.iter().map(|&column| start_values[column]).collect::<Vec<_>>());
        let magnitudes = columns.iter().map(|&column| costs[column].abs());
        let floor = 1e-9 + 0.01 * magnitudes.clone().sum::<f64>() / columns.len().max(1) as f64;
        let mut search = Self {
            problem: problem.clone(),
            start_values: start_values.to_vec(),
            saving_columns: IndexSet::new(columns.len()),
            inverse_costs: magnitudes.map(|cost| 1.0 / cost.max(floor)).collect(),
            flip_steps: vec![0; columns.len()],
            step: 10,
            cost: 0.0,
            columns,
            slacks,
            state,
        };
        (0..search.columns.len()).for_each(|index| search.classify_column(index));
        search
    }

    /// Returns the visits of matrix entries so far.
    pub fn get_work(&self) -> u64 {
        self.state.work
    }

    /// Searches until `stall_work` has passed without an improvement by `min_gain`, and returns the
    /// best point, unless that is the start. The caller has to verify it.
    pub fn improve_point(
        &mut self,
        min_gain: f64,
        stall_work: u64,
        should_stop: &dyn Fn() -> bool,
    ) -> Option<Vec<f64>> {
        let (mut best_values, mut budget) = (None, self.cost - min_gain);
        let (mut end_work, mut poll_work) = (self.state.work + stall_work, 0);
        while self.state.work < end_work {
            if self.state.work > poll_work {
                poll_work = self.state.work + POLL_WORK;
                if should_stop() {
                    break;
                }
            }
            self.step += 1;
            while self.cost > budget && self.drop_column().is_some() {}
            if self.cost > budget {
                break;
            } else if self.state.violated_rows.members().is_empty() {
                best_values = Some(self.state.values.clone());
                (budget, end_work) = (self.cost - min_gain, self.state.work + stall_work);
            } else {
                self.state.raise_violated_weights();
                self.repair_random_row();
            }
        }
        best_values.map(|values| self.expand_values(&values))
    }

    /// Flips the column that loses the least weight for the cost that it saves.
    fn drop_column(&mut self) -> Option<()> {
        let members = self.saving_columns.members().iter().map(|&index| index as usize);
        self.state.work += members.len() as u64;
        let index = self.find_best_column(members, self.step - 1)?;
        self.flip_column(index);
        Some(())
    }

    fn repair_random_row(&mut self) {
        let state = &mut self.state;
        let Some(&row) = state.violated_rows.members().choose(&mut state.random) else { return };
        let tabu_step = self.step - state.random.random_range(1..4);
        state.work += 50 + state.problem.get_row(row as usize).len() as u64;
        let (entries, row) =
            (self.state.problem.get_row(row as usize), &self.state.rows[row as usize]);
        let is_helping = |&(index, value): &(usize, f64)| {
            row.get_gain(row.activity, value * self.state.jumps[index].change) > 0.0
        };
        if let Some(index) =
            self.find_best_column(entries.iter().filter(is_helping).map(|entry| entry.0), tabu_step)
        {
            self.flip_column(index);
        }
    }

    /// Maximizes score per cost. Columns flipped since `tabu_step` come last, and ties go to the
    /// column that was flipped longest ago.
    #[inline]
    fn find_best_column(
        &self,
        candidates: impl Iterator<Item = usize>,
        tabu_step: u64,
    ) -> Option<usize> {
        let (mut best_index, mut best_ratio, mut best_step) = (None, f64::NEG_INFINITY, u64::MAX);
        for index in candidates {
            let step = self.flip_steps[index];
            let ratio = if step < tabu_step {
                self.state.jumps[index].score * self.inverse_costs[index]
            } else {
                f64::MIN
            };
            if ratio > best_ratio || (ratio == best_ratio && step < best_step) {
                (best_index, best_ratio, best_step) = (Some(index), ratio, step);
            }
        }
        best_index
    }

    fn flip_column(&mut self, index: usize) {
        self.cost += self.state.problem.objective[index] * self.state.jumps[index].change;
        self.state.apply_jump(index);
        self.flip_steps[index] = self.step;
        self.classify_column(index);
    }

    fn classify_column(&mut self, index: usize) {
        let cost_change = self.state.problem.objective[index] * self.state.jumps[index].change;
        self.saving_columns.set_membership(index, cost_change < 0.0);
    }

    /// Returns all columns, with each slack as low as its row allows.
    fn expand_values(&self, binary_values: &[f64]) -> Vec<f64> {
        let (problem, mut values) = (&self.problem, self.start_values.clone());
        self.columns.iter().zip(binary_values).for_each(|(&column, &value)| values[column] = value);
        for &Slack { column, row, coefficient } in &self.slacks {
            values[column] = 0.0;
            let activity: f64 =
                problem.get_row(row).iter().map(|(other, value)| value * values[other]).sum();
            let side =
                if coefficient > 0.0 { problem.row_lower[row] } else { problem.row_upper[row] };
            values[column] = ((side - activity) / coefficient).max(problem.column_lower[column]);
        }
        values
    }
}
