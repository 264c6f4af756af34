//! What a relaxation says about where a point can improve.

use std::{ops::Range, sync::Arc};

use rand::{Rng, seq::IndexedRandom};
use shunter_model::Problem;

use crate::point::is_slack_candidate;

const SEED_PROBABILITY: f64 = 0.9;

/// An approximate solution of the relaxation. Nothing relies on its accuracy.
pub struct Guide {
    /// The model, with any cuts as its last rows.
    pub(crate) relaxation: Problem,
    pub(crate) values: Vec<f64>,
    pub(crate) duals: Vec<f64>,
    pub(crate) reduced_costs: Vec<f64>,
    /// A reduced cost that is typical of the columns that the relaxation does not use.
    pub(crate) price_scale: f64,
    /// The objective of `values`, if they solve a relaxation.
    pub objective: Option<f64>,
    /// Most neighbourhoods start at one of these columns, if the point uses any.
    pub(crate) focus_columns: Range<usize>,
    /// A sample of the columns, drawn in proportion to what their surroundings can gain. It can be empty.
    pub seed_columns: Arc<[u32]>,
}

impl Guide {
    /// `problem` is the relaxation, which may have cuts.
    pub fn new(problem: &Problem, values: Vec<f64>, duals: &[f64]) -> Self {
        let get_reduced_cost = |column: usize| {
            let entries = problem.get_column(column).iter();
            problem.objective[column] - entries.map(|(row, value)| duals[row] * value).sum::<f64>()
        };
        let reduced_costs: Vec<_> = (0..problem.column_count()).map(get_reduced_cost).collect();
        // The penalty of a soft constraint is not typical.
        let columns =
            (0..problem.column_count()).filter(|&column| !is_slack_candidate(problem, column));
        let total: f64 = columns.clone().map(|column| reduced_costs[column].abs()).sum();
        let price_scale = total / columns.count().max(1) as f64 + 1e-9;
        Self {
            focus_columns: 0..0,
            seed_columns: Arc::default(),
            objective: Some(problem.compute_objective(&values)),
            relaxation: problem.clone(),
            values,
            duals: duals.to_vec(),
            reduced_costs,
            price_scale,
        }
    }

    pub fn with_focus(self, focus_columns: Range<usize>) -> Self {
        Self { focus_columns, ..self }
    }

    pub fn with_seeds(self, seed_columns: Arc<[u32]>) -> Self {
        Self { seed_columns, ..self }
    }

    /// Returns up to `count` of [`Self::seed_columns`], and sometimes none, so that no column is excluded.
    pub fn draw_seed_columns(&self, count: usize, random: &mut impl Rng) -> Vec<u32> {
        let is_used = !self.seed_columns.is_empty() && random.random_bool(SEED_PROBABILITY);
        if is_used {
            self.seed_columns.choose_multiple(random, count).copied().collect()
        } else {
            Vec::new()
        }
    }

    pub fn get_values(&self) -> &[f64] {
        &self.values
    }

    /// Returns a guide that prefers the columns of `values` and cheap columns.
    pub fn from_point(problem: &Problem, values: Vec<f64>) -> Self {
        Self { objective: None, ..Self::new(problem, values, &vec![0.0; problem.row_count()]) }
    }
}
