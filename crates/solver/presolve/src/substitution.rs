//! Eliminates columns through equalities: doubletons, slack columns and implied free columns.

use shunter_propagate::derive_bound;

use crate::{
    Mode,
    activity::{ActivityCache, ERROR_LIMIT, RowActivity, is_integer},
    error_limits::MAX_OFFSET_ERROR,
    number::{Number, is_multiple},
    postsolve::{Constraint, Step},
    working::{Column, Kind, Outcome, WorkingProblem},
};

/// The smallest accepted ratio of a pivot to the other coefficients of its row and column.
const PIVOT_THRESHOLD: f64 = 1e-3;
/// The number of nonzeros by which one substitution may grow the matrix.
const FILL_LIMIT: usize = 4;
/// The error that one substitution may add to the objective, far below the optimality tolerance.
const OBJECTIVE_ERROR_LIMIT: f64 = 1e-8;
/// For all substitutions together. The rest is left to the terms that move to the offset.
const TOTAL_COST_ERROR_LIMIT: f64 = 0.5 * MAX_OFFSET_ERROR;
/// From this size on, the bound may depend on a first-order method, which stalls on a row of all costs.
const FIRST_ORDER_NONZERO_COUNT: u64 = 50_000;
pub const MIN_COST_ROW_LENGTH: usize = 1000;
/// The largest integer term of a substitution, and the largest constant or bound of a total cost.
const TERM_LIMIT: f64 = 1e12;

/// Returns whether adding `term` to a coefficient, a side or the offset loses no needed accuracy.
fn is_accurate(term: f64) -> bool {
    term.abs() <= if is_integer(term) { TERM_LIMIT } else { 1e7 }
}

/// Returns `value - term`, or 0 with a larger error if only rounding error would remain.
fn subtract_with_cancellation(value: f64, term: Number) -> Number {
    let difference = -term + value;
    if difference.error > 0.0 && difference.value.abs() <= 1e-14 * value.abs() {
        return Number { value: 0.0, error: difference.error + difference.value.abs() };
    }
    difference
}

impl WorkingProblem<'_> {
    pub fn substitute_doubletons(&mut self) -> Outcome {
        let work_limit = self.get_work_limit(20, 100_000);
        for row in 0..self.rows.len() {
            if self.rows[row].length != 2 || !self.rows[row].is_equality() {
                continue;
            } else if self.should_stop(work_limit) {
                break;
            } else if self.rows[row].error > ERROR_LIMIT {
                continue;
            }
            let mut columns: Vec<usize> = self.iterate_row(row).map(|entry| entry.0).collect();
            columns.sort_by_key(|&column| {
                (self.columns[column].kind as u8, self.columns[column].length)
            });
            for column in columns {
                let equality = self.copy_constraint(row, column);
                if self.can_substitute(column, &equality, Some(row)) {
                    self.substitute_doubleton(column, equality, Some(row))?;
                    break;
                }
            }
        }
        Ok(())
    }

    /// Moves the bounds of `column` to the other column of `equality`, and eliminates `column`.
    pub fn substitute_doubleton(
        &mut self,
        column: usize,
        equality: Constraint,
        row: Option<usize>,
    ) -> Outcome {
        let (other, value) = (equality.entries[0].0 as usize, equality.entries[0].1);
        let (side, state) = (self.get_equality_side(&equality, row), &self.columns[other]);
        let slacks = [-value.signum(), value.signum()].map(|sign| {
            let coefficient = sign * equality.coefficient;
            let minimizer = Number::from(self.columns[column].get_minimizer(coefficient));
            side * sign - minimizer * coefficient
        });
        let [negated_lower, upper] = slacks.map(|slack| {
            if state.is_integral() {
                derive_bound(0.0, value.abs(), slack.get_upper_bound(), true)
            } else {
                (slack / value.abs()).get_upper_bound()
            }
        });
        let lower = -negated_lower;
        let violation = lower.max(state.lower) - upper.min(state.upper);
        // The outward rounding of such a bound can admit further integers, which only the row excludes.
        let is_inexact = |bound: f64, own_bound: f64| {
            state.is_integral()
                && (1e14..1e16).contains(&bound.abs())
                && bound - 1e-14 * bound.abs() < own_bound
        };
        let has_inexact_bound = is_inexact(upper, state.upper)
            || is_inexact(-lower, -state.lower)
            || !state.is_integral()
                && !self.can_round_bounds(other, slacks.map(|slack| slack / value.abs()));
        if state.is_integral() && violation > 0.0 {
            return Err(self.create_conflict(row.unwrap_or(usize::MAX)));
        } else if violation <= 0.0 && !has_inexact_bound {
            self.substitute_column(column, equality, row);
            self.reasons.extend(row.map(|row| (other as u32, row as u32)));
            self.tighten_bounds(other, lower, upper);
        }
        Ok(())
    }

    /// Returns the side of `equality` with the error of the `row` that it was copied from.
    fn get_equality_side(&self, equality: &Constraint, row: Option<usize>) -> Number {
        Number::from(equality.upper).add_error(row.map_or(0.0, |row| self.rows[row].error))
    }

    /// Checks integrality and numerical safety, but neither the bounds nor the fill.
    pub fn can_substitute(&self, column: usize, equality: &Constraint, row: Option<usize>) -> bool {
        let (state, pivot) = (&self.columns[column], equality.coefficient);
        let mut largest_ratio = 0.0f64;
        let mut is_integral = is_multiple(equality.upper, pivot);
        for &(other, value) in &equality.entries {
            let ratio = value / pivot;
            // A row that only defines `column`, such as the total cost, amplifies no integer's error.
            if state.length > 1 || self.columns[other as usize].kind != Kind::Integer {
                largest_ratio = largest_ratio.max(ratio.abs());
            }
            is_integral &= self.columns[other as usize].is_integral() && is_multiple(value, pivot);
            if ratio.abs() < 1e-6 || !is_accurate(state.cost * ratio) {
                return false;
            }
        }
        let constant = equality.upper / pivot;
        let is_total = self.is_cost_total(column);
        // `has_small_rounding_error` accounts for the fraction of a total's constant.
        let is_usable = |term: f64| is_accurate(term) || is_total && term.abs() <= TERM_LIMIT;
        self.allows_substitution()
            && !state.is_kept
            && (is_integral || !state.is_integral())
            && (is_total || largest_ratio * PIVOT_THRESHOLD <= 1.0)
            && is_usable(state.cost * constant)
            && self.iterate_column(column).all(|(_, value)| {
                (is_integral || value.abs() * PIVOT_THRESHOLD <= pivot.abs())
                    && is_usable(value * constant)
                    && is_accurate(value * largest_ratio)
            })
            && self.has_small_rounding_error(column, equality, row)
    }

    /// Returns whether `column` only sums the costs of a large problem, as in `min total` with `c x = total`.
    /// Substituting it gives the problem that states those costs directly. It may have a row for a budget.
    fn is_cost_total(&self, column: usize) -> bool {
        let state = &self.columns[column];
        let mut rows = self.iterate_column(column).filter(|entry| self.rows[entry.0].length > 1);
        let is_cost_row = |(row, _): (usize, f64)| {
            self.rows[row].length as usize > MIN_COST_ROW_LENGTH
                || self.iterate_row(row).any(|(other, _)| self.is_subtotal(other))
        };
        self.mode == Mode::Full
            && self.nonzero_count >= FIRST_ORDER_NONZERO_COUNT
            && state.length <= 2
            && state.cost != 0.0
            && state.kind != Kind::Integer
            && rows.next().is_some_and(is_cost_row)
            && rows.next().is_none()
    }

    /// Moves the cost of a total whose bounds may be binding to its terms. Its row then holds those bounds.
    fn remove_bounded_total(&mut self, column: usize, activities: &mut ActivityCache) {
        let (row, _) = self.iterate_column(column).next().expect("a total has a row");
        let equality = self.copy_constraint(row, column);
        self.work += equality.entries.len() as u64;
        // A bound that the terms imply would only leave a long row.
        let constant = equality.upper / equality.coefficient;
        let (mut minimum, mut maximum) = (constant, constant);
        for &(other, value) in &equality.entries {
            let range = self.columns[other as usize].get_term_range(-value / equality.coefficient);
            (minimum, maximum) = (minimum + range.0, maximum + range.1);
        }
        let Column { lower, upper, .. } = self.columns[column];
        let lower = if minimum >= lower { f64::NEG_INFINITY } else { lower };
        let upper = if maximum <= upper { f64::INFINITY } else { upper };
        let is_usable =
            |bound: f64| bound.is_infinite() || (bound * equality.coefficient).abs() <= TERM_LIMIT;
        // The terms beside a penalized slack have costs of their own.
        let has_cost = |entry: &&(u32, f64)| self.columns[entry.0 as usize].cost != 0.0;
        if self.columns[column].length != 1
            || 2 * equality.entries.iter().filter(has_cost).count() > equality.entries.len()
            || !self.rows[row].is_equality()
            || !(is_usable(lower) && is_usable(upper))
            || !self.can_substitute(column, &equality, Some(row))
        {
            return;
        }
        let constant = self.get_equality_side(&equality, Some(row)) / equality.coefficient;
        self.add_cost_to_offset(column, constant);
        let cost = std::mem::take(&mut self.columns[column].cost);
        for &(other, value) in &equality.entries {
            self.subtract_from_cost(
                other as usize,
                Number::from(value) / equality.coefficient * cost,
            );
        }
        activities.invalidate_column(self, column);
        (self.columns[column].lower, self.columns[column].upper) = (lower, upper);
        self.remove_slack_column(column);
    }

    fn is_subtotal(&self, column: usize) -> bool {
        let is_long = |(row, _): (usize, f64)| self.rows[row].length as usize > MIN_COST_ROW_LENGTH;
        let state = &self.columns[column];
        state.length == 2
            && state.cost == 0.0
            && state.kind != Kind::Integer
            && self.iterate_column(column).any(is_long)
    }

    /// Returns whether the substitution adds a negligible error to each row and to the objective.
    fn has_small_rounding_error(
        &self,
        column: usize,
        equality: &Constraint,
        row: Option<usize>,
    ) -> bool {
        let constant = self.get_equality_side(equality, row) / equality.coefficient;
        let compute_errors = |multiplier: f64, get_old_value: &dyn Fn(usize) -> f64| {
            let get_term_error = |&(other, value): &(u32, f64)| {
                let term = Number::from(value) / equality.coefficient * multiplier;
                let error = subtract_with_cancellation(get_old_value(other as usize), term).error;
                self.columns[other as usize].get_term_error(error)
            };
            (
                (constant * multiplier).error,
                equality.entries.iter().map(get_term_error).sum::<f64>(),
            )
        };
        let is_target_accurate = |(target, multiplier): (usize, f64)| {
            Some(target) == row || {
                let (side_error, term_error) =
                    compute_errors(multiplier, &|other| self.get_coefficient(target, other));
                side_error + term_error <= self.get_error_limit(target)
            }
        };
        let (offset_error, cost_error) =
            compute_errors(self.columns[column].cost, &|other| self.columns[other].cost);
        // A count compares the reduced objective with its cutoff, so no two objectives may be rounded to a tie.
        let cost_error_limit =
            if self.mode == Mode::CountPreserving { 0.0 } else { TOTAL_COST_ERROR_LIMIT };
        offset_error + cost_error <= OBJECTIVE_ERROR_LIMIT
            && self.cost_error + cost_error <= cost_error_limit
            && self.iterate_column(column).all(is_target_accurate)
            && self.can_shift_rows(column, constant, row)
            && self.can_shift_offset(column, constant)
    }

    /// The offset, which the reduced problem rounds down, takes the rounding error of the new cost's term.
    fn subtract_from_cost(&mut self, column: usize, amount: Number) {
        let state = &mut self.columns[column];
        let cost = subtract_with_cancellation(state.cost, amount);
        let error = state.get_term_error(cost.error);
        state.cost = cost.value;
        self.is_column_dirty[column] = true;
        self.objective_offset.add_term(Number { value: 0.0, error });
        self.cost_error += error;
    }

    /// Eliminates `column`, whose bounds must follow from the remaining problem.
    fn substitute_column(&mut self, column: usize, equality: Constraint, row: Option<usize>) {
        let constant = self.get_equality_side(&equality, row) / equality.coefficient;
        if let Some(row) = row {
            self.reasons.push((column as u32, row as u32));
            self.remove_row(row);
        }
        let targets: Vec<_> = self.iterate_column(column).collect();
        let Column { cost, kind, .. } = self.columns[column];
        for &(other, value) in &equality.entries {
            let (other, ratio) = (other as usize, Number::from(value) / equality.coefficient);
            self.subtract_from_cost(other, ratio * cost);
            if kind == Kind::Integer {
                // Nothing else enforces the integrality of `column` from here on.
                self.columns[other].kind = Kind::Integer;
            }
            for &(target, multiplier) in &targets {
                let old_value = self.get_coefficient(target, other);
                let value = subtract_with_cancellation(old_value, ratio * multiplier);
                self.rows[target].error += self.columns[other].get_term_error(value.error);
                self.set_coefficient(target, other, value.value);
                let shifted_count =
                    self.rows[target].entries.len() + self.columns[other].entries.len();
                self.work += 4 + shifted_count as u64 / 32;
            }
        }
        let domain = self.get_domain(column);
        self.remove_column(column, constant);
        self.steps.push(Step::Solve { column: column as u32, domain, constraints: vec![equality] });
    }

    /// Eliminates slack columns, and columns whose bounds follow from their rows.
    pub fn substitute_free_columns(&mut self) {
        let work_limit = self.get_work_limit(20, 1_000_000);
        let mut activities = ActivityCache::for_screen(self);
        let length_limit = if self.mode == Mode::Fast { 2 } else { 30 };
        let is_short = |column: usize| (1..=length_limit).contains(&self.columns[column].length);
        let mut columns = self
            .screen_columns(|column| is_short(column) && self.may_eliminate(column, &activities));
        columns.retain(|&column| is_short(column));
        columns.sort_by_cached_key(|&column| self.columns[column].length);
        for column in columns {
            if self.should_stop(work_limit) {
                break;
            } else if self.is_slack_column(column) {
                activities.invalidate_column(self, column);
                self.remove_slack_column(column);
                continue;
            }
            if self.is_cost_total(column) && self.convert_total_range_to_equality(column) {
                activities.invalidate_column(self, column);
            }
            let pivots = self.list_pivot_rows(column);
            if pivots.is_empty()
                || self.is_switch(column)
                || !self.is_implied_free(column, &mut activities)
            {
                if self.is_cost_total(column) {
                    self.remove_bounded_total(column, &mut activities);
                }
                continue;
            }
            for (row, side) in pivots {
                self.work +=
                    u64::from(self.rows[row].length) * (1 + u64::from(self.columns[column].length));
                let equality =
                    Constraint { lower: side, upper: side, ..self.copy_constraint(row, column) };
                if (self.keeps_objective_bounded(column, &equality) || self.is_cost_total(column))
                    && self.has_small_fill(column, row)
                    && self.can_substitute(column, &equality, Some(row))
                {
                    activities.invalidate_column(self, column);
                    self.substitute_column(column, equality, Some(row));
                    break;
                }
            }
        }
    }

    /// The screen of [`Self::substitute_free_columns`].
    fn may_eliminate(&self, column: usize, activities: &ActivityCache) -> bool {
        let state = &self.columns[column];
        let may_be_implied = |direction: f64| {
            state.get_minimizer(-direction).is_infinite()
                || self.iterate_column(column).any(|(row, value)| {
                    let activity = activities.get_initial_activity(row);
                    self.is_locked_by(row, value, direction)
                        && self.measure_bound_excess(row, activity, (column, value), direction)
                            <= ERROR_LIMIT
                })
        };
        state.length == 1 && state.cost == 0.0
            || self.is_cost_total(column)
            || self.is_subtotal(column)
            || may_be_implied(-1.0)
                && may_be_implied(1.0)
                && !self.is_switch(column)
                && self
                    .list_pivot_rows(column)
                    .iter()
                    .any(|&(row, _)| state.length == 1 || self.has_small_fill(column, row))
    }

    /// Returns `(row, side)` for the short rows of `column` that some optimal solution makes tight,
    /// provided that the bounds of `column` are implied.
    fn list_pivot_rows(&self, column: usize) -> Vec<(usize, f64)> {
        let state = &self.columns[column];
        let length_limit = match state.length {
            1 => u32::MAX,
            2 if self.is_cost_total(column) => u32::MAX,
            2 => 200,
            _ => 20,
        };
        let is_short = |&(row, _): &(usize, f64)| self.rows[row].length <= length_limit;
        let mut pivots: Vec<_> = self
            .iterate_column(column)
            .filter(|entry| is_short(entry) && self.rows[entry.0].is_equality())
            .map(|(row, _)| (row, self.rows[row].upper))
            .collect();
        if pivots.is_empty() && !state.is_binary() && self.allows_dual_reductions() {
            for direction in
                [-1.0, 1.0].into_iter().filter(|direction| direction * state.cost <= 0.0)
            {
                if let Some((row, value)) = self.find_only_lock(column, direction).filter(is_short)
                {
                    let sign = (value * direction).signum();
                    pivots.push((row, sign * self.rows[row].get_side(sign)));
                }
            }
        }

        pivots.sort_by_key(|&(row, _)| self.rows[row].length);
        pivots.truncate(3);
        pivots
    }

    /// Returns whether the binary `column` bounds a continuous one, in a row that the cuts rely on.
    fn is_switch(&self, column: usize) -> bool {
        let is_variable_bound = |(row, _): (usize, f64)| {
            self.rows[row].length == 2
                && self.iterate_row(row).any(|entry| self.columns[entry.0].kind != Kind::Integer)
        };
        self.columns[column].is_binary() && self.iterate_column(column).any(is_variable_bound)
    }

    fn is_implied_free(&mut self, column: usize, activities: &mut ActivityCache) -> bool {
        let entries: Vec<_> = self.iterate_column(column).collect();
        [-1.0, 1.0].into_iter().all(|direction: f64| {
            self.columns[column].get_minimizer(-direction).is_infinite()
                || entries.iter().any(|&(row, value)| {
                    let activity = activities.get_activity(self, row);
                    self.implies_bound(row, &activity, (column, value), direction)
                })
        })
    }

    /// Returns how far the upper bound on `direction * x` that `row` implies lies above that of the column.
    fn measure_bound_excess(
        &self,
        row: usize,
        activity: &RowActivity,
        entry: (usize, f64),
        direction: f64,
    ) -> f64 {
        let state = &self.columns[entry.0];
        let (lower, upper) =
            self.get_implied_bounds(row, activity, entry, state.kind == Kind::Integer);
        if direction > 0.0 { upper - state.upper } else { state.lower - lower }
    }

    /// Returns whether `row` implies the upper bound of `direction * x`, up to its outward rounding.
    pub fn implies_bound(
        &mut self,
        row: usize,
        activity: &RowActivity,
        (column, value): (usize, f64),
        direction: f64,
    ) -> bool {
        let is_integer = self.columns[column].kind == Kind::Integer;
        if !is_integer && value.abs() < PIVOT_THRESHOLD {
            return false;
        }
        let bound = direction * self.columns[column].get_minimizer(-direction);
        let excess = self.measure_bound_excess(row, activity, (column, value), direction);
        let rounding_error = 8.0 * f64::EPSILON * bound.abs();
        excess <= ERROR_LIMIT
            && (excess <= rounding_error || {
                let sign = direction * value.signum();
                self.work += u64::from(self.rows[row].length);
                let slack = self.compute_finite_slack(row, sign);
                self.derive_continuous_bound((column, sign * value), slack)
                    <= bound + rounding_error
            })
    }

    /// Returns whether no other column gets a cost that improves toward an infinite bound. Such a
    /// cost keeps the objective from bounding any column, which certified bounds rely on.
    fn keeps_objective_bounded(&self, column: usize, equality: &Constraint) -> bool {
        let multiplier = self.columns[column].cost / equality.coefficient;
        let is_unbounded = |other: u32, change: f64| {
            let state = &self.columns[other as usize];
            state.get_term_range(state.cost + change).0 == f64::NEG_INFINITY
        };
        equality.entries.iter().all(|&(other, value)| {
            !is_unbounded(other, -multiplier * value) || is_unbounded(other, 0.0)
        })
    }

    fn has_small_fill(&self, column: usize, pivot_row: usize) -> bool {
        let (row_length, column_length) =
            (self.rows[pivot_row].length, self.columns[column].length);
        let count_fill = |(row, _): (usize, f64)| {
            self.iterate_row(pivot_row)
                .filter(|entry| self.get_coefficient(row, entry.0) == 0.0)
                .count()
        };
        let fill: usize = self.iterate_column(column).map(count_fill).sum();
        fill < (row_length + column_length) as usize + FILL_LIMIT
    }

    /// Returns whether `column` has no cost and can take any value that its only row asks for.
    pub fn is_slack_column(&mut self, column: usize) -> bool {
        let state = &self.columns[column];
        let Some((row, pivot)) = self.iterate_column(column).next() else { return false };
        let sides = [self.rows[row].lower, self.rows[row].upper];
        let (minimum, maximum) = state.get_term_range(pivot);
        if state.length != 1
            || !self.allows_substitution()
            || state.is_kept
            || state.cost != 0.0
            || !(self.allows_dual_reductions() || self.rows[row].is_equality())
            || ![minimum, maximum].into_iter().all(|term| term.is_infinite() || is_accurate(term))
            || !self.can_shift_sides(row, self.get_slack_shift(column, pivot))
        {
            return false;
        }
        self.work += self.rows[row].entries.len() as u64;
        let is_multiple = |value: f64| is_multiple(value, pivot);
        state.kind != Kind::Integer
            || sides.into_iter().all(is_multiple)
                && self.iterate_row(row).all(|(other, value)| {
                    self.columns[other].kind == Kind::Integer && is_multiple(value)
                })
    }

    /// Returns the maximum and the minimum of the term of `column`, which the two sides of its row lose.
    fn get_slack_shift(&self, column: usize, coefficient: f64) -> [Number; 2] {
        [-coefficient, coefficient]
            .map(|sign| Number::from(self.columns[column].get_minimizer(sign)) * coefficient)
    }

    pub fn remove_slack_column(&mut self, column: usize) {
        let (row, value) = self.iterate_column(column).next().expect("a slack column has one row");
        // The charge keeps the copies on the postsolve stack within a few times the matrix.
        self.work += 10 * u64::from(self.rows[row].length);
        let [maximum, minimum] = self.get_slack_shift(column, value);
        let (domain, constraints) =
            (self.get_domain(column), vec![self.copy_constraint(row, column)]);
        self.steps.push(Step::Solve { column: column as u32, domain, constraints });
        self.remove_column(column, 0.0);
        self.rows[row].shift_sides(maximum, minimum);
        self.set_sides(row, self.rows[row].lower, self.rows[row].upper);
    }
}
