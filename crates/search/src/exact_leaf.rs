//! Decides a leaf whose integer columns are all fixed, on the original problem.

use shunter_engine::Submission;
use shunter_relax::CertifiedBound;
use shunter_task::SubMip;

use crate::{
    SearchEvent,
    accurate_lp::AccurateResult,
    completion::{accept_vertex, optimize_completion},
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
    let values = shared.prepared.restore_solution(presolved_values.clone());
    if shared.settings.is_approximate {
        let is_single_point = !presolved.is_integer.contains(&false);
        return shared.submit_original_solution(values) != Submission::Rejected && is_single_point;
    }
    let result = optimize_completion(&shared.original, values, &|| shared.is_finished());
    if shared.settings.keeps_every_point || !matches!(result, AccurateResult::Infeasible) {
        return submit_result(shared, result);
    }
    // Presolve rounds outward, and its dual reductions may have dropped solutions in favour of a point
    // that only the rounding admits.
    match optimize_completion(presolved, presolved_values, &|| shared.is_finished()) {
        AccurateResult::Infeasible => true,
        AccurateResult::Optimal(vertex) if is_pruned(shared, vertex.certify_bound(presolved)) => {
            true
        }
        _ => *shared.is_model_exhausted.get_or_init(|| exhaust_unreduced_model(context)),
    }
}

fn is_pruned(shared: &Shared, bound: CertifiedBound) -> bool {
    bound.get_value() > shared.signals.threshold.load() || shared.is_beyond_limit(bound)
}

/// Returns whether the integer values behind `result` have no point of interest afterwards.
fn submit_result(shared: &Shared, result: AccurateResult) -> bool {
    match result {
        AccurateResult::Optimal(vertex) => {
            let (bound, is_optimal) =
                (vertex.certify_bound(&shared.original), vertex.duality_gap == 0.0);
            let solution = accept_vertex(&shared.original, vertex);
            let is_accepted = solution.map(|solution| shared.offer_incumbent(solution)).is_some();
            is_accepted && is_optimal || is_pruned(shared, bound)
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
    let threshold = shared.signals.threshold.load();
    let sub_mip = SubMip { threshold, ..SubMip::new(&shared.original, UNREDUCED_WORK_LIMIT) };
    let search = SubMipSearch { is_general_proof: true, keeps_every_point: true, ..sub_mip.into() };
    let submit_solution = move |values: &[f64]| {
        let result =
            optimize_completion(&parent.original, values.to_vec(), &|| parent.is_finished());
        submit_result(&parent, result);
    };
    let is_exhausted = is_pruned(shared, search.run_search(context, submit_solution).bound);
    if is_exhausted {
        shared.raise_root_bound(CertifiedBound::INFEASIBLE);
    }
    is_exhausted
}
