//! Keeps points that use the feasibility tolerance from undercutting a proven bound.

use std::sync::atomic::Ordering::Relaxed;

use shunter_relax::{ExactResult, solve_exactly};
use shunter_tree::is_bound_undercut;

use crate::{
    polish::{NEGLIGIBLE_VIOLATION, fix_integer_columns, refine_solution},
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
    let (root_bound, leaf_bound) = get_bounds(shared);
    if shared.settings.sub_mip_depth > 0
        || !is_bound_undercut(leaf_bound, objective)
        || problem.is_exactly_feasible(&values)
    {
        return Some((objective, values));
    }
    if problem.nonzero_count() <= MAX_EXACT_NONZERO_COUNT {
        match solve_exactly(&fix_integer_columns(problem, &values), &|| stop.load(Relaxed)) {
            ExactResult::Optimal(mut values) => {
                let objective = problem.verify_solution(&mut values).ok()?;
                if is_bound_undercut(root_bound, objective) {
                    tracing::error!(objective, root_bound, "an exact solution is below the bound");
                }
                return Some((objective, values));
            }
            ExactResult::Infeasible => return None,
            ExactResult::Unbounded(_) | ExactResult::Interrupted => {}
        }
    }
    let (objective, values) =
        refine_solution(problem, &values, stop).unwrap_or((objective, values));
    let is_accurate = problem.compute_largest_violation(&values) <= NEGLIGIBLE_VIOLATION;
    let bound = if is_accurate { root_bound } else { leaf_bound };
    (!is_bound_undercut(bound, objective)).then_some((objective, values))
}

/// Returns the bound of the root and that of this pool's leaves. The job's bound lies between them,
/// unless the pool has no leaf.
fn get_bounds(shared: &Shared) -> (f64, f64) {
    let state = shared.lock_state();
    let cutoff = state.frontier.get_cutoff().value;
    let leaf_bound = Some(state.frontier.get_lowest_open_bound()).filter(|bound| bound.is_finite());
    (state.root_bound.min(cutoff), leaf_bound.unwrap_or(state.root_bound).min(cutoff))
}
