//! Recognizes the penalties and logical constraints that earlier versions may have stored wrongly. Only the files can correct those.

use shunter_model::{Decimal, EXACT_INTEGER_LIMIT, has_inexact_number, is_integer};

use crate::{
    JobModel,
    job_model::{Definition, Mapping},
};

/// With more decimal places, the product with a bound can round to an integer.
const MAX_SHORT_PLACE_COUNT: i32 = 10;

fn is_long(number: f64) -> bool {
    number.is_finite() && Decimal::from_f64(number).exponent < -MAX_SHORT_PLACE_COUNT
}

impl JobModel {
    /// Returns whether a logical constraint of a model with levels may have an allowance that its blob does not list.
    pub fn may_lack_conditional_allowances(&self) -> bool {
        let (problem, sides) = (&self.linear.problem, &self.literal_sides);
        let mut constraints =
            (0..problem.row_count()).filter_map(|row| self.find_logical_constraint(row));
        let thresholds =
            self.iterate_nonzero_flags().flat_map(|(_, flag)| problem.get_column(flag).values);
        !self.get_levels().is_empty()
            && sides.conditional_rows.is_empty()
            && (constraints.any(|row| sides.find_row_sides(row).is_some())
                || has_inexact_number(thresholds.copied()))
    }

    /// Returns whether a coefficient, a side or a bound is long.
    pub fn has_long_constraint_number(&self) -> bool {
        let problem = &self.linear.problem;
        let limits =
            [&problem.row_lower, &problem.row_upper, &problem.column_lower, &problem.column_upper];
        let coefficients = (0..problem.row_count()).map(|row| problem.get_row(row).values);
        limits
            .into_iter()
            .map(|limits| &limits[..])
            .chain(coefficients)
            .flatten()
            .copied()
            .any(is_long)
    }

    /// Returns whether the big-M of an indicator or the bound of a slack may have taken a rounded product, such as
    /// 6 * 7.666666666666667, for an exact integer. An allowance makes the side fractional, which prevented that.
    pub fn may_have_short_big_m(&self) -> bool {
        let problem = &self.linear.problem;
        // A long coefficient may have met a derived bound, which is an integer and is not stored.
        let may_be_rounded = |(column, value): (usize, f64)| {
            let bounds = [problem.column_lower[column], problem.column_upper[column]];
            is_long(value)
                || bounds.iter().any(|&bound| is_long(bound) && is_integer(value * bound))
        };
        let sides = self.mapping.iter().flat_map(|mapping| &mapping.relaxed_sides);
        let constraints =
            (0..problem.row_count()).filter_map(|row| self.find_logical_constraint(row));
        sides.map(|side| side.row).chain(constraints).any(|row| {
            self.literal_sides.find_row_sides(row).is_none()
                && problem.get_row(row).iter().any(may_be_rounded)
        })
    }

    /// Returns whether an allowance discounts the violation of a relaxed row: of any if the job
    /// `has_fixings`, and otherwise of a row of integer variables.
    pub fn may_discount_violation(&self, has_fixings: bool) -> bool {
        let (problem, user_column_count) = (&self.linear.problem, self.get_user_column_count());
        let is_integer_row = |row| {
            let mut columns = problem.get_row(row).iter().map(|(column, _)| column);
            columns.all(|column| column >= user_column_count || problem.is_integer[column])
        };
        self.mapping.iter().flat_map(|mapping| &mapping.relaxed_sides).any(|side| {
            self.literal_sides.find_row_sides(side.row).is_some()
                && (has_fixings || is_integer_row(side.row))
        })
    }

    /// Returns whether a member of an SOS is fixed at a nonzero magnitude below 1, which the rows of a count excluded.
    pub fn has_fractional_set_member(&self) -> bool {
        let problem = &self.linear.problem;
        let is_fractional = |&column: &usize| {
            let value = problem.column_lower[column];
            !problem.is_integer[column] && value != 0.0 && value.abs() < 1.0
        };
        self.mapping.iter().flat_map(|mapping| &mapping.definitions).any(|definition| {
            matches!(definition, Definition::Segments(set) if set.columns.iter().any(is_fractional))
        })
    }

    /// Returns whether the rounding errors of folded change penalties can move the objective by more than
    /// `tolerance`, at the reference or at `solution`. The value of a column multiplies the error of its cost.
    pub fn may_have_rounded_penalty(&self, solution: Option<&[f64]>, tolerance: f64) -> bool {
        let Some(mapping) = self.get_charging_mapping() else { return false };
        let problem = &self.linear.problem;
        let (mut costs, mut offset) = (problem.objective.to_vec(), problem.objective_offset);
        // The penalty belongs to the last level.
        if let Some(level) = self.get_levels().last() {
            costs.fill(0.0);
            level.entries.iter().for_each(|&(column, cost)| costs[column] = cost);
            offset = level.offset;
        }
        let compute_term = |&(column, reference): &(usize, f64)| {
            let value = solution.map_or(0.0, |values| values[column]);
            (costs[column].abs() + mapping.objective[column].abs())
                * reference.abs().max(value.abs())
        };
        let magnitude = offset.abs() + mapping.reference.iter().map(compute_term).sum::<f64>();
        let is_fractional = costs.iter().chain([&offset]).any(|number| number.fract() != 0.0);
        offset.abs() >= EXACT_INTEGER_LIMIT
            || is_fractional && f64::EPSILON * magnitude >= tolerance
    }

    /// Returns whether both models charge changes from the same reference, and are equal without those charges.
    /// Versions differ in which penalties they fold into the costs. The caller compares the penalty itself.
    pub fn is_equal_without_change_penalty(&self, other: &Self) -> bool {
        let (Some(first), Some(second)) =
            (self.get_charging_mapping(), other.get_charging_mapping())
        else {
            return false;
        };
        (&first.objective, first.objective_offset, &first.reference, self.linear.sense)
            == (&second.objective, second.objective_offset, &second.reference, other.linear.sense)
            && self.describe_uncharged_columns(first).eq(other.describe_uncharged_columns(second))
            && self.describe_uncharged_rows(first).eq(other.describe_uncharged_rows(second))
    }

    /// Returns `None` for a model without a change penalty.
    fn get_charging_mapping(&self) -> Option<&Mapping> {
        self.mapping.as_ref().filter(|mapping| !mapping.reference.is_empty())
    }

    fn describe_uncharged_columns<'a>(
        &'a self,
        mapping: &'a Mapping,
    ) -> impl Iterator<Item = (&'a String, bool, [f64; 3])> {
        let problem = &self.linear.problem;
        let columns = (0..problem.column_count()).filter(|&column| !is_distance(mapping, column));
        columns.map(move |column| {
            let cost = *mapping.objective.get(column).unwrap_or(&problem.objective[column]);
            let numbers = [problem.column_lower[column], problem.column_upper[column], cost];
            (&self.linear.column_names[column], problem.is_integer[column], numbers)
        })
    }

    fn describe_uncharged_rows<'a>(
        &'a self,
        mapping: &'a Mapping,
    ) -> impl Iterator<Item = (&'a String, [f64; 2], Vec<(&'a String, f64)>)> {
        let (model, problem) = (&self.linear, &self.linear.problem);
        let is_uncharged = move |&row: &usize| {
            problem.get_row(row).iter().all(|(column, _)| !is_distance(mapping, column))
        };
        (0..problem.row_count()).filter(is_uncharged).map(move |row| {
            let entries = problem.get_row(row).iter();
            let terms = entries.map(|(column, value)| (&model.column_names[column], value));
            (
                &model.row_names[row],
                [problem.row_lower[row], problem.row_upper[row]],
                terms.collect(),
            )
        })
    }
}

/// Returns whether `column` is the auxiliary column for the distance of another from its reference.
fn is_distance(mapping: &Mapping, column: usize) -> bool {
    column.checked_sub(mapping.objective.len()).is_some_and(|index| {
        matches!(
            mapping.definitions.get(index),
            Some(Definition::Increase { .. } | Definition::Decrease { .. })
        )
    })
}
