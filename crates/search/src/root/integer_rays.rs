//! Proves infeasibility where the tree would follow a ray of unbounded integer columns for ever.
//!
//! Without an incumbent, a ray that raises the objective only raises the bound. Without the objective it has
//! no cost, so that presolve restricts it to one period.

use std::cell::Cell;
use std::sync::{
    Arc,
    atomic::{AtomicBool, Ordering::Relaxed},
};

use shunter_model::Problem;
use shunter_presolve::{Mode, Options, presolve};
use shunter_relax::{ImpliedBounds, RayColumns};
use shunter_task::{SubMip, TaskContext};

use crate::{
    pool::ThreadContext,
    sub_mip::{SubMipEnd, SubMipSearch},
};

/// The root of a larger system would exceed the work limit.
const MAX_NONZERO_COUNT: usize = 5_000;
/// In estimated microseconds.
const WORK_LIMIT: f64 = 1e5;
/// The search polls at least once in each node. Its work omits most of the propagation on unbounded columns.
const MAX_POLL_COUNT: usize = 2_000;

/// Returns whether a short search without the objective proves that `problem` has no feasible point.
pub(super) fn prove_infeasibility(context: &mut ThreadContext, problem: &Problem) -> bool {
    let shared = context.shared;
    let has_incumbent = || shared.lock_state().incumbent_objective.is_some();
    if !shared.settings.diagnoses_root
        || problem.objective.iter().all(|&cost| cost == 0.0)
        || has_incumbent()
        || context.should_stop()
    {
        return false;
    }
    let Some(system) = extract_unbounded_system(problem) else { return false };
    let reduced = presolve(&system, &Options::new(Mode::Full), &shared.signals.is_finished);
    if reduced.is_ok_and(|presolved| has_integer_ray(&presolved.problem)) {
        return false;
    }
    let is_feasible = Arc::new(AtomicBool::new(false));
    let feasible_flag = is_feasible.clone();
    let (poll_count, has_solution) =
        (Cell::new(0), || is_feasible.load(Relaxed) || has_incumbent());
    let should_cancel = |_: &dyn TaskContext| {
        poll_count.replace(poll_count.get() + 1) > MAX_POLL_COUNT || has_solution()
    };
    let sub_mip =
        SubMip { should_cancel: Some(&should_cancel), ..SubMip::new(&system, WORK_LIMIT) };
    let search = SubMipSearch { is_general_proof: true, ..sub_mip.into() };
    // The tree keeps the random numbers that it would have without this search.
    let random = context.random.clone();
    let end = search.solve(context, move |_| feasible_flag.store(true, Relaxed));
    context.random = random;
    end == SubMipEnd::Exhausted && !has_solution()
}

/// Without an objective, the search would follow such a ray until its limit.
fn has_integer_ray(problem: &Problem) -> bool {
    RayColumns::from_problem(problem).iterate_columns().any(|column| problem.is_integer[column])
}

/// Returns the rows of a small problem, or those of the unbounded columns, without the objective. Returns `None`
/// if they are too many, or if fewer than two integer columns are unbounded.
fn extract_unbounded_system(problem: &Problem) -> Option<Problem> {
    let implied = ImpliedBounds::compute(problem, f64::INFINITY);
    let is_unbounded =
        |column: usize| implied.lower[column].is_infinite() || implied.upper[column].is_infinite();
    (0..problem.column_count())
        .filter(|&column| problem.is_integer[column] && is_unbounded(column))
        .nth(1)?;
    let is_included = |&row: &usize| {
        problem.nonzero_count() <= MAX_NONZERO_COUNT
            || problem.get_row(row).iter().any(|(column, _)| is_unbounded(column))
    };
    let rows = Vec::from_iter((0..problem.row_count()).filter(is_included));
    (rows.iter().map(|&row| problem.get_row(row).len()).sum::<usize>() <= MAX_NONZERO_COUNT)
        .then(|| problem.extract_subsystem(&rows, &problem.column_lower, &problem.column_upper))
}
