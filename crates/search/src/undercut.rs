//! Keeps points that use the feasibility tolerance from undercutting a proven bound.

use std::sync::atomic::Ordering::Relaxed;

use shunter_relax::{ExactResult, solve_exactly};
use shunter_tree::is_bound_undercut;

use crate::{
    exact_leaf::solve_within_tolerance,
    polish::{NEGLIGIBLE_VIOLATION, add_objective_row, fix_integer_columns, refine_solution},
    pool::Shared,
};

/// A larger problem is solved again in floating point.
const MAX_EXACT_NONZERO_COUNT: usize = 5_000;

/// Returns the verified point, or a more accurate one with its integer columns, unless that needs
/// the tolerance to lie below the bound.
pub(crate) fn resolve_undercut(
    shared: &Shared,
    objective: f64,
    values: Vec<f64>,
) -> Option<(f64, Vec<f64>)> {
    let (problem, stop) = (&shared.original, &shared.signals.is_finished);
    if shared.settings.sub_mip_depth == 0 && breaks_strict_inequality(shared, objective, &values) {
        return None;
    }
    let (root_bound, leaf_bound) = get_bounds(shared);
    if shared.settings.sub_mip_depth > 0
        || !is_bound_undercut(leaf_bound, objective)
        || problem.is_exactly_feasible(&values)
    {
        return Some((objective, values));
    }
    // Refusing the only solution would end the job as infeasible.
    if problem.nonzero_count() <= MAX_EXACT_NONZERO_COUNT
        || shared.lock_state().incumbent_objective.is_none()
    {
        let (fixed, should_stop) = (fix_integer_columns(problem, &values), || stop.load(Relaxed));
        match solve_exactly(&fixed, &should_stop) {
            ExactResult::Optimal(mut values) => {
                let objective = problem.verify_solution(&mut values).ok()?;
                if is_bound_undercut(root_bound, objective) {
                    tracing::error!(objective, root_bound, "an exact solution is below the bound");
                }
                return Some((objective, values));
            }
            ExactResult::Infeasible => {
                let fixed = add_objective_row(&fixed, leaf_bound, f64::INFINITY);
                let ExactResult::Optimal(mut values) = solve_within_tolerance(&fixed, &should_stop)
                else {
                    return None;
                };
                return Some((problem.verify_solution(&mut values).ok()?, values));
            }
            ExactResult::Unbounded(_) | ExactResult::Interrupted => {}
        }
    }
    let (objective, values) =
        refine_solution(problem, &values, stop).unwrap_or((objective, values));
    let is_accurate = problem.compute_largest_violation(&values) <= NEGLIGIBLE_VIOLATION;
    let bound = if is_accurate { root_bound } else { leaf_bound };
    (!is_bound_undercut(bound, objective)).then_some((objective, values))
}

/// Returns whether `side` is a short decimal plus or minus 1e-6, such as 0.150001. That is how a
/// modeller writes a strict inequality.
fn is_strict_side(side: f64) -> bool {
    let thousandths = 1e3 * side;
    ((thousandths - thousandths.round()).abs() - 1e-3).abs() < 1e-6
}

/// Returns whether the point improves on the incumbent only through the tolerance, in a model whose
/// strict inequalities that tolerance would undo.
fn breaks_strict_inequality(shared: &Shared, objective: f64, values: &[f64]) -> bool {
    /// A smaller violation of a refined point may be a rounding error.
    const CLEAR_VIOLATION: f64 = 9e-8;
    let (problem, stop) = (&shared.original, &shared.signals.is_finished);
    let is_improving = shared.lock_state().incumbent_objective.is_some_and(|best| objective < best);
    if !is_improving
        || !problem.is_integer.contains(&false)
        || !problem.row_lower.iter().chain(&*problem.row_upper).any(|&side| is_strict_side(side))
        || problem.compute_largest_violation(values) <= NEGLIGIBLE_VIOLATION
    {
        return false;
    }
    let refined = refine_solution(problem, values, stop);
    let violation =
        problem.compute_largest_violation(refined.as_ref().map_or(values, |solution| &solution.1));
    violation > NEGLIGIBLE_VIOLATION
        && match solve_exactly(&fix_integer_columns(problem, values), &|| stop.load(Relaxed)) {
            ExactResult::Infeasible => true,
            ExactResult::Interrupted => violation > CLEAR_VIOLATION,
            ExactResult::Optimal(_) | ExactResult::Unbounded(_) => false,
        }
}

/// Returns the bound of the root and that of this pool's leaves. The job's bound lies between them,
/// unless the pool has no leaf.
fn get_bounds(shared: &Shared) -> (f64, f64) {
    let state = shared.lock_state();
    let cutoff = state.frontier.get_cutoff().value;
    let leaf_bound = Some(state.frontier.get_lowest_open_bound()).filter(|bound| bound.is_finite());
    (state.root_bound.min(cutoff), leaf_bound.unwrap_or(state.root_bound).min(cutoff))
}
