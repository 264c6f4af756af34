//! The fractional columns of the root, and what branching on them has gained.
//!
//! Distant windows hardly interact, so the gain of a column is nearly the same at every node.

use rustc_hash::FxHashMap;
use shunter_task::RootRelaxation;

/// A value of the first-order method that is closer to an integer may be that integer.
const MIN_FRACTIONALITY: f64 = 0.02;

pub(in crate::root) fn list_fractional_columns(
    root: &RootRelaxation,
) -> impl Iterator<Item = usize> {
    (0..root.values.len()).filter(|&column| {
        root.problem.is_integer[column]
            && get_fractionality(root.values[column]) > MIN_FRACTIONALITY
    })
}

fn get_fractionality(value: f64) -> f64 {
    (value - value.round()).abs()
}

pub(super) struct Candidates {
    /// The most promising one is last.
    unprobed: Vec<usize>,
    scores: FxHashMap<usize, f64>,
}

impl Candidates {
    /// Ranks the fractional columns by the terms of their reduced cost, which a branch puts at stake.
    /// Those with a score in `previous` keep it.
    pub fn new(root: &RootRelaxation, previous: Option<&Self>) -> Self {
        let RootRelaxation { problem, values, duals, .. } = root;
        let (mut scores, mut unprobed) = (FxHashMap::default(), Vec::new());
        for column in list_fractional_columns(root) {
            match previous.and_then(|previous| previous.scores.get(&column)) {
                Some(&score) => _ = scores.insert(column, score),
                None => unprobed.push(column),
            }
        }
        unprobed.sort_by_cached_key(|&column| {
            let terms =
                problem.get_column(column).iter().map(|(row, value)| (value * duals[row]).abs());
            (get_fractionality(values[column])
                * (problem.objective[column].abs() + terms.sum::<f64>()))
            .to_bits()
        });
        Self { unprobed, scores }
    }

    pub fn set_score(&mut self, column: usize, score: f64) {
        self.scores.insert(column, score);
    }

    /// Returns the next column without a score, unless `score_limit` columns have one.
    pub fn take_unprobed(&mut self, score_limit: usize) -> Option<usize> {
        let column = self.unprobed.pop_if(|_| self.scores.len() < score_limit)?;
        self.set_score(column, 0.0);
        Some(column)
    }

    /// Returns the eligible column with the highest score, and that score.
    pub fn find_best(&self, is_eligible: impl Fn(usize) -> bool) -> Option<(usize, f64)> {
        let scores = self.scores.iter().map(|(&column, &score)| (column, score));
        scores.filter(|entry| is_eligible(entry.0)).max_by(|left, right| left.1.total_cmp(&right.1))
    }
}
