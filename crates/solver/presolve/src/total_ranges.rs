//! Restores the equation of a cost total, which an allowance `a` has made a range.
//!
//! In `min total` with `-a <= c x - total <= a`, each optimal solution has `total = c x - a`, unless
//! that is below the total's bound. With the usual bound of 0, only `c x <= a` would be.

use crate::{
    propagator::{Bound, Propagator},
    working::{Column, Kind, WorkingProblem},
};

impl WorkingProblem<'_> {
    /// Fixes the only row of the total `column` at the side that its cost prefers, and drops the bound in
    /// that direction. Returns whether it did.
    pub fn convert_total_range_to_equality(&mut self, column: usize) -> bool {
        let (row, value) = self.iterate_column(column).next().expect("a total has a row");
        let Column { cost, length, kind, .. } = self.columns[column];
        let (width, direction) = (self.rows[row].upper - self.rows[row].lower, -cost.signum());
        if length != 1 || kind != Kind::Continuous || width == 0.0 || width.is_infinite() {
            return false;
        }
        let activity = self.compute_activity(row);
        if self.columns[column].get_minimizer(cost).is_finite()
            && !self.implies_bound(row, &activity, (column, value), direction)
            && !self.is_bound_unreachable(row, (column, value), direction)
        {
            return false;
        }
        let sign = direction * value.signum();
        let side = sign * self.rows[row].get_side(sign);
        self.set_sides(row, side, side);
        let state = &mut self.columns[column];
        *(if direction > 0.0 { &mut state.upper } else { &mut state.lower }) =
            direction * f64::INFINITY;
        true
    }

    /// Returns whether the other rows keep `row` from moving `column` to its bound in `direction`, or beyond.
    fn is_bound_unreachable(
        &mut self,
        row: usize,
        (column, value): (usize, f64),
        direction: f64,
    ) -> bool {
        let Column { lower, upper, .. } = self.columns[column];
        let bound = if direction > 0.0 { upper } else { lower };
        // If the other side holds at the bound, each point beyond the bound has a counterpart on it.
        let sign = -direction * value.signum();
        (self.columns[column].lower, self.columns[column].upper) = (bound, bound);
        let activity = self.compute_activity(row);
        let is_unreachable = self.is_side_redundant(row, &activity, sign) && {
            // The propagator starts from a change of a finite bound.
            let (state, start) = (&mut self.columns[column], bound - direction);
            (state.lower, state.upper) = (bound.min(start), bound.max(start));
            let index = 2 * column + usize::from(direction < 0.0);
            let mut propagator = Propagator::new(self);
            let result = propagator.probe_bound(Bound { index, value: direction * bound }, |_| {});
            self.work += propagator.work;
            result.is_none()
        };
        (self.columns[column].lower, self.columns[column].upper) = (lower, upper);
        is_unreachable
    }
}
