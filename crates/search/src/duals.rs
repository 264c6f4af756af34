//! The dual values of a linear program, for users. No bound depends on them.

use std::{
    panic::resume_unwind,
    sync::Arc,
    thread,
    time::{Duration, Instant},
};

use shunter_first_order::{FirstOrderSolver, RunOptions, RunStatus, create_crossover_source};
use shunter_model::Problem;
use shunter_relax::{Limits, LpStatus, Simplex, set_factorization_stop};

use crate::relaxation::PRIMAL_TOLERANCE_FACTOR;

const FIRST_ORDER_TOLERANCE: f64 = 1e-8;
const REFINEMENT_COUNT: usize = 2;
const REFINEMENT_ITERATION_LIMIT: u64 = 1000;

#[derive(Clone, Debug, PartialEq)]
pub struct DualSolution {
    pub is_optimal: bool,
    pub objective: f64,
    pub row_duals: Vec<f64>,
    pub reduced_costs: Vec<f64>,
}

type StopSignal = Arc<dyn Fn() -> bool + Send + Sync>;

/// Returns `None` if it has no result before `should_stop` holds.
fn run_simplex(
    problem: &Problem,
    should_stop: StopSignal,
) -> Option<Result<DualSolution, &'static str>> {
    let signal = should_stop.clone();
    set_factorization_stop(move || signal());
    let mut lp = Simplex::new(problem);
    lp.enable_crossover(create_crossover_source);
    let mut limits = Limits { should_stop: Some(&*should_stop), ..Limits::default() };
    match lp.solve(&limits) {
        LpStatus::Optimal => {}
        LpStatus::Infeasible => return Some(Err("infeasible")),
        LpStatus::Unbounded => return Some(Err("unbounded")),
        _ => return None,
    }
    let read_solution = |lp: &mut Simplex| {
        build_solution(problem, true, lp.get_objective_value(), lp.get_row_duals())
    };
    let mut solution = read_solution(&mut lp);
    // A violation within the tolerance can belong to another basis, if a large cost or coefficient magnifies it.
    limits.iteration_limit = REFINEMENT_ITERATION_LIMIT;
    for _ in 0..REFINEMENT_COUNT {
        lp.scale_primal_tolerances(PRIMAL_TOLERANCE_FACTOR);
        if lp.solve(&limits) != LpStatus::Optimal {
            break;
        }
        solution = read_solution(&mut lp);
    }
    Some(Ok(solution))
}

/// Solves the relaxation of `problem`. The simplex method runs for half of `time_limit` or until
/// `is_out_of_memory`, and the first-order method for the rest. The error says why there is no optimum.
pub fn compute_duals(
    problem: &Problem,
    time_limit: Duration,
    is_cancelled: StopSignal,
    is_out_of_memory: StopSignal,
) -> Result<DualSolution, &'static str> {
    let start = Instant::now();
    let is_past = move |limit| start.elapsed() >= limit || is_cancelled();
    let is_past_copy = is_past.clone();
    let should_stop = Arc::new(move || is_past_copy(time_limit / 2) || is_out_of_memory());
    // The stop signal of factorizations lasts as long as its thread.
    let result = thread::scope(|scope| scope.spawn(|| run_simplex(problem, should_stop)).join());
    if let Some(result) = result.unwrap_or_else(|panic| resume_unwind(panic)) {
        return result;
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
