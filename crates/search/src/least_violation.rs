//! Finds the point that uses the least of the feasibility tolerance, for fixed integer columns.

use std::sync::atomic::AtomicBool;

use shunter_model::{
    FEASIBILITY_TOLERANCE, Problem, ProblemBuilder, ViolationKind, compute_decimal_residual,
};
use shunter_propagate::{compute_rounding_share, get_side_error};
use shunter_relax::{ExactResult, has_row_tolerance, solve_exactly};

use crate::{
    polish::add_objective_row,
    residual::{Correction, solve_residual_problem},
};

/// The largest violation of a point that is not exactly feasible. The rest is left for its rounding.
pub(crate) const MAX_VIOLATION: f64 = 0.99 * FEASIBILITY_TOLERANCE;
/// The cost of a unit of violation, relative to the largest cost. The second gives up little objective.
const DOMINANT_PENALTY: f64 = 1e12;
const MODERATE_PENALTY: f64 = 1e3;
/// The tolerance of a row depends on the point, so a solve may have to be repeated at its result.
const MAX_STRICT_SOLVE_COUNT: usize = 8;

/// The violation that each row and each column bound may have.
#[derive(Clone)]
pub(crate) struct Tolerances {
    pub rows: Vec<f64>,
    pub lower: Vec<f64>,
    pub upper: Vec<f64>,
    /// What a strict rule grants to any row or bound for each unit of the magnitude of its terms, up to one unit.
    pub relative: f64,
}

impl Tolerances {
    /// Returns those of a problem without a strict rule.
    pub fn from_problem(problem: &Problem) -> Self {
        let get_tolerance = |row: usize| match has_row_tolerance(problem, row) {
            true => MAX_VIOLATION + get_side_error(problem.row_lower[row], problem.row_upper[row]),
            false => 0.0,
        };
        let bounds = vec![MAX_VIOLATION; problem.column_count()];
        let rows = (0..problem.row_count()).map(get_tolerance).collect();
        Self { rows, lower: bounds.clone(), upper: bounds, relative: 0.0 }
    }

    /// Returns the tolerances that long numbers explain.
    pub fn omit_relative(&self) -> Self {
        Self { relative: 0.0, ..self.clone() }
    }

    /// Raises each tolerance to the relative one, if the terms of each row have `get_magnitude`.
    fn include_relative(mut self, problem: &Problem, get_magnitude: impl Fn(usize) -> f64) -> Self {
        let relative = self.relative;
        let raise_tolerances = |tolerances: &mut [f64], get_magnitude: &dyn Fn(usize) -> f64| {
            for (index, tolerance) in tolerances.iter_mut().enumerate() {
                *tolerance = tolerance.max(relative * get_magnitude(index).min(1.0));
            }
        };
        raise_tolerances(&mut self.rows, &get_magnitude);
        raise_tolerances(&mut self.lower, &|column| problem.column_lower[column].abs());
        raise_tolerances(&mut self.upper, &|column| problem.column_upper[column].abs());
        self
    }

    /// Returns what a strict rule with these tolerances grants to the row or bound `index` at `values`.
    pub fn get_tolerance(
        &self,
        problem: &Problem,
        values: &[f64],
        (kind, index): (ViolationKind, usize),
    ) -> f64 {
        match kind {
            ViolationKind::Row => {
                let share = compute_rounding_share(problem, index, |column| values[column].abs());
                let magnitude = problem.compute_activity_and_magnitude(index, values).1;
                (self.rows[index] * share).max(self.relative * magnitude.min(1.0))
            }
            _ => {
                let (tolerance, bound) = match values[index] < problem.column_lower[index] {
                    true => (self.lower[index], problem.column_lower[index]),
                    false => (self.upper[index], problem.column_upper[index]),
                };
                // A value at the edge of the relative tolerance is rounded to either side of it.
                let error = self.relative.min(f64::EPSILON * bound.abs());
                tolerance.max(self.relative * bound.abs().min(1.0) + error)
            }
        }
    }

    /// Returns the largest amount by which a violation of `values` exceeds its tolerance, or 0.
    pub fn compute_excess(&self, problem: &Problem, values: &[f64]) -> f64 {
        let get_excess = |(kind, index, amount): (ViolationKind, usize, f64)| {
            // As in the verifier, the factor admits a violation that equals the tolerance in decimal.
            amount - self.get_tolerance(problem, values, (kind, index)) * (1.0 + 1e-9)
        };
        problem.iterate_violations(values).map(get_excess).fold(0.0, f64::max)
    }

    /// Returns the tolerances that a strict rule grants near `values`. They include what the verifier
    /// allows for numbers with over 15 digits, which rational arithmetic takes literally.
    pub fn restrict_to_point(&self, problem: &Problem, values: &[f64]) -> Self {
        let mut restricted = self.clone();
        for (row, tolerance) in restricted.rows.iter_mut().enumerate() {
            let share = compute_rounding_share(problem, row, |column| values[column].abs());
            // The factor leaves room for a small change of the point.
            *tolerance *= if share < 1.0 { 0.9 * share } else { 1.0 };
        }
        let get_magnitude = |row| 0.9 * problem.compute_activity_and_magnitude(row, values).1;
        restricted.include_relative(problem, get_magnitude).add_data_errors(problem, values)
    }

    /// Returns a point of `problem` that meets a strict rule with these tolerances, with the least violation.
    /// `values` gives the magnitude of the columns.
    pub fn solve_strictly(
        &self,
        problem: &Problem,
        values: &[f64],
        should_stop: &dyn Fn() -> bool,
    ) -> ExactResult {
        // The relative tolerance adds a column for each side and bound, which makes the solve much slower.
        if self.relative > 0.0 {
            match self.omit_relative().solve_strictly(problem, values, should_stop) {
                ExactResult::Infeasible => {}
                result => return result,
            }
        }
        let mut exact_rows: Vec<usize> = Vec::new();
        let mut tolerances =
            self.clone().include_relative(problem, |_| 1.0).add_data_errors(problem, values);
        for solve_index in 0..MAX_STRICT_SOLVE_COUNT {
            match tolerances.solve_exactly(problem, should_stop) {
                ExactResult::Optimal(values) | ExactResult::Unbounded(values)
                    if self.compute_excess(problem, &values) > 0.0 =>
                {
                    // A row whose tolerance keeps shrinking with the point has none in the limit.
                    let is_shrinking = |&(kind, row, amount): &(ViolationKind, usize, f64)| {
                        solve_index > 0
                            && kind == ViolationKind::Row
                            && amount > self.get_tolerance(problem, &values, (kind, row))
                            && compute_rounding_share(problem, row, |column| values[column].abs())
                                < 1.0
                    };
                    exact_rows.extend(
                        problem
                            .iterate_violations(&values)
                            .filter(is_shrinking)
                            .map(|entry| entry.1),
                    );
                    tolerances = self.restrict_to_point(problem, &values);
                    exact_rows.iter().for_each(|&row| tolerances.rows[row] = 0.0);
                }
                result => return result,
            }
        }
        ExactResult::Interrupted
    }

    /// Returns a point with the integer columns of `values` for a strict rule with these tolerances, in
    /// floating point. The point may still break that rule.
    pub fn correct_strictly(
        &self,
        problem: &Problem,
        values: &[f64],
        stop: &AtomicBool,
    ) -> Correction {
        let correct_values = |values: &[f64], magnitudes: &[f64]| {
            self.restrict_to_point(problem, magnitudes).correct_solution(problem, values, stop)
        };
        // `values` may be far from the points of the leaf, so its zeros must not remove a tolerance.
        let magnitudes = Vec::from_iter(values.iter().map(|value| value.abs().max(1.0)));
        match correct_values(values, &magnitudes) {
            Correction::Solved(values) if self.compute_excess(problem, &values) > 0.0 => {
                correct_values(&values, &values)
            }
            correction => correction,
        }
    }

    fn add_data_errors(mut self, problem: &Problem, values: &[f64]) -> Self {
        for (row, tolerance) in self.rows.iter_mut().enumerate() {
            let sides = [problem.row_lower[row], problem.row_upper[row]];
            let terms = problem.get_row(row).iter().map(|(column, value)| (value, values[column]));
            let get_error = |(number, factor): (f64, f64)| match compute_decimal_residual(number) {
                Some(_) => 0.0,
                None => f64::EPSILON * (number * factor).abs(),
            };
            let [lower_error, upper_error] = sides.map(|side| get_error((side, 1.0)));
            *tolerance += lower_error.max(upper_error) + terms.map(get_error).sum::<f64>();
        }
        self
    }

    /// Returns the best of the points of `problem` with the least total violation.
    pub fn solve_exactly(&self, problem: &Problem, should_stop: &dyn Fn() -> bool) -> ExactResult {
        // The widened problem is much smaller, and most leaves are infeasible.
        match solve_exactly(&self.widen_problem(problem), should_stop) {
            ExactResult::Optimal(_) | ExactResult::Unbounded(_) => {}
            result => return result,
        }
        self.solve_with_penalty(problem, DOMINANT_PENALTY, should_stop)
    }

    /// Returns the best point that is not below `objective`. Unlike [`Self::solve_exactly`], it does not
    /// follow rows that are parallel up to their rounding to where they are violated least.
    pub fn solve_above_objective(
        mut self,
        problem: &Problem,
        objective: f64,
        should_stop: &dyn Fn() -> bool,
    ) -> ExactResult {
        self.rows.push(0.0);
        let problem = add_objective_row(problem, objective, f64::INFINITY);
        self.solve_with_penalty(&problem, MODERATE_PENALTY, should_stop)
    }

    /// As [`Self::solve_above_objective`], in floating point.
    pub fn correct_above_objective(
        mut self,
        problem: &Problem,
        values: &[f64],
        objective: f64,
        stop: &AtomicBool,
    ) -> Correction {
        self.rows.push(0.0);
        self.correct_solution(&add_objective_row(problem, objective, f64::INFINITY), values, stop)
    }

    /// Returns whether no point of `problem` is within the tolerances.
    pub fn is_infeasible(&self, problem: &Problem, should_stop: &dyn Fn() -> bool) -> bool {
        solve_exactly(&self.widen_problem(problem), should_stop) == ExactResult::Infeasible
    }

    /// Returns the best point if a unit of violation costs `relative_penalty` times the largest cost.
    pub fn solve_with_penalty(
        &self,
        problem: &Problem,
        relative_penalty: f64,
        should_stop: &dyn Fn() -> bool,
    ) -> ExactResult {
        let mut result =
            solve_exactly(&self.penalize_violations(problem, relative_penalty), should_stop);
        if let ExactResult::Optimal(values) | ExactResult::Unbounded(values) = &mut result {
            values.truncate(problem.column_count());
        }
        result
    }

    /// Moves the continuous columns of `values` to within the tolerances, in floating point.
    pub fn correct_solution(
        &self,
        problem: &Problem,
        values: &[f64],
        stop: &AtomicBool,
    ) -> Correction {
        self.correct_with_penalty(problem, values, MODERATE_PENALTY, true, stop)
    }

    /// As [`Self::solve_with_penalty`], in floating point and for the integer columns of `values`.
    pub fn correct_with_penalty(
        &self,
        problem: &Problem,
        values: &[f64],
        relative_penalty: f64,
        needs_proof: bool,
        stop: &AtomicBool,
    ) -> Correction {
        let (elastic, mut values) =
            (self.penalize_violations(problem, relative_penalty), values.to_vec());
        values.resize(elastic.column_count(), 0.0);
        let mut correction = solve_residual_problem(&elastic, &values, needs_proof, stop);
        if let Correction::Solved(values) = &mut correction {
            values.truncate(problem.column_count());
        }
        correction
    }

    /// As [`Self::solve_exactly`], in floating point and for the integer columns of `values`. One LP finds the
    /// least total violation, and a second the best point with it, since a dominant penalty would hide the costs.
    pub fn minimize_violation(
        &self,
        problem: &Problem,
        values: &[f64],
        stop: &AtomicBool,
    ) -> Option<Vec<f64>> {
        let without_costs =
            Problem { objective: vec![0.0; values.len()].into(), ..problem.clone() };
        let (elastic, mut values) =
            (self.penalize_violations(&without_costs, 1.0), values.to_vec());
        values.resize(elastic.column_count(), 0.0);
        let Correction::Solved(values) = solve_residual_problem(&elastic, &values, false, stop)
        else {
            return None;
        };
        let least_violation = elastic.compute_objective(&values);
        let mut costs = problem.objective.to_vec();
        costs.resize(elastic.column_count(), 0.0);
        let restricted = Problem {
            objective: costs.into(),
            ..add_objective_row(&elastic, f64::NEG_INFINITY, least_violation)
        };
        let correction = match solve_residual_problem(&restricted, &values, false, stop) {
            best @ Correction::Solved(_) => best,
            // The rounding of large values can make `least_violation` unattainable, and `values` ignores the costs.
            _ => self.correct_solution(problem, &values[..problem.column_count()], stop),
        };
        let Correction::Solved(mut values) = correction else { return None };
        values.truncate(problem.column_count());
        Some(values)
    }

    /// Returns a problem that contains the points within the tolerances.
    pub fn widen_problem(&self, problem: &Problem) -> Problem {
        let shift_limits = |limits: &[f64], sign: f64, get_tolerance: &dyn Fn(usize) -> f64| {
            let shift_limit = |(index, &limit): (usize, &f64)| match get_tolerance(index) {
                0.0 => limit,
                tolerance => sign * (sign * limit + tolerance).next_up(),
            };
            limits.iter().enumerate().map(shift_limit).collect()
        };
        let shift_bounds = |bounds: &[f64], sign: f64, tolerances: &[f64]| {
            shift_limits(bounds, sign, &|column| {
                if problem.is_integer[column] { 0.0 } else { tolerances[column] }
            })
        };
        Problem {
            column_lower: shift_bounds(&problem.column_lower, -1.0, &self.lower),
            column_upper: shift_bounds(&problem.column_upper, 1.0, &self.upper),
            row_lower: shift_limits(&problem.row_lower, -1.0, &|row| self.rows[row]),
            row_upper: shift_limits(&problem.row_upper, 1.0, &|row| self.rows[row]),
            ..problem.clone()
        }
    }

    /// Returns `problem` with further columns for the violation of each side and continuous bound.
    fn penalize_violations(&self, problem: &Problem, relative_penalty: f64) -> Problem {
        let largest_cost =
            problem.objective.iter().fold(1.0, |largest, cost| cost.abs().max(largest));
        let (penalty, mut builder) = (relative_penalty * largest_cost, ProblemBuilder::default());
        let add_elastic_row = |builder: &mut ProblemBuilder,
                               [lower, upper]: [f64; 2],
                               limits: [f64; 2],
                               mut entries: Vec<_>| {
            for (side, limit, sign) in [(lower, limits[0], 1.0), (upper, limits[1], -1.0)] {
                if side.is_finite() && limit > 0.0 {
                    entries.push((builder.add_column(penalty, 0.0, limit, false), sign));
                }
            }
            builder.add_row(lower, upper, entries);
        };
        let get_bounds =
            |column: usize| [problem.column_lower[column], problem.column_upper[column]];
        let is_elastic = |&column: &usize| {
            !problem.is_integer[column] && self.lower[column] + self.upper[column] > 0.0
        };
        for (column, &is_integer) in problem.is_integer.iter().enumerate() {
            let ([lower, upper], margin) = (get_bounds(column), f64::from(is_elastic(&column)));
            let cost = problem.objective[column];
            builder.add_column(cost, lower - margin, upper + margin, is_integer);
        }
        for column in (0..problem.column_count()).filter(is_elastic) {
            let limits =
                [self.lower[column], self.upper[column]].map(|limit| limit.min(MAX_VIOLATION));
            add_elastic_row(&mut builder, get_bounds(column), limits, vec![(column, 1.0)]);
        }
        for row in 0..problem.row_count() {
            let (sides, entries) =
                ([problem.row_lower[row], problem.row_upper[row]], problem.get_row(row).iter());
            add_elastic_row(&mut builder, sides, [self.rows[row]; 2], entries.collect());
        }
        builder.build()
    }
}
