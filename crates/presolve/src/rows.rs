//! Reductions that read one row: redundancy, coefficient tightening and scaling to integers.

use num_integer::gcd;

use shunter_propagate::{derive_bound, get_representation_error};

use crate::{
    Mode,
    activity::{BOUND_LIMIT, EPSILON, EXACT_LIMIT, FEASIBILITY_TOLERANCE, RowActivity, is_integer},
    number::{Decimal, Number},
    working::{Outcome, WorkingProblem},
};

/// Multipliers that make the usual decimal and fractional coefficients integral.
const DENOMINATORS: [f64; 4] = [1.0, 60.0, 6720.0, 240_000.0];

/// Returns `value` as a decimal number with up to 5 places. Any other may be a rounded fraction.
pub fn convert_to_short_decimal(value: f64) -> Option<Decimal> {
    Decimal::from_float(value).filter(|decimal| decimal.place_count <= 5)
}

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
                || denominator > 1.0
                    && convert_to_short_decimal(coefficient).is_some_and(keeps_fraction)
            {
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
            if std::mem::take(&mut self.is_row_dirty[row]) && self.is_row_active[row] {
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
        let slack =
            self.compute_slack(row, 1.0, minimum).min(self.compute_slack(row, -1.0, -maximum));
        if slack + activity.tolerance < 0.0 {
            return Err(self.create_conflict(row));
        }
        let is_redundant = (minimum >= lower - EPSILON, maximum <= upper + EPSILON);
        if self.rows[row].length == 0 || is_redundant == (true, true) {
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

    /// Scales a row of integer columns to coprime integer coefficients, and rounds its sides.
    pub fn normalize_integer_row(&mut self, row: usize) -> Outcome {
        if !self.iterate_row(row).all(|(column, _)| self.columns[column].is_integral()) {
            return Ok(());
        }
        let values = self.iterate_row(row).map(|(_, value)| value);
        let Some((denominator, divisor)) = find_integral_scale(values) else { return Ok(()) };
        let old_sides = (self.rows[row].lower, self.rows[row].upper);
        let is_too_large =
            |side: f64| side.is_finite() && side.abs() * denominator > EXACT_LIMIT * divisor;
        // The rounded sides would include the row's error, and a count would take them for exact.
        let admits_further_points =
            self.mode == Mode::CountPreserving && self.rows[row].error > FEASIBILITY_TOLERANCE;
        if is_too_large(old_sides.0) || is_too_large(old_sides.1) || admits_further_points {
            return Ok(());
        }
        // A coefficient that is no decimal number changes by its representation error.
        let get_scaling_error =
            |(column, value): (usize, f64)| match convert_to_short_decimal(value) {
                Some(_) => 0.0,
                None => {
                    4e-16 * value.abs() * self.columns[column].get_term_error(1.0).min(BOUND_LIMIT)
                }
            };
        let mut tolerance = FEASIBILITY_TOLERANCE + std::mem::take(&mut self.rows[row].error);
        if denominator > 1.0 {
            tolerance += self.iterate_row(row).map(get_scaling_error).sum::<f64>();
        }
        let scale_side = |side: f64| {
            let step = divisor / denominator;
            let is_exact_integer =
                is_integer(side) && (denominator == 1.0 || get_representation_error(side) == 0.0);
            match (Number::from(side) * denominator / divisor).get_exact_value() {
                _ if side.is_infinite() => side,
                Some(scaled) if is_integer(scaled) && tolerance < step => scaled,
                // The rounding error that `derive_bound` adds would admit further integers beside a large side.
                _ if is_exact_integer && tolerance * denominator < 1.0 => {
                    (side as i128 * denominator as i128).div_euclid(divisor as i128) as f64
                }
                _ => derive_bound(0.0, step, side + tolerance, true),
            }
        };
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

    /// In `sign * a x <= side`, shrinks the coefficient of each integer column that makes the row
    /// redundant by moving one unit away from its worst bound.
    fn tighten_coefficients(&mut self, row: usize, activity: &RowActivity, sign: f64) {
        let side = self.rows[row].get_side(sign);
        let excess = activity.get_maximum_bound(sign) + activity.bound_tolerance - side;
        // The new row is at the scale of `excess`, so the error must be negligible at that scale.
        if !(1e-3..EXACT_LIMIT).contains(&excess)
            || activity.get_minimum(-sign).finite_part.get_error() > EPSILON
        {
            return;
        }
        let is_reducible = |&(column, value): &(usize, f64)| {
            value.abs() > excess * (1.0 + 1e-6) && self.columns[column].is_integral()
        };
        let entries: Vec<_> = self.iterate_row(row).filter(is_reducible).collect();
        if entries.is_empty() {
            return;
        }
        let excess = -self.sum_finite_minimum_terms(row, -sign) - side;
        if excess.error > EPSILON {
            return;
        }
        let weight = excess.value + activity.bound_tolerance;
        for (column, value) in entries {
            self.set_coefficient(row, column, weight.copysign(value));
        }
        let side = -self.sum_finite_minimum_terms(row, -sign) - excess;
        self.rows[row].error += side.error;
        if sign > 0.0 {
            self.set_sides(row, f64::NEG_INFINITY, side.value);
        } else {
            self.set_sides(row, 0.0 - side.value, f64::INFINITY);
        }
    }
}
