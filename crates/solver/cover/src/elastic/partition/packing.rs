//! A depth-first search for the most valuable set of disjoint columns on a few rows.

pub const MAX_ROW_COUNT: usize = u128::BITS as usize;
/// In visits of candidates.
const WORK_LIMIT: usize = 10_000;
const NODE_WORK: usize = 20;

#[derive(Clone, Copy)]
pub struct Candidate {
    pub rows: u128,
    pub value: f32,
    pub column: u32,
}

#[derive(Default)]
pub struct Packing {
    /// The candidates, followed by those that fit at each level of the search.
    pub candidates: Vec<Candidate>,
    /// By row, the most that it adds to the value of a candidate.
    pub row_values: Vec<f32>,
    pub work: usize,
    path: Vec<u32>,
    best_columns: Vec<u32>,
    best_value: f32,
}

impl Packing {
    /// Returns the best columns that it finds, if their value exceeds `min_value`.
    pub fn find_columns(&mut self, min_value: f32) -> Option<&[u32]> {
        self.candidates.sort_unstable_by(|first, second| second.value.total_cmp(&first.value));
        (self.best_value, self.work) = (min_value, 0);
        self.search_subtree(0, 0.0);
        (self.best_value > min_value).then_some(&self.best_columns)
    }

    /// The candidates from `start` on are disjoint from the path, which has `value`.
    fn search_subtree(&mut self, mut start: usize, value: f32) {
        if value > self.best_value {
            self.best_value = value;
            self.best_columns.clone_from(&self.path);
        }
        let first_end = self.candidates.len();
        while let Some(row) = self.select_row(start, value) {
            let end = self.candidates.len();
            for index in start..end {
                let candidate = self.candidates[index];
                if candidate.rows & row != 0 && self.work <= WORK_LIMIT {
                    self.push_disjoint_candidates(start..end, candidate.rows);
                    self.path.push(candidate.column);
                    self.search_subtree(end, value + candidate.value);
                    self.path.pop();
                    self.candidates.truncate(end);
                }
            }
            self.push_disjoint_candidates(start..end, row);
            start = end;
        }
        self.candidates.truncate(first_end);
    }

    fn push_disjoint_candidates(&mut self, range: std::ops::Range<usize>, rows: u128) {
        self.work += range.len();
        for index in range {
            if self.candidates[index].rows & rows == 0 {
                self.candidates.push(self.candidates[index]);
            }
        }
    }

    /// Returns the bit of a row with few candidates, unless they cannot improve the best value.
    fn select_row(&mut self, start: usize, value: f32) -> Option<u128> {
        let (mut once, mut twice, mut thrice) = (0u128, 0, 0);
        for &Candidate { rows, .. } in &self.candidates[start..] {
            (once, twice, thrice) = (once | rows, twice | once & rows, thrice | twice & rows);
        }
        self.work += NODE_WORK + self.candidates.len() - start;
        let (mut bound, mut rest) = (value, once);
        while rest != 0 {
            bound += self.row_values[rest.trailing_zeros() as usize];
            rest &= rest - 1;
        }
        let rows = [once & !twice, once & !thrice, once].into_iter().find(|&rows| rows != 0)?;
        (bound > self.best_value && self.work <= WORK_LIMIT).then_some(rows & rows.wrapping_neg())
    }
}
