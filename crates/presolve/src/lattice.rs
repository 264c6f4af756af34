//! Objective granularity.

use shunter_model::Problem;
use shunter_tree::ObjectiveLattice;

use crate::{activity::Sum, rows::find_integral_scale};

/// Returns a lattice that contains the objective value of every feasible point that is integral in
/// the columns for which `is_integral` holds.
pub fn find_objective_lattice(
    problem: &Problem,
    is_integral: impl Fn(usize) -> bool,
) -> Option<ObjectiveLattice> {
    let mut costs = problem.objective.to_vec();
    let mut shift = Sum::default();
    let mut work = 0;
    for column in (0..costs.len()).filter(|&column| !is_integral(column)) {
        if costs[column] == 0.0 {
            continue;
        }
        // An equality with only this continuous column moves its cost to integral columns.
        let (row, pivot) = problem.get_column(column).iter().find(|&(row, _)| {
            work += problem.get_row(row).len();
            work <= 10 * problem.nonzero_count()
                && problem.row_lower[row] == problem.row_upper[row]
                && problem
                    .get_row(row)
                    .iter()
                    .all(|(other, _)| other == column || is_integral(other))
        })?;
        let multiplier = costs[column] / pivot;
        problem.get_row(row).iter().for_each(|(other, value)| costs[other] -= multiplier * value);
        shift.add(multiplier * problem.row_upper[row]);
        costs[column] = 0.0;
    }
    let step = if costs.iter().all(|&cost| cost == 0.0) {
        1.0
    } else {
        let (denominator, divisor) = find_integral_scale(costs.iter().copied())?;
        divisor / denominator
    };
    // An inexact shift must be far more accurate than the slack with which bounds are rounded.
    (shift.get_error() <= 1e-7 * step.min(1.0))
        .then(|| ObjectiveLattice { step, offset: problem.objective_offset + shift.get_value() })
}
