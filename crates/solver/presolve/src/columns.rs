//! Dual reductions that read one column: dual fixing and dual bound tightening.

use shunter_parallel::map_indices;

use crate::{
    activity::{ActivityCache, BOUND_LIMIT},
    number::Number,
    postsolve::{Constraint, Domain, Step},
    working::{Kind, WorkingProblem},
};

impl WorkingProblem<'_> {
    /// Returns whether moving a column with `coefficient` in `direction` can violate `row`.
    #[inline]
    pub fn is_locked_by(&self, row: usize, coefficient: f64, direction: f64) -> bool {
        self.rows[row].get_side(coefficient * direction).is_finite()
    }

    pub fn is_locked(&self, column: usize, direction: f64) -> bool {
        self.iterate_column(column).any(|(row, value)| self.is_locked_by(row, value, direction))
    }

    /// Returns the entry of `column` in the row that locks `direction`, if exactly one row does.
    pub fn find_only_lock(&self, column: usize, direction: f64) -> Option<(usize, f64)> {
        let mut locks = self
            .iterate_column(column)
            .filter(|&(row, value)| self.is_locked_by(row, value, direction));
        locks.next().filter(|_| locks.next().is_none())
    }

    pub fn get_domain(&self, column: usize) -> Domain {
        let state = &self.columns[column];
        Domain { lower: state.lower, upper: state.upper, is_integer: state.kind == Kind::Integer }
    }

    /// Copies `row` for a postsolve step that computes `column` from it.
    pub fn copy_constraint(&self, row: usize, column: usize) -> Constraint {
        let others = self.iterate_row(row).filter(|entry| entry.0 != column);
        Constraint {
            lower: self.rows[row].lower,
            upper: self.rows[row].upper,
            coefficient: self.get_coefficient(row, column),
            entries: others.map(|(other, value)| (other as u32, value)).collect(),
        }
    }

    pub fn reduce_dirty_columns(&mut self) {
        if self.is_screened() {
            self.is_column_dirty = map_indices(self.columns.len(), |column| {
                self.is_column_dirty[column]
                    && (self.columns[column].lower == self.columns[column].upper
                        || self.find_unlocked_bound(column).is_some())
            });
        }
        for column in 0..self.columns.len() {
            let state = &mut self.columns[column];
            if !std::mem::take(&mut self.is_column_dirty[column]) || !self.is_column_active[column]
            {
                continue;
            }
            self.work += state.entries.len() as u64;
            if state.lower == state.upper {
                self.fix_column(column, self.columns[column].lower);
            } else if self.allows_dual_reductions() {
                self.fix_unlocked_column(column);
            }
        }
    }

    fn find_unlocked_bound(&self, column: usize) -> Option<f64> {
        let state = &self.columns[column];
        let is_free =
            |direction: &f64| state.cost * direction <= 0.0 && !self.is_locked(column, *direction);
        [-1.0, 1.0].into_iter().find(is_free).map(|direction| state.get_minimizer(-direction))
    }

    /// Moves a column to its bound if that neither violates a row nor raises the objective. A column
    /// that improves the objective without limit stays, because the problem may still be infeasible.
    fn fix_unlocked_column(&mut self, column: usize) {
        let cost = self.columns[column].cost;
        let Some(bound) = self.find_unlocked_bound(column) else { return };
        if bound.abs() <= BOUND_LIMIT || bound.is_finite() && cost != 0.0 {
            self.fix_column(column, bound);
        } else if bound.is_infinite() && cost == 0.0 {
            let rows: Vec<usize> = self.iterate_column(column).map(|(row, _)| row).collect();
            let constraints = rows.iter().map(|&row| self.copy_constraint(row, column)).collect();
            let domain = self.get_domain(column);
            self.steps.push(Step::Solve { column: column as u32, domain, constraints });
            rows.into_iter().for_each(|row| self.remove_row(row));
            self.remove_column(column, 0.0);
        }
    }

    /// Bounds each column by the value from which all rows that need it are redundant. This makes
    /// the bounds of penalty columns such as overtime finite.
    pub fn tighten_bounds_by_duality(&mut self) {
        let columns = self.screen_columns(|column| {
            !self.columns[column].is_binary()
                && self.iterate_column(column).all(|(row, _)| !self.rows[row].is_equality())
        });
        let mut activities = ActivityCache::new(self.rows.len());
        let work_limit = self.get_work_limit(20, 1_000_000);
        for column in columns {
            for direction in [-1.0, 1.0] {
                let state = &self.columns[column];
                if !self.is_column_active[column]
                    || state.is_binary()
                    || state.cost * direction > 0.0
                    || self.should_stop(work_limit)
                {
                    continue;
                }
                let threshold = self.find_redundancy_threshold(column, direction, &mut activities);
                let state = &self.columns[column];
                let (lower, upper) = if direction < 0.0 {
                    self.filter_bounds(column, state.lower, threshold.max(state.lower))
                } else {
                    self.filter_bounds(column, (-threshold).min(state.upper), state.upper)
                };
                if threshold.is_finite() && (lower, upper) != (state.lower, state.upper) {
                    activities.invalidate_column(self, column);
                    self.tighten_bounds(column, lower, upper);
                }
            }
        }
    }

    /// Returns the value of `-direction * x` from which every row that locks `direction` holds for
    /// all values of the other columns.
    fn find_redundancy_threshold(
        &mut self,
        column: usize,
        direction: f64,
        activities: &mut ActivityCache,
    ) -> f64 {
        let mut threshold = f64::NEG_INFINITY;
        for position in 0..self.columns[column].entries.len() {
            let (row, value) = self.columns[column].entries[position];
            let row = row as usize;
            if !self.is_row_active[row] || !self.is_locked_by(row, value, direction) {
                continue;
            } else if self.is_locked_by(row, value, -direction) {
                return f64::INFINITY;
            }
            let sign = (value * direction).signum();
            let activity = activities.get_activity(self, row);
            let state = &self.columns[column];
            let term = state.get_term_range(-sign * value).0;
            let others_maximum = -activity.get_minimum(-sign).get_residual_bound(term);
            let excess = Number::from(others_maximum) - self.rows[row].get_side(sign);
            let bound = (excess / value.abs()).get_upper_bound();
            threshold = threshold.max(if state.is_integral() { bound.ceil() } else { bound });
        }
        threshold
    }
}
