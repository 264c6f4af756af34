//! Objective granularity.

use shunter_model::{Problem, is_integer};
use shunter_tree::ObjectiveLattice;

use crate::{activity::Sum, number::Decimal, rows::find_integral_scale};

/// A smaller step prunes little more than the optimality tolerance does.
const MIN_DECIMAL_STEP: f64 = 1e-4;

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
    // An inexact shift must be far more accurate than the slack with which bounds are rounded.
    (shift.get_error() <= 1e-7 * step.min(1.0))
        .then(|| ObjectiveLattice { step, offset: problem.objective_offset + shift.get_value() })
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
