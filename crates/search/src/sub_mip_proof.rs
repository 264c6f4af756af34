//! Closes a region of the job's problem with a sub-MIP.

use std::sync::{
    Arc,
    atomic::{AtomicBool, Ordering::Relaxed},
};

use shunter_engine::Submission;
use shunter_model::Problem;
use shunter_tree::get_optimality_tolerance;

use crate::{
    polish::get_negligible_gain,
    pool::{Shared, ThreadContext},
    sub_mip::{SubMipEnd, SubMipOutcome, SubMipSearch},
};

/// After a longer proof has lost its solution, solutions keep the tolerance that they use.
const MAX_REPEATED_PROOF_WORK: f64 = 1e6;
/// Idle threads repeat a trivial proof with growing work limits, before the tree has had time to end.
const TRIVIAL_PROOF_WORK: f64 = 2e3;

/// Runs `search`, which has the columns of `context`, and submits its solutions. Returns whether its
/// region has no point left within the threshold.
pub(crate) fn exhaust_region(context: &mut ThreadContext, search: &SubMipSearch) -> bool {
    let is_solution_lost = Arc::new(AtomicBool::new(false));
    let (submit_solution, flag) = (context.create_solution_sink(), is_solution_lost.clone());
    let searched_problem = search.sub_mip.problem.clone();
    let SubMipOutcome { end, work, .. } = search.run_search(context, move |values| {
        let is_kept = is_solution_kept(&searched_problem, values, submit_solution(values));
        flag.fetch_or(!is_kept, Relaxed);
    });
    if end == SubMipEnd::Exhausted
        && is_solution_lost.load(Relaxed)
        && search.sub_mip.work_limit > MAX_REPEATED_PROOF_WORK
        && work > TRIVIAL_PROOF_WORK
    {
        context.shared.leaf_budget.record_leaf(false);
    }
    end == SubMipEnd::Exhausted
        && is_tolerance_below_step(context.shared)
        && !is_solution_lost.load(Relaxed)
}

/// A sub-MIP prunes with the objective of `values`, but polishing may give the pool a worse one.
pub(crate) fn is_solution_kept(problem: &Problem, values: &[f64], submission: Submission) -> bool {
    let expected = problem.compute_objective(values);
    let limit = expected + get_negligible_gain(expected);
    matches!(submission, Submission::Feasible { objective } if objective <= limit)
}

/// A sub-MIP that misses the objective lattice prunes with the tolerance, which has to be far below one step.
pub(crate) fn is_tolerance_below_step(shared: &Shared) -> bool {
    let step = shared.prepared.get_lattice().map_or(f64::INFINITY, |lattice| lattice.step);
    let incumbent = shared.lock_state().incumbent_objective;
    incumbent.is_none_or(|objective| get_optimality_tolerance(objective) < 0.01 * step)
}
