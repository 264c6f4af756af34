//! Bonami's membership LP, in the form of a direction.
//!
//! If `split * x` has the fractional part `f`, then `x` is in the hull of both sides of the split if and
//! only if there is a direction `d` with `split * d = 1` for which `x - f d` and `x + (1 - f) d` are
//! feasible. The LP maximizes `split * d`. A column at a bound cannot move, and is left out.

use super::tableau::Tableau;
use crate::{
    clusters::Cluster,
    point::{Point, Variable},
};

/// Each row gets this share of the sum of its absolute coefficients as further slack. That covers the
/// inaccuracy of the point, and penalizes the multipliers of long rows.
const RELATIVE_SLACK: f64 = 5e-4;
const DIRECTION_LIMIT: f64 = 1e6;
const MIN_FRACTIONALITY: f64 = 0.02;

/// The variables are the columns of the window, followed by the activities of its rows.
pub struct MembershipLp<'a> {
    window: &'a Cluster,
    variables: Vec<Variable>,
    slacks: Vec<f64>,
    tableau: Tableau,
    /// By variable: the aggregation of the rows with the last multipliers.
    combination: Vec<f64>,
}

impl<'a> MembershipLp<'a> {
    pub fn new(point: &Point, window: &'a Cluster) -> Self {
        let columns = window.columns.iter().map(|&column| point.variables[column]);
        let variables: Vec<_> =
            columns.chain(window.rows.iter().map(|&row| *point.get_row_variable(row))).collect();
        let width = window.columns.len();
        let (mut matrix, mut slacks) = (vec![0.0; window.rows.len() * width], vec![0.0; width]);
        for (&row, entries) in window.rows.iter().zip(matrix.chunks_mut(width)) {
            for (column, value) in window.support.get_vector(row).iter() {
                window.positions[column].inspect(|&position| entries[position as usize] = value);
            }
            let norm: f64 = point.problem.get_row(row).values.iter().map(|value| value.abs()).sum();
            slacks.push(RELATIVE_SLACK * norm);
        }
        Self {
            window,
            variables,
            slacks,
            tableau: Tableau::new(matrix, width),
            combination: Vec::new(),
        }
    }

    /// Returns the coefficients of the sum of `columns` by variable.
    pub fn create_split(&self, columns: &[usize]) -> Vec<f64> {
        let mut split = vec![0.0; self.variables.len()];
        let positions = columns.iter().filter_map(|&column| self.window.positions[column]);
        positions.for_each(|position| split[position as usize] = 1.0);
        split
    }

    /// Returns `(row, multiplier)` pairs if the point may be outside the hull of `split`.
    pub fn find_multipliers(
        &mut self,
        split: &[f64],
        should_stop: &dyn Fn() -> bool,
    ) -> Option<Vec<(usize, f64)>> {
        let value: f64 =
            split.iter().zip(&self.variables).map(|(weight, state)| weight * state.value).sum();
        let fraction = value - value.floor();
        if fraction.min(1.0 - fraction) < MIN_FRACTIONALITY || should_stop() {
            return None;
        }
        let (down_scale, up_scale) = (1.0 / fraction, 1.0 / (1.0 - fraction));
        let get_range = |(state, slack): (&Variable, &f64)| {
            let below = (state.value - state.lower).clamp(0.0, DIRECTION_LIMIT) + slack;
            let above = (state.upper - state.value).clamp(0.0, DIRECTION_LIMIT) + slack;
            [(below * up_scale).min(above * down_scale), (above * up_scale).min(below * down_scale)]
        };
        let ranges: Vec<_> = self.variables.iter().zip(&self.slacks).map(get_range).collect();
        self.combination = self.tableau.maximize_below(split, &ranges, 1.0 - 1e-4, should_stop)?;
        let multipliers =
            self.combination[self.window.columns.len()..].iter().map(|weight| -weight);
        let multipliers = self.window.rows.iter().copied().zip(multipliers);
        Some(multipliers.filter(|entry| entry.1.abs() > 1e-9).collect())
    }

    /// Replaces `split` with the one that the rounding of the last multipliers amounts to. Returns
    /// whether that changed the coefficient of a column.
    pub fn strengthen_split(&mut self, split: &mut Vec<f64>) -> bool {
        // Each variable is measured from its closest bound.
        let measure_term = |(index, state): (usize, &Variable)| {
            let sign =
                if state.value - state.lower <= state.upper - state.value { 1.0 } else { -1.0 };
            (sign * self.combination[index], sign)
        };
        let terms: Vec<(f64, f64)> = self.variables.iter().enumerate().map(measure_term).collect();
        let terms = || terms.iter().zip(&self.variables);
        let side: f64 = terms()
            .map(|(term, state)| term.0 * state.get_bound_distance().min(DIRECTION_LIMIT))
            .sum();
        let threshold = side - side.floor() + 1e-7;
        let round_term = |(&(weight, sign), state): (&(f64, f64), &Variable)| {
            if state.is_integral { sign * (weight - threshold).ceil() } else { 0.0 }
        };
        let (old, column_count) = (
            std::mem::replace(split, terms().map(round_term).collect()),
            self.window.columns.len(),
        );
        old[..column_count] != split[..column_count]
    }
}
