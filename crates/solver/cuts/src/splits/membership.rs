//! Bonami's membership LP, in the form of a direction.
//!
//! If `split * x` has the fractional part `f`, then `x` is in the hull of both sides of the split if and
//! only if there is a direction `d` with `split * d = 1` for which `x - f d` and `x + (1 - f) d` are
//! feasible. The LP maximizes `split * d`. A column at a bound cannot move, and is left out.

use super::{lattice::Split, tableau::Tableau};
use crate::{
    clusters::Cluster,
    point::{Point, Variable},
};

/// Each row gets this share of the sum of its absolute coefficients as further slack. That covers the
/// inaccuracy of the point, and penalizes the multipliers of long rows.
const RELATIVE_SLACK: f64 = 5e-4;
const DIRECTION_LIMIT: f64 = 1e6;
const MIN_FRACTIONALITY: f64 = 0.02;
/// Just below 1, which a single choice row already proves.
const OPTIMUM_LIMIT: f64 = 1.0 - 1e-4;

/// The variables are the columns of the window, followed by the activities of its rows.
pub struct MembershipLp<'a> {
    window: &'a Cluster,
    variables: Vec<Variable>,
    slacks: Vec<f64>,
    tableau: Tableau,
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
        Self { window, variables, slacks, tableau: Tableau::new(matrix, width) }
    }

    /// Returns `(row, multiplier)` pairs if the point is outside the hull of the split on `terms`.
    pub fn find_multipliers(
        &mut self,
        terms: &Split,
        should_stop: &dyn Fn() -> bool,
    ) -> Option<Vec<(usize, f64)>> {
        let (mut split, mut value) = (vec![0.0; self.variables.len()], 0.0f64);
        for &(position, coefficient) in terms {
            split[position] = coefficient;
            value += coefficient * self.variables[position].value;
        }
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
        let combination =
            self.tableau.maximize_below(&split, &ranges, OPTIMUM_LIMIT, should_stop)?;
        let multipliers = combination[self.window.columns.len()..].iter().map(|weight| -weight);
        let multipliers = self.window.rows.iter().copied().zip(multipliers);
        Some(multipliers.filter(|entry| entry.1.abs() > 1e-9).collect())
    }
}
