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

    /// Continues `solver`. Returns `None` after a stop request.
    pub fn run_solver(solver: &mut FirstOrderSolver, threads: &Threads) -> Option<Self> {
        solver.disable_periodic_certification();
        let mut status = RunStatus::IterationLimit;
        while status == RunStatus::IterationLimit
            && solver.get_progress().iteration_count < MAX_ITERATION_COUNT
        {
            let options = RunOptions {
                thread_count: threads.request_count()?,
                iteration_limit: ITERATIONS_PER_POLL,
                ..RunOptions::default()
            };
            status = solver.run(&options, |_| {});
        }
        let (values, duals) = (solver.get_primal_values(), solver.get_row_duals());
        Some(Self::new(solver.get_problem(), values.to_vec(), duals.to_vec()))
    }
}
