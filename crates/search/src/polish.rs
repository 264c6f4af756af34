//! Solves again for the continuous columns of a solution, with its integer columns fixed.
//!
//! Rounding the integer columns, cuts and postsolve leave errors in the continuous ones. A point
//! that misses the feasibility tolerance would be lost, and one that uses it can undercut the exact
//! optimum (`journal/differential-testing.md`).

use std::{
    cell::Cell,
    sync::atomic::{AtomicBool, AtomicU64, Ordering::Relaxed},
};

use shunter_model::{Problem, SparseVector, Violation, ViolationKind};
use shunter_presolve::{Mode, Options, presolve};
use shunter_relax::{Limits, LpStatus, Simplex};
use shunter_tree::get_optimality_tolerance;

use crate::{
    nearest_point::find_nearest_point,
    residual::{Correction, correct_solution},
};

/// A larger relative violation is not a numerical error.
const MAX_RELATIVE_VIOLATION: f64 = 1e-3;
/// A solution with a larger violation is always refined.
const NEGLIGIBLE_VIOLATION: f64 = 1e-9;
/// So is one whose violation, relative to its terms, exceeds the error of numbers with 12 digits.
pub(crate) const RELATIVE_NOISE: f64 = 1e-11;
/// The LP of a larger problem can take minutes, during which the job would not have the solution.
pub(crate) const MAX_QUICK_LP_NONZERO_COUNT: usize = 20_000;
/// A skipped repair can leave a leaf unsolvable, so only a long series of failures is throttled.
const UNTHROTTLED_REQUEST_COUNT: u64 = 64;
/// The estimated microseconds of [`complete_solution`] for each column and nonzero.
const COMPLETION_ENTRY_WORK: f64 = 0.5;

thread_local! {
    static COMPLETION_WORK: Cell<f64> = const { Cell::new(0.0) };
}

/// Returns the estimated microseconds of all calls of [`complete_solution`] on the calling thread, which
/// the work of its `ThreadContext` omits.
pub(crate) fn get_thread_completion_work() -> f64 {
    COMPLETION_WORK.get()
}

#[derive(Default)]
pub(crate) struct Polisher {
    /// The requests since the last success. After the first ones, only the powers of two are served.
    request_count: AtomicU64,
}

impl Polisher {
    /// Returns the best completion of the integer columns of `values`, which has `violations`.
    pub fn repair_solution(
        &self,
        problem: &Problem,
        values: &[f64],
        violations: &[Violation],
        stop: &AtomicBool,
    ) -> Option<(f64, Vec<f64>)> {
        let is_small = |violation: &Violation| {
            (violation.value - violation.limit).abs()
                <= MAX_RELATIVE_VIOLATION * (1.0 + violation.limit.abs())
        };
        if !violations.iter().all(is_small) || !problem.is_integer.contains(&false) {
            return None;
        }
        let request_count = self.request_count.fetch_add(1, Relaxed) + 1;
        if request_count > UNTHROTTLED_REQUEST_COUNT && !request_count.is_power_of_two() {
            return None;
        }
        complete_solution(problem, values, stop).inspect(|_| self.request_count.store(0, Relaxed))
    }
}

/// Returns the gain from the feasibility tolerance that is far below the optimality tolerance.
pub(crate) fn get_negligible_gain(objective: f64) -> f64 {
    0.1 * get_optimality_tolerance(objective)
}

/// Returns whether the violations of `values` are noise, and worth at most `negligible_gain` at the
/// largest cost and the largest coefficient of a continuous column.
pub(crate) fn are_violations_negligible(
    problem: &Problem,
    values: &[f64],
    negligible_gain: f64,
) -> bool {
    let mut total_violation = 0.0;
    for (kind, index, amount) in problem.iterate_violations(values) {
        let magnitude = match kind {
            ViolationKind::Row => problem.compute_activity_and_magnitude(index, values).1,
            _ => values[index].abs(),
        };
        if amount > NEGLIGIBLE_VIOLATION.min(RELATIVE_NOISE * magnitude.max(1.0)) {
            return false;
        }
        total_violation += amount;
    }
    total_violation == 0.0 || total_violation * estimate_violation_value(problem) <= negligible_gain
}

/// Returns the gain from a unit of violation at the largest cost and coefficient of a continuous column.
pub(crate) fn estimate_violation_value(problem: &Problem) -> f64 {
    let columns = (0..problem.column_count()).filter(|&column| !problem.is_integer[column]);
    let largest_cost = columns.map(|column| problem.objective[column].abs()).fold(0.0, f64::max);
    find_largest_coefficient(problem) * largest_cost
}

/// Returns the largest magnitude among the coefficients of continuous columns, and at least 1.
pub(crate) fn find_largest_coefficient(problem: &Problem) -> f64 {
    let columns = (0..problem.column_count()).filter(|&column| !problem.is_integer[column]);
    let coefficients = columns.flat_map(|column| problem.get_column(column).values);
    coefficients.fold(1.0, |largest, value| value.abs().max(largest))
}

pub(crate) fn is_accurate(problem: &Problem, values: &[f64]) -> bool {
    are_violations_negligible(
        problem,
        values,
        get_negligible_gain(problem.compute_objective(values)),
    )
}

/// Returns a more accurate solution if the verified `values` uses the feasibility tolerance.
pub(crate) fn refine_solution(
    problem: &Problem,
    values: &[f64],
    stop: &AtomicBool,
) -> Option<(f64, Vec<f64>)> {
    let is_mixed = problem.is_integer.contains(&false) && problem.is_integer.contains(&true);
    if !is_mixed || is_accurate(problem, values) {
        return None;
    }
    let violation = problem.compute_largest_violation(values);
    (problem.nonzero_count() > MAX_QUICK_LP_NONZERO_COUNT)
        .then(|| find_equivalent_solution(problem, values, stop))
        .flatten()
        .or_else(|| complete_solution(problem, values, stop))
        .filter(|(_, values)| problem.compute_largest_violation(values) < violation)
}

/// Returns a nearby solution without violations that has the objective of `values`, up to a negligible gain.
fn find_equivalent_solution(
    problem: &Problem,
    values: &[f64],
    stop: &AtomicBool,
) -> Option<(f64, Vec<f64>)> {
    let mut nearest = find_nearest_point(problem, values, 2.0, stop)?;
    let objective = problem.verify_solution(&mut nearest).ok()?;
    (objective <= problem.compute_objective(values) + get_negligible_gain(objective))
        .then_some((objective, nearest))
}

pub(crate) fn are_integer_columns_fixed(problem: &Problem) -> bool {
    (0..problem.column_count()).all(|column| {
        !problem.is_integer[column] || problem.column_lower[column] == problem.column_upper[column]
    })
}

/// Returns `problem` with its integer columns fixed at the nearest values to `values`.
pub(crate) fn fix_integer_columns(problem: &Problem, values: &[f64]) -> Problem {
    let (mut lower, mut upper) = (problem.column_lower.to_vec(), problem.column_upper.to_vec());
    for column in (0..values.len()).filter(|&column| problem.is_integer[column]) {
        lower[column] = values[column].round().max(lower[column].ceil()).min(upper[column].floor());
        upper[column] = lower[column];
    }
    Problem { column_lower: lower.into(), column_upper: upper.into(), ..problem.clone() }
}

/// Returns `problem` with a row that keeps the objective within `lower..=upper`.
pub(crate) fn add_objective_row(problem: &Problem, lower: f64, upper: f64) -> Problem {
    let (indices, values): (Vec<u32>, Vec<f64>) =
        (0..).zip(problem.objective.iter().copied()).filter(|entry| entry.1 != 0.0).unzip();
    let (mut lp, offset) = (Simplex::new(problem), problem.objective_offset);
    lp.add_rows([(
        lower - offset,
        upper - offset,
        SparseVector { indices: &indices, values: &values },
    )]);
    lp.get_problem().clone()
}

/// Returns the best verified solution with the integer columns of `values`.
pub(crate) fn complete_solution(
    problem: &Problem,
    values: &[f64],
    stop: &AtomicBool,
) -> Option<(f64, Vec<f64>)> {
    let entry_count = problem.column_count() + problem.nonzero_count();
    COMPLETION_WORK.set(COMPLETION_WORK.get() + COMPLETION_ENTRY_WORK * entry_count as f64);
    let fixed = fix_integer_columns(problem, values);
    let verify = |mut values: Vec<f64>| Some((problem.verify_solution(&mut values).ok()?, values));
    // The coefficients of the fixed columns distort the scaling of the LP, so presolve removes them.
    // It also adds rounding error to the sides, which can matter above 1e8.
    let solve_presolved = || {
        let presolved = presolve(&fixed, &Options::new(Mode::ColumnPreserving), stop).ok()?;
        verify(presolved.postsolve.restore_solution(&solve_lp(&presolved.problem, stop)?))
    };
    solve_presolved().or_else(|| {
        let values = solve_lp(&fixed, stop)?;
        // On rows with large coefficients, the error of the basic values can exceed the feasibility tolerance.
        verify(values.clone()).or_else(|| match correct_solution(problem, &values, stop) {
            Correction::Solved(corrected) => verify(corrected),
            Correction::Infeasible | Correction::Undecided => None,
        })
    })
}

fn solve_lp(problem: &Problem, stop: &AtomicBool) -> Option<Vec<f64>> {
    let (mut lp, should_stop) = (Simplex::new(problem), || stop.load(Relaxed));
    let status = lp.solve(&Limits { should_stop: Some(&should_stop), ..Limits::default() });
    matches!(status, LpStatus::Optimal | LpStatus::Unbounded)
        .then(|| lp.get_column_values().to_vec())
}

#[cfg(test)]
mod tests {
    use shunter_model::ProblemBuilder;

    use super::*;

    fn build_problem() -> Problem {
        let mut builder = ProblemBuilder::default();
        let count = builder.add_column(1.0, 0.0, 9.0, true);
        let amount = builder.add_column(2.0, 0.0, 9.0, false);
        builder.add_row(3.5, 3.5, [(count, 1.0), (amount, 1.0)]);
        builder.build()
    }

    #[test]
    fn small_violation_is_repaired_and_large_one_is_not() {
        let (problem, stop) = (build_problem(), AtomicBool::new(false));
        for (amount, expected) in [(0.5001, Some((4.0, vec![3.0, 0.5]))), (0.7, None)] {
            let violations = problem.verify_solution(&mut [3.0, amount]).unwrap_err();
            let repaired =
                Polisher::default().repair_solution(&problem, &[3.0, amount], &violations, &stop);
            assert_eq!(repaired, expected);
        }
    }

    #[test]
    fn large_problem_needs_its_lp_only_if_the_violation_gains_objective() {
        let mut builder = ProblemBuilder::default();
        let count = builder.add_column(1.0, 0.0, 9.0, true);
        let [cheap, costly] = [1.0, 2.0].map(|cost| builder.add_column(cost, 0.0, 9.0, false));
        builder.add_row(3.5, 3.5, [(count, 1.0), (cheap, 1.0), (costly, 1.0)]);
        for _ in 0..MAX_QUICK_LP_NONZERO_COUNT {
            builder.add_row(0.0, 9.0, [(count, 1.0)]);
        }
        let (problem, stop) = (builder.build(), AtomicBool::new(false));
        for (violation, expected) in [(2e-9, 4.0), (9e-7, 3.5)] {
            let refined = refine_solution(&problem, &[3.0, 0.0, 0.5 - violation], &stop).unwrap();
            assert_eq!(problem.compute_largest_violation(&refined.1), 0.0);
            assert!((refined.0 - expected).abs() < 1e-12, "{refined:?}");
        }
    }

    #[test]
    fn solution_that_uses_the_tolerance_is_refined_and_exact_one_is_not() {
        let (problem, stop) = (build_problem(), AtomicBool::new(false));
        for (amount, expected) in [(0.5 - 9e-7, Some((4.0, vec![3.0, 0.5]))), (0.5, None)] {
            assert_eq!(refine_solution(&problem, &[3.0, amount], &stop), expected);
        }
    }
}
