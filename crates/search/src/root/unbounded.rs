//! Decides a problem whose relaxation has an improving ray.
//!
//! With rational data such a problem is unbounded as soon as it has one feasible point.

use std::sync::mpsc;

use shunter_engine::{SearchContext, Submission};
use shunter_model::Problem;
use shunter_relax::{ExactResult, Limits, LpStatus, Simplex, solve_exactly};

use super::RootEnd;
use shunter_task::SubMip;

use crate::{
    SearchEvent,
    nested_search::search_any_solution,
    polish::add_objective_row,
    pool::ThreadContext,
    sub_mip::{SubMipEnd, SubMipSearch},
};

/// With unbounded integer columns the search for a feasible point need not end.
const WORK_LIMIT: f64 = 2e7;

/// The estimated cycles for the LP of [`report_early_ray`].
const EARLY_RAY_CYCLE_LIMIT: u64 = 2_000_000_000;

/// Returns whether the original problem has an improving ray, in exact arithmetic.
pub(super) fn certify_ray(context: &ThreadContext) -> bool {
    let (cone, should_stop) = (create_cone(&context.shared.original), || context.should_stop());
    let mut lp = Simplex::new(&cone);
    let status = lp.solve(&Limits { should_stop: Some(&should_stop), ..Limits::default() });
    (status == LpStatus::Unbounded && has_ray_in_support(&cone, &lp, &should_stop))
        || is_unbounded(&cone, &should_stop)
}

/// The simplex method finds a ray only after a feasible point, which can take hours on a large problem.
/// The LP of the rays alone has no bounded column, and is often trivial.
pub(super) fn report_early_ray(context: &ThreadContext, presolved: &Problem) {
    let (problem, should_stop) = (&context.shared.original, || context.should_stop());
    let can_improve = |column: usize| {
        let cost = presolved.objective[column];
        (cost < 0.0 && presolved.column_upper[column] == f64::INFINITY)
            || (cost > 0.0 && presolved.column_lower[column] == f64::NEG_INFINITY)
    };
    if context.shared.settings.sub_mip_depth > 0
        || !crate::sources::is_large(presolved)
        || !(0..presolved.column_count()).any(can_improve)
    {
        return;
    }
    let cone = create_cone(problem);
    let mut lp = Simplex::new(&cone);
    let limits = Limits { should_stop: Some(&should_stop), ..Limits::default() };
    if lp.solve_until_cycle(EARLY_RAY_CYCLE_LIMIT, &limits) == LpStatus::Unbounded
        && has_ray_in_support(&cone, &lp, &should_stop)
    {
        context.shared.emit_event(SearchEvent::ImprovingRay);
    }
}

fn create_cone(problem: &Problem) -> Problem {
    let zero_finite_bounds = |bounds: &[f64]| {
        bounds.iter().map(|&bound| if bound.is_finite() { 0.0 } else { bound }).collect()
    };
    Problem {
        column_lower: zero_finite_bounds(&problem.column_lower),
        column_upper: zero_finite_bounds(&problem.column_upper),
        row_lower: zero_finite_bounds(&problem.row_lower),
        row_upper: zero_finite_bounds(&problem.row_upper),
        ..problem.clone()
    }
}

fn is_unbounded(cone: &Problem, should_stop: &dyn Fn() -> bool) -> bool {
    matches!(solve_exactly(cone, should_stop), ExactResult::Unbounded(_))
}

/// The support of the approximate ray of `lp` is usually small enough for any size of problem.
fn has_ray_in_support(cone: &Problem, lp: &Simplex, should_stop: &dyn Fn() -> bool) -> bool {
    let restrict_to_support = |bounds: &[f64]| {
        let entries = bounds.iter().zip(lp.get_unbounded_ray());
        entries.map(|(&bound, &change)| if change == 0.0 { 0.0 } else { bound }).collect()
    };
    let restricted = Problem {
        column_lower: restrict_to_support(&cone.column_lower),
        column_upper: restrict_to_support(&cone.column_upper),
        ..cone.clone()
    };
    is_unbounded(&restricted, should_stop)
}

pub(super) fn decide_feasibility(context: &mut ThreadContext, problem: &Problem) -> RootEnd {
    // The ledger ends the job with the first solution, whichever task or worker finds it.
    context.shared.emit_event(SearchEvent::ImprovingRay);
    let rule = context.shared.lock_state().cutoff_rule;
    // With an objective lattice, the threshold is the last lattice point within `objective_limit`. A point
    // that is not optimal in its continuous columns can lie between the two.
    let limit = rule.objective_limit.map(|limit| limit.min(rule.get_cutoff(None).threshold));
    // Only a solution within `limit` is accepted. Along the ray, any feasible point leads to one that
    // is well within it, so the row keeps a feasible problem feasible.
    let add_limit = |problem: &Problem| {
        limit.map_or_else(
            || problem.clone(),
            |limit| {
                add_objective_row(problem, f64::NEG_INFINITY, limit - 1e-3 - 1e-8 * limit.abs())
            },
        )
    };
    let objective = vec![0.0; problem.column_count()].into();
    let problem = Problem { objective, objective_offset: 0.0, ..add_limit(problem) };
    let shared = context.shared;
    let has_solution =
        |_: &dyn shunter_task::TaskContext| shared.lock_state().incumbent_objective.is_some();
    let sub_mip =
        SubMip { should_cancel: Some(&has_solution), ..SubMip::new(&problem, WORK_LIMIT) };
    let sub_mip = SubMipSearch { is_general_proof: true, ..sub_mip.into() };
    let (sender, candidates) = mpsc::channel();
    let end = sub_mip.solve(context, move |values| _ = sender.send(values.to_vec()));
    let candidate = candidates.try_recv().ok();
    if end == SubMipEnd::Exhausted && candidate.is_none() {
        return RootEnd::Closed;
    }
    if let Some(values) = candidate
        && !matches!(context.submit_solution(&values), Submission::Feasible { .. })
    {
        context.solve_leaf_exactly(&values);
        // The sub-MIP does not know which points a strict rule refuses.
        if shared.strict_rule.as_ref().is_some_and(|rule| rule.get_decision() == Some(true))
            && !has_solution(context)
        {
            let (problem, should_stop) =
                (add_limit(&shared.original), || context.should_stop() || has_solution(context));
            if search_any_solution(shared, &problem, shared.seed, WORK_LIMIT, &should_stop) {
                return RootEnd::Closed;
            }
        }
    }
    let is_feasible = context.shared.lock_state().incumbent_objective.is_some();
    if !context.should_stop() {
        context.shared.emit_event(SearchEvent::Unbounded { is_feasible });
    }
    RootEnd::Abandoned
}
