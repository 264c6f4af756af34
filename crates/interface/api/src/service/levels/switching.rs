//! Moves the running job between its objective levels. It keeps no state, so a new leader just continues.

use std::{
    collections::{BTreeMap, BTreeSet},
    time::Duration,
};

use futures::{StreamExt, stream::FuturesUnordered};
use jiff::Timestamp;
use shunter_client::ApiError;
use shunter_coordinator::{CoordinatorError, LedgerMachine};
use shunter_ledger::{Action, Incumbent, JobId, JobRecord, RunId};
use shunter_transport::run_blocking;
use tokio::time::{sleep, timeout};

use super::policy::LevelPolicy;
use crate::service::{
    JobPart, Service,
    error::convert_error,
    options::convert_deadline,
    status::{JobMetadata, compute_gap},
};

/// The time of a level also passes between commits.
const POLL_INTERVAL: Duration = Duration::from_millis(50);
const RETRY_DELAY: Duration = Duration::from_millis(500);

/// The error of each job whose last attempt to switch has failed.
pub(in crate::service) type SwitchErrors = BTreeMap<JobId, String>;

impl Service {
    /// Returns why the job of `record` does not search, if it waits for a switch that is not routine.
    pub(in crate::service) fn explain_switch_delay(
        &self,
        record: &JobRecord,
        has_workers: bool,
    ) -> Option<String> {
        match self.switch_errors.lock().get(&record.id) {
            _ if !record.is_waiting_for_switch() => None,
            Some(error) => Some(format!("cannot begin the next objective level: {error}")),
            None => (!has_workers).then(|| "preparing the next objective level".to_owned()),
        }
    }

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
                self.switch_errors.lock().insert(id, error.message);
                sleep(RETRY_DELAY).await;
            } else {
                self.switch_errors.lock().remove(&id);
            }
            _ = timeout(POLL_INTERVAL, changes.changed()).await;
        }
        self.switch_errors.lock().remove(&id);
        self.coordinator.set_memory_wait(id, false);
        id
    }

    /// `published` is the last solution of a guide that its level has got, in a job without a plan order.
    async fn update_level(
        &self,
        record: &JobRecord,
        published: &mut Option<(RunId, f64)>,
    ) -> Result<(), ApiError> {
        let (job, run_id) = (record.id, record.get_run_id());
        if let Some(solution) = record.levels.guide.and(record.incumbent.as_ref())
            && !record.has_plan_order()
            && *published != Some((run_id, solution.objective))
        {
            let action = Action::CommitGuidedSolution(
                job,
                self.convert_guided_solution(record, solution).await?,
            );
            let _shared = self.coordinator.get_solution_lock(job).read_owned().await;
            self.propose_level_action(run_id, action).await?;
            *published = Some((run_id, solution.objective));
        }
        let Some((index, is_guide)) = self.select_search(record)? else { return Ok(()) };
        let demand = self.estimate_demand(record, JobPart::DerivedModel).await;
        let memory = self.reserve_task_memory(demand).await;
        self.coordinator.set_memory_wait(job, memory.is_err());
        let _memory = memory?;
        // Frequent improvements would otherwise outdate each new model before its commit.
        let _exclusive = self.coordinator.get_solution_lock(job).write_owned().await;
        let record = self.read_record(job).await?;
        let switch = tokio::select! {
            biased;
            switch = self.prepare_switch(&record, index, is_guide, &[]) => switch?,
            () = self.wait_for_run_end(job, run_id) => return Ok(()),
        };
        self.propose_level_action(run_id, Action::SwitchLevel(job, switch)).await
    }

    /// Returns once `job` does not run as `run_id`, or this replica does not lead.
    async fn wait_for_run_end(&self, job: JobId, run_id: RunId) {
        let find_run_id =
            |state: &LedgerMachine| Some(state.0.find_running_job(job)?.record.get_run_id());
        while self.coordinator.get_replica().with_state(find_run_id) == Some(run_id)
            && self.is_leader()
        {
            sleep(POLL_INTERVAL).await;
        }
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

    /// Returns the running time of the job, and the time until its limit or deadline, in seconds.
    pub(super) fn read_job_time(&self, record: &JobRecord) -> (f64, f64) {
        let clock = self.coordinator.read_job_clock(record.id);
        let seconds = clock.map_or(0.0, |clock| clock.running_seconds).max(record.running_seconds);
        let (options, unix_ms) = (&record.spec.options, convert_deadline(Timestamp::now()));
        let to_limit = options.time_limit_seconds.map(|limit| limit - seconds);
        let to_deadline =
            options.deadline_unix_ms.map(|deadline| deadline.saturating_sub(unix_ms) as f64 / 1e3);
        (seconds, to_limit.into_iter().chain(to_deadline).fold(f64::INFINITY, f64::min))
    }

    /// Returns the level that the job should switch to, and whether to its guide.
    fn select_search(&self, record: &JobRecord) -> Result<Option<(usize, bool)>, ApiError> {
        let metadata = JobMetadata::decode(record)?;
        let (seconds, remaining_seconds) = self.read_job_time(record);
        let (mut levels, current_index) = (record.list_levels(), record.levels.current_index);
        levels[current_index].running_seconds += seconds - record.running_seconds;
        let (levels, gap, nonzero_count) =
            (&levels, record.spec.options.gap, metadata.model.nonzero_count);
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
}
