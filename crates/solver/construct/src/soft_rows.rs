//! Rows that a slack column can satisfy at a prohibitive cost.
//!
//! Such a slack hides the shape of its row, and a solution that uses it needlessly is worthless. So the
//! methods first work on the problem without these slacks.

use shunter_model::{Problem, ProblemBuilder};

/// A prohibitive slack costs at least this multiple of every column with several entries.
const MIN_COST_RATIO: f64 = 10.0;

/// Returns the cost above which a column is a prohibitive slack.
pub fn compute_cost_limit(problem: &Problem) -> f64 {
    let decisions =
        (0..problem.column_count()).filter(|&column| problem.get_column(column).len() > 1);
    let largest_cost = decisions.fold(0.0, |max, column| problem.objective[column].abs().max(max));
    if largest_cost > 0.0 { MIN_COST_RATIO * largest_cost } else { f64::INFINITY }
}

pub struct SoftRows {
    /// The problem with the slacks fixed at 0, and without their entries.
    pub strict_problem: Problem,
    /// The problem with their costs lowered to a size that the duals of a dive can reach.
    pub capped_problem: Problem,
    slack_columns: Vec<usize>,
}

impl SoftRows {
    /// Returns `None` if `problem` has no prohibitive slack.
    pub fn detect_slacks(problem: &Problem) -> Option<Self> {
        let columns = 0..problem.column_count();
        let cost_limit = compute_cost_limit(problem);
        let is_slack = |column: usize| {
            problem.objective[column] > cost_limit && problem.column_lower[column] == 0.0
        };
        let slack_columns: Vec<_> = columns.clone().filter(|&column| is_slack(column)).collect();
        if slack_columns.is_empty() {
            return None;
        }
        let mut builder = ProblemBuilder::default();
        for column in columns {
            let (cost, upper) = match is_slack(column) {
                true => (0.0, 0.0),
                false => (problem.objective[column], problem.column_upper[column]),
            };
            builder.add_column(
                cost,
                problem.column_lower[column],
                upper,
                problem.is_integer[column] && !is_slack(column),
            );
        }
        for row in 0..problem.row_count() {
            let entries = problem.get_row(row).iter().filter(|entry| !is_slack(entry.0));
            builder.add_row(problem.row_lower[row], problem.row_upper[row], entries);
        }
        builder.objective_offset = problem.objective_offset;
        let objective = problem.objective.iter().map(|cost| cost.min(cost_limit)).collect();
        let capped_problem = Problem { objective, ..problem.clone() };
        Some(Self { strict_problem: builder.build(), capped_problem, slack_columns })
    }

    /// Returns whether the relaxation with `values` needs a slack.
    pub fn is_slack_used(&self, values: &[f64]) -> bool {
        self.slack_columns.iter().map(|&column| values[column]).sum::<f64>() > 0.5
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn only_a_prohibitive_slack_is_removed() {
        let mut builder = ProblemBuilder::default();
        let decision = builder.add_column(5.0, 0.0, 1.0, true);
        for cost in [20.0, 1e6] {
            let slack = builder.add_column(cost, 0.0, f64::INFINITY, false);
            builder.add_row(1.0, f64::INFINITY, [(decision, 1.0), (slack, 1.0)]);
        }
        let soft = SoftRows::detect_slacks(&builder.build()).unwrap();
        assert_eq!(
            shunter_acceptance::accept_solution(&soft.strict_problem, &mut [1.0, 1.0, 0.0])
                .unwrap(),
            25.0
        );
        assert!(
            shunter_acceptance::accept_solution(&soft.strict_problem, &mut [0.0, 1.0, 1.0])
                .is_err()
        );
        assert_eq!(
            shunter_acceptance::accept_solution(&soft.capped_problem, &mut [0.0, 1.0, 1.0])
                .unwrap(),
            70.0
        );
        assert!(soft.is_slack_used(&[0.0, 1.0, 1.0]) && !soft.is_slack_used(&[1.0, 1.0, 0.0]));
    }
}
