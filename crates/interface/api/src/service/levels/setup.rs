//! The model and the first incumbent of a level or a guide that begins.

use std::{
    cmp::Ordering,
    sync::atomic::{AtomicBool, Ordering::Relaxed},
    time::Duration,
};

use futures::future::OptionFuture;
use shunter_client::{ApiError, ErrorCode};
use shunter_ledger::{
    BlobHash, Incumbent, JobRecord, Level, LevelSetup, LevelSwitch, compare_level_values,
};
use shunter_model::{
    Array, Problem, add_optional_lists, decode_row_blocks, decode_solution, encode_solution,
};
use shunter_reformulate::{CompletedLevel, JobModel, LevelSolution};
use shunter_search::complete_levels;
use shunter_transport::run_blocking;

use crate::service::{Service, error::convert_error, start_checks::run_with_timeout};

/// No search runs while a plan is completed, so that gets this fraction of the job's remaining time.
const COMPLETION_TIME_FRACTION: f64 = 0.1;
const MAX_COMPLETION_SECONDS: f64 = 10.0;

/// The search that begins.
struct NewSearch {
    model: BlobHash,
    problem: Problem,
    /// The first of the levels that break ties of its objective.
    next_index: usize,
    completion_timeout: Duration,
    /// The cutoff, if this is the last level.
    objective_limit: Option<f64>,
    /// See [`Service::prepare_switch`].
    published_blobs: Vec<BlobHash>,
}

impl NewSearch {
    fn is_better(&self, plan: &Incumbent, other: &Incumbent) -> bool {
        let order = compare_level_values(plan.objective, other.objective);
        order.then_with(|| plan.compare_levels(other, self.next_index)) == Ordering::Less
    }
}

impl Service {
    /// Returns the switch to the level with `index`, to its guide, or to a feasibility guide that has to precede it.
    /// `published_blobs` are starts that were plans under earlier limits. They are completed under the new ones.
    pub(in crate::service) async fn prepare_switch(
        &self,
        record: &JobRecord,
        index: usize,
        is_guide: bool,
        published_blobs: &[BlobHash],
    ) -> Result<LevelSwitch, ApiError> {
        let setup = self.prepare_search(record, index, is_guide, published_blobs).await?;
        if setup.as_ref().and_then(|setup| setup.previous_limit).is_some_and(|limit| limit > 0.0)
            && let setup @ Some(_) = self.prepare_feasibility_guide(record, index - 1).await?
        {
            return Ok(LevelSwitch { index: index - 1, setup });
        }
        Ok(LevelSwitch { index, setup })
    }

    /// A violation within its optimality tolerance can admit a cheaper plan than a feasible model has. So a guide
    /// replaces the plan before the violation sets a limit: by its completion without a violation, or by a search.
    async fn prepare_feasibility_guide(
        &self,
        record: &JobRecord,
        index: usize,
    ) -> Result<Option<LevelSetup>, ApiError> {
        let (level, model) = (&record.list_levels()[index], self.load_model(record).await?);
        let is_due = level.is_feasibility_guide_due() && model.is_violation_level(index);
        let Some(incumbent) = level.incumbent.as_ref().filter(|_| is_due) else { return Ok(None) };
        let (model, problem) =
            self.store_derived_model(record.spec.model, JobModel::build_feasibility_guide).await?;
        let mut values = self.load_incumbent(incumbent).await?;
        values
            .iter_mut()
            .zip(&*problem.column_upper)
            .for_each(|(value, &upper)| *value = value.min(upper));
        let plan_blob = self.put_blob(encode_solution(&values).into()).await?;
        let completion_timeout = self.compute_completion_timeout(record);
        let search = NewSearch {
            model,
            problem,
            next_index: index + 1,
            completion_timeout,
            objective_limit: None,
            published_blobs: Vec::new(),
        };
        let solution = self.complete_plan(&search, values).await?;
        let is_improving =
            |plan: &Incumbent| compare_level_values(plan.objective, incumbent.objective).is_lt();
        Ok(solution.as_ref().is_none_or(is_improving).then(|| LevelSetup {
            model,
            previous_objective: None,
            unrepaired_starts: Vec::from_iter(solution.is_none().then_some(plan_blob)),
            solution,
            previous_limit: None,
            candidate_key: Some(record.get_candidate_key()),
        }))
    }

    fn compute_completion_timeout(&self, record: &JobRecord) -> Duration {
        let seconds = COMPLETION_TIME_FRACTION * self.read_job_time(record).1;
        Duration::from_secs_f64(seconds.clamp(0.0, MAX_COMPLETION_SECONDS))
    }

    /// Returns `None` for a level that has begun. A new search starts from the best of the job's starts and
    /// the published plan, which is the incumbent of the level that its model derives from.
    pub(super) async fn prepare_search(
        &self,
        record: &JobRecord,
        index: usize,
        is_guide: bool,
        published_blobs: &[BlobHash],
    ) -> Result<Option<LevelSetup>, ApiError> {
        let levels = record.list_levels();
        let (base_model, incumbent) = match &levels[..=index] {
            [.., Level { model: Some(model), incumbent, .. }] if is_guide => (*model, incumbent),
            [
                ..,
                Level { model: Some(model), incumbent: incumbent @ Some(_), .. },
                Level { model: None, .. },
            ] => (*model, incumbent),
            _ => return Ok(None),
        };
        let values =
            OptionFuture::from(incumbent.as_ref().map(|solution| self.load_incumbent(solution)))
                .await
                .transpose()?;
        let plan_blob = values.as_ref().map(|values| self.put_blob(encode_solution(values).into()));
        let plan_blob = OptionFuture::from(plan_blob).await.transpose()?;
        let objective = incumbent.as_ref().filter(|_| !is_guide).map(|solution| solution.objective);
        let limiting_plan = objective.zip(values);
        let mut completion = None;
        if let Some((_, values)) = &limiting_plan {
            completion = self.complete_level(record, base_model, index - 1, values.clone()).await?;
        }
        let derive_model = move |model: &JobModel| match limiting_plan {
            Some((objective, ref values)) => {
                let solution = LevelSolution { objective, values, completion: completion.as_ref() };
                model.build_next_level(index - 1, solution)
            }
            None => model.build_guide(index),
        };
        let (model, problem) = self.store_derived_model(base_model, derive_model).await?;
        let previous_limit = match is_guide || !record.has_plan_order() {
            true => None,
            false => Some(self.read_level_limit(base_model, &problem, index - 1).await?),
        };
        let completion_timeout = match published_blobs {
            [] => self.compute_completion_timeout(record),
            _ => Duration::from_secs_f64(MAX_COMPLETION_SECONDS),
        };
        let search = NewSearch {
            model,
            problem,
            next_index: index + 1,
            completion_timeout,
            objective_limit: record
                .spec
                .options
                .objective_limit
                .filter(|_| index + 1 == levels.len()),
            published_blobs: published_blobs.to_vec(),
        };
        let (solution, unrepaired_starts) =
            self.select_first_incumbent(&search, plan_blob, record).await?;
        Ok(Some(LevelSetup {
            model,
            previous_objective: objective,
            solution,
            unrepaired_starts,
            previous_limit,
            candidate_key: record.has_plan_order().then(|| record.get_candidate_key()),
        }))
    }

    /// Returns the completion that sets the limit of the level with `index` and `model`, whose plan is `values`.
    /// Only an unproven level gives it a timeout, because a proof must not rest on a limit that has gained.
    async fn complete_level(
        &self,
        record: &JobRecord,
        model: BlobHash,
        index: usize,
        values: Vec<f64>,
    ) -> Result<Option<CompletedLevel>, ApiError> {
        let (submitted, model) =
            (self.load_model(record).await?, self.load_model_blob(model).await?);
        let problem = model.linear.problem.clone();
        // Such a limit has no margin, and one that no exact point meets would make any plan optimal.
        let is_required =
            record.list_levels()[index].is_proven() || problem.has_costs_at_best_bounds(&values);
        let seconds = COMPLETION_TIME_FRACTION * self.read_job_time(record).1.max(0.0);
        let timeout = Duration::try_from_secs_f64(seconds).ok().filter(|_| !is_required);
        let complete = move |_: &Problem, should_stop: &dyn Fn() -> bool| {
            let completion =
                model.build_completion_problem(index, &submitted.literal_sides, &values)?;
            complete_levels(&completion, &values, should_stop)
        };
        self.run_completion(problem, timeout.unwrap_or(Duration::MAX), complete).await
    }

    async fn store_derived_model(
        &self,
        base_model: BlobHash,
        derive_model: impl FnOnce(&JobModel) -> JobModel + Send + 'static,
    ) -> Result<(BlobHash, Problem), ApiError> {
        let blob = Array::from_owner(self.get_blob(base_model).await?);
        let model = self.load_model_blob(base_model).await?;
        let build_model = move || {
            let (mut row_blocks, derived) =
                (decode_row_blocks(blob).map_err(ApiError::failed)?, derive_model(&model));
            if !row_blocks.is_empty() {
                row_blocks.resize(derived.linear.problem.row_count(), None);
            }
            let blob = derived.encode_blob_with_blocks(&row_blocks);
            let blob =
                add_optional_lists(blob, &row_blocks, &derived.literal_sides, &Vec::new(), &[]);
            Ok::<_, ApiError>((shunter_model::compress_blob(blob).to_vec(), derived.linear.problem))
        };
        let (blob, problem) = run_blocking(build_model).await?;
        Ok((self.put_blob(blob.into()).await?, problem))
    }

    /// Returns the limit of the level with `index` as an objective. It is the last row of `next_problem`.
    async fn read_level_limit(
        &self,
        model: BlobHash,
        next_problem: &Problem,
        index: usize,
    ) -> Result<f64, ApiError> {
        let model = self.load_model_blob(model).await?;
        let level = &model.get_levels()[index];
        Ok(level.scale.abs()
            * (next_problem.row_upper[next_problem.row_count() - 1] + level.offset))
    }

    /// Returns the best of the published plan `plan_blob` and the starts of `record`, and those of them that a
    /// worker has to complete or repair. The published plan stays a solution even without a completion.
    async fn select_first_incumbent(
        &self,
        search: &NewSearch,
        plan_blob: Option<BlobHash>,
        record: &JobRecord,
    ) -> Result<(Option<Incumbent>, Vec<BlobHash>), ApiError> {
        let (mut best, mut unrepaired_starts) = (None::<Incumbent>, Vec::new());
        let starts = record.starts.iter().map(|start| start.blob);
        for blob in plan_blob.into_iter().chain(starts.filter(|&blob| Some(blob) != plan_blob)) {
            let values =
                decode_solution(&self.get_blob(blob).await?, search.problem.column_count());
            let values = values.map_err(ApiError::failed)?;
            let given = self.verify_plan(search, None, values.clone()).await?;
            let was_published = search.published_blobs.contains(&blob);
            if given.is_none() && !was_published {
                unrepaired_starts.push(blob);
                continue;
            }
            let is_better =
                |plan: &Incumbent| best.as_ref().is_none_or(|best| search.is_better(plan, best));
            if !given.as_ref().is_none_or(is_better) {
                continue;
            }
            let completed = self.complete_plan(search, values).await?;
            unrepaired_starts.extend(completed.is_none().then_some(blob));
            let plan = completed.or(given.filter(|_| was_published || Some(blob) == plan_blob));
            if let Some(plan) = plan.filter(is_better)
                && self.is_within_cutoff(search, &plan).await?
            {
                best = Some(plan);
            }
        }
        Ok((best, unrepaired_starts))
    }

    /// The ledger would give every plan the tolerance that only continuous terms have.
    async fn is_within_cutoff(
        &self,
        search: &NewSearch,
        plan: &Incumbent,
    ) -> Result<bool, ApiError> {
        let Some(limit) = search.objective_limit.filter(|&limit| plan.objective > limit) else {
            return Ok(true);
        };
        let (problem, values) = (search.problem.clone(), self.load_incumbent(plan).await?);
        Ok(run_blocking(move || problem.is_objective_within(&values, limit)).await)
    }

    /// Returns `None` if `values` are partial, or no solution of `search`.
    async fn verify_plan(
        &self,
        search: &NewSearch,
        objective: Option<f64>,
        values: Vec<f64>,
    ) -> Result<Option<Incumbent>, ApiError> {
        let verdict = self.coordinator.build_incumbent(search.model, None, objective, values).await;
        Ok(verdict.map_err(convert_error)?.ok())
    }

    /// Returns `values` if they owe nothing of their objective to rounding errors, and otherwise their completion.
    async fn complete_plan(
        &self,
        search: &NewSearch,
        values: Vec<f64>,
    ) -> Result<Option<Incumbent>, ApiError> {
        let (problem, limit) = (search.problem.clone(), search.objective_limit);
        let coordinator = self.coordinator.clone();
        let complete = move |problem: &Problem, should_stop: &dyn Fn() -> bool| {
            coordinator.complete_start(problem, values, limit, should_stop)
        };
        let Ok(Some(start)) =
            self.run_completion(problem, search.completion_timeout, complete).await
        else {
            return Ok(None);
        };
        self.verify_plan(search, Some(start.objective), start.values).await
    }

    /// Fails with [`ErrorCode::TooLarge`] if the completion exceeds the available memory.
    async fn run_completion<T: Send + 'static>(
        &self,
        problem: Problem,
        timeout: Duration,
        complete: impl FnOnce(&Problem, &dyn Fn() -> bool) -> Option<T> + Send + 'static,
    ) -> Result<Option<T>, ApiError> {
        let is_out_of_memory = self.create_completion_guard(&problem);
        let check = move |stop: &AtomicBool| {
            let should_stop = || stop.load(Relaxed) || is_out_of_memory();
            match complete(&problem, &should_stop) {
                None if is_out_of_memory() => Err(ApiError::new(
                    ErrorCode::TooLarge,
                    "the coordinator has too little memory to complete the plan of the previous level",
                )),
                completed => Ok(completed),
            }
        };
        run_with_timeout(timeout, check).await
    }
}
