//! Recognizes the penalties that version 0.3.0 may have stored wrongly. Only the files can correct those.

use shunter_model::EXACT_INTEGER_LIMIT;

use crate::JobModel;

impl JobModel {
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

    /// Returns whether the rounding errors of folded change penalties can change the result. They are
    /// below the optimality tolerance unless the constant hides the costs, but a cutoff has no tolerance.
    pub fn may_have_rounded_penalty(&self, is_cutoff_unmet: bool) -> bool {
        let problem = &self.linear.problem;
        let mut numbers = problem.objective.iter().chain([&problem.objective_offset]);
        self.mapping.as_ref().is_some_and(|mapping| !mapping.reference.is_empty())
            && (problem.objective_offset.abs() >= EXACT_INTEGER_LIMIT
                || is_cutoff_unmet && numbers.any(|number| number.fract() != 0.0))
    }
}
