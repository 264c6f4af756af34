//! Decides which problems go to the dense engine.

use std::{collections::BTreeSet, sync::Arc};

use shunter_dense::{
    DenseEngine, estimate_node_microseconds, is_applicable, is_suitable, is_suitable_without_cuts,
};
use shunter_engine::SearchContext;
use shunter_model::Problem;
use shunter_relax::{CertifiedBound, LpStatus};
use shunter_tree::Statistics;

use super::{
    cuts::separate_local_cuts,
    exchange::estimate_gap,
    model::{RootInput, RootModel},
    special::{Fallback, create_special_formulation},
};
use crate::{
    formulation::Formulation,
    heuristics,
    pool::{Shared, ThreadContext},
};

/// The work of [`attempt_proof`] in a sub-MIP, ahead of the root LP, and beside it.
const SUB_MIP_PROOF_WORK: f64 = 3_000.0;
const SEQUENTIAL_PROOF_WORK: f64 = 20_000.0;
const CONCURRENT_PROOF_WORK: f64 = 300_000.0;
/// A mixed problem keeps its cuts if they close this fraction of its gap.
const MIN_CUT_GAIN: f64 = 0.4;
/// Within the dense engine's integrality tolerance, an integer column with this multiple of another column's
/// coefficient relaxes its row by many units of that column.
const MIN_BIG_M_RATIO: f64 = 1e5;
/// A row with more distinct magnitudes of integer coefficients is a sum of amounts, and no big-M row.
const MAX_BIG_M_MAGNITUDE_COUNT: usize = 3;

/// Returns the bytes that the process could still take at the start of the search. They are rounded down
/// to a power of two, so that small differences leave the search unchanged.
pub(super) fn get_spare_memory_bytes(shared: &Shared) -> u64 {
    1 << shared.job.as_ref().map_or(u64::MAX, |job| job.get_spare_memory_bytes()).max(1).ilog2()
}

/// Each thread has an engine for the tree and one for the core search. Together they get half of the
/// spare memory.
pub(super) fn get_engine_memory_bytes(shared: &Shared) -> u64 {
    get_spare_memory_bytes(shared) / (4 * shared.thread_count as u64)
}

/// Returns an engine for a problem that gains nothing from the sparse LP and its cuts.
pub(super) fn select_without_lp(
    context: &mut ThreadContext,
    input: &RootInput,
) -> Option<Formulation> {
    let problem = &input.presolved.problem;
    if let Some(formulation) = super::knapsack::select_engine(context, input) {
        return Some(formulation);
    } else if !is_precision_sufficient(problem) {
        return None;
    } else if is_suitable_without_cuts(problem) {
        // The sparse root decides whether a problem without a finite bound is unbounded.
        attempt_proof(context, problem, 0.0)?;
        let is_mixed = !super::dense_guard::is_pure_binary(input);
        if is_mixed
            && !context.shared.settings.limits_engine_work
            && are_cuts_strong(context, input)
        {
            return None;
        }
        heuristics::register_lp_free_heuristics(context.shared, problem, &input.columns);
        return Some(start_dense_search(context, problem, input, None));
    } else if !is_applicable(problem) {
        return None;
    }
    if context.shared.thread_count > 2 {
        let (problem, columns) = (problem.clone(), input.columns.clone());
        let job = move |context: &mut ThreadContext| {
            context.columns = Some(columns);
            attempt_proof(context, &problem, CONCURRENT_PROOF_WORK);
        };
        context.shared.update_state(|state| state.jobs.push_back(Box::new(job)));
        return None;
    }
    let is_limited = context.shared.settings.limits_engine_work;
    let work_limit = if is_limited { SUB_MIP_PROOF_WORK } else { SEQUENTIAL_PROOF_WORK };
    (attempt_proof(context, problem, work_limit)? == CertifiedBound::INFEASIBLE)
        .then(|| create_dense_formulation(context.shared, problem, input, None))
}

/// Returns whether a few rounds of cuts close much of the gap that a short dense search leaves. Dense rows of
/// binary columns give weak cuts, but the rounding of a mixed row can be worth millions of nodes.
fn are_cuts_strong(context: &mut ThreadContext, input: &RootInput) -> bool {
    let bound = attempt_proof(context, &input.presolved.problem, SEQUENTIAL_PROOF_WORK);
    let mut relaxation = input.create_relaxation();
    if bound == Some(CertifiedBound::INFEASIBLE)
        || context.shared.settings.cut_round_limit == 0
        || relaxation.solve_lp(context) != LpStatus::Optimal
    {
        return false;
    }
    let start = relaxation.lp.get_objective_value();
    let is_refuted = separate_local_cuts(context, input, &mut relaxation).is_err();
    context.add_work(relaxation.take_work());
    let gain = relaxation.lp.get_objective_value() - start;
    is_refuted || gain >= MIN_CUT_GAIN * estimate_gap(context.get_threshold(), start, gain)
}

/// Times a large coefficient, the tolerance of a continuous bound decides feasibility, and single
/// precision cannot resolve it.
fn is_precision_sufficient(problem: &Problem) -> bool {
    let has_large_coefficient = |column: usize| {
        !problem.is_integer[column]
            && problem.get_column(column).values.iter().any(|value| value.abs() > 1e5)
    };
    let is_unbounded_integer = |column: usize| {
        problem.is_integer[column]
            && (problem.column_upper[column] - problem.column_lower[column]).is_infinite()
    };
    let is_big_m_unresolved = has_big_m_row(problem)
        && (has_wide_integer_column(problem)
            || (0..problem.column_count()).any(is_unbounded_integer))
        || has_row_with_several_big_m_terms(problem);
    !has_huge_bound(problem)
        && !has_huge_penalty(problem)
        && !is_big_m_unresolved
        && !(0..problem.column_count()).any(has_large_coefficient)
}

/// Beside such a cost, single precision keeps under 3 digits of the other costs.
fn has_huge_penalty(problem: &Problem) -> bool {
    let find_largest_cost = |is_integer: bool| {
        let costs = problem.objective.iter().zip(&*problem.is_integer);
        costs
            .filter(|entry| *entry.1 == is_integer)
            .fold(0.0, |cost, entry| entry.0.abs().max(cost))
    };
    let integer_cost = find_largest_cost(true);
    let largest_cost = integer_cost.max(find_largest_cost(false));
    // The engine would enumerate the values of such a column.
    let has_lost_cost = |column: usize| {
        let cost = problem.objective[column].abs();
        cost > 0.0
            && largest_cost > 1e5 * cost
            && problem.column_upper[column] - problem.column_lower[column] > 1.0
    };
    // One column that bounds several rows is the objective itself, and the other costs only break its ties.
    let continuous_costs = Vec::from_iter(
        (0..problem.column_count())
            .filter(|&column| !problem.is_integer[column] && problem.objective[column] != 0.0),
    );
    let is_minimax =
        matches!(continuous_costs[..], [column] if problem.get_column(column).len() > 2);
    integer_cost > 0.0 && largest_cost > 1e4 * integer_cost && !is_minimax
        || (0..problem.column_count()).any(has_lost_cost)
}

/// The rounding error of a dense certificate grows with the bounds, until no tie can be closed. The
/// engine then enumerates, which a wide integer column rules out.
fn has_huge_bound(problem: &Problem) -> bool {
    (0..problem.column_count()).any(|column| has_bound_above(problem, column, 1e8))
        && has_wide_integer_column(problem)
}

fn has_wide_integer_column(problem: &Problem) -> bool {
    (0..problem.column_count())
        .any(|column| problem.is_integer[column] && has_bound_above(problem, column, 1e4))
}

fn has_bound_above(problem: &Problem, column: usize, limit: f64) -> bool {
    let bounds = [problem.column_lower[column], problem.column_upper[column]];
    bounds.iter().any(|bound| bound.is_finite() && bound.abs() > limit)
}

/// Returns whether the coefficient of an integer column is over [`MIN_BIG_M_RATIO`] times all others of its row.
/// The dense engine then does not branch on it, and enumerates the values of any wide integer column instead.
fn has_big_m_row(problem: &Problem) -> bool {
    (0..problem.row_count()).map(|row| problem.get_row(row)).any(|row| {
        let largest = row.iter().max_by(|a, b| a.1.abs().total_cmp(&b.1.abs()));
        largest.is_some_and(|(largest_column, largest_value)| {
            let is_dominated = |(column, value): (usize, f64)| {
                column == largest_column || largest_value.abs() > MIN_BIG_M_RATIO * value.abs()
            };
            problem.is_integer[largest_column] && row.len() > 1 && row.iter().all(is_dominated)
        })
    })
}

/// Returns whether several integer columns have over [`MIN_BIG_M_RATIO`] times each continuous coefficient of
/// one row. Nearly every node of the dense engine then looks integral, and costs the LP of a repair.
/// A row whose continuous columns are all its own slacks does not count.
fn has_row_with_several_big_m_terms(problem: &Problem) -> bool {
    (0..problem.row_count()).map(|row| problem.get_row(row)).any(|row| {
        let iterate_entries = |is_integer: bool| {
            row.iter().filter(move |entry| problem.is_integer[entry.0] == is_integer)
        };
        let count_integer_magnitudes = || {
            BTreeSet::from_iter(iterate_entries(true).map(|entry| entry.1.abs().to_bits())).len()
        };
        iterate_entries(false).map(|entry| entry.1.abs()).reduce(f64::max).is_some_and(|largest| {
            row.values.iter().filter(|value| value.abs() > MIN_BIG_M_RATIO * largest).count() > 1
                && iterate_entries(false).any(|entry| problem.get_column(entry.0).len() > 1)
                && count_integer_magnitudes() <= MAX_BIG_M_MAGNITUDE_COUNT
        })
    })
}

/// Searches all of `problem` for at most `work_limit`, and closes the root if that suffices. Many
/// small sparse problems are finished this way long before their cut loop would be.
/// Returns the bound, unless the engine failed.
fn attempt_proof(
    context: &mut ThreadContext,
    problem: &Problem,
    work_limit: f64,
) -> Option<CertifiedBound> {
    let node_work = estimate_node_microseconds(problem);
    let mut engine =
        DenseEngine::new(problem).with_memory_limit(get_engine_memory_bytes(context.shared));
    let bound = engine.search_with_limit(context, (work_limit / node_work) as u64);
    let node_count = engine.get_counters().node_count;
    context.add_work(node_count as f64 * node_work);
    if bound == Some(CertifiedBound::INFEASIBLE) {
        context.record_statistics(Statistics { node_count, ..Statistics::default() });
        context.flush_statistics();
    }
    bound.inspect(|&bound| context.shared.raise_root_bound(bound))
}

/// Returns the dense engine if the root with its cuts is small enough for it.
pub(super) fn select_after_lp(
    context: &mut ThreadContext,
    input: &RootInput,
    root: &Arc<RootModel>,
) -> Option<Formulation> {
    let problem = root.relaxation.lp.get_problem();
    (is_suitable(problem) && is_precision_sufficient(problem))
        .then(|| start_dense_search(context, problem, input, Some(root)))
}

fn create_dense_formulation(
    shared: &Shared,
    problem: &Problem,
    input: &RootInput,
    root: Option<&Arc<RootModel>>,
) -> Formulation {
    let (problem, node_work) = (problem.clone(), estimate_node_microseconds(problem));
    let byte_count = get_engine_memory_bytes(shared);
    create_special_formulation(Fallback::new(input, root), node_work, move || {
        DenseEngine::new(&problem).with_memory_limit(byte_count)
    })
}

/// Schedules the core search, and returns the engine.
pub(super) fn start_dense_search(
    context: &mut ThreadContext,
    problem: &Problem,
    input: &RootInput,
    root: Option<&Arc<RootModel>>,
) -> Formulation {
    super::dense_guard::register_attempts(context.shared, input);
    super::core_search::register_core_search(context.shared, problem, input);
    create_dense_formulation(context.shared, problem, input, root)
}

#[cfg(test)]
mod tests {
    use shunter_model::ProblemBuilder;

    use super::*;

    #[test]
    fn minimax_objective_with_tie_breaking_costs_is_no_penalty() {
        for (slack_count, expected) in [(1, false), (4, true)] {
            let mut builder = ProblemBuilder::default();
            (0..slack_count).for_each(|_| _ = builder.add_column(1.0, 0.0, f64::INFINITY, false));
            let item = builder.add_column(1e-5, 0.0, 1.0, true);
            for row in 0..4 {
                builder.add_row(5.0, f64::INFINITY, [(row % slack_count, 1.0), (item, 3.0)]);
            }
            assert_eq!(has_huge_penalty(&builder.build()), expected);
        }
    }
}
