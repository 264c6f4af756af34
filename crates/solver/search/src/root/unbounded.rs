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
    objective_row::add_objective_row,
    pool::{Shared, ThreadContext},
    sub_mip::{SubMipEnd, SubMipSearch},
};

/// With unbounded integer columns the search for a feasible point need not end.
const WORK_LIMIT: f64 = 2e7;

/// For each search of [`find_point_along_ray`], whose failure only delays the search with `WORK_LIMIT`.
const RAY_STEP_WORK_LIMIT: f64 = WORK_LIMIT / 10.0;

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

/// Like [`certify_ray`], for an LP that ends as optimal without a bound. The simplex method misses a ray
/// whose cost is within its dual tolerance.
pub(super) fn certify_shallow_ray(context: &ThreadContext) -> bool {
    let problem = &context.shared.original;
    context.shared.settings.diagnoses_root
        && !crate::sources::is_large(problem)
        && is_unbounded(&create_cone(problem), &|| context.should_stop())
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
    if !context.shared.settings.diagnoses_root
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

/// Returns whether `problem` has an improving ray in the support of the approximate one of `lp`, in exact arithmetic.
pub(crate) fn confirm_ray(problem: &Problem, lp: &Simplex, should_stop: &dyn Fn() -> bool) -> bool {
    has_ray_in_support(&create_cone(problem), lp, should_stop)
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
    is_unbounded(&restrict_to_ray_support(cone, lp), should_stop)
}

fn restrict_to_ray_support(cone: &Problem, lp: &Simplex) -> Problem {
    let restrict_to_support = |bounds: &[f64]| {
        let entries = bounds.iter().zip(lp.get_unbounded_ray());
        entries.map(|(&bound, &change)| if change == 0.0 { 0.0 } else { bound }).collect()
    };
    Problem {
        column_lower: restrict_to_support(&cone.column_lower),
        column_upper: restrict_to_support(&cone.column_upper),
        ..cone.clone()
    }
}

/// Searches `problem` without its objective, until the pool has a solution.
fn find_feasible_point(
    context: &mut ThreadContext,
    problem: &Problem,
    work_limit: f64,
) -> (SubMipEnd, Option<Vec<f64>>) {
    let objective = vec![0.0; problem.column_count()].into();
    let problem = Problem { objective, objective_offset: 0.0, ..problem.clone() };
    let shared = context.shared;
    let should_cancel = |_: &dyn shunter_task::TaskContext| has_solution(shared);
    let sub_mip =
        SubMip { should_cancel: Some(&should_cancel), ..SubMip::new(&problem, work_limit) };
    // With general integers, a special engine can need far more nodes than the general one.
    let allows_special_engines = (0..problem.column_count()).all(|column| {
        !problem.is_integer[column]
            || problem.column_upper[column] - problem.column_lower[column] <= 1.0
    });
    let sub_mip = SubMipSearch { is_general_proof: true, allows_special_engines, ..sub_mip.into() };
    let (sender, candidates) = mpsc::channel();
    let end = sub_mip.solve(context, move |values| _ = sender.send(values.to_vec()));
    (end, candidates.try_recv().ok())
}

fn has_solution(shared: &Shared) -> bool {
    shared.lock_state().incumbent_objective.is_some()
}

/// Returns a point with an objective of at most `target`, as the sum of any feasible point and an integral ray.
/// A dense objective row in the search for that point can make it far harder.
fn find_point_along_ray(
    context: &mut ThreadContext,
    problem: &Problem,
    target: f64,
) -> Option<Vec<f64>> {
    let point = find_feasible_point(context, problem, RAY_STEP_WORK_LIMIT).1?;
    let excess = problem.compute_objective(&point) - target;
    if excess <= 0.0 {
        return Some(point);
    }
    let cone = Problem { objective_offset: 0.0, ..create_cone(problem) };
    let (mut lp, should_stop) = (Simplex::new(&cone), || context.should_stop());
    let status = lp.solve(&Limits { should_stop: Some(&should_stop), ..Limits::default() });
    let cone = (status == LpStatus::Unbounded).then(|| restrict_to_ray_support(&cone, &lp))?;
    let steps = add_objective_row(&cone, -excess);
    let step = find_feasible_point(context, &steps, RAY_STEP_WORK_LIMIT).1?;
    Some(point.iter().zip(step).map(|(value, change)| value + change).collect())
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
    let target = limit.map(|limit| limit - 1e-3 - 1e-8 * limit.abs());
    let shared = context.shared;
    if let Some(values) = target.and_then(|target| find_point_along_ray(context, problem, target)) {
        context.submit_solution(&values);
    }
    let limited = target.map(|target| add_objective_row(problem, target));
    let (end, candidate) = match has_solution(shared) {
        true => (SubMipEnd::LimitReached, None),
        false => find_feasible_point(context, limited.as_ref().unwrap_or(problem), WORK_LIMIT),
    };
    if end == SubMipEnd::Exhausted && candidate.is_none() {
        return RootEnd::Closed;
    }
    if let Some(values) = candidate
        && !matches!(context.submit_solution(&values), Submission::Feasible { .. })
    {
        context.solve_leaf_exactly(&values);
    }
    let is_feasible = context.shared.lock_state().incumbent_objective.is_some();
    if !context.should_stop() {
        context.shared.emit_event(SearchEvent::Unbounded { is_feasible });
    }
    RootEnd::Abandoned
}
