//! Objective granularity.

use shunter_model::{Problem, is_integer};
use shunter_tree::ObjectiveLattice;

use crate::{activity::Sum, number::Decimal, rows::find_integral_scale};

/// A smaller step prunes little more than the optimality tolerance does.
const MIN_DECIMAL_STEP: f64 = 1e-4;
/// The relative distance of a cost with full precision from the multiple of the step that it is taken for.
const MAX_COST_ERROR: f64 = 1e-15;

/// Returns the greatest common divisor of `costs`, as fractions or as decimal numbers.
fn find_step(costs: &[f64]) -> Option<f64> {
    if let Some((denominator, divisor)) = find_integral_scale(costs.iter().copied()) {
        return Some(divisor / denominator);
    }
    let include_cost = |divisor: i128, &cost: &f64| {
        let Decimal { mantissa, place_count } = Decimal::from_float(cost)?;
        Some(num_integer::gcd(divisor, mantissa * 10i128.pow(12 - place_count)))
    };
    let decimal_step = costs.iter().try_fold(0, include_cost).map(|divisor| divisor as f64 / 1e12);
    // Costs with full precision can still be multiples of one unit cost.
    let find_unit_step = || {
        let nonzeros = costs.iter().filter(|&&cost| cost != 0.0);
        let unit = nonzeros.fold(f64::INFINITY, |unit, cost| unit.min(cost.abs()));
        let (denominator, divisor) = find_integral_scale(costs.iter().map(|cost| cost / unit))?;
        Some(unit * divisor / denominator)
    };
    decimal_step.or_else(find_unit_step).filter(|&step| step >= MIN_DECIMAL_STEP)
}

/// Returns an upper bound on the total magnitude of the objective terms that cancel at a point.
fn compute_cancelling_magnitude(problem: &Problem) -> f64 {
    let offset = problem.objective_offset;
    let (mut positive, mut negative) = (offset.max(0.0), (-offset).max(0.0));
    for (column, &cost) in problem.objective.iter().enumerate().filter(|entry| *entry.1 != 0.0) {
        let (first, second) =
            (cost * problem.column_lower[column], cost * problem.column_upper[column]);
        positive += first.max(second).max(0.0);
        negative -= first.min(second).min(0.0);
    }
    2.0 * positive.min(negative)
}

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
                && Decimal::from_float(problem.row_upper[row]).is_some()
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
    let step = if costs.iter().all(|&cost| cost == 0.0) { 1.0 } else { find_step(&costs)? };
    let lattice = ObjectiveLattice { step, offset: problem.objective_offset + shift.get_value() };
    // The slack grows with the objective, so it covers the error of the terms that do not cancel.
    let are_costs_accurate = (costs.iter().chain(&*problem.objective))
        .all(|&cost| Decimal::from_float(cost).is_some())
        || MAX_COST_ERROR * compute_cancelling_magnitude(problem) <= 1e-6 * step.min(1.0);
    // An inexact shift must be far more accurate than the slack with which bounds are rounded.
    (are_costs_accurate && shift.get_error() <= 1e-7 * step.min(1.0)).then_some(lattice)
}

/// Returns the lattice with a step of 1, if the costs sum to an integer at each integer point.
pub(crate) fn find_integer_lattice(problem: &Problem) -> Option<ObjectiveLattice> {
    let mut costs = problem.objective.iter().zip(&*problem.is_integer);
    let offset =
        if problem.objective_offset.fract() == 0.0 { 0.0 } else { problem.objective_offset };
    costs
        .all(|(&cost, &is_integral)| cost == 0.0 || is_integral && is_integer(cost))
        .then_some(ObjectiveLattice { step: 1.0, offset })
}
