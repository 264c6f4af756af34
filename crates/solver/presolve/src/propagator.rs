//! Incremental bound propagation on the unchanged working problem, for probing.

use std::{borrow::Cow, sync::Arc};

use shunter_parallel::map_indices;
use shunter_propagate::{derive_bound, get_rounding_error_factor};

use crate::{
    Literal,
    activity::BOUND_LIMIT,
    working::{Entry, WorkingProblem},
};

/// One propagation stops after this many bound changes of columns that are not fixed by them.
const PARTIAL_CHANGE_LIMIT: usize = 1000;

/// A lower bound on the signed column `index`: `x` for `2 * column`, `-x` for `2 * column + 1`.
#[derive(Clone, Copy, Debug)]
pub struct Bound {
    pub index: usize,
    pub value: f64,
}

impl Bound {
    pub fn from_literal(literal: Literal) -> Self {
        Self { index: literal.get_index() ^ 1, value: f64::from(literal.get_value()) }
    }

    pub fn get_column(self) -> usize {
        self.index / 2
    }

    pub fn is_upper(self) -> bool {
        self.index % 2 == 1
    }

    pub fn get_column_value(self) -> f64 {
        if self.is_upper() { 0.0 - self.value } else { self.value }
    }
}

/// `sum(weight * (signed column - its lower bound)) <= slack`, with positive weights.
#[derive(Clone, Copy)]
struct Inequality {
    /// Includes the rounding error of the row. It is infinite if the side or the minimum activity is.
    slack: f64,
    largest_term_range: f64,
}

#[derive(Clone)]
pub struct Propagator<'a> {
    problem: &'a WorkingProblem<'a>,
    /// The lower bound of each signed column.
    bounds: Vec<f64>,
    /// `2 * row` for the upper side, and `2 * row + 1` for the lower one.
    inequalities: Vec<Inequality>,
    /// By signed column: its entries, or just those in a finite inequality if these are few.
    occurrences: Arc<Vec<Cow<'a, [Entry]>>>,
    bound_trail: Vec<Bound>,
    slack_trail: Vec<(u32, f64)>,
    queue: Vec<u32>,
    is_queued: Vec<bool>,
    /// The length of `bound_trail` after the rows of the first bound were propagated.
    direct_count: usize,
    pub work: u64,
}

/// Returns the side of the row of `entry` whose slack the signed column `index` uses.
#[inline]
fn find_inequality(index: usize, (row, coefficient): Entry) -> u32 {
    2 * row + (u32::from(coefficient < 0.0) ^ (index % 2) as u32)
}

impl<'a> Propagator<'a> {
    pub fn new(problem: &'a WorkingProblem) -> Self {
        let inequalities = map_indices(problem.rows.len(), |row| {
            let activity = problem.sum_activity(row);
            // The margin covers the rounding error of the incremental updates.
            let margin =
                get_rounding_error_factor(problem.rows[row].length as usize + PARTIAL_CHANGE_LIMIT);
            [1.0, -1.0].map(|sign| {
                let slack =
                    problem.compute_slack(row, sign, activity.get_minimum(sign).get_bound());
                let is_used = slack.is_finite() && problem.is_row_active[row];
                let slack = if is_used { slack + margin * slack.abs() } else { f64::INFINITY };
                Inequality { slack, largest_term_range: activity.largest_term_range }
            })
        });
        let inequalities = inequalities.into_flattened();
        let occurrences = map_indices(2 * problem.columns.len(), |index| {
            let entries = &problem.columns[index / 2].entries[..];
            let used = entries.iter().copied().filter(|&entry| {
                inequalities[find_inequality(index, entry) as usize].slack.is_finite()
            });
            match entries.len() > 16 && used.clone().nth(entries.len() / 8).is_none() {
                true => used.collect(),
                false => Cow::Borrowed(entries),
            }
        });
        Self {
            problem,
            occurrences: Arc::new(occurrences),
            bounds: problem
                .columns
                .iter()
                .flat_map(|column| [column.lower, -column.upper])
                .collect(),
            inequalities,
            bound_trail: Vec::new(),
            slack_trail: Vec::new(),
            queue: Vec::new(),
            is_queued: vec![false; 2 * problem.rows.len()],
            direct_count: 0,
            work: 0,
        }
    }

    pub fn get_bounds(&self, column: usize) -> (f64, f64) {
        (self.bounds[2 * column], -self.bounds[2 * column + 1])
    }

    pub fn is_fixed(&self, column: usize) -> bool {
        self.bounds[2 * column] == -self.bounds[2 * column + 1]
    }

    /// Returns whether `bound` equals the opposite bound of its column.
    pub fn is_fixing(&self, bound: Bound) -> bool {
        bound.value == -self.bounds[bound.index ^ 1]
    }

    /// Returns the bounds that `bound` implies, each with whether one row implies it directly, or
    /// `None` if it is infeasible. The state is unchanged. `inspect` sees the implied bounds, if any.
    pub fn probe_bound(
        &mut self,
        bound: Bound,
        inspect: impl FnOnce(&mut Self),
    ) -> Option<Vec<(Bound, bool)>> {
        let is_feasible = self.propagate_bound(bound);
        if is_feasible && self.bound_trail.len() > 1 {
            inspect(self);
        }
        let mut changes = Vec::with_capacity(self.bound_trail.len());
        // The first restoration of an index finds its final bound, and later ones are no-ops.
        for (position, old) in self.bound_trail.drain(..).enumerate() {
            let value = self.bounds[old.index];
            if value > old.value {
                self.bounds[old.index] = old.value;
                if position > 0 {
                    changes.push((Bound { value, ..old }, position < self.direct_count));
                }
            }
        }
        for (inequality, slack) in self.slack_trail.drain(..).rev() {
            self.inequalities[inequality as usize].slack = slack;
        }
        is_feasible.then_some(changes)
    }

    /// Applies `bound` permanently, and returns whether the problem may still be feasible.
    pub fn commit_bound(&mut self, bound: Bound) -> bool {
        let is_feasible = bound.value <= self.bounds[bound.index]
            || bound.value <= -self.bounds[bound.index ^ 1] && self.propagate_bound(bound);
        self.bound_trail.clear();
        self.slack_trail.clear();
        is_feasible
    }

    fn propagate_bound(&mut self, bound: Bound) -> bool {
        let mut is_feasible = self.raise_bound(bound);
        let direct_row_count = self.queue.len();
        let (mut head, mut partial_count) = (0, 0);
        while head < self.queue.len() {
            let inequality = self.queue[head] as usize;
            head += 1;
            self.is_queued[inequality] = false;
            if is_feasible && partial_count < PARTIAL_CHANGE_LIMIT {
                is_feasible = self.propagate_inequality(inequality, &mut partial_count);
            }
            if head == direct_row_count {
                self.direct_count = self.bound_trail.len();
            }
        }
        self.queue.clear();
        is_feasible
    }

    fn raise_bound(&mut self, Bound { index, value }: Bound) -> bool {
        let old_value = std::mem::replace(&mut self.bounds[index], value);
        self.bound_trail.push(Bound { index, value: old_value });
        self.work += 2;
        for &entry in self.occurrences[index].iter() {
            let (inequality, weight) = (find_inequality(index, entry), entry.1.abs());
            let state = &mut self.inequalities[inequality as usize];
            if state.slack == f64::INFINITY {
                continue;
            }
            self.work += 1;
            self.slack_trail.push((inequality, state.slack));
            state.slack -= weight * (value - old_value);
            if state.slack < 0.0 {
                return false;
            } else if state.slack < state.largest_term_range && !self.is_queued[inequality as usize]
            {
                self.is_queued[inequality as usize] = true;
                self.queue.push(inequality);
            }
        }
        true
    }

    fn propagate_inequality(&mut self, inequality: usize, partial_count: &mut usize) -> bool {
        let (slack, problem) = (self.inequalities[inequality].slack, self.problem);
        self.work += u64::from(problem.rows[inequality / 2].length);
        for (column, coefficient) in problem.iterate_row(inequality / 2) {
            let (index, weight) = (
                2 * column + (usize::from(coefficient < 0.0) ^ (inequality % 2)),
                coefficient.abs(),
            );
            let (lower, upper) = (self.bounds[index], -self.bounds[index ^ 1]);
            if weight * (upper - lower) <= slack {
                continue;
            }
            let is_integral = problem.columns[column].is_integral();
            let bound = derive_bound(lower, weight, slack, is_integral);
            if bound - lower < 0.95 * (upper - lower) && bound.abs() <= BOUND_LIMIT {
                *partial_count += usize::from(bound > lower);
                if !self.raise_bound(Bound { index: index ^ 1, value: -bound }) {
                    return false;
                }
            }
        }
        true
    }
}
