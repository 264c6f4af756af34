//! Keeps the feasibility tolerance from undoing a strict inequality, such as `share >= 0.150001`
//! against `share <= 0.15`, and from passing through a large coefficient, as in `flow <= 1e9 share`.
//!
//! In such a model, integer values are accepted only if they have a completion in which only rows and
//! bounds with long numbers, such as 2.66666667, use the tolerance. Without a strict inequality, the others keep
//! as much of it as the rounding of a number such as 168189.6825 needs.

use std::sync::OnceLock;

use shunter_model::{
    Digits, FEASIBILITY_TOLERANCE, Problem, ProblemDigits, SparseMatrix, compute_decimal_residual,
    is_short_decimal,
};
use shunter_propagate::has_rounded_digits;
use shunter_relax::FARKAS_TOLERANCE;

use crate::{
    amplification::estimate_amplification,
    completion::has_at_most_digits,
    least_violation::{MAX_VIOLATION, Tolerances},
};

/// Floating-point arithmetic does not reliably remove a smaller violation.
pub(crate) const MAX_UNRESOLVED_VIOLATION: f64 = 1e-11;
/// From this factor on, the tolerance of one row or bound is worth 0.01 in another row.
const MIN_STRICT_AMPLIFICATION: f64 = 1e4;
/// From this factor on, the tolerance of a single row or bound covers 1e-5 in another row, so that such a difference
/// is within the tolerance and no margin.
const MAX_WIDE_MARGIN_AMPLIFICATION: f64 = 10.0;
/// A number with more significant digits may be rounded, by at most [`MAX_RELATIVE_ROUNDING_ERROR`].
const MAX_EXACT_DIGIT_COUNT: i32 = 5;
const MAX_RELATIVE_ROUNDING_ERROR: f64 = 1e-5;

/// The acceptance rule of a model with a strict inequality, or with coefficients that amplify the tolerance.
pub(crate) struct StrictRule {
    pub tolerances: Tolerances,
    pub has_strict_inequality: bool,
    /// If not, the long numbers have full precision, so that the intended points are exactly feasible
    /// up to rounding error.
    pub has_rounded_numbers: bool,
    /// Whether the rule applies. Without a strict inequality, it does if any solution meets it.
    decision: OnceLock<bool>,
}

/// Returns the violation of a side or bound `limit` that the rule grants. A number that is short or a
/// margin has only its floating-point noise.
fn get_limit_tolerance(limit: f64, digits: Digits) -> f64 {
    match digits {
        Digits::Long => FEASIBILITY_TOLERANCE,
        _ if is_short_decimal(limit) => 0.0,
        // The factor covers the rounding of both numbers.
        _ => 2.0 * (limit - (limit * 1e6).round() / 1e6).abs(),
    }
}

/// Returns whether a bound or a row of a continuous column has a number with over
/// [`MAX_EXACT_DIGIT_COUNT`] significant digits.
fn may_have_rounding_error(problem: &Problem) -> bool {
    let may_be_rounded = |&value: &f64| {
        value != 0.0 && value.is_finite() && !has_at_most_digits(value, MAX_EXACT_DIGIT_COUNT)
    };
    let has_rounded_bound = |column: usize| {
        let bounds = [problem.column_lower[column], problem.column_upper[column]];
        !problem.is_integer[column] && bounds.iter().any(may_be_rounded)
    };
    let is_rounded_row = |row: usize| {
        let (entries, sides) =
            (problem.get_row(row), [problem.row_lower[row], problem.row_upper[row]]);
        entries.iter().any(|(column, _)| !problem.is_integer[column])
            && entries.values.iter().chain(&sides).any(may_be_rounded)
    };
    (0..problem.column_count()).any(has_rounded_bound)
        || (0..problem.row_count()).any(is_rounded_row)
}

impl StrictRule {
    /// Returns `None` if `problem` neither amplifies the tolerance nor has a strict inequality with a
    /// continuous column. The others are left to [`Problem::normalize_integer_parts`].
    pub fn from_problem(problem: &Problem) -> Option<Self> {
        if !problem.is_integer.contains(&false) {
            return None;
        }
        let ProblemDigits { rows, lower, upper } = problem.classify_digits();
        let get_sides = |row: usize| [problem.row_lower[row], problem.row_upper[row]];
        let has_continuous_column =
            |row: usize| problem.get_row(row).iter().any(|(column, _)| !problem.is_integer[column]);
        let is_strict_row = |row: usize| {
            rows[row] == Digits::Margin
                && get_sides(row).iter().any(|side| side.is_finite())
                && has_continuous_column(row)
        };
        let is_rounded = |&value: &f64| {
            has_rounded_digits(value)
                || value.abs() > 10.0
                    && !is_short_decimal(value)
                    && compute_decimal_residual(value).is_some()
        };
        let is_rounded_row = |row: usize| {
            rows[row] == Digits::Long
                && problem.get_row(row).values.iter().chain(&get_sides(row)).any(is_rounded)
        };
        let has_rounded_row = (0..rows.len()).any(is_rounded_row);
        // Rounded rows produce values such as 3 * 33.333333 = 99.999999, which `--fix` turns into bounds.
        let has_strict_bound = |column: usize| {
            let is_fixed = problem.column_lower[column] == problem.column_upper[column];
            [lower[column], upper[column]].contains(&Digits::Margin)
                && !(is_fixed && has_rounded_row)
        };
        let mut has_strict_inequality = !problem.ignores_margins
            && ((0..lower.len()).any(has_strict_bound) || (0..rows.len()).any(is_strict_row));
        let mut relative = 0.0;
        if !has_strict_inequality {
            let amplification = estimate_amplification(problem);
            // The factor covers the rounding of the estimate.
            if amplification.absolute * (1.0 + 1e-9) < MIN_STRICT_AMPLIFICATION {
                if problem.ignores_margins
                    || amplification.absolute >= MAX_WIDE_MARGIN_AMPLIFICATION
                    || !problem.has_wide_margin()
                {
                    return None;
                }
                has_strict_inequality = true;
            } else {
                let limit = MAX_RELATIVE_ROUNDING_ERROR / amplification.relative;
                if limit > MAX_UNRESOLVED_VIOLATION && may_have_rounding_error(problem) {
                    relative = limit.min(MAX_VIOLATION);
                }
            }
        }
        let get_row_tolerance = |row: usize| {
            // The verifier alone decides a row of integer columns.
            let digits = if has_continuous_column(row) { rows[row] } else { Digits::Long };
            let [lower, upper] = get_sides(row).map(|side| get_limit_tolerance(side, digits));
            lower.max(upper)
        };
        let get_bound_tolerances = |bounds: &[f64], classes: &[Digits]| {
            let entries = bounds.iter().zip(classes);
            entries.map(|(&bound, &digits)| get_limit_tolerance(bound, digits)).collect()
        };
        Some(Self {
            tolerances: Tolerances {
                rows: (0..rows.len()).map(get_row_tolerance).collect(),
                lower: get_bound_tolerances(&problem.column_lower, &lower),
                upper: get_bound_tolerances(&problem.column_upper, &upper),
                relative,
            },
            has_strict_inequality,
            // A bound may be a value of another solver that `--fix` gives, with any number of digits.
            has_rounded_numbers: lower.iter().chain(&upper).any(|&class| class == Digits::Long)
                || has_rounded_row,
            decision: if has_strict_inequality { true.into() } else { OnceLock::new() },
        })
    }

    /// Returns the share of [`FARKAS_TOLERANCE`] that proofs cover on a row or bound without a long number.
    pub fn get_short_row_share(&self) -> f64 {
        (self.tolerances.relative / FARKAS_TOLERANCE).min(1.0)
    }

    pub fn get_decision(&self) -> Option<bool> {
        self.decision.get().copied()
    }

    /// Returns the first recorded decision.
    pub fn record_decision(&self, is_applied: bool) -> bool {
        *self.decision.get_or_init(|| is_applied)
    }
}

/// Returns `problem` with each row multiplied by 1,000 that has a continuous column and no long number.
/// The tolerance that deductions allow on such a row is then far below any margin.
pub(crate) fn magnify_exact_rows(problem: &Problem) -> Problem {
    let (mut lower, mut upper) = (problem.row_lower.to_vec(), problem.row_upper.to_vec());
    let mut values = problem.rows.values.to_vec();
    let digits = problem.classify_digits();
    let is_magnified = |&row: &usize| {
        problem.get_row(row).iter().any(|(column, _)| !problem.is_integer[column])
            && digits.rows[row] != Digits::Long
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
