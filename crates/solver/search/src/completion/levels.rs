//! Minimizes the objective levels so far, in order, over the continuous columns of a plan
//! (`journal/decisions/level-limit.md`).

use shunter_acceptance::accept_solution;
use shunter_model::{DecimalSum, ObjectiveLevel, Problem, ProblemBuilder, has_inexact_number};
use shunter_reformulate::{CompletedLevel, CompletionProblem};
use shunter_tree::get_optimality_tolerance;

use super::{
    accuracy::{get_negligible_gap, iterate_violations},
    clamp_continuous_values, complete_solution,
    components::iterate_components,
    optimize_component,
};
use crate::{
    accurate_lp::{AccurateResult, Vertex, solve_rationally},
    stored_result::read_thread_cpu_time,
};

/// Bounds the relative error of a sum in binary64.
const ROUNDING_ERROR: f64 = 1e-15;
/// Bounds the error of an unrounded optimum, relative to [`StageOptimum::magnitude`]. A later level gains this slack
/// times a dual value.
const REFINED_ERROR: f64 = 1e-21;
/// Makes a use of the allowances that matters far larger than the optimality tolerance.
const ALLOWANCE_WEIGHT: f64 = (1u64 << 24) as f64;
/// Allowances that improve a level by more than this fraction of its terms, or of 1, break no tie: the plan needs them.
const MAX_TIE_GAIN: f64 = 1e-3;

/// The sides of a [`LexicographicProgram`]. No variant has the margins of earlier limits.
#[derive(Clone, Copy, Debug, PartialEq)]
enum Sides {
    /// Those of the file.
    Literal,
    /// The canonical ones, with a first stage that minimizes the distance from those of the file.
    Elastic,
    Canonical,
}

/// Returns the completion of the plan `values` in the numbers of the file, with only the allowances that its integer
/// values need. `None` proves nothing.
pub fn complete_levels(
    completion: &CompletionProblem,
    values: &[f64],
    should_stop: &dyn Fn() -> bool,
) -> Option<CompletedLevel> {
    let attempts = [
        (Sides::Literal, REFINED_ERROR),
        (Sides::Elastic, REFINED_ERROR),
        (Sides::Canonical, REFINED_ERROR),
        (Sides::Canonical, ROUNDING_ERROR),
    ];
    let mut attempts = (attempts.into_iter().take_while(|_| !should_stop()))
        .filter(|&(sides, _)| sides == Sides::Canonical || completion.has_allowances());
    attempts.find_map(|(sides, relative_slack)| {
        let start = read_thread_cpu_time();
        let program = LexicographicProgram::new(completion, values, sides);
        let completed = program.solve_stages(values, relative_slack, should_stop);
        let (is_solved, cpu_time) = (completed.is_some(), read_thread_cpu_time() - start);
        tracing::debug!(
            ?sides,
            relative_slack,
            is_solved,
            ?cpu_time,
            "completed the objective levels"
        );
        completed
    })
}

/// One objective of a [`LexicographicProgram`].
struct Stage {
    level: ObjectiveLevel,
    /// The activity that later stages may use: the level's value plus its stated tolerance.
    literal_limit: f64,
    /// The limit in the model of the search.
    canonical_limit: f64,
    /// A higher optimum fails the program. See [`MAX_TIE_GAIN`].
    max_activity: f64,
    /// Has the costs of `level` and `residual_column`, and no side until the stage is solved.
    row: usize,
    /// Is fixed at the part of the row's side that binary64 cannot hold.
    residual_column: usize,
}

/// The columns of the plan keep their indices. Only the rows with a continuous column remain.
struct LexicographicProgram {
    problem: Problem,
    stages: Vec<Stage>,
}

impl LexicographicProgram {
    fn new(completion: &CompletionProblem, values: &[f64], sides: Sides) -> Self {
        let CompletionProblem { problem, literal_sides, levels, .. } = completion;
        let (mut builder, is_literal) = (ProblemBuilder::default(), sides == Sides::Literal);
        for column in 0..problem.column_count() {
            let bounds = literal_sides.find_column_bounds(column).filter(|_| is_literal);
            let (lower, upper) =
                bounds.unwrap_or((problem.column_lower[column], problem.column_upper[column]));
            builder.add_column(0.0, lower, upper, problem.is_integer[column]);
        }
        let is_used = |entry: &(usize, f64)| !problem.is_integer[entry.0] || values[entry.0] != 0.0;
        let get_entries = |row: usize| problem.get_row(row).iter().filter(is_used);
        let first_limit_row = completion.get_first_limit_row();
        for row in 0..first_limit_row {
            if get_entries(row).any(|entry| !problem.is_integer[entry.0]) {
                let row_sides = literal_sides.find_row_sides(row).filter(|_| is_literal);
                let (lower, upper) =
                    row_sides.unwrap_or((problem.row_lower[row], problem.row_upper[row]));
                builder.add_row(lower, upper, get_entries(row));
            }
        }
        let mut stages = Vec::new();
        if sides == Sides::Elastic {
            let rows = literal_sides.rows.iter().filter(|entry| entry.0 < first_limit_row);
            let rows = rows.map(|&(row, lower, upper)| (get_entries(row).collect(), lower, upper));
            let columns = (literal_sides.columns.iter())
                .map(|&(column, lower, upper)| (vec![(column, 1.0)], lower, upper));
            let level = add_elastic_rows(&mut builder, rows.chain(columns));
            stages.push(Stage {
                literal_limit: f64::NEG_INFINITY,
                ..Stage::new(&mut builder, level)
            });
        }
        for (row, level) in (first_limit_row..).zip(levels) {
            let mut stage = Stage::new(&mut builder, level.clone());
            if let Some(&limit) = problem.row_upper.get(row) {
                stage.canonical_limit = limit;
                stage.literal_limit =
                    literal_sides.find_row_sides(row).map_or(limit, |sides| sides.1);
            }
            if sides != Sides::Canonical {
                stage.max_activity = compute_max_tied_activity(level, values);
            }
            stages.push(stage);
        }
        Self { problem: builder.build(), stages }
    }

    /// Each stage keeps the earlier optima, to `relative_slack` of their terms.
    fn solve_stages(
        self,
        plan_values: &[f64],
        relative_slack: f64,
        should_stop: &dyn Fn() -> bool,
    ) -> Option<CompletedLevel> {
        let (Self { mut problem, stages }, mut values) = (self, plan_values.to_vec());
        values.resize(problem.column_count(), 0.0);
        let (last_stage, earlier_stages) = stages.split_last()?;
        let tolerances = earlier_stages.iter().map(|stage| stage.level.absolute_tolerance);
        let is_rounded = has_rounded_data(&problem) || has_inexact_number(tolerances);
        let mut is_within_limits = true;
        for stage in earlier_stages {
            let optimum = stage.find_optimum(&problem, values, should_stop)?;
            let slack = relative_slack * optimum.magnitude;
            is_within_limits &= optimum.compute_distance(stage.canonical_limit) >= -slack;
            stage.keep_optimum(&mut problem, &optimum, slack);
            values = optimum.values;
        }
        let mut optimum = last_stage.find_optimum(&problem, values, should_stop)?;
        let (activity, mut attainable_activity) =
            (optimum.activity, optimum.activity + optimum.get_error());
        if optimum.is_at_best_bounds
            || iterate_violations(&problem, &optimum.values).next().is_none()
        {
            let ceiling = problem.compute_activity_ceiling(last_stage.row, &optimum.values);
            attainable_activity = attainable_activity.min(ceiling);
        }
        if !is_within_limits {
            // The completion is no point of the next level, so the limit has to admit the plan, with a margin.
            let plan_activity = sum_terms(&last_stage.level, plan_values).get_value();
            attainable_activity = attainable_activity.max(plan_activity);
        }
        optimum.values.truncate(plan_values.len());
        let needs_margin = is_rounded || !is_within_limits;
        Some(CompletedLevel { activity, attainable_activity, values: optimum.values, needs_margin })
    }
}

fn sum_terms(level: &ObjectiveLevel, values: &[f64]) -> DecimalSum {
    DecimalSum::from_terms(level.entries.iter().copied(), values)
}

fn compute_max_tied_activity(level: &ObjectiveLevel, values: &[f64]) -> f64 {
    let terms = level.entries.iter().map(|&(column, cost)| (cost * values[column]).abs());
    sum_terms(level, values).get_value() + MAX_TIE_GAIN * terms.sum::<f64>().max(1.0)
}

fn has_rounded_data(problem: &Problem) -> bool {
    let limits =
        [&problem.row_lower, &problem.row_upper, &problem.column_lower, &problem.column_upper];
    let coefficients = (0..problem.row_count()).map(|row| problem.get_row(row).values);
    let numbers = limits.into_iter().map(|limits| &limits[..]).chain(coefficients);
    has_inexact_number(numbers.flatten().copied())
}

/// Adds each of `rows` with a column for each direction in which it may be violated, and returns their sum.
fn add_elastic_rows(
    builder: &mut ProblemBuilder,
    rows: impl Iterator<Item = (Vec<(usize, f64)>, f64, f64)>,
) -> ObjectiveLevel {
    let mut costs = Vec::new();
    for (mut entries, lower, upper) in rows {
        for sign in [-1.0, 1.0] {
            let column = builder.add_column(0.0, 0.0, f64::INFINITY, false);
            entries.push((column, sign));
            costs.push((column, 1.0));
        }
        builder.add_row(lower, upper, entries);
    }
    ObjectiveLevel::new("allowances", costs, 0.0, ALLOWANCE_WEIGHT)
}

struct StageOptimum {
    values: Vec<f64>,
    /// The unrounded optimum is `activity - residual`.
    activity: f64,
    residual: f64,
    /// 1 plus the absolute values of the activity and of its continuous terms.
    magnitude: f64,
    /// Whether each continuous column with a cost is at its best bound, also before the rounding.
    is_at_best_bounds: bool,
}

impl StageOptimum {
    fn get_error(&self) -> f64 {
        ROUNDING_ERROR * (1.0 + self.activity.abs()) + REFINED_ERROR * self.magnitude
    }

    /// Returns `limit` minus the unrounded optimum.
    fn compute_distance(&self, limit: f64) -> f64 {
        limit - self.activity + self.residual
    }
}

impl Stage {
    /// Adds the row of a stage without limits to `builder`.
    fn new(builder: &mut ProblemBuilder, level: ObjectiveLevel) -> Self {
        let residual_column = builder.add_column(0.0, 0.0, 0.0, false);
        let entries = level.entries.iter().copied().chain([(residual_column, 1.0)]);
        let row = builder.add_row(f64::NEG_INFINITY, f64::INFINITY, entries);
        let [literal_limit, canonical_limit, max_activity] = [f64::INFINITY; 3];
        Self { level, literal_limit, canonical_limit, max_activity, row, residual_column }
    }

    fn list_continuous_entries(&self, problem: &Problem) -> Vec<(usize, f64)> {
        self.level.entries.iter().copied().filter(|entry| !problem.is_integer[entry.0]).collect()
    }

    /// Solves only the components that have a cost. Returns `None` unless a certificate confirms the optimum.
    fn find_optimum(
        &self,
        problem: &Problem,
        mut values: Vec<f64>,
        should_stop: &dyn Fn() -> bool,
    ) -> Option<StageOptimum> {
        let (scale, mut costs) = (self.level.scale.abs(), vec![0.0; problem.column_count()]);
        self.level.entries.iter().for_each(|&(column, cost)| costs[column] = scale * cost);
        let problem = &Problem { objective: costs.into(), ..problem.clone() };
        clamp_continuous_values(problem, &mut values);
        let entries = self.list_continuous_entries(problem);
        let columns = entries.iter().map(|entry| entry.0);
        let components = Vec::from_iter(iterate_components(problem, &values, columns));
        let objective = problem.compute_objective(&values);
        let target_gap = get_negligible_gap(objective) / components.len() as f64;
        let mut vertex = Vertex { duality_gap: 0.0, ..Vertex::from_values(values) };
        for component in components {
            let (part, given) = component.extract_problem(problem, &vertex.values);
            let optimum = minimize_component(&part, given, target_gap, should_stop)?;
            component.merge_solution(optimum, &mut vertex);
        }
        let Vertex { values, objective_correction, duality_gap, .. } = vertex;
        let sum = sum_terms(&self.level, &values).add_product(objective_correction / scale, 1.0);
        let activity = sum.get_value();
        if duality_gap > get_optimality_tolerance(objective) || activity > self.max_activity {
            return None;
        }
        let terms = entries.iter().map(|&(column, cost)| (cost * values[column]).abs());
        let magnitude = 1.0 + activity.abs() + terms.sum::<f64>();
        let is_at_best_bounds = problem.has_costs_at_best_bounds(&values)
            && objective_correction / scale <= REFINED_ERROR * magnitude;
        let residual = sum.compute_distance(activity);
        Some(StageOptimum { values, activity, residual, magnitude, is_at_best_bounds })
    }

    /// Restricts `problem` to the points within `slack` of `optimum`, or within `literal_limit` if that is really wider.
    fn keep_optimum(&self, problem: &mut Problem, optimum: &StageOptimum, slack: f64) {
        let (level, entries) = (&self.level, self.list_continuous_entries(problem));
        if entries.is_empty() {
            return;
        }
        let (scale, value) = (level.scale.abs(), optimum.activity + level.offset);
        let mut ignored_distance = optimum.get_error();
        if level.compute_tolerance(value, &optimum.values) == 0.0 {
            // The plan that set the limit may have missed the optimum by the tolerance of its proof.
            ignored_distance += get_optimality_tolerance(scale * value) / scale;
        }
        let (mut row_upper, mut fixings) = (problem.row_upper.to_vec(), Vec::new());
        if optimum.compute_distance(self.literal_limit) > ignored_distance {
            row_upper[self.row] = self.literal_limit;
        } else if optimum.is_at_best_bounds {
            // The row would connect the components of these columns.
            fixings.extend(entries.iter().map(|entry| (entry.0, optimum.values[entry.0])));
        } else if optimum.compute_distance(self.canonical_limit).abs() <= slack {
            row_upper[self.row] = self.canonical_limit;
        } else {
            row_upper[self.row] = optimum.activity;
            fixings.push((self.residual_column, optimum.residual - slack));
        }
        let (mut lower, mut upper) = (problem.column_lower.to_vec(), problem.column_upper.to_vec());
        for (column, value) in fixings {
            (lower[column], upper[column]) = (value, value);
        }
        (problem.column_lower, problem.column_upper) = (lower.into(), upper.into());
        problem.row_upper = row_upper.into();
    }
}

/// A point with its costs at their best bounds is optimal, and needs no LP if it is feasible. Rows can amplify any
/// limit above those bounds, so a worse optimum counts only if a certificate excludes them.
fn minimize_component(
    component: &Problem,
    mut given: Vec<f64>,
    target_gap: f64,
    should_stop: &dyn Fn() -> bool,
) -> Option<Vertex> {
    let create_optimum = |values| Vertex { duality_gap: 0.0, ..Vertex::from_values(values) };
    let is_at_best_bounds = component.has_costs_at_best_bounds(&given);
    if is_at_best_bounds
        && let Some((_, values)) = complete_solution(component, given.clone(), should_stop)
        && component.has_costs_at_best_bounds(&values)
    {
        return Some(create_optimum(values));
    }
    let mut result = optimize_component(component, &given, Some(target_gap), should_stop);
    if let AccurateResult::Optimal(vertex) = &result
        && is_at_best_bounds
        && let Ok(objective) = accept_solution(component, &mut given)
        && vertex.certify_bound(component).get_value() <= objective
    {
        result = match solve_rationally(component, should_stop) {
            AccurateResult::Undecided => AccurateResult::Optimal(create_optimum(given)),
            result => result,
        };
    }
    match result {
        AccurateResult::Optimal(vertex) if !should_stop() => Some(vertex),
        _ => None,
    }
}
