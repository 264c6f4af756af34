//! Feasibility jump (Luteberget and Sartor): local search on the weighted sum of row violations.
//!
//! Each column keeps one jump, its best move when last computed, and the score of that jump is kept
//! exact. At a local minimum the weights of the violated rows rise.

use rand::{Rng, SeedableRng, seq::IndexedRandom};
use rand_xoshiro::Xoshiro256PlusPlus;
use shunter_engine::{Request, SearchContext, Submission};
use shunter_model::Problem;

use crate::index_set::IndexSet;

const TOLERANCE: f64 = 1e-7;
const SAMPLE_COUNT: usize = 25;
const POLL_WORK: u64 = 1 << 18;

#[derive(Clone, Copy, Default)]
struct Row {
    lower: f64,
    upper: f64,
    activity: f64,
    weight: f64,
    /// The inverse of the largest coefficient, so that the scaling of a row has no effect.
    weight_increment: f64,
    /// The most that one jump can change the activity.
    largest_change: f64,
}

impl Row {
    #[inline]
    fn get_violation(&self, activity: f64) -> f64 {
        (self.lower - activity).max(activity - self.upper).max(0.0)
    }

    /// Returns the decrease in violation when the activity changes from `activity` by `change`.
    #[inline]
    fn get_gain(&self, activity: f64, change: f64) -> f64 {
        self.get_violation(activity) - self.get_violation(activity + change)
    }

    fn is_out_of_reach(&self, activity: f64) -> bool {
        (activity - self.lower).min(self.upper - activity) >= self.largest_change
    }
}

#[derive(Clone, Copy, Default)]
struct Jump {
    change: f64,
    /// The decrease in weighted violation and weighted objective.
    score: f64,
}

pub struct FeasibilityJump {
    problem: Problem,
    values: Vec<f64>,
    rows: Vec<Row>,
    jumps: Vec<Jump>,
    violated_rows: IndexSet,
    improving_columns: IndexSet,
    objective_weight: f64,
    objective_weight_increment: f64,
    /// The slope changes of one column's violation function, as `(change, slope increase)`.
    breakpoints: Vec<(f64, f64)>,
    random: Xoshiro256PlusPlus,
    work: u64,
}

impl FeasibilityJump {
    /// Starts from the point closest to the origin. Integer columns need integral bounds.
    pub fn new(problem: &Problem, seed: u64) -> Self {
        let make_row = |row: usize| {
            let (mut largest_value, mut largest_change) = (f64::MIN_POSITIVE, 0.0f64);
            for (column, value) in problem.get_row(row).iter() {
                let range = problem.column_upper[column] - problem.column_lower[column];
                largest_value = largest_value.max(value.abs());
                largest_change = largest_change.max(value.abs() * range);
            }
            let (lower, upper) = (problem.row_lower[row], problem.row_upper[row]);
            let weight = 1.0 / largest_value;
            Row { lower, upper, activity: 0.0, weight, weight_increment: weight, largest_change }
        };
        let largest_cost =
            problem.objective.iter().fold(1e-9, |largest, cost| cost.abs().max(largest));
        let mut search = Self {
            problem: problem.clone(),
            values: vec![0.0; problem.column_count()],
            rows: (0..problem.row_count()).map(make_row).collect(),
            jumps: vec![Jump::default(); problem.column_count()],
            violated_rows: IndexSet::new(problem.row_count()),
            improving_columns: IndexSet::new(problem.column_count()),
            objective_weight: 0.01 / largest_cost,
            objective_weight_increment: 0.5 / largest_cost,
            breakpoints: Vec::new(),
            random: Xoshiro256PlusPlus::seed_from_u64(seed),
            work: 0,
        };
        search.set_start(&vec![0.0; problem.column_count()]);
        search
    }

    /// Moves to the nearest point to `values` that satisfies the column bounds and integrality.
    pub fn set_start(&mut self, values: &[f64]) {
        let problem = &self.problem;
        self.values = crate::round_to_domains(problem, values);
        for (index, row) in self.rows.iter_mut().enumerate() {
            let entries = problem.get_row(index).iter();
            row.activity = entries.map(|(column, value)| value * self.values[column]).sum();
            self.violated_rows.set_membership(index, row.get_violation(row.activity) > TOLERANCE);
        }
        self.compute_all_jumps();
    }

    /// Continues the search for about `work_limit` visits of matrix entries, or until a stop request.
    /// Returns whether it submitted a feasible point at or below the threshold.
    pub fn run_search(&mut self, context: &mut dyn SearchContext, work_limit: u64) -> bool {
        let (end_work, mut poll_work) = (self.work.saturating_add(work_limit), self.work);
        let mut has_improved = false;
        while self.work < end_work {
            if self.work >= poll_work {
                poll_work = self.work + POLL_WORK;
                if context.poll_request() == Request::Stop {
                    break;
                }
            }
            self.work += 2 * SAMPLE_COUNT as u64;
            if let Some(column) = self.sample_improving_column() {
                self.apply_jump(column);
            } else if self.violated_rows.members().is_empty() {
                has_improved |= self.submit_point(context);
                // A heavier objective leads out of the feasible region, toward cheaper points.
                self.objective_weight =
                    1.2 * self.objective_weight + self.objective_weight_increment;
                if self.objective_weight > 1e30 * self.objective_weight_increment {
                    break;
                }
                self.compute_all_jumps();
            } else {
                self.raise_violated_weights();
            }
        }
        if self.violated_rows.members().is_empty() {
            has_improved |= self.submit_point(context);
        }
        has_improved
    }

    fn submit_point(&mut self, context: &mut dyn SearchContext) -> bool {
        if self.problem.compute_objective(&self.values) > context.get_threshold() {
            return false;
        }
        let is_feasible = context.submit_solution(&self.values) != Submission::Rejected;
        if !is_feasible {
            // The incrementally updated activities may have drifted.
            self.set_start(&self.values.clone());
        }
        is_feasible
    }

    fn sample_improving_column(&mut self) -> Option<usize> {
        let members = self.improving_columns.members();
        let sample =
            (0..SAMPLE_COUNT.min(members.len())).filter_map(|_| members.choose(&mut self.random));
        let columns = sample.map(|&column| column as usize);
        columns.max_by(|&a, &b| self.jumps[a].score.total_cmp(&self.jumps[b].score))
    }

    fn apply_jump(&mut self, column: usize) {
        let problem = &self.problem;
        let change = self.jumps[column].change;
        self.values[column] += change;
        for (index, value) in problem.get_column(column).iter() {
            let row = &mut self.rows[index];
            let (old_activity, activity) = (row.activity, row.activity + value * change);
            row.activity = activity;
            self.violated_rows.set_membership(index, row.get_violation(activity) > TOLERANCE);
            if row.is_out_of_reach(old_activity) && row.is_out_of_reach(activity) {
                continue;
            }
            self.work += problem.get_row(index).len() as u64;
            for (other, other_value) in problem.get_row(index).iter() {
                let jump = &mut self.jumps[other];
                let change = other_value * jump.change;
                jump.score += row.weight
                    * (row.get_gain(activity, change) - row.get_gain(old_activity, change));
                self.improving_columns.set_membership(other, jump.score > TOLERANCE);
            }
        }
        self.compute_jump(column);
    }

    fn raise_violated_weights(&mut self) {
        for &index in self.violated_rows.members() {
            let (row, entries) =
                (&mut self.rows[index as usize], self.problem.get_row(index as usize));
            row.weight += row.weight_increment;
            self.work += entries.len() as u64;
            for (column, value) in entries.iter() {
                let jump = &mut self.jumps[column];
                jump.score +=
                    row.weight_increment * row.get_gain(row.activity, value * jump.change);
                self.improving_columns.set_membership(column, jump.score > TOLERANCE);
            }
        }
        // The jumps of non-binary columns become outdated, so some in one violated row are renewed.
        let Some(&row) = self.violated_rows.members().choose(&mut self.random) else { return };
        let entry_count = self.problem.get_row(row as usize).len();
        for _ in 0..entry_count.min(SAMPLE_COUNT) {
            let position = self.random.random_range(0..entry_count);
            let column = self.problem.get_row(row as usize).indices[position] as usize;
            if !self.is_binary(column) {
                self.compute_jump(column);
            }
        }
    }

    fn is_binary(&self, column: usize) -> bool {
        let problem = &self.problem;
        problem.is_integer[column]
            && problem.column_upper[column] - problem.column_lower[column] == 1.0
    }

    fn compute_all_jumps(&mut self) {
        (0..self.values.len()).for_each(|column| self.compute_jump(column));
    }

    fn compute_jump(&mut self, column: usize) {
        let lowest = self.problem.column_lower[column] - self.values[column];
        let highest = self.problem.column_upper[column] - self.values[column];
        let jump = if self.is_binary(column) {
            self.score_change(column, lowest + highest)
        } else {
            let change = self.find_best_change(column).max(lowest).min(highest);
            let candidates = match (self.problem.is_integer[column], change) {
                (false, _) => [change; 2],
                // A unit move that loses a little can become improving as the weights rise.
                (true, 0.0) => [-1.0, 1.0],
                (true, _) => [change.floor(), change.ceil()],
            };
            let is_move = |change: &f64| {
                *change != 0.0 && change.is_finite() && (lowest..=highest).contains(change)
            };
            let jumps = candidates
                .into_iter()
                .filter(is_move)
                .map(|change| self.score_change(column, change));
            jumps.max_by(|a, b| a.score.total_cmp(&b.score)).unwrap_or_default()
        };
        self.work += 4 * self.problem.get_column(column).len() as u64 + 4;
        self.jumps[column] = jump;
        self.improving_columns.set_membership(column, jump.score > TOLERANCE);
    }

    fn score_change(&self, column: usize, change: f64) -> Jump {
        let gains = self.problem.get_column(column).iter().map(|(index, value)| {
            let row = &self.rows[index];
            row.weight * row.get_gain(row.activity, value * change)
        });
        let cost = self.objective_weight * self.problem.objective[column] * change;
        Jump { change, score: gains.sum::<f64>() - cost }
    }

    /// Minimizes the convex, piecewise linear loss of `column`, without its bounds.
    fn find_best_change(&mut self, column: usize) -> f64 {
        let mut slope = self.objective_weight * self.problem.objective[column];
        self.breakpoints.clear();
        for (index, value) in self.problem.get_column(column).iter() {
            let row = &self.rows[index];
            let (a, b) = ((row.lower - row.activity) / value, (row.upper - row.activity) / value);
            let (first, last, increase) = (a.min(b), a.max(b), row.weight * value.abs());
            if first.is_finite() {
                slope -= increase;
                self.breakpoints.push((first, increase));
            }
            if last.is_finite() {
                self.breakpoints.push((last, increase));
            }
        }
        self.breakpoints.sort_unstable_by(|a, b| a.0.total_cmp(&b.0));
        // On a flat stretch, the point closest to no change is best.
        let mut start = f64::NEG_INFINITY;
        for &(end, increase) in self.breakpoints.iter().chain(&[(f64::INFINITY, 0.0)]) {
            if slope > 1e-12 {
                return start;
            } else if slope >= -1e-12 {
                return 0.0f64.max(start).min(end);
            }
            (start, slope) = (end, slope + increase);
        }
        f64::INFINITY
    }
}
