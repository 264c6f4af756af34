//! A simplex method in rational arithmetic: the last resort where floating point decides nothing.
//!
//! Each `f64` stands for the shortest decimal number that rounds to it, which is the number in the
//! user's file if that has at most 15 significant digits.

mod elimination;
mod multipliers;
mod tableau;

use dashu_base::BitTest;
use dashu_ratio::RBig;
use shunter_model::Problem;

pub(crate) use self::multipliers::{Correction, DoubtfulColumn, NOISE_SHARE};
use self::tableau::Tableau;
use crate::{Limits, Simplex};

/// The 64-bit words of all computed entries of one proof. It bounds the memory too.
pub(crate) const WORK_LIMIT: usize = 20_000_000;

/// The result of [`solve_exactly`].
#[derive(Clone, Debug, PartialEq)]
pub enum ExactResult {
    /// An optimal point, rounded to the nearest `f64` values.
    Optimal(Vec<f64>),
    Infeasible,
    /// A feasible point, from which the objective falls without limit.
    Unbounded(Vec<f64>),
    /// The stop condition or the work limit was reached.
    Interrupted,
}

/// Solves the linear relaxation of `problem` without rounding error, from the basis on which the
/// floating-point simplex method ends.
pub fn solve_exactly(problem: &Problem, should_stop: &dyn Fn() -> bool) -> ExactResult {
    solve_within_work(problem, &mut { WORK_LIMIT }, should_stop)
}

impl ExactResult {
    /// As [`solve_exactly`]. Also returns the exact optimum minus the objective of its rounded values.
    pub fn solve_with_correction(problem: &Problem, should_stop: &dyn Fn() -> bool) -> (Self, f64) {
        solve_from_approximate_basis(problem, &mut { WORK_LIMIT }, should_stop)
    }
}

pub(crate) fn solve_within_work(
    problem: &Problem,
    remaining_work: &mut usize,
    should_stop: &dyn Fn() -> bool,
) -> ExactResult {
    solve_from_approximate_basis(problem, remaining_work, should_stop).0
}

fn solve_from_approximate_basis(
    problem: &Problem,
    remaining_work: &mut usize,
    should_stop: &dyn Fn() -> bool,
) -> (ExactResult, f64) {
    let mut simplex = Simplex::new(problem);
    simplex.solve(&Limits { should_stop: Some(should_stop), ..Limits::default() });
    let basis = simplex.get_basis();
    // Most rows of a leaf are far from their sides, and would only slow down each pivot.
    let mut is_omitted = Vec::from_iter((0..problem.row_count()).map(|row| {
        simplex.is_row_basic(row) && has_clear_slack(problem, row, simplex.get_column_values())
    }));
    loop {
        let result =
            Tableau::solve_problem(problem, &basis, &is_omitted, remaining_work, should_stop);
        let is_needed = |row: usize| match &result.0 {
            ExactResult::Optimal(values) => !has_clear_slack(problem, row, values),
            ExactResult::Unbounded(_) => {
                problem.row_lower[row].is_finite() || problem.row_upper[row].is_finite()
            }
            ExactResult::Infeasible | ExactResult::Interrupted => false,
        };
        let rows =
            Vec::from_iter((0..is_omitted.len()).filter(|&row| is_omitted[row] && is_needed(row)));
        if rows.is_empty() {
            return result;
        }
        rows.into_iter().for_each(|row| is_omitted[row] = false);
    }
}

/// Returns whether `values` satisfies `row` by far more than any rounding error.
fn has_clear_slack(problem: &Problem, row: usize, values: &[f64]) -> bool {
    let (activity, magnitude) = problem.compute_activity_and_magnitude(row, values);
    let slack = (activity - problem.row_lower[row]).min(problem.row_upper[row] - activity);
    slack > 1e-6 * (1.0 + magnitude)
}

fn count_words(value: &RBig) -> usize {
    1 + (value.numerator().bit_len() + value.denominator().bit_len()) / 64
}

/// Returns `None` if `work` uses up `remaining_work`.
pub(crate) fn charge_work(remaining_work: &mut usize, work: usize) -> Option<()> {
    *remaining_work = remaining_work.saturating_sub(work);
    (*remaining_work > 0).then_some(())
}

/// Returns `None` for an infinite `value`.
fn convert_to_rational(value: f64) -> Option<RBig> {
    if value.fract() == 0.0 || value.is_infinite() {
        return RBig::try_from(value).ok();
    }
    let text = value.to_string();
    let (integer_digits, fraction_digits) = text.split_once('.')?;
    let zeros = "0".repeat(fraction_digits.len());
    let fraction = format!("{integer_digits}{fraction_digits}/1{zeros}");
    Some(fraction.parse().expect("`fraction` has two integers"))
}
