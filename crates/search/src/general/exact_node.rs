//! Solves the LP of a node in rational arithmetic, once the strict rule has refused a point.
//!
//! Refused points can lie within the primal tolerance of the simplex method, which would then meet them
//! one leaf at a time.

use std::sync::atomic::{AtomicBool, Ordering::Relaxed};

use shunter_model::{Problem, is_short_decimal};
use shunter_propagate::{Domain, compute_rounding_share};
use shunter_relax::{CertifiedBound, ExactResult, FARKAS_TOLERANCE, solve_exactly, widen_problem};

use crate::relaxation::Relaxation;

/// Returns the bound of the node, and its optimal point unless it is infeasible. Rows and bounds without
/// long numbers have `short_row_share` of the tolerance. Returns `None` if the LP is unbounded or too large.
pub(super) fn solve_node_exactly(
    relaxation: &Relaxation,
    short_row_share: f64,
    stop: &AtomicBool,
) -> Option<(CertifiedBound, Vec<f64>)> {
    let (lower, upper) = relaxation.domain.get_integer_bounds();
    let (column_lower, column_upper) = (lower.into(), upper.into());
    let problem = Problem { column_lower, column_upper, ..relaxation.problem.clone() };
    let widened = widen_limits(&problem, &relaxation.domain, short_row_share);
    match solve_exactly(&widened, &|| stop.load(Relaxed)) {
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

fn widen_limits(problem: &Problem, domain: &Domain, short_row_share: f64) -> Problem {
    let widened = widen_problem(problem, FARKAS_TOLERANCE);
    let get_magnitude =
        |column: usize| (-domain.get_lower()[column]).max(domain.get_upper()[column]);
    let interpolate_limit = |exact: f64, wide: f64, share: f64| {
        if share < 1.0 && exact.is_finite() { exact + share * (wide - exact) } else { wide }
    };
    let select_sides = |exact: &[f64], wide: &[f64]| {
        let select_side = |row: usize| {
            let entries = problem.get_row(row).iter();
            let magnitude: f64 =
                entries.map(|(column, value)| value.abs() * get_magnitude(column)).sum();
            let share = compute_rounding_share(problem, row, get_magnitude)
                .max(short_row_share * magnitude.min(1.0));
            interpolate_limit(exact[row], wide[row], share)
        };
        (0..exact.len()).map(select_side).collect()
    };
    let select_bounds = |exact: &[f64], wide: &[f64]| {
        let select_bound = |column: usize| {
            let (exact, wide) = (exact[column], wide[column]);
            match is_short_decimal(exact) && !problem.may_have_rounded_fixing(column) {
                true => interpolate_limit(exact, wide, short_row_share * exact.abs().min(1.0)),
                false => wide,
            }
        };
        (0..exact.len()).map(select_bound).collect()
    };
    Problem {
        row_lower: select_sides(&problem.row_lower, &widened.row_lower),
        row_upper: select_sides(&problem.row_upper, &widened.row_upper),
        column_lower: select_bounds(&problem.column_lower, &widened.column_lower),
        column_upper: select_bounds(&problem.column_upper, &widened.column_upper),
        ..widened
    }
}
