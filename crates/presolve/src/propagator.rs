//! Incremental bound propagation on a snapshot of the working problem, for probing.

use shunter_propagate::{derive_bound, get_rounding_error_factor};

use crate::{Literal, activity::BOUND_LIMIT, working::WorkingProblem};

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
    /// Includes the rounding error of the row.
    slack: f64,
    largest_term_range: f64,
    start: u32,
    end: u32,
}

#[derive(Default)]
pub struct Propagator {
    /// The lower bound of each signed column.
    bounds: Vec<f64>,
    is_integral: Vec<bool>,
    inequalities: Vec<Inequality>,
    /// `(signed column, weight)` by inequality.
    terms: Vec<(u32, f64)>,
    occurrence_starts: Vec<u32>,
    /// `(inequality, weight)` by signed column.
    occurrences: Vec<(u32, f64)>,
    bound_trail: Vec<Bound>,
    slack_trail: Vec<(u32, f64)>,
    queue: Vec<u32>,
    is_queued: Vec<bool>,
    /// The length of `bound_trail` after the rows of the first bound were propagated.
    direct_count: usize,
    pub work: u64,
}

impl Propagator {
    /// Omits the inequalities with an infinite minimum activity.
    pub fn new(problem: &mut WorkingProblem) -> Self {
        let mut this = Self {
            bounds: problem
                .columns
                .iter()
                .flat_map(|column| [column.lower, -column.upper])
                .collect(),
            is_integral: problem.columns.iter().map(|column| column.is_integral()).collect(),
            occurrence_starts: vec![0; 2 * problem.columns.len() + 1],
            ..Self::default()
        };
        for row in problem.list_active_rows() {
            let activity = problem.compute_activity(row);
            for sign in [1.0, -1.0] {
                let slack =
                    problem.compute_slack(row, sign, activity.get_minimum(sign).get_bound());
                if !slack.is_finite() {
                    continue;
                }
                let start = this.terms.len() as u32;
                for (column, value) in problem.iterate_row(row) {
                    let index = 2 * column + usize::from(sign * value < 0.0);
                    this.terms.push((index as u32, value.abs()));
                    this.occurrence_starts[index + 1] += 1;
                }
                // The margin covers the rounding error of the incremental updates.
                let update_count = problem.rows[row].length as usize + PARTIAL_CHANGE_LIMIT;
                let slack = slack + get_rounding_error_factor(update_count) * slack.abs();
                let (largest_term_range, end) =
                    (activity.largest_term_range, this.terms.len() as u32);
                this.inequalities.push(Inequality { slack, largest_term_range, start, end });
            }
        }
        for index in 0..this.bounds.len() {
            this.occurrence_starts[index + 1] += this.occurrence_starts[index];
        }
        let mut cursors = this.occurrence_starts.clone();
        this.occurrences = vec![(0, 0.0); this.terms.len()];
        for (inequality, &Inequality { start, end, .. }) in this.inequalities.iter().enumerate() {
            for &(index, weight) in &this.terms[start as usize..end as usize] {
                this.occurrences[cursors[index as usize] as usize] = (inequality as u32, weight);
                cursors[index as usize] += 1;
            }
        }
        this.is_queued = vec![false; this.inequalities.len()];
        this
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
        let range =
            self.occurrence_starts[index] as usize..self.occurrence_starts[index + 1] as usize;
        self.work += 2 + range.len() as u64;
        for &(inequality, weight) in &self.occurrences[range] {
            let state = &mut self.inequalities[inequality as usize];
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
        let Inequality { slack, start, end, .. } = self.inequalities[inequality];
        self.work += u64::from(end - start);
        for position in start as usize..end as usize {
            let (index, weight) = (self.terms[position].0 as usize, self.terms[position].1);
            let (lower, upper) = (self.bounds[index], -self.bounds[index ^ 1]);
            if weight * (upper - lower) <= slack {
                continue;
            }
            let is_integral = self.is_integral[index / 2];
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
