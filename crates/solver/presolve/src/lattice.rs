//! Objective granularity.

use shunter_model::{EXACT_INTEGER_LIMIT, Problem, compute_shortest_residual, is_integer};
use shunter_tree::{Cutoff, ObjectiveLattice};

use crate::{
    activity::Sum,
    number::{Decimal, Number},
    output::find_unit_lattice,
    rows::find_integral_scale,
};

/// A smaller step prunes little more than the optimality tolerance does.
const MIN_DECIMAL_STEP: f64 = 1e-4;
/// The relative distance of a cost with full precision from the multiple of the step that it is taken for.
const MAX_COST_ERROR: f64 = 1e-15;
/// The part of the lattice's slack of 1e-6 steps that the errors of the offset leave to the costs.
const MAX_DEVIATION_RANGE: f64 = 8e-7;
/// The slack covers an error of this many steps without a test of each cost.
const NEGLIGIBLE_STEP_ERROR: f64 = 1e-8;

/// The rounding error of adding a step up to this size is a tenth of the lattice's slack.
const MAX_INEXACT_STEP: f64 = 1e9;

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

/// Returns the result of [`find_step`], and its rounding error. The rounding of a step such as 1/3 is relative to the
/// objective, and not to the terms that cancel in it.
fn find_step_and_residual(costs: &[f64]) -> Option<(f64, f64)> {
    let step = find_step(costs)?;
    let residual = find_integral_scale(costs.iter().copied())
        .map_or(0.0, |(denominator, divisor)| step.mul_add(-denominator, divisor) / denominator);
    Some((step, residual))
}

fn has_long_cost(problem: &Problem) -> bool {
    problem.objective.iter().any(|&cost| Decimal::from_float(cost).is_none())
}

/// Returns an upper bound on the total magnitude of the objective terms that cancel at a point.
fn compute_cancelling_magnitude(problem: &Problem, costs: &[f64], offset: f64) -> f64 {
    let (mut positive, mut negative) = (offset.max(0.0), (-offset).max(0.0));
    for (column, &cost) in costs.iter().enumerate().filter(|entry| *entry.1 != 0.0) {
        let (first, second) =
            (cost * problem.column_lower[column], cost * problem.column_upper[column]);
        positive += first.max(second).max(0.0);
        negative -= first.min(second).min(0.0);
    }
    2.0 * positive.min(negative)
}

/// Returns the nearest multiple of `step + step_residual`, and what the decimal `cost` adds to it.
fn split_cost(cost: f64, step: f64, step_residual: f64) -> (f64, f64) {
    let multiple = (cost / step).round();
    let remainder = multiple.mul_add(-step, cost) + compute_shortest_residual(cost);
    (multiple, remainder - multiple * step_residual)
}

fn has_continuous_cost(problem: &Problem) -> bool {
    let mut costs = problem.objective.iter().zip(&*problem.is_integer);
    costs.any(|(&cost, &is_integer)| cost != 0.0 && !is_integer)
}

/// Returns the costs as multiples of their step, and their deviations from those. Returns `None` unless only integer
/// columns have a cost, and one of them is long.
pub fn split_costs(problem: &Problem) -> Option<(Vec<f64>, Vec<f64>)> {
    if has_continuous_cost(problem) || !has_long_cost(problem) {
        return None;
    }
    let (step, step_residual) = find_step_and_residual(&problem.objective)?;
    Some(problem.objective.iter().map(|&cost| split_cost(cost, step, step_residual)).unzip())
}

/// Returns the minimum and the range, within the column bounds, of what the decimal costs add to the objective
/// beyond their multiples of `step + step_residual`.
fn bound_deviation(problem: &Problem, step: f64, step_residual: f64) -> (f64, f64) {
    let (mut min_deviation, mut range) = (0.0, 0.0);
    for (column, &cost) in problem.objective.iter().enumerate().filter(|entry| *entry.1 != 0.0) {
        let deviation = split_cost(cost, step, step_residual).1;
        if deviation != 0.0 {
            let (lower, upper) = (problem.column_lower[column], problem.column_upper[column]);
            min_deviation += (deviation * lower).min(deviation * upper);
            range += deviation.abs() * (upper - lower);
        }
    }
    (min_deviation, range)
}

/// Returns the minimum of [`bound_deviation`], if the slack of the lattice covers the maximum too.
fn find_min_deviation(problem: &Problem, step: f64) -> Option<f64> {
    let (min_deviation, range) = bound_deviation(problem, step, 0.0);
    (range <= MAX_DEVIATION_RANGE * step.min(1.0)).then_some(min_deviation)
}

/// The intervals of length `width` from `offset + k * step` on, for integer `k`, which hold every objective value.
/// They remain valid where the rounding of the costs exceeds the slack of an [`ObjectiveLattice`].
#[derive(Clone, Copy, Debug)]
pub struct ObjectiveIntervals {
    step: f64,
    offset: f64,
    width: f64,
    /// Of the terms whose sum is `offset`.
    offset_magnitude: f64,
}

impl ObjectiveIntervals {
    /// Returns `None` unless only integer columns have a cost, and the intervals leave gaps.
    pub fn find_intervals(problem: &Problem) -> Option<Self> {
        if has_continuous_cost(problem) {
            return None;
        }
        let (step, step_residual) = find_step_and_residual(&problem.objective)?;
        let (min_deviation, width) = bound_deviation(problem, step, step_residual);
        let offset = problem.objective_offset + min_deviation;
        let offset_magnitude = problem.objective_offset.abs() + min_deviation.abs();
        (width < step).then_some(Self { step, offset, width, offset_magnitude })
    }

    /// Lowers the threshold of `cutoff` to the end of the last interval that begins below its value, and at
    /// most at `objective_limit`. The value includes an allowance above that limit, which integer terms do not have.
    pub fn lower_threshold(self, cutoff: Cutoff, objective_limit: Option<f64>) -> Cutoff {
        let Self { step, offset, width, offset_magnitude } = self;
        let value = objective_limit.map_or(cutoff.value, |limit| limit.min(cutoff.value));
        let error = 1e-9 * step + 8.0 * f64::EPSILON * (value.abs() + offset_magnitude);
        let step_count = ((value + error - offset) / step).floor();
        // The margin keeps an objective that is summed in binary from passing the threshold.
        let end = offset + step_count * step + width + error + 0.01 * (step - width);
        Cutoff { threshold: cutoff.threshold.min(end), ..cutoff }
    }
}

/// Returns how far the errors of those `costs` that result from a cancellation can move the objective.
fn bound_cancellation_error(problem: &Problem, costs: &[Number]) -> f64 {
    let has_cancelled = |cost: &Number| cost.error > 10.0 * MAX_COST_ERROR * cost.value.abs();
    let get_term_error = |(column, cost): (usize, &Number)| {
        cost.error * problem.column_lower[column].abs().max(problem.column_upper[column].abs())
    };
    costs.iter().enumerate().filter(|entry| has_cancelled(entry.1)).map(get_term_error).sum()
}

/// Returns what the offset of the lattice needs for costs that are inexact multiples of `step`, or `None` if no
/// offset keeps each objective within the slack. `moved_costs` and `offset` are the objective of `problem` on its
/// integral columns.
fn find_offset_correction(
    problem: &Problem,
    moved_costs: &[Number],
    offset: f64,
    step: f64,
) -> Option<f64> {
    let costs = Vec::from_iter(moved_costs.iter().map(|cost| cost.value));
    let is_decimal = |&cost: &f64| Decimal::from_float(cost).is_some();
    let has_long_cost = has_long_cost(problem);
    if !has_long_cost && moved_costs.iter().all(|cost| cost.error == 0.0 && is_decimal(&cost.value))
    {
        return Some(0.0);
    }
    // The slack grows with the objective, so it covers the error of the terms that do not cancel.
    let magnitude =
        compute_cancelling_magnitude(problem, &problem.objective, problem.objective_offset)
            .max(compute_cancelling_magnitude(problem, &costs, offset));
    let error = MAX_COST_ERROR * magnitude + bound_cancellation_error(problem, moved_costs);
    let step_error = error / step.min(1.0);
    if step_error <= NEGLIGIBLE_STEP_ERROR {
        // The bound of an optimal job is a lattice point without the slack, so no objective may be below its point.
        return Some(if has_long_cost { -error } else { 0.0 });
    }
    // Moved costs have rounding errors of their own.
    let correction = (*costs == *problem.objective).then(|| find_min_deviation(problem, step));
    correction.flatten().or((step_error <= 1e-6).then_some(0.0))
}

/// Returns a lattice that contains the objective value of every feasible point that is integral in
/// the columns for which `is_integral` holds.
pub fn find_objective_lattice(
    problem: &Problem,
    is_integral: impl Fn(usize) -> bool,
) -> Option<ObjectiveLattice> {
    let mut costs = Vec::from_iter(problem.objective.iter().copied().map(Number::from));
    let mut shift = Sum::default();
    let mut work = 0;
    for column in (0..costs.len()).filter(|&column| !is_integral(column)) {
        if costs[column].value == 0.0 {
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
        let cost = std::mem::take(&mut costs[column]);
        for (other, value) in problem.get_row(row).iter().filter(|entry| entry.0 != column) {
            costs[other] = costs[other] - cost * value / pivot;
        }
        shift.add_product(cost.value / pivot, problem.row_upper[row]);
    }
    let values = Vec::from_iter(costs.iter().map(|cost| cost.value));
    let step = if values.iter().all(|&cost| cost == 0.0) { 1.0 } else { find_step(&values)? };
    let Number { value: offset, error: offset_error } =
        Number::from(shift.get_value()).add_error(shift.get_error()) + problem.objective_offset;
    let offset = offset + find_offset_correction(problem, &costs, offset, step)?;
    // An inexact offset must be far more accurate than the slack with which bounds are rounded.
    (offset_error <= 1e-7 * step.min(1.0)).then(|| limit_step(ObjectiveLattice { step, offset }))
}

/// Returns the lattice of `original`, if it includes `reduced_lattice`, which is that of the problem `reduced`.
pub(crate) fn find_common_lattice(
    original: &Problem,
    reduced: &Problem,
    reduced_lattice: ObjectiveLattice,
) -> Option<ObjectiveLattice> {
    let lattice = find_objective_lattice(original, |column| original.is_integer[column])?;
    let is_multiple = |value: f64, error: f64| {
        (value - (value / lattice.step).round() * lattice.step).abs() <= error
    };
    let ObjectiveLattice { step, offset } = reduced_lattice;
    let is_constant = reduced.objective.iter().all(|&cost| cost == 0.0);
    ((is_constant || is_multiple(step, MAX_COST_ERROR * step))
        && is_multiple(offset - lattice.offset, lattice.get_slack(offset)))
    .then_some(lattice)
}

/// Halves the step until the slack covers its rounding error. A cutoff finds its threshold by subtracting the
/// step from the next point, so a far larger step would lose the digits of a point near the offset.
fn limit_step(ObjectiveLattice { mut step, offset }: ObjectiveLattice) -> ObjectiveLattice {
    let is_exact = |step: f64| {
        is_integer(step) && is_integer(offset) && step + offset.abs() <= EXACT_INTEGER_LIMIT
    };
    while step > MAX_INEXACT_STEP.max(offset.abs()) && !is_exact(step) {
        step /= 2.0;
    }
    ObjectiveLattice { step, offset }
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

/// Returns by how much the long costs of `problem` can put an objective below its lattice point, where terms cancel.
fn bound_long_cost_error(problem: &Problem) -> f64 {
    if !has_long_cost(problem) {
        return 0.0;
    }
    let magnitude =
        compute_cancelling_magnitude(problem, &problem.objective, problem.objective_offset);
    let min_deviation = find_step_and_residual(&problem.objective)
        .map_or(f64::NEG_INFINITY, |(step, residual)| bound_deviation(problem, step, residual).0);
    (MAX_COST_ERROR * magnitude).min(-min_deviation)
}

/// Returns whether `stored`, the lattice that an earlier version found for `original`, is valid near `objective`.
/// `derived` is the result of [`crate::Presolved::derive_lattice`] for that version's reduced problem.
pub fn confirm_lattice(
    original: &Problem,
    stored: ObjectiveLattice,
    derived: Option<ObjectiveLattice>,
    objective: f64,
) -> bool {
    let matches_stored = |ObjectiveLattice { step, offset }| {
        step == stored.step
            && (offset - stored.offset).abs() <= NEGLIGIBLE_STEP_ERROR * step.min(1.0)
    };
    let objective_error = MAX_COST_ERROR * (objective.abs() + stored.offset.abs());
    // The reduced problem does not show the digits that were lost when presolve merged long costs.
    derived.into_iter().chain(find_unit_lattice(original)).any(matches_stored)
        && bound_long_cost_error(original) <= objective_error
}

#[cfg(test)]
mod tests {
    use shunter_model::ProblemBuilder;
    use shunter_tree::CutoffRule;

    use super::*;

    #[test]
    fn moved_costs_that_cancel_give_a_lattice_only_if_they_are_exact() {
        for (penalty, expected_step) in [(1.0, Some(0.009)), (1e9, None)] {
            let mut builder = ProblemBuilder::default();
            let [first, second] = [0.009, 0.0].map(|cost| builder.add_column(cost, 0.0, 1.0, true));
            for size in [1_234_567.89, -1_234_567.89] {
                let slack = builder.add_column(penalty, 0.0, f64::INFINITY, false);
                builder.add_row(0.0, 0.0, [(first, size), (second, -size), (slack, 1.0)]);
            }
            let lattice = find_objective_lattice(&builder.build(), |column| column < 2);
            assert_eq!(lattice.map(|lattice| lattice.step), expected_step, "penalty={penalty}");
        }
    }

    #[test]
    fn lowered_threshold_prunes_no_objective_below_the_cutoff() {
        for (origin, range) in [(0.0, 1e8), (1.7e9, 1e9), (1.7e12, 1e11)] {
            let mut builder = ProblemBuilder::default();
            for numerator in [-2.0, -20.0, 22.0] {
                builder.add_column(numerator / 3.0, origin, origin + range, true);
            }
            let problem = builder.build();
            let intervals = ObjectiveIntervals::find_intervals(&problem).unwrap();
            let compute_objective = |shift: f64, delay: f64| {
                problem.compute_objective(&[shift + delay, shift, shift].map(|time| origin + time))
            };
            let shifts = [0.0, 0.5 * range, range - 9.0];
            let objectives =
                shifts.map(|shift| [0.0, 1.0, 2.0].map(|x| compute_objective(shift, x)));
            for &incumbent in objectives.as_flattened() {
                let cutoff = CutoffRule::default().get_cutoff(Some(incumbent));
                let lowered = intervals.lower_threshold(cutoff, None);
                for &objective in objectives.as_flattened() {
                    assert_eq!(lowered.prunes(objective), cutoff.prunes(objective), "{objective}");
                }
                assert!(range > 1e8 || lowered.prunes(incumbent - 0.6), "{incumbent}");
            }
        }
    }
}
