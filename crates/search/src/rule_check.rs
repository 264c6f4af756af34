//! Applies the strict rule to a given point, so that `check` accepts the integer values that a solve accepts.

use std::sync::atomic::AtomicBool;

use shunter_model::{Problem, UnfixedBounds, Violation};

use crate::{
    SolveOptions, completion::remove_violations, nearest_point::find_nearest_point, solve,
    strict::StrictRule,
};

/// Returns the violations by which `values`, which has passed the verifier, undoes a strict
/// inequality. There are none if a solve accepts its integer columns.
pub fn find_strict_violations(problem: &Problem, values: &[f64]) -> Vec<Violation> {
    let rule = StrictRule::from_problem(problem).filter(|rule| rule.has_strict_inequality);
    rule.map_or_else(Vec::new, |rule| list_rule_violations(problem, &rule, values))
}

/// Returns whether `problem` has a strict rule that applies only if some solution meets it.
pub fn amplifies_tolerance(problem: &Problem) -> bool {
    StrictRule::from_problem(problem).is_some_and(|rule| !rule.has_strict_inequality)
}

/// Returns whether only the fixings of a job give its `problem` a strict inequality, as a value of 1.500001 does,
/// and they are a complete solution that breaks the strict rule. A partial fixing may supply the threshold of a
/// strict inequality, and it looks complete if the other columns can be 0.
pub fn has_only_fixed_margins(problem: &Problem, unfixed_bounds: &UnfixedBounds) -> bool {
    let find_strict_rule = |problem: &Problem| {
        StrictRule::from_problem(problem).filter(|rule| rule.has_strict_inequality)
    };
    let refuses_fixed_solution = |rule: StrictRule| {
        find_fixed_solution(problem)
            .is_some_and(|values| rule.tolerances.compute_excess(problem, &values) > 0.0)
    };
    !unfixed_bounds.is_empty()
        && find_strict_rule(problem).is_some_and(refuses_fixed_solution)
        && find_strict_rule(&remove_fixings(problem, unfixed_bounds)).is_none()
}

/// Returns the point in which each column is nearest to 0, if it passes the verifier. That is the solution
/// whose file, which omits zeros, has fixed the other columns.
pub(crate) fn find_fixed_solution(problem: &Problem) -> Option<Vec<f64>> {
    let bounds = problem.column_lower.iter().zip(&*problem.column_upper);
    let mut values = Vec::from_iter(bounds.map(|(&lower, &upper)| lower.max(0.0).min(upper)));
    problem.verify_solution(&mut values).is_ok().then_some(values)
}

pub(crate) fn remove_fixings(problem: &Problem, unfixed_bounds: &UnfixedBounds) -> Problem {
    let (mut lower, mut upper) = (problem.column_lower.to_vec(), problem.column_upper.to_vec());
    for &(column, unfixed_lower, unfixed_upper) in unfixed_bounds {
        (lower[column], upper[column]) = (unfixed_lower, unfixed_upper);
    }
    let (column_lower, column_upper) = (lower.into(), upper.into());
    Problem { column_lower, column_upper, ignores_margins: false, ..problem.clone() }
}

/// As [`find_strict_violations`], for a `problem` whose coefficients amplify the tolerance. If `values`
/// breaks the rule, `thread_count` threads search for a solution that meets it.
pub fn find_amplified_violations(
    problem: &Problem,
    values: &[f64],
    thread_count: usize,
) -> Vec<Violation> {
    let rule = StrictRule::from_problem(problem).filter(|rule| !rule.has_strict_inequality);
    let Some(rule) = rule else { return Vec::new() };
    let violations = list_rule_violations(problem, &rule, values);
    if violations.is_empty() {
        return violations;
    }
    let objective = vec![0.0; problem.column_count()].into();
    let feasibility_problem = Problem { objective, objective_offset: 0.0, ..problem.clone() };
    let start_solution = Some(values.iter().copied().map(Some).collect());
    let options = SolveOptions { thread_count, start_solution, ..SolveOptions::default() };
    // A solve returns a solution that breaks the rule only if no solution meets it.
    let is_rule_applied = (solve(&feasibility_problem, &options).values)
        .is_some_and(|other| list_rule_violations(problem, &rule, &other).is_empty());
    if is_rule_applied { violations } else { Vec::new() }
}

/// Returns the violations of `values` beyond what `rule` grants, unless its integer columns have a
/// completion that meets `rule`.
fn list_rule_violations(problem: &Problem, rule: &StrictRule, values: &[f64]) -> Vec<Violation> {
    let solution = (problem.compute_objective(values), values.to_vec());
    let stop = &AtomicBool::new(false);
    // On a large problem, a nearby point is much quicker to find than the best one.
    if rule.tolerances.compute_excess(problem, values) == 0.0
        || find_nearest_point(problem, values, 2.0, stop).is_some()
        || remove_violations(problem, Some(rule), solution, stop).is_ok()
    {
        return Vec::new();
    }
    (problem.list_exact_violations(values).into_iter().zip(problem.iterate_violations(values)))
        .filter(|&(_, (kind, index, amount))| {
            amount > rule.tolerances.get_tolerance(problem, values, (kind, index))
        })
        .map(|(violation, _)| violation)
        .collect()
}
