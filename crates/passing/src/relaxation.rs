//! The approximate LP solution from which the messages start.

use shunter_first_order::{FirstOrderSolver, RunOptions, RunStatus};
use shunter_model::Problem;

use crate::Threads;

const MAX_ITERATION_COUNT: u64 = 1500;
const ITERATIONS_PER_POLL: u64 = 100;

/// The objective equals `reduced_costs * x + duals * A x`. The graph uses that form, so that zero
/// messages stand for these duals, and a row without a factor keeps its dual as a price.
pub struct Relaxation {
    pub(crate) values: Vec<f64>,
    pub(crate) duals: Vec<f64>,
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

    pub async fn solve_problem(problem: &Problem, threads: &Threads) -> Self {
        let mut solver = FirstOrderSolver::new(problem);
        solver.disable_periodic_certification();
        for _ in 0..MAX_ITERATION_COUNT / ITERATIONS_PER_POLL {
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
