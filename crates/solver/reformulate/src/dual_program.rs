//! The linear program whose duals describe the user's model.
//!
//! The linear model of a job is equivalent only at integer points and for the given sides. This program
//! starts from the user's constraints instead. Its penalty columns are continuous and unbounded, so
//! nothing but a row itself depends on its side.

use std::collections::HashMap;

use shunter_model::{Logic, Problem, StatedConstraint};

use crate::{
    RowPattern,
    derivations::Derivations,
    draft::Row,
    job_model::{JobModel, select_segment},
    relaxation::match_rows,
    stated_model::StatedModel,
};

/// A larger product of a change penalty and a reference value would round the objective constant.
const MAX_FOLDED_CHARGE: f64 = 1e6;

/// What a job with one objective level was submitted with, apart from its [`JobModel`].
#[derive(Clone, Debug, Default)]
pub struct DualOptions {
    /// Of the user's model.
    pub row_count: usize,
    pub stated_constraints: Vec<StatedConstraint>,
    pub relaxed_rows: Vec<RowPattern>,
    pub change_penalty: f64,
}

pub struct DualProgram {
    /// It starts with the user's rows and columns.
    pub problem: Problem,
    /// By row of `problem`: the user's row whose side it has.
    user_rows: Vec<Option<usize>>,
    /// By column of the user: the slope of its change penalty, if the objective has that as a constant.
    change_slopes: Vec<f64>,
    row_count: usize,
}

impl DualProgram {
    /// Converts the duals of `problem` to those of the user's rows.
    pub fn convert_row_duals(&self, row_duals: &[f64]) -> Vec<f64> {
        let mut duals = vec![0.0; self.row_count];
        for (user_row, dual) in self.user_rows.iter().zip(row_duals) {
            user_row.iter().for_each(|&row| duals[row] += dual);
        }
        duals
    }

    /// Converts the reduced costs of `problem` to those of the user's columns.
    pub fn convert_reduced_costs(&self, reduced_costs: &[f64]) -> Vec<f64> {
        self.change_slopes.iter().zip(reduced_costs).map(|(slope, cost)| slope + cost).collect()
    }
}

impl JobModel {
    /// Returns the fixed model at `solution`, or else the relaxation. The error is a message for the user.
    pub fn build_dual_program(
        &self,
        options: &DualOptions,
        solution: Option<&[f64]>,
    ) -> Result<DualProgram, String> {
        let mut model = self.restore_stated_model(options.row_count, &options.stated_constraints);
        let penalties = self.list_row_penalties(&mut model, &options.relaxed_rows)?;
        let mut change_slopes = vec![0.0; self.get_user_column_count()];
        for &(column, reference) in self.mapping.iter().flat_map(|mapping| &mapping.reference) {
            let value = solution.map(|values| values[column]);
            change_slopes[column] =
                model.charge_change(column, reference, value, options.change_penalty);
        }
        if let Some(values) = solution {
            model.fix_discrete_choices(values);
        }
        model.draft.columns.is_integer.fill(false);
        model.relax_rows(&penalties);
        model.linearize_logic()?;
        let (problem, user_rows) = (model.draft.build_problem(), model.user_rows);
        Ok(DualProgram { problem, user_rows, change_slopes, row_count: options.row_count })
    }

    /// Returns the penalty of each relaxed row of the user, and moves its sides to where the job's charge begins.
    fn list_row_penalties(
        &self,
        model: &mut StatedModel,
        patterns: &[RowPattern],
    ) -> Result<HashMap<usize, f64>, String> {
        // The job has no slack for a side that no point violates, but a change of that side needs one.
        let user_names = &model.draft.model.row_names[..model.row_count];
        let matches = match_rows(user_names, patterns)?.into_iter();
        let mut penalties =
            HashMap::from_iter(matches.filter_map(|(row, penalty)| Some((row, penalty?))));
        for side in self.mapping.iter().flat_map(|mapping| &mapping.relaxed_sides) {
            penalties.insert(side.row, side.penalty);
            if side.condition.is_none() {
                let mut row = model.draft.copy_row(side.row);
                *(if side.direction > 0.0 { &mut row.upper } else { &mut row.lower }) = side.limit;
                model.draft.rows.insert(side.row, row);
            }
        }
        Ok(penalties)
    }
}

impl StatedModel {
    fn add_row(&mut self, row: Row, user_row: Option<usize>) {
        self.draft.add_row(String::new(), row);
        self.user_rows.push(user_row);
    }

    fn add_penalty_column(&mut self, penalty: f64) -> usize {
        self.draft.add_column(String::new(), penalty, f64::INFINITY, false)
    }

    /// Charges `penalty` for each unit between `column` and `reference`. For a column that will be fixed at
    /// `value`, the charge is a constant, and this returns its slope. Otherwise it returns 0.
    fn charge_change(
        &mut self,
        column: usize,
        reference: f64,
        value: Option<f64>,
        penalty: f64,
    ) -> f64 {
        let columns = &mut self.draft.columns;
        let can_decrease = reference > columns.column_lower[column];
        let can_increase = reference < columns.column_upper[column];
        let slope = if can_decrease && !can_increase { -penalty } else { penalty };
        if let Some(distance) = value.map(|value| value - reference) {
            columns.objective_offset += penalty * distance.abs();
            return if distance == 0.0 { slope } else { penalty.copysign(distance) };
        }
        if !(can_decrease && can_increase) && penalty * reference.abs() <= MAX_FOLDED_CHARGE {
            columns.objective[column] += slope;
            columns.objective_offset -= slope * reference;
        } else if penalty > 0.0 {
            let [increase, decrease] = [(); 2].map(|()| self.add_penalty_column(penalty));
            let entries = vec![(column, 1.0), (increase, -1.0), (decrease, 1.0)];
            self.add_row(Row { lower: reference, upper: reference, entries }, None);
        }
        0.0
    }

    /// Fixes the integer columns at `values`, and replaces each logical constraint by the case that `values` is in.
    fn fix_discrete_choices(&mut self, values: &[f64]) {
        let (draft, logic) = (&mut self.draft, std::mem::take(&mut self.logic));
        for indicator in logic.indicators.iter().filter(|item| item.condition.is_met(values)) {
            let (lower, upper) = (indicator.lower, indicator.upper);
            draft.rows.insert(indicator.row, Row { lower, upper, ..draft.copy_row(indicator.row) });
        }
        let columns = &mut draft.columns;
        for domain in
            logic.semicontinuous.iter().filter(|item| item.lower > 0.0 || item.upper < 0.0)
        {
            let (column, value) = (domain.column, values[domain.column]);
            let is_zero = value.abs() < (domain.lower - value).max(value - domain.upper);
            let (lower, upper) = if is_zero { (0.0, 0.0) } else { (domain.lower, domain.upper) };
            columns.column_lower[column] = columns.column_lower[column].max(lower);
            columns.column_upper[column] = columns.column_upper[column].min(upper);
        }
        let mut fixings = Vec::new();
        for set in logic.sets.iter().filter(|set| set.columns.len() > set.order) {
            let segment =
                select_segment(set, values).map_or(0..0, |first| first..first + set.order);
            let others = set.columns.iter().enumerate().filter(|item| !segment.contains(&item.0));
            fixings.extend(others.map(|(_, &column)| (column, 0.0)));
        }
        fixings
            .extend(values.iter().copied().enumerate().filter(|item| columns.is_integer[item.0]));
        for (column, value) in fixings {
            (columns.column_lower[column], columns.column_upper[column]) = (value, value);
        }
    }

    /// Adds a slack column to each finite side of the user's rows that have an entry in `penalties`.
    fn relax_rows(&mut self, penalties: &HashMap<usize, f64>) {
        let indicator_sides = HashMap::<_, _>::from_iter(
            self.logic.indicators.iter().map(|item| (item.row, (item.lower, item.upper))),
        );
        for (index, user_row) in self.user_rows.clone().into_iter().enumerate() {
            let Some(&penalty) = user_row.and_then(|row| penalties.get(&row)) else { continue };
            let mut row = self.draft.copy_row(index);
            if row.lower > row.upper {
                // No activity meets crossed sides, so each side needs its own row.
                let upper = std::mem::replace(&mut row.upper, f64::INFINITY);
                let mut entries = row.entries.clone();
                entries.push((self.add_penalty_column(penalty), -1.0));
                self.add_row(Row::from_side(entries, 1.0, upper), user_row);
            }
            let (lower, upper) = *indicator_sides.get(&index).unwrap_or(&(row.lower, row.upper));
            for (side, coefficient) in [(lower, 1.0), (upper, -1.0)] {
                if side.is_finite() {
                    row.entries.push((self.add_penalty_column(penalty), coefficient));
                }
            }
            self.draft.rows.insert(index, row);
        }
    }

    /// Adds the big-M forms of the indicators and sets. The bounds of a semicontinuous column are its relaxation.
    fn linearize_logic(&mut self) -> Result<(), String> {
        let logic = Logic { semicontinuous: Vec::new(), ..std::mem::take(&mut self.logic) };
        let entries = HashMap::<_, _>::from_iter(logic.indicators.iter().filter_map(|indicator| {
            let &[entry] = &self.draft.copy_row(indicator.row).entries[..] else { return None };
            Some((indicator.row, (indicator, entry.1)))
        }));
        let Some(derivations) = self.draft.linearize_logic(&logic, false)? else { return Ok(()) };
        let Derivations { pair_bounds, logical_rows, .. } = derivations;
        for row in self.user_rows.len()..self.draft.model.row_names.len() {
            let Row { lower, upper, .. } = self.draft.rows[&row];
            // The equation of an indicator defines the complement of its condition.
            let constraint = logical_rows.get(&row).filter(|_| lower != upper);
            self.user_rows
                .push(constraint.map(|row| row.constraint).filter(|&row| row < self.row_count));
        }
        // The multiplier of a bound that two indicators imply belongs to the weaker one.
        for ((column, is_upper), pair) in pair_bounds {
            let (columns, direction) = (&mut self.draft.columns, if is_upper { 1.0 } else { -1.0 });
            let bounds =
                if is_upper { &mut columns.column_upper } else { &mut columns.column_lower };
            let bound = std::mem::replace(&mut bounds[column], pair.stated_value);
            let get_extent = |row: usize| {
                let (indicator, value) = entries[&row];
                (direction * indicator.lower / value).max(direction * indicator.upper / value)
            };
            let [first, second] = pair.rows;
            let row = if get_extent(first) >= get_extent(second) { first } else { second };
            let value = entries[&row].1;
            let side =
                Row::from_side(vec![(column, value)], direction * value.signum(), value * bound);
            self.add_row(side, Some(row));
        }
        Ok(())
    }
}
