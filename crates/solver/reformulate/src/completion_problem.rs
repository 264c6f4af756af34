//! The LPs whose optimum sets the limit of an objective level: the levels so far, with the integer values of a plan.

use std::{collections::HashMap, iter::zip};

use shunter_model::{
    Condition, ConditionalAllowance, LiteralSides, Logic, ObjectiveLevel, Problem, add_decimals,
};

use crate::{JobModel, levels::MIN_VIOLATION};

pub struct CompletionProblem {
    /// The model of the level. Its last rows are the limits of the earlier `levels`.
    pub problem: Problem,
    /// The sides of `problem` without allowances and margins, for the rows with a continuous column and for such columns.
    pub literal_sides: LiteralSides,
    /// Up to the level that is completed.
    pub levels: Vec<ObjectiveLevel>,
    /// The slacks of relaxed rows, which have no upper bound in `problem`.
    pub unbounded_columns: Vec<usize>,
    /// Whether the first level is a violation that is limited to 0, so that its slacks are fixed instead.
    pub is_violation_excluded: bool,
}

impl CompletionProblem {
    /// Returns the row that limits the first level.
    pub fn get_first_limit_row(&self) -> usize {
        self.problem.row_count() + 1 - self.levels.len()
    }

    pub fn has_allowances(&self) -> bool {
        let LiteralSides { rows, columns, .. } = &self.literal_sides;
        !columns.is_empty()
            || rows.first().is_some_and(|entry| entry.0 < self.get_first_limit_row())
    }
}

/// Returns how far each of the `canonical` sides lies outside the `literal` one.
fn measure_allowances(literal: [f64; 2], canonical: [f64; 2]) -> [f64; 2] {
    [0, 1].map(|index| match literal[index].is_finite() && canonical[index].is_finite() {
        true => add_decimals(literal[index], -canonical[index]).abs(),
        false => 0.0,
    })
}

impl JobModel {
    /// Sets `literal_sides`. `self` is the first level, and has the linear form of `canonical_logic`.
    pub fn set_literal_sides(
        &mut self,
        literal_sides: LiteralSides,
        literal_logic: &Logic,
        canonical_logic: &Logic,
    ) {
        self.literal_sides = literal_sides;
        if !self.get_levels().is_empty() {
            self.literal_sides.conditional_rows =
                self.list_conditional_allowances(literal_logic, canonical_logic);
        }
    }

    fn list_conditional_allowances(
        &self,
        literal_logic: &Logic,
        canonical_logic: &Logic,
    ) -> Vec<ConditionalAllowance> {
        let problem = &self.linear.problem;
        let indicators = zip(&literal_logic.indicators, &canonical_logic.indicators);
        let indicators: HashMap<_, _> = indicators.map(|pair| (pair.0.row, pair)).collect();
        let indicator_rows = (0..problem.row_count()).filter_map(|row| {
            let (literal, canonical) = indicators.get(&self.find_logical_constraint(row)?)?;
            let [lower, upper] = measure_allowances(
                [literal.lower, literal.upper],
                [canonical.lower, canonical.upper],
            );
            Some(ConditionalAllowance { row, condition: literal.condition, lower, upper })
        });
        let flags: HashMap<_, _> = self.iterate_nonzero_flags().collect();
        let domains = zip(&literal_logic.semicontinuous, &canonical_logic.semicontinuous);
        let domain_rows = domains.filter_map(|(literal, canonical)| {
            let condition = Condition { column: *flags.get(&literal.column)?, value: true };
            let [lower, upper] = measure_allowances(
                [literal.lower, literal.upper],
                [canonical.lower, canonical.upper],
            );
            // The other end of the domain is a bound of the column.
            let (lower, upper) = if canonical.lower > 0.0 { (lower, 0.0) } else { (0.0, upper) };
            let rows = problem.get_column(condition.column).iter();
            Some(rows.map(move |(row, _)| ConditionalAllowance { row, condition, lower, upper }))
        });
        let rows = indicator_rows.chain(domain_rows.flatten());
        rows.filter(|row| row.lower + row.upper > 0.0).collect()
    }

    /// Returns `None` if the level with `level_index`, which is that of `self`, has only integer columns.
    /// `values` is its plan, and `submitted_sides` are the `literal_sides` of the first level.
    pub fn build_completion_problem(
        &self,
        level_index: usize,
        submitted_sides: &LiteralSides,
        values: &[f64],
    ) -> Option<CompletionProblem> {
        let (linear, levels) = (&self.linear.problem, self.get_levels()[..=level_index].to_vec());
        levels[level_index].entries.iter().find(|entry| !linear.is_integer[entry.0])?;
        let first_limit_row = linear.row_count() - level_index;
        let violation: f64 = self.iterate_unpriced_sides().map(|(column, _)| values[column]).sum();
        // The violation of a feasible model is 0, also if the model needs its allowances.
        let mut literal_sides =
            match self.is_violation_level(level_index) && violation <= MIN_VIOLATION {
                true => LiteralSides::default(),
                false => self.narrow_sides(submitted_sides, values),
            };
        literal_sides.rows.extend(self.iterate_literal_limits(level_index));
        let is_violation_excluded = level_index > 0
            && self.is_violation_level(0)
            && linear.row_upper[first_limit_row] == 0.0;
        // The bound of a slack is the largest violation of the canonical side.
        let (mut column_upper, mut unbounded_columns) = (linear.column_upper.to_vec(), Vec::new());
        for (column, side) in self.iterate_relaxed_sides() {
            let is_fixed = is_violation_excluded && side.penalty == 0.0;
            column_upper[column] = if is_fixed { 0.0 } else { f64::INFINITY };
            unbounded_columns.extend((!is_fixed).then_some(column));
        }
        let problem = Problem { column_upper: column_upper.into(), ..linear.clone() };
        Some(CompletionProblem {
            problem,
            literal_sides,
            levels,
            unbounded_columns,
            is_violation_excluded,
        })
    }

    /// Returns the rows and columns of the linear model whose allowances a completion of `values` could use.
    fn narrow_sides(&self, submitted_sides: &LiteralSides, values: &[f64]) -> LiteralSides {
        let linear = &self.linear.problem;
        // `--fix` and the rounding of integer rows can make a side tighter than the file's.
        let intersect_sides = |(index, lower, upper): (usize, f64, f64), sides: [f64; 2]| {
            let narrowed = [lower.max(sides[0]), upper.min(sides[1])];
            (narrowed[0] <= narrowed[1] && narrowed != sides).then_some((
                index,
                narrowed[0],
                narrowed[1],
            ))
        };
        let plain_rows = (submitted_sides.rows.iter().copied())
            .filter(|entry| self.find_logical_constraint(entry.0).is_none());
        let logical_rows = (submitted_sides.conditional_rows.iter())
            .filter(|row| row.condition.is_met(values))
            .map(|&ConditionalAllowance { row, lower, upper, .. }| {
                (
                    row,
                    add_decimals(linear.row_lower[row], lower),
                    add_decimals(linear.row_upper[row], -upper),
                )
            });
        let mut rows = Vec::from_iter(plain_rows.chain(logical_rows).filter_map(|entry| {
            linear.get_row(entry.0).iter().find(|term| !linear.is_integer[term.0])?;
            intersect_sides(entry, [linear.row_lower[entry.0], linear.row_upper[entry.0]])
        }));
        rows.sort_by_key(|entry| entry.0);
        let columns = submitted_sides.columns.iter().filter(|entry| !linear.is_integer[entry.0]);
        let columns = columns.filter_map(|&entry| {
            intersect_sides(entry, [linear.column_lower[entry.0], linear.column_upper[entry.0]])
        });
        LiteralSides { rows, columns: columns.collect(), ..LiteralSides::default() }
    }
}
