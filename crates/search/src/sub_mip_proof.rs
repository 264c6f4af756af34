//! Closes a region of the job's problem with a sub-MIP.

use std::sync::{
    Arc,
    atomic::{AtomicBool, Ordering::Relaxed},
};

use shunter_engine::Submission;
use shunter_tree::get_optimality_tolerance;

use crate::{
    pool::ThreadContext,
    sub_mip::{SubMipEnd, SubMipSearch},
};

/// Runs `search`, which has the columns of `context`, and submits its solutions. Returns whether its
/// region has no point left within the threshold.
pub(crate) fn exhaust_region(context: &mut ThreadContext, search: &SubMipSearch) -> bool {
    let is_solution_lost = Arc::new(AtomicBool::new(false));
    let (submit_solution, flag) = (context.create_solution_sink(), is_solution_lost.clone());
    let searched_problem = search.sub_mip.problem.clone();
    let end = search.solve(context, move |values| {
        // The sub-MIP prunes with this objective, but polishing may give the pool a worse one.
        let expected = searched_problem.compute_objective(values);
        let limit = expected + 0.1 * get_optimality_tolerance(expected);
        let is_kept = matches!(
            submit_solution(values),
            Submission::Feasible { objective } if objective <= limit
        );
        flag.fetch_or(!is_kept, Relaxed);
    });
    // A sub-MIP that misses the objective lattice prunes with the tolerance, which has to be
    // far below one step.
    let step = context.shared.prepared.get_lattice().map_or(f64::INFINITY, |lattice| lattice.step);
    let incumbent = context.shared.lock_state().incumbent_objective;
    let is_exact =
        incumbent.is_none_or(|objective| get_optimality_tolerance(objective) < 0.01 * step);
    end == SubMipEnd::Exhausted && is_exact && !is_solution_lost.load(Relaxed)
}
