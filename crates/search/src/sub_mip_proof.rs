//! Closes a region of the job's problem with a sub-MIP.

use std::sync::{
    Arc,
    atomic::{AtomicBool, Ordering::Relaxed},
};

use shunter_engine::Submission;
use shunter_model::Problem;
use shunter_tree::get_optimality_tolerance;

use crate::{
    completion::get_negligible_gap,
    pool::{Shared, ThreadContext},
    sub_mip::{SubMipEnd, SubMipSearch},
};

/// Runs `search`, which has the columns of `context`, and submits its solutions. Returns whether its
/// region has no point left within the threshold.
pub(crate) fn exhaust_region(context: &mut ThreadContext, search: &SubMipSearch) -> bool {
    let is_solution_lost = Arc::new(AtomicBool::new(false));
    let (submit_solution, flag) = (context.create_solution_sink(), is_solution_lost.clone());
    let searched_problem = search.sub_mip.problem.clone();
    let end = search.solve(context, move |values| {
        let is_kept = is_solution_kept(&searched_problem, values, submit_solution(values));
        flag.fetch_or(!is_kept, Relaxed);
    });
    end == SubMipEnd::Exhausted
        && is_tolerance_below_step(context.shared)
        && !is_solution_lost.load(Relaxed)
}

/// A sub-MIP prunes with the objective of `values`, but the completion may give the pool a worse one.
pub(crate) fn is_solution_kept(problem: &Problem, values: &[f64], submission: Submission) -> bool {
    let expected = problem.compute_objective(values);
    let limit = expected + get_negligible_gap(expected);
    matches!(submission, Submission::Feasible { objective } if objective <= limit)
}

/// A sub-MIP that misses the objective lattice prunes with the tolerance, which has to be far below one step.
pub(crate) fn is_tolerance_below_step(shared: &Shared) -> bool {
    let step = shared.prepared.get_lattice().map_or(f64::INFINITY, |lattice| lattice.step);
    let incumbent = shared.lock_state().incumbent_objective;
    incumbent.is_none_or(|objective| get_optimality_tolerance(objective) < 0.01 * step)
}
