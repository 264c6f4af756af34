//! Maps columns to integer variables, and sums of columns to sums with integer weights.

use shunter_model::Problem;
use shunter_presolve::find_integral_scale;
use shunter_propagate::{ImpliedBounds, get_representation_error, get_rounding_error_factor};

use super::Formula;
use crate::literal::{MAX_BOUND, Term, View};

/// A domain that is wider than [`MAX_BOUND`] is truncated to this width.
const TRUNCATED_WIDTH: f64 = (1 << 22) as f64;
const MAX_OFFSET: f64 = 1e15;
/// No scaled sum has a larger magnitude.
pub(super) const MAX_ACTIVITY: f64 = (1u64 << 58) as f64;
/// A limit of this magnitude is redundant or infeasible.
pub(crate) const INFINITE_LIMIT: i64 = 1 << 61;

/// A column has the value `offset + variable`, with `0 <= variable <= width`.
pub(super) struct Columns {
    pub offsets: Vec<f64>,
    pub widths: Vec<i32>,
    /// The variables represent an optimal point, unless the optimum is at least this high.
    pub objective_limit: f64,
}

/// `factor` times a sum of columns is within `error` of `constant` plus the sum of `terms`.
pub(super) struct ScaledSum {
    pub terms: Vec<Term>,
    pub factor: f64,
    pub constant: i64,
    pub error: f64,
}

impl Columns {
    pub fn new(problem: &Problem, is_implied_integer: &[bool]) -> Option<Self> {
        let (mut lower, mut upper) = (problem.column_lower.to_vec(), problem.column_upper.to_vec());
        let is_wide = |lower: f64, upper: f64| upper - lower > f64::from(MAX_BOUND);
        let has_wide_column = |lower: &[f64], upper: &[f64]| {
            lower.iter().zip(upper).any(|(&lower, &upper)| is_wide(lower, upper))
        };
        if has_wide_column(&lower, &upper) {
            ImpliedBounds { lower, upper, .. } = ImpliedBounds::compute(problem, f64::INFINITY);
        }
        let lowest_objective = bound_objective(problem, &lower, &upper);
        let mut columns =
            Self { offsets: Vec::new(), widths: Vec::new(), objective_limit: f64::INFINITY };
        let wide_costs = (0..lower.len()).filter(|&column| {
            is_wide(lower[column], upper[column]) && problem.objective[column] != 0.0
        });
        let lowest_cost =
            wide_costs.map(|column| problem.objective[column].abs()).fold(f64::INFINITY, f64::min);
        // A limit on the objective also bounds the columns without a cost that rows tie to those with one.
        let assumed_limit = lowest_objective + 0.5 * TRUNCATED_WIDTH * lowest_cost;
        if assumed_limit.is_finite() {
            let implied = ImpliedBounds::compute(problem, assumed_limit);
            if implied
                .lower
                .iter()
                .zip(&implied.upper)
                .all(|(lower, upper)| lower.ceil() <= upper.floor())
            {
                (lower, upper, columns.objective_limit) =
                    (implied.lower, implied.upper, assumed_limit);
            }
        }
        for column in 0..problem.column_count() {
            let (lower, upper, cost) =
                (lower[column].ceil(), upper[column].floor(), problem.objective[column]);
            let (mut offset, mut width, mut limit) = (lower, upper - lower, f64::INFINITY);
            if is_wide(lower, upper) {
                width = TRUNCATED_WIDTH;
                offset = (-0.5 * width).min(upper - width).max(lower);
                let has_cheap_end =
                    (cost > 0.0 && offset == lower) || (cost < 0.0 && offset + width == upper);
                // A point beyond the truncated domain pays for its whole width. Half of it covers the rounding.
                limit = match has_cheap_end {
                    true => (lowest_objective + 0.5 * width * cost.abs()).next_down(),
                    false => f64::NEG_INFINITY,
                };
            }
            if !problem.is_integer[column] && is_implied_integer.get(column) != Some(&true) {
                limit = f64::NEG_INFINITY;
            }
            if !(width >= 0.0 && offset.abs() <= MAX_OFFSET) {
                return None;
            }
            columns.offsets.push(offset);
            columns.widths.push(width as i32);
            columns.objective_limit = columns.objective_limit.min(limit);
        }
        Some(columns)
    }

    /// Scales decimal coefficients exactly if the sum then stays within `max_activity`, and otherwise rounds them.
    pub fn scale_sum(
        &self,
        entries: impl Iterator<Item = (usize, f64)> + Clone,
        max_activity: f64,
    ) -> Option<ScaledSum> {
        let get_extent =
            |column: usize| (self.offsets[column].abs() + f64::from(self.widths[column])).max(1.0);
        let magnitude: f64 =
            entries.clone().map(|(column, value)| value.abs() * get_extent(column)).sum();
        let exact_scale = find_integral_scale(entries.clone().map(|entry| entry.1))
            .filter(|(denominator, divisor)| magnitude * denominator / divisor <= max_activity)
            .or((magnitude == 0.0).then_some((1.0, 1.0)));
        let (multiplier, divisor) = exact_scale.unwrap_or_else(|| {
            (2f64.powi((max_activity / magnitude).log2().floor().min(2000.0) as i32), 2.0)
        });
        let mut sum =
            ScaledSum { terms: Vec::new(), factor: multiplier / divisor, constant: 0, error: 0.0 };
        if !sum.factor.is_normal() {
            return None;
        }
        for (column, value) in entries {
            let weight = (value * multiplier / divisor).round() as i64;
            sum.constant += weight * self.offsets[column] as i64;
            if exact_scale.is_none() {
                sum.error += (1.0 + f64::EPSILON * weight.abs() as f64) * get_extent(column);
            }
            if weight != 0 && self.widths[column] > 0 {
                sum.terms.push(Term::from_coefficient(View::from_variable(column), weight));
            }
        }
        Some(sum)
    }
}

/// Returns a lower bound on the objective within the column bounds `lower` and `upper`.
fn bound_objective(problem: &Problem, lower: &[f64], upper: &[f64]) -> f64 {
    let costs = problem.objective.iter().enumerate().filter(|entry| *entry.1 != 0.0);
    let terms = costs.map(|(column, cost)| (cost * lower[column]).min(cost * upper[column]));
    let terms = terms.chain([problem.objective_offset]);
    let error =
        get_rounding_error_factor(lower.len() + 4) * terms.clone().map(f64::abs).sum::<f64>();
    (terms.sum::<f64>() - error).max(f64::NEG_INFINITY)
}

impl ScaledSum {
    /// Returns the scale of the negated sum, without terms.
    pub fn negate(&self) -> Self {
        Self { terms: Vec::new(), constant: -self.constant, ..*self }
    }

    /// Returns a limit on the sum of `terms` that holds wherever the sum of columns is at most `limit`.
    pub fn scale_limit(&self, limit: f64) -> i64 {
        self.scale_limit_with_error(limit, self.error)
    }

    /// As [`Self::scale_limit`], if `error` holds in place of [`Self::error`] near `limit`.
    pub fn scale_limit_with_error(&self, limit: f64, error: f64) -> i64 {
        let scaled = limit * self.factor;
        if scaled.abs() >= INFINITE_LIMIT as f64 {
            return INFINITE_LIMIT * scaled.signum() as i64;
        }
        let is_exact =
            self.factor == 1.0 && self.error == 0.0 && get_representation_error(limit) == 0.0;
        let error = if is_exact { 0.0 } else { error + 4.0 * f64::EPSILON * scaled.abs() };
        ((scaled + error).floor() as i64).min(INFINITE_LIMIT) - self.constant
    }
}

impl Formula {
    pub(crate) fn convert_to_columns(&self, values: &[i32]) -> Vec<f64> {
        self.columns
            .offsets
            .iter()
            .zip(values)
            .map(|(offset, &value)| offset + f64::from(value))
            .collect()
    }

    /// Returns `None` unless the formula has to admit the feasible point `columns`.
    pub(crate) fn convert_exactly(&self, columns: &[f64]) -> Option<Vec<i32>> {
        let values = self.convert_from_columns(columns);
        let is_exact = self
            .convert_to_columns(&values)
            .iter()
            .zip(columns)
            .all(|(value, column)| (value - column).abs() <= 1e-9);
        is_exact.then_some(values)
    }

    /// Returns the nearest assignment, which can violate rows.
    pub(crate) fn convert_from_columns(&self, values: &[f64]) -> Vec<i32> {
        let Columns { offsets, widths, .. } = &self.columns;
        let convert_value = |column: usize| {
            ((values[column] - offsets[column]).round() as i32).clamp(0, widths[column])
        };
        let mut assignment = Vec::from_iter((0..offsets.len()).map(convert_value));
        for (definition, &upper) in self.definitions.iter().zip(&self.upper_bounds[offsets.len()..])
        {
            assignment.push(definition.evaluate(&assignment).clamp(0, upper.into()) as i32);
        }
        assignment
    }
}
