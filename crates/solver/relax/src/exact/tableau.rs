//! A sparse rational tableau. Both phases use Bland's rule, so they terminate.

use std::collections::BTreeMap;

use dashu_base::Abs;
use dashu_ratio::RBig;
use shunter_model::Problem;

use super::{ExactResult, charge_work, convert_to_rational, count_words};
use crate::Basis;

/// The nonzero coefficients of nonbasic variables that are not fixed.
type Row = BTreeMap<usize, RBig>;

/// The conversion of the rows polls for a stop after this many entries.
const POLL_ENTRY_COUNT: usize = 20_000;

/// A column, or the activity of a row. `None` is an infinite bound.
struct Variable {
    lower: Option<RBig>,
    upper: Option<RBig>,
    value: RBig,
}

impl Variable {
    fn new(lower: f64, upper: f64, value: RBig) -> Self {
        Self { lower: convert_to_rational(lower), upper: convert_to_rational(upper), value }
    }

    fn get_bound(&self, is_upper: bool) -> Option<&RBig> {
        if is_upper { self.upper.as_ref() } else { self.lower.as_ref() }
    }

    fn get_nonbasic_value(&self, prefers_upper: bool) -> RBig {
        let bound = self.get_bound(prefers_upper).or(self.get_bound(!prefers_upper));
        bound.cloned().unwrap_or_default()
    }

    fn can_move(&self, is_upward: bool) -> bool {
        self.get_bound(is_upward) != Some(&self.value)
    }

    /// Returns whether the violated bound is the upper one.
    fn find_violated_bound(&self) -> Option<bool> {
        let is_above = self.upper.as_ref().is_some_and(|upper| self.value > *upper);
        let is_below = self.lower.as_ref().is_some_and(|lower| self.value < *lower);
        (is_above || is_below).then_some(is_above)
    }
}

pub(super) struct Tableau<'a> {
    /// The columns, followed by the rows. A nonbasic variable is within its bounds.
    variables: Vec<Variable>,
    basic_variables: Vec<usize>,
    /// The change of each basic variable per unit of the nonbasic ones. The objective is the last row.
    rows: Vec<Row>,
    remaining_work: &'a mut usize,
    should_stop: &'a dyn Fn() -> bool,
}

impl<'a> Tableau<'a> {
    /// Ignores the rows that `is_omitted` marks, which are basic. Also returns the objective correction.
    pub fn solve_problem(
        problem: &Problem,
        basis: &Basis,
        is_omitted: &[bool],
        remaining_work: &'a mut usize,
        should_stop: &'a dyn Fn() -> bool,
    ) -> (ExactResult, f64) {
        let columns = problem.column_lower.iter().zip(problem.column_upper.iter());
        let rows = problem.row_lower.iter().zip(problem.row_upper.iter());
        if columns.chain(rows).any(|(lower, upper)| lower > upper) {
            return (ExactResult::Infeasible, 0.0);
        }
        let Some(mut tableau) = Self::new(problem, basis, is_omitted, remaining_work, should_stop)
        else {
            return (ExactResult::Interrupted, 0.0);
        };
        let result = (tableau.install_basis(basis))
            .and_then(|()| tableau.restore_feasibility())
            .and_then(|()| tableau.minimize_objective());
        result.map_or_else(|result| (result, 0.0), |()| tableau.round_optimum(problem))
    }

    /// Returns `None` once `should_stop` holds.
    fn new(
        problem: &Problem,
        basis: &Basis,
        is_omitted: &[bool],
        remaining_work: &'a mut usize,
        should_stop: &'a dyn Fn() -> bool,
    ) -> Option<Self> {
        let create_column = |column: usize| {
            let (lower, upper) = (problem.column_lower[column], problem.column_upper[column]);
            let variable = Variable::new(lower, upper, RBig::ZERO);
            Variable { value: variable.get_nonbasic_value(basis.is_at_upper(column)), ..variable }
        };
        let mut variables: Vec<_> = (0..problem.column_count()).map(create_column).collect();
        let convert_entry = |(column, value): (usize, f64)| {
            convert_to_rational(value).filter(|_| value != 0.0).map(|value| (column, value))
        };
        let (mut rows, mut entry_count) = (Vec::<Row>::new(), 0);
        for (row, &is_omitted) in is_omitted.iter().enumerate() {
            if is_omitted {
                variables.push(Variable::new(f64::NEG_INFINITY, f64::INFINITY, RBig::ZERO));
                rows.push(Row::new());
                continue;
            }
            entry_count += problem.get_row(row).len();
            if entry_count >= POLL_ENTRY_COUNT {
                entry_count = (!should_stop()).then_some(0)?;
            }
            let entries: Row = problem.get_row(row).iter().filter_map(convert_entry).collect();
            let activity = (entries.iter())
                .fold(RBig::ZERO, |sum, (&column, value)| sum + value * &variables[column].value);
            variables.push(Variable::new(problem.row_lower[row], problem.row_upper[row], activity));
            rows.push(entries);
        }
        rows.push(
            problem.objective.iter().copied().enumerate().filter_map(convert_entry).collect(),
        );
        for row in &mut rows {
            row.retain(|&column, _| problem.column_lower[column] < problem.column_upper[column]);
        }
        let basic_variables = (problem.column_count()..variables.len()).collect();
        Some(Self { variables, basic_variables, rows, remaining_work, should_stop })
    }

    fn column_count(&self) -> usize {
        self.variables.len() - self.basic_variables.len()
    }

    fn round_column_values(&self) -> Vec<f64> {
        let columns = self.variables[..self.column_count()].iter();
        columns.map(|column| column.value.to_f64().value()).collect()
    }

    /// Returns the rounded optimum, and the exact objective minus that of the rounded values.
    fn round_optimum(&self, problem: &Problem) -> (ExactResult, f64) {
        let values = self.round_column_values();
        let compute_correction = |column: usize| {
            let error = &self.variables[column].value - convert_to_rational(values[column])?;
            Some(problem.objective[column] * error.to_f64().value())
        };
        let columns = (0..values.len()).filter(|&column| problem.objective[column] != 0.0);
        let correction = columns.filter_map(compute_correction).sum();
        (ExactResult::Optimal(values), correction)
    }

    /// Exchanges rows for the basic columns of `basis`, as far as those are independent.
    fn install_basis(&mut self, basis: &Basis) -> Result<(), ExactResult> {
        for column in (0..self.column_count()).filter(|&column| basis.is_basic(column)) {
            let candidates = (0..self.basic_variables.len()).filter(|&position| {
                !basis.is_basic(self.basic_variables[position])
                    && self.rows[position].contains_key(&column)
            });
            if let Some(position) = candidates.min_by_key(|&position| self.rows[position].len()) {
                let leaving = self.basic_variables[position];
                // A logical variable of `basis` is the negated activity.
                let target =
                    self.variables[leaving].get_nonbasic_value(!basis.is_at_upper(leaving));
                self.exchange_variables(position, column, target)?;
            }
        }
        Ok(())
    }

    /// The feasibility check of Dutertre and de Moura.
    fn restore_feasibility(&mut self) -> Result<(), ExactResult> {
        loop {
            let find_violation = |(position, &variable): (usize, &usize)| {
                Some((variable, position, self.variables[variable].find_violated_bound()?))
            };
            let Some((leaving, position, is_above)) =
                self.basic_variables.iter().enumerate().filter_map(find_violation).min()
            else {
                return Ok(());
            };
            let (&entering, _) = (self.rows[position].iter())
                .find(|&(&variable, rate)| {
                    self.variables[variable].can_move((*rate > RBig::ZERO) != is_above)
                })
                .ok_or(ExactResult::Infeasible)?;
            let target = self.variables[leaving].get_nonbasic_value(is_above);
            self.exchange_variables(position, entering, target)?;
        }
    }

    fn minimize_objective(&mut self) -> Result<(), ExactResult> {
        loop {
            let reduced_costs = self.rows[self.basic_variables.len()].iter();
            let Some((entering, is_upward)) = reduced_costs
                .map(|(&variable, cost)| (variable, *cost < RBig::ZERO))
                .find(|&(variable, is_upward)| self.variables[variable].can_move(is_upward))
            else {
                return Ok(());
            };
            let compute_ratio = |index: usize, rate: &RBig, position: Option<usize>| {
                let variable = &self.variables[index];
                let bound = variable.get_bound((*rate > RBig::ZERO) == is_upward)?;
                Some((((bound - &variable.value) / rate).abs(), index, position, bound.clone()))
            };
            let ratios = self.basic_variables.iter().enumerate().map(|(position, &variable)| {
                compute_ratio(variable, self.rows[position].get(&entering)?, Some(position))
            });
            match ratios.chain([compute_ratio(entering, &RBig::ONE, None)]).flatten().min() {
                Some((.., Some(position), bound)) => {
                    self.exchange_variables(position, entering, bound)?
                }
                Some((.., None, bound)) => {
                    self.move_variable(entering, &(bound - &self.variables[entering].value))?
                }
                None => return Err(ExactResult::Unbounded(self.round_column_values())),
            }
        }
    }

    fn add_work(&mut self, work: usize) -> Result<(), ExactResult> {
        let is_interrupted =
            charge_work(self.remaining_work, work).is_none() || (self.should_stop)();
        if is_interrupted { Err(ExactResult::Interrupted) } else { Ok(()) }
    }

    fn move_variable(&mut self, nonbasic: usize, step: &RBig) -> Result<(), ExactResult> {
        self.variables[nonbasic].value += step;
        for (row, &basic) in self.rows.iter().zip(&self.basic_variables) {
            if let Some(rate) = row.get(&nonbasic) {
                self.variables[basic].value += rate * step;
            }
        }
        self.add_work(1 + self.rows.len() / 16)
    }

    /// Makes the variable at `position` nonbasic at the value `target`.
    fn exchange_variables(
        &mut self,
        position: usize,
        entering: usize,
        target: RBig,
    ) -> Result<(), ExactResult> {
        let leaving = self.basic_variables[position];
        let inverse = RBig::ONE / &self.rows[position][&entering];
        self.move_variable(entering, &((target - &self.variables[leaving].value) * &inverse))?;
        let mut pivot_row = std::mem::take(&mut self.rows[position]);
        pivot_row.remove(&entering);
        pivot_row.values_mut().for_each(|value| *value *= -&inverse);
        if self.variables[leaving].can_move(true) || self.variables[leaving].can_move(false) {
            pivot_row.insert(leaving, inverse);
        }
        for index in 0..self.rows.len() {
            let row = &mut self.rows[index];
            let Some(factor) = row.remove(&entering) else { continue };
            let mut word_count = 0;
            for (&variable, value) in &pivot_row {
                let sum = row.remove(&variable).unwrap_or_default() + &factor * value;
                word_count += count_words(&sum);
                row.extend((!sum.is_zero()).then_some((variable, sum)));
            }
            self.add_work(word_count)?;
        }
        (self.rows[position], self.basic_variables[position]) = (pivot_row, entering);
        Ok(())
    }
}
