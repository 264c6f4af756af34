//! Tightens column bounds from single rows.

use shunter_model::EXACT_INTEGER_LIMIT;

use crate::{
    Mode,
    activity::{BOUND_LIMIT, NEGLIGIBLE_ERROR, RowActivity, is_unbounded_term},
    number::{Decimal, Number, SplitSum},
    working::{Outcome, WorkingProblem},
};

impl WorkingProblem<'_> {
    /// Intersects the bounds of `column` with `lower..=upper`, which must not be disjoint from
    /// them, and calls [`Self::fix_column`] if that fixes it.
    pub fn tighten_bounds(&mut self, column: usize, lower: f64, upper: f64) {
        let (old_lower, old_upper) = (self.columns[column].lower, self.columns[column].upper);
        let lower = lower.clamp(old_lower, old_upper) + 0.0;
        let upper = upper.clamp(lower, old_upper) + 0.0;
        if self.is_range_negligible(column, upper - lower) {
            let value = match (lower == old_lower, upper == old_upper) {
                (true, _) => lower,
                (_, true) => upper,
                _ => lower.midpoint(upper),
            };
            return self.fix_column(column, Number { value, error: upper - lower });
        }
        self.set_bounds(column, (lower, upper));
    }

    /// Returns whether moving `column` by `range` changes no row and no cost by more than `NEGLIGIBLE_ERROR`.
    fn is_range_negligible(&self, column: usize, range: f64) -> bool {
        range <= 0.0
            || range * self.columns[column].cost.abs().max(1.0) <= NEGLIGIBLE_ERROR
                && self
                    .iterate_column(column)
                    .all(|(_, value)| range * value.abs() <= NEGLIGIBLE_ERROR)
    }

    pub fn tighten_column_bounds(&mut self, row: usize, activity: &RowActivity) -> Outcome {
        if self.rows[row].length == 1 && self.absorb_continuous_singleton(row) {
            return Ok(());
        }
        // Fixing a column shifts the sides, so all bounds are computed before the first is applied.
        for (column, lower, upper, is_absorbed) in self.find_bound_changes(row, activity)? {
            self.reasons.push((column as u32, row as u32));
            if is_absorbed {
                let coefficient = self.iterate_row(row).next().map_or(1.0, |entry| entry.1);
                self.has_removed_inexact_row |=
                    self.get_exact_singleton_bounds(row, coefficient).is_none();
                self.remove_row(row);
            }
            self.tighten_bounds(column, lower, upper);
        }
        Ok(())
    }

    /// Returns `(column, lower, upper, whether these replace the row)` for the bounds that `row` tightens.
    pub fn find_bound_changes(
        &self,
        row: usize,
        activity: &RowActivity,
    ) -> Outcome<Vec<(usize, f64, f64, bool)>> {
        let (mut changes, mut slacks) = (Vec::new(), [None; 2]);
        for entry @ (column, _) in self.iterate_row(row) {
            let state = &self.columns[column];
            let is_singleton = self.rows[row].length == 1 && state.is_integral();
            let mut is_absorbed = is_singleton;
            let (lower, upper) = if state.is_integral() {
                let exact_bounds = self.get_exact_singleton_bounds(row, entry.1);
                // Other bounds are rounded outward, and a count verifies only points near the side of a row.
                is_absorbed &= exact_bounds.is_some() || self.mode != Mode::CountPreserving;
                let bounds = exact_bounds
                    .unwrap_or_else(|| self.get_implied_bounds(row, activity, entry, true));
                if bounds.0.max(state.lower) > bounds.1.min(state.upper) {
                    return Err(self.create_conflict(row));
                }
                bounds
            } else {
                self.get_continuous_bounds(row, activity, entry, &mut slacks)
            };
            let (lower, upper) = if is_singleton {
                (lower, upper)
            } else {
                self.filter_bounds(column, lower, upper)
            };
            if is_absorbed || lower > state.lower || upper < state.upper {
                changes.push((column, lower, upper, is_absorbed));
            }
        }
        Ok(changes)
    }

    fn get_exact_singleton_bounds(&self, row: usize, coefficient: f64) -> Option<(f64, f64)> {
        self.get_unit_singleton_bounds(row, coefficient)
            .or_else(|| self.get_decimal_singleton_bounds(row, coefficient))
    }

    /// Returns the bounds that a row with one unit `coefficient` and integer sides gives its integer column.
    /// Unlike derived bounds, they have no rounding error.
    fn get_unit_singleton_bounds(&self, row: usize, coefficient: f64) -> Option<(f64, f64)> {
        let (lower, upper) = (self.rows[row].lower, self.rows[row].upper);
        let is_exact = self.rows[row].length == 1
            && coefficient.abs() == 1.0
            && self.rows[row].error < 1.0
            && [lower, upper].into_iter().all(|side| {
                side.is_infinite() || side.fract() == 0.0 && side.abs() < EXACT_INTEGER_LIMIT
            });
        is_exact.then_some(if coefficient > 0.0 { (lower, upper) } else { (-upper, -lower) })
    }

    /// As [`Self::get_unit_singleton_bounds`], for decimal numbers.
    fn get_decimal_singleton_bounds(&self, row: usize, coefficient: f64) -> Option<(f64, f64)> {
        if self.rows[row].length != 1 || !self.is_row_exact(row) {
            return None;
        }
        let divisor = Decimal::from_float(coefficient.abs())?;
        let compute_bound = |sign: f64| {
            let side = self.rows[row].get_side(sign);
            if side.is_infinite() {
                return Some(side);
            }
            let bound = Decimal::from_float(side)?.divide_to_floor(divisor) as f64;
            (bound.abs() < EXACT_INTEGER_LIMIT).then_some(bound)
        };
        Some((0.0 - compute_bound(-coefficient)?, compute_bound(coefficient)?))
    }

    /// Replaces a row of one continuous column by bounds.
    fn absorb_continuous_singleton(&mut self, row: usize) -> bool {
        let (column, coefficient) = self.iterate_row(row).next().expect("the row has length 1");
        let (state, error) = (&self.columns[column], self.rows[row].error);
        if state.is_integral() {
            return false;
        }
        let bounds = [-coefficient, coefficient].map(|sign| {
            Number::from(self.rows[row].get_side(sign)).add_error(error) / coefficient.abs()
        });
        let [negated_lower, upper] = bounds.map(Number::get_upper_bound);
        // The search decides on a conflict that is within the rounding error.
        if state.lower.max(-negated_lower) > state.upper.min(upper)
            || !self.can_round_bounds(column, bounds)
        {
            return false;
        }
        self.reasons.push((column as u32, row as u32));
        self.remove_row(row);
        self.tighten_bounds(column, -negated_lower, upper);
        true
    }

    /// Returns the bounds that `row` implies for a continuous column, exactly if they are decimal.
    /// `slacks` caches the finite part of the slack of each side.
    fn get_continuous_bounds(
        &self,
        row: usize,
        activity: &RowActivity,
        (column, coefficient): (usize, f64),
        slacks: &mut [Option<Number>; 2],
    ) -> (f64, f64) {
        let state = &self.columns[column];
        let [negated_lower, upper] = [-1.0, 1.0].map(|direction: f64| {
            let sign = direction * coefficient.signum();
            let (minimum, maximum) = state.get_term_range(sign * coefficient);
            let residual = activity.get_minimum(sign).get_residual_bound(minimum);
            if self.rows[row].get_side(sign) - residual >= maximum {
                return f64::INFINITY;
            }
            let slack = *slacks[usize::from(sign > 0.0)]
                .get_or_insert_with(|| self.compute_finite_slack(row, sign));
            self.derive_continuous_bound((column, sign * coefficient), slack)
        });
        (-negated_lower, upper)
    }

    /// Returns the upper bound on `signum(coefficient) * x` in an inequality with the finite `slack`.
    pub fn derive_continuous_bound(
        &self,
        (column, coefficient): (usize, f64),
        slack: Number,
    ) -> f64 {
        let minimizer = self.columns[column].get_minimizer(coefficient);
        let is_unbounded = is_unbounded_term(coefficient * minimizer);
        let reference = if is_unbounded { 0.0 } else { coefficient.signum() * minimizer };
        (slack / coefficient.abs() + reference).get_upper_bound()
    }

    /// Returns the largest slack of `sign * a x <= side` without its infinite terms, with the error of `row`.
    pub fn compute_finite_slack(&self, row: usize, sign: f64) -> Number {
        let state = &self.rows[row];
        -self.sum_finite_minimum_terms(row, sign, -state.get_side(sign)).add_error(state.error)
    }

    /// Returns the minimum of `constant + sign * a x` without its infinite terms.
    pub fn sum_finite_minimum_terms(&self, row: usize, sign: f64, constant: f64) -> Number {
        self.sum_finite_minima(self.iterate_row(row), sign, constant)
    }

    /// As [`Self::sum_finite_minimum_terms`], for a row with `entries`.
    pub fn sum_finite_minima(
        &self,
        entries: impl Iterator<Item = (usize, f64)>,
        sign: f64,
        constant: f64,
    ) -> Number {
        let mut sum = SplitSum::default();
        sum.add_term(constant.into());
        for (column, value) in entries {
            let bound = self.columns[column].get_minimizer(sign * value);
            if bound != 0.0 && !is_unbounded_term(bound * sign * value) {
                sum.add_term(Number::from(bound) * (sign * value));
            }
        }
        sum.compute_total()
    }

    /// Discards implied bounds that gain too little. They would converge slowly and leave tiny
    /// domains, which amplify the LP tolerance.
    pub fn filter_bounds(&self, column: usize, lower: f64, upper: f64) -> (f64, f64) {
        let state = &self.columns[column];
        let (lower, upper) = (lower.max(state.lower), upper.min(state.upper));
        if !state.is_integral() && upper - lower < 1e-3 {
            let range = (upper - state.lower).min(state.upper - lower);
            let is_fixed = self.is_range_negligible(column, range.abs());
            return if is_fixed { (lower, upper) } else { (state.lower, state.upper) };
        }
        let range = state.upper - state.lower;
        let filter = |new: f64, old: f64| {
            let scale = if range.is_finite() { range } else { old.abs().clamp(1.0, BOUND_LIMIT) };
            let is_small_integer = state.is_integral() && scale <= 1000.0 && range.is_finite();
            let is_useful = is_small_integer || (new - old).abs() >= 0.05 * scale;
            if is_useful && new.abs() <= BOUND_LIMIT { new } else { old }
        };
        (filter(lower, state.lower), filter(upper, state.upper))
    }
}
