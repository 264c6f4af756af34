//! Moves the running job between its objective levels. It keeps no state, so a new leader just continues.

use std::{collections::BTreeSet, time::Duration};

use futures::future::OptionFuture;
use futures::{StreamExt, stream::FuturesUnordered};
use jiff::Timestamp;
use shunter_acceptance::accept_solution;
use shunter_client::ApiError;
use shunter_coordinator::{CoordinatorError, LedgerMachine};
use shunter_ledger::{
    Action, BlobHash, Incumbent, JobId, JobRecord, Level, LevelSetup, LevelSwitch, RunId,
};
use shunter_model::{Array, Problem, decode_row_blocks, decode_solution, encode_solution};
use shunter_reformulate::{JobModel, LevelSolution};
use shunter_search::{complete_start, has_exact_completion};
use shunter_transport::run_blocking;
use tokio::time::{sleep, timeout};

use super::policy::LevelPolicy;
use crate::service::{
    Service,
    change::convert_deadline,
    error::convert_error,
    status::{JobMetadata, compute_gap},
};

/// The time of a level also passes between commits.
const POLL_INTERVAL: Duration = Duration::from_millis(50);
const RETRY_DELAY: Duration = Duration::from_millis(500);

impl Service {
    /// Runs one task for each running job with several levels, while this replica leads. Never returns.
    pub(in crate::service) async fn switch_levels(self) {
        let mut changes = self.coordinator.subscribe_changes();
        let (mut followed_ids, mut tasks) = (BTreeSet::new(), FuturesUnordered::new());
        let list_ids = |state: &LedgerMachine| {
            let jobs = state.0.iter_running_jobs().filter(|job| !job.record.levels.is_empty());
            Vec::from_iter(jobs.map(|job| job.record.id))
        };
        loop {
            for id in self.coordinator.get_replica().with_state(list_ids) {
                if self.is_leader() && followed_ids.insert(id) {
                    tasks.push(self.switch_job_levels(id));
                }
            }
            tokio::select! {
                biased;
                Some(id) = tasks.next() => { followed_ids.remove(&id); }
                result = changes.changed() => result.expect("the coordinator holds the sender"),
            }
        }
    }

    /// Returns `id` when that job or this replica's leadership ends.
    async fn switch_job_levels(&self, id: JobId) -> JobId {
        let (mut changes, mut published) = (self.coordinator.subscribe_changes(), None);
        let find_record =
            |state: &LedgerMachine| Some(state.0.find_running_job(id)?.record.clone());
        while let Some(record) = self.coordinator.get_replica().with_state(find_record)
            && self.is_leader()
        {
            if let Err(error) = self.update_level(&record, &mut published).await {
                tracing::warn!(job = id.0, %error, "cannot switch the objective level; retrying");
                sleep(RETRY_DELAY).await;
            }
            _ = timeout(POLL_INTERVAL, changes.changed()).await;
        }
        id
    }

    /// `published` is the last solution of a guide that its level has got.
    async fn update_level(
        &self,
        record: &JobRecord,
        published: &mut Option<(RunId, f64)>,
    ) -> Result<(), ApiError> {
        let (job, run_id) = (record.id, record.get_run_id());
        if let Some(solution) = record.levels.guide.and(record.incumbent.as_ref())
            && *published != Some((run_id, solution.objective))
        {
            let action = Action::CommitGuidedSolution(
                job,
                self.convert_guided_solution(record, solution).await?,
            );
            self.propose_level_action(run_id, action).await?;
            *published = Some((run_id, solution.objective));
        }
        let Some((index, is_guide)) = self.select_search(record)? else { return Ok(()) };
        // Frequent improvements would otherwise outdate each new model before its commit.
        let _exclusive = self.coordinator.get_solution_lock(job).write_owned().await;
        let setup = self.prepare_search(&self.read_record(job).await?, index, is_guide).await?;
        self.propose_level_action(run_id, Action::SwitchLevel(job, LevelSwitch { index, setup }))
            .await
    }

    async fn propose_level_action(&self, run_id: RunId, action: Action) -> Result<(), ApiError> {
        match self.coordinator.propose_in_run(Some(run_id), action).await {
            // The ledger refuses the action only after a change of the job.
            Ok(_) | Err(CoordinatorError::Ledger(_)) => Ok(()),
            Err(error) => Err(convert_error(error)),
        }
    }

    /// Returns `solution` with the objective of the current level, whose constraints its guide shares.
    async fn convert_guided_solution(
        &self,
        record: &JobRecord,
        solution: &Incumbent,
    ) -> Result<Incumbent, ApiError> {
        let hash = record.list_levels()[record.levels.current_index].model;
        let model = self.load_model_blob(hash.expect("the current level has begun")).await?;
        let values = self.load_incumbent(solution).await?;
        let objective = run_blocking(move || model.linear.problem.compute_objective(&values)).await;
        Ok(Incumbent { objective, ..solution.clone() })
    }

    /// Returns the level that the job should switch to, and whether to its guide.
    fn select_search(&self, record: &JobRecord) -> Result<Option<(usize, bool)>, ApiError> {
        let metadata = JobMetadata::decode(record)?;
        let clock = self.coordinator.read_job_clock(record.id);
        let seconds = clock.map_or(0.0, |clock| clock.running_seconds).max(record.running_seconds);
        let (mut levels, current_index) = (record.list_levels(), record.levels.current_index);
        levels[current_index].running_seconds += seconds - record.running_seconds;
        let (options, unix_ms) = (&record.spec.options, convert_deadline(Timestamp::now()));
        let to_limit = options.time_limit_seconds.map(|limit| limit - seconds);
        let to_deadline =
            options.deadline_unix_ms.map(|deadline| deadline.saturating_sub(unix_ms) as f64 / 1e3);
        let remaining_seconds =
            to_limit.into_iter().chain(to_deadline).fold(f64::INFINITY, f64::min);
        let (levels, gap, nonzero_count) = (&levels, options.gap, metadata.model.nonzero_count);
        let policy = LevelPolicy { levels, current_index, gap, remaining_seconds, nonzero_count };
        Ok(if let Some(guide) = record.levels.guide {
            let guide_gap = compute_gap(record.get_objective(), Some(record.bound));
            let is_useful =
                !guide.has_ended && policy.needs_guide_time(guide_gap.unwrap_or(f64::INFINITY));
            (!is_useful).then_some((current_index, false))
        } else if metadata.levels[current_index].has_guiding_level && policy.is_guide_due() {
            Some((current_index, true))
        } else {
            Some((policy.select_level(), false)).filter(|&(index, _)| index != current_index)
        })
    }

    /// Returns `None` for a level that has begun. A new search starts from the best of the job's starts and
    /// the incumbent of the level that its model derives from.
    async fn prepare_search(
        &self,
        record: &JobRecord,
        index: usize,
        is_guide: bool,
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
        let mut blobs = Vec::from_iter(record.starts.iter().map(|start| start.blob));
        if let Some(values) = &values {
            blobs.insert(0, self.put_blob(encode_solution(values).into()).await?);
        }
        let objective = incumbent.as_ref().filter(|_| !is_guide).map(|solution| solution.objective);
        let submitted = self.load_model_blob(record.spec.model).await?;
        let derive_model = move |model: &JobModel| match objective.zip(values.as_deref()) {
            Some((objective, values)) => {
                let literal_sides = &submitted.literal_sides;
                let solution =
                    LevelSolution { objective, values, literal_sides, has_exact_completion };
                model.build_next_level(index - 1, solution)
            }
            None => model.build_guide(index),
        };
        let (model, problem) = self.store_derived_model(base_model, derive_model).await?;
        let (mut solutions, mut unrepaired_starts) = (Vec::new(), Vec::new());
        for blob in blobs {
            let values = decode_solution(&self.get_blob(blob).await?, problem.column_count());
            match self.check_level_start(model, &problem, values.map_err(ApiError::failed)?).await?
            {
                Some(solution) => solutions.push(solution),
                None => unrepaired_starts.push(blob),
            }
        }
        let solution = solutions
            .into_iter()
            .min_by(|first, second| first.objective.total_cmp(&second.objective));
        Ok(Some(LevelSetup { model, previous_objective: objective, solution, unrepaired_starts }))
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
            Ok::<_, ApiError>((
                shunter_model::compress_blob(derived.encode_blob_with_blocks(&row_blocks)).to_vec(),
                derived.linear.problem,
            ))
        };
        let (blob, problem) = run_blocking(build_model).await?;
        Ok((self.put_blob(blob.into()).await?, problem))
    }

    /// Returns `None` if a worker has to complete or repair `values`. `problem` is that of `model`.
    async fn check_level_start(
        &self,
        model: BlobHash,
        problem: &Problem,
        mut values: Vec<f64>,
    ) -> Result<Option<Incumbent>, ApiError> {
        let problem = problem.clone();
        let check_values = move || {
            accept_solution(&problem, &mut values).ok()?;
            complete_start(&problem, values, None, &|| true)
        };
        let Some(start) = run_blocking(check_values).await else { return Ok(None) };
        let verdict = self
            .coordinator
            .build_incumbent(model, None, Some(start.objective), start.values)
            .await;
        Ok(verdict.map_err(convert_error)?.ok())
    }
}
