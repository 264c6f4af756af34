//! Bounds on columns and row activities that hold for every feasible point.

use std::collections::{BTreeMap, HashMap};

use shunter_model::{Logic, Problem, is_integer, multiply_decimals_exactly};
use shunter_propagate::{ImpliedBounds, Slack, derive_bound};

use crate::derivations::{BoundId, BoundStep, PairBound};

/// Propagation also tries to replace a stated bound beyond this magnitude.
const LARGE_BOUND: f64 = 1e4;

pub(crate) struct ColumnBounds {
    pub lower: Vec<f64>,
    pub upper: Vec<f64>,
}

/// Returns the strongest equivalent of `direction * activity <= direction * side`.
pub(crate) fn round_side(side: f64, direction: f64, has_integer_activity: bool) -> f64 {
    if has_integer_activity { direction * (direction * side).floor() } else { side }
}

impl ColumnBounds {
    pub fn copy_bounds(problem: &Problem) -> Self {
        Self { lower: problem.column_lower.to_vec(), upper: problem.column_upper.to_vec() }
    }

    /// Propagates the rows of `problem`, and appends what each row has tightened to `steps`.
    pub fn derive_bounds(problem: &Problem, steps: &mut Vec<BoundStep>) -> Self {
        let mut bounds = Self::copy_bounds(problem);
        // Propagation replaces only infinite bounds.
        for limit in [LARGE_BOUND, f64::INFINITY] {
            let drop_large = |values: &[f64], direction: f64| {
                let drop_value =
                    |&x: &f64| if direction * x > limit { direction * f64::INFINITY } else { x };
                values.iter().map(drop_value).collect()
            };
            let (column_lower, column_upper) =
                (drop_large(&bounds.lower, -1.0), drop_large(&bounds.upper, 1.0));
            let widened = Problem { column_lower, column_upper, ..problem.clone() };
            let record_step =
                |row, column, is_upper| steps.push(BoundStep { row, bound: (column, is_upper) });
            let implied = ImpliedBounds::compute_with_trace(&widened, f64::INFINITY, record_step);
            for column in 0..problem.column_count() {
                bounds.tighten_bound(problem, column, -1.0, -implied.lower[column]);
                bounds.tighten_bound(problem, column, 1.0, implied.upper[column]);
            }
        }
        bounds
    }

    /// Returns an upper bound on `direction * x`.
    pub fn get_extent(&self, column: usize, direction: f64) -> f64 {
        if direction > 0.0 { self.upper[column] } else { -self.lower[column] }
    }

    /// Rounds `extent` outward to an integer, so that it is exact as a coefficient.
    fn tighten_bound(&mut self, problem: &Problem, column: usize, direction: f64, extent: f64) {
        let extent = if problem.is_integer[column] { extent.round() } else { extent.ceil() };
        if extent.is_finite() && extent < self.get_extent(column, direction) {
            let bounds = if direction > 0.0 { &mut self.upper } else { &mut self.lower };
            bounds[column] = direction * extent;
        }
    }

    /// Derives `x <= 9` from `z = 0 -> x <= 0` and `z = 1 -> x <= 9`.
    pub fn apply_indicator_pairs(
        &mut self,
        problem: &Problem,
        logic: &Logic,
    ) -> BTreeMap<BoundId, PairBound> {
        let (mut extents, mut pair_bounds) = (HashMap::new(), BTreeMap::new());
        for indicator in &logic.indicators {
            let row = problem.get_row(indicator.row);
            let Some((column, value)) = row.iter().next().filter(|_| row.len() == 1) else {
                continue;
            };
            let sides = [(-value, -indicator.lower), (value, indicator.upper)];
            for (coefficient, side) in sides.into_iter().filter(|(_, side)| side.is_finite()) {
                let slack = Slack::compute(side, std::iter::empty()).get_upper_bound();
                let key = (indicator.condition.column, column, coefficient > 0.0);
                let pair = extents.entry(key).or_insert([(f64::INFINITY, indicator.row); 2]);
                let entry = &mut pair[usize::from(indicator.condition.value)];
                let extent = derive_bound(0.0, coefficient.abs(), slack, false);
                if extent < entry.0 {
                    *entry = (extent, indicator.row);
                }
                let previous_extent = self.get_extent(column, coefficient);
                self.tighten_bound(problem, column, coefficient.signum(), pair[0].0.max(pair[1].0));
                if self.get_extent(column, coefficient) < previous_extent {
                    let stated = if key.2 { &problem.column_upper } else { &problem.column_lower };
                    let bound =
                        PairBound { rows: pair.map(|entry| entry.1), stated_value: stated[column] };
                    pair_bounds.insert((column, key.2), bound);
                }
            }
        }
        pair_bounds
    }

    /// Returns an upper bound on `coefficient * x`.
    pub fn bound_term(&self, column: usize, coefficient: f64) -> f64 {
        coefficient.abs() * self.get_extent(column, coefficient)
    }

    /// Returns an integer or infinite upper bound on `direction * (activity - side)`.
    pub fn bound_excess(&self, entries: &[(usize, f64)], direction: f64, side: f64) -> f64 {
        if side.is_infinite() {
            return f64::NEG_INFINITY;
        }
        let terms =
            entries.iter().map(|&(column, value)| self.bound_term(column, direction * value));
        let terms = terms.chain([-direction * side]);
        let error =
            (entries.len() + 3) as f64 * f64::EPSILON * terms.clone().map(f64::abs).sum::<f64>();
        // A product such as 6 * 7.666666666666667 is an integer only after its rounding.
        let is_product_exact = |&(column, value): &(usize, f64)| {
            let (factor, extent) = (value.abs(), self.get_extent(column, direction * value));
            is_integer(factor) && is_integer(extent)
                || multiply_decimals_exactly(factor, extent) == Some(factor * extent)
        };
        let is_exact =
            error < 0.5 && terms.clone().all(is_integer) && entries.iter().all(is_product_exact);
        (terms.sum::<f64>() + if is_exact { 0.0 } else { error }).ceil()
    }
}
