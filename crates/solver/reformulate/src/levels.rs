//! Prioritized objectives. Each level has its own linear model: the same columns, the level's objective,
//! and one more row than the previous level, which limits that level's objective.

use shunter_model::{LiteralSides, Model, ObjectiveLevel};

use crate::{
    LevelSolution, MAX_PENALTY,
    draft::{Draft, Row},
    job_model::{Definition, JobModel},
    level_limit::compute_level_limit,
};

/// The name of the level that minimizes the violation of the relaxed rows without a penalty.
const VIOLATION_LEVEL_NAME: &str = "violation";
const COST_LEVEL_NAME: &str = "cost";
/// The weight of a violation that need not be an integer. It lowers the absolute optimality tolerance
/// from 1e-6 to 1e-9, and is a power of two so that it rounds nothing.
const FRACTIONAL_VIOLATION_WEIGHT: f64 = 1024.0;
/// The optimality tolerance of such a violation. A smaller one is not reported.
pub(crate) const MIN_VIOLATION: f64 = 1e-6 / FRACTIONAL_VIOLATION_WEIGHT;

/// A level is sparse if at most this fraction of the user's columns has a cost in it.
const MAX_SPARSE_FRACTION: f64 = 0.1;
/// In a guide, each cost of the level is at least this multiple of every other cost.
const GUIDE_COST_RATIO: f64 = 1e3;

impl Draft {
    /// Makes the present objective the last level. The sum of `slack_columns` and then the other
    /// `file_levels` precede it, and the first level becomes the objective.
    pub fn add_levels(&mut self, slack_columns: &[usize], file_levels: &[ObjectiveLevel]) {
        let mut levels = file_levels.to_vec();
        let last_name = levels.pop().map_or(COST_LEVEL_NAME.to_owned(), |level| level.name);
        if !slack_columns.is_empty() {
            let is_integer = slack_columns.iter().all(|&column| self.columns.is_integer[column]);
            let scale = if is_integer { 1.0 } else { FRACTIONAL_VIOLATION_WEIGHT };
            let entries = slack_columns.iter().map(|&column| (column, 1.0)).collect();
            levels.insert(0, ObjectiveLevel::new(VIOLATION_LEVEL_NAME, entries, 0.0, scale));
        }
        if levels.is_empty() {
            return;
        }
        let costs = self.columns.objective.iter().copied().enumerate();
        levels.push(ObjectiveLevel::new(
            &last_name,
            costs.filter(|&(_, cost)| cost != 0.0).collect(),
            self.columns.objective_offset,
            self.model.sense.convert_objective(1.0),
        ));
        self.set_objective(&levels[0]);
        self.mapping.definitions.push(Definition::Levels(levels));
    }

    fn set_objective(&mut self, level: &ObjectiveLevel) {
        self.columns.objective.fill(0.0);
        for &(column, cost) in &level.entries {
            self.columns.objective[column] = level.scale.abs() * cost;
        }
        self.columns.objective_offset = level.scale.abs() * level.offset;
    }
}

impl JobModel {
    /// Returns the levels from the highest priority on. A model with one objective has none.
    pub fn get_levels(&self) -> &[ObjectiveLevel] {
        let definitions = self.mapping.iter().flat_map(|mapping| &mapping.definitions);
        let levels = definitions.rev().find_map(|definition| match definition {
            Definition::Levels(levels) => Some(&levels[..]),
            _ => None,
        });
        levels.unwrap_or_default()
    }

    /// Returns the later level with the most costs, if the level with `level_index` is sparse and has fewer.
    pub fn find_guiding_level(&self, level_index: usize) -> Option<&ObjectiveLevel> {
        let column_count = self.get_user_column_count();
        let count_costs = |level: &&ObjectiveLevel| {
            level.entries.iter().filter(|entry| entry.0 < column_count).count()
        };
        let (level, later_levels) = self.get_levels()[level_index..].split_first()?;
        let (count, guiding) = (count_costs(&level), later_levels.iter().max_by_key(count_costs)?);
        (count < count_costs(&guiding) && count as f64 <= MAX_SPARSE_FRACTION * column_count as f64)
            .then_some(guiding)
    }

    /// Returns `self`, the model of the level with `level_index`, with a weighted sum of that level and its
    /// guiding level as the objective. The weight proves nothing: it only steers the heuristics.
    pub fn build_guide(&self, level_index: usize) -> Self {
        let problem = &self.linear.problem;
        let costs = self.find_guiding_level(level_index).map_or(&[][..], |level| &level.entries);
        let largest_cost = costs.iter().map(|entry| entry.1.abs()).fold(0.0, f64::max);
        let magnitudes = problem.objective.iter().map(|cost| cost.abs()).filter(|&cost| cost > 0.0);
        let weight = (GUIDE_COST_RATIO * largest_cost
            / magnitudes.clone().fold(f64::INFINITY, f64::min))
        .min(MAX_PENALTY / magnitudes.fold(1.0, f64::max));
        let weight = 10f64.powi(weight.max(1.0).log10().ceil() as i32);
        let mut objective = Vec::from_iter(problem.objective.iter().map(|cost| weight * cost));
        costs.iter().for_each(|&(column, cost)| objective[column] += cost);
        let mut guide = self.clone();
        (guide.linear.problem.objective, guide.linear.problem.objective_offset) =
            (objective.into(), 0.0);
        guide
    }

    /// Returns whether the level with `level_index` is the violation of the relaxed rows.
    pub fn is_violation_level(&self, level_index: usize) -> bool {
        level_index == 0 && self.iterate_unpriced_sides().next().is_some()
    }

    /// Returns `self`, the model of the violation, with only the points that violate no row.
    pub fn build_feasibility_guide(&self) -> Self {
        let (mut guide, mut upper) = (self.clone(), self.linear.problem.column_upper.to_vec());
        self.iterate_unpriced_sides().for_each(|(column, _)| upper[column] = 0.0);
        guide.linear.problem.column_upper = upper.into();
        guide
    }

    /// Returns the model of the level after `level_index`, which is that of `self`. `solution` is feasible for it.
    pub fn build_next_level(&self, level_index: usize, solution: LevelSolution) -> Self {
        let (level, problem) = (&self.get_levels()[level_index], &self.linear.problem);
        let mut draft = Draft::new(self.linear.clone());
        draft.set_objective(&self.get_levels()[level_index + 1]);
        let row = Row::from_side(level.entries.clone(), 1.0, f64::INFINITY);
        draft.add_row(format!("{} (level {})", level.name, level_index + 1), row);
        let mut next = draft.build_problem();
        let limit =
            compute_level_limit(level, self.is_violation_level(level_index), &next, solution);
        next.row_upper = problem.row_upper.iter().copied().chain([limit.canonical]).collect();
        let limit_rows = (self.iterate_literal_limits(level_index)).chain([(
            problem.row_count(),
            f64::NEG_INFINITY,
            limit.literal,
        )]);
        Self {
            linear: Model { problem: next.round_integer_rows(), ..draft.model },
            mapping: self.mapping.clone(),
            literal_sides: LiteralSides { rows: limit_rows.collect(), ..LiteralSides::default() },
        }
    }

    /// Yields the row of each earlier level, with its limit without the margin. `self` is the level with `level_index`.
    pub(crate) fn iterate_literal_limits(
        &self,
        level_index: usize,
    ) -> impl Iterator<Item = (usize, f64, f64)> {
        let first_row = self.linear.problem.row_count() - level_index;
        self.literal_sides.rows.iter().copied().filter(move |entry| entry.0 >= first_row)
    }
}
