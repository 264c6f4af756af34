//! Corrects an optimum of the simplex method whose dual tolerance, beside a large cost, has hidden a small one.
//!
//! Each round keeps the variables and rows with a large dual value at their limits, and subtracts those rows from the
//! objective. The LP that remains has only small costs.

use shunter_model::{Problem, compute_shortest_residual};
use shunter_relax::{Basis, CompensatedSum, ProductSum};

use super::{DualSolution, RELATIVE_DUAL_ERROR};
use crate::accurate_lp::{AccurateResult, run_refinement};

/// Up to this ratio of the largest to the smallest cost, the tolerance of the simplex method suffices.
const MAX_ORDINARY_COST_RATIO: f64 = 1e6;
/// The error of a dual value, such as a wrong sign, counts from this share of the smallest cost on.
const RELATIVE_TOLERANCE: f64 = 1e-6;
/// A smaller reduced cost, relative to that tolerance, is the rounding error of 0.
const NOISE_SHARE: f64 = 1e-3;
/// A dual value is large from this multiple of the largest error on.
const LARGE_DUAL_FACTOR: f64 = 1e4;
/// Each round gains about three digits.
const MAX_ROUND_COUNT: usize = 10;

struct DualPoint<'a> {
    problem: &'a Problem,
    values: Vec<f64>,
    /// The multiples of the rows that `costs` omits. Each dual is its shift plus its remainder.
    shifts: Vec<f64>,
    remainders: Vec<f64>,
    costs: Vec<f64>,
}

/// Returns `costs` minus the `multipliers` of the rows of `problem`, with the rounding error of only the result.
fn subtract_rows(problem: &Problem, costs: &[f64], multipliers: &[f64]) -> Vec<f64> {
    let subtract_entries = |(column, &cost): (usize, &f64)| {
        let mut sum = CompensatedSum::default();
        sum.add_product(cost, 1.0);
        for (row, value) in problem.get_column(column).iter() {
            sum.add_product(-value, multipliers[row]);
            sum.add_product(-compute_shortest_residual(value), multipliers[row]);
        }
        sum.get_value_and_error().0
    };
    costs.iter().enumerate().map(subtract_entries).collect()
}

impl DualPoint<'_> {
    fn get_dual(&self, row: usize) -> f64 {
        self.shifts[row] + self.remainders[row]
    }

    /// Returns the absolute dual of `row` in units of a cost, negated if the row is not at the side of its sign.
    fn measure_dual(&self, row: usize) -> f64 {
        let (problem, dual) = (self.problem, self.get_dual(row));
        let (lower_distance, upper_distance) = problem.compute_side_distances(row, &self.values);
        let is_at_side = problem.is_narrow_row(row)
            || (dual > 0.0) == (lower_distance.abs() <= upper_distance.abs());
        let size = convert_to_cost(problem, row, dual);
        if is_at_side { size } else { -size }
    }

    /// Returns the absolute `reduced_cost`, negated if `column` is not at the bound of its sign.
    fn measure_reduced_cost(&self, column: usize, reduced_cost: f64) -> f64 {
        let Problem { column_lower, column_upper, .. } = self.problem;
        let bound = if reduced_cost > 0.0 { column_lower[column] } else { column_upper[column] };
        if self.values[column] == bound { reduced_cost.abs() } else { -reduced_cost.abs() }
    }

    /// Shifts the rows whose measure exceeds `threshold`. Returns the LP in which they and such columns are fixed.
    fn restrict_problem(
        &mut self,
        (column_measures, row_measures): (&[f64], &[f64]),
        threshold: f64,
    ) -> Problem {
        let problem = self.problem;
        let (mut lower, mut upper) = (problem.column_lower.to_vec(), problem.column_upper.to_vec());
        for column in (0..lower.len()).filter(|&column| column_measures[column] > threshold) {
            (lower[column], upper[column]) = (self.values[column], self.values[column]);
        }
        let (mut row_lower, mut row_upper) =
            (problem.row_lower.to_vec(), problem.row_upper.to_vec());
        let mut changes = Vec::from_iter(self.shifts.iter().map(|shift| -shift));
        for row in (0..changes.len()).filter(|&row| row_measures[row] > threshold) {
            let side = if self.get_dual(row) > 0.0 { row_lower[row] } else { row_upper[row] };
            (row_lower[row], row_upper[row], changes[row]) = (side, side, self.remainders[row]);
        }
        self.costs = subtract_rows(problem, &self.costs, &changes);
        self.shifts.iter_mut().zip(changes).for_each(|(shift, change)| *shift += change);
        Problem {
            objective: self.costs.clone().into(),
            objective_offset: 0.0,
            column_lower: lower.into(),
            column_upper: upper.into(),
            row_lower: row_lower.into(),
            row_upper: row_upper.into(),
            ..problem.clone()
        }
    }
}

fn is_unfixed(problem: &Problem, column: usize) -> bool {
    problem.column_lower[column] < problem.column_upper[column]
}

/// Returns the largest change of a reduced cost that `dual` causes as the multiplier of `row`.
fn convert_to_cost(problem: &Problem, row: usize, dual: f64) -> f64 {
    let entries = problem.get_row(row).iter().filter(|entry| is_unfixed(problem, entry.0));
    dual.abs() * entries.map(|entry| entry.1.abs()).fold(0.0, f64::max)
}

/// Returns the size from which an error counts, unless the costs of `problem` are of one magnitude.
fn find_error_tolerance(problem: &Problem) -> Option<f64> {
    let columns = (0..problem.column_count()).filter(|&column| is_unfixed(problem, column));
    let costs = columns.map(|column| problem.objective[column].abs()).filter(|&cost| cost > 0.0);
    let (smallest, largest) = (costs.clone().reduce(f64::min)?, costs.reduce(f64::max)?);
    (largest > MAX_ORDINARY_COST_RATIO * smallest).then_some(RELATIVE_TOLERANCE * smallest)
}

/// Returns `solution` or a correction of it, whose dual values have the signs of an optimum. `values` is its primal
/// point, and each round starts from `basis`. Returns `None` if a round fails.
pub(crate) fn refine_duals(
    problem: &Problem,
    solution: &DualSolution,
    (values, basis): (Vec<f64>, &Basis),
    should_stop: &dyn Fn() -> bool,
) -> Option<DualSolution> {
    let Some(tolerance) = find_error_tolerance(problem) else { return Some(solution.clone()) };
    let (shifts, remainders) = (vec![0.0; problem.row_count()], solution.row_duals.clone());
    let mut point =
        DualPoint { problem, values, shifts, remainders, costs: problem.objective.to_vec() };
    let mut objective = solution.objective;
    for round in 0..MAX_ROUND_COUNT {
        let mut reduced_costs = subtract_rows(problem, &point.costs, &point.remainders);
        let costs = reduced_costs.iter().enumerate();
        let column_measures =
            Vec::from_iter(costs.map(|(column, &cost)| point.measure_reduced_cost(column, cost)));
        let rows = 0..problem.row_count();
        let row_measures = Vec::from_iter(rows.clone().map(|row| point.measure_dual(row)));
        let violations = column_measures.iter().chain(&row_measures).map(|measure| -measure);
        let rounding_errors = (rows.clone())
            .map(|row| RELATIVE_DUAL_ERROR * convert_to_cost(problem, row, point.remainders[row]));
        let error = violations.chain(rounding_errors).fold(0.0, f64::max);
        if error <= tolerance && round == 0 {
            return Some(solution.clone());
        } else if error <= tolerance {
            let entries = reduced_costs.iter_mut().zip(column_measures);
            entries
                .filter(|entry| entry.1 <= NOISE_SHARE * tolerance)
                .for_each(|entry| *entry.0 = 0.0);
            let row_duals = rows.map(|row| point.get_dual(row)).collect();
            return Some(DualSolution { is_optimal: true, objective, row_duals, reduced_costs });
        }
        let restricted =
            point.restrict_problem((&column_measures, &row_measures), LARGE_DUAL_FACTOR * error);
        let start = (&point.values[..], Some(basis.clone()));
        let result = run_refinement(&restricted, start, None, should_stop, &mut |_, lp| {
            point.remainders = lp.get_row_duals().to_vec();
        });
        match result {
            AccurateResult::Optimal(vertex) if !vertex.has_uncertified_ray => {
                if vertex.values != point.values {
                    objective = vertex.compute_objective(problem);
                }
                point.values = vertex.values;
            }
            _ => return None,
        }
    }
    None
}
