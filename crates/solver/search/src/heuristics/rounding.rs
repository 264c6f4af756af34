//! Rounds the fractional columns of an LP solution one by one, each within the slack of its rows.
//!
//! It takes one pass over the matrix, so it precedes the dives, which take a pivot or more for each column.

use shunter_engine::SearchContext;
use shunter_model::Problem;
use shunter_settings::define_switch;

use crate::{
    pool::ThreadContext,
    relaxation::{Fractional, Relaxation},
};

define_switch!(
    ROUNDING,
    "heuristic.rounding",
    true,
    "Rounding of the root's solution within the rows"
);

/// The violation of a row that a rounding may cause. The acceptance test decides.
const TOLERANCE: f64 = 1e-9;

/// `fractionals` are those of the solved `relaxation`.
pub(crate) fn submit_rounded_solution(
    context: &mut ThreadContext,
    relaxation: &Relaxation,
    fractionals: &[Fractional],
) {
    if fractionals.is_empty() {
        return;
    }
    let (problem, values) = (&relaxation.problem, relaxation.lp.get_column_values());
    if let Some(values) =
        ROUNDING.run_method(|| round_values(problem, values, fractionals)).flatten()
    {
        let costs = problem.objective.iter().zip(&values).map(|(cost, value)| cost * value);
        if problem.objective_offset + costs.sum::<f64>() <= context.get_threshold() {
            context.submit_solution(&values);
        }
    }
}

/// Returns `None` if some column fits its rows in neither direction.
fn round_values(problem: &Problem, values: &[f64], fractionals: &[Fractional]) -> Option<Vec<f64>> {
    let get_activity = |row| problem.compute_activity_and_magnitude(row, values).0;
    let mut activities = Vec::from_iter((0..problem.row_count()).map(get_activity));
    let mut values = values.to_vec();
    for &Fractional { column, value, floor } in fractionals {
        let entries = problem.get_column(column);
        let is_within_rows = |target: &f64| {
            entries.iter().all(|(row, coefficient)| match coefficient * (target - value) {
                change @ 0.0.. => activities[row] + change <= problem.row_upper[row] + TOLERANCE,
                change => activities[row] + change >= problem.row_lower[row] - TOLERANCE,
            })
        };
        let targets = match problem.objective[column] < 0.0 {
            true => [floor + 1.0, floor],
            false => [floor, floor + 1.0],
        };
        values[column] = targets.into_iter().find(is_within_rows)?;
        for (row, coefficient) in entries.iter() {
            activities[row] += coefficient * (values[column] - value);
        }
    }
    Some(values)
}

#[cfg(test)]
mod tests {
    use shunter_model::ProblemBuilder;

    use super::*;

    #[test]
    fn later_column_takes_the_slack_that_an_earlier_one_leaves() {
        for (lower, expected) in [(0.0, Some(vec![0.0, 1.0])), (3.0, None)] {
            let mut builder = ProblemBuilder::default();
            (0..2).for_each(|_| _ = builder.add_column(-1.0, 0.0, 1.0, true));
            builder.add_row(lower, 3.0, [(0, 4.0), (1, 2.0)]);
            let fractionals = [0, 1].map(|column| Fractional { column, value: 0.5, floor: 0.0 });
            assert_eq!(round_values(&builder.build(), &[0.5, 0.5], &fractionals), expected);
        }
    }
}
