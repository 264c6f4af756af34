//! Column bounds with a trail, and their propagation through the rows.
//!
//! The incrementally maintained row activities only decide which rows are visited. Each deduction
//! uses an activity that is recomputed with its rounding error, so drift costs strength and never
//! removes a feasible point.

mod analysis;
mod conflicts;

use std::{collections::VecDeque, sync::Arc};

use shunter_model::{Problem, SparseVector};
use shunter_tree::{Decision, Side};

use self::{analysis::Analysis, conflicts::ConflictStore};
pub use self::{analysis::LearnedConflicts, conflicts::Conflict};
use crate::{Slack, derive_bound};

/// Derived bounds of larger magnitude harm the simplex method more than they help.
const MAX_DERIVED_BOUND: f64 = 1e9;
/// A heuristic fixes all columns in turn, and each fixing can start a pass over a long row. So those passes have
/// a budget of entries, which each fixing raises.
const MAX_SHORT_ROW_LENGTH: usize = 1000;
const MAX_FIXING_BUDGET: usize = 50_000_000;
const BUDGET_PER_FIXING: usize = 1000;
/// A row that the budget excludes still refuses a fixing if its slack is below the negative of this.
const UNVERIFIED_SLACK_TOLERANCE: f64 = 1e-6;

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

    /// Returns by how much `value` violates the bound, which is negative if it has slack.
    #[inline]
    pub fn get_violation(self, value: f64) -> f64 {
        if self.is_upper { value - self.value } else { self.value - value }
    }

    /// Returns an index that identifies the column and the side.
    #[inline]
    fn get_index(self) -> usize {
        2 * self.column as usize + usize::from(self.is_upper)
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

/// The constraint that implied a bound, or that is violated.
#[derive(Clone, Copy, PartialEq, Eq)]
enum Reason {
    /// The caller's. It starts a decision level.
    Decision,
    Side(u32),
    Conflict(u32),
}

#[derive(Clone, Copy)]
struct TrailEntry {
    change: BoundChange,
    previous_value: f64,
    /// The previous entry of [`Domain::trail_ends`].
    previous_end: u32,
    /// The position of the latest decision up to this entry.
    level_start: u32,
    reason: Reason,
}

/// One side of a row, as `sign * row <= limit`. Side `2 * row` has sign 1, the next one sign -1.
#[derive(Clone, Copy, Default)]
struct RowSide {
    /// `limit` minus the finite part of the lowest activity. Infinite if the side has no limit.
    slack: f64,
    /// No column is tightened while `slack` is at least this.
    max_term_range: f32,
    infinite_term_count: u32,
    is_queued: bool,
}

impl RowSide {
    #[inline]
    fn enqueue(&mut self, index: usize, queue: &mut VecDeque<u32>) {
        if self.slack < f64::from(self.max_term_range)
            && self.infinite_term_count <= 1
            && !std::mem::replace(&mut self.is_queued, true)
        {
            queue.push_back(index as u32);
        }
    }

    #[inline]
    fn cover_term_range(&mut self, range: f32) {
        self.max_term_range = if range > self.max_term_range { range } else { self.max_term_range };
    }
}

/// See the module documentation.
#[derive(Clone)]
pub struct Domain {
    problem: Problem,
    lower: Vec<f64>,
    upper: Vec<f64>,
    /// The sides of the rows, and then the objective.
    sides: Vec<RowSide>,
    objective: Arc<(Vec<u32>, Vec<f64>)>,
    /// Without the offset.
    objective_limit: f64,
    queue: VecDeque<u32>,
    trail: Vec<TrailEntry>,
    changed_columns: Vec<u32>,
    is_changed: Vec<bool>,
    /// By [`BoundChange::get_index`]: the position after the latest change of the bound, or 0.
    trail_ends: Vec<u32>,
    /// The trail below this length holds for every point of interest.
    global_length: usize,
    conflicts: ConflictStore,
    analysis: Option<Box<Analysis>>,
    derived_bounds: Vec<BoundChange>,
    visited_entry_count: u64,
    /// The entries of long rows that [`Self::try_fix_column`] may still visit.
    fixing_budget: usize,
    is_in_trial: bool,
    /// Whether to propagate small changes of wide domains too, for a search without an LP.
    pub accepts_small_steps: bool,
}

impl Domain {
    /// Starts from the bounds of `problem`, with all rows waiting for [`Self::propagate`].
    pub fn new(problem: &Problem) -> Self {
        let costs = (0..).zip(problem.objective.iter().copied());
        let mut domain = Self {
            objective: Arc::new(costs.filter(|&(_, cost)| cost != 0.0).unzip()),
            objective_limit: f64::INFINITY,
            trail_ends: vec![0; 2 * problem.column_count()],
            global_length: 0,
            conflicts: ConflictStore::default(),
            analysis: None,
            derived_bounds: Vec::new(),
            visited_entry_count: 0,
            fixing_budget: MAX_FIXING_BUDGET,
            is_in_trial: false,
            accepts_small_steps: false,
            problem: problem.clone(),
            lower: problem.column_lower.to_vec(),
            upper: problem.column_upper.to_vec(),
            sides: vec![RowSide::default(); 2 * problem.row_count() + 1],
            queue: VecDeque::new(),
            trail: Vec::new(),
            changed_columns: Vec::new(),
            is_changed: vec![false; problem.column_count()],
        };
        for side in 0..domain.sides.len() {
            domain.reset_side(side);
        }
        domain
    }

    fn reset_side(&mut self, side: usize) {
        let get_range =
            |(column, value): (usize, f64)| value.abs() * (self.upper[column] - self.lower[column]);
        let range = self.get_side(side).0.iter().map(get_range).fold(0.0, f64::max);
        self.sides[side].max_term_range = range as f32;
        self.recompute_side(side);
        self.sides[side].enqueue(side, &mut self.queue);
    }

    /// Restricts the points of interest to an objective of at most `threshold`, from the next
    /// propagation on. A backtrack does not revert the limit.
    pub fn limit_objective(&mut self, threshold: f64) {
        let (offset, side) = (self.problem.objective_offset, self.sides.len() - 1);
        let limit = threshold - offset + 2.0 * f64::EPSILON * (threshold.abs() + offset.abs());
        if threshold.abs() < f64::MAX && limit < self.objective_limit {
            self.objective_limit = limit;
            self.reset_side(side);
        }
    }

    /// Returns the matrix entries read so far, as a measure of time.
    pub fn get_visited_entry_count(&self) -> u64 {
        self.visited_entry_count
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
    /// derived bounds are rounded outward, so that an LP solution on one would violate its row.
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
        self.push_change(change, Reason::Decision)
    }

    #[inline]
    fn push_change(&mut self, change: BoundChange, reason: Reason) -> Result<(), Infeasible> {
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
            let position = self.trail.len() as u32;
            let level_start = match self.trail.last() {
                Some(last) if reason != Reason::Decision => last.level_start,
                _ => position,
            };
            let previous_end =
                std::mem::replace(&mut self.trail_ends[change.get_index()], position + 1);
            self.trail.push(TrailEntry {
                change,
                previous_value,
                previous_end,
                level_start,
                reason,
            });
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

    /// Fixes `column` unless that appears infeasible, and returns whether it did. It is for heuristics: a refusal
    /// proves nothing.
    pub fn try_fix_column(&mut self, column: usize, value: f64) -> bool {
        let trail_length = self.trail.len();
        self.fixing_budget = (self.fixing_budget + BUDGET_PER_FIXING).min(MAX_FIXING_BUDGET);
        self.is_in_trial = true;
        let result = self.fix_column(column, value);
        self.is_in_trial = false;
        result.inspect_err(|_| self.backtrack(trail_length)).is_ok()
    }

    pub fn backtrack(&mut self, trail_length: usize) {
        self.clear_queue();
        self.conflicts.backtrack(trail_length, trail_length <= self.global_length);
        while self.trail.len() > trail_length {
            let TrailEntry { change, previous_value, previous_end, .. } =
                self.trail.pop().expect("it is not empty");
            self.trail_ends[change.get_index()] = previous_end;
            let reverse = BoundChange { value: previous_value, ..change };
            self.replace_bound::<false>(reverse, change.value);
        }
    }

    pub fn propagate(&mut self) -> Result<(), Infeasible> {
        self.propagate_constraints().map_err(|reason| {
            self.analyze_failure(reason);
            Infeasible
        })
    }

    fn propagate_constraints(&mut self) -> Result<(), Reason> {
        // Two rows can tighten an unbounded column in turns forever.
        let max_visit_count = 1000 + 4 * self.sides.len();
        for _ in 0..max_visit_count {
            self.propagate_conflicts()?;
            let Some(side) = self.queue.pop_front() else { return Ok(()) };
            self.sides[side as usize].is_queued = false;
            if !self.is_in_trial || self.charge_fixing_budget(side as usize) {
                self.propagate_side(side as usize)?;
            } else if let RowSide { slack, infinite_term_count: 0, .. } = self.sides[side as usize]
                && slack < -UNVERIFIED_SLACK_TOLERANCE
            {
                // This reason is not analyzed, so no conflict rests on the unverified slack.
                return Err(Reason::Decision);
            }
        }
        self.clear_queue();
        Ok(())
    }

    /// Returns whether a pass over `side` is within the budget.
    fn charge_fixing_budget(&mut self, side: usize) -> bool {
        let length = self.get_side(side).0.len();
        let cost = if length > MAX_SHORT_ROW_LENGTH { length.min(MAX_FIXING_BUDGET) } else { 0 };
        let remainder = self.fixing_budget.checked_sub(cost);
        remainder.inspect(|&remainder| self.fixing_budget = remainder).is_some()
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
        self.conflicts.record_bound(change);
        if self.problem.is_integer[column] && !std::mem::replace(&mut self.is_changed[column], true)
        {
            self.changed_columns.push(change.column);
        }
        let get_finite_part = |value: f64| if value.is_finite() { value } else { 0.0 };
        let shift = get_finite_part(change.value) - get_finite_part(old_value);
        let slack_rate = if change.is_upper { shift } else { -shift };
        let infinite_change = change.value.is_infinite() as i32 - old_value.is_infinite() as i32;
        let range = self.upper[column] - self.lower[column];
        let mut update_side = |side: &mut RowSide, index: usize, value: f64| {
            side.slack += value.abs() * slack_rate;
            side.infinite_term_count =
                side.infinite_term_count.wrapping_add_signed(infinite_change);
            if IS_TIGHTENING {
                side.enqueue(index, &mut self.queue);
            }
        };
        let entries = self.problem.get_column(column);
        self.visited_entry_count += 4 + entries.len() as u64;
        for (row, value) in entries.iter() {
            let sides = &mut self.sides[2 * row..2 * row + 2];
            let offset = usize::from((value > 0.0) == change.is_upper);
            update_side(&mut sides[offset], 2 * row + offset, value);
            if !IS_TIGHTENING {
                sides
                    .iter_mut()
                    .for_each(|side| side.cover_term_range((value.abs() * range) as f32));
            }
        }
        if self.objective_limit < f64::INFINITY && self.problem.objective[column] != 0.0 {
            let (cost, index) = (self.problem.objective[column], self.sides.len() - 1);
            if (cost > 0.0) != change.is_upper {
                update_side(&mut self.sides[index], index, cost);
            }
            if !IS_TIGHTENING {
                self.sides[index].cover_term_range((cost.abs() * range) as f32);
            }
        }
    }

    /// Returns `(row, sign, limit)` of the inequality `sign * row <= limit`.
    #[inline]
    fn get_side(&self, side: usize) -> (SparseVector<'_>, f64, f64) {
        let (problem, row) = (&self.problem, side / 2);
        if side + 1 == self.sides.len() {
            let (indices, values) = &*self.objective;
            (SparseVector { indices, values }, 1.0, self.objective_limit)
        } else if side.is_multiple_of(2) {
            (problem.get_row(row), 1.0, problem.row_upper[row])
        } else {
            (problem.get_row(row), -1.0, -problem.row_lower[row])
        }
    }

    /// Refreshes a side, and returns an upper bound on its slack.
    fn recompute_side(&mut self, side: usize) -> f64 {
        let (row, sign, limit) = self.get_side(side);
        let get_minimum_term = |(column, value): (usize, f64)| {
            let value = sign * value;
            value * if value > 0.0 { self.lower[column] } else { self.upper[column] }
        };
        let slack = Slack::compute(limit, row.iter().map(get_minimum_term));
        self.visited_entry_count += 8 + 2 * row.len() as u64;
        let state = &mut self.sides[side];
        (state.slack, state.infinite_term_count) = (slack.finite_part, slack.infinite_term_count);
        slack.get_upper_bound()
    }

    fn propagate_side(&mut self, side: usize) -> Result<(), Reason> {
        let (slack, reason) = (self.recompute_side(side), Reason::Side(side as u32));
        let infinite_term_count = self.sides[side].infinite_term_count;
        if infinite_term_count == 0 && slack < 0.0 {
            return Err(reason);
        }
        if infinite_term_count > 1 {
            return Ok(());
        }
        let mut changes = std::mem::take(&mut self.derived_bounds);
        let ((row, sign, _), mut max_term_range) = (self.get_side(side), 0.0);
        for (column, value) in row.iter() {
            let (value, lower, upper) = (sign * value, self.lower[column], self.upper[column]);
            let mut term_range = value.abs() * (upper - lower);
            let bound = if value > 0.0 { lower } else { upper };
            if term_range > slack && (infinite_term_count == 0 || bound.is_infinite()) {
                let reference = if infinite_term_count == 0 { bound } else { 0.0 };
                let limit = derive_bound(reference, value, slack, self.problem.is_integer[column]);
                let change =
                    BoundChange { column: column as u32, is_upper: value > 0.0, value: limit };
                if self.is_large_step(change) {
                    changes.push(change);
                    term_range = value * (limit - bound);
                }
            }
            max_term_range = if term_range > max_term_range { term_range } else { max_term_range };
        }
        self.sides[side].max_term_range = max_term_range as f32;
        let result = changes.drain(..).try_for_each(|change| self.push_change(change, reason));
        self.derived_bounds = changes;
        result.or(Err(Reason::Decision))
    }

    /// Returns whether a derived bound is worth its propagation.
    fn is_large_step(&self, BoundChange { column, is_upper, value }: BoundChange) -> bool {
        let column = column as usize;
        let (lower, upper) = (self.lower[column], self.upper[column]);
        let range = upper - lower;
        let min_step = match (self.problem.is_integer[column], range.is_finite()) {
            (true, true) => 0.002 * range,
            (true, false) => 0.0,
            (false, true) => (0.05 * range).max(1e-3),
            (false, false) => (0.05 * value.abs()).max(1e-3),
        };
        let step = if is_upper { upper - value } else { value - lower };
        // Only a cycle of rows repeats small steps, so the first ones of a level are accepted.
        let is_early_step = || {
            let level_start = self.trail.last().map_or(0, |entry| entry.level_start);
            let end = self.trail_ends[2 * column + usize::from(is_upper)];
            end <= level_start || self.trail[end as usize - 1].previous_end <= level_start
        };
        (step > min_step || (self.accepts_small_steps && step > 1e-3 && is_early_step()))
            && value.abs() < MAX_DERIVED_BOUND
    }
}

#[cfg(test)]
mod tests {
    use shunter_model::ProblemBuilder;

    use super::*;

    #[test]
    fn fixing_all_columns_of_long_rows_takes_linear_work() {
        const COLUMN_COUNT: usize = 40_000;
        let mut builder = ProblemBuilder::default();
        let terms = Vec::from_iter(
            (0..COLUMN_COUNT).map(|_| (builder.add_column(0.0, 0.0, 1.0, true), 1.0)),
        );
        let excess = builder.add_column(1.0, 0.0, f64::INFINITY, false);
        builder.add_row(f64::NEG_INFINITY, 10.0, terms.iter().copied().chain([(excess, -1.0)]));
        builder.add_row(f64::NEG_INFINITY, 30_000.0, terms);
        let mut domain = Domain::new(&builder.build());
        domain.propagate().unwrap();
        let fixed_count =
            (0..COLUMN_COUNT).filter(|&column| domain.try_fix_column(column, 1.0)).count();
        assert_eq!(fixed_count, 30_000);
        let entry_count = domain.get_visited_entry_count();
        assert!(entry_count < 200_000_000, "{entry_count} entries");
    }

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
