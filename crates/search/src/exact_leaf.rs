//! Decides a leaf whose integer columns are all fixed, on the original problem.

use shunter_engine::Submission;
use shunter_relax::CertifiedBound;
use shunter_task::SubMip;

use crate::{
    SearchEvent,
    accurate_lp::AccurateResult,
    completion::{accept_vertex, optimize_completion, optimize_completion_at_limit},
    pool::{Shared, ThreadContext},
    sub_mip::SubMipSearch,
};

/// The estimated microseconds for the search without presolve. Other threads may wait for it.
const UNREDUCED_WORK_LIMIT: f64 = 2e7;

/// Submits the best point with the integer columns of `presolved_values`. Returns whether a certificate
/// shows that their leaf has no other point of interest.
pub(crate) fn solve_leaf(context: &mut ThreadContext, presolved_values: Vec<f64>) -> bool {
    let shared = context.shared;
    let presolved = shared.prepared.get_problem();
    if shared.settings.is_approximate {
        let is_single_point = !presolved.is_integer.contains(&false);
        return shared.submit_presolved_solution(presolved_values) != Submission::Rejected
            && is_single_point;
    }
    let values = shared.prepared.restore_solution(presolved_values.clone());
    let optimize_values = |problem, values| {
        optimize_completion_at_limit(problem, values, shared.get_objective_limit(), &|| {
            shared.is_finished()
        })
    };
    let result = optimize_values(&shared.original, values);
    let objective = match &result {
        AccurateResult::Optimal(vertex) => vertex.compute_objective(&shared.original),
        _ => f64::INFINITY,
    };
    let is_solved = submit_result(shared, result);
    if !is_solved || shared.settings.keeps_every_point {
        return is_solved;
    }
    // Presolve rounds outward, and its dual reductions may have dropped solutions in favour of a point
    // that only the rounding admits. So the leaf stands for all of them, and only its presolved bound holds.
    let bound = match optimize_values(presolved, presolved_values) {
        AccurateResult::Infeasible => f64::INFINITY,
        AccurateResult::Optimal(vertex) => vertex.compute_objective(presolved) - vertex.duality_gap,
        _ => f64::NEG_INFINITY,
    };
    if bound >= objective || shared.is_pruned(bound) {
        return true;
    }
    // A sub-MIP that has found a solution has a work limit far below that of this search.
    (!shared.settings.has_parent || objective == f64::INFINITY)
        && *shared.is_model_exhausted.get_or_init(|| exhaust_unreduced_model(context))
}

/// Returns whether the integer values behind `result` have no point of interest afterwards.
fn submit_result(shared: &Shared, result: AccurateResult) -> bool {
    match result {
        AccurateResult::Optimal(vertex) => {
            let (bound, is_optimal) =
                (vertex.certify_bound(&shared.original), vertex.duality_gap == 0.0);
            let solution = accept_vertex(&shared.original, vertex);
            let is_accepted = solution.map(|solution| shared.offer_incumbent(solution)).is_some();
            is_accepted && is_optimal || shared.is_pruned(bound.get_value())
        }
        AccurateResult::Infeasible => true,
        AccurateResult::Unbounded(values) => {
            let is_feasible = shared.submit_original_solution(values) != Submission::Rejected
                || shared.lock_state().incumbent_objective.is_some();
            // A stop interrupts the completion.
            if !shared.is_finished() {
                shared.emit_event(SearchEvent::Unbounded { is_feasible });
            }
            false
        }
        AccurateResult::Undecided => false,
    }
}

/// Searches the original problem without dual reductions. Returns whether that closes the root.
fn exhaust_unreduced_model(context: &mut ThreadContext) -> bool {
    let (shared, parent) = (context.shared, context.shared.clone());
    tracing::debug!("searching the original problem for a leaf that only presolve admits");
    let threshold =
        shared.signals.threshold.load().min(shared.get_objective_limit().unwrap_or(f64::MAX));
    let sub_mip = SubMip { threshold, ..SubMip::new(&shared.original, UNREDUCED_WORK_LIMIT) };
    let search = SubMipSearch { is_general_proof: true, keeps_every_point: true, ..sub_mip.into() };
    let submit_solution = move |values: &[f64]| {
        let result =
            optimize_completion(&parent.original, values.to_vec(), &|| parent.is_finished());
        submit_result(&parent, result);
    };
    let is_exhausted =
        shared.is_pruned(search.run_search(context, submit_solution).bound.get_value());
    if is_exhausted {
        shared.raise_root_bound(CertifiedBound::INFEASIBLE);
    }
    is_exhausted
}
