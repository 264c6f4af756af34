//! The dual values of a linear program, for users. No bound depends on them.

mod refinement;

use std::{
    panic::resume_unwind,
    sync::Arc,
    thread,
    time::{Duration, Instant},
};

use shunter_first_order::{FirstOrderSolver, RunOptions, RunStatus, create_crossover_source};
use shunter_model::{Problem, ProblemBuilder};
use shunter_relax::{Limits, LpStatus, Simplex, set_factorization_stop};

pub(crate) use self::refinement::refine_duals;
use crate::accurate_lp::{AccurateResult, run_refinement, solve_rationally};

const FIRST_ORDER_TOLERANCE: f64 = 1e-8;
/// The rounding error of the duals of a basis.
const RELATIVE_DUAL_ERROR: f64 = 1e-12;

#[derive(Clone, Debug, PartialEq, serde::Serialize, serde::Deserialize)]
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
    let mut result =
        match lp.solve(&Limits { should_stop: Some(&*should_stop), ..Limits::default() }) {
            LpStatus::Optimal => {
                Ok(build_solution(problem, true, lp.get_objective_value(), lp.get_row_duals()))
            }
            LpStatus::Infeasible => Err("infeasible"),
            LpStatus::Unbounded => Err("unbounded"),
            _ => return None,
        };
    // A violation within the tolerance or the rounding error can belong to another basis, and so can a false ray.
    let (values, basis) = (lp.get_column_values().to_vec(), lp.get_basis());
    drop(lp);
    let refined = run_refinement(
        problem,
        (&values, Some(basis.clone())),
        None,
        &*should_stop,
        &mut |vertex, lp| {
            let Some(vertex) = vertex else { return };
            result = Ok(build_solution(
                problem,
                true,
                vertex.compute_objective(problem),
                lp.get_row_duals(),
            ));
        },
    );
    match (refined, &mut result) {
        (AccurateResult::Infeasible, _) => return Some(result),
        (AccurateResult::Optimal(vertex), Ok(solution)) => {
            match refine_duals(problem, solution, (vertex.values, &basis), &*should_stop) {
                Some(refined) if !vertex.has_uncertified_ray => return Some(Ok(refined)),
                Some(refined) => *solution = refined,
                None => solution.is_optimal = false,
            }
        }
        _ => {}
    }
    Some(solve_dual_rationally(problem, &*should_stop).map_or(result, Ok))
}

/// Solves the dual of the relaxation of `problem` in rational arithmetic. Returns `None` if it has no optimum, and
/// at the work limit.
pub(crate) fn solve_dual_rationally(
    problem: &Problem,
    should_stop: &dyn Fn() -> bool,
) -> Option<DualSolution> {
    if should_stop() {
        return None;
    }
    let mut builder = ProblemBuilder::default();
    // The multiplier of a lower limit is nonnegative, and that of an upper one nonpositive.
    let mut add_multipliers = |(&lower, &upper): (&f64, &f64)| {
        let limits = [(lower, 0.0, f64::INFINITY), (upper, f64::NEG_INFINITY, 0.0)].into_iter();
        let limits = limits.filter(|limit| limit.0.is_finite());
        Vec::from_iter(
            limits.map(|(limit, lower, upper)| builder.add_column(-limit, lower, upper, false)),
        )
    };
    let rows =
        Vec::from_iter(problem.row_lower.iter().zip(&*problem.row_upper).map(&mut add_multipliers));
    let bounds = Vec::from_iter(
        problem.column_lower.iter().zip(&*problem.column_upper).map(add_multipliers),
    );
    for (column, &cost) in problem.objective.iter().enumerate() {
        let terms = problem.get_column(column).iter().map(|(row, value)| (&rows[row], value));
        let entries = terms.chain([(&bounds[column], 1.0)]).flat_map(|(multipliers, value)| {
            multipliers.iter().map(move |&multiplier| (multiplier, value))
        });
        builder.add_row(cost, cost, entries);
    }
    let dual = Problem { objective_offset: -problem.objective_offset, ..builder.build() };
    let AccurateResult::Optimal(vertex) = solve_rationally(&dual, should_stop) else { return None };
    let sum_values =
        |multipliers: &Vec<usize>| multipliers.iter().map(|&index| vertex.values[index]).sum();
    let row_duals = Vec::from_iter(rows.iter().map(sum_values));
    Some(build_solution(problem, true, 0.0 - vertex.compute_objective(&dual), &row_duals))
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

pub(crate) fn build_solution(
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
        if cost.abs() <= RELATIVE_DUAL_ERROR * magnitude { 0.0 } else { cost }
    };
    let reduced_costs = (0..problem.column_count()).map(compute_reduced_cost).collect();
    DualSolution { is_optimal, objective, row_duals: row_duals.to_vec(), reduced_costs }
}
