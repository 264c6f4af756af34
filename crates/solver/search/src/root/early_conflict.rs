//! Looks for a conflict before the dense engine can close the root.

use shunter_model::Problem;

use super::report_conflict;
use crate::{conflict_message::solve_for_ray, pool::ThreadContext};

/// Reports the conflict if the LP relaxation of the presolved `problem` is infeasible. The dense
/// engine would prove that without naming a row. Presolve decides the LP of a knapsack or a set cover.
pub(super) fn check_relaxation(context: &ThreadContext, problem: &Problem) {
    let shared = context.shared;
    if !shunter_dense::is_applicable(problem)
        || !shared.settings.diagnoses_root
        || shared.lock_state().incumbent_objective.is_some()
    {
        return;
    }
    let objective = vec![0.0; problem.column_count()].into();
    let feasibility_problem = Problem { objective, ..problem.clone() };
    if solve_for_ray(&feasibility_problem, &|| context.should_stop()).is_some() {
        report_conflict(context);
    }
}
