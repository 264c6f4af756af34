//! Grows clusters of rows that are tightly connected by the columns strictly between their bounds.

use std::collections::BinaryHeap;

use rand::{Rng, seq::SliceRandom};
use shunter_model::{Problem, SparseMatrix};

/// A column closer to a bound counts as being at it.
const MIN_DISTANCE: f64 = 1e-3;
const MAX_DISTANCE: f64 = 1e4;
/// A longer row connects distant parts, and gives dense cuts.
const ROW_LENGTH_LIMIT: usize = 1000;
const COLUMN_LENGTH_LIMIT: usize = 300;
/// The slack of a row counts as this many columns outside the cluster.
const SLACK_WEIGHT: f64 = 4.0;
/// Multiplies the score of an earlier cut, which gives denser cuts than a row of the model.
const CUT_SCORE_FACTOR: f64 = 0.5;
/// The relative random variation of the scores.
const JITTER: f64 = 0.5;
/// A column counts less by this power of the cluster's size when it joined, which keeps the seed central.
const DECAY_EXPONENT: f32 = 1.2;

/// A set of rows that grows by the row with the largest share of its weight inside.
pub struct Cluster {
    /// By row: its entries in the columns strictly between their bounds.
    pub support: SparseMatrix,
    pub support_columns: SparseMatrix,
    /// In the order in which they joined.
    pub rows: Vec<usize>,
    pub columns: Vec<usize>,
    /// By column: its index in `columns`.
    pub positions: Vec<Option<u32>>,
    distances: Vec<f32>,
    /// By row: turns a weight into a score. It is 0 for a row that cannot join.
    score_factors: Vec<f32>,
    /// By row. Negative infinity for a member.
    scores: Vec<f32>,
    scored_rows: Vec<usize>,
    /// `(bits of the score, row)`, with outdated entries.
    frontier: BinaryHeap<(u32, u32)>,
}

impl Cluster {
    pub fn new(
        problem: &Problem,
        values: &[f64],
        model_row_count: usize,
        random: &mut impl Rng,
    ) -> Self {
        let get_distance = |(column, &value): (usize, &f64)| {
            let distance =
                (value - problem.column_lower[column]).min(problem.column_upper[column] - value);
            if distance < MIN_DISTANCE { 0.0 } else { distance.min(MAX_DISTANCE) as f32 }
        };
        let distances: Vec<f32> = values.iter().enumerate().map(get_distance).collect();
        let (mut starts, mut indices, mut coefficients) = (vec![0], Vec::new(), Vec::new());
        let mut score_factors = Vec::with_capacity(problem.row_count());
        for row in 0..problem.row_count() {
            let (entries, mut activity, mut weight) = (problem.get_row(row), 0.0, 0.0);
            for (column, value) in entries.iter().take_while(|_| entries.len() <= ROW_LENGTH_LIMIT)
            {
                activity += value * values[column];
                if distances[column] > 0.0 {
                    weight += value.abs() * f64::from(distances[column]);
                    indices.push(column as u32);
                    coefficients.push(value);
                }
            }
            starts.push(indices.len() as u32);
            let slack = (activity - problem.row_lower[row]).min(problem.row_upper[row] - activity);
            let factor = if row < model_row_count { 1.0 } else { CUT_SCORE_FACTOR };
            let factor = factor * (1.0 + JITTER * random.random::<f64>())
                / (weight + SLACK_WEIGHT * slack.max(0.0));
            score_factors.push(if weight > 0.0 { factor as f32 } else { 0.0 });
        }
        let support = SparseMatrix {
            starts: starts.into(),
            indices: indices.into(),
            values: coefficients.into(),
        };
        Self {
            support_columns: support.transpose(problem.column_count()),
            support,
            rows: Vec::new(),
            columns: Vec::new(),
            positions: vec![None; problem.column_count()],
            distances,
            score_factors,
            scores: vec![0.0; problem.row_count()],
            scored_rows: Vec::new(),
            frontier: BinaryHeap::new(),
        }
    }

    pub fn clear(&mut self) {
        self.columns.drain(..).for_each(|column| self.positions[column] = None);
        self.scored_rows.drain(..).for_each(|row| self.scores[row] = 0.0);
        self.rows.clear();
        self.frontier.clear();
    }

    /// Adds `seed_column`, and then rows until either count is reached or no further one is connected.
    pub fn grow_from(&mut self, seed_column: usize, row_count: usize, column_count: usize) {
        self.add_column(seed_column, 1.0);
        while self.rows.len() < row_count
            && self.columns.len() < column_count
            && let Some((_, row)) = self.frontier.pop()
        {
            let row = row as usize;
            if std::mem::replace(&mut self.scores[row], f32::NEG_INFINITY) > 0.0 {
                self.rows.push(row);
                let decay = (1.0 + self.rows.len() as f32).powf(-DECAY_EXPONENT);
                for entry in self.support.starts[row]..self.support.starts[row + 1] {
                    self.add_column(self.support.indices[entry as usize] as usize, decay);
                }
            }
        }
    }

    fn add_column(&mut self, column: usize, decay: f32) {
        if self.positions[column].is_some() {
            return;
        }
        self.positions[column] = Some(self.columns.len() as u32);
        self.columns.push(column);
        for (row, value) in self.support_columns.get_vector(column).iter().take(COLUMN_LENGTH_LIMIT)
        {
            let gain =
                decay * value.abs() as f32 * self.distances[column] * self.score_factors[row];
            let score = &mut self.scores[row];
            if gain > 0.0 && *score >= 0.0 {
                self.scored_rows.extend((*score == 0.0).then_some(row));
                *score += gain;
                self.frontier.push((score.to_bits(), row as u32));
            }
        }
    }
}

/// Divides the rows that can yield a cut at `values` into ascending sets of about `row_count` rows.
pub fn partition_rows(
    problem: &Problem,
    values: &[f64],
    row_count: usize,
    random: &mut impl Rng,
) -> Vec<Vec<u32>> {
    let all_rows = 0..problem.row_count() as u32;
    if problem.row_count() <= row_count {
        return vec![all_rows.collect()];
    }
    let mut cluster = Cluster::new(problem, values, problem.row_count(), random);
    let mut seeds: Vec<usize> =
        (0..values.len()).filter(|&column| cluster.distances[column] > 0.0).collect();
    seeds.shuffle(random);
    let long_rows = all_rows.filter(|&row| problem.get_row(row as usize).len() > ROW_LENGTH_LIMIT);
    let mut parts: Vec<Vec<u32>> = vec![long_rows.collect()];
    while let Some(seed) = seeds.pop() {
        cluster.grow_from(seed, row_count, usize::MAX);
        if cluster.rows.len() == row_count || seeds.is_empty() {
            cluster.rows.iter().for_each(|&row| cluster.score_factors[row] = 0.0);
            parts.push(cluster.rows.iter().map(|&row| row as u32).collect());
            // The next cluster starts beside this one, so that few rows end up isolated.
            let neighbours = cluster.scored_rows.iter().filter(|&&row| cluster.scores[row] > 0.0);
            seeds
                .extend(neighbours.map(|&row| cluster.support.get_vector(row).indices[0] as usize));
            cluster.clear();
        }
    }
    parts.retain(|rows| !rows.is_empty());
    parts.iter_mut().for_each(|rows| rows.sort_unstable());
    parts.shuffle(random);
    parts
}
