//! The sides that a job's model gets if its own solution is fixed.

use std::cell::LazyCell;

use shunter_model::{AllowanceOptions, Logic, Problem, apply_allowances};

use crate::job_model::JobModel;

impl JobModel {
    /// Returns the linear problem with the sides and bounds of a job that fixes the user's nonzero columns of `values`.
    /// The linear form of a logical constraint that has an allowance keeps its sides, which are no wider.
    /// A relaxed row that `values` violates has no sides, since its slack is not fixed.
    pub fn build_fixed_problem(
        &self,
        values: &[f64],
        feasibility_tolerance: Option<f64>,
    ) -> Problem {
        let linear = &self.linear.problem;
        let widen_sides = |problem: &Problem, feasibility_tolerance| {
            let user_values = values[..self.get_user_column_count()].iter().copied().enumerate();
            let fixings = user_values.filter(|&(_, value)| value != 0.0).collect();
            let options = AllowanceOptions { feasibility_tolerance, fixings };
            apply_allowances(problem, &Logic::default(), &options).0
        };
        let literal_rows = self.literal_sides.rows.iter().copied();
        let literal =
            replace_bounds(replace_sides(linear, literal_rows), &self.literal_sides.columns);
        let fixed = widen_sides(&literal, feasibility_tolerance);
        // The digits of a big-M earn no allowance, so such a row gets only the rounding error of its fixed terms.
        let with_error = LazyCell::new(|| widen_sides(linear, Some(0.0)));
        let logical_rows = (0..linear.row_count()).filter_map(|row| {
            let constraint = self.find_logical_constraint(row)?;
            let has_allowance = self.literal_sides.find_row_sides(constraint).is_some();
            let problem = if has_allowance { linear } else { &with_error };
            Some((row, problem.row_lower[row], problem.row_upper[row]))
        });
        let charged_rows = (self.get_user_column_count()..linear.column_count())
            .filter(|&column| !linear.is_integer[column] && values[column] != 0.0)
            .flat_map(|column| linear.get_column(column).iter())
            .map(|(row, _)| (row, f64::NEG_INFINITY, f64::INFINITY));
        replace_sides(&fixed, logical_rows.chain(charged_rows))
    }
}

/// `rows` yields a row with its lower and upper side.
fn replace_sides(problem: &Problem, rows: impl Iterator<Item = (usize, f64, f64)>) -> Problem {
    let (mut row_lower, mut row_upper) = (problem.row_lower.to_vec(), problem.row_upper.to_vec());
    rows.for_each(|(row, lower, upper)| (row_lower[row], row_upper[row]) = (lower, upper));
    Problem { row_lower: row_lower.into(), row_upper: row_upper.into(), ..problem.clone() }
}

/// Each element of `columns` is a column with its lower and upper bound.
fn replace_bounds(problem: Problem, columns: &[(usize, f64, f64)]) -> Problem {
    let (mut lower, mut upper) = (problem.column_lower.to_vec(), problem.column_upper.to_vec());
    for &(column, column_lower, column_upper) in columns {
        (lower[column], upper[column]) = (column_lower, column_upper);
    }
    Problem { column_lower: lower.into(), column_upper: upper.into(), ..problem }
}
