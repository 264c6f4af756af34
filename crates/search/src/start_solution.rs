//! Turns a partial, stale or infeasible start solution into an incumbent.

use std::sync::{
    Arc,
    atomic::{AtomicBool, Ordering::Relaxed},
};

use rand::Rng;
use shunter_engine::Submission;

use crate::{
    StartOutcome,
    domain::Domain,
    pool::ThreadContext,
    sub_mip::{SubMip, SubMipEnd},
};

/// The probability that a zero and a nonzero start value are kept, for each attempt.
const KEEP_PROBABILITIES: [(f64, f64); 5] =
    [(1.0, 1.0), (0.0, 1.0), (0.0, 0.9), (0.0, 0.7), (0.0, 0.4)];
/// The second limit applies only if the first gives no solution. The heuristics improve on it later.
const ATTEMPT_WORK_LIMITS: [f64; 2] = [3e5, 3e6];

/// Works on the original problem, because presolve may have removed the start solution.
pub(crate) fn process_start_solution(
    context: &mut ThreadContext,
    values: &[Option<f64>],
) -> StartOutcome {
    let shared = context.shared;
    if values.len() != shared.original.column_count() {
        return StartOutcome::Ignored;
    }
    if let Some(mut complete) = values.iter().copied().collect::<Option<Vec<_>>>()
        && let Submission::Feasible { objective } =
            shared.submit_original_solution(complete.clone())
    {
        let is_unchanged = shared.original.verify_solution(&mut complete) == Ok(objective);
        return if is_unchanged { StartOutcome::Accepted } else { StartOutcome::Repaired };
    }
    let problem = shared.prepared.get_problem();
    if let Some(job) = shared.job.as_ref().filter(|_| crate::sources::is_large(problem)) {
        let get_value =
            |value: &Option<f64>| value.filter(|value| value.is_finite()).unwrap_or(0.0);
        let values: Vec<_> = values.iter().map(get_value).collect();
        let values = shared.prepared.reduce_solution(&values);
        return match shunter_construct::repair_start(context, job, problem, &values) {
            true => StartOutcome::Repaired,
            false => StartOutcome::Ignored,
        };
    }
    let mut domain = Domain::new(&shared.original);
    if domain.propagate().is_err() {
        return StartOutcome::Ignored;
    }
    let trail_length = domain.get_trail_length();
    for keep_probabilities in KEEP_PROBABILITIES {
        domain.backtrack(trail_length);
        fix_start_values(context, &mut domain, values, keep_probabilities);
        if complete_solution(context, &domain) {
            return StartOutcome::Repaired;
        }
        if context.should_stop() {
            break;
        }
    }
    StartOutcome::Ignored
}

/// Fixes the integer columns that do not conflict, the nonzero ones first.
fn fix_start_values(
    context: &mut ThreadContext,
    domain: &mut Domain,
    values: &[Option<f64>],
    (zero_probability, nonzero_probability): (f64, f64),
) {
    let problem = &context.shared.original;
    for (is_zero, probability) in [(false, nonzero_probability), (true, zero_probability)] {
        for (column, value) in values.iter().enumerate() {
            if let Some(value) = value.filter(|value| value.is_finite()).map(f64::round)
                && problem.is_integer[column]
                && (value == 0.0) == is_zero
                && context.random.random_bool(probability)
            {
                domain.try_fix_column(column, value);
            }
        }
    }
}

/// Returns whether the region of `domain` has a feasible point, better than the incumbent or not.
fn complete_solution(context: &mut ThreadContext, domain: &Domain) -> bool {
    let shared = context.shared;
    let (lower, upper) = domain.get_integer_bounds();
    let has_solution = Arc::new(AtomicBool::new(false));
    for work_limit in ATTEMPT_WORK_LIMITS {
        let sub_mip = SubMip::new(context, &shared.original, (&lower, &upper), work_limit);
        let (parent, flag) = (shared.clone(), has_solution.clone());
        let end = SubMip { threshold: f64::MAX, ..sub_mip }.solve(context, move |values| {
            let submission = parent.submit_original_solution(values.to_vec());
            flag.fetch_or(submission != Submission::BelowBound, Relaxed);
        });
        if end == SubMipEnd::Exhausted || has_solution.load(Relaxed) {
            break;
        }
    }
    has_solution.load(Relaxed)
}
