//! Row-weighting local search: it keeps the cost within a budget, and raises the weights of the
//! uncovered rows until a cover appears.

use rand::Rng;

use crate::{bits::visit_bits, subproblem::Subproblem};

#[derive(Clone, Copy)]
struct Row {
    weight: i64,
    cover_count: u32,
    /// The XOR of the selected columns of the row: the column itself if there is only one.
    cover_signature: u32,
    /// The index in `LocalSearch::uncovered_rows`, while the row is uncovered.
    uncovered_index: u32,
}

pub struct LocalSearch {
    row_columns: Vec<Vec<u32>>,
    column_rows: Vec<Vec<u32>>,
    costs: Vec<f64>,
    inverse_costs: Vec<f32>,
    rows: Vec<Row>,
    /// The weight of the rows whose state changes if the column is flipped.
    scores: Vec<i64>,
    flip_steps: Vec<u64>,
    selected_columns: Vec<u32>,
    uncovered_rows: Vec<u32>,
    cost: f64,
    step: u64,
    /// The number of matrix entries and candidates visited so far.
    pub work: u64,
}

impl LocalSearch {
    /// Starts from the empty selection. Each row of `node` has to have a column.
    pub fn new(node: &Subproblem, costs: Vec<f64>) -> Self {
        let list_bits = |words: &[u64]| {
            let mut indices = Vec::new();
            visit_bits(words, |index| indices.push(index as u32));
            indices
        };
        let column_rows: Vec<_> = (0..node.column_count())
            .map(|column| list_bits(node.columns.get_vector(column)))
            .collect();
        let make_row = |uncovered_index| Row {
            weight: 1,
            cover_count: 0,
            cover_signature: 0,
            uncovered_index,
        };
        Self {
            row_columns: (0..node.row_count)
                .map(|row| list_bits(node.rows.get_vector(row)))
                .collect(),
            inverse_costs: costs.iter().map(|&cost| 1.0 / (cost as f32).max(1e-12)).collect(),
            rows: (0..node.row_count as u32).map(make_row).collect(),
            scores: column_rows.iter().map(|rows| rows.len() as i64).collect(),
            flip_steps: vec![0; costs.len()],
            selected_columns: Vec::new(),
            uncovered_rows: (0..node.row_count as u32).collect(),
            column_rows,
            costs,
            cost: 0.0,
            step: 10,
            work: 0,
        }
    }

    /// Completes the selection with those of `columns`, in order, that cover a new row.
    pub fn select_greedily(&mut self, columns: impl Iterator<Item = usize>) {
        for column in columns {
            if self.column_rows[column].iter().any(|&row| self.rows[row as usize].cover_count == 0)
            {
                self.add_column(column as u32);
            }
        }
    }

    /// Returns a cover that costs at most `budget`, or `None` once `work` reaches `work_limit`.
    pub fn find_cover(
        &mut self,
        budget: f64,
        work_limit: u64,
        random: &mut impl Rng,
    ) -> Option<&[u32]> {
        while self.work < work_limit {
            self.step += 1;
            while self.cost > budget {
                self.remove_best_column()?;
            }
            if self.uncovered_rows.is_empty() {
                while self.selected_columns.iter().any(|&column| self.scores[column as usize] == 0)
                {
                    self.remove_best_column()?;
                }
                if self.uncovered_rows.is_empty() {
                    return Some(&self.selected_columns);
                }
            }
            for &row in &self.uncovered_rows {
                self.rows[row as usize].weight += 1;
                let columns = &self.row_columns[row as usize];
                columns.iter().for_each(|&column| self.scores[column as usize] += 1);
                self.work += columns.len() as u64;
            }
            let row = self.uncovered_rows[random.random_range(0..self.uncovered_rows.len())];
            let tabu_step = self.step - random.random_range(1..4);
            let candidates = &self.row_columns[row as usize];
            self.work += 2 * candidates.len() as u64 + 50;
            let index = self.find_best_index(candidates, 1.0, tabu_step)?;
            self.add_column(candidates[index]);
        }
        None
    }

    /// Maximizes `sign * score / cost`, over the columns not flipped since `tabu_step` if there is
    /// one. Among equals it takes the column that was flipped longest ago.
    #[inline]
    fn find_best_index(&self, columns: &[u32], sign: f32, tabu_step: u64) -> Option<usize> {
        let (mut best_index, mut best_ratio, mut best_step) = (0, f32::NEG_INFINITY, u64::MAX);
        for (index, column) in columns.iter().map(|&column| column as usize).enumerate() {
            let ratio = sign * self.scores[column] as f32 * self.inverse_costs[column];
            if ratio >= best_ratio {
                let step = self.flip_steps[column];
                if step < tabu_step && (ratio > best_ratio || step < best_step) {
                    (best_index, best_ratio, best_step) = (index, ratio, step);
                }
            }
        }
        (!columns.is_empty()).then_some(best_index)
    }

    fn add_column(&mut self, column: u32) {
        let score = self.scores[column as usize];
        for &row_index in &self.column_rows[column as usize] {
            let row = &mut self.rows[row_index as usize];
            let Row { weight, cover_count, cover_signature, uncovered_index } = *row;
            (row.cover_count, row.cover_signature) = (cover_count + 1, cover_signature ^ column);
            if cover_count == 0 {
                let columns = &self.row_columns[row_index as usize];
                columns.iter().for_each(|&other| self.scores[other as usize] -= weight);
                self.work += columns.len() as u64;
                self.uncovered_rows.swap_remove(uncovered_index as usize);
                if let Some(&moved_row) = self.uncovered_rows.get(uncovered_index as usize) {
                    self.rows[moved_row as usize].uncovered_index = uncovered_index;
                }
            } else if cover_count == 1 {
                self.scores[cover_signature as usize] -= weight;
            }
        }
        self.selected_columns.push(column);
        self.cost += self.costs[column as usize];
        self.finish_flip(column, score);
    }

    /// Removes the column that loses the least weight per cost. Returns `None` if none is selected.
    fn remove_best_column(&mut self) -> Option<()> {
        self.work += 2 * self.selected_columns.len() as u64;
        let index = self.find_best_index(&self.selected_columns, -1.0, self.step - 1)?;
        let column = self.selected_columns.swap_remove(index);
        let score = self.scores[column as usize];
        for &row_index in &self.column_rows[column as usize] {
            let row = &mut self.rows[row_index as usize];
            (row.cover_count, row.cover_signature) =
                (row.cover_count - 1, row.cover_signature ^ column);
            if row.cover_count == 0 {
                let columns = &self.row_columns[row_index as usize];
                columns.iter().for_each(|&other| self.scores[other as usize] += row.weight);
                self.work += columns.len() as u64;
                row.uncovered_index = self.uncovered_rows.len() as u32;
                self.uncovered_rows.push(row_index);
            } else if row.cover_count == 1 {
                self.scores[row.cover_signature as usize] += row.weight;
            }
        }
        self.cost -= self.costs[column as usize];
        self.finish_flip(column, score);
        Some(())
    }

    /// Flipping a column back changes the same rows, so its score is the one before the flip.
    fn finish_flip(&mut self, column: u32, score: i64) {
        self.scores[column as usize] = score;
        self.flip_steps[column as usize] = self.step;
        self.work += 4 * self.column_rows[column as usize].len() as u64;
    }
}
