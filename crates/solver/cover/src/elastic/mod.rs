//! A search for crew models: many binary columns that cover, partition or pack rows, with side constraints
//! and slacks. `journal/decisions/elastic-dives.md` has the experiments behind the constants.
//!
//! Each step frees a part of the current point, and dives on a first-order relaxation of that part. Any row
//! may be violated at a weight, which rises while it is, so that a dive never fails.

mod dive;
mod node;
mod partition;
mod problem;
mod projection;
mod root;

use std::sync::Arc;

use rand::{Rng, SeedableRng};
use rand_xoshiro::Xoshiro256PlusPlus;

use self::problem::Row;
pub use self::{partition::PartitionSearch, projection::ElasticProblem, root::ElasticRoot};

/// The lowest weight of a side is this multiple of its dual, plus typical costs for each side.
const DUAL_FACTOR: f32 = 1.5;
const BASE_WEIGHTS: [f32; 2] = [2.0, 0.15];
/// The factors of each step on the weight of a violated side, and on what any other has gained.
const WEIGHT_GROWTH: f32 = 1.2;
const WEIGHT_DECAY: f32 = 0.98;
/// The mean loss that a step accepts, in typical costs. It falls in points with more columns than this.
const TEMPERATURE: f64 = 0.15;
const TEMPERATURE_COLUMN_COUNT: f64 = 200.0;
/// A run ends after this many steps without a better point, plus as many as it took to its best one.
const STALL_STEP_COUNT: usize = 150;
/// Each run draws one. A high weight suits tight side constraints, and a low one gives better bounds.
const PRIMAL_WEIGHTS: [f32; 3] = [0.25, 0.5, 0.9];

/// Runs from nothing alternate with runs that follow the incumbent.
pub struct ElasticSearch {
    root: Arc<ElasticRoot>,
    random: Xoshiro256PlusPlus,
    /// With the weights as their prices.
    rows: Vec<Row>,
    selection: Vec<u32>,
    /// The objective and the columns of the best known solution.
    incumbent: Option<(f64, Vec<u32>)>,
    follows_incumbent: bool,
    primal_weight: f32,
    step_count: usize,
    /// The lowest cost of this run at the true prices, and its step.
    record: (f64, usize),
}

impl ElasticSearch {
    /// The relaxation of `root` has to be solved.
    pub fn new(root: Arc<ElasticRoot>, seed: u64) -> Self {
        Self {
            rows: (0..root.problem.rows.len()).map(|row| get_base_row(&root, row)).collect(),
            root,
            random: Xoshiro256PlusPlus::seed_from_u64(seed),
            selection: Vec::new(),
            incumbent: None,
            follows_incumbent: false,
            primal_weight: PRIMAL_WEIGHTS[seed as usize % PRIMAL_WEIGHTS.len()],
            step_count: 0,
            record: (f64::INFINITY, 0),
        }
    }

    /// Ignores `values` unless `objective` is the lowest so far.
    pub fn set_incumbent(&mut self, objective: f64, values: &[f64]) {
        if self.incumbent.as_ref().is_none_or(|incumbent| objective < incumbent.0) {
            let problem = &self.root.problem;
            let selection = problem.find_selection(values);
            let cost = problem.columns.compute_cost(&problem.rows, &selection);
            if self.follows_incumbent && cost < self.record.0 {
                (self.selection, self.record) = (selection.clone(), (cost, self.step_count));
            }
            self.incumbent = Some((objective, selection));
        }
    }

    /// Searches one neighbourhood. Returns a point of the problem if it is the best of this run, satisfies
    /// the rows, and has an objective up to `threshold`.
    pub fn run_step(&mut self, threshold: f64, should_stop: &dyn Fn() -> bool) -> Option<Vec<f64>> {
        if self.step_count > STALL_STEP_COUNT + 2 * self.record.1 {
            self.restart_run();
        }
        self.step_count += 1;
        let selection = self.search_neighbourhood(should_stop);
        self.update_weights();
        let (problem, mut selection) = (&self.root.problem, selection?);
        problem.columns.drop_columns(&problem.rows, &mut selection);
        let cost = problem.columns.compute_cost(&problem.rows, &selection);
        if cost > self.record.0 - 1e-5 {
            return None;
        }
        self.record = (cost, self.step_count);
        (problem.convert_cost(cost) <= threshold).then(|| problem.expand_selection(&selection))?
    }

    fn restart_run(&mut self) {
        let (incumbent, follows_incumbent) = (self.incumbent.take(), !self.follows_incumbent);
        *self = Self {
            incumbent,
            follows_incumbent,
            ..Self::new(self.root.clone(), self.random.random())
        };
        if let Some((_, selection)) = self.incumbent.as_ref().filter(|_| follows_incumbent) {
            let problem = &self.root.problem;
            self.record.0 = problem.columns.compute_cost(&problem.rows, selection);
            self.selection.clone_from(selection);
        }
    }

    /// Returns the result of a dive, and moves to it unless it loses too much.
    fn search_neighbourhood(&mut self, should_stop: &dyn Fn() -> bool) -> Option<Vec<u32>> {
        let (ElasticRoot { problem, node, .. }, random) = (&*self.root, &mut self.random);
        let columns = &problem.columns;
        let mut selection = self.root.select_fixed_columns(&self.rows, &self.selection, random);
        let temperature =
            TEMPERATURE * (TEMPERATURE_COLUMN_COUNT / self.selection.len() as f64).min(1.0);
        let cost_limit = columns.compute_cost(&self.rows, &self.selection)
            - temperature * (1.0 - random.random::<f64>()).ln();
        let [is_current, is_fixed] = [&self.selection, &selection].map(|members| {
            let mut flags = vec![false; columns.costs.len()];
            members.iter().for_each(|&column| flags[column as usize] = true);
            flags
        });
        let activities = columns.compute_activities(self.rows.len(), &selection);
        let cost =
            selection.iter().map(|&column| f64::from(columns.costs[column as usize])).sum::<f64>();
        let is_free = |column: usize| !is_fixed[node.column_ids[column] as usize];
        let node = node.restrict_columns(&self.rows, (&activities, cost), is_free);
        selection.extend(dive::run_dive(
            node,
            cost_limit,
            self.primal_weight,
            &is_current,
            random,
            should_stop,
        )?);
        columns.drop_columns(&self.rows, &mut selection);
        if columns.compute_cost(&self.rows, &selection) <= cost_limit {
            self.selection.clone_from(&selection);
        }
        Some(selection)
    }

    fn update_weights(&mut self) {
        let problem = &self.root.problem;
        let activities = problem.columns.compute_activities(self.rows.len(), &self.selection);
        for (index, (row, activity)) in self.rows.iter_mut().zip(activities).enumerate() {
            let (violations, base) =
                (row.compute_violations(activity), get_base_row(&self.root, index).prices);
            row.prices = [0, 1].map(|side| match violations[side] > 0.0 {
                true => (WEIGHT_GROWTH * row.prices[side]).min(problem.rows[index].prices[side]),
                false => base[side] + WEIGHT_DECAY * (row.prices[side] - base[side]),
            });
        }
    }
}

/// Returns row `index` with its lowest weights.
fn get_base_row(root: &ElasticRoot, index: usize) -> Row {
    let (row, dual) = (root.problem.rows[index], root.node.duals[index]);
    let get_weight = |side: usize| DUAL_FACTOR * [dual, -dual][side].max(0.0) + BASE_WEIGHTS[side];
    Row { prices: [0, 1].map(|side| row.prices[side].min(get_weight(side))), ..row }
}
