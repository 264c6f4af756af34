//! How often each bound took part in recent conflicts (VSIDS).

use shunter_tree::Side;

use crate::domain::BoundChange;

/// Each conflict weighs this much more than the one before.
const WEIGHT_GROWTH: f64 = 1.02;
/// The relative weight of a conflict from another thread.
const IMPORTED_WEIGHT: f64 = 0.3;
const MAX_WEIGHT: f64 = 1e100;

pub(crate) struct ConflictActivity {
    /// By column and [`Side`].
    scores: Vec<[f64; 2]>,
    weight: f64,
}

impl ConflictActivity {
    pub fn new(column_count: usize) -> Self {
        Self { scores: vec![[0.0; 2]; column_count], weight: 1.0 }
    }

    /// Forgets the columns from `kept_count` on, and then has `column_count` columns.
    pub fn replace_columns(&mut self, kept_count: usize, column_count: usize) {
        self.scores.truncate(kept_count);
        self.scores.resize(column_count, [0.0; 2]);
    }

    pub fn record_conflict(&mut self, bounds: &[BoundChange]) {
        if bounds.is_empty() {
            return;
        }
        self.add_weight(bounds, self.weight);
        self.weight *= WEIGHT_GROWTH;
        if self.weight > MAX_WEIGHT {
            self.scores.as_flattened_mut().iter_mut().for_each(|score| *score /= self.weight);
            self.weight = 1.0;
        }
    }

    pub fn record_imported_conflict(&mut self, bounds: &[BoundChange]) {
        self.add_weight(bounds, IMPORTED_WEIGHT * self.weight);
    }

    fn add_weight(&mut self, bounds: &[BoundChange], weight: f64) {
        for bound in bounds {
            let side = if bound.is_upper { Side::Down } else { Side::Up };
            self.scores[bound.column as usize][side as usize] += weight;
        }
    }

    /// Returns the discounted count of conflicts, by [`Side`].
    #[inline]
    pub fn get_scores(&self, column: usize) -> [f64; 2] {
        self.scores[column].map(|score| score / self.weight)
    }
}
