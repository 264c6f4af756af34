//! Replaces a column by the binary that switches its only obstructing row on and off.

use shunter_propagate::get_representation_error;

use crate::{
    activity::ActivityCache,
    number::Number,
    postsolve::Constraint,
    working::{Outcome, WorkingProblem},
};

/// Returns the sum, rounded toward positive infinity. Beside a big-M, rounding to nearest would drop a small term.
fn add_upward(first: f64, second: f64) -> f64 {
    let sum = first + second;
    let added = sum - first;
    let error = (first - (sum - added)) + (second - added);
    if error > 0.0 { sum.next_up() } else { sum }
}

/// Returns a lower bound on the magnitude of the decimal number that `value` stands for.
fn get_minimum_magnitude(value: f64) -> f64 {
    -add_upward(get_representation_error(value), -value.abs())
}

impl WorkingProblem<'_> {
    /// Suppose that one row alone keeps a column from its better bound. If one value of a binary
    /// makes that row redundant, and the other value forces the column to its worse bound, then some
    /// optimal solution has the column as an affine function of the binary.
    pub fn substitute_switched_columns(&mut self) -> Outcome {
        let work_limit = self.get_work_limit(50, 1_000_000);
        let mut activities = ActivityCache::new(self.rows.len());
        let has_only_lock = |column: usize, direction: f64| {
            self.columns[column].cost * direction <= 0.0
                && self.find_only_lock(column, direction).is_some()
        };
        for column in
            self.screen_columns(|column| has_only_lock(column, -1.0) || has_only_lock(column, 1.0))
        {
            for direction in [-1.0, 1.0] {
                if self.is_column_active[column]
                    && self.columns[column].cost * direction <= 0.0
                    && !self.should_stop(work_limit)
                    && let Some(equality) = self.find_switch(column, direction, &mut activities)
                    && self.can_substitute(column, &equality, None)
                {
                    activities.invalidate_column(self, column);
                    self.substitute_doubleton(column, equality, None)?;
                }
            }
        }
        Ok(())
    }

    fn find_switch(
        &mut self,
        column: usize,
        direction: f64,
        activities: &mut ActivityCache,
    ) -> Option<Constraint> {
        let (row, value) = self.find_only_lock(column, direction)?;
        let activity = activities.get_activity(self, row);
        let sign = (value * direction).signum();
        let side = self.rows[row].get_side(sign);
        let excess = add_upward(activity.get_maximum_bound(sign), -side);
        let slack = self.compute_slack(row, sign, activity.get_minimum(sign).get_bound());
        let state = &self.columns[column];
        // The weight that a binary needs to make the row redundant, and to leave the column no room.
        let room = if state.is_integral() { get_minimum_magnitude(value).next_down() } else { 0.0 };
        let weight = excess.max(add_upward(slack, -room));
        if weight > activity.largest_term_range || weight.is_nan() {
            return None;
        }
        self.work += self.rows[row].entries.len() as u64;
        let is_switch = |&(other, value): &(usize, f64)| {
            other != column
                && get_minimum_magnitude(value) >= weight
                && self.columns[other].is_binary()
        };
        let (binary, binary_value) = self.iterate_row(row).find(is_switch)?;
        let (better, worse) =
            if direction > 0.0 { (state.upper, state.lower) } else { (state.lower, state.upper) };
        let (if_false, if_true) =
            if sign * binary_value > 0.0 { (better, worse) } else { (worse, better) };
        let entries = vec![(binary as u32, (Number::from(if_false) - if_true).get_exact_value()?)];
        Some(Constraint { lower: if_false, upper: if_false, coefficient: 1.0, entries })
    }
}
