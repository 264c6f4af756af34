//! A problem and a task context for the tests.

use shunter_lns::Move;
use shunter_model::{Problem, ProblemBuilder};
use shunter_task::Solution;
pub use shunter_task::testing::TestContext;

/// Task `t` is done by column `2 * t` at cost 10, or by column `2 * t + 1` at cost 9.
pub fn build_assignment_problem(task_count: usize) -> Problem {
    let mut builder = ProblemBuilder::default();
    for _ in 0..task_count {
        let columns = [10.0, 9.0].map(|cost| builder.add_column(cost, 0.0, 1.0, true));
        builder.add_row(1.0, 1.0, columns.map(|column| (column, 1.0)));
    }
    builder.build()
}

pub fn create_solution(problem: &Problem, is_cheap: impl Fn(usize) -> bool) -> Solution {
    let get_value = |column: usize| f64::from(is_cheap(column / 2) == (column % 2 == 1));
    let values: Vec<_> = (0..problem.column_count()).map(get_value).collect();
    Solution { objective: problem.compute_objective(&values), values: values.into() }
}

pub fn switch_task(task: usize) -> Move {
    Move(vec![(2 * task as u32, -1.0), (2 * task as u32 + 1, 1.0)])
}
