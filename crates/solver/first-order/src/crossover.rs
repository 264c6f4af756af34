//! The first-order method as the source of the points for the crossover of a simplex solver.

use shunter_model::Problem;
use shunter_relax::ApproximateSolver;

use crate::{FirstOrderSolver, RunOptions, RunStatus};

/// More accuracy saves fewer pivots than it costs (`journal/decisions/crossover.md`).
const FIRST_TOLERANCE: f64 = 1e-4;
/// Applies after each crossover whose clean-up was too long.
const TOLERANCE_FACTOR: f64 = 0.03;

struct CrossoverSource {
    solver: FirstOrderSolver,
    tolerance: f64,
}

/// The argument of [`shunter_relax::Simplex::enable_crossover`].
pub fn create_crossover_source(
    problem: &Problem,
    start: Option<(&[f64], &[f64])>,
) -> Box<dyn ApproximateSolver> {
    let mut solver = FirstOrderSolver::new(problem);
    // The simplex solver uses only the point, and does not count the work of a certification.
    solver.disable_periodic_certification();
    if let Some((column_values, row_duals)) = start {
        solver.set_iterate(column_values, row_duals);
    }
    Box::new(CrossoverSource { solver, tolerance: FIRST_TOLERANCE })
}

impl ApproximateSolver for CrossoverSource {
    fn run_iterations(
        &mut self,
        iteration_limit: u64,
        should_stop: Option<&dyn Fn() -> bool>,
    ) -> (u64, bool) {
        let first_iteration = self.solver.get_progress().iteration_count;
        let options = RunOptions {
            // 1 on a search thread. The iterates do not depend on it.
            thread_count: shunter_parallel::get_thread_count(),
            iteration_limit,
            tolerance: self.tolerance,
            should_stop,
        };
        let status = self.solver.run(&options, |_| {});
        let is_accurate = status == RunStatus::Converged;
        if is_accurate {
            self.tolerance *= TOLERANCE_FACTOR;
        } else if status == RunStatus::IterationLimit {
            // After a proof of infeasibility, later calls run no iterations.
            self.solver.certify_infeasibility();
        }
        (self.solver.get_progress().iteration_count - first_iteration, is_accurate)
    }

    fn get_point(&self) -> (&[f64], &[f64]) {
        (self.solver.get_primal_values(), self.solver.get_row_duals())
    }
}
