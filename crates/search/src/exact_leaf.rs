//! Decides a leaf whose integer columns are all fixed, on the original problem.
//!
//! Exactly feasible points are left to rational arithmetic and to certified rays.

use std::{
    cell::RefCell,
    sync::{
        Arc,
        atomic::{AtomicBool, Ordering::Relaxed},
    },
};

use rand::Rng;
use shunter_engine::{Request, SearchContext, Submission};
use shunter_model::Problem;
use shunter_relax::{ExactResult, solve_exactly};

use crate::{
    SearchEvent,
    completion::{MAX_EXACT_COLUMN_COUNT, count_continuous_columns, remove_violations},
    dependent_rows::find_penalized_completion,
    least_violation::Tolerances,
    nested_search::{decide_rule, exhaust_unreduced_model},
    polish::{are_integer_columns_fixed, fix_integer_columns},
    pool::{Shared, ThreadContext},
    residual::{Correction, correct_solution},
};

#[derive(Clone, Copy)]
enum LeafOutcome {
    Closed,
    Open,
    /// The job accepts no point of the leaf, but presolve may have dropped others in its favour.
    Refused,
    /// The outcome depends on whether the strict rule applies.
    NeedsDecision,
}

/// Submits the best point with the integer columns of `presolved_values`. Returns whether no better
/// one is left.
pub(crate) fn solve_leaf(context: &mut ThreadContext, presolved_values: Vec<f64>) -> bool {
    let shared = context.shared;
    let mut outcome = decide_leaf(shared, presolved_values.clone());
    if let (LeafOutcome::NeedsDecision, Some(rule)) = (&outcome, &shared.strict_rule) {
        let (seed, context) = (context.random.random(), RefCell::new(context));
        let should_stop = || {
            let mut context = context.borrow_mut();
            // This blocks while the pool is suspended. A preemption must not leave the leaf undecided.
            _ = shared.signals.is_suspended.load(Relaxed) && context.should_stop();
            context.poll_request() == Request::Stop
        };
        decide_rule(shared, rule, seed, &should_stop);
        outcome = decide_leaf(shared, presolved_values);
    }
    shared.leaf_budget.record_leaf(matches!(outcome, LeafOutcome::Closed | LeafOutcome::Refused));
    match outcome {
        LeafOutcome::Closed => true,
        LeafOutcome::Refused => exhaust_unreduced_model(shared),
        LeafOutcome::Open | LeafOutcome::NeedsDecision => false,
    }
}

fn decide_leaf(shared: &Arc<Shared>, presolved_values: Vec<f64>) -> LeafOutcome {
    // The data of a sub-MIP are rounded, so its exact optimum would prove nothing about the job.
    if shared.settings.sub_mip_depth > 0
        && shared.original.objective.iter().any(|&cost| cost != 0.0)
    {
        return LeafOutcome::Open;
    }
    let stop = &shared.signals.is_finished;
    let should_stop = || stop.load(Relaxed);
    // Postsolve can derive integer columns from continuous ones, so it needs their optimal values.
    let leaf = fix_integer_columns(shared.prepared.get_problem(), &presolved_values);
    let leaf_result = solve_leaf_lp(&leaf, &presolved_values, stop);
    let decision = shared.strict_rule.as_ref().map_or(Some(false), |rule| rule.get_decision());
    // Dual reductions may have dropped other points in favour of an exact one of the presolved problem.
    let may_replace_others = leaf_result != ExactResult::Infeasible
        && shared.settings.sub_mip_depth == 0
        && !shared.settings.keeps_every_point;
    let refused = if may_replace_others { LeafOutcome::Refused } else { LeafOutcome::Closed };
    // The caller goes on in floating point, and submits points that need the tolerance. With only
    // one leaf, the first of them decides the rule.
    let interrupted = if decision.is_some() || are_integer_columns_fixed(&shared.original) {
        LeafOutcome::Open
    } else {
        LeafOutcome::NeedsDecision
    };
    let mut values = shared.prepared.restore_solution(match leaf_result {
        ExactResult::Optimal(values) | ExactResult::Unbounded(values) => values,
        ExactResult::Infeasible => presolved_values,
        ExactResult::Interrupted => return interrupted,
    });
    let problem = fix_integer_columns(&shared.original, &values);
    for column in (0..values.len()).filter(|&column| problem.is_integer[column]) {
        values[column] = problem.column_lower[column];
    }
    let mut result = solve_leaf_lp(&problem, &values, stop);
    let is_exactly_infeasible = result == ExactResult::Infeasible;
    let tolerances = Tolerances::from_problem(&problem);
    let solve_without_rule = || {
        solve_with_tolerance(
            &problem,
            || tolerances.correct_solution(&problem, &values, stop),
            || tolerances.solve_exactly(&problem, &should_stop),
        )
    };
    let is_empty = || match is_large_leaf(&problem) {
        true => solve_without_rule() == ExactResult::Infeasible,
        false => tolerances.is_infeasible(&problem, &should_stop),
    };
    let rule = shared.strict_rule.as_ref().filter(|_| decision != Some(false));
    if is_exactly_infeasible
        && shared.leaf_budget.may_have_dependent_rows
        && let Some(completed) = find_penalized_completion(&shared.original, &values, rule, stop)
    {
        result = ExactResult::Optimal(completed);
    } else if let Some(rule) = rule.filter(|_| is_exactly_infeasible) {
        let correct_values = || match rule.tolerances.correct_strictly(&problem, &values, stop) {
            // A point that the rule refuses says nothing about the other points of the leaf.
            Correction::Solved(values) => {
                let solution = (problem.compute_objective(&values), values);
                remove_violations(&shared.original, Some(rule), solution, stop)
                    .map_or(Correction::Undecided, |(_, values)| Correction::Solved(values))
            }
            correction => correction,
        };
        result = solve_with_tolerance(&problem, correct_values, || {
            rule.tolerances.solve_strictly(&problem, &values, &should_stop)
        });
        if result == ExactResult::Infeasible && (rule.has_strict_inequality || !is_empty()) {
            shared.record_inexact_point();
            return if decision.is_some() { refused } else { LeafOutcome::NeedsDecision };
        }
    } else if is_exactly_infeasible {
        result = solve_without_rule();
    }
    // Presolve widens rows with continuous columns by their rounding error, so that they may admit
    // integer values that the verifier refuses.
    let empty = if leaf.is_integer.contains(&false) { LeafOutcome::Closed } else { refused };
    match result {
        ExactResult::Optimal(values) if !shared.is_within_limit(&values) => LeafOutcome::Closed,
        ExactResult::Optimal(values) => match shared.submit_original_solution(values) {
            Submission::Feasible { .. } => LeafOutcome::Closed,
            _ if !is_exactly_infeasible => LeafOutcome::Open,
            Submission::Rejected => empty,
            // Without an incumbent, the job would end as infeasible.
            Submission::BelowBound if shared.lock_state().incumbent_objective.is_some() => refused,
            Submission::BelowBound => LeafOutcome::Open,
        },
        ExactResult::Unbounded(values) => {
            let submission = shared.submit_original_solution(values);
            let is_feasible = matches!(submission, Submission::Feasible { .. });
            shared.emit_event(SearchEvent::Unbounded { is_feasible });
            LeafOutcome::Open
        }
        ExactResult::Infeasible => empty,
        ExactResult::Interrupted => interrupted,
    }
}

fn is_large_leaf(leaf: &Problem) -> bool {
    count_continuous_columns(leaf) > MAX_EXACT_COLUMN_COUNT
}

/// As [`solve_exactly`], but a certified ray may decide a large `leaf`. `values` has its integer columns.
fn solve_leaf_lp(leaf: &Problem, values: &[f64], stop: &AtomicBool) -> ExactResult {
    match is_large_leaf(leaf).then(|| correct_solution(leaf, values, stop)) {
        Some(Correction::Infeasible) => ExactResult::Infeasible,
        _ => solve_exactly(leaf, &|| stop.load(Relaxed)),
    }
}

/// Solves a `leaf` without an exactly feasible point. The columns for its violations take the rational solve of
/// a large one to the work limit, so floating point then comes first.
fn solve_with_tolerance(
    leaf: &Problem,
    correct_values: impl Fn() -> Correction,
    solve_rationally: impl Fn() -> ExactResult,
) -> ExactResult {
    let solve_leaf = |is_rational: bool| match (!is_rational).then(&correct_values) {
        None => solve_rationally(),
        Some(Correction::Solved(mut values)) => match leaf.verify_solution(&mut values) {
            Ok(_) => ExactResult::Optimal(values),
            Err(_) => ExactResult::Interrupted,
        },
        Some(Correction::Infeasible) => ExactResult::Infeasible,
        Some(Correction::Undecided) => ExactResult::Interrupted,
    };
    let is_large = is_large_leaf(leaf);
    let mut results = [!is_large, is_large].into_iter().map(solve_leaf);
    results.find(|result| *result != ExactResult::Interrupted).unwrap_or(ExactResult::Interrupted)
}
