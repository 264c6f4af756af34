//! Decides a leaf whose integer columns are all fixed, on the original problem.

use std::sync::atomic::Ordering::Relaxed;

use shunter_engine::Submission;
use shunter_model::Problem;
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
/// The leaves that may tie with the incumbent, in addition to the calls that bisect one leaf, before the
/// search of the whole model replaces their enumeration.
const MAX_TIED_LEAF_COUNT: usize = 1000;

/// The outcome of the searches without presolve that fix the pure integer components.
#[derive(Default)]
pub(crate) struct MixedComponentProof {
    /// The lowest objective of the fixed columns at which such a search has ended.
    fixed_objective: Option<f64>,
    /// The leaves that were closed since that search.
    leaf_count: usize,
    has_failed: bool,
}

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
    let get_limit = |objective| shared.compute_pruning_limit(objective);
    let optimize_values = |problem, values| {
        optimize_completion_at_limit(problem, values, &get_limit, &|| shared.is_finished())
    };
    let result = optimize_values(&shared.original, values.clone());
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
    if bound == f64::INFINITY && objective == f64::INFINITY {
        record_infeasible_leaf(context);
    }
    if bound >= objective || shared.is_pruned(bound) {
        return true;
    }
    // A sub-MIP that has found a solution has a work limit far below that of this search.
    if objective == f64::INFINITY {
        return exhaust_unreduced_model(context);
    }
    // Integer values that tie with `values` in the rounded costs of presolve can be within a limit that these miss.
    let is_within_limit = shared.get_objective_limit().is_none_or(|limit| objective <= limit);
    !shared.settings.has_parent
        && (is_within_limit && exhaust_mixed_components(context, &values)
            || exhaust_unreduced_model(context))
}

/// Counts a leaf that the LP of the tree admits only by a rounding error. If that error makes an infeasible model
/// feasible, an unbounded integer has endless such leaves, so the search of the whole model follows many of them.
fn record_infeasible_leaf(context: &mut ThreadContext) {
    let shared = context.shared;
    context.infeasible_leaf_count += 1;
    if context.infeasible_leaf_count == get_max_leaf_count(&shared.original)
        && !shared.settings.has_parent
        && shared.lock_state().incumbent_objective.is_none()
    {
        exhaust_unreduced_model(context);
    }
}

/// Returns the number of leaves after which the search of the whole `problem` replaces their enumeration.
fn get_max_leaf_count(problem: &Problem) -> usize {
    MAX_TIED_LEAF_COUNT + 4 * problem.column_count()
}

/// Returns the unfixed columns that no chain of rows connects to an unfixed continuous column.
fn find_pure_integer_columns(problem: &Problem) -> Vec<usize> {
    let is_unfixed = |column: usize| problem.column_lower[column] < problem.column_upper[column];
    let columns = 0..problem.column_count();
    let mut is_mixed = Vec::from_iter(problem.is_integer.iter().map(|is_integer| !is_integer));
    let mut is_row_visited = vec![false; problem.row_count()];
    let mut stack =
        Vec::from_iter(columns.clone().filter(|&column| is_mixed[column] && is_unfixed(column)));
    while let Some(column) = stack.pop() {
        for (row, _) in problem.get_column(column).iter() {
            if std::mem::replace(&mut is_row_visited[row], true) {
                continue;
            }
            for (neighbour, _) in problem.get_row(row).iter() {
                if is_unfixed(neighbour) && !std::mem::replace(&mut is_mixed[neighbour], true) {
                    stack.push(neighbour);
                }
            }
        }
    }
    columns.filter(|&column| is_unfixed(column) && !is_mixed[column]).collect()
}

/// Searches only the components with continuous columns, for a leaf whose `values` have a feasible
/// completion. Returns whether that closes the leaf.
///
/// Presolve reduces each component separately, and no completion changes the objective of a pure integer one.
/// So `values` is at least as good in such a component as every point that presolve has dropped in its favour.
fn exhaust_mixed_components(context: &mut ThreadContext, values: &[f64]) -> bool {
    let shared = context.shared;
    let problem = &shared.original;
    let fixed_columns = find_pure_integer_columns(problem);
    let (mut lower, mut upper) = (problem.column_lower.to_vec(), problem.column_upper.to_vec());
    let mut fixed_objective = 0.0;
    for &column in &fixed_columns {
        let value = values[column].round();
        (lower[column], upper[column]) = (value, value);
        fixed_objective += problem.objective[column] * value;
    }
    let mut proof = shared.mixed_component_proof.lock();
    if fixed_columns.is_empty() || proof.has_failed {
        return false;
    }
    if proof.fixed_objective.is_none_or(|objective| fixed_objective < objective) {
        let has_failed = !exhaust_unreduced_region(context, (&lower, &upper));
        let fixed_objective = Some(fixed_objective);
        *proof = MixedComponentProof { fixed_objective, leaf_count: 0, has_failed };
        return !has_failed;
    }
    proof.leaf_count += 1;
    let has_many_ties = proof.leaf_count > get_max_leaf_count(problem);
    drop(proof);
    if has_many_ties {
        exhaust_unreduced_model(context);
    }
    true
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

/// Searches the whole original problem, once in a pool. Returns whether that closes the root.
fn exhaust_unreduced_model(context: &mut ThreadContext) -> bool {
    let shared = context.shared;
    *shared.is_model_exhausted.get_or_init(|| {
        let bounds = (&shared.original.column_lower[..], &shared.original.column_upper[..]);
        let is_exhausted = exhaust_unreduced_region(context, bounds);
        if is_exhausted {
            shared.raise_root_bound(CertifiedBound::INFEASIBLE);
        }
        is_exhausted
    })
}

/// Searches the original problem between `lower` and `upper` without presolve. Returns whether no point of
/// interest remains there.
fn exhaust_unreduced_region(context: &mut ThreadContext, (lower, upper): (&[f64], &[f64])) -> bool {
    let (shared, parent) = (context.shared, context.shared.clone());
    tracing::debug!("searching the original problem for a leaf that only presolve admits");
    let threshold =
        shared.signals.threshold.load().min(shared.get_objective_limit().unwrap_or(f64::MAX));
    let sub_mip =
        SubMip { lower, upper, threshold, ..SubMip::new(&shared.original, UNREDUCED_WORK_LIMIT) };
    let search = SubMipSearch { is_general_proof: true, keeps_every_point: true, ..sub_mip.into() };
    let submit_solution = move |values: &[f64]| {
        let result =
            optimize_completion(&parent.original, values.to_vec(), &|| parent.is_finished());
        submit_result(&parent, result);
    };
    let is_exhausted =
        shared.is_pruned(search.run_search(context, submit_solution).bound.get_value());
    shared.has_unreduced_proof.fetch_or(is_exhausted, Relaxed);
    is_exhausted
}
