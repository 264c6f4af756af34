//! Proven bounds on the absolute values of columns, which convert the rounding error of a
//! coefficient into one of the right-hand side.

use shunter_model::Problem;
use shunter_relax::ImpliedBounds;

/// An implied bound above this would weaken a cut more than having none.
const MAGNITUDE_LIMIT: f64 = 1e7;

/// Returns for each column a bound on its absolute value in the feasible points with an objective
/// of at most `objective_limit`, or infinity.
pub fn compute_magnitudes(problem: &Problem, objective_limit: f64) -> Vec<f64> {
    let implied = ImpliedBounds::compute(problem, objective_limit);
    let get_magnitude = |(lower, upper): (&f64, &f64)| {
        let magnitude = lower.abs().max(upper.abs());
        if magnitude <= MAGNITUDE_LIMIT { magnitude } else { f64::INFINITY }
    };
    implied.lower.iter().zip(&implied.upper).map(get_magnitude).collect()
}
