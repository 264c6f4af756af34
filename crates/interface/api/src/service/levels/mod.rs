//! The objective levels of a job: their status in the user's names and units, and the level of a new start.

mod policy;
mod restoring;
mod setup;
mod switching;

use std::sync::Arc;

use serde::{Deserialize, Serialize};
use shunter_client::{ApiError, LevelStatus, Upload};
use shunter_ledger::{BlobHash, JobRecord, JobSpec, Level, compare_level_values};
use shunter_model::NamedSolution;
use shunter_model::ObjectiveLevel;
use shunter_reformulate::JobModel;
use shunter_tree::is_bound_undercut;

pub(super) use self::switching::SwitchErrors;
use super::{
    Service,
    start::{PreparedStart, parse_upload, prepare_start, run_preparation},
    status::cap_bound,
};

/// What the metadata of a job stores for a level.
#[derive(Clone, Serialize, Deserialize)]
pub struct LevelSummary {
    pub name: String,
    /// See [`ObjectiveLevel::scale`].
    scale: f64,
    /// The bound that follows from the column bounds alone, in the solver's units.
    trivial_bound: Option<f64>,
    /// Whether the costs of a later level can guide this one.
    #[serde(default)]
    has_guiding_level: bool,
}

impl LevelSummary {
    /// Converts an objective or a bound of this level from the solver's units and sense to the user's.
    pub fn convert_value(&self, value: f64) -> f64 {
        value / self.scale + 0.0
    }

    pub fn get_trivial_bound(&self) -> f64 {
        self.trivial_bound.unwrap_or(f64::NEG_INFINITY)
    }
}

/// Returns what a start of the level with `model` is checked against. Only the last level has the cutoff.
pub fn build_level_spec(spec: &JobSpec, model: BlobHash, is_last_level: bool) -> JobSpec {
    let mut spec = JobSpec { model, ..spec.clone() };
    spec.options.objective_limit.take_if(|_| !is_last_level);
    spec
}

impl Service {
    /// Matches `upload` with the first level that it improves or violates, or else the last that has begun.
    pub(super) async fn prepare_start_file(
        &self,
        record: &JobRecord,
        upload: Upload,
    ) -> Result<(JobSpec, PreparedStart), ApiError> {
        let model = self.load_model(record).await?;
        let solution = run_preparation(move |_| parse_upload(&upload, &model.linear)).await?;
        self.prepare_level_start(record, solution).await
    }

    /// Returns the incumbents of the earlier levels of `record` as starts of `model`, for a job that repeats it.
    /// The plan alone may have used a level's tolerance, which that job would add again.
    pub(super) async fn prepare_level_incumbents(
        &self,
        record: &JobRecord,
        model: BlobHash,
    ) -> Result<Vec<PreparedStart>, ApiError> {
        let (levels, mut starts) = (record.list_levels(), Vec::new());
        for incumbent in levels.iter().flat_map(|level| &level.incumbent).rev().skip(1) {
            let values = self.load_incumbent(incumbent).await?;
            let (source, model) =
                (self.load_model(record).await?, self.load_model_blob(model).await?);
            starts.push(
                run_preparation(move |_| prepare_start(&model, &source.name_solution(&values)))
                    .await,
            );
        }
        Ok(starts)
    }

    /// As [`Self::prepare_start_file`], for a solution that is parsed.
    pub(super) async fn prepare_level_start(
        &self,
        record: &JobRecord,
        solution: NamedSolution,
    ) -> Result<(JobSpec, PreparedStart), ApiError> {
        let solution = Arc::new(solution);
        let (levels, mut hash, mut index) = (record.list_levels(), record.spec.model, 0);
        loop {
            let (model, solution) = (self.load_model_blob(hash).await?, solution.clone());
            let start = run_preparation(move |_| prepare_start(&model, &solution)).await;
            let next_level = levels.get(index + 1);
            let ties_level = |values: &Vec<f64>| {
                let objective = start.problem.compute_objective(values);
                // With a plan order, the ledger applies the level's own tolerance.
                levels[index].get_objective().is_some_and(|best| match record.has_plan_order() {
                    true => compare_level_values(objective, best).is_ge(),
                    false => !is_bound_undercut(best, objective),
                })
            };
            match next_level.and_then(|level| level.model) {
                Some(next) if start.feasible_values.as_ref().is_some_and(ties_level) => {
                    (hash, index) = (next, index + 1);
                }
                _ => {
                    return Ok((build_level_spec(&record.spec, hash, next_level.is_none()), start));
                }
            }
        }
    }
}

pub fn summarize_levels(model: &JobModel) -> Vec<LevelSummary> {
    let levels = model.get_levels();
    let summarize_level = |(number, level): (usize, &ObjectiveLevel)| LevelSummary {
        name: level.name.clone(),
        scale: level.scale,
        has_guiding_level: model.find_guiding_level(number - 1).is_some(),
        // The last level needs a tree, from which the status under a gap or cutoff follows.
        trivial_bound: level
            .find_trivial_bound(&model.linear.problem)
            .filter(|_| number < levels.len()),
    };
    (1..).zip(levels).map(summarize_level).collect()
}

/// A refutation withdraws the bounds and proofs of all levels, because the same workers have searched them.
pub fn has_withdrawn_bounds(record: &JobRecord) -> bool {
    record.get_retirement().is_some() || record.has_failed_by_refutation()
}

pub fn describe_levels(record: &JobRecord, summaries: &[LevelSummary]) -> Vec<LevelStatus> {
    let plan_objectives = record.get_best_solution().map_or(&[][..], |plan| &plan.level_objectives);
    let is_valid = !has_withdrawn_bounds(record);
    let describe_level = |(index, (level, summary)): (usize, (Level, &LevelSummary))| {
        let convert_value = |value: f64| value.is_finite().then(|| summary.convert_value(value));
        LevelStatus {
            objective: level.get_objective().and_then(convert_value),
            bound: convert_value(cap_bound(level.bound, level.get_objective()))
                .filter(|_| is_valid),
            plan_objective: plan_objectives.get(index).copied().and_then(convert_value),
            name: summary.name.clone(),
            is_maximization: summary.scale < 0.0,
            is_proven: is_valid && level.is_proven(),
            is_current: index == record.levels.current_index,
            elapsed_seconds: level.running_seconds,
        }
    };
    record.list_levels().into_iter().zip(summaries).enumerate().map(describe_level).collect()
}

/// Returns a notice if the last level has a result that rests on an unproven one.
pub fn describe_unproven_level(levels: &[LevelStatus]) -> Option<String> {
    let (last, earlier) =
        levels.split_last().filter(|(last, _)| last.objective.or(last.bound).is_some())?;
    let (level, last_name) = (earlier.iter().find(|level| !level.is_proven)?, &last.name);
    let (name, objective) = (&level.name, level.objective?);
    Some(format!(
        "the level {name:?} is not proven optimal at {objective}; the bound and the gap are those \
         of the level {last_name:?} at that value"
    ))
}
