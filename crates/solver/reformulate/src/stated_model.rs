//! Restores the user's canonical model from the linear model of a job, which has rounded sides, derived
//! bounds, big-M coefficients and penalties.

use std::collections::{BTreeMap, HashSet};

use shunter_model::{Logic, Model, Problem, StatedConstraint};

use crate::{
    draft::{Draft, Row},
    job_model::JobModel,
};

/// Returns `canonical` with the bounds that its integer columns have in `literal`, unless they are
/// in `fixings` or their allowances have widened them.
pub fn restore_fractional_bounds(
    canonical: &Problem,
    literal: &Problem,
    fixings: &[(usize, f64)],
) -> Problem {
    let mut is_restored = canonical.is_integer.to_vec();
    fixings.iter().for_each(|&(column, _)| is_restored[column] = false);
    let widen_bounds = |bounds: &[f64], literal: &[f64], select: fn(f64, f64) -> f64| {
        let get_bound = |column: usize| match is_restored[column] {
            true => select(bounds[column], literal[column]),
            false => bounds[column],
        };
        (0..bounds.len()).map(get_bound).collect()
    };
    Problem {
        column_lower: widen_bounds(&canonical.column_lower, &literal.column_lower, f64::min),
        column_upper: widen_bounds(&canonical.column_upper, &literal.column_upper, f64::max),
        ..canonical.clone()
    }
}

/// The user's constraints, without penalties.
pub(crate) struct StatedModel {
    /// It has the columns of the linear model. The auxiliary ones cost nothing.
    pub draft: Draft,
    pub logic: Logic,
    /// By row of `draft`: the user's row whose side it has.
    pub user_rows: Vec<Option<usize>>,
    /// Of the user's model.
    pub row_count: usize,
}

impl JobModel {
    /// Returns what the linear model lacks of `problem` and `logic`, from which it was built.
    pub fn list_stated_constraints(
        &self,
        problem: &Problem,
        logic: &Logic,
    ) -> Vec<StatedConstraint> {
        let linear = &self.linear.problem;
        let sides = (0..problem.row_count()).filter_map(|row| {
            let (lower, upper) = (problem.row_lower[row], problem.row_upper[row]);
            ((lower, upper) != (linear.row_lower[row], linear.row_upper[row]))
                .then_some(StatedConstraint::Sides { row, lower, upper })
        });
        let bounds = (0..problem.column_count()).filter_map(|column| {
            let (lower, upper) = (problem.column_lower[column], problem.column_upper[column]);
            ((lower, upper) != (linear.column_lower[column], linear.column_upper[column]))
                .then_some(StatedConstraint::Bounds { column, lower, upper })
        });
        let indicators = logic.indicators.iter().map(|&indicator| {
            let mut entries = problem.get_row(indicator.row).iter();
            let entry = entries.find(|entry| entry.0 == indicator.condition.column);
            let condition_coefficient = entry.map_or(0.0, |entry| entry.1);
            StatedConstraint::Indicator { indicator, condition_coefficient }
        });
        (sides.chain(bounds).chain(indicators))
            .chain(logic.semicontinuous.iter().copied().map(StatedConstraint::Semicontinuous))
            .chain(logic.sets.iter().cloned().map(StatedConstraint::Set))
            .collect()
    }

    /// Returns the stated bounds of the user's columns in `rows`, each of which stands for a constraint.
    pub fn collect_column_bounds(
        &self,
        rows: &[usize],
        constraints: &[StatedConstraint],
    ) -> BTreeMap<usize, [f64; 2]> {
        let (linear, rows) = (&self.linear.problem, HashSet::<_>::from_iter(rows.iter().copied()));
        let linear_rows = (0..linear.row_count())
            .filter(|&row| rows.contains(&self.find_logical_constraint(row).unwrap_or(row)));
        // The linear row of a fixed condition lacks its column.
        let conditions = constraints.iter().filter_map(|constraint| match constraint {
            StatedConstraint::Indicator { indicator, .. } if rows.contains(&indicator.row) => {
                Some(indicator.condition.column)
            }
            _ => None,
        });
        let mut is_listed = vec![false; linear.column_count()];
        (linear_rows.flat_map(|row| linear.get_row(row).iter().map(|entry| entry.0)))
            .chain(conditions)
            .for_each(|column| is_listed[column] = true);
        let columns = (0..self.get_user_column_count()).filter(|&column| is_listed[column]);
        let mut bounds =
            BTreeMap::from_iter(columns.map(|column| {
                (column, [linear.column_lower[column], linear.column_upper[column]])
            }));
        for constraint in constraints {
            if let &StatedConstraint::Bounds { column, lower, upper } = constraint {
                bounds.entry(column).and_modify(|range| *range = [lower, upper]);
            }
        }
        bounds
    }

    /// `row_count` counts the user's rows. A job of version 0.3.0 or earlier has no `constraints`, and so
    /// keeps the linear forms of its logical constraints.
    pub(crate) fn restore_stated_model(
        &self,
        row_count: usize,
        constraints: &[StatedConstraint],
    ) -> StatedModel {
        let is_logical = |constraint: &StatedConstraint| {
            !matches!(constraint, StatedConstraint::Sides { .. } | StatedConstraint::Bounds { .. })
        };
        let mut model = self.remove_auxiliary_parts(row_count, constraints.iter().any(is_logical));
        let StatedModel { draft, logic, .. } = &mut model;
        for constraint in constraints {
            match *constraint {
                StatedConstraint::Sides { row, lower, upper } => {
                    draft.rows.insert(row, Row { lower, upper, ..draft.copy_row(row) });
                }
                StatedConstraint::Bounds { column, lower, upper } => {
                    draft.columns.column_lower[column] = lower;
                    draft.columns.column_upper[column] = upper;
                }
                StatedConstraint::Indicator { indicator, condition_coefficient } => {
                    let (mut row, column) =
                        (draft.copy_row(indicator.row), indicator.condition.column);
                    row.entries.retain(|entry| entry.0 != column);
                    row.entries.extend(
                        (condition_coefficient != 0.0).then_some((column, condition_coefficient)),
                    );
                    draft.rows.insert(indicator.row, row);
                    logic.indicators.push(indicator);
                }
                StatedConstraint::Semicontinuous(domain) => logic.semicontinuous.push(domain),
                StatedConstraint::Set(ref set) => logic.sets.push(set.clone()),
            }
        }
        model
    }

    /// Removes the penalties, and with `is_logic_removed` also the auxiliary rows and columns of logical constraints.
    fn remove_auxiliary_parts(&self, row_count: usize, is_logic_removed: bool) -> StatedModel {
        let (linear, column_count) = (&self.linear.problem, self.get_user_column_count());
        let is_removed = |column: usize| {
            column >= column_count && (is_logic_removed || linear.objective[column] != 0.0)
        };
        let mut draft = Draft::new(Model { row_names: Vec::new(), ..self.linear.clone() });
        if let Some(mapping) = &self.mapping {
            draft.columns.objective.fill(0.0);
            draft.columns.objective[..column_count].copy_from_slice(&mapping.objective);
            draft.columns.objective_offset = mapping.objective_offset;
        }
        draft.model.row_names = self.linear.row_names[..row_count].to_vec();
        let copy_row = |row: usize| Row {
            lower: linear.row_lower[row],
            upper: linear.row_upper[row],
            entries: linear.get_row(row).iter().filter(|entry| !is_removed(entry.0)).collect(),
        };
        let mut user_rows = Vec::from_iter((0..row_count).map(Some));
        for row in 0..row_count {
            let last_column = linear.get_row(row).indices.last();
            let is_plain = self.find_logical_constraint(row).is_none();
            let sides = self.literal_sides.find_row_sides(row).filter(|_| is_plain);
            if sides.is_some() || last_column.is_some_and(|&last| last as usize >= column_count) {
                let mut restored = copy_row(row);
                // Rounding may have moved a side of an integer row inside the literal one.
                if let Some((lower, upper)) = sides {
                    (restored.lower, restored.upper) =
                        (restored.lower.min(lower), restored.upper.max(upper));
                }
                draft.rows.insert(row, restored);
            }
        }
        for row in (row_count..linear.row_count()).filter(|_| !is_logic_removed) {
            let (restored, constraint) = (copy_row(row), self.find_logical_constraint(row));
            if constraint.is_some() || restored.entries.len() == linear.get_row(row).len() {
                // The equation of an indicator defines the complement of its condition.
                let has_side = restored.lower != restored.upper;
                user_rows.push(constraint.filter(|&user_row| user_row < row_count && has_side));
                draft.add_row(String::new(), restored);
            }
        }
        StatedModel { draft, logic: Logic::default(), user_rows, row_count }
    }
}
