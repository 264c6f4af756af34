//! Reductions that read one row: redundancy, coefficient tightening and scaling to integers.

use num_integer::gcd;

use shunter_parallel::map_indices;
use shunter_propagate::derive_bound;

use crate::{
    Mode,
    activity::{EXACT_LIMIT, NEGLIGIBLE_ERROR, RowActivity, is_integer},
    number::{Decimal, Number},
    working::{Outcome, WorkingProblem},
};

/// Multipliers that make the usual decimal and fractional coefficients integral.
const DENOMINATORS: [f64; 4] = [1.0, 60.0, 6720.0, 240_000.0];

/// Coefficient tightening creates no smaller coefficient.
const MIN_EXCESS: f64 = 1e-3;
/// With more decimal places, the exact scaling of a side could overflow.
const MAX_SIDE_PLACE_COUNT: i32 = 22;
/// The relative distance of a coefficient from the fraction that [`find_integral_scale`] takes it for: 4e-16,
/// the rounding of the product, and that of the decimal coefficient.
const MAX_SCALING_ERROR: f64 = 7e-16;

/// Returns a multiplier that turns `values` into coprime integers, up to representation error.
pub fn find_integral_scale(values: impl Iterator<Item = f64> + Clone) -> Option<(f64, f64)> {
    DENOMINATORS.into_iter().find_map(|denominator| {
        let mut divisor = 0;
        // A large product can round to an integer although it is none.
        let keeps_fraction = |Decimal { mantissa, place_count }| {
            mantissa * denominator as i128 % 10i128.pow(place_count) != 0
        };
        for coefficient in values.clone() {
            let value = coefficient.abs() * denominator;
            let is_close =
                || denominator > 1.0 && (value - value.round()).abs() <= 4e-16 * value.min(1e9);
            if value >= EXACT_LIMIT
                || !is_integer(value) && !is_close()
                || denominator > 1.0 && Decimal::from_float(coefficient).is_some_and(keeps_fraction)
            {
                return None;
            } else if divisor != 1 {
                divisor = gcd((value + 0.5) as u64, divisor);
            }
        }
        (divisor > 0).then_some((denominator, divisor as f64))
    })
}

/// Returns the floor of `(side + shift) * denominator / divisor`, or an upper bound on it that differs only
/// through rounding error.
fn scale_upper_side(side: f64, shift: f64, denominator: f64, divisor: f64) -> f64 {
    if side.is_infinite() {
        return side;
    } else if (shift, denominator, divisor) == (0.0, 1.0, 1.0) {
        return side.floor();
    }
    let shunter_model::Decimal { mantissa, exponent } = shunter_model::Decimal::from_f64(side);
    if !(-MAX_SIDE_PLACE_COUNT..=0).contains(&exponent) {
        return derive_bound(0.0, divisor / denominator, side + shift, true);
    }
    // Only the remainder is rounded, so that a large side admits no further integers.
    let numerator = i128::from(mantissa) * denominator as i128;
    let step = divisor as i128 * 10i128.pow(exponent.unsigned_abs());
    let fraction = numerator.rem_euclid(step) as f64 / step as f64;
    let carry = match shift {
        0.0 => 0.0,
        _ => derive_bound(fraction, divisor / denominator, shift, true),
    };
    numerator.div_euclid(step) as f64 + carry
}

impl WorkingProblem<'_> {
    pub fn reduce_dirty_rows(&mut self, work_limit: u64) -> Outcome {
        if self.is_screened() {
            let dirty_rows =
                Vec::from_iter((0..self.rows.len()).filter(|&row| self.is_row_dirty[row]));
            let flags =
                map_indices(dirty_rows.len(), |index| self.may_reduce_row(dirty_rows[index]));
            for (row, may_reduce) in dirty_rows.into_iter().zip(flags) {
                self.is_row_dirty[row] = may_reduce;
                self.work += u64::from(self.rows[row].length);
            }
        }
        for row in 0..self.rows.len() {
            if std::mem::take(&mut self.is_row_dirty[row]) && self.is_row_active[row] {
                self.reduce_row(row)?;
                if self.should_stop(work_limit) {
                    break;
                }
            }
        }
        Ok(())
    }

    /// The screen of [`Self::reduce_row`].
    fn may_reduce_row(&self, row: usize) -> bool {
        let (state, activity) = (&self.rows[row], self.sum_activity(row));
        let slack = self.compute_least_slack(row, &activity);
        let may_reduce_side = |sign: f64| {
            let side = state.get_side(sign);
            side.is_finite()
                && (!is_integer(side) && self.find_row_scale(row).is_some()
                    || !state.is_equality() && self.is_side_redundant(row, &activity, sign)
                    || state.get_side(-sign).is_infinite()
                        && !self.list_reducible_entries(row, &activity, sign).is_empty())
        };
        state.length <= 1
            || self.has_retained_column
                && self
                    .iterate_row(row)
                    .any(|(column, _)| self.columns[column].lower == self.columns[column].upper)
            || state.error != 0.0
            || state.lower.is_infinite() && state.upper.is_infinite()
            || slack < 0.0
            || [1.0, -1.0].into_iter().any(may_reduce_side)
            || self.iterate_row(row).any(|(_, value)| value.abs() != 1.0)
                && self.find_row_scale(row).is_some_and(|scale| scale != (1.0, 1.0))
            || activity.largest_term_range > slack.min(f64::MAX)
                && !self.find_bound_changes(row, &activity).is_ok_and(|changes| changes.is_empty())
    }

    fn compute_least_slack(&self, row: usize, activity: &RowActivity) -> f64 {
        let [first, second] = [1.0, -1.0]
            .map(|sign| self.compute_slack(row, sign, activity.get_minimum(sign).get_bound()));
        first.min(second)
    }

    /// Applies the first reduction that succeeds. Each one marks the row dirty again.
    fn reduce_row(&mut self, row: usize) -> Outcome {
        if self.absorb_row_exactly(row)? {
            return Ok(());
        }
        self.normalize_integer_row(row)?;
        let activity = self.compute_activity(row);
        let (mut lower, mut upper) = (self.rows[row].lower, self.rows[row].upper);
        let slack = self.compute_least_slack(row, &activity);
        if slack < 0.0 {
            return Err(self.create_conflict(row));
        }
        let is_redundant = (
            self.is_side_redundant(row, &activity, -1.0),
            self.is_side_redundant(row, &activity, 1.0),
        );
        let has_excess = |(is_redundant, sign): (bool, f64)| {
            is_redundant
                && activity.get_maximum_bound(sign) > self.rows[row].get_side(sign)
                && self.compute_excess(row, sign).get_upper_bound() > 0.0
        };
        self.has_removed_inexact_row |=
            [(is_redundant.0, -1.0), (is_redundant.1, 1.0)].into_iter().any(has_excess);
        if self.rows[row].length == 0 || is_redundant == (true, true) {
            if self.mode == Mode::CountPreserving && is_redundant == (true, true) {
                self.rows[row].error = 0.0;
            }
            self.remove_row(row);
            return Ok(());
        }
        let change_count = self.change_count;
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

    /// Returns whether the column bounds imply `sign * a x <= side`. Except for a count, that includes the
    /// error of `row` and a negligible rounding error.
    pub fn is_side_redundant(&self, row: usize, activity: &RowActivity, sign: f64) -> bool {
        let (side, row_error) = (self.rows[row].get_side(sign), self.rows[row].error);
        let maximum = activity.get_maximum_bound(sign);
        let sum_error = activity.get_minimum(-sign).finite_part.get_error();
        let max_excess = match self.mode {
            Mode::CountPreserving => -row_error,
            _ => row_error + (2.0 * sum_error).min(NEGLIGIBLE_ERROR),
        };
        side == f64::INFINITY
            || maximum <= side && max_excess >= 0.0
            || maximum <= side + row_error + 3.0 * sum_error
                && self.compute_excess(row, sign).get_upper_bound() <= max_excess
    }

    /// Returns the maximum of `sign * a x - side`, which must be finite.
    fn compute_excess(&self, row: usize, sign: f64) -> Number {
        -self.sum_finite_minimum_terms(row, -sign, self.rows[row].get_side(sign))
    }

    /// Returns [`find_integral_scale`] for a row of integer columns.
    fn find_row_scale(&self, row: usize) -> Option<(f64, f64)> {
        let is_integral =
            self.iterate_row(row).all(|(column, _)| self.columns[column].is_integral());
        is_integral.then(|| find_integral_scale(self.iterate_row(row).map(|(_, value)| value)))?
    }

    /// Scales a row of integer columns to coprime integer coefficients, and rounds its sides.
    pub fn normalize_integer_row(&mut self, row: usize) -> Outcome {
        let Some((denominator, divisor)) = self.find_row_scale(row) else { return Ok(()) };
        let old_sides = (self.rows[row].lower, self.rows[row].upper);
        let is_too_large =
            |side: f64| side.is_finite() && side.abs() * denominator > EXACT_LIMIT * divisor;
        if is_too_large(old_sides.0) || is_too_large(old_sides.1) {
            return Ok(());
        }
        // A coefficient that is no decimal number changes by its representation error.
        let get_scaling_error = |(column, value): (usize, f64)| match Decimal::from_float(value) {
            Some(_) => 0.0,
            None => self.columns[column].get_term_error(MAX_SCALING_ERROR * value.abs()),
        };
        let scaling_error: f64 = match denominator {
            1.0 => 0.0,
            _ => self.iterate_row(row).map(get_scaling_error).sum(),
        };
        // An error of a whole step, or an infinite one, leaves the rounded sides undecided.
        if scaling_error * denominator >= divisor {
            return Ok(());
        }
        let scale_sides = |shift: f64| {
            let scale = |side: f64| scale_upper_side(side, shift, denominator, divisor);
            (0.0 - scale(-old_sides.0), scale(old_sides.1))
        };
        let error = self.rows[row].error + scaling_error;
        let (lower, upper) = scale_sides(error);
        // The rounded sides would admit points that only the error admits, and a count would take them for exact.
        let is_inexact = error > 0.0 && scale_sides(-error) != (lower, upper);
        if is_inexact && (self.mode == Mode::CountPreserving || scaling_error > NEGLIGIBLE_ERROR) {
            return Ok(());
        }
        self.has_removed_inexact_row |= is_inexact;
        self.rows[row].error = 0.0;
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

    /// Returns the integer columns that make `sign * a x <= side` redundant by moving one unit away
    /// from their worst bound.
    fn list_reducible_entries(
        &self,
        row: usize,
        activity: &RowActivity,
        sign: f64,
    ) -> Vec<(usize, f64)> {
        let excess = activity.get_maximum_bound(sign) - self.rows[row].get_side(sign);
        if !(MIN_EXCESS..EXACT_LIMIT.min(activity.largest_term_range)).contains(&excess) {
            return Vec::new();
        }
        let is_reducible = |&(column, value): &(usize, f64)| {
            value.abs() > excess * (1.0 + 1e-6) && self.columns[column].is_integral()
        };
        self.iterate_row(row).filter(is_reducible).collect()
    }

    /// Shrinks the coefficients of [`Self::list_reducible_entries`].
    fn tighten_coefficients(&mut self, row: usize, activity: &RowActivity, sign: f64) {
        let entries = self.list_reducible_entries(row, activity, sign);
        if entries.is_empty() {
            return;
        }
        // The new row is at the scale of `excess`, so the error must be negligible at that scale.
        let excess = self.compute_excess(row, sign);
        if excess.error > self.get_error_limit(row) || excess.value < MIN_EXCESS {
            return;
        }
        let get_coefficient = |(column, value): (usize, f64)| {
            let is_reduced = entries.binary_search_by_key(&column, |entry| entry.0).is_ok();
            (column, if is_reduced { excess.value.copysign(value) } else { value })
        };
        let new_entries = self.iterate_row(row).map(get_coefficient);
        let side = -self.sum_finite_minima(new_entries, -sign, 0.0) - excess;
        if !self.allows_widening(row, side.get_upper_bound() - side.value) {
            return;
        }
        for (column, value) in entries {
            self.set_coefficient(row, column, excess.value.copysign(value));
        }
        self.rows[row].error += side.error;
        if sign > 0.0 {
            self.set_sides(row, f64::NEG_INFINITY, side.value);
        } else {
            self.set_sides(row, 0.0 - side.value, f64::INFINITY);
        }
    }
}
