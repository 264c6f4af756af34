//! Reductions that read one row: redundancy, bound tightening, coefficient tightening and scaling.

use num_integer::gcd;

use crate::{
    activity::{
        BOUND_LIMIT, EPSILON, EXACT_LIMIT, FEASIBILITY_TOLERANCE, RowActivity, is_integer,
        round_down, round_up,
    },
    working::{Outcome, WorkingProblem},
};

/// Multipliers that make the usual decimal and fractional coefficients integral.
const DENOMINATORS: [f64; 4] = [1.0, 60.0, 6720.0, 240_000.0];

/// Returns a multiplier that turns `values` into coprime integers, up to representation error.
pub fn find_integral_scale(values: impl Iterator<Item = f64> + Clone) -> Option<(f64, f64)> {
    DENOMINATORS.into_iter().find_map(|denominator| {
        let mut divisor = 0;
        for value in values.clone().map(|value| value.abs() * denominator) {
            let is_close =
                || denominator > 1.0 && (value - value.round()).abs() <= 4e-16 * value.min(1e9);
            if value >= EXACT_LIMIT || !is_integer(value) && !is_close() {
                return None;
            } else if divisor != 1 {
                divisor = gcd((value + 0.5) as u64, divisor);
            }
        }
        (divisor > 0).then_some((denominator, divisor as f64))
    })
}

impl WorkingProblem<'_> {
    pub fn reduce_dirty_rows(&mut self, work_limit: u64) -> Outcome {
        for row in 0..self.rows.len() {
            if self.is_row_active[row] && std::mem::take(&mut self.rows[row].is_dirty) {
                self.reduce_row(row)?;
                if self.should_stop(work_limit) {
                    break;
                }
            }
        }
        Ok(())
    }

    /// Applies the first reduction that succeeds. Each one marks the row dirty again.
    fn reduce_row(&mut self, row: usize) -> Outcome {
        self.normalize_integer_row(row)?;
        let activity = self.compute_activity(row);
        let (mut lower, mut upper) = (self.rows[row].lower, self.rows[row].upper);
        let (minimum, maximum) =
            (-activity.get_maximum_bound(-1.0), activity.get_maximum_bound(1.0));
        if minimum > upper + FEASIBILITY_TOLERANCE || maximum < lower - FEASIBILITY_TOLERANCE {
            return Err(self.create_conflict(row));
        }
        let is_redundant = (minimum >= lower - EPSILON, maximum <= upper + EPSILON);
        if self.rows[row].length == 0 || is_redundant == (true, true) {
            self.remove_row(row);
            return Ok(());
        }
        let change_count = self.change_count;
        let slack = (upper - minimum).min(maximum - lower);
        if activity.largest_term_range > slack.min(f64::MAX) {
            self.tighten_column_bounds(row, &activity)?;
        }
        if self.change_count != change_count {
            return Ok(());
        }
        // An equality is more useful than the inequality that remains without its redundant side.
        if lower != upper {
            lower = if is_redundant.0 { f64::NEG_INFINITY } else { lower };
            upper = if is_redundant.1 { f64::INFINITY } else { upper };
            if (lower, upper) != (self.rows[row].lower, self.rows[row].upper) {
                self.set_sides(row, lower, upper);
            }
        }
        if lower.is_infinite() != upper.is_infinite() {
            self.tighten_coefficients(row, &activity, if upper.is_finite() { 1.0 } else { -1.0 });
        }
        Ok(())
    }

    /// Scales a row of integer columns to coprime integer coefficients, and rounds its sides.
    fn normalize_integer_row(&mut self, row: usize) -> Outcome {
        if !self.iterate_row(row).all(|(column, _)| self.columns[column].is_integral()) {
            return Ok(());
        }
        let values = self.iterate_row(row).map(|(_, value)| value);
        let Some((denominator, divisor)) = find_integral_scale(values) else { return Ok(()) };
        let old_sides = (self.rows[row].lower, self.rows[row].upper);
        // The sides carry the representation error of a decimal fraction.
        let scale_side = |side: f64| {
            let tolerance = if denominator > 1.0 { 4e-16 * side.abs() } else { 0.0 };
            round_down((side + tolerance) * denominator / divisor, divisor / denominator)
        };
        let scale_side = |side: f64| if side.is_finite() { scale_side(side) } else { side };
        let (lower, upper) = (0.0 - scale_side(-old_sides.0), scale_side(old_sides.1));
        if lower > upper {
            return Err(self.create_conflict(row));
        }
        if (denominator, divisor) != (1.0, 1.0) {
            for (column, value) in self.iterate_row(row).collect::<Vec<_>>() {
                self.set_coefficient(row, column, (value * denominator).round() / divisor);
            }
        }
        if (lower, upper) != old_sides {
            self.set_sides(row, lower, upper);
        }
        Ok(())
    }

    fn tighten_column_bounds(&mut self, row: usize, activity: &RowActivity) -> Outcome {
        let is_singleton = self.rows[row].length == 1;
        // Fixing a column shifts the sides, so all bounds are computed before the first is applied.
        let mut changes = Vec::new();
        for (column, coefficient) in self.iterate_row(row) {
            let state = &self.columns[column];
            let (mut lower, mut upper) =
                self.get_implied_bounds(row, activity, column, coefficient);
            if state.is_integral() {
                (lower, upper) = (round_up(lower, coefficient), round_down(upper, coefficient));
            }
            if state.is_integral() && lower.max(state.lower) > upper.min(state.upper) {
                // Between the rounding tolerance and the feasibility tolerance, the search decides.
                let relaxation = FEASIBILITY_TOLERANCE / coefficient.abs();
                let (lower, upper) = self.get_implied_bounds(row, activity, column, coefficient);
                if (lower - relaxation).max(state.lower).ceil()
                    > (upper + relaxation).min(state.upper)
                {
                    return Err(self.create_conflict(row));
                }
                continue;
            }
            if !is_singleton {
                (lower, upper) = self.filter_bounds(column, lower, upper);
            }
            if lower > state.lower || upper < state.upper {
                changes.push((column, lower, upper));
            }
        }
        let is_absorbed = is_singleton && !changes.is_empty();
        for (column, lower, upper) in changes {
            self.reasons.push((column as u32, row as u32));
            self.tighten_bounds(column, lower, upper);
        }
        if is_absorbed {
            self.remove_row(row);
        }
        Ok(())
    }

    /// Discards implied bounds that gain too little. They would converge slowly and leave tiny
    /// domains, which amplify the LP tolerance.
    pub fn filter_bounds(&self, column: usize, lower: f64, upper: f64) -> (f64, f64) {
        let state = &self.columns[column];
        let (lower, upper) = (lower.max(state.lower), upper.min(state.upper));
        if !state.is_integral() && upper - lower < 1e-3 {
            let largest = self.iterate_column(column).fold(1.0f64, |a, entry| a.max(entry.1.abs()));
            let tolerance = 1e-2 * EPSILON / largest.max(state.cost.abs());
            return if upper <= state.lower + tolerance {
                (state.lower, state.lower)
            } else if lower >= state.upper - tolerance {
                (state.upper, state.upper)
            } else {
                (state.lower, state.upper)
            };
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

    /// In `sign * a x <= side`, shrinks the coefficient of each integer column that makes the row
    /// redundant by moving one unit away from its worst bound.
    fn tighten_coefficients(&mut self, row: usize, activity: &RowActivity, sign: f64) {
        let mut side = self.rows[row].get_side(sign);
        let maximum = activity.get_minimum(-sign);
        let excess = activity.get_maximum_bound(sign) - side;
        // The new row is at the scale of `excess`, so the error must be negligible at that scale.
        if !(1e-3..EXACT_LIMIT).contains(&excess) || maximum.finite_part.get_error() > EPSILON {
            return;
        }
        let excess = excess - maximum.finite_part.get_error();
        let is_reducible = |&(column, value): &(usize, f64)| {
            value.abs() > excess * (1.0 + 1e-6) && self.columns[column].is_integral()
        };
        let entries: Vec<_> = self.iterate_row(row).filter(is_reducible).collect();
        for &(column, value) in &entries {
            let state = &self.columns[column];
            let worst_bound = if sign * value > 0.0 { state.upper } else { -state.lower };
            side -= (value.abs() - excess) * worst_bound;
            self.set_coefficient(row, column, excess.copysign(value));
        }
        match (entries.is_empty(), sign > 0.0) {
            (true, _) => {}
            (false, true) => self.set_sides(row, f64::NEG_INFINITY, side),
            (false, false) => self.set_sides(row, 0.0 - side, f64::INFINITY),
        }
    }

    /// Scales up rows with only small coefficients by a power of two, which is exact. Scaling down
    /// is left to the LP, because it would loosen the feasibility tolerance of the row.
    pub fn scale_small_rows(&mut self) {
        for row in self.list_active_rows() {
            let largest = self.iterate_row(row).fold(0.0f64, |a, entry| a.max(entry.1.abs()));
            if (1e-9..0.125).contains(&largest) {
                let scale = (-largest.log2()).floor().exp2();
                for (column, value) in self.iterate_row(row).collect::<Vec<_>>() {
                    self.set_coefficient(row, column, value * scale);
                }
                self.set_sides(row, self.rows[row].lower * scale, self.rows[row].upper * scale);
            }
        }
    }
}
