//! Solves the LP of a node in rational arithmetic, once the strict rule has refused a point.
//!
//! Refused points can lie within the primal tolerance of the simplex method, which would then meet them
//! one leaf at a time.

use std::sync::atomic::{AtomicBool, Ordering::Relaxed};

use shunter_model::{Problem, is_short_decimal};
use shunter_propagate::{Domain, compute_rounding_share};
use shunter_relax::{CertifiedBound, ExactResult, FARKAS_TOLERANCE, solve_exactly, widen_problem};

use crate::relaxation::Relaxation;

/// Returns the bound of the node, and its optimal point unless it is infeasible. Only rows and bounds with
/// long numbers have a tolerance. Returns `None` if the LP is unbounded or too large.
pub(super) fn solve_node_exactly(
    relaxation: &Relaxation,
    stop: &AtomicBool,
) -> Option<(CertifiedBound, Vec<f64>)> {
    let (lower, upper) = relaxation.domain.get_integer_bounds();
    let (column_lower, column_upper) = (lower.into(), upper.into());
    let problem = Problem { column_lower, column_upper, ..relaxation.problem.clone() };
    match solve_exactly(&widen_long_limits(&problem, &relaxation.domain), &|| stop.load(Relaxed)) {
        ExactResult::Optimal(values) => {
            let terms = problem.objective.iter().zip(&values).map(|(cost, value)| cost * value);
            let magnitude = problem.objective_offset.abs() + terms.map(f64::abs).sum::<f64>();
            // This covers the rounding of the values, of the costs and of their sum.
            let error = 4.0 * f64::EPSILON * magnitude;
            let objective = problem.compute_objective(&values);
            Some((CertifiedBound::from_value_and_error(objective, error), values))
        }
        ExactResult::Infeasible => Some((CertifiedBound::INFEASIBLE, Vec::new())),
        ExactResult::Unbounded(_) | ExactResult::Interrupted => None,
    }
}

fn widen_long_limits(problem: &Problem, domain: &Domain) -> Problem {
    let widened = widen_problem(problem, FARKAS_TOLERANCE);
    let get_magnitude =
        |column: usize| (-domain.get_lower()[column]).max(domain.get_upper()[column]);
    let select_sides = |exact: &[f64], wide: &[f64]| {
        let select_side = |row: usize| match compute_rounding_share(problem, row, get_magnitude) {
            share if share < 1.0 && exact[row].is_finite() => {
                exact[row] + share * (wide[row] - exact[row])
            }
            _ => wide[row],
        };
        (0..exact.len()).map(select_side).collect()
    };
    let select_bounds = |exact: &[f64], wide: &[f64]| {
        let select_bound = |(&exact, &wide)| if is_short_decimal(exact) { exact } else { wide };
        exact.iter().zip(wide).map(select_bound).collect()
    };
    Problem {
        row_lower: select_sides(&problem.row_lower, &widened.row_lower),
        row_upper: select_sides(&problem.row_upper, &widened.row_upper),
        column_lower: select_bounds(&problem.column_lower, &widened.column_lower),
        column_upper: select_bounds(&problem.column_upper, &widened.column_upper),
        ..widened
    }
}
