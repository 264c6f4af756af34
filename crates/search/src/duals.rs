//! The dual values of a linear program, for users. No bound depends on them.

use std::time::{Duration, Instant};

use shunter_first_order::{FirstOrderSolver, RunOptions, RunStatus, create_crossover_source};
use shunter_model::Problem;
use shunter_relax::{Limits, LpStatus, Simplex};

const FIRST_ORDER_TOLERANCE: f64 = 1e-8;

#[derive(Clone, Debug, PartialEq)]
pub struct DualSolution {
    pub is_optimal: bool,
    pub objective: f64,
    pub row_duals: Vec<f64>,
    pub reduced_costs: Vec<f64>,
}

/// Solves the relaxation of `problem`. The simplex method gets half of `time_limit`, and the first-order
/// method the rest. The error says why there is no optimum.
pub fn compute_duals(
    problem: &Problem,
    time_limit: Duration,
    is_cancelled: &dyn Fn() -> bool,
) -> Result<DualSolution, &'static str> {
    let start = Instant::now();
    let is_past = |limit| start.elapsed() >= limit || is_cancelled();
    let mut lp = Simplex::new(problem);
    lp.enable_crossover(create_crossover_source);
    match lp.solve(&Limits { should_stop: Some(&|| is_past(time_limit / 2)), ..Limits::default() })
    {
        LpStatus::Optimal => {
            return Ok(build_solution(problem, true, lp.get_objective_value(), lp.get_row_duals()));
        }
        LpStatus::Infeasible => return Err("infeasible"),
        LpStatus::Unbounded => return Err("unbounded"),
        _ => drop(lp),
    }
    let (mut solver, should_stop) = (FirstOrderSolver::new(problem), || is_past(time_limit));
    solver.disable_periodic_certification();
    let options = RunOptions {
        tolerance: FIRST_ORDER_TOLERANCE,
        should_stop: Some(&should_stop),
        ..RunOptions::default()
    };
    match solver.run(&options, |_| {}) {
        RunStatus::Infeasible => Err("infeasible"),
        status => Ok(build_solution(
            problem,
            status == RunStatus::Converged,
            solver.get_progress().dual_objective,
            solver.get_row_duals(),
        )),
    }
}

fn build_solution(
    problem: &Problem,
    is_optimal: bool,
    objective: f64,
    row_duals: &[f64],
) -> DualSolution {
    let compute_reduced_cost = |column: usize| {
        let entries = problem.get_column(column);
        let (cost, magnitude) = entries.iter().fold(
            (problem.objective[column], 0.0),
            |(cost, magnitude), (row, value)| {
                (cost - value * row_duals[row], magnitude + (value * row_duals[row]).abs())
            },
        );
        // A basic column has only a rounding error.
        if cost.abs() <= 1e-12 * magnitude { 0.0 } else { cost }
    };
    let reduced_costs = (0..problem.column_count()).map(compute_reduced_cost).collect();
    DualSolution { is_optimal, objective, row_duals: row_duals.to_vec(), reduced_costs }
}
