//! The canonical form of a test model, and its optimum without a tree search.

use shunter_model::{AllowanceOptions, Logic, Problem, apply_allowances};
use shunter_relax::{ExactResult, solve_exactly};

const MAX_ASSIGNMENT_COUNT: f64 = 100.0;

pub fn widen_problem(problem: &Problem, options: &AllowanceOptions) -> Problem {
    apply_allowances(problem, &Logic::default(), options).0.round_integer_rows()
}

pub fn build_canonical_problem(problem: &Problem) -> Problem {
    widen_problem(problem, &AllowanceOptions::default())
}

/// Returns the exact optimum, which may be infinite, or `None` if that takes too long.
pub fn enumerate_optimum(problem: &Problem) -> Option<f64> {
    let columns = (0..problem.column_count()).filter(|&column| problem.is_integer[column]);
    let count_values =
        |column: usize| problem.column_upper[column] - problem.column_lower[column] + 1.0;
    let count = Some(columns.clone().map(count_values).product())
        .filter(|&count: &f64| count <= MAX_ASSIGNMENT_COUNT)?;
    (0..count as usize).try_fold(f64::INFINITY, |optimum, mut index| {
        let (mut lower, mut upper) = (problem.column_lower.to_vec(), problem.column_upper.to_vec());
        for column in columns.clone() {
            lower[column] += index as f64 % count_values(column);
            (upper[column], index) = (lower[column], index / count_values(column) as usize);
        }
        let fixed =
            Problem { column_lower: lower.into(), column_upper: upper.into(), ..problem.clone() };
        match solve_exactly(&fixed, &|| false) {
            ExactResult::Optimal(values) => Some(optimum.min(problem.compute_objective(&values))),
            ExactResult::Unbounded(_) => Some(f64::NEG_INFINITY),
            ExactResult::Infeasible => Some(optimum),
            ExactResult::Interrupted => None,
        }
    })
}
