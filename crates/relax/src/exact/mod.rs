//! A simplex method in rational arithmetic: the last resort where floating point decides nothing.
//!
//! Each `f64` stands for the shortest decimal number that rounds to it, which is the number in the
//! user's file if that has at most 15 significant digits.

mod tableau;

use dashu_ratio::RBig;
use shunter_model::Problem;

use self::tableau::Tableau;
use crate::{Limits, Simplex};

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
    let mut simplex = Simplex::new(problem);
    simplex.solve(&Limits { should_stop: Some(should_stop), ..Limits::default() });
    Tableau::solve_problem(problem, &simplex.get_basis(), should_stop)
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
