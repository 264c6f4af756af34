//! The margin with which the limit of a level admits plans that tie in the numbers of the file.
//!
//! Each tight row gains its allowance, so such plans differ in the canonical model. Later levels spend a
//! margin on continuous columns, so it is 0 unless there can be such a tie. A plan that has spent an earlier margin
//! also ties with one that has not.

use std::{iter::zip, mem::replace};

use shunter_model::{
    LiteralSides, MAX_ALLOWANCE, MAX_FEASIBILITY_TOLERANCE, ObjectiveLevel,
    multiply_decimals_exactly,
};

use crate::{
    JobModel, LevelSolution, level_limit::iterate_continuous_entries, levels::MIN_VIOLATION,
};

/// The larger of these two is the largest margin: the optimality tolerance, less a thousandth for rounding.
pub(crate) const ABSOLUTE_TIE_MARGIN: f64 = 9.99e-7;
const RELATIVE_TIE_MARGIN: f64 = 9.99e-10;
/// Covers the rounding of the sides from which a discount is computed.
const DISCOUNT_FACTOR: f64 = 1.0005;
/// The weight of a level in which rounded numbers can break ties. It lowers the absolute optimality tolerance
/// to a quarter of their allowance, so that the limit does not depend on the plan that ends the level.
const ROUNDED_LEVEL_WEIGHT: f64 = 8.0;
/// The weight of a level whose margin the continuous columns of a later, limited level could spend. It divides that margin.
const SPENDABLE_LEVEL_WEIGHT: f64 = 1024.0;
/// A larger cost or offset gets no such weight, which would bring it near the precision of the simplex method.
const MAX_WEIGHTED_NUMBER: f64 = 1e6;
/// A limit covers a gain of up to this multiple of the earlier margins that its solution has spent. For the margin of
/// a weighted level, that is the optimality tolerance.
const MAX_MARGIN_GAIN: f64 = 2.0 * SPENDABLE_LEVEL_WEIGHT;

impl JobModel {
    /// Sets `literal_sides`, and the weights of the levels that depend on them. `self` is the first level.
    pub fn set_literal_sides(&mut self, literal_sides: LiteralSides) {
        self.literal_sides = literal_sides;
        for (index, weight) in self.list_level_weights() {
            self.scale_level(index, weight);
        }
    }

    /// Returns the index and the weight of each level that needs one.
    fn list_level_weights(&self) -> Vec<(usize, f64)> {
        let (problem, sides) = (&self.linear.problem, &self.literal_sides);
        // Smaller allowances would only make the proof enumerate.
        let rounded_allowances = MAX_ALLOWANCE / ROUNDED_LEVEL_WEIGHT..=MAX_FEASIBILITY_TOLERANCE;
        let has_rounded_row = sides.rows.iter().any(|&(row, lower, upper)| {
            let allowances = [lower - problem.row_lower[row], problem.row_upper[row] - upper];
            allowances.iter().any(|allowance| rounded_allowances.contains(allowance))
        });
        let earlier_levels = self.get_levels().split_last().map_or(&[][..], |split| split.1);
        let is_continuous =
            |level: &ObjectiveLevel| iterate_continuous_entries(problem, level).next().is_some();
        let last_continuous_index = earlier_levels.iter().rposition(is_continuous);
        let has_integer = problem.is_integer.contains(&true);
        let find_weight = |(index, level): (usize, &ObjectiveLevel)| {
            let mut numbers = level.entries.iter().map(|entry| entry.1).chain([level.offset]);
            let is_spendable = has_integer
                && is_continuous(level)
                && Some(index) < last_continuous_index
                && numbers.clone().all(|number| number.abs() <= MAX_WEIGHTED_NUMBER);
            if level.scale.abs() != 1.0 || !has_rounded_row && !is_spendable {
                return None;
            }
            let weight = match self.can_gain_from_allowances(level, sides) {
                true => has_rounded_row.then_some(ROUNDED_LEVEL_WEIGHT)?,
                false => is_spendable.then_some(SPENDABLE_LEVEL_WEIGHT)?,
            };
            let is_exact = numbers.all(|x| multiply_decimals_exactly(x, weight).is_some());
            is_exact.then_some((index, weight))
        };
        earlier_levels.iter().enumerate().filter_map(find_weight).collect()
    }

    /// Returns how much of the margins of the earlier levels the plan with `values` uses, in the user's units. Both
    /// lists of objectives begin with the first level, and have the solver's units.
    pub fn measure_spent_margin(
        &self,
        earlier_objectives: &[f64],
        plan_objectives: &[f64],
        values: &[f64],
    ) -> f64 {
        let levels = zip(earlier_objectives, plan_objectives).zip(self.get_levels());
        let spent_margins = levels.filter_map(|((best, value), level)| {
            let excess = (value - best) / level.scale.abs();
            let tolerance = level.compute_tolerance(best / level.scale.abs(), values);
            // A stated tolerance is meant to be spent.
            (tolerance < excess && excess <= ABSOLUTE_TIE_MARGIN).then_some(excess - tolerance)
        });
        spent_margins.sum()
    }

    /// `level` has a continuous column that is not at its best bound in `solution`.
    pub(crate) fn compute_tie_margin(
        &self,
        level: &ObjectiveLevel,
        solution: LevelSolution,
    ) -> f64 {
        let objective = solution.objective / level.scale.abs();
        // The offset widens no margin.
        let value = objective.abs().min((objective - level.offset).abs());
        let max_margin = (RELATIVE_TIE_MARGIN * value).max(ABSOLUTE_TIE_MARGIN);
        let has_gain = self.can_gain_from_allowances(level, solution.literal_sides);
        let is_violation =
            level.entries.iter().any(|entry| entry.0 >= self.get_user_column_count());
        if !is_violation {
            let spent_gain = MAX_MARGIN_GAIN * solution.spent_margin;
            return if has_gain { max_margin } else { spent_gain.min(max_margin) };
        }
        // A margin would add a tiny violation to each satisfied row whose continuous columns can use it.
        let problem = &self.linear.problem;
        let can_add_violation = self.iterate_unpriced_sides().any(|(column, side)| {
            let mut entries = problem.get_row(side.row).iter();
            solution.values[column] <= MIN_VIOLATION
                && entries.any(|entry| self.is_continuous_variable(entry.0))
        });
        let margin = match has_gain && !can_add_violation {
            true => max_margin,
            false if problem.is_integer.contains(&true) => self.sum_discounts(solution, max_margin),
            false => 0.0,
        };
        // A violation that is nearly 0 stays so.
        margin.min(value)
    }

    /// Returns whether `column` is the user's, is continuous, and is not fixed.
    fn is_continuous_variable(&self, column: usize) -> bool {
        let problem = &self.linear.problem;
        column < self.get_user_column_count()
            && !problem.is_integer[column]
            && problem.column_lower[column] < problem.column_upper[column]
    }

    /// Returns whether continuous columns connect `level` to an integer column and to an allowance that they can use.
    fn can_gain_from_allowances(&self, level: &ObjectiveLevel, sides: &LiteralSides) -> bool {
        let problem = &self.linear.problem;
        let mut pending =
            Vec::from_iter(iterate_continuous_entries(problem, level).map(|entry| entry.0));
        let mut has_integer = pending.len() < level.entries.len();
        let (mut has_allowance, mut is_visited) = (false, problem.is_integer.to_vec());
        let mut is_row_visited = vec![false; problem.row_count()];
        while let Some(column) = pending.pop() {
            if replace(&mut is_visited[column], true) {
                continue;
            }
            let is_variable = self.is_continuous_variable(column);
            has_allowance |= is_variable && sides.find_column_bounds(column).is_some();
            for (row, _) in problem.get_column(column).iter() {
                has_allowance |= is_variable && sides.find_row_sides(row).is_some();
                if !replace(&mut is_row_visited[row], true) {
                    let columns = problem.get_row(row).iter().map(|entry| entry.0);
                    has_integer |= columns.clone().any(|other| problem.is_integer[other]);
                    pending.extend(columns);
                }
            }
        }
        has_integer && has_allowance
    }

    /// Returns what `solution` gains from the allowances of all violated rows but one, as far as
    /// `max_margin` covers whole rows.
    fn sum_discounts(&self, solution: LevelSolution, max_margin: f64) -> f64 {
        let sides = self.iterate_unpriced_sides();
        let violated_sides = sides.filter(|&(column, _)| solution.values[column] > MIN_VIOLATION);
        let mut discounts = Vec::from_iter(violated_sides.filter_map(|(_, side)| {
            let (lower, upper) = solution.literal_sides.find_row_sides(side.row)?;
            let literal = if side.direction > 0.0 { upper } else { lower };
            Some(DISCOUNT_FACTOR * (side.limit - literal).abs())
        }));
        discounts.sort_by(f64::total_cmp);
        discounts.pop();
        let sums = discounts.into_iter().scan(0.0, |sum, discount| {
            *sum += discount;
            Some(*sum)
        });
        sums.take_while(|&sum| sum <= max_margin).last().unwrap_or(0.0)
    }
}
