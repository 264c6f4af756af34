//! Moves the running job between its objective levels. It keeps no state, so a new leader just continues.

use std::time::Duration;

use jiff::Timestamp;
use shunter_acceptance::accept_solution;
use shunter_client::ApiError;
use shunter_coordinator::{CoordinatorError, LedgerMachine};
use shunter_ledger::{Action, BlobHash, Incumbent, JobRecord, Level, LevelSetup, LevelSwitch};
use shunter_model::{Array, Problem, decode_row_blocks, decode_solution, encode_solution};
use shunter_search::complete_start;
use shunter_transport::run_blocking;
use tokio::time::{sleep, timeout};

use super::policy::LevelPolicy;
use crate::service::{
    Service, change::convert_deadline, error::convert_error, status::JobMetadata,
};

/// The time of a level also passes between commits.
const POLL_INTERVAL: Duration = Duration::from_millis(50);
const RETRY_DELAY: Duration = Duration::from_millis(500);

impl Service {
    /// Never returns.
    pub(in crate::service) async fn switch_levels(self) {
        let mut changes = self.coordinator.subscribe_changes();
        let find_job = |state: &LedgerMachine| {
            let record = &state.0.get_running_job()?.record;
            (!record.levels.is_empty()).then(|| record.clone())
        };
        loop {
            let record = self.coordinator.get_replica().with_state(find_job);
            let Some(record) = record.filter(|_| self.is_leader()) else {
                changes.changed().await.expect("the coordinator holds the sender");
                continue;
            };
            if let Err(error) = self.update_level(&record).await {
                tracing::warn!(job = record.id.0, %error, "cannot switch the objective level; retrying");
                sleep(RETRY_DELAY).await;
            }
            _ = timeout(POLL_INTERVAL, changes.changed()).await;
        }
    }

    async fn update_level(&self, record: &JobRecord) -> Result<(), ApiError> {
        let (job, index) = (record.id, self.select_level(record)?);
        if index == record.levels.current_index {
            return Ok(());
        }
        // Frequent improvements would otherwise outdate each new model before its commit.
        let _exclusive = self.coordinator.get_solution_lock(job).write_owned().await;
        let setup = self.prepare_level(&self.read_record(job).await?, index).await?;
        let action = Action::SwitchLevel(job, LevelSwitch { index, setup });
        match self.coordinator.propose_in_run(Some(record.get_run_id()), action).await {
            // The ledger refuses a switch only after a change of the job.
            Ok(_) | Err(CoordinatorError::Ledger(_)) => Ok(()),
            Err(error) => Err(convert_error(error)),
        }
    }

    fn select_level(&self, record: &JobRecord) -> Result<usize, ApiError> {
        let nonzero_count = JobMetadata::decode(record)?.model.nonzero_count;
        let clock = self.coordinator.read_job_clock().filter(|clock| clock.job_id == record.id);
        let seconds = clock.map_or(0.0, |clock| clock.running_seconds).max(record.running_seconds);
        let (mut levels, current_index) = (record.list_levels(), record.levels.current_index);
        levels[current_index].running_seconds += seconds - record.running_seconds;
        let (options, unix_ms) = (&record.spec.options, convert_deadline(Timestamp::now()));
        let to_limit = options.time_limit_seconds.map(|limit| limit - seconds);
        let to_deadline =
            options.deadline_unix_ms.map(|deadline| deadline.saturating_sub(unix_ms) as f64 / 1e3);
        let remaining_seconds =
            to_limit.into_iter().chain(to_deadline).fold(f64::INFINITY, f64::min);
        let (levels, gap) = (&levels, options.gap);
        Ok(LevelPolicy { levels, current_index, gap, remaining_seconds, nonzero_count }
            .select_level())
    }

    /// Returns `None` unless the level with `index` is the next one to begin. It starts from the best of the
    /// previous level's incumbent and the job's starts.
    async fn prepare_level(
        &self,
        record: &JobRecord,
        index: usize,
    ) -> Result<Option<LevelSetup>, ApiError> {
        let levels = record.list_levels();
        let [.., previous, Level { model: None, .. }] = &levels[..=index] else { return Ok(None) };
        let Some((model, incumbent)) = previous.model.zip(previous.incumbent.as_ref()) else {
            return Ok(None);
        };
        let values = self.load_incumbent(incumbent).await?;
        let (model, problem) = self.store_next_model(model, index - 1, values.clone()).await?;
        let mut solution = self.check_level_start(model, &problem, values.clone()).await?;
        let mut unrepaired_starts = Vec::new();
        if solution.is_none() {
            unrepaired_starts.push(self.put_blob(encode_solution(&values).into()).await?);
        }
        for start in &record.starts {
            let values = decode_solution(&self.get_blob(start.blob).await?, values.len());
            match self.check_level_start(model, &problem, values.map_err(ApiError::failed)?).await?
            {
                None => unrepaired_starts.push(start.blob),
                other => {
                    let solutions = solution.into_iter().chain(other);
                    solution = solutions
                        .min_by(|first, second| first.objective.total_cmp(&second.objective));
                }
            }
        }
        let previous_objective = incumbent.objective;
        Ok(Some(LevelSetup { model, previous_objective, solution, unrepaired_starts }))
    }

    /// `model` is that of the level with `index`, and `values` is its incumbent.
    async fn store_next_model(
        &self,
        model: BlobHash,
        index: usize,
        values: Vec<f64>,
    ) -> Result<(BlobHash, Problem), ApiError> {
        let blob = Array::from_owner(self.get_blob(model).await?);
        let model = self.load_model_blob(model).await?;
        let build_model = move || {
            let mut row_blocks = decode_row_blocks(blob).map_err(ApiError::failed)?;
            if !row_blocks.is_empty() {
                row_blocks.push(None);
            }
            let next = model.build_next_level(index, &values);
            Ok::<_, ApiError>((next.encode_blob_with_blocks(&row_blocks), next.linear.problem))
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
