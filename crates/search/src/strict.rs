//! Keeps the feasibility tolerance from undoing a strict inequality, such as `share >= 0.150001`
//! against `share <= 0.15`.
//!
//! In a model with such a row or bound, integer values are accepted only if they have a completion in
//! which only rows and bounds with long numbers, such as 2.66666667, use the tolerance.

use std::sync::atomic::{AtomicBool, Ordering::Relaxed};

use shunter_model::{
    Digits, FEASIBILITY_TOLERANCE, Problem, SparseMatrix, Violation, compute_decimal_residual,
    is_short_decimal,
};
use shunter_propagate::has_rounded_digits;
use shunter_relax::{ExactResult, solve_exactly};

use crate::{
    polish::fix_integer_columns,
    residual::{Correction, correct_solution},
};

/// [`correct_solution`] does not reliably remove a smaller violation.
const MAX_UNRESOLVED_VIOLATION: f64 = 1e-11;

/// The acceptance rule of a model with a strict inequality.
pub(crate) struct StrictRule {
    /// The model with the tolerance added to each row and bound that has a long number.
    pub widened: Problem,
    /// If not, the long numbers have full precision, so that the intended points are exactly feasible
    /// up to rounding error.
    pub has_rounded_numbers: bool,
}

impl StrictRule {
    /// Returns `None` if `problem` has no strict inequality with a continuous column. The others are
    /// left to [`Problem::normalize_integer_parts`].
    pub fn from_problem(problem: &Problem) -> Option<Self> {
        let classify_bounds = |bounds: &[f64]| {
            let entries = bounds.iter().zip(&*problem.is_integer);
            Vec::from_iter(entries.map(|(&bound, &is_integer)| match is_integer {
                true => Digits::Short,
                false => Digits::classify_number(bound),
            }))
        };
        let (lower, upper) =
            (classify_bounds(&problem.column_lower), classify_bounds(&problem.column_upper));
        let rows = Vec::from_iter((0..problem.row_count()).map(|row| problem.classify_row(row)));
        let is_strict_row = |row: usize| {
            rows[row] == Digits::Margin
                && (problem.row_lower[row].is_finite() || problem.row_upper[row].is_finite())
                && problem.get_row(row).iter().any(|(column, _)| !problem.is_integer[column])
        };
        let has_strict_bound = lower.contains(&Digits::Margin) || upper.contains(&Digits::Margin);
        if !has_strict_bound && !(0..rows.len()).any(is_strict_row) {
            return None;
        }
        let widen_limits = |limits: &[f64], classes: &[Digits], sign: f64| {
            let get_shift = |class| f64::from(class == Digits::Long) * sign * FEASIBILITY_TOLERANCE;
            limits.iter().zip(classes).map(|(limit, &class)| limit + get_shift(class)).collect()
        };
        let is_rounded = |&value: &f64| {
            has_rounded_digits(value)
                || value.abs() > 10.0
                    && !is_short_decimal(value)
                    && compute_decimal_residual(value).is_some()
        };
        let is_rounded_row = |row: usize| {
            let sides = [problem.row_lower[row], problem.row_upper[row]];
            let mut numbers = problem.get_row(row).values.iter().chain(&sides);
            rows[row] == Digits::Long && numbers.any(is_rounded)
        };
        Some(Self {
            widened: Problem {
                column_lower: widen_limits(&problem.column_lower, &lower, -1.0),
                column_upper: widen_limits(&problem.column_upper, &upper, 1.0),
                row_lower: widen_limits(&problem.row_lower, &rows, -1.0),
                row_upper: widen_limits(&problem.row_upper, &rows, 1.0),
                ..problem.clone()
            },
            // A bound may be a value of another solver that `--fix` gives, with any number of digits.
            has_rounded_numbers: lower.iter().chain(&upper).any(|&class| class == Digits::Long)
                || (0..rows.len()).any(is_rounded_row),
        })
    }

    /// Returns whether `values` uses the tolerance only where the rule grants it.
    pub fn is_met(&self, values: &[f64]) -> bool {
        self.widened.compute_largest_violation(values) <= MAX_UNRESOLVED_VIOLATION
    }

    /// Returns a point that meets the rule and has the integer columns of `values`.
    pub fn complete_values(&self, values: &[f64], stop: &AtomicBool) -> Correction {
        match correct_solution(&self.widened, values, stop) {
            Correction::Undecided => {}
            Correction::Solved(_, values) if !self.is_met(&values) => {}
            correction => return correction,
        }
        let fixed = fix_integer_columns(&self.widened, values);
        match solve_exactly(&fixed, &|| stop.load(Relaxed)) {
            ExactResult::Optimal(values) | ExactResult::Unbounded(values) => {
                Correction::Solved(fixed.compute_objective(&values), values)
            }
            ExactResult::Infeasible => Correction::Infeasible,
            ExactResult::Interrupted => Correction::Undecided,
        }
    }
}

/// Returns `problem` with each row multiplied by 1,000 that has a continuous column and no long number.
/// The tolerance that deductions allow on such a row is then far below any margin.
pub(crate) fn magnify_exact_rows(problem: &Problem) -> Problem {
    let (mut lower, mut upper) = (problem.row_lower.to_vec(), problem.row_upper.to_vec());
    let mut values = problem.rows.values.to_vec();
    let is_magnified = |&row: &usize| {
        problem.get_row(row).iter().any(|(column, _)| !problem.is_integer[column])
            && problem.classify_row(row) != Digits::Long
    };
    for row in (0..problem.row_count()).filter(is_magnified) {
        let range = problem.rows.starts[row] as usize..problem.rows.starts[row + 1] as usize;
        for value in values[range].iter_mut().chain([&mut lower[row], &mut upper[row]]) {
            let millionths = (*value * 1e6).round();
            let is_decimal = value.abs() < 1e9 && millionths / 1e6 == *value;
            *value = if is_decimal { millionths / 1e3 } else { *value * 1e3 };
        }
    }
    let rows = SparseMatrix { values: values.into(), ..problem.rows.clone() };
    let columns = rows.transpose(problem.column_count());
    Problem { rows, columns, row_lower: lower.into(), row_upper: upper.into(), ..problem.clone() }
}

/// Returns the violations by which `values`, which has passed the verifier, undoes a strict
/// inequality. There are none if a solve accepts its integer columns.
pub fn find_strict_violations(problem: &Problem, values: &[f64]) -> Vec<Violation> {
    let Some(rule) = StrictRule::from_problem(problem) else { return Vec::new() };
    if rule.is_met(values)
        || matches!(rule.complete_values(values, &AtomicBool::new(false)), Correction::Solved(..))
    {
        return Vec::new();
    }
    rule.widened.list_exact_violations(values)
}
