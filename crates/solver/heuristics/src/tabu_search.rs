//! Tabu search over moves that make one row tight, after Local-MIP (Lin, Zou and Cai).
//!
//! It minimizes the weighted count of violated rows, and treats the objective as one more row whose side
//! is the threshold. Scores are computed for a sample of moves, so a step takes bounded time even
//! with long rows.

use rand::{Rng, SeedableRng, seq::IndexedRandom};
use rand_xoshiro::Xoshiro256PlusPlus;
use shunter_engine::{Request, SearchContext, Submission};
use shunter_model::Problem;

use crate::index_set::IndexSet;

const TOLERANCE: f64 = 1e-7;
const POLL_WORK: u64 = 1 << 18;
/// The violated rows that propose moves in one step, and the moves that each proposes.
const ROW_SAMPLE_COUNT: usize = 6;
const MOVE_SAMPLE_COUNT: usize = 50;
/// A reverse move is forbidden for this many steps.
const TABU_TENURES: std::ops::Range<u64> = 3..13;
/// The share of its weight that a row scores if it stays violated by a smaller or larger amount.
const PARTIAL_SCORE: f64 = 0.5;
/// With continuous costs, each solution improves the last by this fraction of its objective.
const MIN_RELATIVE_IMPROVEMENT: f64 = 1e-4;

#[derive(Clone, Copy)]
struct Row {
    lower: f64,
    upper: f64,
    activity: f64,
    weight: f64,
}

impl Row {
    fn new(lower: f64, upper: f64) -> Self {
        Self { lower, upper, activity: 0.0, weight: 1.0 }
    }

    /// The result is negative for a satisfied row.
    #[inline]
    fn get_violation(&self, change: f64) -> f64 {
        let (below, above) =
            (self.lower - self.activity - change, self.activity + change - self.upper);
        if below > above { below } else { above }
    }

    #[inline]
    fn is_violated(&self) -> bool {
        self.get_violation(0.0) > TOLERANCE
    }

    #[inline]
    fn score_change(&self, change: f64) -> f64 {
        let (old, new) = (self.get_violation(0.0), self.get_violation(change));
        let (was_violated, is_violated) = (f64::from(old > TOLERANCE), f64::from(new > TOLERANCE));
        let partial_score = was_violated * is_violated * PARTIAL_SCORE.copysign(old - new);
        self.weight * (was_violated - is_violated + partial_score)
    }

    /// Returns the change of the activity that makes the violated or the nearest side tight.
    fn get_residual(&self) -> f64 {
        let (to_lower, to_upper) = (self.lower - self.activity, self.upper - self.activity);
        if to_lower > -to_upper { to_lower } else { to_upper }
    }
}

#[derive(Clone, Copy)]
struct Move {
    column: usize,
    change: f64,
    score: f64,
    /// The step from which the move was allowed. Among equal scores the oldest wins.
    allowed_step: u64,
}

pub struct TabuSearch {
    problem: Problem,
    values: Vec<f64>,
    rows: Vec<Row>,
    objective: Row,
    cost_columns: Vec<u32>,
    has_continuous_cost: bool,
    violated_rows: IndexSet,
    /// By column, the first steps at which it may decrease and increase.
    allowed_steps: Vec<[u64; 2]>,
    step_count: u64,
    /// The objective of the latest solution, and the value of `work` at it.
    best_objective: f64,
    solution_work: u64,
    /// The next solution has to be this much better.
    required_gain: f64,
    best_move: Option<Move>,
    /// The best feasible point that was not submitted yet.
    pending_solution: Option<Vec<f64>>,
    random: Xoshiro256PlusPlus,
    work: u64,
}

impl TabuSearch {
    /// Starts from the point closest to the origin. Integer columns need integral bounds.
    pub fn new(problem: &Problem, seed: u64) -> Self {
        let columns = 0..problem.column_count() as u32;
        let cost_columns: Vec<u32> =
            columns.filter(|&column| problem.objective[column as usize] != 0.0).collect();
        let sides = problem.row_lower.iter().zip(problem.row_upper.iter());
        let mut search = Self {
            problem: problem.clone(),
            values: vec![0.0; problem.column_count()],
            rows: sides.map(|(&lower, &upper)| Row::new(lower, upper)).collect(),
            objective: Row::new(f64::NEG_INFINITY, f64::INFINITY),
            has_continuous_cost: cost_columns
                .iter()
                .any(|&column| !problem.is_integer[column as usize]),
            cost_columns,
            violated_rows: IndexSet::new(problem.row_count()),
            allowed_steps: vec![[0; 2]; problem.column_count()],
            step_count: 0,
            best_objective: f64::INFINITY,
            required_gain: 0.0,
            solution_work: 0,
            best_move: None,
            pending_solution: None,
            random: Xoshiro256PlusPlus::seed_from_u64(seed),
            work: 0,
        };
        search.set_start(&vec![0.0; problem.column_count()]);
        search
    }

    /// Resets the weights, and moves to the nearest point to `values` within the column domains.
    pub fn set_start(&mut self, values: &[f64]) {
        self.values = crate::round_to_domains(&self.problem, values);
        self.rows.iter_mut().chain([&mut self.objective]).for_each(|row| row.weight = 1.0);
        self.best_objective = f64::INFINITY;
        self.recompute_activities();
    }

    fn recompute_activities(&mut self) {
        for (index, row) in self.rows.iter_mut().enumerate() {
            let entries = self.problem.get_row(index).iter();
            row.activity = entries.map(|(column, value)| value * self.values[column]).sum();
            self.violated_rows.set_membership(index, row.is_violated());
        }
        self.objective.activity = self.problem.compute_objective(&self.values);
        self.work += self.problem.nonzero_count() as u64;
    }

    /// Continues the search for about `work_limit` visits of matrix entries, or until a stop request.
    /// Returns whether it submitted a feasible point at or below the threshold.
    pub fn run_search(&mut self, context: &mut dyn SearchContext, work_limit: u64) -> bool {
        let (end_work, mut has_improved) = (self.work + work_limit, false);
        // Verification reads the whole matrix, so solutions are submitted in intervals of that cost.
        let interval = POLL_WORK + 2 * self.problem.nonzero_count() as u64;
        while self.work < end_work && context.poll_request() != Request::Stop {
            self.objective.upper = self.get_target(context.get_threshold());
            let poll_work = end_work.min(self.work + interval);
            while self.work < poll_work {
                self.run_step();
            }
            match self.pending_solution.take().map(|values| context.submit_solution(&values)) {
                // The incrementally updated activities may have drifted.
                Some(Submission::Rejected) => self.recompute_activities(),
                Some(_) => has_improved = true,
                None => self.required_gain /= 4.0,
            }
        }
        has_improved
    }

    fn get_target(&self, threshold: f64) -> f64 {
        let fraction = if self.has_continuous_cost { MIN_RELATIVE_IMPROVEMENT } else { 0.0 };
        if threshold < f64::MAX {
            threshold - self.required_gain.max(fraction * threshold.abs())
        } else {
            f64::INFINITY
        }
    }

    fn run_step(&mut self) {
        self.step_count += 1;
        self.work += 20;
        if self.violated_rows.members().is_empty() && !self.objective.is_violated() {
            return self.record_solution();
        }
        for _ in 0..self.violated_rows.members().len().min(ROW_SAMPLE_COUNT) {
            self.evaluate_violated_row();
        }
        self.evaluate_objective_moves();
        if self.best_move.is_none_or(|best| best.score <= 0.0) {
            self.raise_violated_weights();
            self.best_move = None;
            self.evaluate_violated_row();
            if self.violated_rows.members().is_empty() {
                self.evaluate_objective_moves();
            }
        }
        if let Some(Move { column, change, .. }) = self.best_move.take() {
            self.allowed_steps[column][usize::from(change < 0.0)] =
                self.step_count + self.random.random_range(TABU_TENURES);
            self.apply_change(column, change);
        }
    }

    /// Moves each column with a cost as far as the rows allow, and demands a better point from then on.
    fn record_solution(&mut self) {
        let work = self.work;
        let offset = self.random.random_range(0..=self.cost_columns.len());
        for index in (offset..self.cost_columns.len()).chain(0..offset) {
            let column = self.cost_columns[index] as usize;
            let change = self.find_feasible_improvement(column);
            if change != 0.0 && change.is_finite() {
                self.apply_change(column, change);
            }
        }
        self.pending_solution.get_or_insert_default().clone_from(&self.values);
        self.work += self.values.len() as u64;
        let objective = self.objective.activity;
        // A step that was cheaper than this pass over the matrix doubles the next one.
        let is_cheap = work - self.solution_work < self.work - work;
        let gain = std::mem::replace(&mut self.best_objective, objective) - objective;
        self.required_gain = if is_cheap && gain.is_finite() { 2.0 * gain } else { 0.0 };
        self.solution_work = self.work;
        self.objective.upper = self.get_target(objective - 1e-5 - 1e-9 * objective.abs());
    }

    fn find_feasible_improvement(&mut self, column: usize) -> f64 {
        let direction = -self.problem.objective[column].signum();
        let mut distance = self.clamp_change(column, direction * f64::INFINITY).abs();
        let is_integer = self.problem.is_integer[column];
        for (index, value) in self.problem.get_column(column).iter() {
            if distance <= if is_integer { 0.5 } else { TOLERANCE } {
                return 0.0;
            }
            let row = &self.rows[index];
            let side = if direction * value > 0.0 { row.upper } else { row.lower };
            distance = distance.min((side - row.activity) / (direction * value));
            self.work += 1;
        }
        direction * if is_integer { (distance + 1e-12).floor() } else { distance }.max(0.0)
    }

    fn clamp_change(&self, column: usize, change: f64) -> f64 {
        let value = self.values[column];
        change
            .max(self.problem.column_lower[column] - value)
            .min(self.problem.column_upper[column] - value)
    }

    fn evaluate_violated_row(&mut self) {
        let Some(&row) = self.violated_rows.members().choose(&mut self.random) else { return };
        let (row, residual) = (row as usize, self.rows[row as usize].get_residual());
        self.evaluate_moves(self.problem.get_row(row).len(), residual, |search, position| {
            let entries = search.problem.get_row(row);
            (entries.indices[position] as usize, entries.values[position])
        });
    }

    fn evaluate_objective_moves(&mut self) {
        if self.objective.is_violated() {
            let residual = self.objective.get_residual();
            self.evaluate_moves(self.cost_columns.len(), residual, |search, position| {
                let column = search.cost_columns[position] as usize;
                (column, search.problem.objective[column])
            });
        }
    }

    /// Scores a sample of the moves that change the activity of a row with `length` entries by `residual`.
    fn evaluate_moves(
        &mut self,
        length: usize,
        residual: f64,
        get_entry: impl Fn(&Self, usize) -> (usize, f64),
    ) {
        let mut position = self.random.random_range(0..length.max(1));
        // In a long row few columns may be able to move, so it is scanned beyond the sample count.
        let mut move_count = 0;
        for _ in 0..length.min(40 * MOVE_SAMPLE_COUNT) {
            let (column, value) = get_entry(self, position);
            position = if position + 1 == length { 0 } else { position + 1 };
            move_count += usize::from(self.evaluate_move(column, residual, value));
            if move_count == MOVE_SAMPLE_COUNT {
                break;
            }
        }
    }

    /// Returns whether `column`, with the coefficient `value`, may move toward `residual`.
    #[inline]
    fn evaluate_move(&mut self, column: usize, residual: f64, value: f64) -> bool {
        self.work += 1;
        let is_increase = (residual > 0.0) == (value > 0.0);
        let bounds = [&self.problem.column_lower, &self.problem.column_upper];
        if self.values[column] == bounds[usize::from(is_increase)][column] {
            return false;
        }
        let allowed_step = self.allowed_steps[column][usize::from(is_increase)];
        if allowed_step > self.step_count {
            return false;
        }
        let mut change = residual / value;
        if self.problem.is_integer[column] {
            change = (change.abs() - 1e-9).ceil().max(1.0).copysign(change);
        }
        let (change, entries) =
            (self.clamp_change(column, change), self.problem.get_column(column));
        self.work += 6 + entries.len() as u64;
        let mut score: f64 =
            entries.iter().map(|(row, value)| self.rows[row].score_change(value * change)).sum();
        let cost = self.problem.objective[column] * change;
        if cost != 0.0 && self.objective.get_violation(cost.max(0.0)) > TOLERANCE {
            score -= self.objective.weight.copysign(cost);
        }
        let is_better = |best: Move| (score, best.allowed_step) > (best.score, allowed_step);
        if self.best_move.is_none_or(is_better) {
            self.best_move = Some(Move { column, change, score, allowed_step });
        }
        true
    }

    fn apply_change(&mut self, column: usize, change: f64) {
        self.values[column] = (self.values[column] + change)
            .max(self.problem.column_lower[column])
            .min(self.problem.column_upper[column]);
        self.objective.activity += self.problem.objective[column] * change;
        let entries = self.problem.get_column(column);
        self.work += 2 * entries.len() as u64;
        for (index, value) in entries.iter() {
            self.rows[index].activity += value * change;
            self.violated_rows.set_membership(index, self.rows[index].is_violated());
        }
    }

    fn raise_violated_weights(&mut self) {
        let violated_rows = self.violated_rows.members();
        violated_rows.iter().for_each(|&row| self.rows[row as usize].weight += 1.0);
        self.work += violated_rows.len() as u64;
        self.objective.weight += f64::from(violated_rows.is_empty());
    }
}
