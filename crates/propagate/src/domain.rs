//! Column bounds with a trail, and their propagation through the rows.
//!
//! The incrementally maintained row activities only decide which rows are visited. Each deduction
//! uses an activity that is recomputed with its rounding error, so drift costs strength and never
//! removes a feasible point.

use std::collections::VecDeque;

use shunter_model::{FEASIBILITY_TOLERANCE, Problem};
use shunter_tree::{Decision, Side};

use crate::{Slack, derive_bound, tolerance::iterate_bound_tolerances};

/// Derived bounds of larger magnitude harm the simplex method more than they help.
const MAX_DERIVED_BOUND: f64 = 1e9;

/// The region holds no feasible point of interest.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub struct Infeasible;

/// `x[column] <= value` if `is_upper`, else `x[column] >= value`.
#[derive(Clone, Copy, Debug, PartialEq)]
pub struct BoundChange {
    pub column: u32,
    pub is_upper: bool,
    pub value: f64,
}

impl BoundChange {
    pub fn lower(column: usize, value: f64) -> Self {
        Self { column: column as u32, is_upper: false, value }
    }

    pub fn upper(column: usize, value: f64) -> Self {
        Self { column: column as u32, is_upper: true, value }
    }

    /// Returns the complement on an integer column.
    pub fn negate(self) -> Self {
        let value = if self.is_upper { self.value + 1.0 } else { self.value - 1.0 };
        Self { column: self.column, is_upper: !self.is_upper, value }
    }
}

impl From<Decision> for BoundChange {
    fn from(Decision { branch, side }: Decision) -> Self {
        let down = Self::upper(branch.column as usize, branch.value as f64);
        if side == Side::Down { down } else { down.negate() }
    }
}

#[derive(Clone, Copy)]
struct TrailEntry {
    change: BoundChange,
    previous_value: f64,
}

/// One side of a row, as `sign * row <= limit`. Side `2 * row` has sign 1, the next one sign -1.
#[derive(Clone, Copy, Default)]
struct RowSide {
    /// `limit` minus the finite part of the lowest activity. Infinite if the side has no limit.
    slack: f64,
    /// No column is tightened while `slack` is at least this.
    max_term_range: f32,
    /// The tolerance beyond [`FEASIBILITY_TOLERANCE`], from the bounds of continuous columns.
    extra_tolerance: f32,
    infinite_term_count: u32,
    is_queued: bool,
}

impl RowSide {
    #[inline]
    fn can_propagate(&self) -> bool {
        self.slack < f64::from(self.max_term_range) && self.infinite_term_count <= 1
    }
}

/// See the module documentation.
#[derive(Clone)]
pub struct Domain {
    problem: Problem,
    lower: Vec<f64>,
    upper: Vec<f64>,
    sides: Vec<RowSide>,
    queue: VecDeque<u32>,
    trail: Vec<TrailEntry>,
    changed_columns: Vec<u32>,
    is_changed: Vec<bool>,
}

impl Domain {
    /// Starts from the bounds of `problem`, with all rows waiting for [`Self::propagate`].
    pub fn new(problem: &Problem) -> Self {
        let mut domain = Self {
            problem: problem.clone(),
            lower: problem.column_lower.to_vec(),
            upper: problem.column_upper.to_vec(),
            sides: vec![RowSide::default(); 2 * problem.row_count()],
            queue: VecDeque::new(),
            trail: Vec::new(),
            changed_columns: Vec::new(),
            is_changed: vec![false; problem.column_count()],
        };
        for (row, amount) in iterate_bound_tolerances(problem) {
            for side in &mut domain.sides[2 * row..2 * row + 2] {
                side.extra_tolerance = (side.extra_tolerance + amount as f32).next_up();
            }
        }
        for side in 0..domain.sides.len() {
            let get_range = |(column, value): (usize, f64)| {
                value.abs() * (problem.column_upper[column] - problem.column_lower[column])
            };
            let range = problem.get_row(side / 2).iter().map(get_range).fold(0.0, f64::max);
            domain.sides[side].max_term_range = range as f32;
            domain.recompute_side(side);
            if domain.sides[side].can_propagate() {
                domain.sides[side].is_queued = true;
                domain.queue.push_back(side as u32);
            }
        }
        domain
    }

    #[inline]
    pub fn get_lower(&self) -> &[f64] {
        &self.lower
    }

    #[inline]
    pub fn get_upper(&self) -> &[f64] {
        &self.upper
    }

    /// Returns the current bounds of the integer columns and the initial ones of the others, whose
    /// derived bounds include the tolerance and would let an LP solution use it up.
    pub fn get_integer_bounds(&self) -> (Vec<f64>, Vec<f64>) {
        let select = |current: &[f64], initial: &[f64]| {
            let is_integer = self.problem.is_integer.iter();
            (is_integer.zip(current.iter().zip(initial)))
                .map(
                    |(&is_integer, (&current, &initial))| {
                        if is_integer { current } else { initial }
                    },
                )
                .collect()
        };
        let Problem { column_lower, column_upper, .. } = &self.problem;
        (select(&self.lower, column_lower), select(&self.upper, column_upper))
    }

    #[inline]
    pub fn is_fixed(&self, column: usize) -> bool {
        self.lower[column] == self.upper[column]
    }

    /// Returns the position to which [`Self::backtrack`] restores the current bounds.
    #[inline]
    pub fn get_trail_length(&self) -> usize {
        self.trail.len()
    }

    pub fn iter_changes(&self, range: std::ops::Range<usize>) -> impl Iterator<Item = BoundChange> {
        self.trail[range].iter().map(|entry| entry.change)
    }

    /// Calls `visit(column, lower, upper)` for each integer column changed since the last call.
    #[inline]
    pub fn drain_changed_columns(&mut self, mut visit: impl FnMut(usize, f64, f64)) {
        for column in self.changed_columns.drain(..) {
            let column = column as usize;
            self.is_changed[column] = false;
            visit(column, self.lower[column], self.upper[column]);
        }
    }

    /// Applies `change` unless it is redundant, without propagating it.
    #[inline]
    pub fn tighten_bound(&mut self, change: BoundChange) -> Result<(), Infeasible> {
        let column = change.column as usize;
        let (lower, upper, value) = (self.lower[column], self.upper[column], change.value);
        let (is_redundant, is_crossing, previous_value) = if change.is_upper {
            (value >= upper, value < lower, upper)
        } else {
            (value <= lower, value > upper, lower)
        };
        if is_crossing {
            return Err(Infeasible);
        }
        if !is_redundant {
            self.trail.push(TrailEntry { change, previous_value });
            self.replace_bound::<true>(change, previous_value);
        }
        Ok(())
    }

    /// Applies `change` and its consequences. After an error the caller has to backtrack.
    pub fn apply_change(&mut self, change: BoundChange) -> Result<(), Infeasible> {
        self.tighten_bound(change)?;
        self.propagate()
    }

    pub fn fix_column(&mut self, column: usize, value: f64) -> Result<(), Infeasible> {
        self.tighten_bound(BoundChange::lower(column, value))?;
        self.apply_change(BoundChange::upper(column, value))
    }

    /// Fixes `column` unless that is infeasible, and returns whether it did.
    pub fn try_fix_column(&mut self, column: usize, value: f64) -> bool {
        let trail_length = self.trail.len();
        self.fix_column(column, value).inspect_err(|_| self.backtrack(trail_length)).is_ok()
    }

    pub fn backtrack(&mut self, trail_length: usize) {
        self.clear_queue();
        while self.trail.len() > trail_length {
            let TrailEntry { change, previous_value } = self.trail.pop().expect("it is not empty");
            let reverse = BoundChange { value: previous_value, ..change };
            self.replace_bound::<false>(reverse, change.value);
        }
    }

    pub fn propagate(&mut self) -> Result<(), Infeasible> {
        // Two rows can tighten an unbounded column in turns forever.
        let max_visit_count = 1000 + 4 * self.sides.len();
        for _ in 0..max_visit_count {
            let Some(side) = self.queue.pop_front() else { return Ok(()) };
            self.sides[side as usize].is_queued = false;
            self.propagate_side(side as usize)?;
        }
        self.clear_queue();
        Ok(())
    }

    fn clear_queue(&mut self) {
        for side in self.queue.drain(..) {
            self.sides[side as usize].is_queued = false;
        }
    }

    #[inline]
    fn replace_bound<const IS_TIGHTENING: bool>(&mut self, change: BoundChange, old_value: f64) {
        let column = change.column as usize;
        let bounds = if change.is_upper { &mut self.upper } else { &mut self.lower };
        bounds[column] = change.value;
        if self.problem.is_integer[column] && !std::mem::replace(&mut self.is_changed[column], true)
        {
            self.changed_columns.push(change.column);
        }
        let get_finite_part = |value: f64| if value.is_finite() { value } else { 0.0 };
        let shift = get_finite_part(change.value) - get_finite_part(old_value);
        let slack_rate = if change.is_upper { shift } else { -shift };
        let infinite_change = change.value.is_infinite() as i32 - old_value.is_infinite() as i32;
        for (row, value) in self.problem.get_column(column).iter() {
            let index = 2 * row + usize::from((value > 0.0) == change.is_upper);
            let side = &mut self.sides[index];
            side.slack += value.abs() * slack_rate;
            side.infinite_term_count =
                side.infinite_term_count.wrapping_add_signed(infinite_change);
            if IS_TIGHTENING && side.can_propagate() && !side.is_queued {
                side.is_queued = true;
                self.queue.push_back(index as u32);
            }
        }
    }

    /// Refreshes a side, and returns an upper bound on its slack that includes the tolerance.
    fn recompute_side(&mut self, side: usize) -> f64 {
        let row = side / 2;
        let (sign, limit) = match side % 2 {
            0 => (1.0, self.problem.row_upper[row]),
            _ => (-1.0, -self.problem.row_lower[row]),
        };
        let get_minimum_term = |(column, value): (usize, f64)| {
            let value = sign * value;
            value * if value > 0.0 { self.lower[column] } else { self.upper[column] }
        };
        let slack = Slack::compute(limit, self.problem.get_row(row).iter().map(get_minimum_term));
        let state = &mut self.sides[side];
        (state.slack, state.infinite_term_count) = (slack.finite_part, slack.infinite_term_count);
        slack.get_upper_bound(FEASIBILITY_TOLERANCE + f64::from(state.extra_tolerance))
    }

    fn propagate_side(&mut self, side: usize) -> Result<(), Infeasible> {
        let slack = self.recompute_side(side);
        let infinite_term_count = self.sides[side].infinite_term_count;
        if infinite_term_count == 0 && slack < 0.0 {
            return Err(Infeasible);
        }
        if infinite_term_count > 1 {
            return Ok(());
        }
        let sign = if side.is_multiple_of(2) { 1.0 } else { -1.0 };
        let starts = &self.problem.rows.starts;
        for position in starts[side / 2] as usize..starts[side / 2 + 1] as usize {
            let column = self.problem.rows.indices[position] as usize;
            let value = sign * self.problem.rows.values[position];
            let (lower, upper) = (self.lower[column], self.upper[column]);
            let reference = if value > 0.0 { lower } else { upper };
            let reference = match infinite_term_count {
                0 if value.abs() * (upper - lower) > slack => reference,
                1 if reference.is_infinite() => 0.0,
                _ => continue,
            };
            let limit = derive_bound(reference, value, slack, self.problem.is_integer[column]);
            self.accept_derived_bound(column, value > 0.0, limit)?;
        }
        Ok(())
    }

    /// Applies a derived bound if it is a large enough step.
    fn accept_derived_bound(
        &mut self,
        column: usize,
        is_upper: bool,
        value: f64,
    ) -> Result<(), Infeasible> {
        let (lower, upper) = (self.lower[column], self.upper[column]);
        let range = upper - lower;
        let min_step = match (self.problem.is_integer[column], range.is_finite()) {
            (true, true) => 0.002 * range,
            (true, false) => 0.0,
            (false, true) => (0.05 * range).max(1e-3),
            (false, false) => (0.05 * value.abs()).max(1e-3),
        };
        let step = if is_upper { upper - value } else { value - lower };
        if step > min_step && value.abs() < MAX_DERIVED_BOUND {
            self.tighten_bound(BoundChange { column: column as u32, is_upper, value })?;
        }
        Ok(())
    }
}

#[cfg(test)]
mod tests {
    use shunter_model::ProblemBuilder;

    use super::*;

    #[test]
    fn propagation_chains_through_rows_and_backtracks() {
        let mut builder = ProblemBuilder::default();
        let switch = builder.add_column(0.0, 0.0, 1.0, true);
        let flow = builder.add_column(0.0, 0.0, f64::INFINITY, false);
        let spare = builder.add_column(0.0, f64::NEG_INFINITY, 9.0, true);
        builder.add_row(f64::NEG_INFINITY, 0.0, [(flow, 1.0), (switch, -10.0)]);
        builder.add_row(7.0, f64::INFINITY, [(flow, 1.0), (spare, 2.0)]);
        let mut domain = Domain::new(&builder.build());
        domain.propagate().unwrap();
        assert_eq!(domain.get_lower()[spare], -1.0);
        let trail_length = domain.get_trail_length();
        domain.fix_column(switch, 0.0).unwrap();
        assert_eq!(domain.get_lower()[spare], 4.0);
        domain.backtrack(trail_length);
        domain.fix_column(spare, 3.0).unwrap();
        assert_eq!(domain.get_lower()[switch], 1.0);
    }

    #[test]
    fn rounding_error_does_not_remove_a_tight_point() {
        let mut builder = ProblemBuilder::default();
        let values = [1e17, 1.0, -1e17, 3.0];
        for _ in values {
            builder.add_column(0.0, 1.0, 1.0, true);
        }
        builder.add_row(4.0, 4.0, values.into_iter().enumerate());
        assert_eq!(Domain::new(&builder.build()).propagate(), Ok(()));
    }

    #[test]
    fn divergent_propagation_terminates() {
        let mut builder = ProblemBuilder::default();
        for _ in 0..2 {
            builder.add_column(0.0, 0.0, f64::INFINITY, true);
        }
        builder.add_row(1.0, f64::INFINITY, [(0, 1.0), (1, -1.0)]);
        builder.add_row(1.0, f64::INFINITY, [(0, -1.0), (1, 1.0)]);
        let mut domain = Domain::new(&builder.build());
        assert_eq!(domain.propagate(), Ok(()));
        assert!(domain.get_lower()[0] > 100.0);
    }
}
