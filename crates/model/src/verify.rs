//! The feasibility check that every solution passes before it prunes or is committed.

use std::fmt;

use serde::{Deserialize, Serialize};

use crate::{Model, Problem, compute_decimal_residual, compute_shortest_residual};

/// The absolute tolerance on column bounds, and on rows that are not checked exactly.
pub const FEASIBILITY_TOLERANCE: f64 = 1e-6;
/// The distance from an integer that a solution file may have; the loosest default of other solvers.
const FILE_INTEGRALITY_TOLERANCE: f64 = 1e-5;
/// Every integer of smaller magnitude is an `f64`.
pub const EXACT_INTEGER_LIMIT: f64 = (1u64 << 53) as f64;

#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
#[serde(rename_all = "snake_case")]
pub enum ViolationKind {
    /// The vector has `value` elements instead of `limit`.
    Length,
    /// The value of column `index`, or the objective term of that column, is NaN or infinite.
    NotFinite,
    /// Integer column `index` is fractional. Only [`Model::check_solution`] reports this.
    Integrality,
    ColumnBound,
    Row,
}

/// One requirement that a solution does not meet.
#[derive(Clone, Copy, Debug, PartialEq, Serialize, Deserialize)]
pub struct Violation {
    pub kind: ViolationKind,
    /// The row or column.
    pub index: usize,
    /// The row activity or column value.
    pub value: f64,
    /// The violated bound.
    pub limit: f64,
}

impl Violation {
    fn describe(&self, name: impl fmt::Display) -> String {
        let Self { value, limit, .. } = self;
        let relation = if value < limit { "below its lower" } else { "above its upper" };
        match self.kind {
            ViolationKind::Length => format!("the solution has {value} values, expected {limit}"),
            ViolationKind::NotFinite => format!("column {name}: value {value:e} is out of range"),
            ViolationKind::Integrality => format!("column {name}: value {value} is not an integer"),
            ViolationKind::ColumnBound => {
                format!("column {name}: value {value} is {relation} bound {limit}")
            }
            ViolationKind::Row => {
                format!("row {name}: activity {value} is {relation} bound {limit}")
            }
        }
    }
}

impl fmt::Display for Violation {
    fn fmt(&self, formatter: &mut fmt::Formatter<'_>) -> fmt::Result {
        formatter.write_str(&self.describe(self.index))
    }
}

/// A dot product in twice the working precision (Ogita, Rump and Oishi's Dot2).
#[derive(Clone, Copy, Default)]
struct CompensatedSum {
    sum: f64,
    error: f64,
}

impl CompensatedSum {
    fn add_product(&mut self, left: f64, right: f64) {
        let product = left * right;
        let sum = self.sum + product;
        let added = sum - self.sum;
        self.error +=
            (self.sum - (sum - added)) + (product - added) + left.mul_add(right, -product);
        self.sum = sum;
    }

    fn get_value(&self) -> f64 {
        self.sum + self.error
    }
}

/// A dot product of the decimal numbers that its factors stand for.
#[derive(Clone, Copy, Default)]
struct DecimalSum {
    sum: CompensatedSum,
    /// The total magnitude of the terms with a factor that is known only to within half an ulp.
    inexact_magnitude: f64,
}

impl DecimalSum {
    /// `is_exact` is false for a computed `value`, such as that of a continuous column.
    fn add_product(&mut self, coefficient: f64, value: f64, is_exact: bool) {
        if value == 0.0 {
            return;
        }
        self.sum.add_product(coefficient, value);
        let residual = compute_decimal_residual(coefficient);
        self.sum.error += residual.unwrap_or(0.0) * value
            + coefficient * compute_decimal_residual(value).unwrap_or(0.0);
        if !is_exact || residual.is_none() || coefficient.abs() > EXACT_INTEGER_LIMIT {
            self.inexact_magnitude += (coefficient * value).abs();
        }
    }

    /// Returns the sum minus `side`, and a bound on the error that the rounding to binary leaves.
    fn subtract_side(mut self, side: f64) -> (f64, f64) {
        if side.is_infinite() {
            return (-side, 0.0);
        }
        self.add_product(side, -1.0, true);
        (self.sum.get_value(), f64::EPSILON * self.inexact_magnitude)
    }
}

fn has_over_15_digits(value: f64) -> bool {
    value.abs() > EXACT_INTEGER_LIMIT || compute_decimal_residual(value).is_none()
}

/// Returns the rounding error of a large `side` that needs 14 or 15 digits. A number of 17 digits often
/// rounds to the same `f64`, so its decimal value is not known.
fn bound_side_ambiguity(side: f64) -> f64 {
    if side.abs() < 1e8 || side.is_infinite() || is_integer(side) {
        return 0.0;
    }
    let scale = 10f64.powi(12 - side.abs().log10() as i32);
    let is_ambiguous =
        (side * scale).round() / scale != side && compute_decimal_residual(side).is_some();
    if is_ambiguous { f64::EPSILON * side.abs() } else { 0.0 }
}

/// A row's activity in plain floating point, with what bounds its rounding error.
#[derive(Clone, Copy, Default)]
struct RowEstimate {
    activity: f64,
    magnitude: f64,
    has_fractional_factor: bool,
}

/// Returns whether `value` is an integer of magnitude up to 2^63; faster than `trunc` on baseline x86-64.
#[inline]
pub fn is_integer(value: f64) -> bool {
    value as i64 as f64 == value
}

impl Problem {
    /// Rounds the integer columns of `values` to the nearest integer and returns the objective if the
    /// point is then feasible.
    ///
    /// A row whose coefficients and columns are all integer is checked exactly, also against a
    /// fractional bound. Other rows and the column bounds have [`FEASIBILITY_TOLERANCE`].
    pub fn verify_solution(&self, values: &mut [f64]) -> Result<f64, Vec<Violation>> {
        if values.len() != self.column_count() {
            let (value, limit) = (values.len() as f64, self.column_count() as f64);
            return Err(vec![Violation { kind: ViolationKind::Length, index: 0, value, limit }]);
        }
        let mut violations = self.round_and_check_columns(values);
        if violations.iter().any(|violation| violation.kind == ViolationKind::NotFinite) {
            return Err(violations);
        }
        for (row, estimate) in self.estimate_rows(values).into_iter().enumerate() {
            if !self.is_row_certainly_satisfied(row, estimate, FEASIBILITY_TOLERANCE) {
                violations.extend(self.check_row(row, values));
            }
        }
        if violations.is_empty() { Ok(self.compute_objective(values)) } else { Err(violations) }
    }

    /// Returns true only if `values` is feasible without any tolerance. It may return false for a
    /// feasible point that lies within rounding error of a row bound.
    pub fn is_exactly_feasible(&self, values: &[f64]) -> bool {
        let is_in_domain = |(column, &value): (usize, &f64)| {
            (self.column_lower[column]..=self.column_upper[column]).contains(&value)
                && value.is_finite()
                && (!self.is_integer[column] || is_integer(value))
        };
        values.len() == self.column_count()
            && values.iter().enumerate().all(is_in_domain)
            && (self.estimate_rows(values).into_iter().enumerate())
                .all(|(row, estimate)| self.is_row_certainly_satisfied(row, estimate, 0.0))
    }

    /// Returns the largest violation of a row or a column bound that rounding error cannot explain.
    pub fn compute_largest_violation(&self, values: &[f64]) -> f64 {
        self.iterate_violations(values).fold(0.0, |largest, (_, _, amount)| amount.max(largest))
    }

    /// Returns the sum of those violations.
    pub fn compute_total_violation(&self, values: &[f64]) -> f64 {
        self.iterate_violations(values).map(|(_, _, amount)| amount).sum()
    }

    /// Returns those violations.
    pub fn list_exact_violations(&self, values: &[f64]) -> Vec<Violation> {
        let describe = |(kind, index, _): (ViolationKind, usize, f64)| {
            let (value, lower, upper) = match kind {
                ViolationKind::Row => {
                    (self.compute_activity(index, values), &self.row_lower, &self.row_upper)
                }
                _ => (values[index], &self.column_lower, &self.column_upper),
            };
            let is_low = value - lower[index] < upper[index] - value;
            Violation { kind, index, value, limit: if is_low { lower } else { upper }[index] }
        };
        self.iterate_violations(values).map(describe).collect()
    }

    /// Yields those violations as their kind, row or column, and amount.
    pub fn iterate_violations(
        &self,
        values: &[f64],
    ) -> impl Iterator<Item = (ViolationKind, usize, f64)> {
        self.iterate_violations_beyond(values, 2.0)
    }

    /// Yields the violations beyond `error_factor` times the error that the rounding to binary leaves.
    pub fn iterate_violations_beyond(
        &self,
        values: &[f64],
        error_factor: f64,
    ) -> impl Iterator<Item = (ViolationKind, usize, f64)> {
        let columns = values.iter().enumerate().map(|(column, value)| {
            let amount = (self.column_lower[column] - value).max(value - self.column_upper[column]);
            (ViolationKind::ColumnBound, column, amount)
        });
        let rows = (self.estimate_rows(values).into_iter().enumerate())
            .filter(|&(row, estimate)| !self.is_row_certainly_satisfied(row, estimate, 0.0))
            .map(move |(row, _)| {
                let (lower, upper) = self.compute_activity_range(row, values, error_factor);
                // Twice the working precision leaves this much error in a sum of decimal numbers.
                let error = 1e-28 * self.compute_activity_and_magnitude(row, values).1;
                (ViolationKind::Row, row, lower.max(-upper) - error)
            });
        columns.chain(rows).filter(|&(_, _, amount)| amount > 0.0)
    }

    /// Returns the changes to the activity of `row` at `values` that satisfy its decimal sides. The
    /// range is widened by `error_factor` times the error that the rounding to binary leaves.
    pub fn compute_activity_range(
        &self,
        row: usize,
        values: &[f64],
        error_factor: f64,
    ) -> (f64, f64) {
        let activity = self.sum_terms(self.get_row(row).iter(), values);
        let (above_lower, lower_error) = activity.subtract_side(self.row_lower[row]);
        let (above_upper, upper_error) = activity.subtract_side(self.row_upper[row]);
        let lower_error = lower_error + bound_side_ambiguity(self.row_lower[row]);
        let upper_error = upper_error + bound_side_ambiguity(self.row_upper[row]);
        (-above_lower - error_factor * lower_error, -above_upper + error_factor * upper_error)
    }

    fn sum_terms(&self, entries: impl Iterator<Item = (usize, f64)>, values: &[f64]) -> DecimalSum {
        let mut sum = DecimalSum::default();
        for (column, coefficient) in entries.filter(|entry| entry.1 != 0.0) {
            sum.add_product(coefficient, values[column], self.is_integer[column]);
        }
        sum
    }

    /// Returns the objective of `values` for the decimal costs, offset included, to within one ulp.
    pub fn compute_objective(&self, values: &[f64]) -> f64 {
        self.sum_objective(values).sum.get_value()
    }

    /// Returns whether the objective of `values` is at most `limit`, as decimal numbers. The only
    /// allowance is for the inaccuracy of continuous values and of costs with over 15 digits.
    pub fn is_objective_within(&self, values: &[f64], limit: f64) -> bool {
        let objective = self.sum_objective(values);
        let (excess, error) = objective.subtract_side(limit);
        let allowance = (1e-9 * objective.inexact_magnitude).min(0.5 * FEASIBILITY_TOLERANCE);
        objective.sum.get_value() <= limit || excess <= allowance + 4.0 * error
    }

    fn sum_objective(&self, values: &[f64]) -> DecimalSum {
        let costs = self.objective.iter().copied().enumerate().take(values.len());
        let mut objective = self.sum_terms(costs.clone(), values);
        objective.add_product(self.objective_offset, 1.0, true);
        // The digits after the 15th are slow to find, and matter only if large terms cancel.
        if objective.inexact_magnitude > (4.0 * objective.sum.get_value().abs()).max(1e8) {
            let terms = costs.clone().map(|(column, cost)| (cost, values[column]));
            for (cost, value) in terms.chain([(self.objective_offset, 1.0)]) {
                if (cost * value).abs() > 1e4 && has_over_15_digits(cost) {
                    objective.sum.error += compute_shortest_residual(cost) * value;
                }
            }
        }
        // Twice the working precision leaves this much of decimal terms that cancel exactly.
        let value = objective.sum.get_value().abs();
        let terms = costs.map(|(column, cost)| (cost * values[column]).abs());
        if value > 0.0 && value < 1e-9 && value <= 1e-28 * terms.sum::<f64>() {
            objective.sum = CompensatedSum::default();
        }
        objective
    }

    fn round_and_check_columns(&self, values: &mut [f64]) -> Vec<Violation> {
        // Keeps the sum of up to 2^32 objective terms finite.
        const MAX_OBJECTIVE_TERM: f64 = 1e290;
        let mut violations = Vec::new();
        for (index, value) in values.iter_mut().enumerate() {
            if self.is_integer[index] && !is_integer(*value) {
                *value = value.round();
            }
            // Normalizes -0.0, so that equal solutions have equal encodings.
            *value += 0.0;
            let (value, lower, upper) =
                (*value, self.column_lower[index], self.column_upper[index]);
            let (kind, limit) = if !value.is_finite()
                || (value * self.objective[index]).abs() > MAX_OBJECTIVE_TERM
            {
                (ViolationKind::NotFinite, 0.0)
            } else if lower - value > FEASIBILITY_TOLERANCE {
                (ViolationKind::ColumnBound, lower)
            } else if value - upper > FEASIBILITY_TOLERANCE {
                (ViolationKind::ColumnBound, upper)
            } else {
                continue;
            };
            violations.push(Violation { kind, index, value, limit });
        }
        violations
    }

    /// Visits only the nonzero columns, which are a few percent of a typical solution.
    fn estimate_rows(&self, values: &[f64]) -> Vec<RowEstimate> {
        let mut estimates = vec![RowEstimate::default(); self.row_count()];
        for (column, &value) in values.iter().enumerate().filter(|&(_, &value)| value != 0.0) {
            let is_fractional = !is_integer(value);
            for (row, coefficient) in self.get_column(column).iter() {
                let estimate = &mut estimates[row];
                estimate.activity += coefficient * value;
                estimate.magnitude += (coefficient * value).abs();
                estimate.has_fractional_factor |= is_fractional | !is_integer(coefficient);
            }
        }
        estimates
    }

    fn is_row_certainly_satisfied(
        &self,
        row: usize,
        estimate: RowEstimate,
        tolerance: f64,
    ) -> bool {
        let RowEstimate { activity, magnitude, has_fractional_factor } = estimate;
        let error = (self.get_row(row).len() + 2) as f64 * f64::EPSILON * magnitude;
        let margin = match (has_fractional_factor, magnitude < EXACT_INTEGER_LIMIT) {
            (false, true) => 0.0,
            (true, true) => error - tolerance,
            (_, false) => return false,
        };
        activity - self.row_lower[row] >= margin && self.row_upper[row] - activity >= margin
    }

    fn check_row(&self, row: usize, values: &[f64]) -> Option<Violation> {
        let mut exact_activity = Some(0i128);
        for (column, coefficient) in self.get_row(row).iter() {
            let value = values[column];
            let is_integer_term = self.is_integer[column] && coefficient.fract() == 0.0;
            exact_activity = exact_activity
                .filter(|_| is_integer_term && coefficient.abs().max(value.abs()) < 1e38)
                .and_then(|sum| sum.checked_add((coefficient as i128).checked_mul(value as i128)?));
        }
        let (lower, upper) = (self.row_lower[row], self.row_upper[row]);
        let (meets_lower, meets_upper) = match exact_activity {
            Some(activity) => (activity >= lower.ceil() as i128, activity <= upper.floor() as i128),
            None => {
                // The last factor admits a violation of 1e-6 in decimal, as that of 3 * 0.333333 >= 1.
                let tolerance = FEASIBILITY_TOLERANCE * (1.0 + 1e-9);
                let (lowest_change, highest_change) = self.compute_activity_range(row, values, 1.0);
                (lowest_change <= tolerance, highest_change >= -tolerance)
            }
        };
        (!(meets_lower && meets_upper)).then(|| {
            let limit = if meets_lower { upper } else { lower };
            let value = self.compute_activity(row, values);
            Violation { kind: ViolationKind::Row, index: row, value, limit }
        })
    }
}

impl Model {
    /// Verifies a user's solution, and returns its objective in the model's own sense. Unlike
    /// [`Problem::verify_solution`], it reports fractional values instead of only rounding them.
    pub fn check_solution(&self, values: &[f64]) -> Result<f64, Vec<Violation>> {
        let mut rounded = values.to_vec();
        let result = self.problem.verify_as_normalized(&mut rounded);
        let mut violations: Vec<Violation> = (values.iter().zip(&rounded).enumerate())
            .filter(|(_, (value, rounded))| (*value - *rounded).abs() > FILE_INTEGRALITY_TOLERANCE)
            .map(|(index, (&value, &limit))| Violation {
                kind: ViolationKind::Integrality,
                index,
                value,
                limit,
            })
            .collect();
        match result {
            Ok(objective) if violations.is_empty() => Ok(self.sense.convert_objective(objective)),
            _ => {
                violations.extend(result.err().unwrap_or_default());
                Err(violations)
            }
        }
    }

    /// Returns the name of the violated row or column.
    pub fn get_violation_name(&self, violation: &Violation) -> &str {
        match violation.kind {
            ViolationKind::Length => "",
            ViolationKind::Row => &self.row_names[violation.index],
            _ => &self.column_names[violation.index],
        }
    }

    /// Returns one line such as `row cover_7: activity 0 is below its lower bound 1`.
    pub fn describe_violation(&self, violation: &Violation) -> String {
        violation.describe(self.get_violation_name(violation))
    }
}
