//! The approximate LP solution from which the messages start.

use shunter_first_order::{FirstOrderSolver, RunOptions, RunStatus};
use shunter_model::Problem;

use crate::Threads;

const ITERATION_COUNT: u64 = 1500;
/// For a solve that starts from an iterate.
const WARM_ITERATION_COUNT: u64 = 300;
const ITERATIONS_PER_POLL: u64 = 100;

/// The objective equals `reduced_costs * x + duals * A x`. The graph uses that form, so that zero
/// messages stand for these duals, and a row without a factor keeps its dual as a price.
pub struct Relaxation {
    pub values: Vec<f64>,
    pub duals: Vec<f64>,
    pub(crate) reduced_costs: Vec<f64>,
}

impl Relaxation {
    pub fn new(problem: &Problem, values: Vec<f64>, duals: Vec<f64>) -> Self {
        let compute_reduced_cost = |column: usize| {
            let prices = problem.get_column(column).iter().map(|(row, value)| duals[row] * value);
            problem.objective[column] - prices.sum::<f64>()
        };
        let reduced_costs = (0..problem.column_count()).map(compute_reduced_cost).collect();
        Self { values, duals, reduced_costs }
    }

    /// `iterate` has the values and the duals to start from.
    pub async fn solve_problem(
        problem: &Problem,
        iterate: Option<(&[f64], &[f64])>,
        threads: &Threads,
    ) -> Self {
        let mut solver = FirstOrderSolver::new(problem);
        iterate.inspect(|(values, duals)| solver.set_iterate(values, duals));
        let iteration_count =
            if iterate.is_some() { WARM_ITERATION_COUNT } else { ITERATION_COUNT };
        solver.disable_periodic_certification();
        for _ in 0..iteration_count / ITERATIONS_PER_POLL {
            let thread_count = threads.request_count().await;
            let options = RunOptions {
                thread_count,
                iteration_limit: ITERATIONS_PER_POLL,
                ..RunOptions::default()
            };
            if solver.run(&options, |_| {}) != RunStatus::IterationLimit {
                break;
            }
        }
        Self::new(problem, solver.get_primal_values().to_vec(), solver.get_row_duals().to_vec())
    }
}
